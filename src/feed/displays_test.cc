// What a feed's displays outlast.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <cstdlib>
#include <thread>

#include "feed/subscription.h"
#include "feed/udp_sender.h"
#include "net/descriptor.h"
#include "net/test_cluster.h"

namespace wam::feed {
namespace {

TEST(Displays, StartAfreshThoughTheKeysCanNoLongerBeRead) {
  const net::TestCluster cluster;
  net::Loop loop;
  KnownMembers nobody({});
  FanOut outputs(net::steady_now, FanOut::Wants::kOnlyCurrent);
  Subscription subscription(loop, cluster.file, nobody, "displays", outputs);
  subscription.start(std::nullopt);
  std::filesystem::remove_all(cluster.folder.path() / "keys");
  ASSERT_THROW(static_cast<void>(cluster.file.credentials(net::Role::kConsumer)), Error);
  EXPECT_NO_THROW(subscription.start(std::nullopt));
}

bool run(const char* command) {
  return std::system(command) == 0;  // NOLINT(cert-env33-c, concurrency-mt-unsafe)
}

bool make_interface() {
  return run(
      "ip link add display type veth peer name wire && ip link set wire up && "
      "ip address add 192.0.2.1/24 dev display && ip link set display up");
}

void remake_the_interface_in_a_private_network() {
  if (::unshare(CLONE_NEWNET) != 0 || !make_interface()) {
    GTEST_SKIP() << "this needs the right to make a network, and the program `ip`";
  }
  net::Loop loop;
  UdpSender sender(loop, {"224.0.0.1", 8600}, {.interface = "192.0.2.1"});  // All hosts.
  ASSERT_TRUE(run("ip link delete display"));
  sender.send("lost");
  ASSERT_TRUE(make_interface());

  const net::Descriptor display(::socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in any{AF_INET, htons(8600)};
  ASSERT_EQ(::bind(display.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), 0);
  pollfd watched{.fd = display.get(), .events = POLLIN};
  EXPECT_TRUE(net::run_until(loop, [&] {
    sender.send("report");
    return ::poll(&watched, 1, 0) == 1;
  }));
}

TEST(Displays, MulticastGoesOnAfterItsInterfaceIsMadeAgain) {
  std::thread(remake_the_interface_in_a_private_network).join();
}

}  // namespace
}  // namespace wam::feed
