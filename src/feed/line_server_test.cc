#include "feed/line_server.h"

#include <gtest/gtest.h>
#include <algorithm>

#include "net/test_cluster.h"

namespace wam::feed {
namespace {

TEST(LineServer, AClientThatStopsReadingIsDroppedAndTheOtherMissesNothing) {
  net::Loop loop;
  LineServer server(loop, {"127.0.0.1", 0});
  net::Socket reader(loop);
  net::Socket idler(loop);
  int connected = 0;
  for (net::Socket* socket : {&reader, &idler}) {
    socket->connect("127.0.0.1", server.port(), [&](const net::Failure&) { ++connected; });
  }
  ASSERT_TRUE(net::run_until(loop, [&] { return connected == 2 && server.clients() == 2; }));

  const std::string lines(100'000, 'x');
  Bytes buffer(1 << 20);
  std::size_t unread = 0;
  for (int round = 0; round < 1000 && server.clients() == 2; ++round) {
    server.send(lines, net::steady_now() + 1h);
    unread += lines.size();
    ASSERT_TRUE(net::run_until(loop, [&] { return (unread -= reader.read(buffer).bytes) == 0; }));
  }
  EXPECT_EQ(server.clients(), 1U);
}

TEST(LineServer, LinesThatTheKernelStillHoldsAtTheirDeadlineAreNeverDelivered) {
  net::Loop loop;
  LineServer server(loop, {"127.0.0.1", 0});
  net::Socket idler(loop);
  bool connected = false;
  idler.connect("127.0.0.1", server.port(), [&](const net::Failure&) { connected = true; });
  ASSERT_TRUE(net::run_until(loop, [&] { return connected && server.clients() == 1; }));

  server.send(std::string(LineServer::kMostUnsentBytes - 1, 'x'), net::steady_now() + 1h);
  server.send("!", net::steady_now() + 100ms);
  ASSERT_TRUE(net::run_until(loop, [&] { return server.clients() == 0; }));
  Bytes buffer(1 << 20);
  ASSERT_TRUE(net::run_until(loop, [&] { return idler.read(buffer).failure.has_value(); }));
  EXPECT_EQ(std::ranges::count(buffer, '!'), 0);
}

TEST(LineServer, AClientThatClosesItsSendingSideAtOnceIsServed) {
  net::Loop loop;
  LineServer server(loop, {"127.0.0.1", 0});
  net::Loop clients_loop;
  net::Socket reader(clients_loop);
  bool connected = false;
  reader.connect("127.0.0.1", server.port(), [&](const net::Failure&) { connected = true; });
  ASSERT_TRUE(net::run_until(clients_loop, [&] { return connected; }));
  reader.finish_sending();
  ASSERT_TRUE(net::run_until(loop, [&] { return server.clients() == 1; }));
  server.send("!", net::steady_now() + 1h);
  Bytes buffer(16);
  std::size_t got = 0;
  EXPECT_TRUE(net::run_until(loop, [&] { return (got += reader.read(buffer).bytes) > 0; }));
}

}  // namespace
}  // namespace wam::feed
