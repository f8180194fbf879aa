// A folder that stays within reach when its name comes to mean another, as when a disk is mounted
// over it. Thread-safe.
#pragma once

#include <sys/types.h>
#include <filesystem>
#include <optional>
#include <utility>

#include "net/descriptor.h"

namespace wam::station {

class HeldFolder {
 public:
  // One that is not on the machine's own disks is known only by its name.
  explicit HeldFolder(std::filesystem::path name);

  [[nodiscard]] const std::filesystem::path& name() const { return name_; }
  [[nodiscard]] ino_t inode() const { return identity_ ? identity_->second : 0; }
  [[nodiscard]] bool has_lost_its_name() const;
  [[nodiscard]] std::filesystem::path path() const;  // By which it is reached at present.

 private:
  std::filesystem::path name_;
  net::Descriptor descriptor_;
  // Its device and inode, which a disk that has dropped off may no longer tell.
  std::optional<std::pair<dev_t, ino_t>> identity_;
};

}  // namespace wam::station
