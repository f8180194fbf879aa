// Tries whether this machine can connect to the etcd ports of other voters. A member that follows
// needs only the way to its leader, so a firewall between two followers shows in nothing else until
// they have to elect one.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>

namespace wam::node::etcd {

// Use it only on the one thread that runs `executor`.
class PortProbe {
 public:
  explicit PortProbe(boost::asio::any_io_executor executor) : executor_(std::move(executor)) {}

  // Whether a connection was made in the last few seconds. Starts the next try, if one is due.
  [[nodiscard]] bool reaches(const std::string& host, std::uint16_t port);

 private:
  struct Target;

  boost::asio::any_io_executor executor_;
  std::map<std::pair<std::string, std::uint16_t>, std::shared_ptr<Target>> targets_;
};

}  // namespace wam::node::etcd
