// What a track learns of its codes and its altitude from a reply.
#include <algorithm>
#include <bit>
#include <cmath>

#include "base/contains.h"
#include "engine/mode_ac/tracking/lone_parts.h"
#include "engine/mode_ac/tracking/scene.h"
#include "engine/mode_ac/tracking/track.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

bool may_be_garbled(Code heard, const OwnCodes& own) {
  return (own.squawk && holds(heard, *own.squawk)) || (own.altitude && holds(heard, *own.altitude));
}

// A legal altitude may be the next step of a climb.
bool is_unexpected(const CodeReading& reading, const OwnCodes& own) {
  return reading.code != own.squawk && reading.code != own.altitude &&
         (reading.timing == TimingSays::kNoAltitude || !gillham_altitude_ft(reading.code));
}

}  // namespace

// Garbling only adds pulses, so stations that agree on fewer tell more than those that a search
// took.
void Track::on_repeat(const CodeReading& reading) {
  const OwnCodes own = own_codes();
  if (reading.intact > kFewestArrivals && !is_own(reading.code, own) &&
      (is_part_of(own.squawk.value_or(0), reading.code) ||
       is_part_of(own.altitude.value_or(0), reading.code))) {
    codes_.update(reading, time());
    corroboration_.note(reading, time(), true, own);
  }
}

// Clutter gives parts of a code by chance, and mixes strangers' receptions into a fix.
void Track::look_for_wingman(const Detection& detection, const Group& group,
                             const CodeReading& reading, const std::optional<Fix>& fix,
                             const Scene& scene) {
  if (clutter_.per_s >= Clutter::kThickPerS) {
    return;
  }
  if (!reading.legible()) {
    for (const Leftover& one : detection.group(detection.all_grouped())) {
      on_aside({one.code, 1}, time());
    }
    return;
  }
  // Later, either of two merged aircraft has had time to answer alone, and single parts are more
  // likely a faint reply's.
  constexpr Duration kNewCodesLast = 12s;
  const bool is_new = time() - std::max(began_, squawk_since_) < kNewCodesLast;
  const LoneParts parts =
      is_new || scene.pool.has_pair_from(detection.sent)
          ? lone_parts(detection, reading.code, rates_, scene.pool, scene.context)
          : LoneParts{};
  for (const Aside& part : parts) {
    if (is_new || part.stations > 1) {
      on_aside(part, time());
    }
  }
  if (fix && detection.plot != nullptr) {
    corroboration_.note_fit(fix->chi_square, fix->spare, time());
    if (is_discrete(codes_.likeliest_squawk().value_or(reading.code)) &&
        standing_misfit_.on_fix(group, detection.sent, *fix, scene.context)) {
      corroboration_.note_misfit(time());
    }
  }
}

// A search for a squawk passes over the receptions that lack a pulse of it, which are the telling
// ones.
void Track::count_pulses(const Detection& detection, const Group& group, const Scene& scene) {
  const std::optional<Code> squawk = codes_.likeliest_squawk();
  if (!squawk) {
    return;
  }
  boost::container::static_vector<Code, kMostHearings + DetectionRates::kMost> heard;
  std::ranges::transform(group, std::back_inserter(heard), &Leftover::code);
  if (is_discrete(*squawk) && clutter_.per_s >= Clutter::kThickPerS) {
    for (const Aside& part : lone_parts(detection, *squawk, rates_, scene.pool, scene.context)) {
      if (std::has_single_bit<Code>(part.code ^ *squawk) && !contains(heard, part.code)) {
        heard.push_back(part.code);
      }
    }
  }
  corroboration_.note_pulses({heard.data(), heard.size()}, time(), own_codes());
}

// A code that it is not known to send may be garbled by a neighbour that nobody tracks, or be a
// stranger's. But a new squawk reads the same, and must not be its own evidence of those. So a run
// of one such code counts only once another has ended it, except a stranger's in a crowd.
void Track::note_garbling(CodeReading& reading) {
  constexpr int kLongestRun = 20;

  const OwnCodes own = own_codes();
  const bool unexpected = is_unexpected(reading, own);
  const bool held = may_be_garbled(reading.code, own);
  const bool counts =
      unexpected && (held ? reading.variants == 1 : own.squawk && reading.legible());
  const bool at_once = counts && !held && !is_emergency(reading.code) &&
                       std::max(reading.garbling_chance, garbled_share_) > kUsualGarbling;
  if (unexpected || reading.code == own.squawk) {
    for (; run_ > 0 && reading.code != run_code_; --run_) {
      count_in(may_be_garbled(run_code_, own) ? garbled_share_ : strange_share_, true);
    }
    run_code_ = reading.code;
    run_ = unexpected ? run_ : 0;
  }
  run_ += counts && !at_once && run_ < kLongestRun ? 1 : 0;
  count_in(garbled_share_, reading.variants > 1);
  count_in(strange_share_, at_once);
  if (reading.variants == 1) {
    reading.garbling_chance =
        std::max(reading.garbling_chance, std::min(garbled_share_, kMostGarbling));
  }
}

