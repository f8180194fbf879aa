// Holds what this node has published until it is synced, here or on two other voters' disks.
//
// Nothing before a checkpoint is computed again, so no checkpoint may pass a report that is on no
// disk. Another voter's checkpoint therefore shows that the reports before it are on its disk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/status/disk_alarm.h"
#include "engine/report.h"

namespace wam::cluster {

using SharedPublication = std::shared_ptr<const engine::Publication>;

class ReportQueue {
 public:
  ReportQueue(Mesh& mesh, Jobs& jobs) : mesh_(mesh), jobs_(jobs), alarm_(mesh, "reports") {}

  void add(const SharedPublication& publication);
  void poll(TickNumber newest_checkpoint);
  // The last call. Syncs all that waits. Throws Error.
  void close(recording::Recording& recording) const;

  [[nodiscard]] bool waits_by(TickNumber tick) const;  // With that tick or an earlier one.
  // Whether the report may be among those that a read of the disk would not find.
  [[nodiscard]] bool may_hold(std::uint64_t seq) const;
  // No disk has taken reports for minutes, and nothing more may be published.
  [[nodiscard]] bool is_full() const;

  void add_problems(std::vector<std::string>& problems) const;

 private:
  using Publications = std::map<TickNumber, SharedPublication>;

  [[nodiscard]] TickNumber passed_by_two(TickNumber newest_checkpoint) const;
  [[nodiscard]] bool should_spare_the_reserve() const;
  void write();

  Mesh& mesh_;
  Jobs& jobs_;
  DiskAlarm alarm_;
  Publications unwritten_;
  Publications unsynced_;    // Written, or being written.
  std::size_t reports_ = 0;  // In `unwritten_`, at the last poll.
  bool due_ = false;
  bool writing_ = false;
};

}  // namespace wam::cluster
