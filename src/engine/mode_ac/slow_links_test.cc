#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

constexpr StationId kHearers = 5;

std::size_t reports_with_slow_link(std::optional<StationId> slow, bool is_pooled) {
  Sky sky;
  sky.link = [slow](StationId station, WallTime) {
    return station > kHearers ? std::nullopt
                              : std::optional<Duration>(station == slow ? 400ms : 30ms);
  };
  sky.adjust = [pooled = std::make_shared<const std::vector<std::uint8_t>>(kHearers, is_pooled)](
                   Context::Parts& parts) { parts.pooled = pooled; };
  interrogate(sky, std::array{straight({-10, 4, 3048}, {0.12, 0, 0})}, 100ms, 12s, 1s);
  return publish(sky, 13s).reports.size();
}

TEST(SlowLinks, AModeAcReplyWaitsForItsFifthStation) {
  for (const bool is_pooled : {false, true}) {
    const std::size_t on_prompt_links = reports_with_slow_link(std::nullopt, is_pooled);
    ASSERT_GE(on_prompt_links, 8U);
    for (StationId slow = 1; slow <= kHearers; ++slow) {
      EXPECT_EQ(reports_with_slow_link(slow, is_pooled), on_prompt_links)
          << "station " << slow << (is_pooled ? ", pooled" : "");
    }
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