void Track::learn_codes(const CodeReading& reading, const std::optional<Fix>& fix,
                        const Assignment& reply, Height offset) {
  constexpr double kLeastTimedSigmaM = 60;

  // Amid clutter a group may be mixed, and wrong in height by so many times the offset's error.
  const double mixing = std::min<double>(reply.detection->clutter.per_s / Clutter::kThickPerS, 1.5);
  if (fix) {
    timed_heights_.on_fix(time(), *fix, offset, mixing);
    count_in(level_m_, fix->level_m);
    level_m_ = std::max(level_m_, static_cast<float>(fix->level_m));
  }
  if (const std::optional<Height> timed = timed_heights_.height(time(), offset)) {
    codes_.set_timed_altitude(
        {timed->value_m - offset.value_m,
         maths::hypot(timed->sigma_m, std::max(offset.sigma_m, kLeastTimedSigmaM))});
  }
  const std::optional<Code> last_squawk = codes_.likeliest_squawk();
  codes_.update(reading, time(), 1 / (1 + maths::exp(reply.gain - kSureGain)));
  const bool is_suspect = reply.detection->clutter.per_s > kFillingPerS || reading.variants > 1 ||
                          2 * garbled_share_ > 1;
  corroboration_.note(reading, time(), reading.intact > kFewestArrivals || !is_suspect,
                      own_codes());
  squawk_since_ = codes_.likeliest_squawk() == last_squawk ? squawk_since_ : time();
  if (const auto squawk = codes_.squawk(); squawk && squawk->heard.time == time()) {
    ident_at_ = reading.ident ? time() : WallTime{};
  }
  learn_altitude(reading, offset);
  if (fix && heights_.last_altitude().ns != 0) {
    heights_.on_fix(time(), *fix, offset, mixing);
  }
}

void Track::learn_altitude(const CodeReading& reading, Height offset) {
  const auto altitude = codes_.altitude();
  if (!altitude || altitude->probability < 1 - kBelieved) {
    heights_ = {};
    codes_.set_climb(0);
  } else if (altitude->probability > kBelieved && altitude->heard.time > heights_.last_altitude()) {
    const std::int32_t feet = *gillham_altitude_ft(altitude->heard.code);
    const std::optional<std::int32_t> last_ft = altitude_bounds_.last_read_ft();
    const double seconds = to_seconds(altitude->heard.time - heights_.last_altitude());
    if (last_ft && is_leap(*last_ft, feet, seconds)) {
      heights_ = {};
    }
    if (altitude->heard.code != reading.code) {
      altitude_bounds_.hear({.code = altitude->heard.code}, altitude->heard.time,
                            steepest_ft_per_s());
    }
    if (altitude->probability > kStated && !codes_.may_be_swapped()) {
      altitude_watch_.hear(altitude->heard.time, feet);
    }
    heights_.on_altitude(altitude->heard.time, feet);
    codes_.set_climb(heights_.climb_m_per_s().value_or(0) / kMetresPerFoot);
    if (const std::optional<Height> known = heights_.hint(time(), offset)) {
      motion_.on_altitude(*known);
      altitude_watch_.follow(
          time(),
          {vertical_at(motion_.position()).height_m, std::sqrt(motion_.overall().covariance(2, 2))},
          heights_.altitude(time()).value());
    }
  }
  if (altitude && altitude->probability > kBelieved && altitude->heard.code == reading.code) {
    altitude_bounds_.hear(reading, time(), steepest_ft_per_s());
  }
}

// Since its altitude was last read, the aircraft may have levelled off, or begun to climb or
// descend.
double Track::steepest_ft_per_s() const {
  constexpr double kSteepSlope = 0.1;
  constexpr double kHoveringClimbMPerS = 7.5;
  constexpr double kSteepening = 1.5;

  const double usual =
      std::max(kHoveringClimbMPerS, kSteepSlope * motion_.overall().mean.segment<2>(3).norm());
  return std::max(usual, kSteepening * std::abs(heights_.climb_m_per_s().value_or(usual))) /
         kMetresPerFoot;
}

}  // namespace wam::engine
