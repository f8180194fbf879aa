// The part of a tracker's step that decides what may be reported, and under which id.
#include <algorithm>

#include "engine/mode_ac/tracking/correlation.h"
#include "engine/mode_ac/tracking/tracker_step.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// A vague track can take one aircraft's reply, and be moved to another's by the next.
bool has_left(const Track& track, const Report& report) {
  const Ecef place =
      StraightFlight::of(track.time(), track.motion().predict(track.time())).at(report.time);
  const Ecef reported =
      to_ecef({1e-6 * report.lat_e6, 1e-6 * report.lon_e6, vertical_at(place).height_m});
  return level_offset_m(place, reported).norm() > kOneTargetM;
}

// So rough a course is just a line through two places. Where replies go ungrouped, those may be of
// two aircraft, and the track has yet to settle on one (journal/odd-misses.md).
bool may_be_between_two(const Track& track, const Report& report) {
  constexpr double kRoughMPerS = 24;
  constexpr double kCompanyPerS = Clutter::kThickPerS / 8;
  const Kinematics::Square& covariance = track.motion().overall().covariance;
  return covariance(3, 3) + covariance(4, 4) > maths::square(kRoughMPerS) &&
         track.clutter_per_s() > kCompanyPerS && !is_emergency(report.squawk.value_or(0));
}

}  // namespace

bool ModeAcTracker::Step::look_alike(const CodeFilter& a, const CodeFilter& b) {
  const auto agree = [](std::optional<Code> one, std::optional<Code> other) {
    return !one || !other || one == other;
  };
  return agree(a.likeliest_squawk(), b.likeliest_squawk()) &&
         agree(a.likeliest_altitude(), b.likeliest_altitude());
}

void ModeAcTracker::Step::watch(Track& track, bool is_sure) {
  const Forecast place = track.motion().predict(track.time());
  track.correlation().lookalikes.on_reply(track.time(), place);
  if (is_sure) {
    track.correlation().swaps.on_sure_reply(track.time(), place);
  }
}

void ModeAcTracker::Step::tell_lookalikes(const Plot& plot, const Offer& offer) {
  if (!plot.firm() || (offer.sender && offer.sender->kind != Contender::Kind::kTrack)) {
    return;
  }
  const Track* sender = offer.sender ? &table_.tracks()[offer.sender->row] : nullptr;
  table_.tracks_near(ground_below(plot.position()), [&](const Track& track, std::uint32_t row) {
    if (sender != nullptr && !look_alike(sender->codes(), track.codes())) {
      table_.tracks()[row].correlation().lookalikes.on_unlike_reply(sender->time(),
                                                                    sender->motion().position());
    } else if (level_distance_m2(track.motion().position(), plot.position()) >
               maths::square(kOnCourseM)) {
      // Even its sender, which is given a close neighbour's plots too, and keeps its place.
      tell_lookalike(plot, table_.tracks()[row]);
    }
  });
}

// A plot's own place may be that of a wrong height.
void ModeAcTracker::Step::tell_lookalike(const Plot& plot, Track& track) const {
  constexpr double kSameLevelM = 60;

  if (!plot.firm() || (plot.code != track.codes().likeliest_squawk() &&
                       plot.code != track.codes().likeliest_altitude())) {
    return;
  }
  const Height level{vertical_at(track.motion().position()).height_m, kSameLevelM};
  if (const auto fix = solve_group(group_of(plot, context_), context_.to_network(plot.time),
                                   plot.position(), level, context_)) {
    track.correlation().lookalikes.on_other_reply(plot.time, fix->position_ecef_m);
  }
}

void ModeAcTracker::Step::report(std::uint32_t row) {
  Track& track = table_.tracks()[row];
  std::optional<Draft> draft = track.take_draft();
  bool in_doubt = draft && may_have_crossed(track);
  const bool confirmed = track.score().at(track.time()) >= TrackScore::kConfirming;
  if (track.dropped() || (confirmed && !draft)) {
    return;
  }
  const Target before_merging = track.target();
  const Identity identity = correlate(row, draft.has_value(), table_, context_);
  if (!track.dropped() && track.target() != before_merging) {
    watch(track, draft.has_value());
    in_doubt = draft && may_have_crossed(track);
  }
  const Correlation& correlation = track.correlation();
  if (correlation.mode_s && correlation.sure && track.was_reported()) {
    yield_.ended.push_back(track.target());  // Or displays would coast it beside the address.
    track.on_ended();
  }
  if (!draft) {
    ++refusals_[Refusal::kUnconfirmed];
  } else if (correlation.mode_s && correlation.sure && !track.dropped()) {
    offer_to_gaps(*table_.find(*correlation.mode_s), std::move(draft->report),
                  track.clutter_per_s());
  } else if (identity != Identity::kOwn || has_left(track, draft->report) ||
             may_be_between_two(track, draft->report)) {
    ++refusals_[Refusal::kAmbiguous];
  } else if (in_doubt && !is_emergency(draft->report.squawk.value_or(0))) {
    draft->report.target = track.target();
    tracker_.held_.push_back({std::move(*draft), ground_below(track.motion().position())});
  } else {
    hand_over(track, std::move(*draft));
  }
}

void ModeAcTracker::Step::hand_over(Track& track, Draft draft) {
  if (!track.due(draft.report.time)) {
    return;
  }
  if (!track.was_reported() && track.is_hidden()) {
    tracker_.initiator_.on_new_aircraft();
  }
  draft.report.target = track.target();
  draft.needs_new_id = track.correlation().lost_its_id;
  draft.has_lookalike = track.correlation().lookalikes.may_be_confused();
  draft.evident_since = track.is_evident() ? std::optional(track.began()) : std::nullopt;
  track.on_reported(draft.report.time, context_);
  yield_.drafts.push_back(std::move(draft));
}

bool ModeAcTracker::Step::may_have_crossed(Track& track) {
  Correlation& known = track.correlation();
  if (!track.was_reported()) {
    known.lookalikes.forgive();
    if (track.is_evident()) {
      known.lookalikes.begin_on_course();
    }
  }
  const CrossingDoubt verdict =
      std::max(known.swaps.judge(track, table_), known.lookalikes.judge(tracker_.searched_until_));
  if (verdict == CrossingDoubt::kUnresolved) {
    yield_.ended.push_back(track.target());
    track.on_ended();
    track.set_id(next_id_++);
    track.correlation().lost_its_id = true;
  }
  return verdict != CrossingDoubt::kNone;
}

// False if it must wait on.
bool ModeAcTracker::Step::settle(const Held& held) {
  const Duration age = context_.tick().time - held.draft.report.time;
  bool fresh = false;
  bool cleared = false;
  table_.tracks_near(held.ground_m, [&](const Track& track, std::uint32_t row) {
    if (track.target() != held.draft.report.target || !track.is_fresh(age, context_)) {
      return;
    }
    fresh = true;
    if (!may_have_crossed(table_.tracks()[row])) {
      hand_over(table_.tracks()[row], held.draft);
      cleared = true;
    }
  });
  if (!fresh) {
    ++refusals_[Refusal::kAmbiguous];
  }
  return cleared || !fresh;
}

}  // namespace wam::engine
