// For tests: a spool's mount point and refuge in real folders, with disks that come and go, fill
// up and drop off, under an agent that can be killed at any change. To a process, a mount is a
// folder's name that comes to mean another folder. Nothing is really synced.
#pragma once

#include <fmt/core.h>
#include <sys/stat.h>
#include <exception>
#include <fstream>
#include <functional>
#include <optional>
#include <set>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "net/mounts.h"
#include "recording/file_system.h"

namespace wam::station {

class TestDisks final : public recording::FileSystem {
 public:
  using Path = recording::Path;
  struct Killed : std::exception {};

  // Of any disk that is mounted.
  struct Room {
    std::uint64_t bytes = 1 << 30;
    std::size_t inodes = 1 << 20;
  };

  TestDisks() { create_directory(point()); }

  [[nodiscard]] Path spool() const { return point() / "station-7"; }
  [[nodiscard]] Path refuge() const { return root_ / "refuge"; }
  [[nodiscard]] net::MountTables tables() const {
    return {refuge() / "disks", root_ / "fstab", root_ / "mountinfo"};
  }
  [[nodiscard]] std::optional<int> mounted() const { return mounted_; }
  [[nodiscard]] Room used() const {
    Room used{0, 0};
    for (const recording::FolderEntry& entry : real_.list(spool())) {
      used = {used.bytes + entry.size, used.inodes + 1};
    }
    return used;
  }

  void mount(int disk) {
    create_directory(shelf(disk));
    std::filesystem::rename(point(), root_ / "covered");
    std::filesystem::rename(shelf(disk), point());
    std::ofstream(tables().present)
        << fmt::format("2 1 8:{} / {} rw - ext4 /dev/sdb rw\n", disk, point().string());
    mounted_ = disk;
  }

  // As by `umount --lazy`: what is open stays usable.
  void unmount() {
    std::filesystem::rename(point(), shelf(mounted_.value()));
    std::filesystem::rename(root_ / "covered", point());
    std::filesystem::remove(tables().present);
    mounted_.reset();
  }

  // What is open fails from now on. The disk keeps its files, but will be another device.
  void drop_off() {
    const Path disk = shelf(mounted_.value());
    const Path dead = root_ / fmt::format("dead-{}", ++drops_);
    if (exists(spool())) {
      dead_.insert(inode_of(spool()));
    }
    unmount();
    std::filesystem::rename(disk, dead);
    copy(dead, disk, std::filesystem::copy_options::recursive);
  }

  std::unique_ptr<recording::ReadableFile> open(const Path& path) override {
    require_alive(inode_of(path.parent_path()));
    return real_.open(path);
  }
  using FileSystem::create;
  std::unique_ptr<recording::WritableFile> create(const Path& path,
                                                  recording::Readers readers) override {
    const ino_t folder = inode_of(path.parent_path());
    change(folder);
    if (folder == inode_of(spool()) && !exists(path) && used().inodes >= room.inodes) {
      refuse();
    }
    return std::make_unique<File>(*this, folder, real_.create(path, readers));
  }
  std::unique_ptr<recording::WritableFile> overwrite(const Path& path) override {
    return real_.overwrite(path);
  }
  void sync_file(const Path& path) override { change(inode_of(path.parent_path())); }
  void rename(const Path& from, const Path& to) override { real_.rename(from, to); }
  void remove(const Path& path) override {
    change(inode_of(path.parent_path()));
    real_.remove(path);
  }
  void make_folder(const Path& folder) override { create_directories(folder); }
  std::vector<recording::FolderEntry> list(const Path& folder) override {
    return real_.list(folder);
  }
  void sync_folder(const Path& folder) override { change(inode_of(folder)); }
  recording::Space space(const Path& /*folder*/) override {
    return {room.bytes, room.bytes - std::min(room.bytes, used().bytes)};
  }
  std::unique_ptr<recording::FileLock> lock(const Path& path) override { return real_.lock(path); }

  Room room;
  std::optional<int> changes_until_killed;
  std::uint64_t refusals = 0;
  std::function<void(ByteView)> on_written = [](ByteView /*bytes*/) {};

 private:
  class File final : public recording::WritableFile {
   public:
    File(TestDisks& disks, ino_t folder, std::unique_ptr<WritableFile> real)
        : disks_(disks), folder_(folder), real_(std::move(real)) {}

    void append(ByteView bytes) override {
      append_part(bytes.first(bytes.size() / 2));
      append_part(bytes.subspan(bytes.size() / 2));
      disks_.on_written(bytes);
    }
    void sync() override { disks_.change(folder_); }
    void truncate(std::uint64_t size) override {
      disks_.change(folder_);
      real_->truncate(size);
    }

   private:
    void append_part(ByteView bytes) {
      disks_.change(folder_);
      if (folder_ == inode_of(disks_.spool()) && disks_.room.bytes < Room().bytes &&
          disks_.space({}).free_bytes < bytes.size()) {
        disks_.refuse();
      }
      real_->append(bytes);
    }

    TestDisks& disks_;
    ino_t folder_;
    std::unique_ptr<WritableFile> real_;
  };

  [[nodiscard]] Path point() const { return root_ / "mount-point"; }
  [[nodiscard]] Path shelf(int disk) const { return root_ / fmt::format("disk-{}", disk); }

  static ino_t inode_of(const Path& folder) {
    struct stat about {};
    return ::stat(folder.c_str(), &about) == 0 ? about.st_ino : 0;
  }

  [[noreturn]] void refuse() {
    ++refusals;
    throw recording::DiskFull("No space left on device");
  }
  void require_alive(ino_t folder) const {
    if (dead_.contains(folder)) {
      throw Error("Input/output error");
    }
  }
  void change(ino_t folder) {
    if (changes_until_killed && (*changes_until_killed)-- == 0) {
      changes_until_killed.reset();
      throw Killed();
    }
    require_alive(folder);
  }

  recording::FileSystem& real_ = recording::real_file_system();
  ScratchFolder scratch_;
  Path root_ = canonical(scratch_.path());
  std::optional<int> mounted_;
  std::set<ino_t> dead_;
  int drops_ = 0;
};

}  // namespace wam::station
