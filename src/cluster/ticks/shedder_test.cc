#include "cluster/ticks/shedder.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <deque>
#include <map>
#include <utility>

#include "cluster/ticks/age_limit.h"
#include "cluster/ticks/tick_length.h"

namespace wam::cluster {
namespace {

using engine::kTickLength;
using engine::Shedding;

// A proposer, gateways that follow it a tick later, and an engine that takes the ticks in order.
class Queue {
 public:
  // The engine needs `slowdown` times a tick's length for all its traffic, and a tenth of that for
  // none.
  void run(Duration length, double slowdown) {
    for (const WallTime end = tick_.time + length; tick_.time < end;) {
      cut(length_after(tick_), slowdown);
    }
  }

  void stall(Duration length) { free_at_ = std::max(free_at_, tick_.time) + length; }

  void cut(Duration length, double slowdown) {
    const double taken = 1 - std::exchange(gateways_put_off_pct_, tick_.put_off_pct) / 100.0;
    const double load = slowdown * (0.1 + 0.9 * taken);
    Pressure pressure = load > 0.5 ? Pressure::kBusy : Pressure::kIdle;
    if (slowdown > 1 && free_at_ > tick_.time + length) {
      pressure = slowdown < 3 ? Pressure::kBusy : Pressure::kStarved;
    }
    tick_ = {tick_.number + 1, tick_.time + length};
    publish();
    const Duration queue = shedder_.decide(tick_, {published_, pressure});
    const bool shed = tick_.shedding == Shedding::kReports;
    free_at_ = std::max(free_at_, tick_.time) +
               std::chrono::duration_cast<Duration>(length * (shed ? 0.1 * slowdown : load));
    finished_.push_back(free_at_);
    if (!shed) {
      longest_wait = std::max(longest_wait, free_at_ - tick_.time);
      const Duration age = age_limit(
          {.queue = queue,
           .strained = tick_.shedding != Shedding::kNothing || pressure == Pressure::kStarved});
      oldest_possible = std::max(oldest_possible, age + (free_at_ - tick_.time));
      longest_silence = std::max(longest_silence, free_at_ - std::exchange(reported_at_, free_at_));
      computed_s += to_seconds(length) * taken;
    }
    most_put_off_pct = std::max<int>(most_put_off_pct, tick_.put_off_pct);
    ++ticks[tick_.shedding];
    shedder_.on_cut(tick_, {published_, pressure});
  }

  // One that never becomes a cut.
  void propose(Duration length, Pressure pressure) {
    engine::Tick lost{tick_.number + 1, tick_.time + length};
    shedder_.decide(lost, {published_, pressure});
  }

  [[nodiscard]] Shedding level() const { return tick_.shedding; }

  std::map<Shedding, int> ticks;
  Duration transit{};          // What links and late copies add to every tick, shed or not.
  Duration longest_wait{};     // Of a tick that was not shed.
  Duration oldest_possible{};  // Of a report, as it is published.
  Duration longest_silence{};
  double computed_s = 0;  // Of whole traffic.
  int most_put_off_pct = 0;

 private:
  static constexpr Duration kHeartbeatDelay = 60ms;

  void publish() {
    for (; !finished_.empty() && finished_.front() + transit + kHeartbeatDelay <= tick_.time;
         finished_.pop_front()) {
      ++published_;
    }
  }

