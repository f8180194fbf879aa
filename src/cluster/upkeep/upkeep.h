// Looks after one node's recording with no operator: packs it, fills its holes from other nodes,
// finds and mends damage, and deletes what is past its retention time. It only ever pulls, and
// deletes only what a cut allows. Not thread-safe; see shell.h.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/peers/heartbeat.h"
#include "cluster/shell.h"
#include "cluster/upkeep/input.h"
#include "cluster/upkeep/messages.h"
#include "recording/recording.h"

namespace wam::cluster {

struct UpkeepSummary {
  std::vector<std::string> problems;
  std::map<std::string, std::uint64_t> counters;
  std::vector<std::pair<TickNumber, TickNumber>> reports_sought;  // First and last ticks.

  [[nodiscard]] bool seeks_reports_of(TickNumber tick) const {
    return std::ranges::any_of(reports_sought, [&](const auto& ticks) {
      return ticks.first <= tick && tick <= ticks.second;
    });
  }
};

class Upkeep {
 public:
  // `shell` and `recording` must outlive this, and the shell's jobs must not.
  Upkeep(Shell& shell, recording::Recording& recording, NodeId self);
  ~Upkeep();
  Upkeep(const Upkeep&) = delete;
  Upkeep& operator=(const Upkeep&) = delete;

  // Call it about once a tick. More often does no harm.
  void poll(const UpkeepInput& input);
  // One whole envelope with the tag of kUpkeepFormat, not yet checked.
  void on_message(NodeId from, ByteView message);
  void tell(StorageNews& news) const;
  [[nodiscard]] UpkeepSummary summary() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wam::cluster
