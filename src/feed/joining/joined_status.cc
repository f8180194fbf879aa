#include "feed/joining/joined_status.h"

#include <algorithm>
#include <set>

namespace wam::feed::joining {
namespace {

using engine::Cause;
using Ids = std::vector<std::uint32_t>;
using Reason = engine::Verdict::Reason;

void keep_those_in(const Ids& others, Ids& ids) {
  const std::set kept(others.begin(), others.end());
  std::erase_if(ids, [&](std::uint32_t id) { return !kept.contains(id); });
}

// A station is silent if neither hears it, and unusable if neither can use it.
void make_up(const engine::NetworkCondition& other, engine::NetworkCondition& joined) {
  Ids lost = other.unusable_stations;
  lost.insert(lost.end(), other.silent_stations.begin(), other.silent_stations.end());
  Ids only_heard_there = joined.silent_stations;
  keep_those_in(other.unusable_stations, only_heard_there);
  keep_those_in(lost, joined.unusable_stations);
  joined.unusable_stations.insert(joined.unusable_stations.end(), only_heard_there.begin(),
                                  only_heard_there.end());
  keep_those_in(other.silent_stations, joined.silent_stations);
  keep_those_in(other.unusable_beacons, joined.unusable_beacons);
}

// The preferred centre's own faults stand. What it cannot see counts only if the other cannot
// either.
void make_up(const engine::Verdict& other, engine::Verdict& joined) {
  const Reason* theirs = other.find(Cause::kBlindArea);
  const auto ours = std::ranges::find(joined.reasons, Cause::kBlindArea, &Reason::cause);
  const bool serves = other.fitness != engine::Fitness::kUnfit ||
                      std::ranges::none_of(other.reasons, [](const Reason& reason) {
                        return reason.cause < Cause::kMostlyBlind;
                      });
  if (!serves) {
    return;
  }
  Reason blind;
  if (ours != joined.reasons.end()) {
    keep_those_in(theirs != nullptr ? theirs->ids : Ids{}, ours->ids);
    blind = *ours;
  }
  std::erase_if(joined.reasons, [&](const Reason& reason) {
    if (reason.cause == Cause::kBlindArea) {
      return blind.ids.empty();
    }
    if (reason.cause == Cause::kMostlyBlind) {
      return !engine::is_mostly_blind(blind.ids.size(), blind.of);
    }
    return engine::fitness_with(reason.cause) == engine::Fitness::kUnfit;
  });
}

void put(const Reason& reason, std::vector<Reason>& reasons) {
  std::erase_if(reasons, [&](const Reason& it) { return it.cause == reason.cause; });
  reasons.insert(std::ranges::lower_bound(reasons, reason.cause, {}, &Reason::cause), reason);
}

// Above a station that is held against each centre that sees there, the picture is blind. That
// tells an ASTERIX source whether the aircraft are withheld in its own area.
void put_disputed_areas(const Centres& centres, const Census& census, engine::Verdict& joined) {
  const auto serves = [&](CentreIndex centre, StationId id) {
    const std::optional<engine::Verdict>& verdict = centres[centre].verdict();
    const Reason* blind = verdict ? verdict->find(Cause::kBlindArea) : nullptr;
    return !centres[centre].is_gone() &&
           !std::ranges::binary_search(census.disputed_stations[centre], id) &&
           (blind == nullptr || !std::ranges::binary_search(blind->ids, id));
  };
  std::set<StationId> ids;
  for (const CentreIndex centre : {0, 1}) {
    std::ranges::copy_if(census.disputed_stations[centre], std::inserter(ids, ids.end()),
                         [&](StationId id) { return !serves(other_than(centre), id); });
  }
  if (ids.empty()) {
    return;
  }
  if (const Reason* known = joined.find(Cause::kBlindArea)) {
    ids.insert(known->ids.begin(), known->ids.end());
  }
  const auto& stations = centres[0].welcome()->network.stations;
  put({.cause = Cause::kBlindArea,
       .count = static_cast<std::uint32_t>(ids.size()),
       .of = static_cast<std::uint32_t>(std::ranges::count(stations, true, &Station::enabled)),
       .ids = {ids.begin(), ids.end()}},
      joined.reasons);
}

Duration longest_wait(engine::Airspace airspace) {
  return engine::slot_length(airspace) + engine::kOldestReport;
}

// One whose reports are believed may just have left a terminal area.
bool is_in_picture(const Track& track, SteadyTime now) {
  return track.shown && std::ranges::any_of(track.views, [&](const std::optional<View>& view) {
           return view && now - track.shown->at < longest_wait(view->ruling == Ruling::kBelieved
                                                                   ? engine::Airspace::kEnRoute
                                                                   : view->airspace);
         });
}

// An aircraft's first report may only be waiting for the other centre's.
bool is_kept_out(const View& view, SteadyTime now) {
  return view.ruling != Ruling::kBelieved &&
         (now - view.seen) + (view.state.time - view.since) > engine::kOldestReport;
}

}  // namespace

std::vector<recording::Member> centres_as_members() {
  return {{.id = 1, .name = "centre 1", .voter = true},
          {.id = 2, .name = "centre 2", .voter = true}};
}

// A centre that is wrong has Mode A/C targets that match none of the other's. So no more aircraft
// count as withheld than the picture has fewer than a centre.
Census take_census(const Tracks& tracks, const Arbiter& arbiter) {
  Census census;
  std::array<std::size_t, 2> reported{};
  std::array<std::size_t, 2> disputed{};
  for (const auto& [key, track] : tracks.all()) {
    bool is_barred = false;
    for (const CentreIndex centre : {0, 1}) {
      if (const std::optional<View>& view = track.views[centre];
          view && tracks.now() - view->seen < longest_wait(view->airspace)) {
        ++reported[centre];
        disputed[centre] += view->ruling == Ruling::kDisputed ? 1 : 0;
        is_barred = is_barred || is_kept_out(*view, tracks.now());
      }
    }
    if (is_in_picture(track, tracks.now())) {
      ++census.shown;
    } else if (is_barred) {
      ++census.withheld;
    }
  }
  census.withheld =
      std::min(census.withheld, std::max({reported[0], reported[1], census.shown}) - census.shown);
  for (const CentreIndex centre : {0, 1}) {
    census.disputed_stations[centre] = arbiter.stations_held_against(centre);
    census.is_shut_out[centre] =
        reported[centre] > 0 ? 2 * disputed[centre] > reported[centre] : arbiter.is_wrong(centre);
  }
  return census;
}

void put_status(const Centres& centres, CentreIndex preferred, const Census& census,
                engine::Publication& joined) {
  joined.condition = centres[preferred].condition();
  joined.verdict = centres[preferred].verdict();
  if (!joined.verdict) {
    return;
  }
  const auto can_serve = [&](CentreIndex centre) {
    return centres[preferred].reached() - centres[centre].reached() < 1s &&
           !centres[centre].is_mute() && !census.is_shut_out[centre];
  };
  if (const Centre& other = centres[other_than(preferred)];
      can_serve(other_than(preferred)) && other.verdict()) {
    make_up(*other.condition(), *joined.condition);
    make_up(*other.verdict(), *joined.verdict);
  }
  // As a cluster that has lost a node is degraded, so is a service that has lost a centre.
  Reason lost{Cause::kNodeDown};
  for (const CentreIndex centre : {0, 1}) {
    if (!can_serve(centre) || centres[centre].is_unfit()) {
      lost.ids.push_back(static_cast<std::uint32_t>(centre + 1));
    }
  }
  std::vector<Reason>& reasons = joined.verdict->reasons;
  for (Reason& reason : reasons) {
    if (reason.cause == Cause::kNodeDown || reason.cause == Cause::kNodeOutOfService) {
      reason.ids.clear();
    }
  }
  if (!lost.ids.empty()) {
    put(lost, reasons);
  }
  // One or two among many may be withheld by chance.
  if (const std::size_t all = census.shown + census.withheld;
      census.withheld > 2 || 10 * census.withheld > all) {
    put({.cause = census.withheld >= census.shown ? Cause::kNoReports : Cause::kAircraftUnreported,
         .count = static_cast<std::uint32_t>(census.withheld),
         .of = static_cast<std::uint32_t>(all)},
        reasons);
  }
  if (census.withheld > 0) {  // It may be all that an area has.
    put_disputed_areas(centres, census, *joined.verdict);
  }
  joined.verdict->fitness = engine::Fitness::kFit;
  for (const Reason& reason : reasons) {
    joined.verdict->fitness = std::max(joined.verdict->fitness, fitness_with(reason.cause));
  }
}

}  // namespace wam::feed::joining
