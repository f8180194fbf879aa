#include <gtest/gtest.h>

#include "engine/packs-inl.h"
#include "geo/maths.h"

namespace wam::engine::HWY_NAMESPACE {
namespace {

TEST(Packs, TheLogarithmAndTheExponentialKeepToTheirBounds) {
  for (int step = -6000; step <= 6000; ++step) {
    const double x = step / 100.0;
    EXPECT_NEAR(quick_exp(Floats(static_cast<float>(x))).first() / maths::exp(x), 1, 1e-4);
    EXPECT_NEAR(quick_log(Doubles(maths::exp(10 * x))).first(), 10 * x, 1e-6);
  }
  EXPECT_EQ(quick_exp(Floats(-1e9F)).first(), quick_exp(Floats(-60)).first());
}

}  // namespace
}  // namespace wam::engine::HWY_NAMESPACE
