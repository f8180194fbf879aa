#include "feed/merger.h"

#include <gmock/gmock.h>
#include <random>

#include "net/test_switchboard.h"
#include "recording/lineage.h"

namespace wam::feed {
namespace {

using net::Line;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// Three publishers of ticks that hold 0, 1 or 2 reports, and a consumer that checks the order.
class Publishers : public ::testing::Test, public Consumer {
 protected:
  Publishers() {
    wires.on_sent = [this](Line line, const Bytes& message) {
      const auto asked = unpack<cluster::Subscribe>(cluster::kSubscribeFormat, message).value();
      versions[line] = read_envelope_header(message).format.version;
      if (versions[line] > newest_version) {
        wires.kill(line.node);
        wires.restart(line.node);
        return;
      }
      const auto from = asked.from_seq;
      const auto odd = odd_welcomes.find(line.node);
      say(line,
          odd != odd_welcomes.end()
              ? odd->second
              : cluster::Welcome{
                    .members = members, .since = {1, 50}, .lineage = lineage, .release = release});
      say(line, cluster::ClusterCondition{wires.wall_clock(), odd == odd_welcomes.end()});
      if (from && *from < oldest_kept[line.node]) {
        say(line, cluster::Unavailable{"too old", true});
        return;
      }
      const auto holder = std::ranges::find_if(ticks, [&](const auto& tick) {
        return asked.from_tick ? tick.tick.number == asked.from_tick
                               : from && tick.first_seq + tick.reports.size() > *from;
      });
      subscribers_[line] = {wires.call_on(line),
                            std::min<std::size_t>(holder - ticks.begin(), shown_by(line.node))};
    };
    run(1s);
  }

  void start(std::optional<std::uint64_t> from_seq) {
    merger.emplace(wires, MergerOptions{cluster_file, from_seq}, *this);
    wires.caller = &*merger;
    run(500ms);
  }

  void run(Duration length) {
    for (Duration done{}; done < length; done += engine::kTickLength) {
      engine::Publication tick{.tick = {ticks.size() + 1, wires.wall_clock()},
                               .first_seq = next_seq};
      for (std::size_t i = 0; i < ticks.size() % 3; ++i) {
        tick.reports.push_back({.seq = next_seq++});
      }
      ticks.push_back(tick);
      publish();
      for (int ms = 0; merger && ms < 25; ++ms) {
        wires.step();
      }
    }
  }

  // Stops every node, keeps so many ticks, and makes more before a consumer is back.
  void stop_and_keep(std::size_t kept, Duration unheard) {
    std::optional<Bookmark> bookmark = merger->bookmark();
    std::ranges::for_each(std::set(wires.open), [&](Line line) { wires.hang_up(line); });
    merger.reset();
    next_seq = kept < ticks.size() ? ticks[kept].first_seq : next_seq;
    ticks.resize(kept);
    recording::add_branch(lineage, 2, {kept}, {kept + 1, wires.wall_clock()});
    run(unheard);
    wires.caller = &merger.emplace(wires, MergerOptions{cluster_file, {}, 1, bookmark}, *this);
  }

  [[nodiscard]] NodeId first_in_use() const { return wires.open.begin()->node; }

  void on_publication(const engine::Publication& publication) override {
    for (const engine::Report& report : publication.reports) {
      EXPECT_EQ(report.seq, seen.empty() ? report.seq : seen.back() + 1);
      EXPECT_EQ(report.lat_e6, 0);
      seen.push_back(report.seq);
    }
    ++ticks_seen;
    longest = std::max(longest, wires.wall_clock() - publication.tick.time);
  }

  void on_time(WallTime /*time*/, Duration /*within*/, Duration its_round_trip) override {
    round_trip = its_round_trip;
  }

