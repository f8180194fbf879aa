#include "console/event_log.h"

#include <gmock/gmock.h>

#include "protocol/reason_text.h"

namespace wam::console {
namespace {

using engine::Cause;
using testing::HasSubstr;

constexpr WallTime kStart{1'800'000'000'000'000'000};

class Events : public testing::Test {
 protected:
  void look(Duration at, const engine::Verdict& verdict = {}) {
    log.on_status(
        {.tick_time = kStart + at, .service = cluster::in_words(verdict, {}, kStart + at)});
  }
  static engine::Verdict down(std::uint32_t node, Duration since) {
    return {.reasons = {{.cause = Cause::kNodeDown, .since = kStart + since, .ids = {node}}}};
  }

  EventLog log;
};

TEST_F(Events, OneThatFlapsIsOneAndKeepsItsStartAndEnd) {
  look(2s, down(3, 1s));
  look(3s);
  look(6s, down(3, 5s));
  look(7s, down(2, 7s));
  look(30s, down(3, 29s));
  ASSERT_EQ(log.events().size(), 3);
  EXPECT_TRUE(log.events()[0].goes_on);
  EXPECT_EQ(log.events()[1].text, "node 2 is down");
  const Event& first = log.events()[2];
  EXPECT_EQ(std::tuple(first.from, first.seen, first.goes_on),
            std::tuple(kStart + 1s, kStart + 6s, false));
}

TEST_F(Events, AnAttackEndsWithItsLastSignAndIsDescribedAsItWasThen) {
  const engine::Verdict jammed{.interference = {{.since = kStart, .seen = kStart + 20s}}};
  look(21s, jammed);
  look(40s, jammed);
  look(60s);
  ASSERT_EQ(log.events().size(), 1);
  EXPECT_EQ(log.events()[0].seen, kStart + 20s);
  EXPECT_THAT(log.events()[0].text, HasSubstr("GNSS is jammed"));
}

TEST_F(Events, TheOldestThatHaveEndedAreForgotten) {
  engine::Verdict verdict = down(1, 0s);
  verdict.reasons.push_back({.cause = Cause::kBlindArea, .since = kStart});
  for (std::uint32_t node = 1; node < 200; ++node) {
    verdict.reasons[0].ids = {node};
    look(node * 1s, verdict);
  }
  EXPECT_EQ(log.events().size(), EventLog::kMostEnded + 2);
  EXPECT_EQ(log.events().back().key, "blind_area");
}

}  // namespace
}  // namespace wam::console
