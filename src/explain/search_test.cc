#include "explain/search.h"

#include "explain/verdict.h"
#include "recording/history/test_folders.h"
#include "recording/overdue.h"

namespace wam::explain {
namespace {

using recording::Cut;
using testing::HasSubstr;

class Search : public recording::Folders {
 protected:
  // Lets `change` alter each cut, and looks for an aircraft that was never heard.
  template <class Change>
  Evidence look(WallTime moment, Change change) {
    for (Cut& cut : cuts) {
      cut.parent = cut.tick.number > 1 ? cuts[cut.tick.number - 2].hash() : 0;
      change(cut);
    }
    store("n1", cuts, last_published);
    recording::History history = open();
    return gather(history, parse_query("000123"), moment, 5s);
  }

  engine::TickNumber last_published = 100;
};

TEST_F(Search, HistoryMayHaveBegunWithClocksAhead) {
  const Evidence evidence = look(at(50), [](Cut& cut) {
    const bool ahead = cut.tick.number < 10;
    cut.tick.time = cut.tick.time + (ahead ? 24h : 0h);
    cut.rising_since = ahead ? 0 : 10;
  });
  EXPECT_TRUE(evidence.period.contains(at(11)));
  EXPECT_FALSE(evidence.period.contains(at(9)));
  EXPECT_EQ(evidence.subjects.size(), 1U);
}

TEST_F(Search, TicksInWhichNothingCouldBeSavedAreNoService) {
  const Evidence evidence = look(at(50), [](Cut& cut) {
    if (cut.tick.number >= 20 && cut.tick.number < 80) {
      cut.gateways.clear();
    }
    if (cut.tick.number % 30 == 0 && cut.gateways.empty()) {
      cut.tick.faults = {{engine::Cause::kNotSaving}};
    }
  });
  EXPECT_EQ(evidence.stalls.size(), 1U);
  EXPECT_THAT(verdict_on(evidence.subjects.at(0), evidence).reason, HasSubstr("not serving"));
}

TEST_F(Search, AChainOfSlowTicksIsOneStallFromItsStart) {
  last_published = 20;
  const auto time_of = [](int tick) { return at(20) + (tick - 20) * 2s; };
  const Evidence evidence = look(time_of(40), [&](Cut& cut) {
    const auto tick = static_cast<int>(cut.tick.number);
    cut.tick.time = cut.tick.time + std::clamp(tick - 20, 0, 30) * (2s - engine::kTickLength);
    cut.tick.put_off_pct = tick > 21 && tick < 25 ? 90 : 0;
    if (tick == 52) {
      cut.skips = {{50, recording::kFirstOverdueStage}};
    }
  });
  ASSERT_EQ(evidence.stalls.size(), 1U);
  EXPECT_EQ(evidence.stalls[0].from, time_of(20));
  EXPECT_EQ(evidence.stalls[0].to, time_of(50));
  EXPECT_THAT(evidence.overdue, testing::ElementsAre(time_of(50)));
  EXPECT_THAT(verdict_on(evidence.subjects.at(0), evidence).reason, HasSubstr("in an overload"));
}

}  // namespace
}  // namespace wam::explain
