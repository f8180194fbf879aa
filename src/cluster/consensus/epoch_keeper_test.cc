#include "cluster/consensus/epoch_keeper.h"

#include <gmock/gmock.h>

#include "cluster/consensus/test_voter.h"

namespace wam::cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Epochs : public testing::Test, protected TestVoter {
 protected:
  // These nodes pledge whatever this one does, and have seen whatever it has.
  void agree(const std::vector<NodeId>& nodes) {
    for (int round = 0; round < 10; ++round) {
      step();
      for (const NodeId node : nodes) {
        others.at(node).voter = news();
      }
    }
  }

  std::vector<std::string> problems() {
    std::vector<std::string> all;
    keeper.add_problems(all);
    return all;
  }

  void set_voter(NodeId node, bool voter) {
    recording::Settings settings = mesh.settings();
    settings.since.tick += 1;
    settings.members[node - 1].voter = voter;
    mesh.adopt(settings);
  }

  TestRegister& etcd = shell.etcd;
};

TEST_F(Epochs, FoundingTakesEveryElector) {
  decide({{1, 2, 3}});
  agree({2});
  EXPECT_THAT(etcd.founded_with, IsEmpty());
  agree({2, 3});
  EXPECT_THAT(etcd.founded_with, ElementsAre(1, 2, 3));
  EXPECT_EQ(news().epoch.number, 2U);
}

TEST_F(Epochs, AVoterThatHasDroppedOutIsNotWaitedFor) {
  decide({{1, 2}});
  others.erase(3);
  agree({2});
  EXPECT_THAT(etcd.founded_with, ElementsAre(1, 2));
}

TEST_F(Epochs, AChangeOfElectorsNeedsTheOldAndTheNew) {
  decide({{1, 2, 3}, {1, 3, 4}});
  agree({3, 4});
  EXPECT_THAT(etcd.founded_with, IsEmpty());
  agree({2, 3, 4});
  EXPECT_THAT(etcd.founded_with, ElementsAre(1, 2, 3, 4));
}

TEST_F(Epochs, SettingsThatCameWithoutTheirCutNameNoFounders) {
  decide({{1, 2, 3}});
  set_voter(4, true);
  set_voter(2, false);
  others.erase(2);
  agree({3, 4});
  EXPECT_THAT(etcd.founded_with, IsEmpty());
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("wait for n2")));
}

TEST_F(Epochs, EmptyDisksDoNotStartAnewOnceTheyHaveHeardOfHistory) {
  set_voter(4, true);
  set_voter(2, false);
  agree({3, 4});
  EXPECT_THAT(etcd.founded_with, IsEmpty());
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("history")));
}

TEST_F(Epochs, APledgeOfAHigherCutIsAwaited) {
  decide({{1, 2, 3}});
  step();
  others[3].voter = news();
  others[3].voter.pledge.value().head.tick += 1;
  agree({2});
  EXPECT_EQ(news().pledges_seen, 0U);
}

TEST_F(Epochs, TheNumberIsSyncedBeforeAnyoneCanFound) {
  decide({{1, 2, 3}});
  disk_works = false;
  agree({2, 3});
  EXPECT_EQ(news().pledges_seen, 0U);
  disk_works = true;
  agree({2, 3});
  EXPECT_EQ(recording.promise(), 2U);
  EXPECT_THAT(etcd.founded_with, ElementsAre(1, 2, 3));
}

// How long a voter keeps its etcd member once no voter's swaps are answered.
Duration patience_with_etcd(bool leads, bool cuts_go_on) {
  TestVoter voter;
  voter.join();
  voter.shell.etcd.is_leader = leads;
  voter.etcd_answers = false;
  for (const NodeId other : {2, 3}) {
    voter.others.at(other).voter.working = false;
  }
  Duration waited{};
  for (; !voter.news().pledge && waited < 20s; waited += 100ms) {
    if (cuts_go_on) {
      voter.decide({{1, 2, 3}});
      voter.hear_from({2, 3}, Head::Standing::kVoted);
    }
    voter.pass(100ms);
  }
  return waited;
}

