// Who gets an answer on which port. The client here is plain OpenSSL, and checks nothing itself.
#include <gtest/gtest-spi.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>
#include <array>
#include <csignal>
#include <future>
#include <list>

#include "net/listener.h"
#include "net/openssl.h"
#include "net/operator_client.h"
#include "net/test_cluster.h"
#include "protocol/feed_protocol.h"
#include "protocol/station_protocol.h"
#include "workbench.h"

namespace wam::operations {
namespace {

using net::KeyFiles;
using net::Role;

class Caller {
 public:
  Caller(int port, const std::optional<KeyFiles>& keys) {
    static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
    if (keys) {
      ensure(
          SSL_CTX_use_certificate_file(context_.get(), keys->certificate.c_str(),
                                       SSL_FILETYPE_PEM) == 1 &&
              SSL_CTX_use_PrivateKey_file(context_.get(), keys->key.c_str(), SSL_FILETYPE_PEM) == 1,
          "the keys can be read");
    }
    BIO* socket = BIO_new_connect(fmt::format("127.0.0.1:{}", port).c_str());
    ssl_.reset(SSL_new(context_.get()));
    SSL_set_bio(ssl_.get(), socket, socket);
    ensure(BIO_do_connect(socket) == 1, "the port is open");
    const timeval patience{.tv_sec = 20};
    ::setsockopt(SSL_get_fd(ssl_.get()), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    SSL_connect(ssl_.get());
  }

  // The first part of the answer. Empty if the connection is closed instead.
  Bytes say(ByteView request) {
    SSL_write(ssl_.get(), request.data(), static_cast<int>(request.size()));
    return hear();
  }

  Bytes hear() {
    Bytes answer(16384);
    const int size = SSL_read(ssl_.get(), answer.data(), static_cast<int>(answer.size()));
    EXPECT_NE(SSL_get_error(ssl_.get(), size), SSL_ERROR_WANT_READ)
        << "neither answered nor closed";
    ERR_clear_error();
    answer.resize(std::max(size, 0));
    return answer;
  }

 private:
  net::Owned<SSL_CTX, SSL_CTX_free> context_{SSL_CTX_new(TLS_client_method())};
  net::Owned<SSL, SSL_free> ssl_;
};

const Bytes kKeepAlive = pack(cluster::kUploadFormat, cluster::Upload{});
const Bytes kSubscribe = pack(cluster::kSubscribeFormat, cluster::Subscribe{});
const Bytes kAskStatus = pack(cluster::kOperatorRequestFormat, cluster::OperatorRequest{});
constexpr std::string_view kGetVersion = "GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n";
const Bytes kAskEtcd(kGetVersion.begin(), kGetVersion.end());

class Security : public Workbench {
 protected:
  [[nodiscard]] KeyFiles keys(Role role, const std::string& name = "") const {
    return KeyFiles::in(file().folder_of(role, name));
  }

  static bool answered(int port, const std::optional<KeyFiles>& keys, const Bytes& request) {
    return !Caller(port, keys).say(request).empty();
  }

