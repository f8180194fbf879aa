// What `wam size` and `wam init` say of machines.
#include <fmt/core.h>
#include <boost/json/parse.hpp>

#include "workbench.h"

namespace wam::operations {
namespace {

using testing::HasSubstr;
using testing::Not;

using Size = Workbench;

TEST_F(Size, MeasuresARealClusterAtTheRateAsked) {
  ASSERT_EQ(wam("sim small --seconds 0 --out small").code, 0);
  const Result run = wam("size --network small --receptions-per-s 4000 --json");
  ASSERT_EQ(run.code, 0) << run.text;
  const auto found = boost::json::parse(run.text.substr(run.text.rfind('{'))).as_object();
  EXPECT_EQ(found.at("machines"), 3);
  EXPECT_GT(found.at("cores").to_number<double>(), 0.03);
  EXPECT_NEAR(found.at("trial_receptions_per_s").to_number<double>(), 4000, 1000);
}

TEST_F(Size, RefusesMoreThanTheStationsMaySend) {
  EXPECT_THAT(wam("size --network net --receptions-per-s 1000000").text, HasSubstr("the limit is"));
}

TEST_F(Size, InitWarnsOfMachinesThatAreTooSmall) {
  const auto init = [&](int cores) {
    return wam(
        fmt::format("init c{0} --cores {0} --network net --disk-gb 1e6 --node a=10.0.0.1 "
                    "--node b=10.0.0.2 --node c=10.0.0.3 --receptions-per-second 5e6",
                    cores));
  };
  const Result small = init(2);
  EXPECT_EQ(small.code, 0);
  EXPECT_THAT(small.text, HasSubstr("and the smallest has 2; run `wam size`"));
  EXPECT_THAT(init(16).text, Not(HasSubstr("wam size")));
}

}  // namespace
}  // namespace wam::operations
