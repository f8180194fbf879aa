#include "net/mounts.h"

#include <libmount.h>
#include <mntent.h>
#include <algorithm>
#include <cstdlib>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "recording/file_system.h"

namespace wam::net {
namespace {

using Path = std::filesystem::path;

constexpr int kMostLinks = 40;  // In one path, as for Linux.
// The source in a line of the noted table. Release 0.5.0 wrote "none", and for any mount.
constexpr const char* kNotedDisk = "disk";

struct Entry {
  Path point;
  std::string source;
  bool is_automount = false;
  // Of btrfs, where the options give them.
  Path subvolume;
  std::string subvolume_id;
  // Only of those that are present.
  int id = 0;
  int parent = 0;
  dev_t device = 0;
  Path root;  // The folder of that device which it shows.
};
using Table = std::vector<Entry>;

Path tidy(const Path& path) { return (path / "").lexically_normal().parent_path(); }

bool is_at_or_above(const Path& folder, const Path& path) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

std::string option(libmnt_fs* line, const char* name) {
  char* value = nullptr;
  std::size_t size = 0;
  const bool is_given = mnt_fs_get_option(line, name, &value, &size) == 0 && value != nullptr;
  return is_given ? std::string(value, size) : "";
}

Table read_table(const Path& file) {
  const std::unique_ptr<libmnt_table, decltype(&mnt_unref_table)> parsed(
      mnt_new_table_from_file(file.c_str()), mnt_unref_table);
  const std::unique_ptr<libmnt_iter, decltype(&mnt_free_iter)> next(mnt_new_iter(MNT_ITER_FORWARD),
                                                                    mnt_free_iter);
  const auto text = [](const char* field) { return field != nullptr ? field : ""; };
  Table table;
  for (libmnt_fs* line = nullptr; mnt_table_next_fs(parsed.get(), next.get(), &line) == 0;) {
    if (const Path point = text(mnt_fs_get_target(line)); point.is_absolute()) {
      table.push_back({tidy(point), text(mnt_fs_get_source(line)),
                       mnt_fs_match_fstype(line, "autofs") == 1,
                       tidy(option(line, "subvol")).relative_path(), option(line, "subvolid"),
                       mnt_fs_get_id(line), mnt_fs_get_parent_id(line), mnt_fs_get_devno(line),
                       text(mnt_fs_get_root(line))});
    }
  }
  return table;
}

bool lists(const Table& table, const Path& point) {
  return std::ranges::find(table, point, &Entry::point) != table.end();
}

// Of a line of fstab, which may name it by a link, a label or a UUID. Empty if it is absent.
std::string device_of(const Entry& planned) {
  const std::unique_ptr<char, decltype(&std::free)> path(
      mnt_resolve_spec(planned.source.c_str(), nullptr), std::free);
  return path ? path.get() : "";
}

// A line that names none asks for the default subvolume of its device, which may be any.
bool asks_for_subvolume(const Entry& planned, const Entry& mount) {
  if (planned.subvolume.empty() && planned.subvolume_id.empty()) {
    return device_of(planned) == mount.source;
  }
  return mount.subvolume == planned.subvolume ||
         (!planned.subvolume_id.empty() && mount.subvolume_id == planned.subvolume_id);
}

struct Way {
  Path end = "/";
  std::set<Path> folders{"/"};  // All that it passes or would pass, by their real names.
  std::error_code failure;
};

// A mount point is no link and is not asked, since that may wait for a dead server.
Way follow(const Path& path, const Table& present) {
  Way way;
  const Path whole = absolute(path, way.failure);
  std::deque<Path> ahead(whole.begin(), whole.end());
  for (int links = 0; !ahead.empty() && !way.failure;) {
    const Path next = tidy(way.end / ahead.front());
    ahead.pop_front();
    if (lists(present, next) || !is_symlink(next, way.failure)) {
      way.folders.insert(way.end = next);
    } else if (++links > kMostLinks) {
      way.failure = make_error_code(std::errc::too_many_symbolic_link_levels);
    } else {
      const Path target = read_symlink(next, way.failure);
      ahead.insert(ahead.begin(), target.begin(), target.end());
    }
    if (way.failure == std::errc::no_such_file_or_directory ||
        way.failure == std::errc::not_a_directory) {
      way.failure.clear();
    }
  }
  return way;
}

bool shows_what_it_covers(const Entry& mount, const Entry& under) {
  return mount.device == under.device &&
         mount.root == tidy(under.root / mount.point.lexically_relative(under.point));
}

// The mount point of the disk that a folder is on. It goes down from the root as the kernel does,
// so a mount that a later one has covered does not count.
Path disk_of(const Path& folder, const Table& present) {
  Path disk = "/";
  Path point;
  Table reached;  // The topmost mount so far, or all those of the root.
  for (const Path& step : folder) {
    point /= step;
    Table here;
    std::ranges::copy_if(present, std::back_inserter(here),
                         [&](const Entry& mount) { return mount.point == point; });
    if (reached.empty() && !here.empty()) {
      reached = std::move(here);
      disk = point;
      continue;
    }
    for (auto mount = here.begin(); mount != here.end();) {
      const auto under = std::ranges::find(reached, mount->parent, &Entry::id);
      if (under == reached.end()) {
        ++mount;
        continue;
      }
      disk = mount->is_automount || shows_what_it_covers(*mount, *under) ? disk : point;
      reached = {*mount};
      here.erase(mount);
      mount = here.begin();
    }
  }
  return disk;
}

struct Survey {
  Way way;
  Table present;
  Path disk;

