#include "engine/mode_ac/degarbling/salvaged_plot.h"

#include <algorithm>
#include <cmath>

#include "geo/maths.h"

namespace wam::engine {
namespace {

constexpr double kSameHeightSigmas = 3;
// Of findings with these odds, 19 in 20 have four receptions of the aircraft.
constexpr double kLikelyOdds = 1000;

// The pulses that every reception has.
Code common_code(const Group& group) {
  Code code = kCodeCount - 1;
  for (const Leftover& member : group) {
    code &= member.code;
  }
  return code;
}

}  // namespace

std::optional<Height> height_of(Code code, const Ecef& position, const Context& context) {
  const std::optional<std::int32_t> altitude_ft = gillham_altitude_ft(code);
  if (!altitude_ft) {
    return std::nullopt;
  }
  const double altitude_m = *altitude_ft * kMetresPerFoot;
  return context.heights().at(position, altitude_m).height_at(altitude_m);
}

// Stations that stand together often garble alike, so two that agree need the height's support.
std::optional<ExpectedCode> read_code(const Group& group, const Ecef& position, Height height,
                                      const Context& context) {
  const Code code = common_code(group);
  const auto intact = std::ranges::count(group, code, &Leftover::code);
  const std::optional<Height> coded = height_of(code, position, context);
  const bool is_altitude =
      coded && std::abs(coded->value_m - height.value_m) <
                   kSameHeightSigmas * maths::hypot(coded->sigma_m, height.sigma_m);
  return intact >= (is_altitude ? 2 : 3) ? std::optional(ExpectedCode{code, is_altitude})
                                         : std::nullopt;
}

std::optional<SalvagedPlot> plot_of(const Finding& finding, const Pool& pool,
                                    std::optional<Height> height, const Context& context) {
  const Group group = group_of(finding, pool);
  const Prior prior{finding.position};
  const auto solved = solve_roughly(timings_of(group, finding.sent, prior, context), height, prior);
  const auto* fix = std::get_if<Fix>(&solved);
  if (fix == nullptr) {
    return std::nullopt;
  }
  const std::optional<ExpectedCode> code =
      finding.code ? finding.code : read_code(group, finding.position, fix->height, context);
  Plot plot = plot_of(group, *fix, finding.sent, context);
  plot.code = code ? code->code : common_code(group);
  plot.may_be_altitude = code && code->is_altitude;
  plot.sought = finding.code.has_value();
  const auto intact =
      static_cast<std::size_t>(code ? std::ranges::count(group, plot.code, &Leftover::code) : 0);
  plot.garbled = intact < 2;
  plot.trust = finding.odds > kLikelyOdds ? Trust::kLikely : Trust::kDoubtful;
  SalvagedPlot salvaged{plot,
                        *fix,
                        finding.odds,
                        intact,
                        {finding.cues.about, finding.cues.first_odds},
                        common_code(group)};
  for (std::size_t i = 0; i < finding.cue_places.size(); ++i) {
    if (!pool[finding.cue_places[i]].claimed()) {
      salvaged.cues.all.push_back(finding.cues.all[i]);
    }
  }
  return salvaged.cues.all.empty() ? std::nullopt : std::optional(salvaged);
}

Cues cues_of(const Plot& plot, const Ecef& about, const Context& context) {
  // As for intact receptions in a crowd.
  constexpr double kFirstOdds = 1e-3;
  constexpr double kWorthM = 10'000;

  Cues cues{about, kFirstOdds};
  const Eigen::Matrix3d axes = east_north_up(about);
  const double height_m = vertical_at(about).height_m;
  for (const Timing& timing :
       timings_of(group_of(plot, context), context.to_network(plot.time), Prior{about}, context)) {
    cues.all.push_back(cue_of(timing, about, height_m, axes));
    cues.all.back().worth_m = kWorthM;
    cues.all.back().station_bit = 1U << cues.all.size();
  }
  return cues;
}

Cue cue_of(const Timing& timing, const Ecef& about, double height_m, const Eigen::Matrix3d& axes) {
  const Eigen::Vector3d offset_m = about - timing.station_ecef_m;
  const double range_m = offset_m.norm();
  return {axes * offset_m / (range_m + 1),
          timing.time_ns * kLightMetresPerNs -
              radio_path_m(range_m, timing.station_height_m, height_m, timing.air),
          timing.variance_ns2 * maths::square(kLightMetresPerNs)};
}

}  // namespace wam::engine
