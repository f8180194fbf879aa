#include "engine/publishing/identities.h"

#include <algorithm>

#include "engine/tiles/tiling.h"

namespace wam::engine {
namespace {

// Natural logarithms of the odds: 20 to 1 joins two tracks, and less than evens parts them.
constexpr double kJoiningLogOdds = 3;
constexpr double kPartingLogOdds = 0;

bool codes_differ(const TrackState& a, const TrackState& b) {
  constexpr std::int32_t kOneLevelFt = 300;
  return (a.squawk && b.squawk && a.squawk != b.squawk) ||
         (a.pressure_alt_ft && b.pressure_alt_ft &&
          std::abs(*a.pressure_alt_ft - *b.pressure_alt_ft) > kOneLevelFt);
}

}  // namespace

// Two slots can pass between reports with neither of them empty.
bool Identities::Known::is_current(WallTime now) const {
  return now - last.time < 2 * interval + kOldestReport;
}

// A track that has let a whole slot pass is taken as lost.
bool Identities::Known::is_followed_by(TileId tile, WallTime now) const {
  return std::ranges::any_of(feeders, [&](const Feeder& feeder) {
    const WallTime slot = feeder.time - Duration{feeder.time.ns} % interval;
    return feeder.track.first == tile && now - slot < 2 * interval + kOldestReport;
  });
}

Identities::Identities(const Ledger& ledger) {
  for (const Ledger::Entry& entry : ledger.entries()) {
    if (const auto& seen = entry.last_seen; seen && entry.track != 0) {
      Known& known = known_.find_or_add(entry.target);
      known.last = state_of({.time = entry.last_time,
                             .lat_e6 = seen->lat_e6,
                             .lon_e6 = seen->lon_e6,
                             .pressure_alt_ft = seen->pressure_alt_ft,
                             .squawk = seen->squawk});
    }
  }
}

template <class Test>
bool Identities::any_within_flight(const TrackState& state, Test test) {
  const std::span<Known> rows = known_.rows();
  for (const Known& known : rows.subspan(places_.size())) {
    places_.emplace_back(known.last.ground_ecef_m, known.last.time);
  }
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (is_within_flight(places_[row].first, places_[row].second, state) && test(rows[row])) {
      return true;
    }
  }
  return false;
}

void Identities::place(Known& known, const TrackState& state) {
  known.last = state;
  if (const auto row = &known - known_.rows().data(); row < std::ssize(places_)) {
    places_[row] = {state.ground_ecef_m, state.time};
  }
}

std::optional<Refusal> Identities::identify(Draft& draft, TileId tile, const Context& context,
                                            std::uint32_t& next_id, const OnRenamed& on_renamed) {
  Report& report = draft.report;
  const TileTrack track{tile, report.target.id};
  TrackState state = state_of(report);
  state.solved_at_m = draft.solved_at_m;
  Known* known = fed_by(track);
  if (known != nullptr &&
      ((known->last_from != track && match_log_odds(known->last, state) < kPartingLogOdds) ||
       fits_another_better(*known, state, tile, context))) {
    detach(*known, tile);
    known = nullptr;
  }
  if (known == nullptr) {
    const auto found = associate(state, tile, draft, context, next_id);
    if (const auto* refusal = std::get_if<Refusal>(&found)) {
      return *refusal;
    }
    known = std::get<Known*>(found);
    detach(*known, tile);
    known->feeders.push_back({track});
    targets_[track] = known->target;
  }
  std::ranges::find(known->feeders, track, &Feeder::track)->time = report.time;

  // Two tiles may take a formation's members for each other, so one tile reports them all.
  if (const TileId owner = context.tiling().tile_at(known->last.ground());
      owner != tile && known->is_followed_by(owner, report.time)) {
    return Refusal::kOtherTile;
  }
  Cadence cadence;
  cadence.reported(known->last.time);
  if (known->last_from != track && !cadence.due(report.time, Airspace::kTerminal)) {
    return Refusal::kDuplicate;
  }
  if (known->last.time.ns == 0) {
    known->began = report.time;
  } else if (may_have_crossed(*known, state)) {
    const Target from = known->target;
    rename(*known, {TargetKind::kModeAc, next_id++});
    if (on_renamed) {
      on_renamed(from, known->target);
    }
  }
  place(*known, state);
  known->last_from = track;
  known->owner = context.tiling().tile_at(state.ground());
  known->has_lookalike = draft.has_lookalike;
  known->interval = slot_length(airspace_at(state.ground(), context.sites()));
  report.target = known->target;
  return std::nullopt;
}

// Amid garbling a formation's tracks go unreported for seconds, and come back on any member. No
// tile need see that: the member's own track may have ended, and its replies may give no clean
// plot.
bool Identities::may_have_crossed(Known& own, const TrackState& state) {
  constexpr double kLeastLeapM = 80;  // Aircraft that are closer may be one target.
  constexpr double kWingmanM = 400;
  constexpr double kShareOfRoom = 0.4;
  constexpr Duration kWingmanLasts = 30s;

  const double leap_m = distance_m(own.last, state);
  if (leap_m < kLeastLeapM || (!own.last.has_velocity && !state.has_velocity)) {
    return false;
  }
  const auto is_wingman = [&](const Known& other) {
    // One that ended before this began may be the same aircraft.
    if (&other == &own || other.last.time < std::max(own.began, own.last.time - kWingmanLasts)) {
      return false;
    }
    const double room_m = std::min(distance_m(other.last, own.last), distance_m(other.last, state));
    return room_m < std::min(kWingmanM, leap_m / kShareOfRoom) &&
           !(codes_differ(other.last, own.last) && codes_differ(other.last, state));
  };
  // After a turn, the last report of a wingman no longer says where it is.
  if (any_within_flight(state, is_wingman)) {
    own.accompanied = state.time;
  }
  return own.last.time - own.accompanied < kWingmanLasts;
}

