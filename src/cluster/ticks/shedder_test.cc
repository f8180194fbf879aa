#include "cluster/ticks/shedder.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <deque>
#include <map>

namespace wam::cluster {
namespace {

using engine::kTickLength;
using engine::Shedding;

// A proposer, and an engine that takes its ticks in order.
class Queue {
 public:
  // The engine needs `slowdown` times a tick's length for it, and a tenth of that for a shed one.
  void run(Duration length, double slowdown) {
    for (const WallTime end = tick_.time + length; tick_.time < end;) {
      cut(kTickLength, slowdown);
    }
  }

  void stall(Duration length) { free_at_ = std::max(free_at_, tick_.time) + length; }

  void cut(Duration length, double slowdown) {
    tick_ = {tick_.number + 1, tick_.time + length, shedder_.level()};
    const bool shed = tick_.shedding == Shedding::kReports;
    free_at_ = std::max(free_at_, tick_.time) +
               std::chrono::duration_cast<Duration>(length * slowdown * (shed ? 0.1 : 1));
    finished_.push_back(free_at_);
    longest_wait = shed ? longest_wait : std::max(longest_wait, free_at_ - tick_.time);
    ++ticks[tick_.shedding];
    for (; finished_.front() + transit + kHeartbeatDelay <= tick_.time; finished_.pop_front()) {
      ++published_;
    }
    shedder_.on_cut(tick_, published_);
  }

  [[nodiscard]] Shedding level() const { return shedder_.level(); }

  std::map<Shedding, int> ticks;
  Duration transit{};       // What links and late copies add to every tick, shed or not.
  Duration longest_wait{};  // Of a tick that was not shed.

 private:
  static constexpr Duration kHeartbeatDelay = 60ms;

  Shedder shedder_;
  engine::Tick tick_;
  WallTime free_at_;
  std::deque<WallTime> finished_;
  engine::TickNumber published_ = 0;
};

Queue at_ease() {
  Queue queue;
  queue.run(5s, 0.3);
  return queue;
}

TEST(Shedder, ShedsNothingUpToAFullLoadOrAfterAnElection) {
  Queue queue = at_ease();
  queue.cut(400ms, 0.3);
  queue.run(1s, 0.3);
  queue.run(5s, 0.95);
  EXPECT_EQ(queue.ticks.size(), 1U);
  EXPECT_EQ(queue.level(), Shedding::kNothing);
}

TEST(Shedder, AShortStallCostsNoReports) {
  Queue queue = at_ease();
  queue.stall(250ms);
  queue.run(5s, 0.3);
  EXPECT_EQ(queue.ticks[Shedding::kReports], 0);
}

TEST(Shedder, NoTickWaitsLongAndTheEngineStaysBusy) {
  for (const double slowdown : {1.2, 2.0, 3.0}) {
    Queue queue = at_ease();
    queue.ticks.clear();
    queue.run(20s, slowdown);
    EXPECT_LT(queue.longest_wait, 1100ms) << slowdown;
    const double unshed_share = 1 - (queue.ticks[Shedding::kReports] / 800.0);
    EXPECT_GT(unshed_share * slowdown, 0.7) << slowdown;
  }
}

TEST(Shedder, ShedsInOrderAndRecoversSoon) {
  Queue queue = at_ease();
  for (const Shedding level : {Shedding::kBacklog, Shedding::kSurplus, Shedding::kReports}) {
    const Shedding before = queue.level();
    for (int tick = 0; tick < 100 && queue.level() == before; ++tick) {
      queue.cut(kTickLength, 2);
    }
    EXPECT_EQ(queue.level(), level);
  }
  queue.run(10s, 2);
  queue.run(3s, 0.3);
  EXPECT_EQ(queue.level(), Shedding::kNothing);
}

TEST(Shedder, ALagThatSheddingCannotMendEndsNoReports) {
  Queue queue = at_ease();
  queue.transit = 300ms;
  queue.stall(1s);
  queue.run(3s, 0.5);
  EXPECT_GT(queue.ticks[Shedding::kReports], 0);
  queue.ticks.clear();
  queue.run(5s, 0.5);
  EXPECT_EQ(queue.ticks[Shedding::kReports], 0);

  queue.run(20s, 1.5);
  EXPECT_LT(queue.ticks[Shedding::kReports], 800 * 6 / 10);
  EXPECT_LT(queue.longest_wait, 1100ms);
}

// As when the whole machine is starved, and not only the engine.
TEST(Shedder, LongTicksCountInFullWhileThePublishersAreBehind) {
  Queue queue = at_ease();
  queue.stall(1s);
  for (int tick = 0; tick < 3; ++tick) {
    queue.cut(220ms, 3);
  }
  EXPECT_EQ(queue.level(), Shedding::kReports);
}

TEST(Shedder, ANewProposerShedsIfThePublishersAreFarBehind) {
  Shedder shedder;
  shedder.on_cut({1000}, 900);
  EXPECT_EQ(shedder.level(), Shedding::kReports);
}

}  // namespace
}  // namespace wam::cluster
