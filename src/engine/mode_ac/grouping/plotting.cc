#include "engine/mode_ac/grouping/plotting.h"

#include <Eigen/LU>
#include <algorithm>

#include "engine/estimation/risk.h"
#include "engine/mode_ac/stamps.h"
#include "geo/maths.h"

namespace wam::engine {

double fragility_m(const Timings& timings, const Fix& fix, std::optional<Height> height) {
  constexpr double kAnyHeightSigmaM = 5000;
  Eigen::Matrix4d information = Eigen::Matrix4d::Zero();  // East, north, up and send time.
  information(2, 2) = 1 / maths::square(height ? height->sigma_m : kAnyHeightSigmaM);
  const Eigen::Matrix3d axes = east_north_up(fix.position_ecef_m);
  boost::container::static_vector<Eigen::Vector4d, kMostHearings> rows;
  for (const Timing& timing : those_used(timings, fix)) {
    Eigen::Vector4d& row = rows.emplace_back();
    row << axes * (fix.position_ecef_m - timing.station_ecef_m).normalized(), 1;
    row *= 1 / (std::sqrt(timing.variance_ns2) * kLightMetresPerNs);
    information += row * row.transpose();
  }
  const Eigen::Matrix4d covariance = information.inverse();
  double worst_m2 = 0;
  for (const Eigen::Vector4d& row : rows) {  // By the Sherman-Morrison formula.
    const Eigen::Vector4d pull = covariance * row;
    worst_m2 = std::max(worst_m2, pull.head<2>().squaredNorm() / std::max(1 - row.dot(pull), 1e-9));
  }
  return std::sqrt(worst_m2);
}

// The limits at which under one group in 20 is mixed (journal/mode-ac-association.md).
bool firm_in_crowd(const Timings& timings, const Fix& fix, std::optional<Height> height,
                   int checks) {
  constexpr std::array kWorstFragilityM{30.0, 80.0, 200.0};
  return checks >= 6 &&
         fragility_m(timings, fix, height) < kWorstFragilityM[std::min(checks - 6, 2)];
}

double chance_of(std::size_t hits, std::size_t stations, double odds) {
  constexpr std::size_t kMostCounted = 16;  // More would only make a tiny chance tinier.
  double ways = 1;
  double outcomes = 1;
  for (std::size_t i = 0; i < std::min(hits, kMostCounted); ++i) {
    ways *= static_cast<double>(std::max(stations, hits) - i);
    outcomes *= static_cast<double>(i + 1) * odds;
  }
  return std::min(ways / outcomes, 1.0);
}

Group group_of(const Plot& plot, const Context& context) {
  Group group;
  for (const Hearing& hearing : plot.hearings) {
    group.push_back({context.to_network(plot.time) + Duration{hearing.after_ns}, hearing.station,
                     hearing.variance_ns2, plot.calibration_age_ms, plot.code, plot.ident});
  }
  return group;
}

Timing timing_of(const Leftover& heard, NetworkTime epoch, const std::optional<Prior>& near,
                 const Context& context) {
  const Site& site = context.sites()[heard.station];
  const Echo echo =
      near ? context.clocks().echo_towards(heard.station, near->position_ecef_m) : Echo{};
  return {
      site.position_ecef_m,
      site.height_m,
      static_cast<double>((heard.time - epoch).count()) - echo.late_ns,
      heard.variance_ns2 + maths::square(echo.sigma_ns),
      std::min(context.clocks().steady_ns2(heard.station), static_cast<float>(heard.variance_ns2)) +
          maths::square(echo.sigma_ns),
      context.air(),
      context.sites().ground_m(heard.station)};
}

[[gnu::flatten]] Timings timings_of(const Group& group, NetworkTime epoch,
                                    const std::optional<Prior>& near, const Context& context) {
  Timings timings;
  for (const Leftover& member : group) {
    timings.push_back(timing_of(member, epoch, near, context));
  }
  return timings;
}

std::optional<Fix> solve_group(const Group& group, NetworkTime epoch, const Ecef& near,
                               std::optional<Height> height, const Context& context) {
  constexpr double kWorstSigmaM = 400;
  const Timings timings = timings_of(group, epoch, Prior{near}, context);
  const auto solved = solve({timings.data(), timings.size()}, {.height = height,
                                                               .prior = Prior{near},
                                                               .worst_sigma_m = kWorstSigmaM,
                                                               .most_exclusions = 1});
  const auto* fix = std::get_if<Fix>(&solved);
  return fix != nullptr ? std::optional(*fix) : std::nullopt;
}

bool has_an_untested_station(const Group& group, const Context& context) {
  return std::ranges::any_of(
      group, [&](const Leftover& member) { return context.clocks().is_untested(member.station); });
}

void weigh(const Group& group, NetworkTime epoch, const Context& context, Fix& fix,
           const ModeAcStamps* stamps) {
  const Timings timings = timings_of(group, epoch, Prior{fix.position_ecef_m}, context);
  boost::container::static_vector<StationId, kMostArrivals> ids;
  for (const Leftover& member : group) {
    ids.push_back(context.sites()[member.station].id);
  }
  const std::span<const StationId> stations(ids.data(), ids.size());
  Exposure& exposure = exposure_of(fix, stations, SignalKind::kModeAc, context);
  if (stamps != nullptr) {
    stamps->add_threats(stations, context.tick().time, exposure);
    stamps->add_shared_threats(stations, timings, fix, context.tick().time, exposure);
    exposure.is_contested =
        has_an_untested_station(group, context) &&
        stamps->contest(context.clocks().island_of(group.front().station), context);
  }
  fix.risk = risk_of(fix, {timings.data(), timings.size()}, stations, true, exposure);
}

std::variant<Fix, NoFix> solve_roughly(const Timings& timings, std::optional<Height> height,
                                       const std::optional<Prior>& prior) {
  constexpr double kWorstSigmaM = 500;
  return solve({timings.data(), timings.size()},
               {.height = height,
                .prior = prior,
                .worst_sigma_m = kWorstSigmaM,
                .most_exclusions = std::clamp(static_cast<int>(timings.size()) - 5, 0, 3)});
}

Plot plot_of(const Group& group, const Fix& fix, NetworkTime epoch, const Context& context) {
  const NetworkTime sent = sent_time(fix, epoch);
  Plot plot{.time = context.to_utc(sent),
            .position_ecef_m = fix.position_ecef_m.cast<float>(),
            .spread_m2 = Eigen::Vector3d{fix.covariance_m2(0, 0), fix.covariance_m2(0, 1),
                                         fix.covariance_m2(1, 1)}
                             .cast<float>()};
  for (const Leftover& member : group) {
    plot.hearings.push_back({member.station,
                             static_cast<std::int32_t>((member.time - sent).count()),
                             member.variance_ns2});
    plot.calibration_age_ms = std::max(plot.calibration_age_ms, member.calibration_age_ms);
  }
  plot.ident = 2 * std::ranges::count(group, true, &Leftover::ident) > std::ssize(group);
  return plot;
}

}  // namespace wam::engine
