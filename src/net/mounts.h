// Tells a disk from the empty folder that it is mounted on.
//
// A disk is any mount that changes what a folder shows. A folder that is bound onto itself, as in
// the sandbox of a systemd unit, is none. Symbolic links are followed, also those that dangle.
#pragma once

#include <filesystem>
#include <set>

namespace wam::net {

// Any may be absent.
struct MountTables {
  std::filesystem::path noted;  // Where earlier runs found a disk, in the format of fstab(5).
  std::filesystem::path planned = "/etc/fstab";
  std::filesystem::path present = "/proc/self/mountinfo";
};

// The mount point under which `path` lies, or would. Throws Error if a disk is noted or planned on
// the way to it, and is not mounted.
[[nodiscard]] std::filesystem::path require_mounted(const std::filesystem::path& path,
                                                    const MountTables& tables);

// Those at or above `mount_point`, the deepest last.
[[nodiscard]] std::set<std::filesystem::path> noted_over(const std::filesystem::path& mount_point,
                                                         const MountTables& tables);

// Notes the disk of `path`, and those of the links that lead there. It lasts through a loss of
// power. False if the table cannot be written.
bool note_mount(const std::filesystem::path& path, const MountTables& tables);

}  // namespace wam::net
