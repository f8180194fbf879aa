#include "engine/calibration/sources/reply_trial.h"

#include <algorithm>
#include <cmath>

#include "engine/solving/limits.h"
#include "engine/solving/solver.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
using Timings = boost::container::static_vector<Timing, kMostRows>;

// An altimeter's error is the same in each reply, so it counts as more than it is.
constexpr double kAltitudeM = 3 * kAltimeterSigmaM;
// For the place that the equations are made linear about.
constexpr double kRoughHeightM = 200;
constexpr double kRoughNs2 = 50 * 50;
constexpr double kWorstPlaceM = 3000;

// A receiver is seldom noisier, but for rounding. The rest is a fault, which replies repeat.
constexpr double kMostRandomNs = 80;
constexpr double kRepeats = 20;

// Beyond the first, a row pulls no harder. Beyond the second it is left out.
constexpr double kFullWeightSigmas = 2.5;
constexpr double kWildSigmas = 8;
// No clock that is known at all is so far off.
constexpr double kGrossNs = 10 * kElsewhereNs;
// Noise goes this far once in 150,000.
constexpr double kJoltSigmas = 4.5;

int worst_row(const Innovation& innovation, int rows) {
  int worst = 0;
  for (int row = 1; row < rows; ++row) {
    worst = std::abs(innovation.sigmas(row)) > std::abs(innovation.sigmas(worst)) ? row : worst;
  }
  return worst;
}

std::bitset<kMostRows> jolted_rows(Innovation rest, int rows) {
  std::bitset<kMostRows> jolted;
  for (int row = worst_row(rest, rows);
       rest.spare() > 0 && std::abs(rest.sigmas(row)) > kJoltSigmas; row = worst_row(rest, rows)) {
    rest.leave_out(row);
    jolted.set(row);
  }
  return jolted;
}

// Gross errors go first, since several that are alike hide each other from the test of one row.
std::optional<int> next_wild_row(const Trial& trial, int heard) {
  for (int row = 0; row < heard; ++row) {
    if (!trial.wild[row] && std::abs(trial.equations.residuals[row]) > kGrossNs) {
      return row;
    }
  }
  const int row = worst_row(trial.innovation, heard + 1);
  return std::abs(trial.innovation.sigmas(row)) < kWildSigmas ? std::nullopt : std::optional(row);
}

bool misfits(const std::variant<Fix, NoFix>& solved) {
  const Fix* const fix = std::get_if<Fix>(&solved);
  return fix != nullptr ? fix->left_out > 0 || fix->chi_square > chi_square_limit(fix->spare)
                        : std::get<NoFix>(solved) >= NoFix::kInconsistent;
}

// One stamp that is far off can leave the solver with no place to start from. Some run of the
// others then gives one.
std::optional<Fix> place_by_a_few(Timings timings, const Height& height) {
  const std::size_t few = std::min(timings.size() - 1, kFewestArrivals + 1);
  for (std::size_t turn = 0; turn < timings.size(); ++turn) {
    const auto solved =
        solve({timings.data(), few},
              {.height = height, .worst_sigma_m = kWorstPlaceM, .most_exclusions = 0});
    if (const Fix* const fix = std::get_if<Fix>(&solved)) {
      const auto is_gross = [&](const Timing& each) {
        const double range_m = (fix->position_ecef_m - each.station_ecef_m).norm();
        return std::abs(each.time_ns - fix->sent_ns - range_m / kLightMetresPerNs) > kGrossNs;
      };
      return std::ranges::any_of(timings, is_gross) ? std::optional(*fix) : std::nullopt;
    }
    std::ranges::rotate(timings, timings.begin() + 1);
  }
  return std::nullopt;
}

std::variant<Fix, NoTrial> place(std::span<const Stamp> stamps, double height_m,
                                 const ClockBelief& belief, Air air) {
  ClockSet all = 0;
  for (const Stamp& stamp : stamps) {
    all |= only(stamp.station);
  }
  Timings timings;
  const RegionTime first =
      belief.members[stamps.front().station].map.value()(stamps.front().arrival());
  for (const Stamp& stamp : stamps) {
    const ClockMember& member = belief.members[stamp.station];
    const double clock_ns2 = member.piece
                                 ? member.offset_ns2
                                 : belief.filter.spread_against(stamp.station, all).offset_ns2;
    timings.push_back({belief.place_of(member), member.height_m,
                       member.map.value().ns_after(first, stamp.arrival()),
                       kRoughNs2 + member.noise_ns2 + clock_ns2, std::nullopt, air});
  }
  const Height height{height_m, kRoughHeightM};
  auto solved = solve({timings.data(), timings.size()},
                      {.height = height, .worst_sigma_m = kWorstPlaceM, .worst_misfit = 20});
  if (misfits(solved) &&
      !misfits(solve({timings.data(), timings.size()},
                     {.worst_sigma_m = kWorstPlaceM, .most_exclusions = 0})) &&
      timings.size() > kFewestArrivals) {
    return NoTrial::kFalseAltitude;
  }
  if (std::holds_alternative<NoFix>(solved)) {
    if (const std::optional<Fix> fix = place_by_a_few(timings, height)) {
      solved = *fix;
    }
  }
  if (Fix* const fix = std::get_if<Fix>(&solved)) {
    fix->sent_ns += to_ns(first - belief.epoch);
    return *fix;
  }
  return misfits(solved) ? NoTrial::kUnexplained : NoTrial::kSaysNothing;
}

}  // namespace