  Shedder shedder_;
  engine::Tick tick_;
  int gateways_put_off_pct_ = 0;
  WallTime free_at_;
  WallTime reported_at_;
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

// Each tick is published 150 ms later from 5 s on, which is too short a queue for the room to
// count.
Shedding level_as_a_queue_stands(Progress progress, Duration after) {
  Shedder shedder;
  engine::Tick tick;
  while (tick.time < WallTime{} + 5s + after) {
    tick = {tick.number + 1, tick.time + progress.usual_tick};
    const engine::TickNumber behind =
        (tick.time < WallTime{} + 5s ? 50ms : 200ms) / progress.usual_tick;
    progress.published = std::max(progress.published, tick.number - std::min(tick.number, behind));
    shedder.decide(tick, progress);
    shedder.on_cut(tick, progress);
  }
  return tick.shedding;
}

TEST(Shedder, ALargeNetworkShedsTheSurplusOnceAShortQueueStandsAtBusyNodes) {
  const Progress large{.pressure = Pressure::kBusy, .usual_tick = 50ms};
  EXPECT_EQ(level_as_a_queue_stands(large, 200ms), Shedding::kNothing);
  EXPECT_EQ(level_as_a_queue_stands(large, 1s), Shedding::kSurplus);
  for (const Progress& other :
       {Progress{.pressure = Pressure::kBusy}, Progress{.usual_tick = 50ms},
        Progress{.pressure = Pressure::kBusy, .usual_tick = 50ms, .backlog_flows = true}}) {
    EXPECT_EQ(level_as_a_queue_stands(other, 1s), Shedding::kNothing);
  }
}

TEST(Shedder, AShortStallCostsNoReports) {
  Queue queue = at_ease();
  queue.stall(250ms);
  queue.run(5s, 0.3);
  EXPECT_EQ(queue.ticks[Shedding::kReports], 0);
}

TEST(Shedder, AFalseAlarmIsSoonTakenBack) {
  Queue queue = at_ease();
  queue.stall(450ms);
  queue.computed_s = 0;
  queue.run(5s, 0.6);
  EXPECT_GT(queue.most_put_off_pct, 50);
  EXPECT_GT(queue.computed_s, 4.4);
}

TEST(Shedder, NoTickWaitsLongAndTheEngineStaysBusy) {
  for (const double slowdown : {1.2, 2.0, 3.0}) {
    Queue queue = at_ease();
    queue.computed_s = 0;
    queue.run(20s, slowdown);
    EXPECT_LT(queue.longest_wait, 1100ms) << slowdown;
    const double possible_share = (1 / slowdown - 0.1) / 0.9;
    EXPECT_GT(queue.computed_s / 20, 0.8 * possible_share) << slowdown;
  }
}

TEST(AgeLimit, AndTheWaitOfItsTickAddUpToNoMoreThanThePromise) {
  for (const double slowdown : {1.2, 1.5, 2.0, 2.5, 3.0}) {
    Queue queue = at_ease();
    EXPECT_GT(queue.oldest_possible, engine::kOldestReport);
    queue.run(10s, slowdown);
    EXPECT_LE(to_ms(queue.oldest_possible), 1500) << slowdown;
  }
}

Queue after_lasting_overload(double slowdown) {
  Queue queue = at_ease();
  queue.run(5s, slowdown);
  EXPECT_LT(queue.longest_silence, 1500ms) << slowdown;
  queue.ticks.clear();
  queue.longest_wait = {};
  queue.run(20s, slowdown);
  return queue;
}

TEST(Shedder, ALastingOverloadGivesReportsInEveryTick) {
  for (const double slowdown : {1.2, 2.0, 3.0, 4.0, 5.0}) {
    Queue queue = after_lasting_overload(slowdown);
    EXPECT_EQ(queue.ticks[Shedding::kReports], 0) << slowdown;
    EXPECT_LT(queue.longest_wait, 700ms) << slowdown;
  }
}

TEST(Shedder, NothingIsPutOffForAnEngineThatIsStuckAndIdle) {
  Queue queue = at_ease();
  queue.stall(10s);
  queue.run(5s, 0.3);
  EXPECT_EQ(queue.level(), Shedding::kReports);
  EXPECT_EQ(queue.most_put_off_pct, 0);
}

TEST(Shedder, NothingIsPutOffWhileBusyPublishersCatchUp) {
  Shedder shedder;
  engine::Tick tick{1000};
  for (engine::TickNumber published = 600; published < tick.number; published += 3) {
    shedder.on_cut(tick, {published, Pressure::kBusy});
    tick = {tick.number + 1, tick.time + kTickLength};
    shedder.decide(tick, {published, Pressure::kBusy});
    ASSERT_EQ(tick.put_off_pct, 0) << published;
  }
}

TEST(Shedder, ShedsInOrderAndRecoversSoon) {
  Queue queue = at_ease();
  for (const Shedding level : {Shedding::kBacklog, Shedding::kSurplus, Shedding::kReports}) {
    const Shedding before = queue.level();
    for (int tick = 0; tick < 100 && queue.level() == before; ++tick) {
      queue.cut(kTickLength, 1.5);
    }
    EXPECT_EQ(queue.level(), level);
  }
  queue.run(10s, 2);
  queue.run(3s, 0.3);
  EXPECT_EQ(queue.level(), Shedding::kNothing);
}

// Each time the surplus returns, so does a burst.
TEST(Shedder, TriesEverMoreSeldomToDoWithoutSheddingTheSurplusUntilNodesAreIdle) {
  Queue queue = at_ease();
  int tries = 0;
  for (int tick = 0; tick < 1000; ++tick) {
    if (queue.level() < Shedding::kSurplus) {
      ++tries;
      queue.stall(300ms);
      queue.run(400ms, 0.6);
    }
    queue.cut(kTickLength, 0.6);
  }
  EXPECT_LE(tries, 6);
  EXPECT_EQ(queue.level(), Shedding::kSurplus);
  queue.run(1100ms, 0.3);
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

TEST(Shedder, ProposalsThatAreLostChangeNoCut) {
  Queue plain = at_ease();
  Queue hindered = at_ease();
  for (int tick = 0; tick < 400; ++tick) {
    hindered.propose(tick % 2 == 0 ? 24s : kTickLength, Pressure::kIdle);
    for (Queue* queue : {&plain, &hindered}) {
      queue->cut(kTickLength, tick < 100 ? 3 : 0.3);
    }
    ASSERT_EQ(hindered.ticks, plain.ticks) << tick;
    ASSERT_EQ(hindered.computed_s, plain.computed_s) << tick;
  }
  EXPECT_GT(plain.ticks[Shedding::kReports], 0);
  EXPECT_EQ(plain.level(), Shedding::kNothing);
}

// The publishers catch up during the stop, or only while the tick that ends it is being agreed.
TEST(Shedder, ALevelIsNotHeldForAsLongAsAStopLasted) {
  for (const bool proposed_again : {true, false}) {
    Shedder shedder;
    shedder.on_cut({.number = 100, .shedding = Shedding::kReports}, {0});
    engine::Tick tick{101, WallTime{} + 24s};
    shedder.decide(tick, {0, Pressure::kIdle});
    if (proposed_again) {
      tick = {101, WallTime{} + 25s};
      shedder.decide(tick, {100, Pressure::kIdle});
    }
    for (const WallTime end = tick.time + 1500ms; tick.time < end;) {
      shedder.on_cut(tick, {tick.number - 1});
      tick = {tick.number + 1, tick.time + kTickLength};
      shedder.decide(tick, {tick.number - 1, Pressure::kIdle});
    }
    EXPECT_EQ(tick.shedding, Shedding::kNothing) << proposed_again;
  }
}

TEST(Shedder, ANewProposerShedsIfThePublishersAreFarBehind) {
  Shedder shedder;
  shedder.on_cut({1000}, {900});
  engine::Tick next{1001, WallTime{} + kTickLength};
  shedder.decide(next, {900, Pressure::kIdle});
  EXPECT_EQ(next.shedding, Shedding::kReports);
}

}  // namespace
}  // namespace wam::cluster
