#include "net/output_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <cerrno>
#include <cstdio>
#include <system_error>

#include "base/contains.h"
#include "base/error.h"
#include "geo/network_csv.h"

namespace wam::net {

OutputFile::OutputFile(const std::filesystem::path& path, Mode mode)
    : name_(path == "-" ? "standard output" : path.string()) {
  if (contains(kNetworkFiles, path.filename().string()) && std::filesystem::exists(path)) {
    throw Error("{}: is part of a network description; name another file", name_);
  }
  const int flags = O_WRONLY | O_CREAT | O_CLOEXEC | (mode == Mode::kAppend ? O_APPEND : O_TRUNC);
  descriptor_ = Descriptor(path == "-" ? ::dup(STDOUT_FILENO) : ::open(path.c_str(), flags, 0666));
  require(descriptor_.get() >= 0, "open");
}

void OutputFile::require(bool succeeded, std::string_view action) const {
  if (!succeeded) {
    throw Error("{}: cannot {}: {}", name_, action, std::generic_category().message(errno));
  }
}

void OutputFile::write(std::string_view bytes) {
  require(write_all(descriptor_.get(), bytes), "write");
}

void OutputFile::sync() { require(::fdatasync(descriptor_.get()) == 0, "sync"); }

void OutputFile::truncate(std::uint64_t size) {
  require(::ftruncate(descriptor_.get(), static_cast<off_t>(size)) == 0, "truncate");
}

OutputFile::Status OutputFile::status() const {
  struct stat found {};
  require(::fstat(descriptor_.get(), &found) == 0, "examine");
  return {S_ISREG(found.st_mode), found.st_ino, static_cast<std::uint64_t>(found.st_size)};
}

bool OutputFile::is_at(const std::filesystem::path& path) const {
  struct stat own {};
  struct stat named {};
  require(::fstat(descriptor_.get(), &own) == 0, "examine");
  return path == "-" || (::stat(path.c_str(), &named) == 0 && named.st_dev == own.st_dev &&
                         named.st_ino == own.st_ino);
}

bool OutputFile::lock() {
  return !status().is_regular || ::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0 ||
         errno != EWOULDBLOCK;
}

bool write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(descriptor, bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(static_cast<std::size_t>(written));
    } else if (errno == EAGAIN) {  // Whoever shares it has made it non-blocking.
      pollfd room{.fd = descriptor, .events = POLLOUT};
      ::poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

void flush_standard_output() {
  if (std::fflush(stdout) != 0) {
    throw Error("standard output: cannot write: {}", std::generic_category().message(errno));
  }
  if (std::ferror(stdout) != 0) {
    throw Error("standard output: some of it could not be written");
  }
}

void detach_standard_output() {
  const Descriptor nowhere(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  ::dup2(nowhere.get(), STDOUT_FILENO);
}

}  // namespace wam::net