int Trial::spare_sites() const {
  int spare = plain.spare();
  for (auto sight = sights.begin(); sight != sights.end(); ++sight) {
    spare -= std::ranges::find(sights, sight->station, &Sight::station) != sight ? 1 : 0;
  }
  return spare;
}

std::variant<Trial, NoTrial> try_reply(std::span<const Stamp> stamps, double altitude_m,
                                       const ClockBelief& belief, const ClockTable& table,
                                       Air air) {
  const Eigen::Matrix<double, 2, 3> axes = east_north_up(belief.centre).topRows<2>();
  const auto weather_at = [&](const Ecef& at) {
    return height_terms(axes * (at - belief.centre), altitude_m);
  };
  const Ecef& near = belief.members[stamps.front().station].position;
  const auto solved =
      place(stamps, altitude_m + weather_at(near).dot(belief.weather_m), belief, air);
  if (const NoTrial* const reason = std::get_if<NoTrial>(&solved)) {
    return *reason;
  }
  const Fix& fix = std::get<Fix>(solved);
  const Vertical vertical = vertical_at(fix.position_ecef_m);
  const double place_m2 = fix.covariance_m2.trace() + square(fix.height.sigma_m);

  const auto heard = static_cast<int>(stamps.size());
  Trial trial;
  Equations& equations = trial.equations;
  equations.residuals.resize(heard + 1);
  equations.variances.resize(heard + 1);
  equations.own.resize(heard + 1, 4);
  for (int row = 0; row < heard; ++row) {
    const ClockMember& member = belief.members[stamps[row].station];
    const Eigen::Vector3d away_m = fix.position_ecef_m - belief.place_of(member);
    const double range_m = std::max(away_m.norm(), 1.0);
    const Echo echo = table.echo_towards(member.index, fix.position_ecef_m);
    belief.add_clock(stamps[row].station, stamps[row].arrival(), row, equations);
    equations.residuals[row] = member.map.value().ns_after(belief.epoch, stamps[row].arrival()) -
                               fix.sent_ns - echo.late_ns -
                               flight_time_ns(range_m, member.height_m, vertical.height_m, air);
    // The last is what a straight line misses of the range, if the place is off.
    equations.variances[row] =
        member.noise_ns2 + square(echo.sigma_ns) + square(place_m2 / range_m / kLightMetresPerNs);
    equations.own.row(row) << 1, away_m.transpose() / (range_m * kLightMetresPerNs);
    trial.sights.push_back(
        {member.site, std::nullopt, away_m / range_m,
         bearing_of(table.sites()[member.index].east_north * away_m.cast<float>())});
  }
  trial.sights.emplace_back();
  const HeightTerms weather = weather_at(fix.position_ecef_m);
  for (int term = 0; term < JointFilter::kWeatherTerms; ++term) {
    equations.terms.push_back({heard, term, weather[term]});
  }
  equations.residuals[heard] = altitude_m + weather.dot(belief.weather_m) - vertical.height_m;
  equations.variances[heard] = square(kAltitudeM);
  equations.own.row(heard) << 0, vertical.up.transpose();

  Innovation& innovation = trial.innovation = belief.filter.compare(equations);
  while (const std::optional<int> wild = next_wild_row(trial, heard)) {
    innovation.leave_out(*wild);
    trial.wild.set(*wild);
    if (innovation.spare() < static_cast<int>(trial.wild.count())) {
      return NoTrial::kUnexplained;
    }
  }
  trial.plain = innovation;
  trial.jolted = trial.wild | jolted_rows(innovation, heard + 1);
  for (int each = 0; each < heard; ++each) {
    const ClockMember& member = belief.members[stamps[each].station];
    const double excess_ns2 = member.noise_ns2 - member.rounding_ns2() - square(kMostRandomNs);
    if (excess_ns2 > 0) {
      innovation.widen(each, kRepeats * excess_ns2);
    }
  }
  int row = worst_row(innovation, heard + 1);
  for (int left = innovation.spare();
       left > 0 && std::abs(innovation.sigmas(row)) > kFullWeightSigmas; --left) {
    innovation.widen(
        row, innovation.variance(row) * (std::abs(innovation.sigmas(row)) / kFullWeightSigmas - 1));
    row = worst_row(innovation, heard + 1);
  }
  return trial;
}

}  // namespace wam::engine
