#include "engine/mode_ac/tracking/correlation.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>
#include <numbers>

#include "engine/mode_ac/tracking/crowd.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Natural logarithms of the odds that two are one: from the first they are merged, and from the
// second the junior is withheld.
constexpr double kSame = 3;
constexpr double kPossible = -2;
// A new target that is wrong costs more than one that is late, so an unproved track needs longer
// odds.
constexpr double kPossibleAtFirst = -3;
// A track leaves its Mode S aircraft when the two have disagreed for two sightings.
constexpr Duration kPartingTakes = 3s;

// Before any evidence. A senior that is being heard would have taken its own replies, and a Mode S
// aircraft that is not placed may be any track within range.
constexpr double kHeardPrior = -4;
constexpr double kRumourPrior = -5;

// Evidence is weighed against another aircraft of a crowded approach.
constexpr double kAircraftPerM2 = 1e-6;
constexpr double kStreamSigmaMPerS = 30;
constexpr double kSameLevel = 1.5;
constexpr double kSameSharedSquawk = 0.5;
constexpr double kSameDiscreteSquawk = 4.5;
constexpr double kContradiction = -4.5;
constexpr double kSquawkAsAltitude = -1.5;  // About one squawk in four is a legal altitude.
constexpr double kOnHyperbola = 3.5;

// What two estimates of one aircraft differ by, besides their stated errors.
constexpr double kScatterM = 12;
constexpr double kScatterMPerS = 5;

constexpr Duration kCompanionLasts = 10s;
// A comparison that a track has passed is made again only with news from about then or later.
constexpr Duration kNewsDelay = 1500ms;

// Two tracks may each take one mode's replies of an aircraft, and keep a wrong code for the other.
// A rumour takes no replies.
constexpr Duration kCodeLasts = 2s;
constexpr Duration kCodeLastsAlone = 8s;

struct Snapshot {
  Forecast place;
  std::optional<double> speed_variance;  // Along each axis. Empty if the velocity is not known.
  std::optional<Code> squawk;
  std::optional<std::int32_t> altitude_ft;
  WallTime altitude_time;
  WallTime squawk_heard;
  WallTime squawk_since;
  // A code that is in doubt or old counts if it agrees, and otherwise proves nothing.
  bool squawk_is_sure = true;
  bool altitude_is_sure = true;
  // It may have one mode's replies only, and its altitude may then be a squawk.
  bool has_one_code = false;
};

Snapshot snapshot_of(const Track& track, WallTime time, Duration code_lasts = kCodeLasts) {
  constexpr double kSure = 0.95;
  const auto is_current = [&](const CodeFilter::Estimate& code) {
    return code.probability > kSure && track.time() - code.heard.time < code_lasts;
  };
  const Kinematics::Square& covariance = track.motion().overall().covariance;
  Snapshot snapshot{track.motion().predict(time), 0.5 * (covariance(3, 3) + covariance(4, 4))};
  if (const auto squawk = track.codes().squawk(); squawk) {
    snapshot.squawk_is_sure = is_current(*squawk);
    snapshot.squawk = squawk->heard.code;
    snapshot.squawk_heard = squawk->heard.time;
    snapshot.squawk_since = track.squawk_since();
  }
  if (const auto altitude = track.codes().altitude(); altitude) {
    snapshot.altitude_is_sure = is_current(*altitude);
    snapshot.altitude_ft = gillham_altitude_ft(altitude->heard.code);
    snapshot.altitude_time = altitude->heard.time;
    snapshot.has_one_code = !snapshot.squawk || !snapshot.squawk_is_sure ||
                            holds(*snapshot.squawk, altitude->heard.code);
  }
  return snapshot;
}

Snapshot snapshot_of(const ModeSNeighbour& neighbour, WallTime time) {
  const Sighting& last = neighbour.last;
  return {
      neighbour.in_steady_flight(time),
      last.velocity_ecef_m_per_s
          ? std::optional(square(kScatterMPerS + last.sigma_m / 4) +
                          square(neighbour.acceleration_m_per_s2 * to_seconds(time - last.time)))
          : std::nullopt,
      last.squawk,
      last.pressure_alt_ft,
      last.time,
      last.squawk_time};
}

bool may_garble_to(const Snapshot& sender, Code heard) {
  const std::optional<Code> altitude =
      sender.altitude_ft ? gillham_code(*sender.altitude_ft) : std::nullopt;
  return (sender.squawk && holds(heard, *sender.squawk)) || (altitude && holds(heard, *altitude));
}

