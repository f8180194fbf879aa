// The part of ClockRegion that watches for clocks that step or stray, alone or together.
#include <algorithm>
#include <cmath>

#include "engine/calibration/sources/clock_region.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
using Spread = JointFilter::Spread;

// The mean of eight misfits is this far from zero by chance once in a hundred million.
constexpr float kLeanGain = 1.0F / 8;
constexpr float kMostLean = 1.5;
constexpr float kMostScatter = 4;
constexpr float kNoiseMemory = 500;
constexpr double kLeastNoiseNs = 15;
constexpr double kMostNoiseNs = 300;

// A clock is lost when more than one of its replies in five is wild, for long enough.
constexpr float kMostStrikes = 3;
constexpr std::ptrdiff_t kStraysForAnUpheaval = 2;
constexpr std::ptrdiff_t kUpsetsForAnUpheaval = 3;
constexpr Duration kTogether = 2s;
// Where clocks are held, aircraft are too few to show them all up at once.
constexpr Duration kHeldTogether = 10s;
// And a slow drag may show only once more, when it ends.
constexpr Duration kSlowDragTogether = 30s;
// A station or an aircraft counts for two at most, so no one of them is enough.
constexpr int kMostJoltsOfOne = 2;
constexpr int kJoltsForAnUpheaval = 3;
// For each such share of the replies that echoes spoil, it takes one more.
constexpr float kMisfitShareForAJolt = 0.06F;

// By then no beacon's measurement from before a step is in use.
constexpr Duration kStepLingersFor = 3s;
constexpr Duration kStepShowsIn = 500ms;
constexpr Duration kBacklogFrom = 300ms;
constexpr Duration kRoughFor = 10s;
constexpr float kUnrestGain = 0.2F;
constexpr double kUnrestOfEchoes = 2;

}  // namespace

// A sound clock is not blamed on the word of clocks that are not tied to it.
void ClockRegion::strike(std::size_t member, std::span<const Stamp> among, Address aircraft,
                         float weight) {
  ClockMember& own = belief_.members[member];
  const auto peers = std::ranges::count(
      among, own.piece, [&](const Stamp& stamp) { return members()[stamp.station].piece; });
  if (own.piece && 3 * peers < 2 * std::ssize(among)) {
    return;
  }
  own.misfits = std::min<std::uint8_t>(own.misfits + 1, ClockMember::kMisfitsToStop);
  if (std::exchange(own.struck_by, aircraft) == aircraft) {
    return;
  }
  own.strikes += weight;
  if (own.strikes < kMostStrikes) {
    return;
  }
  upset(member, kJustFound);
}

// Clocks that step or are dragged together bear each other out. So when several that had long been
// sound are contradicted at once, all are measured anew. Their misfits say nothing of the size,
// since the places of a few aircraft take up most of it.
void ClockRegion::upset(std::size_t member, const Spread& by) {
  const WallTime now = stepped_at_;
  ClockMember& own = belief_.members[member];
  if (now - std::exchange(own.upset_at, now) > kLongSound) {
    own.upset_since = now;
    own.strayed_at = now - own.borne_out_at < kLongSound ? now : own.strayed_at;
  }
  own.distrusted_until = now + kDistrustFor;
  const Duration together = std::exchange(own.is_held, false) ? kHeldTogether : kTogether;
  belief_.loosen(member, by);
  // A site that moves, or gains an echo, looks at first like a clock that has stepped.
  own.is_acquitted = false;
  if (own.strayed_at == now) {
    belief_.faults.reopen();
  }
  const auto count_within = [&](Duration time, WallTime ClockMember::*event) {
    return std::ranges::count_if(
        members(), [&](WallTime at) { return at > std::max(upheaval_at_, now - time); }, event);
  };
  const bool follows_a_drift = own.strayed_at == now && has_thin_sky() &&
                               count_within(kSlowDragTogether, &ClockMember::drifted_at) > 0;
  if (follows_a_drift || count_within(together, &ClockMember::strayed_at) >= kStraysForAnUpheaval ||
      count_within(kTogether, &ClockMember::upset_at) >= kUpsetsForAnUpheaval) {
    measure_all_anew();
  }
}

