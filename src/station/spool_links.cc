#include "station/spool_links.h"

namespace wam::station {

bool SpoolLinks::add(const recording::Path& file) const {
  std::error_code failure;
  create_directory(folder_, failure);
  create_hard_link(file, folder_ / file.filename(), failure);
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
