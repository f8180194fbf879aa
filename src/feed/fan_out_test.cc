#include "feed/fan_out.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "feed/test_reports.h"

namespace wam::feed {
namespace {

using enum FanOut::Wants;
using ::testing::ElementsAre;

// A cluster whose tick time is noon at the start, and an output that notes what it is given.
struct Rig {
  struct Output final : Consumer {
    explicit Output(Rig& owner) : rig(owner) {}
    void on_publication(const engine::Publication& publication) override {
      for (const engine::Report& report : publication.reports) {
        rig.ages.push_back(rig.tick_time() - report.time);
      }
      rig.ends += publication.ended.size();
    }
    void on_silence(WallTime time) override { rig.silences.push_back(time - test_report().time); }

    Rig& rig;
  };

  explicit Rig(FanOut::Wants wants, std::optional<Duration> each_way = 0s)
      : fan_out([this] { return now; }, wants) {
    fan_out.add(std::make_unique<Output>(*this));
    if (each_way) {
      fan_out.on_time(tick_time() - *each_way, 2 * *each_way, 2 * *each_way);
    }
  }

  [[nodiscard]] WallTime tick_time() const { return test_report().time + elapsed() - set_back; }
  [[nodiscard]] Duration elapsed() const { return now - SteadyTime{}; }

  // A tick and the time, which have both waited so long.
  void receive(Duration waited, Duration age_of_report = 0s) {
    engine::Report report = test_report();
    report.time = tick_time() - waited - age_of_report;
    fan_out.on_time(tick_time() - waited, elapsed(), 0s);
    fan_out.on_publication({.tick = {1, tick_time() - waited}, .reports = {report}, .ended = {{}}});
  }

  void be_absent_for_8_s() {
    for (int step = 0; step < 80; ++step) {
      now = now + 100ms;
      fan_out.watch_for_silence(WallTime{});
    }
    for (Duration waited = 7s; waited >= 0s; waited -= 1s) {
      receive(waited);
    }
  }

