#include "net/tls_session.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <map>
#include <utility>

#include "net/test_cluster.h"

namespace wam::net {
namespace {

class Sessions : public testing::Test {
 protected:
  Sessions() {
    EXPECT_FALSE(client.receive({}, heard));
    for (int flight = 0; flight < 2; ++flight) {
      EXPECT_FALSE(pass(client, server));
      EXPECT_FALSE(pass(server, client));
    }
  }

  std::optional<std::string> pass(TlsSession& from, TlsSession& to) {
    return to.receive(std::exchange(from.outgoing(), {}), heard);
  }

  static TlsSession::Verdict welcome(const Holder& /*peer*/) {
    return TlsSession::Verdict::kWelcome;
  }

  TestCluster cluster;
  TlsSession client{cluster.station(12), TlsSession::Side::kClient, welcome};
  TlsSession server{cluster.file.credentials(Role::kNode, "n1"), TlsSession::Side::kServer,
                    welcome};
  Bytes heard;
};

TEST_F(Sessions, ALongSessionChangesItsKeyAndLosesNothing) {
  const Bytes byte{7};
  std::map<std::size_t, std::size_t> writes_by_size;
  for (std::size_t i = 0; i < TlsSession::kRecordsPerKey + 10; ++i) {
    client.send(byte);
    ++writes_by_size[client.outgoing().size()];
    ASSERT_FALSE(pass(client, server));
  }
  EXPECT_EQ(heard, Bytes(TlsSession::kRecordsPerKey + 10, 7));
  ASSERT_EQ(writes_by_size.size(), 2U);
  EXPECT_EQ(writes_by_size.rbegin()->second, 1U);  // The one that has a KeyUpdate before it.
}

TEST_F(Sessions, AHeldHandshakeHasCostNothingAndShowsWhetherItIsAStations) {
  const Credentials node = cluster.file.credentials(Role::kNode, "n1");
  for (const Credentials& keys : {cluster.station(3), node}) {
    TlsSession caller(keys, TlsSession::Side::kClient, welcome);
    TlsSession door(node, TlsSession::Side::kServer, welcome);
    door.hold();
    ASSERT_FALSE(caller.receive({}, heard));
    ASSERT_FALSE(pass(caller, door));
    EXPECT_TRUE(door.is_held());
    EXPECT_EQ(door.claims().is_urgent, keys.holder().role != Role::kStation);
    EXPECT_TRUE(door.claims().is_insider);
    EXPECT_TRUE(door.outgoing().empty());
    door.let_in();
    ASSERT_FALSE(door.receive({}, heard));
    ASSERT_FALSE(pass(door, caller));
    ASSERT_FALSE(pass(caller, door));
    EXPECT_TRUE(door.established());
  }
}

TEST_F(Sessions, ACallerWhoseClockIsIn1970TakesItsNodeAndNoOther) {
  const Credentials station = cluster.station(3);
  X509_VERIFY_PARAM_set_time(SSL_CTX_get0_param(station.context()), 1);
  const auto refusal_of = [&](const TestCluster& owner, TlsSession::Verdict verdict) {
    TlsSession caller(station, TlsSession::Side::kClient, [&](const Holder&) { return verdict; });
    TlsSession door(owner.file.credentials(Role::kNode, "n1"), TlsSession::Side::kServer, welcome);
    EXPECT_FALSE(caller.receive({}, heard));
    EXPECT_FALSE(pass(caller, door));
    return pass(door, caller);
  };
  EXPECT_EQ(refusal_of(cluster, TlsSession::Verdict::kWelcome), std::nullopt);
  EXPECT_NE(refusal_of(cluster, TlsSession::Verdict::kRevoked), std::nullopt);
  EXPECT_NE(refusal_of(TestCluster(), TlsSession::Verdict::kWelcome), std::nullopt);
}

TEST_F(Sessions, AnErrorLeftByOtherCodeOnTheThreadIsNotKept) {
  ERR_raise(ERR_LIB_SSL, SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED);
  EXPECT_FALSE(client.receive({}, heard));
  EXPECT_EQ(ERR_peek_last_error(), 0U);
}

}  // namespace
}  // namespace wam::net