// A common step is one fault, but each reply blames it on other stations. So the evidence for it is
// summed over the region. An echo drops out of the sum at the station's next reply.
void ClockRegion::note_jolts(std::span<const Stamp> stamps, const Trial& trial, Address aircraft) {
  const WallTime now = stepped_at_;
  auto& times = jolters_[aircraft];
  if (now - times.front() > kJoltCountsFor) {
    std::shift_right(times.begin(), times.end(), 1);
    times.front() = now;
  }
  // It has done so again and again while the clocks stayed sound, so a second jolt adds nothing.
  const bool has_a_habit = times.back() > std::max(upheaval_at_, now - kHabitLasts);
  for (std::size_t row = 0; row < stamps.size(); ++row) {
    ClockMember& own = belief_.members[stamps[row].station];
    if (trial.jolted[row] && own.piece && own.source == ClockSource::kGnss &&
        now - own.borne_out_at < kLongSound && now - own.upset_at > kLongSound) {
      own.jolts = !has_a_habit && own.jolts > 0 &&
                          own.jolted_at > std::max(upheaval_at_, now - kJoltCountsFor)
                      ? kMostJoltsOfOne
                      : 1;
      own.jolted_at = now;
      own.jolted_by = aircraft;
    }
  }
  count_jolts();
}

// An altitude that has only just become false is as likely to be clocks that have.
void ClockRegion::note_no_place(std::span<const Stamp> stamps, NoTrial reason, Address aircraft,
                                WallTime came) {
  if (reason == NoTrial::kFalseAltitude) {
    false_altitudes_[aircraft] = came;
  }
  Seen& seen = aircraft_[aircraft];
  const bool has_just_fitted = came - seen.fitted_at < kTogether;
  if (reason == NoTrial::kSaysNothing || (reason == NoTrial::kFalseAltitude && !has_just_fitted)) {
    return;
  }
  if (has_just_fitted) {
    note_unrest(square(kMostFittingSigmas));
  }
  const auto in_use_on_gnss = [&](const Stamp& stamp) {
    const ClockMember& member = members()[stamp.station];
    return member.piece && member.source == ClockSource::kGnss;
  };
  if (has_just_fitted &&
      3 * std::ranges::count_if(stamps, in_use_on_gnss) >= 2 * std::ssize(stamps)) {
    misfit_share_ += (1 - misfit_share_) / kMisfitMemory;
    seen.misfits = std::min<std::uint8_t>(seen.misfits + 1, kMostJoltsOfOne + 1);
    count_jolts();
  }
  ++failures_;
  for (const Stamp& stamp : stamps) {
    strike(stamp.station, stamps, aircraft, members()[stamp.station].piece ? 0.5F : 0);
  }
}

void ClockRegion::note_unrest(double mean_square) {
  unrest_ += kUnrestGain *
             (static_cast<float>(std::min(mean_square, square(kMostFittingSigmas))) - unrest_);
}

void ClockRegion::count_jolts() {
  const WallTime since = std::max(upheaval_at_, stepped_at_ - kJoltCountsFor);
  int jolts = 0;
  for (const auto& [address, seen] : aircraft_) {
    jolts += std::max(seen.misfits - 1, 0);  // The first is usually an echo.
  }
  for (const ClockMember& each : members()) {
    jolts += std::max(each.drifted_at > since ? kMostJoltsOfOne : 0,
                      each.jolted_at > since ? int{each.jolts} : 0);
  }
  if (jolts >= kJoltsForAnUpheaval + static_cast<int>(misfit_share_ / kMisfitShareForAJolt)) {
    measure_all_anew();
  }
}

bool ClockRegion::is_recovering() const { return stepped_at_ - upheaval_at_ < kRoughFor; }

// The first replies after an upheaval are placed by clocks that are far off. And clocks that follow
// a few aircraft take on the errors that those repeat. Misfits show only the smaller part of an
// error.
double ClockRegion::roughness() const {
  const auto in_use = std::ranges::count_if(
      members(), [](const ClockMember& each) { return each.piece.has_value(); });
  const bool is_held = 2 * std::ranges::count_if(members(), &ClockMember::is_held) > in_use;
  const double by_few =
      is_held ? 1 : kAircraftToFollowBy / std::max(static_cast<double>(aircraft_.size()), 1.0);
  return std::max<double>(by_few, is_recovering() ? 2 : 1) *
         square(std::max(unrest_ / kUnrestOfEchoes, 1.0));
}

