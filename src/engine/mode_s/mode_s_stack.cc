#include "engine/mode_s/mode_s_stack.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/mode_s/mode_s_solving.h"
#include "radio/mode_s.h"

namespace wam::engine {
namespace {

// However far apart the levels, noise favours the wrong one by this only at four deviations.
constexpr double kTellingChiSquare = 16;
constexpr Duration kSquawkCeasedAfter = 2s;

}  // namespace

void ModeSStack::try_on(const ModeSTrack& track, Witnesses witnesses) {
  const auto result = solve_on_track(track, frame_, heard_, witnesses);
  const Fix* fix = std::get_if<Fix>(&result);
  if (fix != nullptr && track.miss({frame_, witnesses, *fix, witnesses.sent(*fix)}) < 1) {
    has_two_levels_ |= std::ranges::any_of(
        members_, [&](const Member& other) { return track.is_at_another_level(*other.track); });
    members_.push_back({&track, *fix});
  }
}

const ModeSTrack* ModeSStack::owner() const {
  if (!has_two_levels_) {
    return members_.size() == 1 ? members_.front().track : nullptr;
  }
  if (const std::optional<PressureAltitude> claim = mode_s_altitude(frame_)) {
    return owner_by_altitude(claim->ft * kMetresPerFoot);
  }
  const ModeSTrack* const timed = owner_by_timing();
  const std::optional<Code> code = mode_s_squawk(frame_);
  return timed == nullptr && code ? owner_by_squawk(*code) : timed;
}

const ModeSTrack* ModeSStack::owner_by_altitude(double altitude_m) const {
  return std::ranges::min_element(members_, {},
                                  [&](const Member& one) {
                                    const auto level =
                                        one.track->heights().believed(heard_).altitude(heard_);
                                    return level ? std::abs(level->value_m - altitude_m) : HUGE_VAL;
                                  })
      ->track;
}

// A wrong height strains the fit, or leaves out the stations that show it.
const ModeSTrack* ModeSStack::owner_by_timing() const {
  const Member& best = *std::ranges::min_element(members_, {}, [](const Member& one) {
    return std::pair(one.fix.left_out, one.fix.chi_square);
  });
  const auto is_ruled_out = [&](const Member& one) {
    return one.fix.left_out > 0 || one.fix.chi_square > best.fix.chi_square + kTellingChiSquare;
  };
  return !is_strained(best.fix) &&
                 std::ranges::count_if(members_, is_ruled_out) + 1 == std::ssize(members_)
             ? best.track
             : nullptr;
}

// A squawk tells only if the others are known to have another. A new one is whose old one has been
// outdated by an alert, or has ceased while another's went on.
const ModeSTrack* ModeSStack::owner_by_squawk(Code code) const {
  const auto squawk = [&](const Member& one) { return one.track->claims().squawk(heard_); };
  const auto may_send = [&](const Member& one) { return squawk(one).value_or(code) == code; };
  if (const auto count = std::ranges::count_if(members_, may_send); count > 0) {
    return count == 1 ? std::ranges::find_if(members_, may_send)->track : nullptr;
  }
  const auto heard = [](const Member& one) { return one.track->claims().squawk_time(); };
  const auto [stalest, latest] = std::ranges::minmax_element(members_, {}, heard);
  return heard(*latest) - heard(*stalest) > kSquawkCeasedAfter &&
                 std::ranges::count(members_, squawk(*stalest), squawk) == 1
             ? stalest->track
             : nullptr;
}

}  // namespace wam::engine