  [[nodiscard]] bool has_disk_at(const Path& point) const {
    return disk_of(point, present) == point;
  }

  // Whether a mount at `point` is what a line of fstab asks for, even if it shows what it covers.
  [[nodiscard]] bool has_as_planned(const Entry& planned, const Path& point) const {
    return std::ranges::any_of(present, [&](const Entry& mount) {
      if (mount.point != point) {
        return false;
      }
      const bool is_that_subvolume = !mount.subvolume.empty() &&
                                     mount.root.relative_path() == mount.subvolume &&
                                     asks_for_subvolume(planned, mount);
      return is_that_subvolume ||
             (planned.source.starts_with('/') && follow(planned.source, present).end == point);
    });
  }
};

Survey survey(const Path& path, const MountTables& tables) {
  std::error_code told_below;
  static_cast<void>(exists(path / ".", told_below));  // An automounter acts on this.
  Survey found{.present = read_table(tables.present)};
  found.way = follow(path, found.present);
  if (found.way.failure) {
    throw Error("{}: cannot be followed: {}", path.string(), found.way.failure.message());
  }
  found.disk = disk_of(found.way.end, found.present);
  return found;
}

void add_note(const Path& file, std::string point) {
  std::string source = kNotedDisk;
  std::string none = "none";
  const mntent entry{source.data(), point.data(), none.data(), none.data()};
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(file.c_str(), "ae"), ::endmntent);
  if (!table || ::addmntent(table.get(), &entry) != 0 || std::fflush(table.get()) != 0) {
    throw Error("{}: cannot be written", file.string());
  }
  recording::real_file_system().sync_file(file);
  recording::real_file_system().sync_folder(absolute(file).parent_path());
}

}  // namespace

Path require_mounted(const Path& path, const MountTables& tables) {
  const Survey found = survey(path, tables);
  const auto lacks_disk = [&](const Path& point) {
    return found.way.folders.contains(point) && !found.has_disk_at(point);
  };
  const auto refuse = [&](const Path& point, const Path& table) {
    throw Error("{}: its disk is not mounted at {}; mount it, or delete that line of {}",
                path.string(), point.string(), table.string());
  };
  for (const Entry& planned : read_table(tables.planned)) {
    const Way way = follow(planned.point, found.present);
    if (!way.failure && lacks_disk(way.end) && !found.has_as_planned(planned, way.end)) {
      refuse(way.end, tables.planned);
    }
  }
  for (const Entry& noted : read_table(tables.noted)) {
    if (lacks_disk(noted.point) &&
        (noted.source == kNotedDisk || !lists(found.present, noted.point))) {
      refuse(noted.point, tables.noted);
    }
  }
  return found.disk;
}

std::set<Path> noted_over(const Path& mount_point, const MountTables& tables) {
  std::set<Path> points;
  for (const Entry& noted : read_table(tables.noted)) {
    if (is_at_or_above(noted.point, mount_point)) {
      points.insert(noted.point);
    }
  }
  return points;
}

bool note_mount(const Path& path, const MountTables& tables) {
  try {
    const Survey found = survey(path, tables);
    Table noted = read_table(tables.noted);
    std::erase_if(noted, [](const Entry& entry) { return entry.source != kNotedDisk; });
    for (const Path& folder : found.way.folders) {
      // Without a disk that is above it, its own is missed too.
      const bool counts = folder == found.disk || !is_at_or_above(folder, found.disk);
      if (counts && found.has_disk_at(folder) && !lists(noted, folder)) {
        add_note(tables.noted, folder);
      }
    }
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace wam::net