// Whether what `a` takes for its altitude may be the squawk of `b`.
bool may_be_squawk(const Snapshot& a, const Snapshot& b) {
  return a.has_one_code && (b.has_one_code || gillham_code(*a.altitude_ft) == b.squawk);
}

double code_evidence(const Snapshot& a, const Snapshot& b) {
  double evidence = 0;
  if (a.squawk && a.squawk == b.squawk) {
    evidence += is_discrete(*a.squawk) ? kSameDiscreteSquawk : kSameSharedSquawk;
  } else if (a.squawk && b.squawk && a.squawk_is_sure && b.squawk_is_sure) {
    // One may be garbled, or else out of date, unless each was heard after the other began.
    const bool garbled = may_garble_to(a, *b.squawk) || may_garble_to(b, *a.squawk);
    const bool both = a.squawk_heard > b.squawk_since && b.squawk_heard > a.squawk_since;
    evidence += kContradiction * (both ? 2 : 1) * (garbled ? 0.5 : 1);
  }
  if (a.altitude_ft && b.altitude_ft) {
    constexpr double kSameLevelFt = 200;
    constexpr double kClimbFtPerS = 50;
    const double reach_ft =
        kSameLevelFt + kClimbFtPerS * std::abs(to_seconds(a.altitude_time - b.altitude_time));
    if (std::abs(*a.altitude_ft - *b.altitude_ft) <= reach_ft) {
      evidence += kSameLevel;
    } else if (a.altitude_is_sure && b.altitude_is_sure) {
      evidence += may_be_squawk(a, b) || may_be_squawk(b, a) ? kSquawkAsAltitude : kContradiction;
    }
  }
  return evidence;
}

// `own` is as of its last reply. Errors have a long tail, and `other` may have manoeuvred since.
double motion_evidence(const Snapshot& own, const Snapshot& other) {
  struct Case {
    double chance;
    double widening;
    Manoeuvre manoeuvre;
  };
  constexpr std::array<Case, 3> kCases{{{1, 1, {}}, {0.05, 4, kTurn}, {0.003, 9, kHardTurn}}};
  constexpr double kLeastRatio = 1e-12;

  const Eigen::Matrix<double, 2, 3> level = rough_axes(own.place.position).topRows<2>();
  const Eigen::Vector2d miss_m = level * (other.place.position - own.place.position);
  const double miss_m2_per_s2 =
      (level * (other.place.velocity_m_per_s - own.place.velocity_m_per_s)).squaredNorm();
  const double seconds = other.place.seconds;
  double ratio = kLeastRatio;
  for (const auto& [chance, widening, manoeuvre] : kCases) {
    Eigen::Matrix2d spread_m2 =
        (own.place.covariance_m2 + other.place.covariance_m2).topLeftCorner<2, 2>();
    spread_m2.diagonal().array() += square(kScatterM);
    spread_m2 *= widening;
    spread_m2.diagonal().array() += manoeuvre.spread_m2(seconds).x();
    double miss2 = miss_m.dot(spread_m2.inverse() * miss_m);
    double density = 1 / (2 * std::numbers::pi * std::sqrt(spread_m2.determinant()));
    if (own.speed_variance && other.speed_variance) {
      const double variance = widening * (*own.speed_variance + *other.speed_variance +
                                          square(kScatterMPerS) + square(seconds)) +
                              square(manoeuvre.acceleration_m_per_s2 * seconds) +
                              square(manoeuvre.swerve_m_per_s);
      miss2 += miss_m2_per_s2 / variance;
      density *= std::max(1.0, square(kStreamSigmaMPerS) / variance);
    }
    ratio += chance * density / kAircraftPerM2 * maths::exp(-0.5 * std::min(miss2, 200.0));
  }
  return maths::log(ratio);
}

double possible_for(const Track& track) {
  return track.correlation().substance.is_proved() ? kPossible : kPossibleAtFirst;
}

// Only garbling keeps a Mode S aircraft from being placed well, if its Mode A/C replies are.
double hiding_evidence(const Track& track) {
  constexpr double kLeastChance = 0.02;
  return maths::log(std::clamp(track.clutter_per_s() / Clutter::kThickPerS, kLeastChance, 1.0));
}

