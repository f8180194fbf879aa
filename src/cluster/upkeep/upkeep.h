// Looks after one node's recording with no operator: packs it, fills its holes from other nodes,
// finds and mends damage, and deletes what is past its retention time. It only ever pulls, so it
// needs no agreement with the others. Not thread-safe; see shell.h.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/envelope.h"
#include "cluster/peers/heartbeat.h"
#include "cluster/shell.h"
#include "cluster/upkeep/input.h"
#include "recording/recording.h"

namespace wam::cluster {

constexpr Format kUpkeepFormat{{'W', 'U', 'K'}, 2};

struct UpkeepSummary {
  recording::DiskUse disk;
  std::optional<Duration> disk_lasts;  // None if the retention fits.
  bool repairing = false;
  bool short_of_copies = false;  // Some saved blocks may be on one live disk only.
  std::vector<NodeId> drained;   // Leaving nodes whose data is all held elsewhere.
  std::vector<std::string> problems;
  std::map<std::string, std::uint64_t> counters;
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
  void tell(StorageNews& news) const;  // Fills in all but `storing`.
  [[nodiscard]] UpkeepSummary summary() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wam::cluster
