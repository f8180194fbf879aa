#include "station/upload_clock.h"

#include <gtest/gtest.h>
#include <random>

namespace wam::station {
namespace {

using engine::kTickLength;

TEST(UploadClock, UploadsOnceATickWithNoReceiptToGoBy) {
  const SteadyTime now = SteadyTime{} + 1h;
  EXPECT_EQ(UploadClock().next(now), now + kTickLength);
}

TEST(UploadClock, FindsTheRoundsAnewWhenTheyComeLessOften) {
  const SteadyTime round = SteadyTime{} + 1h;
  UploadClock clock;
  clock.on_receipt(round - kTickLength, 0s);
  clock.set_period(50ms);
  clock.on_receipt(round, 0s);
  const SteadyTime upload = clock.next(round);
  EXPECT_EQ(upload, round + 50ms - 2 * UploadClock::kMargin);
  EXPECT_EQ(clock.next(upload), upload + 50ms);
  for (const Duration absurd : {0h, -1h, 1h}) {
    clock.set_period(absurd);
    EXPECT_LE(clock.next(round), round + 100ms);
  }
}

// Receipts are up to 2 ms late, and now and then by anything. The gateway's rounds move once.
TEST(UploadClock, AnUploadArrivesShortlyBeforeARound) {
  std::minstd_rand random(1);
  for (const Duration one_way : {0ms, 4ms, 19ms, 80ms}) {
    UploadClock clock;
    SteadyTime round = SteadyTime{} + 1h;
    for (const Duration move : {0ms, 5ms, 12ms, 21ms}) {
      round = round + move;
      int punctual = 0;
      for (int receipt = 0; receipt < 400; ++receipt) {
        round = round + 2 * kTickLength;
        const SteadyTime now =
            round + one_way + 1us * (random() % (receipt % 20 == 0 ? 50'000 : 2000));
        clock.on_receipt(now, 2 * one_way);
        const Duration waits = kTickLength - (clock.next(now) + one_way - round) % kTickLength;
        punctual += receipt >= 200 && waits < UploadClock::kMargin + 3ms ? 1 : 0;
      }
      EXPECT_GE(punctual, 195) << to_ms(one_way) << " " << to_ms(move);
    }
  }
}

}  // namespace
}  // namespace wam::station
