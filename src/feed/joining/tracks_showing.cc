// The part of Tracks that decides whether a track is shown, and under which name and number.
#include <algorithm>
#include <limits>

#include "feed/joining/tracks.h"
#include "radio/mode_ac.h"

namespace wam::feed::joining {
namespace {

using engine::Target;

constexpr float kPoorSigmaM = 75;  // A report may be 150 m off, whatever it states.

// Each centre counts its Mode A/C ids from 1. These stay apart in the 20 bits that SBS shows too.
constexpr std::array<std::uint32_t, 2> kFirstIds{0, 0x440000};
constexpr std::uint32_t kFirstSpareId = 0x880000;

bool is_on_display(const Track& track, WallTime now) {
  return track.shown && is_recent(track.shown->time, now);
}

// It takes more to end a target that is on display than to put off a new one.
bool may_be_one(engine::TrackState state, const engine::TrackState& theirs, bool is_new) {
  // An emergency gives way only to the same one.
  if (state.squawk && theirs.squawk != state.squawk &&
      (theirs.squawk || is_emergency(*state.squawk))) {
    return false;
  }
  state.sigma_m = std::max(state.sigma_m, kPoorSigmaM);
  return is_new ? engine::may_overlap(theirs, state) : engine::match_log_odds(theirs, state) > 0;
}

}  // namespace

// The targets on display that may be the same aircraft. A centre that lacks the stations to place
// its Mode S replies may still track its Mode A/C ones, and a pair may not have been matched yet.
std::vector<Tracks::Key> Tracks::rivals_of(const Track& track, CentreIndex centre) const {
  const View& view = *track.views[centre];
  const bool is_new = !is_on_display(track, view.state.time);
  const auto is_alike = [&](const std::optional<View>& theirs) {
    return theirs && (is_mode_ac(view.target) ? may_be_one(view.state, theirs->state, is_new)
                                              : is_mode_ac(theirs->target) &&
                                                    may_be_one(theirs->state, view.state, false));
  };
  std::vector<Key> keys = around(track.cell);
  std::erase_if(keys, [&](Key key) {
    const Track& near = memory_.tracks.at(key);
    return &near == &track || !is_on_display(near, view.state.time) ||
           are_told_apart(track, near) || std::ranges::none_of(near.views, is_alike);
  });
  return keys;
}

// A centre answers for a target that it begins beside one of its own.
bool Tracks::gives_way(Track& track, CentreIndex centre) {
  const View& view = *track.views[centre];
  const WallTime sent = view.state.time;
  const bool is_new = !is_on_display(track, sent);
  if (is_mode_ac(view.target)) {
    const auto prevails = [&](Key key) {
      const Track& rival = memory_.tracks.at(key);
      return (!is_new && was_shown_later(rival, track)) ||
             (rival.shown->centre != centre && (is_new || !is_mode_ac(rival.name)));
    };
    const bool yields = (track.ousted && is_recent(*track.ousted, sent)) ||
                        std::ranges::any_of(rivals_of(track, centre), prevails);
    if (yields) {
      end(track);
    }
    return yields;
  }
  // A rival may have begun while this report was on its way.
  const bool was_away =
      is_new || latest_[other_than(centre)] - track.shown->time > engine::ShownPlaces::kShownFor;
  bool is_overtaken = false;
  for (const Key key : was_away ? rivals_of(track, centre) : std::vector<Key>{}) {
    if (Track& rival = memory_.tracks.at(key); rival.shown->centre != centre) {
      end(rival);
      if (sent - rival.shown->time < std::chrono::abs(skew_.second_ahead_by()) + skew_.error()) {
        rival.ousted = sent;
        is_overtaken = true;
      }
    }
  }
  return is_overtaken;
}

void Tracks::show(Track& track, CentreIndex centre, engine::Report& report) {
  name(track, centre, report);
  if (track.number == 0) {
    number(track, centre, report.track);
  }
  numbers_.hold(track.number);
  lapsed_.erase(track.number);
  track.shown = {static_cast<std::uint8_t>(centre), report.time, memory_.now, report.stations,
                 track.number};
  track.views[centre]->shown = track.views[centre]->state;
  report.target = track.name;
  report.track = track.number;
}

// A twin takes the plain address once no other aircraft has it.
void Tracks::name(Track& track, CentreIndex centre, const engine::Report& report) {
  if (track.shown && track.name.twin != 0 && report.target.twin == 0 && !report.shared_address &&
      memory_.names.is_free(report.target)) {
    end(track);
    memory_.names.release(track.name, memory_.now);
    track.shown.reset();
  }
  if (!track.shown) {
    track.name = free_name(report.target, centre);
    memory_.names.held.insert(track.name);
  }
}

void Tracks::number(Track& track, CentreIndex centre, std::uint32_t own) {
  // One centre may have ended it just before the other was heard again.
  const bool resumes = track.shown && memory_.now - track.shown->at < kOnDisplayFor;
  track.number = resumes ? track.shown->number : numbers_.choose(own, centre == memory_.preferred);
  if (const auto bearer = lapsed_.find(track.number); bearer != lapsed_.end()) {
    memory_.tracks.at(bearer->second).number = 0;  // An end would be taken for the new track's.
  }
  new_numbers_.insert(track.number);
}

Target Tracks::free_name(Target own, CentreIndex centre) {
  if (is_mode_ac(own)) {
    own.id += kFirstIds[centre];
    while (!memory_.names.is_free(own)) {
      own.id = kFirstSpareId + ++memory_.spare_ids;
    }
  } else {
    while (!memory_.names.is_free(own) && own.twin < std::numeric_limits<std::uint8_t>::max()) {
      ++own.twin;
    }
  }
  return own;
}

}  // namespace wam::feed::joining
