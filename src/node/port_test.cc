#include "node/port.h"

#include <gmock/gmock.h>
#include <list>

#include "net/dialler.h"
#include "net/test_cluster.h"
#include "node/peer_links.h"
#include "node/process.h"
#include "node/station_lines.h"

namespace wam::node {
namespace {

using cluster::ClientId;
using net::Role;
using testing::ElementsAre;

SharedBytes message_of(std::size_t size) { return share(wrap({{'T', 'S', 'T'}, 1}, Bytes(size))); }

class NodePort : public testing::Test {
 protected:
  void listen(std::size_t max_clients = 100) {
    recording::Member& self = settings.members[0];
    port.emplace(loop, cluster.file.credentials(Role::kNode, "n1"),
                 PortOptions{.listener = {.port = port_number},
                             .max_clients = max_clients,
                             .lines_for_a_thread = 1,
                             .most_station_threads = 3,
                             .wall_clock = [this] { return net::wall_now() + clock_ahead; }},
                 PortHandlers{[this](cluster::NodeId from, ByteView) { senders.push_back(from); },
                              [this](ClientId id, const auto&) { opened.push_back(id); },
                              [this](ClientId, ByteView) { ++uploads; },
                              [this](ClientId id) { closed.push_back(id); }});
    self.port = port_number = port->number();
  }

  // Dials once, and returns whether the node took the connection.
  bool call(const net::Credentials& credentials) {
    const std::size_t before = opened.size();
    const auto ended = std::make_shared<bool>();
    callers.emplace_back(
        loop, credentials, settings.members[0],
        net::DiallerOptions{.first_retry = 1h, .longest_retry = 1h},
        net::DiallerHandlers{.on_message = [this](ByteView) { ++receipts; },
                             .on_closed = [ended](const auto&) { *ended = true; }});
    EXPECT_TRUE(net::run_until(loop, [&] { return *ended || opened.size() > before; }));
    return opened.size() > before;
  }

  bool serve_until(const std::function<bool()>& done, Duration limit = 20s) {
    const auto served = [&] {
      port->collect_uploads();
      port->serve_stations_by(net::steady_now());
      return done();
    };
    return net::run_until(loop, served, limit);
  }

  // Whether a message from n2 arrives within `limit`.
  bool hears(PeerLinks& links, cluster::Channel channel, Duration limit = 20s) {
    senders.clear();
    const auto arrived = [&] {
      links.send(1, channel, message_of(1));
      return !senders.empty();
    };
    return net::run_until(loop, arrived, limit) && senders.front() == 2;
  }

  // Settings in which n2 has only n1 to dial.
  [[nodiscard]] recording::Settings pair() const {
    return {.members = {settings.members[0], settings.members[1]}};
  }