  SteadyTime now;
  Duration set_back{};
  FanOut fan_out;
  std::vector<Duration> ages;
  std::size_t ends = 0;
  std::vector<Duration> silences;
};

TEST(FanOut, AfterAnAbsenceADisplayHearsOfTheSilenceAndGetsNothingStale) {
  Rig display(kOnlyCurrent);
  display.be_absent_for_8_s();
  EXPECT_THAT(display.silences, ElementsAre(1s, 2s, 3s, 4s, 5s, 6s, 7s, 8s));
  EXPECT_THAT(display.ages, ElementsAre(4s, 3s, 2s, 1s, 0s));
  EXPECT_EQ(display.ends, 8U);
  EXPECT_FALSE(display.fan_out.doubts_the_time());
}

TEST(FanOut, ADisplayDoesNotWaitOutALongBacklog) {
  Rig display(kOnlyCurrent);
  display.now = display.now + 1h;
  display.receive(10s);
  EXPECT_FALSE(display.fan_out.is_far_behind());
  display.receive(10min);
  EXPECT_TRUE(display.fan_out.is_far_behind());
  display.fan_out.on_break();
  EXPECT_FALSE(display.fan_out.is_far_behind());
}

TEST(FanOut, ADisplayDoesNotWaitOutABacklogThatComesSlowly) {
  Rig display(kOnlyCurrent);
  display.now = display.now + 1h;
  for (const Duration waited : {20s, 19s, 18s}) {
    display.receive(waited);
    EXPECT_FALSE(display.fan_out.is_far_behind());
    display.now = display.now + 1s;
  }
  display.receive(17s);
  EXPECT_TRUE(display.fan_out.is_far_behind());
}

TEST(FanOut, AFileGetsEverything) {
  Rig file(kEverything);
  file.be_absent_for_8_s();
  EXPECT_EQ(file.ages.size(), 8U);
}

TEST(FanOut, AReportIsJudgedByItsOwnTime) {
  Rig display(kOnlyCurrent);
  display.now = display.now + 4s;
  display.receive(4s, 1200ms);
  display.receive(4s, 100ms);
  EXPECT_THAT(display.ages, ElementsAre(4100ms));
}

TEST(FanOut, TheLengthOfALinkIsNoReasonToDoubtTheTime) {
  FanOut display([] { return SteadyTime{}; }, kOnlyCurrent);
  display.on_time(test_report().time, 2s, 2s);
  EXPECT_FALSE(display.doubts_the_time());
}

// Nothing shows which way a link is late, so all of a round trip is added to a report's age.
TEST(KnownBug, ADisplayOnALinkThatIs2SLateEachWayMissesCurrentReports) {
  Rig display(kOnlyCurrent, 2s);
  display.now = display.now + 1min;
  display.receive(2s, 600ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(display.ages, ElementsAre(2600ms)), "display.ages");
}

TEST(FanOut, OneOfTwoCentresIsAskedTheTimeOnceThatHasGoneBackByLessThanASecond) {
  Rig centre(FanOut::Wants::kToKeepUp);
  centre.now = centre.now + 1min;
  centre.set_back = 300ms;
  for (int second = 0; second <= 5; ++second, centre.now = centre.now + 1s) {
    EXPECT_FALSE(centre.fan_out.doubts_the_time());  // A stall costs no connection.
    centre.receive(0s);
  }
  EXPECT_TRUE(centre.fan_out.doubts_the_time());
  centre.fan_out.on_time(centre.tick_time(), 10ms, 10ms);
  EXPECT_FALSE(centre.fan_out.doubts_the_time());
  EXPECT_EQ(centre.now - centre.fan_out.when(centre.tick_time()), 10ms);
}

TEST(FanOut, OneOfTwoCentresHasAVagueTimeUntilAnAnswerComesPromptly) {
  Rig centre(FanOut::Wants::kToKeepUp, 400ms);
  EXPECT_TRUE(centre.fan_out.is_vague());
  centre.fan_out.on_time(centre.tick_time(), 10ms, 10ms);
  EXPECT_FALSE(centre.fan_out.is_vague());
}

TEST(FanOut, FollowsTickTimeBackOnlyOnAPromptAnswer) {
  Rig display(kOnlyCurrent);
  display.now = display.now + 2h;
  display.set_back = 1h;
  display.receive(0s);
  EXPECT_TRUE(display.ages.empty());
  EXPECT_TRUE(display.fan_out.doubts_the_time());
  display.fan_out.on_time(display.tick_time(), 10ms, 10ms);
  display.receive(0s);
  EXPECT_THAT(display.ages, ElementsAre(0s));
  EXPECT_FALSE(display.fan_out.doubts_the_time());
}

TEST(FanOut, AStepOfTickTimeIsNoStopAndHidesNoLaterOne) {
  Rig rig(kEverything);
  rig.receive(0s);
  rig.now = rig.now + 1500ms;
  for (const Duration set_back : {-1h, 0h}) {
    rig.set_back = set_back;
    rig.receive(0s);
  }
  rig.now = rig.now + 2500ms;
  rig.receive(0s);
  EXPECT_THAT(rig.silences, ElementsAre(1s, 2500ms, 3500ms));
}

// journal/bugs/a-step-of-tick-time-reads-as-a-stop.md
TEST(KnownBug, AFileThatCatchesUpTakesAForwardStepOfTickTimeForAStop) {
  Rig rig(kEverything);
  const WallTime before = rig.tick_time() - 2min;
  rig.fan_out.set_told_until(before);
  rig.fan_out.on_publication({.tick = {1, before}});
  rig.fan_out.on_publication({.tick = {2, before + 1min}});  // It was made 25 ms later.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rig.silences.size(), 0U), "silences");
}

// The feed is paused for 10 s, of which the cluster runs for so long. Returns the file's NOGOs.
std::vector<Duration> silences_after_a_pause(Duration ticks_go_on_for) {
  Rig rig(kEverything);
  rig.receive(0s);
  rig.now = rig.now + 10s;
  rig.fan_out.watch_for_silence(WallTime{});
  for (Duration made = 1s; made <= ticks_go_on_for; made += 1s) {
    rig.receive(10s - made);
  }
  rig.now = rig.now + 500ms;
  rig.receive(0s);
  return rig.silences;
}

// journal/bugs/paused-feeds-file-runs-back.md
TEST(KnownBug, APausedFeedsFileHasANogoAheadOfTheTicksThatWaited) {
  const std::vector<Duration> silences = silences_after_a_pause(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(silences, ElementsAre()), "has 1 element");
}

TEST(KnownBug, APausedFeedsFileLacksTheNogosOfAStopDuringThePause) {
  const std::vector<Duration> silences = silences_after_a_pause(7s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(silences, ElementsAre(8s, 9s, 10s)), "has 1 element");
}

TEST(FanOut, AFileThatResumesBeforeTheClusterIsToldOfTheWholeStopInOrder) {
  Rig rig(kEverything);
  rig.fan_out.set_told_until(rig.tick_time());
  rig.now = rig.now + 6s;
  rig.fan_out.watch_for_silence(WallTime{});
  rig.now = rig.now + 1500ms;
  rig.receive(0s);
  EXPECT_THAT(rig.silences, ElementsAre(1s, 2s, 3s, 4s, 5s, 6s, 7s));
}

TEST(FanOut, AFileThatResumesAtOnceInAStopGetsTheTicksThatItLacksBeforeTheStop) {
  Rig rig(kEverything);
  rig.fan_out.set_told_until(rig.tick_time());
  for (int second = 0; second < 5; ++second) {
    rig.now = rig.now + 1s;
    rig.fan_out.watch_for_silence(WallTime{});
  }
  for (const Duration waited : {4500ms, 3500ms, 0ms}) {
    rig.receive(waited);
  }
  EXPECT_THAT(rig.silences, ElementsAre(2500ms, 3500ms, 4500ms));
}

// A node that has just started sends what it has stored, and tells the time only once it is live.
TEST(FanOut, AFileThatGetsOldTicksBeforeTheTimeIsToldOfTheStopAfterThem) {
  Rig rig(kEverything, std::nullopt);
  const WallTime stopped = rig.tick_time();
  rig.fan_out.set_told_until(stopped - 500ms);
  rig.now = rig.now + 3400ms;
  rig.fan_out.on_publication({.tick = {1, stopped}});
  rig.now = rig.now + 100ms;
  rig.receive(0s);
  EXPECT_THAT(rig.silences, ElementsAre(1s, 2s, 3s));
}

TEST(FanOut, AFileThatCatchesUpIsToldOfEachSecondOfAStopOnce) {
  Rig rig(kEverything);
  rig.receive(0s);
  rig.now = rig.now + 1s;
  rig.fan_out.watch_for_silence(WallTime{});
  rig.now = rig.now + 1min;
  rig.receive(57'500ms);
  EXPECT_THAT(rig.silences, ElementsAre(1s, 2s, 3s));
}

}  // namespace
}  // namespace wam::feed