double rumour_log_odds(const Track& track, const Snapshot& own, const Rumour& rumour,
                       double hiding) {
  // For timing noise, the air's delay, and the error of a track that is taken back by some seconds.
  constexpr double kOnHyperbolaM = 40;
  constexpr double kRefractivity = 3e-4;
  constexpr double kDriftMPerS = 6;
  // Two stations cannot show an echo or a poor clock, and few other aircraft would miss so little.
  constexpr double kEchoReach = 4;
  constexpr double kNearHyperbola = 1;
  // Since an older reply the aircraft may have turned, so a miss then proves nothing.
  constexpr Duration kStraightFor = 10s;

  // A rumour that is not renewed is of an aircraft that has been placed elsewhere, unless garbling
  // has hidden it in each second since.
  constexpr double kPlacedPerS = 0.25;
  const double silent_s = std::max(0.0, to_seconds(track.time() - rumour.time));
  double log_odds = kRumourPrior + (1 + silent_s) * hiding - kPlacedPerS * silent_s +
                    code_evidence(own, {.squawk = rumour.squawk,
                                        .altitude_ft = rumour.pressure_alt_ft,
                                        .altitude_time = rumour.time});
  // The track's next squawk will settle it, and is worth waiting for before a first report.
  constexpr double kWorthWaiting = 2;
  if (rumour.squawk && !own.squawk && !track.was_reported()) {
    log_odds += kWorthWaiting;
  }
  double last_baseline_m = 0;
  for (const Hyperbola& hyperbola : rumour.hyperbolas) {
    if (log_odds <= kPossible - 3 * kOnHyperbola) {
      break;
    }
    const Duration back = std::chrono::abs(track.time() - hyperbola.time);
    const Ecef position =
        own.place.position + to_seconds(hyperbola.time - track.time()) * own.place.velocity_m_per_s;
    const double miss_m = (position - vector_of(hyperbola.second_ecef_m)).norm() -
                          (position - vector_of(hyperbola.first_ecef_m)).norm() -
                          hyperbola.second_farther_m;
    // One pair of stations says the same again, and says little of a place in line with it.
    const double baseline_m =
        (vector_of(hyperbola.second_ecef_m) - vector_of(hyperbola.first_ecef_m)).norm();
    const double reach_m = kOnHyperbolaM + kRefractivity * std::abs(hyperbola.second_farther_m) +
                           kDriftMPerS * to_seconds(back);
    const bool weak = std::abs(std::exchange(last_baseline_m, baseline_m) - baseline_m) < 1 ||
                      baseline_m - std::abs(hyperbola.second_farther_m) < 10 * reach_m;
    if (std::abs(miss_m) <= reach_m) {
      log_odds += kOnHyperbola / (weak ? 4 : 1);
    } else if (std::abs(miss_m) <= kEchoReach * reach_m) {
      log_odds += weak ? 0 : kNearHyperbola;
    } else if (back < kStraightFor) {
      log_odds += kContradiction;
    }
  }
  return log_odds;
}

// From its survey to where calibration finds it.
Eigen::Vector3d shift_of(const Beacon& beacon, const Ecef& surveyed, const NetworkHealth& health) {
  const auto found = std::ranges::find(health.beacons, beacon.address, &BeaconHealth::address);
  const SurveyError error =
      found != health.beacons.end() ? found->survey_error.value_or(SurveyError{}) : SurveyError{};
  return rough_axes(surveyed).transpose() * Eigen::Vector3d{error.east_m, error.north_m, 0};
}

// A beacon may be a transponder that answers radars too. Its survey and the track may both be off,
// and calibration may have found where it is instead. One that squawks the code of fixed test
// transponders is known by that. An aircraft that flies over a beacon is told by its speed, once
// its track has proved itself elsewhere.
bool is_a_beacon(const Track& track, const Snapshot& own, const Context& context) {
  constexpr double kSlowMPerS = 15;
  constexpr double kNearDeg = 0.1;
  constexpr double kSurveyM = 80;
  constexpr double kBlunderM = 5000;
  constexpr double kGateVariances = 16;
  constexpr Code kTestTransponder = 07777;

  const bool moves = own.place.velocity_m_per_s.squaredNorm() >
                     square(kSlowMPerS) + 2 * kGateVariances * own.speed_variance.value_or(0);
  if (track.was_reported() && moves) {
    return false;
  }
  const bool by_code = !moves && track.codes().likeliest_squawk() == kTestTransponder;
  const auto is_at = [&](const Ecef& place) {
    return level_distance_m2(own.place.position, place) <
           square(by_code ? kBlunderM : kSurveyM) + kGateVariances * own.place.level_m2();
  };
  const double lat_deg = to_geodetic(own.place.position).lat_deg;
  return std::ranges::any_of(context.network().beacons, [&](const Beacon& beacon) {
    if (std::abs(beacon.position.lat_deg - lat_deg) > kNearDeg) {
      return false;
    }
    const Ecef surveyed = to_ecef(beacon.position);
    return is_at(surveyed) ||
           (!moves && is_at(surveyed + shift_of(beacon, surveyed, context.health())));
  });
}

