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

}  // namespace
}  // namespace wam::cluster
