// The messages between a station's agent and a gateway. docs/station-protocol.md gives the bytes.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/envelope.h"
#include "radio/reception.h"
#include "recording/lineage.h"
#include "recording/settings.h"

namespace wam::cluster {

constexpr Format kUploadFormat{{'W', 'U', 'P'}, 1};
constexpr Format kReceiptFormat{{'W', 'R', 'C'}, 1};

constexpr Format kAskNodesFormat{{'W', 'A', 'N'}, 1};
constexpr Format kNodeListFormat{{'W', 'N', 'L'}, 1, Versions::kEditions};

constexpr std::size_t kMaxUploadBytes = 1 << 20;
constexpr std::size_t kMaxRunReceptions = 8192;

// Times are steps from the reception before in the run, and from zero in the first.
struct UploadedReception {
  std::int64_t arrival_step_ns = 0;
  std::int64_t delivered_step_ns = 0;
  std::int16_t signal_centi_dbfs = 0;
  Frame frame;
};

struct UploadedRun {
  StationId station = 0;
  std::uint64_t stream = 0;
  std::uint64_t first_number = 0;
  std::vector<UploadedReception> receptions;
};

// From the agent. One with no runs is a keep-alive, and is answered with an empty receipt.
struct Upload {
  bool backlog = false;  // Backlog belongs on a connection of its own, which the gateway may slow.
  WallTime sent;
  std::vector<UploadedRun> runs;
};

struct ReceptionRange {
  StationId station = 0;
  std::uint64_t stream = 0;
  std::uint64_t first_number = 0;
  std::uint32_t count = 0;

  bool operator==(const ReceptionRange&) const = default;
};

inline ReceptionRange range_of(const UploadedRun& run) {
  return {run.station, run.stream, run.first_number,
          static_cast<std::uint32_t>(run.receptions.size())};
}

enum class Refusal : std::uint8_t {
  kBusy,            // This gateway cannot save it now. Send it to another, or later.
  kTooFast,         // The station is over its rate. Send it later, as backlog.
  kUnknownStation,  // Not in the network description. Keep it until it is.
  kNotYourStation,  // The certificate is another station's.
  kAbsurd,          // A time or a count is out of range. It will never be taken.
};

struct RefusedRange {
  ReceptionRange range;
  Refusal reason = Refusal::kBusy;
};

// From the gateway. Each run comes back once, saved or refused, unless the connection closes.
// Adjacent runs may come back as one range.
struct Receipt {
  std::vector<ReceptionRange> saved;
  std::vector<RefusedRange> refused;
};

// How far history had been settled when a gateway last wrote to an agent. The agent shows it on
// each new connection, which is how a cluster learns that all its disks have been set back.
//
// It travels as an empty run, and an empty saved range, of a station that cannot exist. A node that
// knows no marks refuses that run and carries on, where it would hang up on a new message.
struct HistoryMark {
  std::uint64_t branch = 0;  // 0: the agent has had no mark from this cluster.
  std::uint64_t tick = 0;

  auto operator<=>(const HistoryMark&) const = default;
};

constexpr StationId kMarkStation = 0;
// Of an agent that has met only nodes that give no marks. It stands for one that shows none, too.
constexpr HistoryMark kNoMarksKnown{0, 1};

// From an agent that follows changes of the cluster. It is answered at once with a NodeList.
struct AskNodes {};

struct NodeList {
  recording::Position since;  // See replaces().
  std::vector<recording::Member> members;
  std::vector<std::string> revoked;
};

// History that began again by slow clocks has lower epochs. The agent's mark says which is running.
[[nodiscard]] inline bool replaces(const NodeList& offered, const NodeList& held,
                                   const HistoryMark& mark) {
  const std::uint32_t running = recording::epoch_of_branch(mark.branch);
  return offered.since > held.since ||
         (mark.branch != 0 && held.since.epoch > running && offered.since.epoch == running);
}

}  // namespace wam::cluster
