#include "base/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>
#include <cerrno>
#include <thread>

#include "base/error.h"

namespace wam {
namespace {

constexpr std::chrono::milliseconds kBetweenTries{5};

thread_local const FolderLock* innermost = nullptr;

int open_locked(const std::filesystem::path& folder, std::chrono::seconds patience) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  for (int tries = 0; ::flock(descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;) {
    if (++tries > patience / kBetweenTries) {
      ::close(descriptor);
      throw Error("{}: another command has been changing this folder for {} s", folder.string(),
                  patience.count());
    }
    std::this_thread::sleep_for(kBetweenTries);
  }
  return descriptor;
}

}  // namespace

FolderLock::FolderLock(const std::filesystem::path& folder, std::chrono::seconds patience)
    : folder_(folder), outer_(innermost) {
  const FolderLock* held = outer_;
  for (std::error_code unused; held != nullptr && !equivalent(held->folder_, folder, unused);) {
    held = held->outer_;
  }
  if (held == nullptr) {
    descriptor_ = open_locked(folder, patience);
  }
  innermost = this;
}

FolderLock::~FolderLock() {
  innermost = outer_;
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

}  // namespace wam
