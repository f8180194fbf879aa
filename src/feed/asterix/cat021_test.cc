#include "feed/asterix/cat021.h"

#include <gmock/gmock.h>
#include <algorithm>
#include <random>

namespace wam::feed::asterix {
namespace {

TEST(Cat021, AnyBitsThatWereBroadcastGiveARecord) {
  std::mt19937 random(1);
  const auto any = [&] {
    engine::Register heard;
    std::ranges::generate(heard.bits, [&] { return static_cast<std::uint8_t>(random()); });
    return heard;
  };
  for (int i = 0; i < 20'000; ++i) {
    const engine::AdsbReport report{.address = 0x40621D,
                                    .time = WallTime{} + 1h,
                                    .position = any().bits,
                                    .velocity = any(),
                                    .identification = any(),
                                    .status = any(),
                                    .advisory = any(),
                                    .target_state = any(),
                                    .operational_status = any()};
    ASSERT_THAT(adsb_report({1, 2}, report, step_of(report.time)).bytes(),
                testing::HasSubstr("\x40\x62\x1D"));
  }
}

}  // namespace
}  // namespace wam::feed::asterix