// A receiver that steps keeps its rate. One that runs away is seldom the only one.
bool ClockRegion::has_a_runaway() const {
  constexpr double kSigmas = 4.5;
  const auto held = std::ranges::find_if(members(), &ClockMember::is_held);
  return held != members().end() && std::ranges::any_of(members(), [&](const ClockMember& each) {
           return each.piece && !each.is_held && each.source == ClockSource::kGnss &&
                  (each.trusts_gnss(stepped_at_) ||
                   each.strayed_at > std::max(upheaval_at_, stepped_at_ - kHeldTogether)) &&
                  square((each.map.value().rate - held->map.value().rate) * 1e9) >
                      square(kSigmas) * each.rate_ns2_per_s2;
         });
}

// After a stop, no track has a course to show a step by.
bool ClockRegion::may_have_stepped(std::size_t member) const {
  return has_stopped(stepped_at_) || stepped_at_ - resumed_at_ < kStepShowsIn ||
         (stepped_at_ - upheaval_at_ < kStepLingersFor && !members()[member].piece);
}

// A step and a drag look alike at first, and neither shows which clocks it has taken. But those
// that are known to be astray are bound to come back. If others have moved too, a crowd of aircraft
// shows that in a moment, and then blames none of the first.
void ClockRegion::measure_all_anew() {
  const WallTime since = std::max(upheaval_at_, stepped_at_ - kJoltCountsFor);
  const bool only_the_strays =
      is_crowded() && std::ranges::any_of(members(), [&](const ClockMember& each) {
        return each.is_astray && std::max(each.jolted_at, each.upset_at) > since;
      });
  upheaval_at_ = stepped_at_;
  for (auto& [address, seen] : aircraft_) {
    seen.counted_at = {};
    seen.misfits = 0;
  }
  for (std::size_t each = 0; each < members().size(); ++each) {
    ClockMember& member = belief_.members[each];
    if (std::exchange(member.is_held, false) || member.is_astray || !only_the_strays) {
      belief_.loosen(each, kAnyAttack);
      member.is_acquitted = false;
    }
  }
  belief_.faults.reopen();
  // The weather has taken up some of what was wrong, and would hand it back to the clocks.
  if (has_thin_sky()) {
    belief_.filter.loosen_weather(1);
  }
}

// The filter soon takes up the mean of a clock's error. What is left then is a pattern that nearly
// fits every reply, and shows only as more scatter than the station has had before.
void ClockRegion::watch(std::size_t member, const Innovation& innovation, int row) {
  ClockMember& own = belief_.members[member];
  const double sigmas = std::clamp(innovation.sigmas(row), -kMostCountedSigmas, kMostCountedSigmas);
  const double own_share = std::min(own.noise_ns2 / innovation.variance(row), 1.0);
  own.noise_count = std::min(own.noise_count + static_cast<float>(own_share), kNoiseMemory);
  const double gain = own_share / own.noise_count;
  own.noise_ns2 = static_cast<float>(std::clamp(own.noise_ns2 * (1 + gain * (square(sigmas) - 1)),
                                                square(kLeastNoiseNs), square(kMostNoiseNs)));
  own.lean += kLeanGain * (static_cast<float>(sigmas) - own.lean);
  own.scatter +=
      kLeanGain *
      (static_cast<float>(std::min(square(sigmas), square(kMostFittingSigmas))) - own.scatter);
  if (std::abs(own.lean) > kMostLean || own.scatter > kMostScatter) {
    const double off_ns2 =
        std::clamp(square(2 * innovation.misfit(row)), square(300), kJustFound.offset_ns2);
    upset(member, {off_ns2, off_ns2});
    own.drifted_at = own.source == ClockSource::kGnss ? own.strayed_at : WallTime{};
  }
}

void ClockRegion::note_prompt_reply(WallTime came) {
  resumed_at_ = has_stopped(came) ? came : resumed_at_;
  // A backlog may mix replies from before and after a step, which the filter would take for a rate.
  if (came - resumed_at_ < kStepShowsIn && -behind_ > kBacklogFrom && upheaval_at_ < resumed_at_ &&
      std::ranges::count(members(), ClockSource::kGnss, &ClockMember::source) > 1) {
    measure_all_anew();
  }
  prompt_at_ = came;
  was_busy_ = !has_thin_sky();
}

// Under a thin sky, gaps are usual.
bool ClockRegion::has_stopped(WallTime now) const {
  return was_busy_ && now - prompt_at_ > kMaxCalibrationAge;
}

}  // namespace wam::engine
