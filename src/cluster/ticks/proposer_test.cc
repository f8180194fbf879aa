#include "cluster/ticks/proposer.h"

#include <gmock/gmock.h>

#include "cluster/consensus/test_voter.h"

namespace wam::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Proposing : public testing::Test, protected TestVoter {
 protected:
  // The other voters that work vote for whatever is decided, if `they_vote`.
  void run(Duration time, bool they_vote = true) {
    for (const SteadyTime end = shell.time + time; shell.time < end;) {
      step();
      static_cast<void>(proposer.poll());
      for (const auto& answer : std::exchange(shell.etcd.answers, {})) {
        answer();
      }
      for (const auto& [node, heartbeat] : others) {
        if (they_vote && heartbeat.voter.working) {
          hear_from({node}, Head::Standing::kVoted);
        }
      }
    }
  }

  void change(const std::function<void(recording::Settings&)>& edit) {
    ChangeSettings wanted{mesh.settings()};
    wanted.settings.next_node_id = 6;
    for (recording::Member& member : wanted.settings.members) {
      member.port = member.id;
    }
    edit(wanted.settings);
    proposer.on_change(wanted);
    run(1s);
  }

  [[nodiscard]] const std::vector<NodeId>& electors() const { return top().electorate.present; }

  Proposer proposer{mesh, log, keeper, clock, [] {}};
};

TEST_F(Proposing, NoCutFollowsOneThatIsNotSettled) {
  join();
  run(1s, false);
  EXPECT_EQ(top().tick.number, 2U);
  hear_from({2, 3}, Head::Standing::kSynced);
  run(1s, false);
  EXPECT_EQ(top().tick.number, 2U);
  run(1s);
  EXPECT_GT(top().tick.number, 5U);
}

TEST_F(Proposing, AnEpochsFirstCutRepeatsAChangeOfElectorsThatMayNotBeSettled) {
  const Electorate joint{{1, 2, 3}, {1, 3, 4}};
  decide(joint);
  while (shell.etcd.founded_with.empty()) {
    step();
    others[2].voter = others[3].voter = others[4].voter = news();
  }
  run(1s, false);
  EXPECT_EQ(top().epoch, 1U) << "the cut before is on one disk";
  shell.etcd.value.clear();
  hear_from({2}, Head::Standing::kSynced);
  run(1s, false);
  EXPECT_EQ(top().position(), (Position{2, 2}));
  EXPECT_EQ(top().electorate, joint);
}

TEST_F(Proposing, AnAbsentElectorDropsOutAndComesBack) {
  join();
  const Heartbeat third = others.extract(3).mapped();
  run(2s);
  EXPECT_THAT(electors(), ElementsAre(1, 2, 3));
  run(2s);
  EXPECT_THAT(electors(), ElementsAre(1, 2));
  others[3] = third;
  run(1s);
  EXPECT_THAT(electors(), ElementsAre(1, 2, 3));
}

TEST_F(Proposing, AnElectorWhoseDiskTakesNoCutsDropsOut) {
  join();
  disk_works = false;
  run(6s);
  EXPECT_THAT(electors(), ElementsAre(2, 3));
}

// Its node may have computed that tick by now, although its last news still names the failure.
TEST_F(Proposing, AFailureThatNoLongerStandsGivesNoSkip) {
  join();
  run(1s);
  const recording::Skip failure{1, 0, top().engine_version};
  for (const NodeId node : {2, 3}) {
    others[node].engine.version = failure.engine_version;
    others[node].engine.failures = {failure};
    others[node].engine.failures_stand_until = node == 2 ? top().tick.number : 1000;
  }
  run(1s);
  EXPECT_THAT(log.chain().skips_up_to(log.settled()), IsEmpty());
  others[2].engine.failures_stand_until = 1000;
  run(1s);
  EXPECT_THAT(log.chain().skips_up_to(log.settled()), ElementsAre(failure));
}

TEST_F(Proposing, OnlyStationsThatWereAwayLowerTheLimitOnAgeAndAQuietSkyDoesNot) {
  const auto limit_after = [this](Duration time) {
    for (const SteadyTime end = shell.time + time; shell.time < end;) {
      others[2].engine.published = top().tick.number;
      run(engine::kTickLength);
    }
    return top().oldest_report;
  };
  join();
  EXPECT_EQ(limit_after(5s), 400ms);
  others[2].gateway.hears_stations = true;
  EXPECT_EQ(limit_after(1s), 400ms);
  EXPECT_GT(limit_after(1s), 400ms);
}

TEST_F(Proposing, FourElectorsBecomeThree) {
  join();
  decide({{1, 2, 3, 4}});
  set_working(4);
  run(1s);
  EXPECT_THAT(electors(), ElementsAre(1, 2, 3));
}

TEST_F(Proposing, AnElectorThatAnotherStillHearsStays) {
  join();
  others.erase(3);
  others[2].hears.push_back(3);
  run(15s);
  EXPECT_THAT(electors(), ElementsAre(1, 2, 3));
}

