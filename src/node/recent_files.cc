#include "node/recent_files.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <algorithm>
#include <ctime>
#include <set>
#include <utility>
#include <vector>

#include "recording/file_system.h"

namespace wam::node {
namespace {

// The kernel writes files back after 30 s. A month of history is too many files to sync them all.
constexpr std::time_t kWrittenBackAfterS = 600;

struct Entry {
  std::filesystem::path path;
  bool is_folder = false;
  std::time_t changed = 0;  // No tool can carry this time over from the original.
};

using Inodes = std::set<std::pair<dev_t, ino_t>>;

// Links are followed, and may lead back.
void list(const std::filesystem::path& path, Inodes& seen, std::vector<Entry>& entries) {
  struct stat status = {};
  if (::stat(path.c_str(), &status) != 0 ||
      (!S_ISDIR(status.st_mode) && !S_ISREG(status.st_mode)) ||
      !seen.emplace(status.st_dev, status.st_ino).second) {
    return;
  }
  const bool is_folder = S_ISDIR(status.st_mode);
  if (is_folder) {
    std::error_code unreadable;  // As is another user's `lost+found`.
    for (const auto& inside : std::filesystem::directory_iterator(path, unreadable)) {
      list(inside.path(), seen, entries);
    }
    if (unreadable) {
      return;
    }
  }
  entries.push_back({path, is_folder, status.st_ctime});
}

}  // namespace

void sync_recent_files(const std::filesystem::path& folder) {
  std::vector<Entry> entries;
  Inodes seen;
  list(folder, seen, entries);
  if (entries.empty()) {
    return;
  }
  const std::time_t latest = std::ranges::max(entries, {}, &Entry::changed).changed;
  std::erase_if(entries,
                [=](const Entry& entry) { return latest - entry.changed > kWrittenBackAfterS; });
  recording::FileSystem& disk = recording::real_file_system();
  for (const Entry& entry : entries) {
    try {
      if (entry.is_folder) {
        disk.sync_folder(entry.path);
      } else {
        disk.sync_file(entry.path);
      }
    } catch (const std::runtime_error& failure) {
      spdlog::warn("a part of the data folder cannot be synced: {}", failure.what());
    }
  }
}

}  // namespace wam::node
