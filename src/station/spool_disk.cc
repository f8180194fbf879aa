#include "station/spool_disk.h"

#include <algorithm>

#include "base/error.h"

namespace wam::station {

bool SpoolDisk::look_under(const std::filesystem::path& spool) {
  try {
    found_ = net::require_mounted(spool, tables_);
    trouble_.clear();
  } catch (const Error& absence) {
    found_.clear();
    trouble_ = fmt::format("{}. Meanwhile the spool is {}", absence.what(), refuge().string());
  }
  return !found_.empty();
}

bool SpoolDisk::is_the_refuges() const try {
  return net::require_mounted(refuge(), tables_) == found_;
} catch (const Error&) {
  return false;
}

void SpoolDisk::note(const std::shared_ptr<const HeldFolder>& folder) {
  if (found_.empty()) {
    return;
  }
  used_[found_] = folder;
  auto covered = net::noted_over(found_, tables_);
  covered.erase(found_);
  std::error_code told_below;
  covers_ = !std::ranges::all_of(covered, [&](const auto& disk) { return used_.contains(disk); });
  if (covers_) {
    trouble_ = fmt::format(
        "the disk at {} covers an earlier agent's spool, which may hold unsent receptions; stop "
        "the agent, move those files onto that disk, and delete {}",
        found_.string(), tables_.noted.string());
  } else if (!covered.empty() && std::ranges::all_of(covered, [&](const auto& disk) {
               return used_[disk].expired();
             })) {
    remove(tables_.noted, told_below);
  }
  create_directories(refuge(), told_below);
  if (!net::note_mount(folder->name(), tables_)) {
    trouble_ = fmt::format(
        "{} cannot be written, so an agent that starts without the spool's disk may not notice; "
        "name another folder with --refuge",
        refuge().string());
  }
}

}  // namespace wam::station
