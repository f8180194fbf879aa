#include "explain/search.h"

#include "explain/verdict.h"
#include "recording/history/test_folders.h"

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
    store("n1", cuts);
    recording::History history = open();
    return gather(history, parse_query("000123"), moment, 5s);
  }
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

}  // namespace
}  // namespace wam::explain
