#include "node/etcd/etcd_register.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>

#include "node/etcd/program.h"
#include "node/etcd/roster.h"
#include "node/etcd/socket_folder.h"
#include "node/etcd/test_voters.h"

namespace wam::node::etcd {
namespace {

using State = cluster::Register::State;
using testing::HasSubstr;

const Bytes kFirst{1};
const Bytes kSecond{2, 0};
const Bytes kThird{3, 0, 255};

class Etcd : public testing::Test {
 protected:
  void found_three() {
    ASSERT_TRUE(voters.found(7, {1, 2, 3})) << voters.log();
    ASSERT_EQ(voters.insist(1, {}, kFirst), kFirst);
  }

  void signal_member(int id, int number) {
    const pid_t pid = voters.pid(id);
    ASSERT_GT(pid, 0);
    kill(pid, number);
  }

  // Returns once its node has said so.
  void delete_sockets_of(int id) {
    const auto sockets = std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", voters.pid(id)));
    ASSERT_THAT(sockets.filename().string(), HasSubstr("wam-etcd-sockets"));
    const std::size_t logged = voters.log().size();
    std::filesystem::remove_all(sockets);
    ASSERT_TRUE(voters.run_until([&] {
      return voters.log().find("its sockets were deleted", logged) != std::string::npos;
    }));
  }

  bool reaches(int id, State state) {
    return voters.run_until([&] { return voters[id].state() == state; });
  }

