#include "node/etcd/socket_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <algorithm>
#include <cstring>

#include "base/error.h"

namespace wam::node::etcd {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "wam-etcd-sockets-";

// Not open if it is another user's, or in use.
net::Descriptor claim(const fs::path& folder) {
  net::Descriptor opened(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool is_ours = ::fstat(opened.get(), &status) == 0 && status.st_uid == ::geteuid() &&
                       ::flock(opened.get(), LOCK_EX | LOCK_NB) == 0;
  return is_ours ? std::move(opened) : net::Descriptor();
}

// An empty one may be about to be claimed by its maker.
void delete_those_left_in(const fs::path& parent) {
  std::error_code error;
  for (fs::directory_iterator entry(parent, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (std::error_code ignored; entry->path().filename().native().starts_with(kPrefix) &&
                                 !fs::is_empty(*entry, ignored) && claim(*entry).get() >= 0) {
      fs::remove_all(*entry, ignored);
    }
  }
}

}  // namespace

SocketFolder::SocketFolder(const fs::path& last_resort) {
  std::error_code ignored;
  for (const fs::path& parent : {fs::temp_directory_path(ignored), last_resort}) {
    delete_those_left_in(parent);
    std::string name = parent / fmt::format("{}XXXXXX", kPrefix);
    if (lock_.get() < 0 && !parent.empty() && ::mkdtemp(name.data()) != nullptr) {
      real_path_ = name;
      lock_ = claim(name);
    }
  }
  if (lock_.get() < 0) {
    throw Error("cannot make a folder for etcd's sockets in /tmp or $TMPDIR, or in {}: {}",
                last_resort.string(), std::strerror(errno));
  }
}

SocketFolder::~SocketFolder() {
  std::error_code ignored;
  fs::remove_all(real_path_, ignored);
}

bool SocketFolder::has_lost_any() {
  std::error_code error;
  for (fs::directory_iterator entry(path(), error); !error && entry != end(entry);
       entry.increment(error)) {
    seen_.insert(entry->path());
  }
  return std::ranges::any_of(
      seen_, [&](const fs::path& one) { return !fs::exists(one, error) && !error; });
}

fs::path SocketFolder::path() const { return fmt::format("/proc/self/fd/{}", lock_.get()); }

}  // namespace wam::node::etcd
