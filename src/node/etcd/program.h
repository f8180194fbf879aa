// The etcd program that this machine has.
#pragma once

#include <filesystem>

namespace wam::node {

// The first on the PATH. Throws Error, saying what to install, if there is none.
[[nodiscard]] std::filesystem::path find_etcd();

// Also throws if it is of a release that would not take our options. It runs the program.
void require_etcd();

}  // namespace wam::node
