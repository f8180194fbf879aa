// Who can reach a node's console and metrics.
#pragma once

#include <filesystem>

namespace wam::console {

// With none of these, only the node's own machine can. With all three, whoever has a login can.
struct Options {
  std::filesystem::path certificate;  // PEM: the chain that browsers are shown.
  std::filesystem::path key;
  std::filesystem::path logins;  // One USER:HASH a line.
};

}  // namespace wam::console