TEST(EpochsUnderALease, ASlowLeaderGivesEtcdUpInTimeForTheOthersToElectAnother) {
  const Duration of_leader = patience_with_etcd(true, true);
  const Duration of_follower = patience_with_etcd(false, true);
  EXPECT_GT(of_follower, of_leader + 3s);
  EXPECT_LT(of_follower, 10s);
  EXPECT_EQ(patience_with_etcd(false, false), of_leader);
}

TEST(EpochsAfterARestart, APromiseBarsEarlierEpochs) {
  TestVoter voter(3);
  voter.join();
  voter.pass(2s);
  EXPECT_THAT(voter.shell.etcd.joined_with, IsEmpty());
  EXPECT_EQ(voter.news().pledge.value().last_epoch, 3U);
}

TEST_F(Epochs, AVoteIsDependableOnlyOnceItsOwnMemberServes) {
  etcd.port_is_open = false;
  join();
  EXPECT_TRUE(news().working);
  EXPECT_FALSE(news().dependable);
  etcd.port_is_open = true;
  step();
  EXPECT_TRUE(news().dependable);
  decide({{2, 3}});
  step();
  EXPECT_FALSE(news().dependable);
}

TEST_F(Epochs, ASealedMemberMakesWayOnlyForAVoterThatIsKeptOutWhileAllAreThere) {
  join();
  etcd.sealed = true;
  etcd.joined_with.clear();
  pass(20s);
  Heartbeat third = others.extract(3).mapped();
  pass(20s);
  third.voter = {.phase = VoterNews::Phase::kJoining, .epoch = third.voter.epoch, .promised = 1};
  others[3] = third;
  const Heartbeat second = others.extract(2).mapped();
  pass(20s);
  others[2] = second;
  pass(4s);
  EXPECT_THAT(etcd.joined_with, IsEmpty());
  EXPECT_TRUE(news().working);
  pass(2s);
  EXPECT_THAT(etcd.joined_with, ElementsAre(1, 2, 3));
}

TEST_F(Epochs, AFormerVoterIsDismissedOnlyOnceItIsNoElector) {
  join();
  set_voter(3, false);
  step();
  EXPECT_THAT(etcd.dismissed, IsEmpty());
  decide({{1, 2}});
  step();
  EXPECT_THAT(etcd.dismissed, ElementsAre(3));
  EXPECT_TRUE(news().spare_seat);
  etcd.dismissed.clear();
  step();
  EXPECT_FALSE(news().spare_seat);
}

TEST_F(Epochs, AFormerVoterKeepsItsMemberWhileTheOthersRemoveItsSeat) {
  join();
  decide({{2, 3}});
  set_voter(kSelf, false);
  pass(1s);
  EXPECT_EQ(etcd.state(), Register::State::kMember);
  pass(3s);
  EXPECT_EQ(etcd.state(), Register::State::kStopped);
}

TEST_F(Epochs, AnOrderLeavesOutOnlyAnElectorThatIsAway) {
  decide({{1, 2}});
  step();
  EXPECT_FALSE(keeper.go_on_without(2).done);
  others.erase(2);
  others.erase(5);
  pass(2s);
  EXPECT_FALSE(keeper.go_on_without(5).done);
  ASSERT_TRUE(keeper.go_on_without(2).done);
  agree({3});
  EXPECT_THAT(news().epoch.imposed, ElementsAre(1, 3));
}

TEST_F(Epochs, AnOrderLapsesOnceTicksSettleWithoutIt) {
  join();
  others.erase(2);
  pass(2s);
  ASSERT_TRUE(keeper.go_on_without(2).done);
  decide({{1, 2, 3}});
  hear_from({3}, Head::Standing::kVoted);
  pass(5s);
  EXPECT_TRUE(news().working);
}

}  // namespace
}  // namespace wam::cluster
