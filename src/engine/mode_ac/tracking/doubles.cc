#include "engine/mode_ac/tracking/doubles.h"

#include <Eigen/LU>
#include <cmath>
#include <limits>

#include "engine/mode_ac/tracking/association.h"
#include "engine/mode_ac/tracking/likeness.h"
#include "engine/mode_ac/tracking/origin.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// How far a mixed group may be from its aircraft.
constexpr double kOffTrackM = 300;
// So many stations seldom garble alike or mix two replies. A track's standing catches the rest.
constexpr std::size_t kBroadStations = 7;
// Beyond this a prediction is too vague to say whose a plot is.
constexpr Duration kFresh = 3s;

// A report this far off breaks the promise.
constexpr double kHarmfulM = 150;
// In an approach, an aircraft lands or leaves after about this long.
constexpr double kMeanStayS = 300;
// Where many radars ask, an aircraft that is silent for this long is as likely gone as not.
constexpr double kTellingSilenceS = 8;

// The aircraft may be gone, or somewhere else by now, or the fix may pull the track off it.
double risk_of(const Fix& fix, const TrackEstimate& expected, Duration coast) {
  const Eigen::Vector2d miss_m = east_north_up(fix.position_ecef_m).topRows<2>() *
                                 (fix.position_ecef_m - expected.position_ecef_m);
  const Eigen::Vector2d pull_m =
      expected.covariance_m2 * (expected.covariance_m2 + fix.covariance_m2).inverse() * miss_m;
  const double drift_m2 =
      0.5 * expected.covariance_m2.trace() - (1 - kManoeuvreShare) * expected.manoeuvre_m2;
  return to_seconds(coast) / kMeanStayS + (drift_m2 + pull_m.squaredNorm()) / square(kHarmfulM);
}

// However well it fits. A track that is short of replies searches the pool until chance gives it
// one, most easily with a squawk that many share or with a code that no station read.
double most_support(const Plot& plot, const ModeAcTrack& track, Origin origin) {
  constexpr double kOfACommonSquawk = 10;
  constexpr double kOfAnothersTimes = 20;
  constexpr double kOfAnyCode = 100;
  constexpr double kOfItsAltitude = 1000;
  constexpr Duration kShortOfReplies = 2500ms;

  const bool slight = plot.garbled && plot.hearings.size() <= kFewestArrivals + 1;
  if (origin == Origin::kMixed || (origin == Origin::kUnclear && slight)) {
    return kOfAnothersTimes;
  }
  const Duration coast = plot.time - track.time();
  // A lane goes on looking where the aircraft was, and a common squawk is heard from everywhere.
  if (track.amid_garbling() && track.overdue(plot.time) && plot.trust == Trust::kDoubtful &&
      !plot.sought && !plot.may_be_altitude && !is_discrete(plot.code)) {
    return kOfACommonSquawk;
  }
  const bool searching = coast > (track.standing().on_its_aircraft() ? kShortOfReplies : kBeamPass);
  if (searching && track.amid_garbling() && plot.in_crowd()) {
    return plot.may_be_altitude && !plot.garbled ? kOfItsAltitude : kOfAnyCode;
  }
  return std::numeric_limits<double>::infinity();
}

// At most 1 if a steady change from the one's velocity to the other's bridges the gap between them.
double gap_misfit(const ModeAcTrack& lost, const ModeAcTrack& found) {
  constexpr double kLeastReachM = 400;
  constexpr double kDriftMPerS = 15;
  const double seconds = to_seconds(found.time() - lost.time());
  const Eigen::Vector3d before = lost.velocity_m_per_s(lost.time());
  const Eigen::Vector3d after = found.velocity_m_per_s(found.time());
  // A target that is known only from the ledger has no velocity.
  const Eigen::Vector3d mean =
      lost.filter().fixes() > 1 ? Eigen::Vector3d(0.5 * (before + after)) : after;
  const double reach_m = kLeastReachM + seconds * (kDriftMPerS + 0.2 * (after - mean).norm());
  return level_distance_m2(lost.filter().position_at(lost.time()) + seconds * mean,
                           found.filter().position_at(found.time())) /
         square(reach_m);
}

}  // namespace

Testimony testimony_of(const Plot& plot, const Fix& fix, const ModeAcTrack& track, Sky& sky,
                       const Context& context) {
  const TrackEstimate expected = track.filter().predict(plot.time);
  const auto [origin, suspect] = origin_of(plot, fix, track, sky, context);
  const Duration coast = plot.time - track.time();
  const double silence_risk =
      track.amid_garbling() ? square(to_seconds(coast) / kTellingSilenceS) : 0;
  return {std::min(1.0, risk_of(fix, expected, coast) + silence_risk),
          std::min(support_for(track, expected, plot, fix, sky), most_support(plot, track, origin)),
          origin, suspect};
}

bool identify(ModeAcTrack& track, std::span<const SolvedPlot> plots, Sky& sky,
              const Context& context, std::uint32_t& next_id) {
  ModeAcTrack* lost = predecessor_of(track, sky);
  // With that target's id, it is not compared with that target.
  track.set_id(lost != nullptr ? lost->id() : 0);
  for (const auto& [plot, fix] : plots) {
    if (track.time() - plot->time > kFresh) {
      continue;
    }
    const Origin origin = origin_of(*plot, fix, track, sky, context).origin;
    if (origin >= Origin::kMixed && plot == plots.back().plot) {
      return false;
    }
    track.standing().weigh(plot->time, {.origin = origin});
  }
  if (lost != nullptr) {
    track.take_place_of(*lost);
  } else {
    track.set_id(next_id++);
  }
  return true;
}

bool may_be_mode_s(const Plot& plot, Sky& sky) {
  if (plot.firm() && plot.hearings.size() >= kBroadStations) {
    return false;
  }
  const double reach_m = kOffTrackM + 2 * major_sigma_m(plot.covariance_m2());
  bool may_be = false;
  sky.mode_s_near(ground_below(plot.position()), [&](const ModeSNeighbour& neighbour) {
    const Sighting& last = neighbour.last;
    const bool garbled =
        neighbour.code_cost(plot) >= kOtherCodeCost && neighbour.may_garble_to(plot.code);
    const bool mixed = plot.hearings.size() < kBroadStations &&
                       neighbour.code_cost(plot) < kFirstCodeCost && plot.code != last.squawk;
    may_be = may_be ||
             ((garbled || mixed) && plot.time - last.time < kFresh &&
              level_distance_m2(plot.position(), neighbour.predict(plot.time).position_ecef_m) <
                  square(reach_m));
  });
  return may_be;
}

ModeAcTrack* predecessor_of(const ModeAcTrack& track, Sky& sky) {
  const Likeness own(track, track.time());
  ModeAcTrack* nearest = nullptr;
  double least = 1;
  sky.tracks_near(ground_below(own.place.position_ecef_m), [&](ModeAcTrack& lost) {
    if (track.time() - lost.time() < 1s || lost.time() > track.began() + 1s) {
      return;
    }
    const Likeness other(lost, track.time());
    const double distance = gap_misfit(lost, track) *
                            (own.squawk && other.squawk && own.squawk != other.squawk ? 4 : 1);
    if (distance < least && !levels_differ(own, other)) {
      least = distance;
      nearest = &lost;
    }
  });
  return nearest;
}

}  // namespace wam::engine
