#include "engine/estimation/course_watch.h"

#include <gtest/gtest.h>

#include "engine/calibration/sources/clock_errors.h"
#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

constexpr Duration kLength = 24s;

// Every clock follows GNSS, and calibration never notices anything.
Sky sky_on_gnss() {
  const auto errors =
      std::make_shared<const ClockErrors>(ClockErrors{.on_gnss = {1, 2, 3, 4, 5, 6, 7, 8}});
  Sky sky;
  sky.adjust = [errors, map = calm_weather()](Context::Parts& parts) {
    parts.heights = map;
    parts.clock_errors = errors;
  };
  return sky;
}

std::vector<Report> reports_of(const Flight& flight, bool has_mode_s, Duration length) {
  Sky sky = sky_on_gnss();
  if (has_mode_s) {
    sky.fly(flight, 0s, length);
  } else {
    interrogate(sky, std::array{OldAircraft{flight}}, 100ms, length, 200ms);
  }
  return publish(sky, length).reports;
}

// The worst drag leaves no misfit: the stamps are those of an aircraft that slides aside.
Flight dragged_from(Duration start) {
  return {.path = [start](double s) {
    return Eigen::Vector3d(Flight{}.path(s) +
                           Eigen::Vector3d{0, 0.15 * std::max(0.0, s - to_seconds(start)), 0});
  }};
}

void expect_none_far_off_before_a_drag_shows(bool has_mode_s) {
  for (Duration start = 15s; start < 16s; start += 100ms) {
    const std::vector<Report> reports = reports_of(dragged_from(start), has_mode_s, start + 2s);
    EXPECT_GE(reports.size(), 12U);
    for (const Report& report : reports) {
      EXPECT_LT(error_m(report, Flight{}), 150) << to_seconds(report.time - kStart - start);
    }
  }
}

TEST(CourseWatch, ATrackThatADragTakesOffItsCourseIsHeld) {
  expect_none_far_off_before_a_drag_shows(true);
}

TEST(CourseWatch, SoIsAModeAcTrack) { expect_none_far_off_before_a_drag_shows(false); }

// As when a crowd shows a step of the clocks in a moment.
TEST(CourseWatch, ATrackThatIsBackOnItsCourseWaitsNoLonger) {
  for (Duration start = 15s; start < 16s; start += 100ms) {
    const Flight thrown{.path = [start](double s) {
      const bool is_off = s > to_seconds(start) && s < to_seconds(start + 300ms);
      return Eigen::Vector3d(Flight{}.path(s) + Eigen::Vector3d{0, is_off ? 0.25 : 0, 0});
    }};
    const std::vector<Report> reports = reports_of(thrown, true, kLength);
    EXPECT_GE(reports.size() + 1, reports_of({}, true, kLength).size());
    WallTime last = kStart + 10s;
    for (const Report& report : reports) {
      EXPECT_LT(error_m(report, Flight{}), 50);
      EXPECT_LT(report.time - std::exchange(last, report.time), 2s) << to_seconds(start);
    }
  }
}

TEST(CourseWatch, ASteepTurnCostsNoReport) {
  // 1 g at 150 m/s.
  const Flight turning{.path = [](double s) {
    constexpr double kRadiusKm = 2.25;
    const double angle = 0.15 * std::max(0.0, s - 10) / kRadiusKm;
    return Eigen::Vector3d{-10 + 0.15 * std::min(s, 10.0) + kRadiusKm * std::sin(angle),
                           4 + kRadiusKm * (1 - std::cos(angle)), 3000};
  }};
  for (const bool has_mode_s : {true, false}) {
    EXPECT_EQ(reports_of(turning, has_mode_s, kLength).size(),
              reports_of({}, has_mode_s, kLength).size());
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
