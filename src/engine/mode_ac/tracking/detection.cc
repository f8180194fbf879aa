#include "engine/mode_ac/tracking/detection.h"

#include <algorithm>
#include <cmath>

#include "engine/estimation/track_filter.h"
#include "geo/maths.h"

namespace wam::engine {

using maths::square;

Group Detection::group(MemberMask members) const {
  Group group;
  for (std::size_t i = 0; i < receptions.size() && group.size() < kMostHearings; ++i) {
    if ((members >> i & 1U) != 0) {
      group.push_back(receptions[i].heard);
    }
  }
  return group;
}

CodeReading Detection::reading(MemberMask members) const {
  const Group heard = group(members);
  CodeReading reading = read_code({heard.data(), heard.size()}, clutter.per_s);
  reading.is_fragment =
      clutter.per_s >= Clutter::kThickPerS && plot != nullptr && plot->trust != Trust::kCertain;
  return reading;
}

Cues Detection::cues_at(const Ecef& about, const Context& context) const {
  // What the model of a path leaves out.
  constexpr double kPathSigmaM = 2;

  Cues cues{about, first_odds};
  const Eigen::Matrix3d axes = rough_axes(about);
  const double height_m = vertical_at(about).height_m;
  // Receivers at one site would bear each other out, so only one of them counts.
  const auto site_of = [&](const Reception& one) {
    return context.sites()[one.heard.station].place;
  };
  for (const Reception& reception : receptions) {
    Cue cue =
        cue_of(timing_of(reception.heard, sent, Prior{about}, context), about, height_m, axes);
    const auto first_there = std::ranges::find(receptions, site_of(reception), site_of);
    cue.variance_m2 += square(kPathSigmaM);
    cue.worth_m = reception.worth_m;
    cue.station_bit = 1U << (first_there - receptions.begin());
    cue.source = static_cast<std::uint8_t>(cues.all.size());
    cues.all.push_back(cue);
  }
  cues.grouped = grouped;
  if (interrogation != nullptr) {
    cues.first_odds *= Interrogation::kStrayShare;
    cues.all.push_back(interrogation->cue_at(about, axes, sent));
  }
  return cues;
}

std::optional<Fix> Detection::solve(MemberMask members, const Ecef& near,
                                    std::optional<Height> height, const Context& context) const {
  return solve_group(group(members), sent, near, height, context);
}

Plot Detection::as_plot(MemberMask members, const Fix& fix, const Context& context) const {
  const CodeReading read = reading(members);
  Plot made = plot_of(those_used(group(members), fix), fix, sent, context);
  made.code = read.code;
  made.may_be_altitude =
      read.legible() && fits_height(read.code, fix.position_ecef_m, fix.height, context);
  made.garbled = !read.legible();
  made.ident = read.ident;
  made.trust = Trust::kLikely;
  return made;
}

// A reception that does not fit is an echo or another reply's, and then lies within some 100 m.
// That is so of one in 100, or in a doubtful plot of one in 20.
Detection detection_of(const Plot& plot, const Pool& pool, const Sweeps& sweeps,
                       const Context& context) {
  constexpr double kFirmWorthM = 10'000;
  constexpr double kDoubtfulWorthM = 2000;
  constexpr double kSpacingShare = 0.5;
  constexpr double kFirstOdds = 1e-2;

  const double worth_m =
      std::min(kSpacingShare * plot.spacing_m, plot.firm() ? kFirmWorthM : kDoubtfulWorthM);
  const Group group = group_of(plot, context);
  Detection detection{.sent = context.to_network(plot.time),
                      .position = plot.position(),
                      .sigma_m = std::sqrt(plot.covariance_m2().trace()),
                      .first_odds = kFirstOdds,
                      .clutter = pool.clutter_at(group),
                      .plot = &plot};
  for (const Leftover& heard : group) {
    const std::optional<Pool::Place> place = pool.find(heard);
    if (!place || !pool[*place].claimed()) {
      detection.receptions.push_back({heard, worth_m, place});
    }
  }
  detection.grouped = detection.receptions.size();
  detection.interrogation = sweeps.behind(detection.sent, detection.position);
  return detection;
}

Detection detection_of(const ReplyHypothesis& reply, const Pool& pool, const Sweeps& sweeps) {
  constexpr double kSigmaM = 30;

  Detection detection{.sent = reply.sent,
                      .position = reply.position,
                      .sigma_m = kSigmaM,
                      .grouped = reply.members.size(),
                      .first_odds = reply.first_odds,
                      .sought = reply.code ? std::optional(reply.code->code) : std::nullopt};
  for (const auto& [place, worth_m] : reply.nearby) {
    detection.receptions.push_back({pool.leftover_at(place), worth_m, place});
  }
  detection.clutter = pool.clutter_at(detection.group(detection.all_grouped()));
  detection.interrogation = sweeps.behind(detection.sent, detection.position);
  return detection;
}

std::optional<Height> height_of(Code code, const Ecef& position, const Context& context) {
  const std::optional<std::int32_t> altitude_ft = gillham_altitude_ft(code);
  if (!altitude_ft) {
    return std::nullopt;
  }
  const double altitude_m = *altitude_ft * kMetresPerFoot;
  return context.heights().at(position, altitude_m).height_at(altitude_m);
}

bool fits_height(Code code, const Ecef& position, Height height, const Context& context) {
  const std::optional<Height> coded = height_of(code, position, context);
  return coded && std::abs(coded->value_m - height.value_m) <
                      3 * maths::hypot(coded->sigma_m, height.sigma_m);
}

Cue cue_of(const Timing& timing, const Ecef& about, double height_m, const Eigen::Matrix3d& axes) {
  const Eigen::Vector3d offset_m = about - timing.station_ecef_m;
  const double range_m = offset_m.norm();
  return {axes * offset_m * (1 / (range_m + 1)),
          timing.time_ns * kLightMetresPerNs -
              radio_path_m(range_m, timing.station_height_m, height_m, timing.air),
          timing.variance_ns2 * square(kLightMetresPerNs)};
}

}  // namespace wam::engine
