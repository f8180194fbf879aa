// What the upkeep of one node says to that of another. Any of it may be lost.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "recording/layout.h"
#include "recording/recording.h"

namespace wam::cluster {

constexpr Format kUpkeepFormat{{'W', 'U', 'K'}, 5};

}  // namespace wam::cluster

namespace wam::cluster::upkeep {

using recording::BlockId;
using recording::Floors;
using recording::NodeId;
using recording::TickNumber;

enum class Matter : std::uint8_t {
  kReceptions,  // Cuts and blocks.
  kReports,     // Publications and checkpoints.
};

struct WantedBlock {
  BlockId id;
  TickNumber tick = 0;

  bool operator==(const WantedBlock&) const = default;
};

// What a node lacks of the ticks from `first` to `last`.
struct Wants {
  TickNumber first = 0;
  TickNumber last = 0;
  std::uint32_t cuts = 0;  // How many. The answer has all of the range.
  std::vector<WantedBlock> blocks;
  std::vector<TickNumber> publications;
  std::optional<TickNumber> checkpoint;  // The earliest of `first`'s span, up to this tick.
  std::optional<TickNumber> settings;    // Those in force at this, the floor of the cuts.

  bool operator==(const Wants&) const = default;

  // An answer that is of use lowers this, though cuts may name further blocks.
  [[nodiscard]] std::pair<std::size_t, std::size_t> size() const {
    return {cuts, blocks.size() + publications.size() + (checkpoint ? 1 : 0) + (settings ? 1 : 0)};
  }
  [[nodiscard]] bool any_history() const {
    return cuts != 0 || !blocks.empty() || !publications.empty() || checkpoint;
  }
  [[nodiscard]] bool any() const { return any_history() || settings; }
  // A span's first checkpoint may never have been made, and releases before 0.6.0 kept no settings.
  [[nodiscard]] bool may_never_have_been_stored() const {
    return !any_history() ||
           (publications.empty() && checkpoint &&
            *checkpoint != recording::last_tick_of(recording::span_of(*checkpoint)));
  }
};

// As much of it as another node has, up to a few megabytes.
struct Supply {
  std::vector<recording::Cut> cuts;
  std::vector<recording::Block> blocks;
  std::vector<engine::Publication> publications;
  std::optional<recording::Checkpoint> checkpoint;
  std::optional<std::pair<TickNumber, recording::Settings>> settings;  // In force at that tick.
  bool no_read_failed = false;  // Only then does an empty answer mean "absent".
};

struct NextSlice {
  Matter matter = Matter::kReceptions;
  std::uint64_t id = 0;  // Of the request.
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
};

struct Request {
  NextSlice first;
  Wants wants;
};

// Of an encoded Supply.
struct Slice {
  Matter matter = Matter::kReceptions;
  std::uint64_t id = 0;
  std::uint64_t offset = 0;
  bool last = false;
  Duration gathering{};  // How long the request waited for the disk.
  Bytes bytes;
};

// How far a voter would let the floors rise.
struct Proposal {
  recording::Retention retention;
  Floors floors;

  bool operator==(const Proposal&) const = default;
};

// What a node has shown by audit that it holds.
struct Holding {
  TickNumber through = 0;
  bool backlog = false;  // It lacks some of the later ticks too, or has not looked.

  bool operator==(const Holding&) const = default;
};

// What a node's disk says about retention.
struct Reach {
  Floors floors;
  TickNumber first_tick = 0;  // 0 if it has no cut.
  Proposal proposal;
  Floors expired;  // See AuditLog.

  bool operator==(const Reach&) const = default;
};

// To every live node, once a second and whenever it changes.
struct News {
  Digest keepers = 0;  // Of the nodes among which the sender shares out the blocks.
  // See doubt.h.
  std::optional<TickNumber> in_doubt_through;
  Holding receptions;
  Holding reports;  // Only voters hold them.
  std::optional<Reach> reach;
  // The holdings go back to the floors of the cuts, those are right, and nothing hinders repair.
  bool vouches = false;

  bool operator==(const News&) const = default;
};

using Message = std::variant<News, Request, NextSlice, Slice>;

}  // namespace wam::cluster::upkeep