double companion_evidence(const Track& track, const Target& other, WallTime time) {
  const Correlation& known = track.correlation();
  return known.companion == other && time - known.accompanied < kCompanionLasts ? kContradiction
                                                                                : 0;
}

bool has_squawk(const Track& track) {
  constexpr double kLikely = 0.9;
  const auto squawk = track.codes().squawk();
  return squawk && squawk->probability > kLikely;
}

// One that has been reported, and then the older, unless the other was first shown while it was
// silent: to bring its id back would show two targets by turns.
bool is_senior(const Track& a, const Track& b) {
  const Correlation::Span& of_a = a.correlation().shown;
  const Correlation::Span& of_b = b.correlation().shown;
  if (a.was_reported() && b.was_reported() && (of_a.last < of_b.first || of_b.last < of_a.first)) {
    return of_a.first > of_b.first;
  }
  return std::pair(!a.was_reported(), a.target().id) < std::pair(!b.was_reported(), b.target().id);
}

// The better track goes on, under the senior's id.
void merge(Track& track, Track& other) {
  const WallTime now = std::max(track.time(), other.time());
  const bool better = track.score().at(now) >= other.score().at(now);
  Track& kept = better ? track : other;
  Track& dropped = better ? other : track;
  if (is_senior(dropped, kept)) {
    kept.swap_identity(dropped);
    kept.correlation().shown = dropped.correlation().shown;
  }
  if (!kept.correlation().mode_s) {
    kept.correlation().mode_s = dropped.correlation().mode_s;
  }
  kept.on_merged(dropped);
  dropped.drop();
}

Identity against_tracks(Track& track, const Snapshot& own, TrackTable& table) {
  const WallTime time = track.time();
  Identity identity = Identity::kOwn;
  table.tracks_near(ground_below(own.place.position), [&](const Track& other, std::uint32_t row) {
    if (&other == &track || track.dropped() ||
        other.time() < track.correlation().cleared - kNewsDelay) {
      return;
    }
    const Snapshot theirs = snapshot_of(other, time);
    const double unplaced = std::clamp(-other.score().at(time), kHeardPrior, 0.0) +
                            code_evidence(own, theirs) +
                            std::min(companion_evidence(track, other.target(), time),
                                     companion_evidence(other, track.target(), time));
    const double log_odds = unplaced + motion_evidence(own, theirs);
    // An unproved track may have its velocity from a hop between aircraft. If it is only crossing
    // the other's path, it will soon be clear.
    const double at_worst =
        track.correlation().substance.is_proved()
            ? log_odds
            : std::max(log_odds, unplaced + motion_evidence({own.place}, theirs));
    if (log_odds > kSame) {
      merge(track, table.tracks()[row]);
    } else if (at_worst > possible_for(track) && other.was_reported() && is_senior(other, track) &&
               other.score().at(time) > 0) {
      identity = Identity::kDoubtful;
    }
  });
  return track.dropped() ? Identity::kOther : identity;
}

// The two are compared as of `compared`, which is the track's time or the sighting's.
double mode_s_log_odds(const Track& track, const Snapshot& own, const ModeSNeighbour& neighbour,
                       WallTime compared) {
  const WallTime time = track.time();
  Snapshot theirs = snapshot_of(neighbour, compared);
  constexpr double kVagueM = 200;
  const bool vague = theirs.place.level_m2() > square(kVagueM);
  // Its lane may know an old squawk, and either altitude may be false, which moves the track.
  constexpr double kShiftForHeight = 0.1;
  theirs.place.covariance_m2.diagonal().array() +=
      square(kShiftForHeight *
             std::min(1000.0, std::abs(own.place.position.norm() - theirs.place.position.norm())));
  // A sighting from garbled replies may be far off, and a discrete squawk then outweighs it.
  constexpr double kWorstPlace = -3;
  const bool same_squawk = own.squawk && own.squawk == theirs.squawk && is_discrete(*own.squawk);
  const double placed = compared == time ? motion_evidence(own, theirs)
                                         : motion_evidence(theirs, snapshot_of(track, compared));
  const bool garbled = neighbour.is_faint(time) || !neighbour.last.velocity_ecef_m_per_s;
  const double motion = same_squawk && garbled ? std::max(placed, kWorstPlace) : placed;
  return (track.correlation().cleared.ns == 0 ? 0 : kHeardPrior) +
         (vague ? hiding_evidence(track) : 0) + code_evidence(own, theirs) + motion +
         companion_evidence(track, neighbour.target, time);
}

