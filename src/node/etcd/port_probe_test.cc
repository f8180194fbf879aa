#include <gtest/gtest.h>
#include <boost/asio/ip/tcp.hpp>

#include "node/etcd/roster.h"
#include "node/etcd/test_voters.h"

namespace wam::node::etcd {
namespace {

using boost::asio::ip::tcp;

TEST(PortProbe, AVoterIsReachedOnlyWhileBothItsEtcdPortsAre) {
  TestVoters voters;
  const recording::Member other = voters.members({2}).front();
  const auto reached = [&] { return voters[1].reaches(other); };
  boost::asio::io_context idle;
  const auto address = boost::asio::ip::make_address(other.host);

  tcp::acceptor for_clients(idle, {address, client_port(other)});
  EXPECT_FALSE(voters.run_until(reached, 500ms));
  const tcp::acceptor for_peers(idle, {address, peer_port(other)});
  EXPECT_TRUE(voters.run_until(reached));
  for_clients.close();
  EXPECT_TRUE(voters.run_until([&] { return !reached(); }));
}

}  // namespace
}  // namespace wam::node::etcd
