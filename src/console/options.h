// Who can reach a node's console and metrics.
#pragma once

#include <cstddef>
#include <filesystem>

namespace wam::console {

// With none of these, only the node's own machine can. With all three files, whoever has a login
// can.
struct Options {
  std::filesystem::path certificate;  // PEM: the chain that browsers are shown.
  std::filesystem::path key;
  std::filesystem::path logins;  // One USER:HASH a line.

  std::size_t max_connections = 256;   // A browser opens up to six.
  std::filesystem::path cluster_file;  // The other centre's bundle is sought beside it.
  std::filesystem::path data;          // The recording to play.
};

}  // namespace wam::console
