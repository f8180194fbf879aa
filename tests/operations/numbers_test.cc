// Numbers on the command line.
#include "workbench.h"

namespace wam::operations {
namespace {

using testing::HasSubstr;

class Numbers : public Workbench {};

TEST_F(Numbers, ALeadingZeroChangesNothing) {
  ASSERT_EQ(wam("sim small --seconds 1 --start-ns 1800000000000000000 --seed 010 --out a").code, 0);
  ASSERT_EQ(wam("sim small --seconds 1 --start-ns 1800000000000000000 --seed 10 --out b").code, 0);
  EXPECT_EQ(read("a/stations.csv"), read("b/stations.csv"));
}

TEST_F(Numbers, WhatIsNoneIsRefused) {
  EXPECT_THAT(wam("sim small --seconds nan --out a").text, HasSubstr("not a decimal number"));
}

}  // namespace
}  // namespace wam::operations
