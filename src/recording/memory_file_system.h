// A disk for tests and simulation, which is as unkind as a real one is allowed to be. Equal seeds
// and equal calls give equal results.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "recording/file_system.h"

namespace wam::recording {

class MemoryFileSystem final : public FileSystem {
 public:
  using Snapshot = std::map<Path, Bytes>;

  explicit MemoryFileSystem(std::uint64_t seed = 1) : random_(seed) {}

  // Each change to a folder that was not synced is kept or undone. A file keeps its synced bytes,
  // and none, some or all of the others, perhaps with a stretch of zeros. Destroy whatever has
  // files open first.
  void lose_power();
  // Flips one bit of one file that has `in_path` in its path. False if all such files are empty.
  bool flip_bit(std::string_view in_path = {});
  void flip_bit(const Path& path, std::uint64_t bit);

  // A write that passes the capacity is cut short, and fails. It starts at 1 TiB.
  void set_capacity(std::uint64_t bytes);
  [[nodiscard]] std::uint64_t used_bytes() const;

  // The next `count` syncs of files fail. Their bytes stay readable until the power is lost.
  void fail_syncs(int count);
  [[nodiscard]] std::uint64_t sync_count() const;
  // The next `count` reads that touch the bytes from `from` up to `to`, of a file with `in_path` in
  // its path, fail. It replaces the last such order.
  void fail_reads(std::string in_path, std::uint64_t count = ~std::uint64_t{0},
                  std::uint64_t from = 0, std::uint64_t to = ~std::uint64_t{0});
  // After `count` more changes every change fails, as if the process had died, until this is called
  // with a negative count or the power is lost.
  void fail_after(int count);

  // The files as a copying program would see them now.
  [[nodiscard]] Snapshot snapshot() const;
  // The least that a loss of power could leave now.
  [[nodiscard]] Snapshot synced_snapshot() const;
  // Replaces everything, synced. An empty snapshot gives a new disk.
  void restore(const Snapshot& snapshot);
  // The same, as by copying files and not blocks, so that the folders are newly made.
  void copy_back(const Snapshot& snapshot) {
    restore(snapshot);
    ++birth_ns_;
  }

  std::unique_ptr<ReadableFile> open(const Path& path) override;
  using FileSystem::create;
  std::unique_ptr<WritableFile> create(const Path& path, Readers readers) override;
  std::unique_ptr<WritableFile> overwrite(const Path& path) override;
  void sync_file(const Path& path) override;
  void rename(const Path& from, const Path& to) override;
  void remove(const Path& path) override;
  void make_folder(const Path& folder) override;
  std::vector<FolderEntry> list(const Path& folder) override;
  void sync_folder(const Path& folder) override;
  std::int64_t birth_ns(const Path& /*folder*/) override { return birth_ns_; }
  Space space(const Path& folder) override;
  std::unique_ptr<FileLock> lock(const Path& path) override;

 private:
  struct Content {
    Bytes bytes;
    std::size_t synced = 0;
    std::vector<std::pair<std::size_t, std::size_t>> dropped;  // By failed syncs: from, to.
    Bytes old;  // Of a file that is overwritten. Those past `bytes` always stay, as after a crash.

    [[nodiscard]] std::size_t size() const { return std::max(bytes.size(), old.size()); }
    [[nodiscard]] Bytes read(std::size_t appended, std::size_t from, std::size_t size) const;
  };
  using Names = std::map<Path, std::shared_ptr<Content>>;
  class Handle;
  class Lock;

  // These expect the mutex to be held.
  void count_change(const Path& path);
  void sync(Content& content, const Path& path);
  void tear(Content& content);
  [[nodiscard]] std::uint64_t used() const;
  [[nodiscard]] std::shared_ptr<Content> existing(const Path& path) const;

  mutable std::mutex mutex_;
  std::mt19937_64 random_;
  Names names_;
  Names synced_names_;
  std::set<Path> locked_;
  std::uint64_t capacity_ = std::uint64_t{1} << 40;
  std::int64_t birth_ns_ = 1;
  std::uint64_t sync_count_ = 0;
  int failing_syncs_ = 0;
  struct {
    std::string in_path;
    std::uint64_t count = 0;
    std::uint64_t from = 0;
    std::uint64_t to = 0;
  } failing_reads_;
  int changes_left_ = -1;
};

}  // namespace wam::recording
