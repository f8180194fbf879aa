// All that a recording needs from a disk. Every call may be made from any thread, and throws Error,
// naming the path and the cause, if it fails.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace wam::recording {

using Path = std::filesystem::path;

// The disk has no bytes, inodes or quota left.
class DiskFull : public Error {
 public:
  using Error::Error;
};

// Stays readable after its name is removed or replaced.
class ReadableFile {
 public:
  virtual ~ReadableFile() = default;

  [[nodiscard]] virtual std::uint64_t size() const = 0;
  // Gives fewer bytes only at the end of the file.
  [[nodiscard]] virtual Bytes read(std::uint64_t offset, std::size_t size) const = 0;
  // Says that these bytes will not be read again soon, so that their memory can be used again.
  virtual void uncache(std::uint64_t /*offset*/, std::uint64_t /*size*/) const {}
};

class WritableFile {
 public:
  virtual ~WritableFile() = default;

  // If it throws, any part of `bytes` may have been written.
  virtual void append(ByteView bytes) = 0;
  virtual void uncache() {}  // As for a ReadableFile, of all that is synced.
  // If it throws, the bytes appended since the last sync may never reach the disk, even though
  // they can be read back and a later sync succeeds. Linux behaves that way.
  virtual void sync() = 0;
  // Cuts off the end. Nothing may be appended afterwards.
  virtual void truncate(std::uint64_t size) = 0;
};

// Held until it is destroyed, or its process ends.
class FileLock {
 public:
  virtual ~FileLock() = default;
};

// Who may read a new file, unless the umask allows fewer. Only its owner may write it.
enum class Readers : std::uint16_t { kOwner = 0600, kGroup = 0640, kAnyone = 0644 };

struct Space {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t free_bytes = 0;
};

struct FolderEntry {
  std::string name;
  std::uint64_t size = 0;
};

// A change to a folder's names survives a loss of power only after sync_folder().
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Null if there is no such file.
  [[nodiscard]] virtual std::unique_ptr<ReadableFile> open(const Path& path) = 0;
  // An empty file, in place of any that had this name.
  [[nodiscard]] virtual std::unique_ptr<WritableFile> create(const Path& path, Readers readers) = 0;
  [[nodiscard]] std::unique_ptr<WritableFile> create(const Path& path) {
    return create(path, Readers::kGroup);
  }
  // Writes an existing file from its start. Readers see its old bytes until appends replace them.
  // Syncing then changes neither the file's size nor its map of blocks. What is left of them is cut
  // off when the result is destroyed, though not by a crash.
  [[nodiscard]] virtual std::unique_ptr<WritableFile> overwrite(const Path& path) = 0;
  // Syncs what a process that has since ended wrote to the file.
  virtual void sync_file(const Path& path) = 0;
  virtual void rename(const Path& from, const Path& to) = 0;
  virtual void remove(const Path& path) = 0;  // The file need not exist.

  // Makes its parents too. Its name is synced, even if it was there.
  virtual void make_folder(const Path& folder) = 0;
  // The files in it, by name. None if there is no such folder.
  [[nodiscard]] virtual std::vector<FolderEntry> list(const Path& folder) = 0;
  virtual void sync_folder(const Path& folder) = 0;
  // When it was made, or 0 if that is not known.
  [[nodiscard]] virtual std::int64_t birth_ns(const Path& /*folder*/) { return 0; }

  [[nodiscard]] virtual Space space(const Path& folder) = 0;
  // Null if the lock is held already, by this process or another.
  [[nodiscard]] virtual std::unique_ptr<FileLock> lock(const Path& path) = 0;
};

// The machine's own disks.
[[nodiscard]] FileSystem& real_file_system();

}  // namespace wam::recording