  net::TestSwitchboard wires;
  Duration round_trip{};
  std::vector<recording::Member> members = net::TestSwitchboard::members(3);
  std::vector<recording::Member> cluster_file = members;
  std::map<NodeId, cluster::Welcome> odd_welcomes;
  recording::Lineage lineage{{.id = 1, .first_tick = 1}};
  std::optional<Merger> merger;
  std::vector<engine::Publication> ticks;
  std::uint64_t next_seq = 1;
  std::map<NodeId, std::size_t> behind;  // In ticks.
  std::map<NodeId, std::uint64_t> oldest_kept;
  std::optional<NodeId> faulty;
  std::uint8_t newest_version = cluster::kFeedFormat.version;  // They hang up on a later one.
  std::string release = cluster::this_release();
  std::map<Line, std::uint8_t> versions;
  std::set<NodeId> held_up;  // What they send waits, as when TCP repeats a packet.
  std::set<NodeId> lack_empty_ticks;
  std::size_t ticks_seen = 0;
  std::vector<std::uint64_t> seen;
  Duration longest{};

 private:
  void say(Line line, const cluster::FeedMessage& message) {
    wires.reply(line, pack(cluster::kFeedFormat, message));
  }

  std::size_t shown_by(NodeId node) { return ticks.size() - behind[node]; }

  void publish() {
    for (auto& [line, subscriber] : subscribers_) {
      auto& [call, next] = subscriber;
      while (call == wires.call_on(line) && !wires.frozen.contains(line.node) &&
             !held_up.contains(line.node) && next < shown_by(line.node)) {
        engine::Publication copy = ticks[next++];
        if (copy.reports.empty() && lack_empty_ticks.contains(line.node)) {
          continue;
        }
        if (line.node == faulty && !copy.reports.empty()) {
          copy.reports[0].lat_e6 = 1;
        }
        say(line, copy);
      }
    }
  }