TEST_F(Proposing, AVoteIsGivenUpOnlyWhenItsReplacementWorks) {
  join();
  change([](recording::Settings& settings) { settings.members[2].leaving = true; });
  EXPECT_THAT(mesh.voters(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(electors(), ElementsAre(1, 2, 3));

  set_working(4);
  others[4].voter.dependable = false;
  run(1s);
  EXPECT_THAT(electors(), ElementsAre(1, 2, 4));
  EXPECT_THAT(shell.etcd.dismissed, IsEmpty());

  others[4].voter.dependable = true;
  run(1s);
  EXPECT_THAT(mesh.voters(), ElementsAre(1, 2, 4));
  EXPECT_THAT(shell.etcd.dismissed, ElementsAre(3));
}

TEST_F(Proposing, ASuccessorThatNeverWorksMakesWayForAnother) {
  join();
  change([](recording::Settings& settings) { settings.members[2].leaving = true; });
  run(11s);
  EXPECT_THAT(mesh.voters(), ElementsAre(1, 2, 3, 5));
  EXPECT_THAT(electors(), ElementsAre(1, 2, 3));
}

TEST_F(Proposing, AVoteLeavesAZoneThatHasTwo) {
  join();
  set_working(5);
  change([](recording::Settings& settings) {
    settings.members[2].zone = settings.members[3].zone = settings.members[1].zone;
  });
  run(1s);
  EXPECT_THAT(mesh.voters(), ElementsAre(1, 2, 5));
}

// Node 3's etcd member leads, so nodes 1 and 2 are the pair.
class Leasing : public Proposing {
 protected:
  Leasing() {
    join();
    others[2].life = 22;
    others[3].life = 33;
    others[3].voter.leads = true;
  }

  [[nodiscard]] Decision in_etcd() const {
    return unpack<Decision>(kHeadFormat, shell.etcd.value).value();
  }

  void run_until_proposal() {
    shell.proposals.clear();
    for (int tick = 0; tick < 20 && shell.proposals.empty(); ++tick) {
      run(1ms);
    }
    ASSERT_EQ(shell.proposals.size(), 1U);
  }

  void run_until_swap() {
    const Bytes before = shell.etcd.value;
    for (int tick = 0; tick < 20 && shell.etcd.value == before; ++tick) {
      run(1ms);
    }
  }

  void have_cuts_accepted(int count) {
    for (int cut = 0; cut < count; ++cut) {
      run_until_proposal();
      log.learn(shell.proposals.at(0).second.cut, mesh.now());
    }
  }

  // Node 2 makes a cut that follows the top.
  [[nodiscard]] SharedCut cut_of_second_node() const {
    recording::Cut cut = top();
    cut.settings.reset();
    cut.parent = log.chain().top()->hash;
    ++cut.tick.number;
    cut.proposer = 2;
    return std::make_shared<const recording::Cut>(std::move(cut));
  }

  Decision grant_to_second_node(std::uint64_t own_life) {
    Decision grant{cut_of_second_node(), Lease{{2, 22}, {kSelf, own_life}}};
    shell.etcd.value = pack(kHeadFormat, grant);
    log.learn(grant.cut, mesh.now());
    return grant;
  }
};

TEST_F(Leasing, TheVotersThatDoNotLeadDecideCutsWithoutEtcd) {
  have_cuts_accepted(50);
  EXPECT_EQ(shell.proposals.at(0).first, 2);
  EXPECT_EQ(in_etcd().cut->tick.number + 50, top().tick.number);
}

TEST_F(Leasing, TheLeasePassesOnFromANewLeader) {
  have_cuts_accepted(2);
  std::swap(others[2].voter.leads, others[3].voter.leads);
  have_cuts_accepted(2);
  EXPECT_EQ(shell.proposals.at(0).first, 3);
}

TEST_F(Leasing, AHolderEndsItsLeaseWithTheCutThatWasNotAnswered) {
  run_until_proposal();
  const SharedCut unanswered = shell.proposals.at(0).second.cut;
  run_until_swap();
  EXPECT_EQ(*in_etcd().cut, *unanswered);
  EXPECT_EQ(in_etcd().lease, (Lease{{kSelf, mesh.mine().life}, {3, 33}}));
}

TEST_F(Leasing, ASecondTakesOverAfterTheLastCutThatItAccepted) {
  const Decision grant = grant_to_second_node(mesh.mine().life);
  const SharedCut accepted = cut_of_second_node();
  proposer.on_proposal({grant, accepted});
  EXPECT_EQ(top(), *accepted);
  run_until_swap();
  EXPECT_EQ(in_etcd().cut->parent, accepted->hash());
}

TEST_F(Leasing, ASecondAcceptsNothingWhileItsSwapMayStillHappen) {
  const Decision grant = grant_to_second_node(mesh.mine().life);
  proposer.on_proposal({grant, cut_of_second_node()});
  run(1ms);
  const SharedCut late = cut_of_second_node();
  while (in_etcd().cut->proposer != kSelf) {
    step();
    static_cast<void>(proposer.poll());
  }
  proposer.on_proposal({grant, late});
  EXPECT_LT(top().tick.number, late->tick.number);
}

TEST_F(Leasing, ANodeHasNoPartInTheLeaseOfAnEarlierLife) {
  const Decision grant = grant_to_second_node(mesh.mine().life + 1);
  proposer.on_proposal({grant, cut_of_second_node()});
  run(1s);
  EXPECT_EQ(top(), *grant.cut);
}

TEST_F(Leasing, AnEtcdWhoseLeaseNobodyCanEndDoesNotWork) {
  etcd_answers = false;
  grant_to_second_node(mesh.mine().life + 1);
  run(2s);
  EXPECT_TRUE(news().working);
  ++others[2].life;
  run(2s);
  EXPECT_FALSE(news().working);
}

}  // namespace
}  // namespace wam::cluster