  net::TestCluster foreign;
};

TEST_F(Security, ANodeAnswersEachRoleOnlyInItsOwnProtocol) {
  up("--nodes 1");
  must("issue station 2 --out d");
  struct Case {
    std::optional<KeyFiles> keys;
    std::array<bool, 3> may;  // Upload, subscribe, operate.
  };
  const std::vector<Case> cases{{keys(Role::kStation, "2"), {true, false, false}},
                                {keys(Role::kConcentrator), {true, false, false}},
                                {keys(Role::kConsumer), {false, true, false}},
                                {keys(Role::kOperator), {false, true, true}},
                                {std::nullopt, {}},
                                {file().etcd_keys("n1"), {}},
                                {KeyFiles::in(foreign.file.folder_of(Role::kConcentrator)), {}},
                                {KeyFiles::in(foreign.file.folder_of(Role::kOperator)), {}}};
  for (const Case& caller : cases) {
    const std::array got{answered(port_of(1), caller.keys, kKeepAlive),
                         answered(port_of(1), caller.keys, kSubscribe),
                         answered(port_of(1), caller.keys, kAskStatus)};
    EXPECT_EQ(got, caller.may) << (caller.keys ? caller.keys->certificate : "no certificate");
  }
}

TEST_F(Security, AGarbledStationLosesOnlyItsOwnConnection) {
  up("--nodes 1");
  Caller sound(port_of(1), keys(Role::kConcentrator));
  Bytes damaged = kKeepAlive;
  damaged.back() ^= 1;
  const Bytes overlong(kEnvelopeHeaderSize, 0xFF);
  const Bytes nonsense = wrap(cluster::kUploadFormat, Bytes(100, 0xFF));
  for (const Bytes& garbage : {damaged, overlong, nonsense, kAskEtcd}) {
    EXPECT_FALSE(answered(port_of(1), keys(Role::kConcentrator), garbage));
    EXPECT_FALSE(sound.say(kKeepAlive).empty());
  }
}

TEST_F(Security, AStationSpeaksOnlyAsItself) {
  up("--nodes 1");
  must("issue station 2 --out d");
  const WallTime now = net::wall_now();
  const cluster::Upload upload{.sent = now,
                               .runs = {{.station = 3, .receptions = {{now.ns, now.ns}}}}};
  const auto receipt = unpack<cluster::Receipt>(
      cluster::kReceiptFormat,
      Caller(port_of(1), keys(Role::kStation, "2")).say(pack(cluster::kUploadFormat, upload)));
  ASSERT_TRUE(receipt);
  EXPECT_THAT(receipt->saved, testing::IsEmpty());
  ASSERT_EQ(receipt->refused.size(), 1U);
  EXPECT_EQ(receipt->refused[0].reason, cluster::Refusal::kNotYourStation);
}

TEST_F(Security, RevokingClosesLiveConnectionsOnEveryNodeAndOutlastsARestart) {
  up();
  must("issue station 2 --out d");
  must("issue station 3 --out d");
  std::vector<Caller> live;
  for (int node = 1; node <= 3; ++node) {
    ASSERT_FALSE(
        live.emplace_back(port_of(node), keys(Role::kStation, "2")).say(kKeepAlive).empty());
  }
  const net::ClusterFile before = file();
  must("revoke station 2");
  for (Caller& caller : live) {
    EXPECT_TRUE(caller.hear().empty());
  }

  net::write_cluster_file(before);  // As on a node's machine, where nobody rewrites it.
  ::kill(-group_of("n1"), SIGKILL);
  start("node --cluster d/cluster.toml --name n1 --data d/n1");
  ASSERT_TRUE(becomes_healthy());
  for (int node = 1; node <= 3; ++node) {
    EXPECT_FALSE(answered(port_of(node), keys(Role::kStation, "2"), kKeepAlive));
    EXPECT_TRUE(answered(port_of(node), keys(Role::kStation, "3"), kKeepAlive));
  }
  EXPECT_THAT(operate("revoke operator first").text, testing::HasSubstr("this command runs with"));
}

TEST_F(Security, ARevocationOutlastsTheDataFolders) {
  const pid_t first = up("--nodes 1");
  must("issue station 2 --out d");
  must("issue station 3 --out d");
  const net::ClusterFile before = file();
  must("revoke station 2");
  ::kill(first, SIGTERM);
  static_cast<void>(ending_of_one());

  net::write_cluster_file(before);
  start("node --cluster d/cluster.toml --name n1 --data empty");
  ASSERT_TRUE(eventually([&] { return operate("changes").code == 0; }));
  EXPECT_FALSE(answered(port_of(1), keys(Role::kStation, "2"), kKeepAlive));
  EXPECT_TRUE(answered(port_of(1), keys(Role::kStation, "3"), kKeepAlive));
}

// Whoever has n3's keys listens at its address, once it is revoked. No bundle lists that.
class StolenKeys : public Security {
 protected:
  void SetUp() override {
    up();
    must("issue operator early --out early");
  }

  void revoke_and_listen() {
    must("revoke node n3");
    const auto on_accepted = [this](std::unique_ptr<net::SecureSocket> socket, const auto& peer) {
      if (peer.role == Role::kOperator) {
        callers.emplace_back(loop, std::move(socket), net::ConnectionOptions{},
                             net::ConnectionHandlers{[](ByteView) {}, [](const auto&) {}});
        callers.back().send(share(Bytes(false_answer)));
      }
    };
    ASSERT_TRUE(eventually([&] {
      try {
        thief.emplace(loop, file().credentials(Role::kNode, "n3"),
                      net::ListenerOptions{.port = static_cast<std::uint16_t>(port_of(3))},
                      on_accepted);
      } catch (const Error&) {
        return false;  // n3 has yet to stop.
      }
      return true;
    }));
  }

  // With n2 gone, a feed turns to n3 for its second publisher.
  [[nodiscard]] bool feed_turns_to_the_thief() {
    ::kill(-group_of("n2"), SIGKILL);
    return net::run_until(
        loop, [&] { return !callers.empty(); }, 5s);
  }