  std::map<Line, std::pair<int, std::size_t>> subscribers_;
};

TEST_F(Publishers, StartsAtThePresentOnTwoLines) {
  const std::uint64_t before = next_seq;
  start(std::nullopt);
  run(3s);
  EXPECT_GE(seen.front(), before);
  EXPECT_EQ(seen.back(), next_seq - 1);
  EXPECT_EQ(wires.open.size(), 2U);
  EXPECT_EQ(wires.dials, 2);
  EXPECT_EQ(merger->disagreements(), 0U);
}

TEST_F(Publishers, APublisherThatIsBehindDoesNotSetThePresent) {
  for (const NodeId slow : {1, 2, 3}) {
    std::ranges::for_each(std::set(wires.open), [&](Line line) { wires.hang_up(line); });
    behind = {{slow, 20}};
    const std::uint64_t before = next_seq;
    seen.clear();
    start(std::nullopt);
    EXPECT_GE(seen.front(), before);
  }
}

TEST_F(Publishers, ResumesFromTheMiddleOfATick) {
  start(3);
  EXPECT_EQ(seen.front(), 3U);
  EXPECT_EQ(seen.back(), next_seq - 1);
}

TEST_F(Publishers, ASilentOneCostsNothingAndIsSwappedForTheThird) {
  start(std::nullopt);
  const NodeId silent = first_in_use();
  wires.frozen = {silent};
  run(3s);
  EXPECT_EQ(wires.open.size(), 2U);
  EXPECT_FALSE(wires.open.contains({silent}));
  wires.kill(first_in_use());
  run(3s);
  EXPECT_EQ(seen.back(), next_seq - 1);
  EXPECT_LE(longest, 2ms);
}

TEST_F(Publishers, OneThatStaysBehindIsBackedByTheThird) {
  start(std::nullopt);
  const NodeId sound = wires.open.rbegin()->node;
  for (std::size_t lag = 1; lag <= 100; ++lag) {
    behind[first_in_use()] = lag;
    run(50ms);
    if (wires.open.size() == 3) {
      break;
    }
  }
  run(100ms);
  wires.kill(sound);
  run(1s);
  EXPECT_EQ(seen.back(), next_seq - 1);
  EXPECT_LE(longest, 2ms);
}

TEST_F(Publishers, OnALateLinkOneThatIsHeldUpForARoundTripIsKept) {
  wires.dial_patience = 15s;
  for (const Duration each_way : {800ms, 2050ms}) {
    std::ranges::for_each(std::set(wires.open), [&](Line line) { wires.hang_up(line); });
    seen.clear();
    wires.delay = each_way;
    start(std::nullopt);
    run(20s);
    ASSERT_FALSE(seen.empty()) << to_ms(each_way);
    EXPECT_EQ(round_trip, 2 * each_way);
    held_up = {first_in_use()};
    run(2 * each_way);
    held_up.clear();
    run(5s);
    EXPECT_THAT(wires.warnings, testing::IsEmpty());
  }
}

TEST_F(Publishers, WhenBothWereHeldUpTheLaterIsKept) {
  start(std::nullopt);
  const NodeId later = first_in_use();
  held_up = {1, 2, 3};
  run(2s);
  held_up = {later};
  run(200ms);
  EXPECT_THAT(wires.warnings, testing::IsEmpty());
}

TEST_F(Publishers, AskingTheTimeTwiceLeavesOneLineServing) {
  wires.dial_patience = 15s;
  wires.delay = 1s;
  start(std::nullopt);
  run(20s);
  longest = {};
  for (int asked = 0; asked < 4; ++asked) {
    merger->ask_the_time();
    run(3s);
  }
  run(10s);
  EXPECT_LE(longest, 1s + engine::kTickLength);
}

TEST(LineLength, ShrinksWhenALaterConditionComesSoonerAndNeverGrows) {
  LineLength length(1ms);
  length.on_condition(WallTime{}, 2s);
  EXPECT_EQ(length.stretch(1s), 4s);
  length.on_condition(WallTime{} + 10s, 15s);
  EXPECT_EQ(length.round_trip(), 2s);
  length.on_condition(WallTime{} + 20s, 21s);
  EXPECT_EQ(length.stretch(1s), 1s);
}

TEST_F(Publishers, ACopyThatDiffersIsReported) {
  start(std::nullopt);
  faulty = first_in_use();
  behind[*faulty] = 2;
  run(1s);
  EXPECT_GT(merger->disagreements(), 20U);
  EXPECT_THAT(wires.warnings, Contains(HasSubstr("disagree")));
}

TEST_F(Publishers, AsksEachForOldReportsBeforeGivingUp) {
  oldest_kept = {{1, 10}, {2, 10}};
  start(1);
  EXPECT_EQ(seen.front(), 1U);
}

TEST_F(Publishers, ReportsThatNobodyHasAreAnErrorAndNotAGap) {
  oldest_kept = {{1, 10}, {2, 10}, {3, 10}};
  EXPECT_THAT([&] { start(1); }, ThrowsMessage<Error>(HasSubstr("no publisher has report 1")));
  EXPECT_TRUE(seen.empty());
}

TEST_F(Publishers, OnlyReportOneStandsForTheFirstOfAHistoryThatBeganAgain) {
  lineage = {{2, recording::Branch::Cause::kFoundedAgain, 1, wires.wall_clock()}};
  const std::uint64_t first = next_seq = wires.wall_clock().ns / 1000;
  oldest_kept = {{1, first}, {2, first}, {3, first}};
  ticks.clear();
  run(1s);
  start(1);
  ASSERT_FALSE(seen.empty());
  EXPECT_EQ(seen.front(), first);
  EXPECT_EQ(seen.back(), next_seq - 1);
  std::ranges::for_each(std::set(wires.open), [&](Line line) { wires.hang_up(line); });
  EXPECT_THAT([&] { start(2); }, ThrowsMessage<Error>(HasSubstr("no publisher has report 2")));
}

TEST_F(Publishers, ReportOneIsFoundThoughTheWelcomesCameBeforeTheFounding) {
  lineage.clear();
  const std::uint64_t first = next_seq = wires.wall_clock().ns / 1000;
  oldest_kept = {{1, first}, {2, first}, {3, first}};
  ticks.clear();
  const WallTime began = wires.wall_clock();
  std::set<NodeId> welcomed;
  wires.on_sent = [&, answer = wires.on_sent](Line line, const Bytes& message) {
    lineage.clear();
    if (!welcomed.insert(line.node).second) {
      lineage = {{2, recording::Branch::Cause::kFoundedAgain, 1, began}};
    }
    answer(line, message);
  };
  start(1);
  run(3s);
  ASSERT_FALSE(seen.empty());
  EXPECT_EQ(seen.front(), first);
}

TEST_F(Publishers, TicksWithNoReportsAreTakenFromOneThatHasThem) {
  start(1);
  const std::size_t earlier = ticks.size() - ticks_seen;
  for (const Line line : wires.open) {
    lack_empty_ticks.insert(line.node);
  }
  run(3s);
  EXPECT_EQ(ticks.size() - ticks_seen, earlier);
}

TEST_F(Publishers, TicksWithNoReportsThatNobodyHasDoNotStopTheFeed) {
  start(1);
  wires.kill(3);
  lack_empty_ticks = {1, 2};
  run(10s);
  EXPECT_GE(seen.size() + 3, next_seq);
  EXPECT_LT(longest, 2s);
}

TEST_F(Publishers, WaitsForAVoterThatIsDownAndMayHaveTheReports) {
  oldest_kept = {{1, 10}, {2, 10}};
  wires.kill(3);
  start(1);
  run(10s);
  wires.restart(3);
  run(3s);
  EXPECT_EQ(seen.size(), next_seq - 1);
}

TEST_F(Publishers, OneThatMayNotWaitGivesUpOnAVoterThatIsDown) {
  oldest_kept = {{1, 10}, {2, 10}};
  wires.kill(3);
  wires.caller = &merger.emplace(
      wires, MergerOptions{.members = members, .from_seq = 1, .waits = false}, *this);
  run(1s);
  EXPECT_THROW(run(2s), BrokenFeed);
}

TEST_F(Publishers, ARestartThatLosesNothingIsNoBreak) {
  start(1);
  stop_and_keep(ticks.size(), 1s);
  run(1s);
  EXPECT_EQ(seen.size(), next_seq - 1);
}

TEST_F(Publishers, ARestoredHistoryIsNamedEvenOnceItsSeqHasCaughtUp) {
  start(1);
  const std::size_t before = seen.size();
  stop_and_keep(20, 5s);
  EXPECT_THAT([&] { run(1s); }, ThrowsMessage<BrokenFeed>(HasSubstr("from disks that ended at")));
  EXPECT_EQ(seen.size(), before);
}

TEST_F(Publishers, AHistoryThatBeganAgainIsNamed) {
  start(std::nullopt);
  stop_and_keep(0, 100ms);
  EXPECT_THAT([&] { run(1s); }, ThrowsMessage<BrokenFeed>(HasSubstr("history began")));
}

TEST_F(Publishers, ANodeThatIsCutOffWithAnUnsettledBranchBreaksNothing) {
  start(1);
  const NodeId cut_off = first_in_use();
  odd_welcomes[cut_off] = {.members = members, .since = {2, 9}, .lineage = lineage};
  recording::add_branch(odd_welcomes[cut_off].lineage, 9, {8}, {9});
  wires.kill(cut_off);
  wires.restart(cut_off);
  run(1s);
  EXPECT_THAT(merger->why_silent(), HasSubstr("does not publish yet"));
  run(5s);
  EXPECT_EQ(seen.size(), next_seq - 1);
}

TEST_F(Publishers, LearnsOfARestoreThoughOnlyANodeThatDoesNotPublishIsWhereItWas) {
  members = net::TestSwitchboard::members(4);
  members.back().voter = false;
  cluster_file = members;
  start(1);
  for (const NodeId node : {1, 2, 3, 4}) {
    wires.kill(node);
  }
  members = net::TestSwitchboard::members(7);
  members.erase(members.begin(), members.begin() + 3);
  members.front().voter = false;
  recording::add_branch(lineage, 9, {8}, {9}, recording::Branch::Cause::kRestored);
  odd_welcomes[4] = {.members = members, .since = {2, 9}, .lineage = lineage};
  wires.restart(4);
  EXPECT_THAT([&] { run(10s); }, ThrowsMessage<BrokenFeed>(HasSubstr("history was restored")));
}

TEST_F(Publishers, FindsThePublishersOfAHistoryThatBeganAgainBySlowClocks) {
  start(1);
  for (const NodeId node : {1, 2, 3}) {
    wires.kill(node);
  }
  members = net::TestSwitchboard::members(6);
  members.erase(members.begin(), members.begin() + 2);
  members.front().voter = false;
  std::for_each(members.begin() + 1, members.end(), [](auto& member) { member.voter = true; });
  recording::add_branch(lineage, 9, {}, {1}, recording::Branch::Cause::kRestored);
  odd_welcomes[3] = {.members = members, .since = {0, 9}, .lineage = lineage};
  wires.restart(3);
  EXPECT_THAT([&] { run(10s); }, ThrowsMessage<BrokenFeed>(HasSubstr("history began again")));
}

TEST_F(Publishers, FollowsTheVotersToNodesThatTheFileDoesNotName) {
  members = net::TestSwitchboard::members(6);
  members.erase(members.begin(), members.begin() + 3);
  start(1);
  EXPECT_GE(first_in_use(), 4);
  EXPECT_EQ(seen.back(), next_seq - 1);
}

TEST_F(Publishers, OfTheReleaseBeforeAreHeardInTheirVersion) {
  --newest_version;
  release = "0.5.0 (engine 5)";
  start(1);
  run(1s);
  ASSERT_FALSE(seen.empty());
  EXPECT_EQ(seen.back(), next_seq - 1);
}

TEST_F(Publishers, ThatHungUpForAnotherCauseAreNotTakenForTheReleaseBefore) {
  --newest_version;
  start(1);
  EXPECT_TRUE(seen.empty());
  ++newest_version;
  run(1s);
  ASSERT_FALSE(seen.empty());
  for (const Line line : wires.open) {
    EXPECT_EQ(versions[line], newest_version);
  }
}

TEST_F(Publishers, KeepsTheNodesThatAnOlderWelcomeLacks) {
  odd_welcomes[3] = {.members = members, .lineage = lineage};
  members = net::TestSwitchboard::members(5);
  members.erase(members.begin(), members.begin() + 2);
  cluster_file = members;
  behind[3] = ticks.size();
  for (const NodeId node : {1, 2, 4, 5}) {  // So the old welcome is the first.
    wires.kill(node);
  }
  start(1);
  wires.restart(4);
  run(2s);
  ASSERT_FALSE(seen.empty());
  EXPECT_EQ(seen.back(), next_seq - 1);
}

TEST_F(Publishers, NoRunOfFaultsMakesAGapOrARepeat) {
  start(1);
  std::mt19937 random(3);
  for (int round = 0; round < 600; ++round) {
    const auto node = static_cast<NodeId>(1 + random() % 3);
    const std::array<std::function<void()>, 5> changes{
        [&] { wires.kill(node); }, [&] { wires.restart(node); }, [&] { wires.frozen.insert(node); },
        [&] { wires.frozen.clear(); }, [&] { behind[node] = random() % 50; }};
    changes[random() % changes.size()]();
    run(25ms * (random() % 60));
  }
  wires.frozen.clear();
  behind.clear();
  wires.restart(1);
  run(8s);
  EXPECT_EQ(seen.size(), next_seq - 1);
}

}  // namespace
}  // namespace wam::feed
