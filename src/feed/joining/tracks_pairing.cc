// The part of Tracks that decides which targets of the two centres are one aircraft.
#include <algorithm>
#include <limits>
#include <tuple>

#include "feed/joining/tracks.h"
#include "geo/maths.h"

namespace wam::feed::joining {
namespace {

using maths::square;

constexpr double kNever = -std::numeric_limits<double>::infinity();
constexpr double kOneAircraftLogOdds = 3;  // 20 to 1. Below evens, two are parted again.
// An address that neither centre finds shared is one aircraft, unless centres with the same sites
// hear it far apart at one time. So neither an absence nor a centre that is wrong makes a twin.
constexpr double kOneAddressWithinM = 20'000;
// Over more, a hard turn parts two reports of one aircraft.
constexpr Duration kSideBySide = 500ms;

bool are_on_other_levels(const View& one, const View& two) {
  constexpr double kOneLevelWithinFt = 400;
  constexpr double kSteepestFtPerS = 100;
  const auto& [a, b] = std::tie(one.state, two.state);
  return is_mode_ac(one.target) && a.pressure_alt_ft && b.pressure_alt_ft &&
         std::abs(*a.pressure_alt_ft - *b.pressure_alt_ft) >
             kOneLevelWithinFt + kSteepestFtPerS * std::abs(to_seconds(a.time - b.time));
}

// That alone parts no pair, since one centre may take up a new squawk before the other.
bool have_other_squawks(const Track& track) {
  const auto& [one, two] = track.views;
  return one && two && is_mode_ac(one->target) && one->state.squawk && two->state.squawk &&
         one->state.squawk != two->state.squawk;
}

bool share_a_place(const engine::TrackState& a, engine::TrackState b) {
  b.squawk.reset();
  b.pressure_alt_ft.reset();
  return engine::match_log_odds(a, b) > 0;
}

// For two whose squawks do not differ.
bool share_a_code(const engine::TrackState& a, const engine::TrackState& b) {
  const bool is_discrete = a.squawk && (*a.squawk & 077) != 0;
  return (a.pressure_alt_ft && b.pressure_alt_ft) ||
         (a.squawk && b.squawk && (is_discrete || a.pressure_alt_ft == b.pressure_alt_ft));
}

// The log odds that they are at one level, and not 1,000 ft or more apart.
double level_log_odds(const Sighting& a, const Sighting& b) {
  constexpr double kLevelM = 1000 * kMetresPerFoot;
  constexpr double kClimbMPerS = 10;
  constexpr int kNextLevelFromFt = 900;
  if (a.state.pressure_alt_ft && b.state.pressure_alt_ft) {
    return std::abs(*a.state.pressure_alt_ft - *b.state.pressure_alt_ft) < kNextLevelFromFt
               ? 0
               : kNever;
  }
  if (!a.height || !b.height) {
    return 0;
  }
  const double apart_m = std::abs(a.height->value_m - b.height->value_m);
  const double variance_m2 = square(a.height->sigma_m) + square(b.height->sigma_m) +
                             square(kClimbMPerS * to_seconds(a.state.time - b.state.time));
  return (square(std::max(kLevelM - apart_m, 0.0)) - square(apart_m)) / (2 * variance_m2);
}

// The older a report, the more would fit it. So it is held against the nearest in time.
Sighting closest_to(WallTime time, const View& view) {
  Sighting closest{view.state, view.height};
  for (const Sighting& each : view.earlier) {
    if (std::chrono::abs(each.state.time - time) < std::chrono::abs(closest.state.time - time)) {
      closest = each;
    }
  }
  if (!closest.state.pressure_alt_ft) {
    closest.state.pressure_alt_ft = view.state.pressure_alt_ft;
  }
  return closest;
}

void carry_on(View& before, bool has_witness, View& view) {
  constexpr std::size_t kMostEarlier = 2 * kOnDisplayFor / 1s;
  view.companion = before.companion;
  view.shown = before.shown;
  view.since = std::min(before.since, view.since);
  if (!is_mode_ac(view.target) || !before.is_evidence) {
    return;
  }
  view.earlier = std::move(before.earlier);
  if (has_witness && before.ruling == Ruling::kBelieved) {
    if (view.earlier.size() == kMostEarlier) {
      view.earlier.erase(view.earlier.begin());
    }
    view.earlier.push_back({before.state, before.height});
  }
}

// The log odds that `report`, which made `view`, is of the aircraft in `theirs`.
double log_odds(const engine::Report& report, const View& view, const View& theirs,
                Suspicion suspicion) {
  if (theirs.target.kind != view.target.kind || are_on_other_levels(view, theirs)) {
    return kNever;
  }
  if (is_mode_ac(view.target)) {
    return engine::match_log_odds(theirs.state, view.state);
  }
  const double apart_m = engine::distance_m(theirs.state, view.state);
  const bool is_shared = report.shared_address || view.target.twin != 0 || theirs.target.twin != 0;
  const bool is_near = is_shared ? engine::may_overlap(theirs.state, view.state)
                                 : apart_m < kOneAddressWithinM || suspicion.sites_differ ||
                                       !theirs.is_evidence ||
                                       !is_recent(theirs.state.time, view.state.time);
  return theirs.target.id == view.target.id && is_near ? kOneAircraftLogOdds + 1 / (1 + apart_m)
                                                       : kNever;
}

// A report that was not believed may be of a slip, and must not hide where the aircraft was before.
double log_odds_or_as_shown(const engine::Report& report, const View& view, View theirs,
                            Suspicion suspicion) {
  const double odds = log_odds(report, view, theirs, suspicion);
  if (theirs.ruling == Ruling::kBelieved || !theirs.shown) {
    return odds;
  }
  theirs.state = *theirs.shown;
  return std::max(odds, log_odds(report, view, theirs, suspicion));
}

// To an aircraft. To go back to an earlier name would make two targets of it.
bool has_better_claim(const Track& track, const Track& other) {
  const auto rank_of = [](const Track& it) {
    return std::tuple(!it.shown, it.number == 0 && !is_mode_ac(it.name), it.name.twin);
  };
  return rank_of(track) != rank_of(other) ? rank_of(track) < rank_of(other)
                                          : track.shown && was_shown_later(track, other);
}

}  // namespace

// No third track is where `view` is, as one of a stack would be. One that was lost may still be.
bool Tracks::are_alone(const Track& one, const Track& two, const View& view) const {
  return std::ranges::none_of(around(cell_of(view)), [&](Key key) {
    const Track& third = memory_.tracks.at(key);
    const auto is_there = [&](CentreIndex centre) {
      return third.views[centre] &&
             (is_followed(third, centre) || are_told_apart(third, one) ||
              are_told_apart(third, two)) &&
             share_a_place(third.views[centre]->state, view.state);
    };
    return &third != &one && &third != &two && (is_there(0) || is_there(1));
  });
}

// Among the tracks that this centre does not follow, the one that the other last had there.
// It must be far likelier than the partner that `own` has, which may only have been withheld.
std::optional<Tracks::Key> Tracks::partner_of(CentreIndex centre, const engine::Report& report,
                                              const Track& own, Suspicion suspicion) const {
  const CentreIndex other = other_than(centre);
  const View& view = *own.views[centre];
  std::vector<Key> keys;
  if (is_mode_ac(view.target)) {
    keys = around(cell_of(view));
  } else {
    for (auto next = by_target_[other].lower_bound({.id = view.target.id});
         next != by_target_[other].end() && next->first.id == view.target.id &&
         !is_mode_ac(next->first);
         ++next) {
      keys.push_back(next->second);
    }
  }
  std::optional<Key> best;
  double best_odds = kOneAircraftLogOdds;
  if (const std::optional<View>& present = own.views[other]; present && !present->ended) {
    best_odds += std::max(0.0, log_odds(report, view, *present, suspicion));
  }
  for (const Key key : keys) {
    const Track& track = memory_.tracks.at(key);
    const std::optional<View>& theirs = track.views[other];
    if (!theirs || (is_followed(track, centre) &&
                    !(have_other_squawks(track) && theirs->state.squawk == view.state.squawk))) {
      continue;
    }
    // A Mode S aircraft is no partner, but may be the likelier sender.
    const bool is_alike = theirs->target.kind == view.target.kind;
    const double odds = is_alike ? log_odds_or_as_shown(report, view, *theirs, suspicion)
                                 : engine::match_log_odds(theirs->state, view.state);
    if (odds >= best_odds) {
      best = is_alike ? std::optional(key) : std::nullopt;
      best_odds = odds;
    }
  }
  return best;
}

// The aircraft of a stack share a place, and a centre that lacks their codes shows only one. Two
// centres may each show another. So it takes a code or a height to pair Mode A/C targets at once.
// Otherwise they must fly together, alone, for some time.
bool Tracks::is_sure_of(Key partner, Track& own, CentreIndex centre) {
  constexpr double kOnePlaceM = 100;  // Within this, one centre's own tracks may pass between two.
  constexpr Duration kTogetherFor = 4s;
  constexpr double kSureLogOdds = 9;  // Each report is another chance for a stack to pass.
  View& view = *own.views[centre];
  if (!is_mode_ac(view.target)) {
    return true;
  }
  const Track& track = memory_.tracks.at(partner);
  const View& theirs = *track.views[other_than(centre)];
  Sighting last{theirs.state, theirs.height};
  if (theirs.ruling != Ruling::kBelieved && !share_a_place(last.state, view.state)) {
    last.state = theirs.shown.value_or(last.state);  // It may be of a slip.
  }
  const Sighting closest = closest_to(last.state.time, view);
  const double by_level = level_log_odds(closest, last);
  const double by_present_level = level_log_odds({view.state, view.height}, last);
  const auto companion = std::exchange(view.companion, std::nullopt);
  if ((view.state.squawk && theirs.state.squawk && view.state.squawk != theirs.state.squawk) ||
      by_level < -kOneAircraftLogOdds || !share_a_place(last.state, closest.state)) {
    return false;
  }
  if (share_a_code(view.state, theirs.state)) {
    return true;
  }
  if (std::min(by_level, by_present_level) < 0 ||
      engine::distance_m(last.state, closest.state) > kOnePlaceM || !are_alone(own, track, view)) {
    return false;
  }
  view.companion =
      companion && companion->first == partner ? *companion : std::pair(partner, memory_.now);
  const SteadyTime since = view.companion->second;
  const bool may_say_more = theirs.seen - since < kTogetherFor / 2 &&
                            view.state.time - latest_[other_than(centre)] < kSideBySide;
  return by_level > kSureLogOdds || (memory_.now - since >= kTogetherFor && !may_say_more);
}

// Where the centres part, the name stays with the one that is not to blame, or else with the one
// whose reports are shown. `view` is about to replace that of `centre`.
void Tracks::part(Key key, CentreIndex centre, const engine::Report& report, const View& view,
                  Suspicion suspicion) {
  const Track& track = memory_.tracks.at(key);
  if (!is_followed(track, other_than(centre))) {
    return;
  }
  const View& theirs = *track.views[other_than(centre)];
  const Duration ahead = skew_.second_ahead_by();
  const Duration apart = view.state.time - theirs.state.time - (centre == 1 ? ahead : -ahead);
  if (log_odds(report, view, theirs, suspicion) >= 0 ||
      (std::chrono::abs(apart) > kSideBySide && !are_on_other_levels(view, theirs) &&
       engine::may_overlap(theirs.state, view.state))) {
    return;
  }
  if (suspicion.blamed) {
    forget_view(key, *suspicion.blamed);
  } else if (!theirs.is_evidence) {  // It may be of a slip that has been undone.
    forget_view(key, other_than(centre));
  } else if (!track.shown || track.shown->centre != centre) {
    forget_view(key, centre);
  }
}

Track& Tracks::follow(CentreIndex centre, const Centre& from, const engine::Report& report,
                      Suspicion suspicion) {
  const CentreIndex other = other_than(centre);
  branches_[centre] = from.branch();
  latest_[centre] = from.time();
  numbers_.note(report.track);
  View view{.target = report.target,
            .branch = from.branch(),
            .state = engine::state_of(report),
            .airspace = from.airspace_of(report),
            .seen = memory_.now,
            .adsb = from.adsb_on(report),
            .since = report.time,
            .is_evidence = true,
            .followed_since = memory_.now};
  if (report.height_dm && report.accuracy.height_cm) {
    view.height = {0.1 * *report.height_dm, 0.01 * *report.accuracy.height_cm};
  }
  if (const auto known = by_target_[centre].find(report.target);
      known != by_target_[centre].end()) {
    const Key key = known->second;
    if (const Track& track = memory_.tracks.at(key); is_followed(track, centre)) {
      view.followed_since = track.views[centre]->followed_since;
    }
    std::optional<View>& before = memory_.tracks.at(key).views[centre];
    if (before->branch != view.branch && is_mode_ac(view.target) &&
        log_odds(report, view, *before, suspicion) < 0) {
      forget_view(key, centre);
    } else {
      part(key, centre, report, view, suspicion);
    }
    if (before) {
      carry_on(*before, is_recent(latest_[other], report.time), view);
    }
  }
  const auto [entry, is_new] = by_target_[centre].try_emplace(report.target, next_key_);
  next_key_ += is_new ? 1 : 0;
  Key key = entry->second;
  memory_.tracks[key].views[centre] = std::move(view);
  if (!is_followed(memory_.tracks[key], other) || have_other_squawks(memory_.tracks[key])) {
    if (const std::optional<Key> partner =
            partner_of(centre, report, memory_.tracks[key], suspicion);
        partner && is_sure_of(*partner, memory_.tracks[key], centre)) {
      key = merge(key, *partner, centre);
    }
  }
  Track& track = memory_.tracks[key];
  by_cell_.erase({std::exchange(track.cell, cell_of(*track.views[centre])), key});
  by_cell_.emplace(track.cell, key);
  if (is_followed(track, other)) {
    skew_.add(track.views[0]->state, track.views[1]->state);
  }
  return track;
}

// Each gives one view. The one with the better claim goes on.
Tracks::Key Tracks::merge(Key first, Key second, CentreIndex centre_of_first) {
  forget_view(first, other_than(centre_of_first));
  forget_view(second, centre_of_first);
  if (has_better_claim(memory_.tracks.at(second), memory_.tracks.at(first))) {
    std::swap(first, second);
    centre_of_first = other_than(centre_of_first);
  }
  Track& kept = memory_.tracks.at(first);
  Track& gone = memory_.tracks.at(second);
  const CentreIndex taken = other_than(centre_of_first);
  kept.views[taken] = std::exchange(gone.views[taken], std::nullopt);
  by_target_[taken][kept.views[taken]->target] = first;
  if (gone.shown && gone.shown->time > kept.shown->time) {
    gone.shown->number = kept.shown->number;
    kept.shown = gone.shown;
  }
  forget(second);
  return first;
}

}  // namespace wam::feed::joining
