#include "node/etcd/program.h"

#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <cstdlib>
#include <sstream>
#include <string>
#include <string_view>

#include "base/error.h"
#include "net/descriptor.h"
#include "node/etcd/child_process.h"
#include "node/etcd/member_options.h"

namespace wam::node {
namespace {

constexpr const char* kAdvice =
    "A cluster of several nodes needs release 3.4, 3.5 or 3.6; on Debian, install the package "
    "etcd-server";

// 3.3 has no learners, and 3.7 has dropped an option of member_options.cc.
constexpr std::array<std::string_view, 3> kReleases{"etcd Version: 3.4.", "etcd Version: 3.5.",
                                                    "etcd Version: 3.6."};

std::string version_of(const std::filesystem::path& program) {
  const etcd::ChildProcess child =
      etcd::start_child(program, {"--version"}, etcd::member_environment());
  const net::Descriptor output(child.output);
  std::string text;
  std::array<char, 256> buffer{};
  for (ssize_t size = 0; (size = read(output.get(), buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), size);
  }
  waitpid(child.pid, nullptr, 0);
  return text;
}

}  // namespace

std::filesystem::path find_etcd() {
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/local/bin:/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    std::filesystem::path program = std::filesystem::path(folder) / "etcd";
    std::error_code ignored;
    if (!folder.empty() && std::filesystem::is_regular_file(program, ignored) &&
        access(program.c_str(), X_OK) == 0) {
      return program;
    }
  }
  throw Error("etcd is not on the PATH. {}", kAdvice);
}

void require_etcd() {
  const std::filesystem::path program = find_etcd();
  const std::string version = version_of(program);
  for (const std::string_view release : kReleases) {
    if (version.find(release) != std::string::npos) {
      return;
    }
  }
  throw Error("{} says '{}'. {}", program.string(), version.substr(0, version.find('\n')), kAdvice);
}

}  // namespace wam::node