  TestVoters voters;
};

TEST_F(Etcd, SwapStoresOnlyOverTheExpectedValue) {
  ASSERT_TRUE(voters.found(7, {1, 2, 3})) << voters.log();
  EXPECT_EQ(voters.insist(1, kFirst, kSecond), Bytes{});
  EXPECT_EQ(voters.insist(1, {}, kFirst), kFirst);
  EXPECT_EQ(voters.insist(2, {}, kSecond), kFirst);
  EXPECT_EQ(voters.insist(3, kFirst, kSecond), kSecond);
  EXPECT_EQ(voters.insist(1, kFirst, kThird), kSecond);
  const Bytes large(1 << 20, 9);
  EXPECT_EQ(voters.insist(2, kSecond, large), large) << voters.log();
  EXPECT_EQ(voters.insist(3, kSecond, kThird), large);
}

TEST_F(Etcd, AMemberWhoseSocketsAreDeletedSaysSoAndKeepsItsVote) {
  found_three();
  ASSERT_NO_FATAL_FAILURE(delete_sockets_of(2));
  ASSERT_TRUE(voters[2].voting()) << voters.log();
  EXPECT_TRUE(voters[2].is_sealed());
  EXPECT_FALSE(voters[1].is_sealed());
  EXPECT_EQ(voters.insist(1, kFirst, kSecond), kSecond);
}

TEST(SocketFolder, LiesElsewhereIfThereIsNoTemporaryFolder) {
  const ScratchFolder data;
  const std::filesystem::path usual = std::filesystem::temp_directory_path();
  ::setenv("TMPDIR", (data.path() / "gone").c_str(), 1);
  const SocketFolder sockets(data.path());
  ::setenv("TMPDIR", usual.c_str(), 1);
  EXPECT_TRUE(std::filesystem::equivalent(sockets.path() / "..", data.path()));
}

TEST_F(Etcd, EachMemberLearnsFromItsReadsWhetherItLeads) {
  found_three();
  const auto sole_leader = [&](std::initializer_list<int> ids) {
    std::vector<int> leaders;
    EXPECT_TRUE(voters.run_until([&] {
      leaders.clear();
      std::ranges::copy_if(ids, std::back_inserter(leaders), [&](int id) {
        return voters.insist(id, kThird, kThird) == kFirst && voters[id].leads();
      });
      return leaders.size() == 1;
    }));
    return leaders.at(0);
  };
  const int first = sole_leader({1, 2, 3});
  voters.crash(first);
  EXPECT_NE(sole_leader({first % 3 + 1, (first + 1) % 3 + 1}), first);
}

TEST_F(Etcd, TheValueOutlivesEveryFoundingMember) {
  found_three();
  for (const int id : {1, 2, 3}) {
    voters.crash(id);
    voters[id].join(7, voters.members({1, 2, 3}));
    EXPECT_EQ(voters[id].state(), State::kJoining);
    ASSERT_TRUE(voters.votes_soon(id)) << voters.log();
  }
  EXPECT_EQ(voters.insist(1, {}, kSecond), kFirst);
}

// Its own tunnel still lets the others in, as a thief's would.
TEST_F(Etcd, AMemberWhoseKeysAreShutOutIsNeitherHeardNorDialled) {
  found_three();
  recording::Settings settings = voters.settings();
  settings.revoked_holders = {{"node", "n3", net::wall_now() + 1min}};
  for (const int id : {1, 2}) {
    voters[id].apply(settings);
  }
  voters.run_for(100ms);
  EXPECT_EQ(voters.insist(1, kFirst, kSecond), kSecond) << voters.log();
  EXPECT_EQ(voters.swap_once(3, kSecond, kThird), std::nullopt);
  voters.crash(2);
  for (int tries = 0; tries < 15; ++tries) {
    EXPECT_EQ(voters.swap_once(1, kSecond, kThird), std::nullopt);
  }
}

TEST_F(Etcd, AMemberWhoseConnectionsAreCutKeepsItsVote) {
  found_three();
  recording::Settings nobody = voters.settings();
  nobody.members.clear();
  voters[1].apply(nobody);
  voters.run_for(100ms);
  ASSERT_EQ(voters.swap_once(1, kFirst, kFirst), std::nullopt);
  voters[1].apply(voters.settings());
  voters.crash(2);
  EXPECT_EQ(voters.insist(1, kFirst, kSecond), kSecond) << voters.log();
}

TEST_F(Etcd, AMemberThatCaughtUpBySnapshotVotesAndSwaps) {
  found_three();
  // etcd keeps the last 5,000 entries, and drops the rest at each 2,000th.
  for (int sent = 0, ended = 0; sent < 7500;) {
    for (const int batch_end = sent + 4; sent < batch_end; ++sent) {
      voters[1].swap(kThird, kSecond, [&](const std::optional<Bytes>&) { ++ended; });
    }
    ASSERT_TRUE(voters.run_until([&] { return ended == sent; }));
  }
  voters.crash(3);
  voters[3].join(7, voters.members({1, 2, 3}));
  ASSERT_TRUE(voters.votes_soon(3)) << voters.log();
  voters.crash(1);
  EXPECT_EQ(voters.insist(3, kFirst, kSecond), kSecond);

  // Until it serves, the one open port is another's, and a further restart would close that.
  ASSERT_TRUE(voters.run_until([&] { return voters[3].serves(); }));
  voters[1].join(7, voters.members({1, 3}));  // So it can ask no other, and removes seat 2.
  ASSERT_TRUE(voters.votes_soon(1)) << voters.log();
}

TEST_F(Etcd, AFourthVoterJoinsAndTheOneThatItReplacesIsDismissed) {
  found_three();
  voters[4].join(7, voters.members({1, 2, 3, 4}));
  ASSERT_TRUE(voters.votes_soon(4)) << voters.log();
  EXPECT_EQ(voters.insist(1, kFirst, kSecond), kSecond);
  voters[2].dismiss(voters.members({1})[0]);
  EXPECT_TRUE(voters[2].is_dismissing());
  ASSERT_TRUE(voters.run_until([&] { return !voters[2].is_dismissing(); }));
  ASSERT_TRUE(reaches(1, State::kStopped)) << voters.log();
  voters.crash(2);  // With four seats, two members would be no quorum.
  EXPECT_EQ(voters.insist(3, kSecond, kThird), kThird);
}

TEST_F(Etcd, AJoinerThatDiesAsALearnerCostsNoQuorumAndCanJoinAgain) {
  found_three();
  voters.crash(3);
  voters[3].join(7, voters.members({1, 2, 3}));
  ASSERT_TRUE(reaches(3, State::kMember));
  voters.crash(3);
  EXPECT_EQ(voters.insist(1, kFirst, kSecond), kSecond);

  voters[3].join(7, voters.members({1, 2, 3}));
  ASSERT_TRUE(voters.votes_soon(3)) << voters.log();
  voters.crash(1);
  EXPECT_EQ(voters.insist(3, kSecond, kThird), kThird);
}

TEST_F(Etcd, ANewVoterTakesALostOnesSeat) {
  found_three();
  voters.crash(3);
  voters[4].join(7, voters.members({1, 2, 4}));
  ASSERT_TRUE(voters.votes_soon(4)) << voters.log();
  voters.crash(1);  // With the lost seat still counted, two of four would be no quorum.
  EXPECT_EQ(voters.insist(4, kFirst, kSecond), kSecond);
}

TEST_F(Etcd, NoAnswerWithoutAQuorumAndANewTokenStartsEmpty) {
  found_three();
  voters.crash(2);
  voters.crash(3);
  EXPECT_EQ(voters.swap_once(1, kFirst, kSecond), std::nullopt);
  voters[2].join(7, voters.members({1, 2, 3}));
  voters.run_for(700ms);
  EXPECT_EQ(voters[2].state(), State::kJoining);

  ASSERT_TRUE(voters.found(8, {1, 2, 3})) << voters.log();
  EXPECT_EQ(voters.insist(2, kFirst, kSecond), Bytes{});
}

TEST_F(Etcd, AnotherTokenIsNeitherJoinedNorFoundedInto) {
  found_three();
  voters[3].join(8, voters.members({1, 2, 3}));
  voters.run_for(700ms);
  EXPECT_EQ(voters[3].state(), State::kJoining);
  EXPECT_EQ(voters.swap_once(3, {}, kSecond), std::nullopt);

  voters[3].found(9, voters.members({1, 2, 3}));
  voters.run_for(1s);
  EXPECT_FALSE(voters[3].voting());
  EXPECT_EQ(voters.swap_once(3, {}, kSecond), std::nullopt);
  EXPECT_EQ(voters.insist(1, {}, kThird), kFirst);
}

TEST_F(Etcd, AKilledMemberIsNoticedAndItsTokenIsNotFoundedTwice) {
  found_three();
  signal_member(2, SIGKILL);
  ASSERT_TRUE(reaches(2, State::kStopped));
  voters[2].found(7, voters.members({1, 2, 3}));
  EXPECT_EQ(voters[2].state(), State::kJoining);
  ASSERT_TRUE(voters.votes_soon(2)) << voters.log();
  EXPECT_EQ(voters.insist(2, {}, kSecond), kFirst);
}

TEST_F(Etcd, AHungMemberIsEnded) {
  found_three();
  signal_member(2, SIGSTOP);
  EXPECT_TRUE(reaches(2, State::kStopped));
  EXPECT_THAT(voters.log(), HasSubstr("does not answer"));
}

TEST_F(Etcd, TheMemberSharesOurGroupIgnoresOurVariablesAndLeavesNothing) {
  setenv("ETCD_NAME", "other", 1);  // etcd refuses to start if this conflicts with its flag.
  const bool founded = voters.found(7, {1});
  unsetenv("ETCD_NAME");
  ASSERT_TRUE(founded) << voters.log();
  EXPECT_EQ(getpgid(voters.pid(1)), getpgrp());
  voters.crash(1);
  EXPECT_EQ(voters.pid(1), 0);
  EXPECT_FALSE(std::filesystem::exists(voters.folder(1)));
}

TEST_F(Etcd, ABusyPortIsNamed) {
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor squatter(
      context,
      {boost::asio::ip::make_address(voters.host()), etcd::peer_port(voters.members({1})[0])});
  voters[1].found(7, voters.members({1}));
  ASSERT_TRUE(reaches(1, State::kStopped));
  EXPECT_THAT(voters.log(), HasSubstr("Address already in use"));
}

// While it lives, the PATH is one folder.
class OnlyPath {
 public:
  explicit OnlyPath(const std::filesystem::path& folder) {
    const char* inherited = std::getenv("PATH");
    before_ = inherited != nullptr ? inherited : "";
    setenv("PATH", folder.c_str(), 1);
  }
  ~OnlyPath() { setenv("PATH", before_.c_str(), 1); }
  OnlyPath(const OnlyPath&) = delete;
  OnlyPath& operator=(const OnlyPath&) = delete;

 private:
  std::string before_;
};

TEST_F(Etcd, AMissingProgramIsNamed) {
  const OnlyPath path("/nonexistent");
  voters[1].found(7, voters.members({1}));
  EXPECT_EQ(voters[1].state(), State::kStopped);
  EXPECT_THAT(voters.log(), HasSubstr("etcd-server"));
}

TEST_F(Etcd, AReleaseThatLacksOurOptionsIsRefusedByName) {
  EXPECT_NO_THROW(require_etcd());
  const ScratchFolder folder;
  const OnlyPath path(folder.path());
  for (const std::string release : {"3.3.25", "3.4.9", "3.7.0", "3.40.1"}) {
    std::ofstream(folder.path() / "etcd") << "#!/bin/sh\necho 'etcd Version: " << release << "'\n";
    std::filesystem::permissions(folder.path() / "etcd", std::filesystem::perms::owner_all);
    EXPECT_THAT(require_etcd, testing::ThrowsMessage<Error>(HasSubstr(release)));
  }
}

}  // namespace
}  // namespace wam::node::etcd
