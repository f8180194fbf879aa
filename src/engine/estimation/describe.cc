#include "engine/estimation/describe.h"

#include <algorithm>
#include <cmath>

#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// A quarter of the promise. Faint echoes give this part a long tail, and it spoils many in a row.
constexpr double kWorstLastingM = 37.5;

template <class Whole>
Whole rounded(double value) {
  return static_cast<Whole>(std::floor(value + 0.5));
}

}  // namespace

Accuracy ellipse_of(const Eigen::Matrix2d& covariance_m2) {
  const double major_m = major_sigma_m(covariance_m2);
  const double minor_m2 = covariance_m2.trace() - maths::square(major_m);
  const double bearing_deg =
      0.5 * maths::kDegreesPerRadian *
      maths::atan2(2 * covariance_m2(0, 1), covariance_m2(1, 1) - covariance_m2(0, 0));
  return {rounded<std::uint32_t>(100 * major_m),
          rounded<std::uint32_t>(100 * std::sqrt(std::max(minor_m2, 0.0))),
          static_cast<std::uint8_t>(rounded<int>(bearing_deg + 180) % 180), std::nullopt};
}

void drop_height(Report& report) {
  report.height_dm.reset();
  report.accuracy.height_cm.reset();
  report.height_unchecked = false;
}

bool describe_place(const TrackEstimate& estimate, std::optional<Height> height, Report& report) {
  const double major_m = major_sigma_m(estimate.covariance_m2);
  if (estimate.premature || !std::isfinite(major_m) || major_m > kWorstHorizontalSigmaM ||
      estimate.lasting_m > kWorstLastingM) {
    return false;
  }
  const Geodetic place = to_geodetic(estimate.position_ecef_m);
  report.lat_e6 = rounded<std::int32_t>(place.lat_deg * 1e6);
  report.lon_e6 = rounded<std::int32_t>(place.lon_deg * 1e6);
  report.accuracy = ellipse_of(estimate.covariance_m2);
  if (height && maths::hypot(height->sigma_m, major_m) <= kWorstHorizontalSigmaM) {
    report.height_dm = rounded<std::int32_t>(10 * height->value_m);
    report.accuracy.height_cm = rounded<std::uint32_t>(100 * height->sigma_m);
  } else {
    drop_height(report);
  }
  return true;
}

std::vector<StationId> stations_used(const Plot& plot, const Fix& fix, const Sites& sites) {
  std::vector<StationId> stations;
  stations.reserve(plot.hearings.size());
  for (std::size_t i = 0; i < plot.hearings.size(); ++i) {
    if ((fix.used >> i & 1U) != 0) {
      stations.push_back(sites[plot.hearings[i].station].id);
    }
  }
  std::ranges::sort(stations);
  return stations;
}

bool describe_motion(const TrackFilter& track, const TrackEstimate& place,
                     const HeightFilter& heights, Height regional_offset, Report& report) {
  if (!describe_place(place, heights.height(track.time(), regional_offset), report)) {
    return false;
  }
  report.time = track.time();
  if (heights.may_be_an_echo(report.time)) {
    drop_height(report);
  }
  report.height_unchecked = report.height_dm && !heights.is_checked(report.time, regional_offset);
  report.pressure_alt_ft = heights.pressure_alt_ft(report.time);
  report.velocity.reset();
  if (const auto velocity = track.velocity_m_per_s()) {
    report.velocity = {rounded<std::int32_t>(100 * velocity->x()),
                       rounded<std::int32_t>(100 * velocity->y()), std::nullopt};
    if (const auto climb = heights.climb_m_per_s()) {
      report.velocity->up_cm_per_s = rounded<std::int32_t>(100 * *climb);
    }
  }
  return true;
}

}  // namespace wam::engine