void Identities::rename(Known& known, const Target& to) {
  known_.rename(known.target, to);
  for (const Feeder& feeder : known.feeders) {
    targets_[feeder.track] = to;
  }
}

// A tile keeps its own tracks apart, but one of them may have come upon an aircraft that the tile
// across the border is reporting.
bool Identities::fits_another_better(const Known& own, const TrackState& state, TileId tile,
                                     const Context& context) {
  constexpr double kAtBorderM = 6000;
  if (context.tiling().tiles_near(state.ground(), kAtBorderM).size() < 2) {
    return false;
  }
  const double to_beat = std::max(match_log_odds(own.last, state), kJoiningLogOdds);
  return any_within_flight(state, [&](const Known& other) {
    return &other != &own && other.last_from.first != tile && other.is_current(state.time) &&
           match_log_odds(other.last, state) > to_beat;
  });
}

// Only a tile that tracks both can tell two aircraft from one. So a target that this tile follows
// is another aircraft, and a current one nearby that it does not follow must be accounted for
// before any further target is shown, whether under a new id or a former one.
std::variant<Identities::Known*, Refusal> Identities::associate(const TrackState& state,
                                                                TileId tile, const Draft& draft,
                                                                const Context& context,
                                                                std::uint32_t& next_id) {
  struct Best {
    Known* known = nullptr;
    double log_odds = kJoiningLogOdds;
  };
  Best current;
  Best former;
  bool doubtful = false;
  any_within_flight(state, [&](Known& known) {
    if (known.is_followed_by(tile, state.time)) {
      // Unless it is another tile that reports it: the track that follows it may be a wingman's.
      doubtful |= known.last_from.first != tile && known.is_current(state.time) &&
                  match_log_odds(known.last, state) > kJoiningLogOdds;
      return false;
    }
    Best& best = known.is_current(state.time) ? current : former;
    // Where two aircraft send the same codes, a new track may be of either. After a reset no track
    // has lost its aircraft, and the nearer is taken.
    const bool has_lookalike = draft.has_lookalike || known.has_lookalike;
    const bool is_a_guess = draft.needs_new_id || (has_lookalike && known.last_from != TileTrack{});
    const bool may_join = !is_a_guess || (&best == &current && known.last_from.first != tile);
    if (const double log_odds = match_log_odds(known.last, state);
        may_join && log_odds > best.log_odds) {
      best = {&known, log_odds};
    }
    doubtful |= known.is_current(state.time) && may_overlap(known.last, state);
    return false;
  });
  if (current.known != nullptr) {
    return current.known;
  }
  if (context.tiling().tile_at(state.ground()) != tile) {
    return Refusal::kOtherTile;
  }
  if (doubtful) {
    return Refusal::kAmbiguous;
  }
  // In a crowd, some lost target nearly always fits. After a reset the aircraft are all still
  // there.
  const bool revives = former.known != nullptr &&
                       (former.known->last_from == TileTrack{} ||
                        former.log_odds - crowding_loss(former.known->last, state,
                                                        neighbours_of(state, *former.known)) >
                            kJoiningLogOdds);
  Known& known = revives ? *former.known : known_.find_or_add({TargetKind::kModeAc, next_id++});
  TrackState moved = known.last;
  moved.ground_ecef_m = state.ground_ecef_m;  // It is this tile's from now.
  place(known, moved);
  return &known;
}

int Identities::neighbours_of(const TrackState& state, const Known& own) {
  constexpr Duration kLately = 10s;

  int count = 0;
  any_within_flight(state, [&](const Known& other) {
    count += static_cast<int>(&other != &own && state.time - other.last.time < kLately &&
                              distance_m(other.last, state) < kCrowdM);
    return false;
  });
  return count;
}

Identities::Known* Identities::fed_by(const TileTrack& track) {
  const auto found = targets_.find(track);
  return found == targets_.end() ? nullptr : known_.find(found->second);
}

void Identities::detach(Known& known, TileId tile) {
  const auto feeder =
      std::ranges::find(known.feeders, tile, [](const Feeder& one) { return one.track.first; });
  if (feeder != known.feeders.end()) {
    targets_.erase(feeder->track);
    known.feeders.erase(feeder);
  }
}

std::optional<Target> Identities::end(TileId tile, std::uint32_t id, const Tiling& tiling) {
  Known* known = fed_by({tile, id});
  if (known == nullptr) {
    return std::nullopt;
  }
  if (known->owner != tiling.tile_at(known->last.ground())) {
    forget(*known, tile);
    return std::nullopt;
  }
  detach(*known, tile);
  return known->feeders.empty() ? std::optional(known->target) : std::nullopt;
}

void Identities::forget(Known& known, TileId tile) {
  detach(known, tile);
  if (known.last_from.first == tile) {
    known.last_from = {};
  }
}

void Identities::forget(TileId tile) {
  for (Known& known : known_.rows()) {
    forget(known, tile);
  }
}

void Identities::sweep(WallTime now) {
  places_.clear();
  known_.erase_if([&](const Known& known) {
    const bool gone = std::chrono::abs(now - known.last.time) > Ledger::kLongestSilence;
    if (gone) {
      for (const Feeder& feeder : known.feeders) {
        targets_.erase(feeder.track);
      }
    }
    return gone;
  });
}

}  // namespace wam::engine
