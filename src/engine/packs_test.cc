#include "engine/packs.h"

#include <gtest/gtest.h>

#include "geo/maths.h"

namespace wam::engine {
namespace {

TEST(Packs, TheLogarithmAndTheExponentialKeepToTheirBounds) {
  for (int step = -6000; step <= 6000; ++step) {
    const double x = step / 100.0;
    EXPECT_NEAR(quick_exp(Floats(static_cast<float>(x)))[7] / maths::exp(x), 1, 1e-4);
    EXPECT_NEAR(quick_log(Doubles(maths::exp(10 * x)))[3], 10 * x, 1e-6);
  }
  EXPECT_EQ(quick_exp(Floats(-1e9F))[0], quick_exp(Floats(-60))[0]);
}

TEST(Packs, AComparisonSeesEveryLane) {
  EXPECT_FALSE(any_less(Floats(1), 1));
  for (int lane = 0; lane < Floats::kSize; ++lane) {
    const Floats one = Floats::of([&](int i) { return i == lane ? 1 : 0; });
    EXPECT_TRUE(any_less(0, one));
    EXPECT_EQ(if_less(0, one, 5, 1).sum(), 12);
  }
}

}  // namespace
}  // namespace wam::engine
