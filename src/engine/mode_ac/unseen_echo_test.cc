// A faint standing echo at one station shows in no residual, and moves every timed height alike.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Gt;
using testing::Lt;
using testing::SizeIs;

// The 3-D errors of the reports with a height, while the fifth station is 18 m late.
std::vector<double> errors_m(int stations, bool has_encoder, const Eigen::Vector3d& start) {
  std::vector<Geodetic> places = eight_stations();
  places.resize(stations);
  Sky sky(places);
  OldAircraft aircraft = straight(start, {0.05, 0, 0});
  aircraft.has_encoder = has_encoder;
  interrogate(sky, {&aircraft, 1}, 100ms, 60s);
  for (Reception& reception : sky.receptions) {
    reception.arrival.ns += reception.station == 5 ? 60 : 0;
  }
  std::vector<double> errors;
  for (const Report& report : publish(sky, 60s).reports) {
    if (report.height_dm) {
      errors.push_back(
          std::hypot(0.1 * *report.height_dm - start.z(), error_m(report, aircraft.flight)));
    }
  }
  return errors;
}

TEST(UnseenEcho, SpoilsNoHeightThatRestsOnAnAltitude) {
  EXPECT_THAT(errors_m(5, true, {-20, 15, 3000}), Each(Lt(150)));
  EXPECT_THAT(errors_m(8, true, {-20, 15, 3000}), Each(Lt(150)));
}

TEST(UnseenEcho, SpoilsNoHeightFromTimingAlone) {
  EXPECT_THAT(errors_m(8, false, {20, 10, 3000}), Each(Lt(150)));
}

TEST(UnseenEcho, LeavesTheHeightsThatItCannotSpoil) {
  for (const bool has_encoder : {false, true}) {
    EXPECT_THAT(errors_m(8, has_encoder, {0, 0, 6000}), AllOf(SizeIs(Gt(30)), Each(Lt(150))));
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
