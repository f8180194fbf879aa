// A program that cannot outlive us: it stays in our process group, and the kernel kills it when the
// thread that started it ends.
#pragma once

#include <sys/types.h>
#include <filesystem>
#include <string>
#include <vector>

namespace wam::net {

struct ChildProcess {
  pid_t pid = 0;
  int output = -1;  // Its standard output and error, for the caller to close. Ends when it does.
};

// The child gets no variable but `environment`, and none of our open files. It runs in `folder`.
// Throws Error.
[[nodiscard]] ChildProcess start_child(const std::filesystem::path& program,
                                       std::vector<std::string> arguments,
                                       std::vector<std::string> environment,
                                       const std::filesystem::path& folder = ".");

}  // namespace wam::net