Identity against_mode_s(Track& track, const Snapshot& own, const TrackTable& table) {
  const WallTime time = track.time();
  Correlation& known = track.correlation();
  const auto log_odds_of = [&](const ModeSNeighbour& neighbour) {
    // A sighting with no velocity soon says little of the present, but the track can go back to it.
    const Sighting& last = neighbour.last;
    const double now = mode_s_log_odds(track, own, neighbour, time);
    return last.velocity_ecef_m_per_s || last.time < track.began()
               ? now
               : std::max(now, mode_s_log_odds(track, own, neighbour, last.time));
  };

  // It stays with the aircraft that it follows until a sighting says otherwise, or none comes.
  if (known.mode_s) {
    const ModeSNeighbour* followed = table.find(*known.mode_s);
    const double log_odds = followed != nullptr ? log_odds_of(*followed) : kPossible;
    known.disagreed =
        log_odds > kPossible ? std::nullopt : std::optional(known.disagreed.value_or(time));
    known.sure = log_odds > (known.sure ? 0 : 2 * kSame + 2) && followed->last.confirmed &&
                 code_evidence(own, snapshot_of(*followed, time)) >= 0;
    if (time - known.disagreed.value_or(time) < kPartingTakes) {
      return Identity::kOther;
    }
    known = {};
  }
  const double possible = possible_for(track);
  double best = possible;
  table.mode_s_near(ground_below(own.place.position), [&](const ModeSNeighbour& neighbour,
                                                          std::uint32_t /*row*/) {
    if (const double log_odds = log_odds_of(neighbour); log_odds > best) {
      best = log_odds;
      known.mode_s = best > kSame ? std::optional(neighbour.target) : std::nullopt;
    }
  });
  if (known.mode_s) {
    known.cleared = {};
    return Identity::kOther;
  }
  const Snapshot lasting = snapshot_of(track, time, kCodeLastsAlone);
  const double hiding = hiding_evidence(track);
  const bool rumoured = std::ranges::any_of(table.rumours(), [&](const Rumour& rumour) {
    return rumour.time >= known.cleared - kNewsDelay &&
           rumour_log_odds(track, lasting, rumour, hiding) > possible;
  });
  known.cleared = best > 0 ? WallTime{} : known.cleared;
  return best > possible || rumoured ? Identity::kDoubtful : Identity::kOwn;
}

}  // namespace

Identity correlate(std::uint32_t row, bool sure, TrackTable& table, const Context& context) {
  Track& track = table.tracks()[row];
  const Snapshot own = snapshot_of(track, track.time());
  const bool confirmed = track.score().at(track.time()) >= TrackScore::kConfirming;
  if (track.score().before_pass() < 0) {
    // It was lost, and may have come upon any aircraft.
    track.correlation().cleared = {};
    track.correlation().sure = false;
    track.correlation().substance.doubt();
  }
  if (sure) {
    track.correlation().substance.on_sure_reply(track.began(), track.time(), own.place,
                                                room_m(track, table));
  }
  if (sure && track.is_evident()) {
    track.correlation().substance.on_evident_reply();
  }
  Identity identity = against_tracks(track, own, table);
  if (!track.dropped()) {
    identity = std::max(identity, against_mode_s(track, own, table));
  }
  if (identity == Identity::kOwn && is_a_beacon(track, own, context)) {
    return Identity::kOther;
  }
  if (identity == Identity::kOwn && confirmed) {
    track.correlation().cleared = track.time();
  }
  Correlation& known = track.correlation();
  if (sure && identity == Identity::kOwn) {
    const Crowd crowd(track, table);
    if (crowd.blends_into_track()) {
      identity = Identity::kDoubtful;
    } else if (!known.substance.judge(crowd.phantom_odds(), has_squawk(track))) {
      return Identity::kDoubtful;
    } else {
      known.shown = {known.shown.first.ns == 0 ? track.time() : known.shown.first, track.time()};
    }
  }
  if (identity != Identity::kOwn) {
    known.substance.doubt();
  }
  return identity;
}

}  // namespace wam::engine
