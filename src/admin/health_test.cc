#include "admin/health.h"

#include <gmock/gmock.h>
#include <boost/json/parse.hpp>

#include "admin/health_output.h"
#include "admin/history_note.h"
#include "base/scratch_folder.h"
#include "net/certificate.h"
#include "net/members.h"
#include "recording/lineage.h"

namespace wam::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(HistoryNote, AReturningNodesOldLineageMakesNoBreakOfARestart) {
  using Cause = recording::Branch::Cause;
  const ScratchFolder folder;
  const auto file = net::ClusterFile::in(folder.path(), {});
  const auto cause_told = [&](const recording::Lineage& lineage, engine::TickNumber tick) {
    cluster::NodeStatus status{.serving = true};
    status.lineage = lineage;
    status.settled.tick = tick;
    mark_break(file, status);
    return status.lineage.back().cause;
  };
  const recording::Lineage restarted{{1, Cause::kFounded, 1}, {2, Cause::kResumed, 100}};
  EXPECT_EQ(cause_told(restarted, 200), Cause::kResumed);
  EXPECT_EQ(cause_told({restarted.front()}, 300), Cause::kFounded);
  EXPECT_EQ(cause_told(restarted, 400), Cause::kResumed);
  EXPECT_EQ(cause_told({restarted.front(), {3, Cause::kResumed, 50}}, 60), Cause::kRestored);
}

// As when an earlier release has written the admin machine's note.
TEST(HistoryNote, FirstBundlesAreMarkedThoughHistoryWasSeenBefore) {
  const ScratchFolder folder;
  const auto file =
      net::ClusterFile::in(folder.path(), net::new_cluster(net::loopback_members(1, 9000)));
  leave_history_open(file);
  const auto bundle = net::ClusterFile::in(folder.path() / "bundles/n1", file.settings);
  std::filesystem::create_directories(bundle.path.parent_path());
  net::write_cluster_file(bundle);
  cluster::NodeStatus status{.serving = true};
  status.lineage = {{1, recording::Branch::Cause::kFounded, 1}};
  status.settled.tick = 200;
  mark_break(file, status);
  EXPECT_TRUE(has_seen_history(bundle));
}

class HealthOfThree : public testing::Test {
 protected:
  HealthOfThree() {
    cluster::NodeStatus status{.serving = true,
                               .survives_one_failure = true,
                               .service = cluster::ServiceStatus{{engine::Fitness::kFit}}};
    const recording::Settings settings = net::new_cluster(net::loopback_members(3, 9000));
    for (const recording::Member& member : settings.members) {
      status.members.push_back({.member = member, .state = cluster::NodeState::kLive});
    }
    for (const recording::Member& member : settings.members) {
      answers.push_back(
          {member, status, "",
           net::Holder{net::Role::kNode, member.id, member.name, member.name, now + 2400h}});
    }
  }

  cluster::NodeStatus& status_of(int index) {
    return std::get<cluster::NodeStatus>(*answers[index].reply);
  }
  [[nodiscard]] Health health() const { return judge_health(answers, {}, now); }

  WallTime now;
  std::vector<net::Answer> answers;
};

TEST_F(HealthOfThree, AFeedIsMissedOnlyIfNoNodeHasIt) {
  status_of(0).tick_time = now + 1h;
  status_of(0).feeds = {{"tower", false, now + 55min}};
  status_of(1).feeds = {{"tower", true, now + 59min}};
  EXPECT_THAT(health().warnings, testing::IsEmpty());
  status_of(1).feeds = {{"tower", false, now + 58min}};
  EXPECT_THAT(health().warnings, ElementsAre(HasSubstr("consumer tower has been gone for 2m")));
}

TEST_F(HealthOfThree, TheArchiveIsAsNewAsAnyNodeKnows) {
  EXPECT_THAT(health_text(health(), Scope::kService), HasSubstr("no archive is known"));
  status_of(0).backed_up_until = now - 5h;
  EXPECT_THAT(health().warnings, ElementsAre("the last good archive lacks the last 5h"));
  status_of(2).backed_up_until = now - 20min;
  EXPECT_THAT(health().warnings, testing::IsEmpty());
  EXPECT_THAT(health_text(health(), Scope::kService), HasSubstr("Z, 20m ago\n"));
}

TEST_F(HealthOfThree, AnExpiringCertificateIsAWarningOnly) {
  status_of(1).certificates = {{"node", "n2", "12", now + 240h}};
  EXPECT_TRUE(health().healthy());
  EXPECT_THAT(health().warnings, ElementsAre(HasSubstr("node n2 expires in 10d")));
}

TEST_F(HealthOfThree, AnUncheckedTimeIsAWarningOnly) {
  status_of(1).counters["time_unchecked"] = status_of(2).counters["time_unchecked"] = 1;
  EXPECT_TRUE(health().healthy());
  EXPECT_THAT(health().warnings, ElementsAre(HasSubstr("no time of reply")));
}