  net::TestCluster cluster;
  recording::Settings settings = cluster.file.settings;
  net::Loop loop;
  std::uint16_t port_number = 0;
  std::optional<Port> port;
  std::list<net::Dialler> callers;
  std::vector<cluster::NodeId> senders;
  std::vector<ClientId> opened;
  std::vector<ClientId> closed;
  int uploads = 0;
  int receipts = 0;
  Duration clock_ahead{};
};

TEST_F(NodePort, AStationsNinthConnectionEndsItsOldest) {
  listen();
  ASSERT_TRUE(call(cluster.station(2)));
  const net::Credentials station = cluster.station(1);
  for (int i = 0; i < 9; ++i) {
    ASSERT_TRUE(call(station));
  }
  ASSERT_TRUE(net::run_until(loop, [this] { return !closed.empty(); }));
  EXPECT_THAT(closed, ElementsAre(opened[1]));
}

TEST_F(NodePort, AClockThatStepsPastEveryExpiryEndsNoConnection) {
  listen();
  ASSERT_TRUE(call(cluster.file.credentials(Role::kConsumer)));
  clock_ahead = 1024 * 7 * 24h;
  port->apply(settings);
  port->send(opened.front(), message_of(1));
  ASSERT_TRUE(net::run_until(loop, [this] { return receipts > 0 || !closed.empty(); }));
  EXPECT_THAT(closed, ElementsAre());
}

TEST_F(NodePort, AStationIsReadOnlyInARoundAndThenForAsLongAsItSendsMuch) {
  listen();
  ASSERT_TRUE(call(cluster.station(1)));
  for (int i = 0; i < 20; ++i) {
    ASSERT_TRUE(callers.back().send(message_of(20'000)));
  }
  loop.run_for(50ms);
  port->collect_uploads();
  EXPECT_EQ(uploads, 0);
  port->serve_stations_by(net::steady_now());
  const auto read_again = [&] {
    port->collect_uploads();
    return uploads > (128 << 10) / 20'000;
  };
  EXPECT_TRUE(net::run_until(loop, read_again));
}

TEST_F(NodePort, UploadsCanBeCollectedAFewAtATime) {
  listen();
  ASSERT_TRUE(call(cluster.station(1)));
  for (int i = 0; i < 9; ++i) {
    ASSERT_TRUE(callers.back().send(message_of(1000)));
  }
  int most_at_once = 0;
  bool has_stopped_short = false;
  ASSERT_TRUE(net::run_until(loop, [&] {
    port->serve_stations_by(net::steady_now());
    const int before = uploads;
    has_stopped_short |= !port->collect_uploads(1500);
    most_at_once = std::max(most_at_once, uploads - before);
    return uploads == 9;
  }));
  EXPECT_EQ(most_at_once, 2);
  EXPECT_TRUE(has_stopped_short);
  EXPECT_TRUE(port->collect_uploads(1500));
  EXPECT_EQ(uploads, 9);
}

TEST_F(NodePort, AFloodThatIsNotCollectedWaitsWithItsSenderAndLosesNothing) {
  constexpr int kSize = 100'000;
  constexpr int kCount = 120;
  listen();
  ASSERT_TRUE(call(cluster.station(1)));
  for (int i = 0; i < kCount; ++i) {
    ASSERT_TRUE(callers.back().send(message_of(kSize)));
  }
  for (int round = 0; round < 150; ++round) {
    port->serve_stations_by(net::steady_now());
    loop.run_for(2ms);
  }
  port->collect_uploads();
  EXPECT_LE(uploads, StationLines::kMostBytesRead / kSize + 2);
  EXPECT_TRUE(serve_until([&] { return uploads == kCount; }));
}

TEST_F(NodePort, APausedStationGetsItsReceiptsAndIsReadOnceResumed) {
  listen();
  ASSERT_TRUE(call(cluster.station(1)));
  port->pause(opened[0], true);
  port->send(opened[0], message_of(1));
  ASSERT_TRUE(callers.back().send(message_of(1)));
  ASSERT_TRUE(serve_until([&] { return receipts == 1; }));
  EXPECT_FALSE(serve_until([&] { return uploads > 0; }, 50ms));
  port->pause(opened[0], false);
  EXPECT_TRUE(serve_until([&] { return uploads == 1; }));
}

TEST_F(NodePort, AStationThatLeavesOrSendsTooLongAMessageIsForgotten) {
  listen();
  ASSERT_TRUE(call(cluster.station(1)));
  ASSERT_TRUE(call(cluster.station(2)));
  callers.pop_front();
  ASSERT_TRUE(callers.back().send(message_of(1 << 20)));
  EXPECT_TRUE(serve_until([&] { return closed.size() == 2; }));
  EXPECT_EQ(uploads, 0);
}

TEST_F(NodePort, UnfinishedUploadsAreBoundedTogether) {
  constexpr std::size_t kBytes = 1'000'000;
  constexpr std::size_t kMostKept = 3 * (StationLines::kMostBytesHeld / (kBytes - 20'000));
  listen(2 * kMostKept);
  Bytes unfinished = *message_of(kBytes);
  unfinished.pop_back();
  const SharedBytes shared = share(std::move(unfinished));
  const net::Credentials keys = cluster.file.credentials(Role::kConcentrator);
  for (std::size_t line = 0; line < kMostKept + 20; ++line) {
    ASSERT_TRUE(call(keys));
  }
  std::ranges::for_each(callers, [&](net::Dialler& caller) { caller.send(shared); });
  EXPECT_TRUE(serve_until([&] { return closed.size() >= 20; }));
  EXPECT_LT(closed.size(), opened.size());
}

TEST(CallerLimits, LeaveAQuarterOfTheDescriptorsToTheNode) {
  for (const std::size_t descriptors : {256, 1024, 4096, 65'536}) {
    const CallerLimits limits = caller_limits(descriptors);
    EXPECT_LE(limits.clients + limits.handshakes + limits.console_connections, descriptors * 3 / 4);
  }
}

TEST_F(NodePort, EachOfACrowdIsHeardAndAnswered) {
  constexpr int kLines = 210;  // Enough on each thread for it to write to half of them in a round.
  listen(kLines);
  const net::Credentials keys = cluster.file.credentials(Role::kConcentrator);
  for (int i = 0; i < kLines; ++i) {
    ASSERT_TRUE(call(keys));
  }
  for (int turn = 1; turn <= 3; ++turn) {
    std::ranges::for_each(callers, [](net::Dialler& caller) { caller.send(message_of(1)); });
    std::ranges::for_each(opened, [this](ClientId id) { port->send(id, message_of(1)); });
    ASSERT_TRUE(serve_until([&] { return uploads == turn * kLines && receipts == uploads; }));
  }
}

TEST_F(NodePort, AFullPortStillTakesOperatorsAndNodes) {
  listen(2);
  EXPECT_TRUE(call(cluster.station(1)));
  EXPECT_TRUE(call(cluster.station(2)));
  EXPECT_FALSE(call(cluster.station(3)));
  EXPECT_TRUE(call(cluster.file.credentials(Role::kOperator)));
  PeerLinks links(loop, cluster.file.credentials(Role::kNode, "n2"));
  links.apply(pair());
  EXPECT_TRUE(hears(links, cluster::Channel::kLive));
}

TEST_F(NodePort, AClientThatDoesNotReadIsDroppedAndTheLogicIsToldLater) {
  listen();
  ASSERT_TRUE(call(cluster.station(1)));
  callers.back().pause(true);
  for (int i = 0; i < 20; ++i) {
    port->send(opened[0], message_of(600'000));
  }
  EXPECT_TRUE(closed.empty());
  ASSERT_TRUE(serve_until([this] { return !closed.empty(); }));
  EXPECT_EQ(closed, opened);
  EXPECT_EQ(port->unsent_bytes(opened[0]), 0U);
}

TEST_F(NodePort, BothLinksReturnWithTheNodeAndEndWithRetirement) {
  listen();
  PeerLinks links(loop, cluster.file.credentials(Role::kNode, "n2"));
  links.apply(pair());
  ASSERT_TRUE(hears(links, cluster::Channel::kLive));
  port.reset();
  listen();
  EXPECT_TRUE(hears(links, cluster::Channel::kLive));
  EXPECT_TRUE(hears(links, cluster::Channel::kBulk));
  EXPECT_TRUE(opened.empty());

  settings.members.erase(settings.members.begin() + 1);
  port->apply(settings);
  EXPECT_FALSE(hears(links, cluster::Channel::kLive, 300ms));
}

}  // namespace
}  // namespace wam::node