  net::Loop loop;
  std::list<net::Connection> callers;
  std::optional<net::Listener> thief;
  Bytes false_answer = kKeepAlive;
};

TEST_F(StolenKeys, AreRefusedByAFeedThatHasHeardOfTheirRevocation) {
  start("feed --cluster early/cluster.toml");
  revoke_and_listen();
  loop.run_for(2s);
  callers.clear();  // The feed may have started only now, and then dials before it has heard.
  EXPECT_FALSE(feed_turns_to_the_thief());
  EXPECT_GT(thief->failed_handshakes(), 0);
}

using KnownBugOfKeys = StolenKeys;

// journal/bugs/clients-trust-a-revoked-node.md
TEST_F(KnownBugOfKeys, AFeedFromAnOldBundleThatReachesNoSoundNodeTurnsToAThief) {
  revoke_and_listen();
  ::kill(-group_of("n1"), SIGKILL);
  ::kill(-group_of("n2"), SIGKILL);
  start("feed --cluster early/cluster.toml");
  const bool has_called = net::run_until(loop, [&] { return !callers.empty(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_called), "has_called");
}

TEST_F(StolenKeys, GiveAnOperatorNoFalseSettings) {
  recording::Settings forged = net::current_settings(file());
  forged.since.epoch += 100;
  forged.network.revision = 99;
  for (const char* sound : {"n1", "n2"}) {
    forged.revoked.push_back(file().credentials(Role::kNode, sound).holder().serial);
  }
  false_answer = pack(cluster::kOperatorReplyFormat, cluster::OperatorReply{forged});
  revoke_and_listen();
  auto asked = std::async(std::launch::async, [&] { return net::current_settings(file("early")); });
  ASSERT_TRUE(net::run_until(
      loop, [&] { return !callers.empty() && asked.wait_for(0s) == std::future_status::ready; }));
  EXPECT_NE(asked.get().network.revision, 99);
}

TEST_F(Security, EtcdAnswersOnlyThisClustersNodesUntilTheyAreRevoked) {
  up();
  const std::vector<std::optional<KeyFiles>> strangers{
      std::nullopt, foreign.file.etcd_keys("n3"), keys(Role::kOperator), keys(Role::kNode, "n3")};
  const std::array ports{port_of(1) + 1, port_of(1) + 2, port_of(2) + 1, port_of(2) + 2};
  for (const int port : ports) {
    EXPECT_TRUE(answered(port, file().etcd_keys("n3"), kAskEtcd)) << port;
    for (const auto& stranger : strangers) {
      EXPECT_FALSE(answered(port, stranger, kAskEtcd)) << port;
    }
  }
  // A node that is let in hears keep-alives.
  EXPECT_FALSE(Caller(port_of(1), keys(Role::kNode, "n3")).hear().empty());

  must("revoke node n3");
  for (const int port : ports) {
    EXPECT_TRUE(eventually([&] { return !answered(port, file().etcd_keys("n3"), kAskEtcd); }))
        << port;
    EXPECT_TRUE(answered(port, file().etcd_keys("n2"), kAskEtcd)) << port;
  }
  EXPECT_TRUE(Caller(port_of(1), keys(Role::kNode, "n3")).hear().empty());
  EXPECT_TRUE(eventually([&] { return operate("status").text.starts_with("DEGRADED: serving"); }));
}

TEST_F(Security, ARevokedNodeLosesItsConnectionsToEtcdBeforeItIsReplaced) {
  up();
  std::vector<Caller> open;
  for (int node = 1; node <= 2; ++node) {
    ASSERT_FALSE(
        open.emplace_back(port_of(node) + 2, file().etcd_keys("n3")).say(kAskEtcd).empty());
  }
  must("revoke node n3");
  for (Caller& caller : open) {
    EXPECT_TRUE(eventually([&] { return caller.say(kAskEtcd).empty(); }));
  }

  must(fmt::format("replace-node n3=127.0.0.1:{} --out n3", port_of(4)));
  start_from_bundle("n3", "n3");
  EXPECT_TRUE(becomes_healthy());
  EXPECT_THAT(read("up.log"),
              Not(testing::ContainsRegex("starting epoch [0-9]+ after tick [1-9]")));
}

TEST_F(Security, EtcdShutsOutTheUnrecordedKeysOfANodeThatIsOff) {
  up();
  ASSERT_TRUE(becomes_healthy());
  const net::Holder n3 = file().credentials(Role::kNode, "n3").holder();
  ASSERT_TRUE(std::filesystem::remove(path("d/keys/authority/issued/" + n3.serial + ".crt")));
  const auto lets_in = [&] { return answered(port_of(1) + 2, file().etcd_keys("n3"), kAskEtcd); };
  ::kill(-group_of("n3"), SIGKILL);
  ASSERT_TRUE(lets_in());
  must("revoke node n3");
  EXPECT_TRUE(eventually([&] { return !lets_in(); }));
}

TEST_F(Security, EtcdShutsOutUnrecordedKeysThatNoNodeHasSeen) {
  up();
  must("issue node n3 --out renewed");
  const net::Holder renewed = file("renewed").credentials(Role::kNode, "n3").holder();
  ASSERT_TRUE(std::filesystem::remove(path("d/keys/authority/issued/" + renewed.serial + ".crt")));
  ASSERT_TRUE(becomes_healthy());
  ASSERT_TRUE(eventually([&] { return net::wall_now() > renewed.issued + 2s; }));
  must("revoke node n3");
  const int port = port_of(1) + 2;
  ASSERT_TRUE(eventually([&] { return !answered(port, file().etcd_keys("n3"), kAskEtcd); }));
  for (const int each : {port - 1, port}) {
    EXPECT_FALSE(answered(each, file("renewed").etcd_keys("n3"), kAskEtcd));
    EXPECT_TRUE(answered(each, file().etcd_keys("n2"), kAskEtcd));
  }
}

TEST_F(Security, ANodeThatHasHeardFromNoOtherAnswersOnlyOperators) {
  up();
  must("issue node n3 --out n3");
  must("issue station 2 --out d");
  ::kill(-group_of("n3"), SIGKILL);
  must("revoke station 2");
  ASSERT_TRUE(
      eventually([&] { return !answered(port_of(1), keys(Role::kStation, "2"), kKeepAlive); }));
  ::kill(-group_of("n1"), SIGKILL);
  ::kill(-group_of("n2"), SIGKILL);
  start("node --cluster n3/cluster.toml --name n3 --data d/n3", "n3.log");
  ASSERT_TRUE(eventually([&] { return read("n3.log").find("started at") != std::string::npos; }));
  EXPECT_FALSE(answered(port_of(3), keys(Role::kStation, "2"), kKeepAlive));
  const auto refusal = unpack<cluster::FeedMessage>(
      cluster::kFeedFormat, Caller(port_of(3), keys(Role::kConsumer)).say(kSubscribe));
  EXPECT_TRUE(refusal && std::holds_alternative<cluster::Unavailable>(*refusal));
  EXPECT_TRUE(answered(port_of(3), keys(Role::kOperator), kAskStatus));

  start("node --cluster d/cluster.toml --name n1 --data d/n1");
  const auto takes_uploads = [&] {
    return answered(port_of(3), keys(Role::kConcentrator), kKeepAlive);
  };
  EXPECT_TRUE(eventually(takes_uploads));
  EXPECT_FALSE(answered(port_of(3), keys(Role::kStation, "2"), kKeepAlive));
  ::kill(-group_of("n1"), SIGKILL);
  EXPECT_TRUE(eventually([&] { return !takes_uploads(); }));
}

TEST_F(Security, ANodeThatMissedAnOperatorsRevocationTakesNoOrder) {
  up();
  must("issue node n3 --out n3");
  must("issue operator second --out second");
  ::kill(-group_of("n3"), SIGKILL);
  must("revoke operator second");
  ::kill(-group_of("n1"), SIGKILL);
  ::kill(-group_of("n2"), SIGKILL);
  start("node --cluster n3/cluster.toml --name n3 --data d/n3", "n3.log");
  ASSERT_TRUE(eventually([&] { return read("n3.log").find("started at") != std::string::npos; }));
  const Bytes order =
      pack(cluster::kOperatorRequestFormat, cluster::OperatorRequest{cluster::GoOnWithout{1}});
  const KeyFiles revoked = KeyFiles::in(file("second").folder_of(Role::kOperator));
  const auto reply = unpack<cluster::OperatorReply>(cluster::kOperatorReplyFormat,
                                                    Caller(port_of(3), revoked).say(order));
  EXPECT_THAT(std::get<cluster::Outcome>(reply.value()).reason, testing::HasSubstr("two voters"));
}

TEST_F(Security, AReplacedNodesOpenConnectionsToEtcdAreEnded) {
  up();
  std::vector<Caller> open;
  for (int node = 1; node <= 2; ++node) {
    ASSERT_FALSE(
        open.emplace_back(port_of(node) + 2, file().etcd_keys("n3")).say(kAskEtcd).empty());
  }
  must(fmt::format("replace-node n3=127.0.0.1:{} --out n3", port_of(4)));
  start_from_bundle("n3", "n3");
  for (Caller& caller : open) {
    EXPECT_TRUE(eventually([&] { return caller.say(kAskEtcd).empty(); }));
  }
  EXPECT_TRUE(becomes_healthy());
  EXPECT_THAT(read("up.log"),
              Not(testing::ContainsRegex("starting epoch [0-9]+ after tick [1-9]")));
  EXPECT_THAT(read("up.log"), Not(testing::HasSubstr("joining epoch")));  // No vote was given up.
}

}  // namespace
}  // namespace wam::operations
