#include "node/etcd/program.h"

#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <cstdlib>
#include <sstream>
#include <string>
#include <string_view>

#include "base/error.h"
#include "net/child_process.h"
#include "net/descriptor.h"
#include "node/etcd/member_options.h"

namespace wam::node {
namespace {

constexpr const char* kAdvice =
    "A cluster of several nodes needs a release from 3.4.16 to 3.6; on Debian, install the package "
    "etcd-server";

// Of member_options.cc, 3.4.9 lacks one option and 3.7 has dropped another. 3.4.16 is the oldest
// that has been tried.
using Release = std::array<int, 3>;
constexpr Release kOldestRelease{3, 4, 16};
constexpr Release kFirstTooNew{3, 7, 0};

Release release_in(const std::string& version) {
  constexpr std::string_view kLabel = "etcd Version:";
  Release release{};
  if (const std::size_t label = version.find(kLabel); label != std::string::npos) {
    std::istringstream numbers(version.substr(label + kLabel.size()));
    char dot = 0;
    numbers >> release[0] >> dot >> release[1] >> dot >> release[2];
  }
  return release;
}

std::string version_of(const std::filesystem::path& program) {
  const net::ChildProcess child =
      net::start_child(program, {"--version"}, etcd::member_environment());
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
  if (const Release release = release_in(version);
      release < kOldestRelease || release >= kFirstTooNew) {
    throw Error("{} says '{}'. {}", program.string(), version.substr(0, version.find('\n')),
                kAdvice);
  }
}

}  // namespace wam::node