TEST_F(HealthOfThree, ACertificateThatAnotherNodeRemembersIsNotInUse) {
  status_of(0).certificates = {{"node", "n2", "12", now + 240h}};
  EXPECT_THAT(health().warnings, testing::IsEmpty());
}

TEST_F(HealthOfThree, TheWarningOfExpiryFollowsTheCertificateInUse) {
  const std::vector<net::Holder> issued{{net::Role::kStation, 4, "4", "a1", now + 240h},
                                        {net::Role::kStation, 4, "4", "a2", now + 24000h}};
  const auto warnings = [&] { return judge_health(answers, issued, now).warnings; };
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("wam revoke --serial a1")));
  status_of(0).certificates = {net::certificate_of(issued[0])};
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("station 4 expires in 10d")));
  status_of(0).certificates = {net::certificate_of(issued[1])};
  EXPECT_THAT(warnings(), testing::IsEmpty());
}

TEST_F(HealthOfThree, AHistoryThatBeganAgainIsAWarningForAWeek) {
  using Cause = recording::Branch::Cause;
  status_of(0).lineage = {{.cause = Cause::kFoundedAgain}, {.cause = Cause::kResumed}};
  EXPECT_THAT(health().warnings, ElementsAre(HasSubstr("history began again")));
  status_of(0).tick_time = now + 7 * 24h;
  EXPECT_THAT(health().warnings, testing::IsEmpty());
}

// As when the same copy is started with the same bundles again.
TEST_F(HealthOfThree, TheWarningOfARestoreIsOfTheStartOnItsCopy) {
  using Cause = recording::Branch::Cause;
  const recording::Branch start{2, Cause::kRestored, 101, now + 8 * 24h};
  status_of(0).lineage = {{1, Cause::kRestored, 100, now}, start};
  for (const WallTime time : {now, start.began}) {
    status_of(0).tick_time = time;
    EXPECT_THAT(health().warnings, ElementsAre(recording::branch_text(start)));
  }
}

TEST_F(HealthOfThree, SoundNodesDoNotMakeABlindServiceHealthy) {
  status_of(0).service = {{engine::Fitness::kUnfit, now, {{engine::Cause::kMostlyBlind}}},
                          {"blind"}};
  EXPECT_FALSE(health().healthy());
  EXPECT_THAT(health_text(health()), testing::StartsWith("UNFIT"));
  EXPECT_TRUE(health().nodes_healthy());
  EXPECT_THAT(health_text(health(), Scope::kNodes), testing::StartsWith("healthy"));
}

TEST_F(HealthOfThree, ANewClusterIsReadyThoughUnfit) {
  status_of(0).service = {{engine::Fitness::kUnfit, now, {{engine::Cause::kNoStationYet}}},
                          {"none yet"}};
  EXPECT_TRUE(health().healthy());
  EXPECT_THAT(health_text(health()), testing::StartsWith("ready: serving"));
  EXPECT_THAT(health_text(health()), HasSubstr("verdict: unfit"));
}

TEST_F(HealthOfThree, ANodeThatIsCutOffDoesNotSpeakForTheCluster) {
  status_of(0).serving = false;
  status_of(0).problems = {"no ticks"};
  status_of(0).service = {engine::verdict_on_silence(now), {"no reports"}};
  status_of(1).service = status_of(2).service = {
      {engine::Fitness::kDegraded, now, {{engine::Cause::kNodeDown}}}, {"n1 is down"}};
  status_of(1).problems = status_of(2).problems = {"n1 is down"};
  EXPECT_TRUE(health().serving());
  EXPECT_THAT(health().problems,
              ElementsAre("no ticks (seen by n1)", "n1 is down (seen by n2, n3)"));
  EXPECT_THAT(health_text(health()), testing::StartsWith("DEGRADED"));
}

TEST_F(HealthOfThree, TheAllClearTakesEveryNodesOwnWord) {
  EXPECT_TRUE(health().survives_one_failure());
  status_of(2).survives_one_failure = false;
  status_of(2).weakness = "n3 is fetching history";
  EXPECT_THAT(health_text(health()), HasSubstr("no margin: n3 is fetching history"));
  EXPECT_FALSE(health().survives_one_failure());
  answers[2] = {.node = answers[2].node};
  EXPECT_EQ(health().weakness(), "n3 does not answer");
  answers.pop_back();
  EXPECT_FALSE(health().survives_one_failure());
}

TEST_F(HealthOfThree, ASilentNodeIsAProblemInJsonToo) {
  answers[2] = {.node = answers[2].node, .failure = "it said \"no\""};
  const boost::json::value json = boost::json::parse(health_json(health()));
  EXPECT_EQ(json.at("healthy"), false);
  EXPECT_EQ(json.at("problems").at(0), "n3 at 127.0.0.1:9008 does not answer: it said \"no\"");
  EXPECT_EQ(json.at("nodes").at(2).at("state"), "down");
}

}  // namespace
}  // namespace wam::admin
