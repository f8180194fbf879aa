#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "recording/file_system.h"
#include "recording/sync_time.h"

namespace wam::recording {
namespace {

[[noreturn]] void fail(const char* action, const Path& path, std::error_code cause) {
  const std::string text = fmt::format("{}: cannot {}: {}", path.string(), action, cause.message());
  if (cause.value() == ENOSPC || cause.value() == EDQUOT) {
    throw DiskFull("{}", text);
  }
  throw Error("{}", text);
}

// Runs a system call until no signal interrupts it.
template <class Call>
auto checked(const char* action, const Path& path, Call call) {
  for (;;) {
    const auto result = call();
    if (result >= 0) {
      return result;
    }
    if (errno != EINTR) {
      fail(action, path, {errno, std::generic_category()});
    }
  }
}

class OpenFile final : public ReadableFile, public WritableFile, public FileLock {
 public:
  OpenFile(int descriptor, Path path) : descriptor_(descriptor), path_(std::move(path)) {}
  ~OpenFile() override {
    if (old_end_ > end_) {
      [[maybe_unused]] const int result = ::ftruncate(descriptor_, end_);  // As after a crash.
    }
    ::close(descriptor_);
  }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;

  static std::unique_ptr<OpenFile> open(const Path& path, int flags,
                                        Readers readers = Readers::kGroup) {
    const auto call = [&] {
      return ::open(path.c_str(), flags | O_CLOEXEC, static_cast<mode_t>(readers));
    };
    return std::make_unique<OpenFile>(checked("open", path, call), path);
  }

  std::uint64_t size() const override {
    struct stat status {};
    checked("read", path_, [&] { return ::fstat(descriptor_, &status); });
    return static_cast<std::uint64_t>(status.st_size);
  }

  Bytes read(std::uint64_t offset, std::size_t size) const override {
    Bytes bytes(size);
    std::size_t done = 0;
    while (done < size) {
      const auto count = checked("read", path_, [&] {
        return ::pread(descriptor_, &bytes[done], size - done, static_cast<off_t>(offset + done));
      });
      if (count == 0) {
        break;
      }
      done += static_cast<std::size_t>(count);
    }
    bytes.resize(done);
    return bytes;
  }

  void uncache(std::uint64_t offset, std::uint64_t size) const override {
    ::posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size),
                    POSIX_FADV_DONTNEED);
  }

  void uncache() override { uncache(0, end_); }

  void append(ByteView bytes) override {
    while (!bytes.empty()) {
      const auto call = [&] { return ::write(descriptor_, bytes.data(), bytes.size()); };
      const ssize_t written = checked("write", path_, call);
      bytes = bytes.subspan(static_cast<std::size_t>(written));
      end_ += written;
    }
  }

  void note_old_bytes() { old_end_ = static_cast<off_t>(size()); }

  void truncate(std::uint64_t size) override {
    old_end_ = 0;
    checked("shorten", path_, [&] { return ::ftruncate(descriptor_, static_cast<off_t>(size)); });
  }

  void sync() override {
    const SyncTime timed;
    finish_sync(::fdatasync(descriptor_));
  }
  void sync_names() { finish_sync(::fsync(descriptor_)); }

  bool try_lock() {
    const auto call = [&] {
      const int result = ::flock(descriptor_, LOCK_EX | LOCK_NB);
      return result < 0 && errno == EWOULDBLOCK ? 1 : result;
    };
    return checked("lock", path_, call) == 0;
  }

 private:
  // Never tried again: a second sync would succeed with the pages already dropped.
  void finish_sync(int result) const {
    if (result < 0) {
      fail("sync", path_, {errno, std::generic_category()});
    }
  }

  int descriptor_;
  Path path_;
  off_t end_ = 0;  // Of what has been appended.
  off_t old_end_ = 0;
};

class RealFileSystem final : public FileSystem {
 public:
  std::unique_ptr<ReadableFile> open(const Path& path) override {
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor >= 0) {
      return std::make_unique<OpenFile>(descriptor, path);
    }
    if (errno != ENOENT) {
      fail("open", path, {errno, std::generic_category()});
    }
    return nullptr;
  }

  std::unique_ptr<WritableFile> create(const Path& path, Readers readers) override {
    remove(path);  // Truncating would pull the bytes from under a reader.
    return OpenFile::open(path, O_WRONLY | O_CREAT | O_EXCL, readers);
  }

  std::unique_ptr<WritableFile> overwrite(const Path& path) override {
    auto file = OpenFile::open(path, O_WRONLY);
    file->note_old_bytes();
    return file;
  }

  void sync_file(const Path& path) override { OpenFile::open(path, O_RDONLY)->sync(); }

  void rename(const Path& from, const Path& to) override {
    checked("rename", from, [&] { return ::rename(from.c_str(), to.c_str()); });
  }

  void remove(const Path& path) override {
    checked("remove", path,
            [&] { return ::unlink(path.c_str()) == 0 || errno == ENOENT ? 0 : -1; });
  }

  void make_folder(const Path& folder) override {
    const Path whole = std::filesystem::absolute(folder);
    std::error_code cause;
    const Path parent = whole.parent_path();
    if (!std::filesystem::is_directory(whole, cause)) {
      make_folder(parent);
      if (std::filesystem::create_directory(whole, cause); cause) {
        fail("make the folder", folder, cause);
      }
    }
    // Also if it was there: whoever made it may not have synced its name.
    if (::access(parent.c_str(), R_OK | W_OK) == 0) {
      sync_folder(parent);
    }
  }

  std::vector<FolderEntry> list(const Path& folder) override {
    std::vector<FolderEntry> entries;
    std::error_code cause;
    for (std::filesystem::directory_iterator next(folder, cause), end; !cause && next != end;
         next.increment(cause)) {
      std::error_code no_file;
      const std::uint64_t size = next->file_size(no_file);
      if (!no_file) {
        entries.push_back({next->path().filename().string(), size});
      } else if (no_file != std::errc::no_such_file_or_directory &&
                 no_file != std::errc::is_a_directory && no_file != std::errc::not_supported) {
        fail("measure", next->path(), no_file);
      }
    }
    if (cause && cause != std::errc::no_such_file_or_directory) {
      fail("list", folder, cause);
    }
    std::ranges::sort(entries, {}, &FolderEntry::name);
    return entries;
  }

  void sync_folder(const Path& folder) override {
    OpenFile::open(folder, O_RDONLY | O_DIRECTORY)->sync_names();
  }

  std::int64_t birth_ns(const Path& folder) override {
    struct statx status {};
    const bool known = ::statx(AT_FDCWD, folder.c_str(), 0, STATX_BTIME, &status) == 0 &&
                       (status.stx_mask & STATX_BTIME) != 0;
    return known ? status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec : 0;
  }

  Space space(const Path& folder) override {
    std::error_code cause;
    const std::filesystem::space_info info = std::filesystem::space(folder, cause);
    if (cause) {
      fail("measure free space", folder, cause);
    }
    return {info.capacity, info.available};
  }

  std::unique_ptr<FileLock> lock(const Path& path) override {
    auto file = OpenFile::open(path, O_RDWR | O_CREAT);
    return file->try_lock() ? std::move(file) : nullptr;
  }
};

}  // namespace

FileSystem& real_file_system() {
  static RealFileSystem files;
  return files;
}

}  // namespace wam::recording
