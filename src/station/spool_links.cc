#include "station/spool_links.h"

namespace wam::station {

bool SpoolLinks::add(const recording::Path& path,
                     std::unique_ptr<recording::WritableFile>& file) const {
  const recording::Path second = absolute(folder_ / path.filename());
  std::error_code failure;
  create_directory(folder_, failure);
  create_hard_link(path, second, failure);
  // The sandbox of a systemd unit makes two mounts of one disk, and no hard link crosses those.
  if (failure == std::errc::cross_device_link) {
    disk_.remove(path);
    create_symlink(second, path, failure);
    try {
      file = disk_.create(failure ? path : second);
    } catch (const Error&) {
      disk_.remove(path);
      throw;
    }
  }
  return !failure;
}

void SpoolLinks::remove(const std::string& name) const {
  if (std::error_code none; exists(folder_ / name, none)) {
    disk_.remove(folder_ / name);
  }
}

void SpoolLinks::rescue(const recording::Path& spool, bool is_covered) const {
  for (const recording::FolderEntry& entry : disk_.list(folder_)) {
    const recording::Path second = folder_ / entry.name;
    if (std::error_code unknown; !exists(spool / entry.name, unknown) &&
                                 (is_covered || hard_link_count(second, unknown) == 1)) {
      disk_.rename(second, folder_.parent_path() / entry.name);
    }
  }
}

}  // namespace wam::station
