#include "net/output_file.h"

#include <fcntl.h>
#include <cerrno>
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
  if (descriptor_.get() < 0) {
    throw Error("{}: cannot open: {}", name_, std::generic_category().message(errno));
  }
}

void OutputFile::write(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(descriptor_.get(), bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(static_cast<std::size_t>(written));
    } else if (errno != EINTR) {
      throw Error("{}: cannot write: {}", name_, std::generic_category().message(errno));
    }
  }
}

}  // namespace wam::net
