#include "station/held_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <cerrno>
#include <string>
#include <utility>

namespace wam::station {

HeldFolder::HeldFolder(std::filesystem::path name)
    : name_(std::move(name)), descriptor_(::open(name_.c_str(), O_PATH | O_CLOEXEC)) {
  if (struct stat held{}; ::fstat(descriptor_.get(), &held) == 0) {
    identity_ = {held.st_dev, held.st_ino};
  }
}

bool HeldFolder::has_lost_its_name() const {
  struct stat named {};
  if (!identity_) {
    return false;
  }
  if (::stat(name_.c_str(), &named) != 0) {
    return errno == ENOENT;
  }
  return std::pair(named.st_dev, named.st_ino) != identity_;
}

std::filesystem::path HeldFolder::path() const {
  if (!has_lost_its_name()) {
    return name_;
  }
  return "/proc/self/fd/" + std::to_string(descriptor_.get());
}

}  // namespace wam::station
