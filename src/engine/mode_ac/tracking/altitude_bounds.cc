#include "engine/mode_ac/tracking/altitude_bounds.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

namespace wam::engine {
namespace {

// Two stations that stand together often gain the same pulses (journal/codes-by-pulses.md).
constexpr int kTellingReceptions = 3;

}  // namespace

bool is_sum_of_levels(Code code, Code altitude) {
  const std::optional<std::int32_t> feet = gillham_altitude_ft(altitude);
  return feet && std::ranges::any_of(std::array{-4, -3, -2, 2, 3, 4}, [&](int steps) {
           return code == (altitude | gillham_code(*feet + steps * gillham::kStepFt).value_or(0));
         });
}

// A filter's rate is unknown in just the steepest climbs.
void AltitudeBounds::note_climb(std::int32_t read_ft, WallTime time) {
  constexpr Duration kSpan = 2s;
  if (time - since_ >= kSpan) {
    seen_ft_per_s_ = static_cast<float>(std::abs(read_ft - std::exchange(since_ft_, read_ft)) /
                                        to_seconds(time - std::exchange(since_, time)));
  }
}

// A wingman that nobody tracks adds its pulses at every station, for as long as it stays. So a code
// that skips a step, and only gains pulses, does not show that the aircraft has left its level. No
// cruising level is such a sum.
void AltitudeBounds::allow_for_wingman(bool is_clean) {
  const std::int32_t read_ft = last_read_ft().value_or(0);
  const std::int32_t clean_ft = gillham_altitude_ft(clean_).value_or(read_ft);
  if (std::abs(read_ft - clean_ft) > gillham::kStepFt && is_sum_of_levels(code_, clean_)) {
    lowest_ft_ = std::min(lowest_ft_, clean_ft);
    highest_ft_ = std::max(highest_ft_, clean_ft);
  } else if (is_clean) {
    clean_ = code_;
  } else if (!holds(code_, clean_)) {
    clean_ = 0;
  }
}

void AltitudeBounds::hear(const CodeReading& reading, WallTime time, double ft_per_s) {
  // The code filter and the timing tell levels apart that are farther, unless the readings have led
  // away from them step by step: with a pulse that garbling adds, a descent reads as a climb.
  constexpr std::int32_t kReachFt = 5 * gillham::kStepFt;

  const std::int32_t read_ft = gillham_altitude_ft(reading.code).value_or(0);
  const double moved_ft = gillham::kStepFt + ft_per_s * to_seconds(time - time_);
  const auto is_in_reach = [=, lowest_ft = lowest_ft_, highest_ft = highest_ft_](double feet) {
    return feet >= lowest_ft - moved_ft && feet <= highest_ft + moved_ft;
  };
  const int receptions =
      (reading.code == code_ ? receptions_ : 0) + (reading.legible() ? reading.intact : 0);
  receptions_ = static_cast<std::uint8_t>(std::min(receptions, kTellingReceptions));
  const std::optional<std::int32_t> last_ft = last_read_ft();
  const bool leaps = !last_ft || std::abs(read_ft - *last_ft) > kReachFt + moved_ft;
  support_ = static_cast<std::uint8_t>(
      std::min((leaps ? 0 : support_) + reading.intact, kTellingReceptions));
  const std::int32_t from_ft = std::min(read_ft, leaps ? read_ft : lowest_ft_) - kReachFt;
  const std::int32_t to_ft = std::max(read_ft, leaps ? read_ft : highest_ft_) + kReachFt;
  since_ = leaps ? WallTime{} : since_;
  note_climb(read_ft, time);
  time_ = time;
  const Code last = std::exchange(code_, reading.code);
  lowest_ft_ = highest_ft_ = read_ft;
  // What garbled most of the receptions may have added a pulse to all of them, pass after pass.
  const bool may_feign_step = reading.variants - 1 > reading.intact && clean_ != 0 &&
                              code_ != clean_ && holds(code_, clean_);
  const bool is_clean = reading.legible() && receptions >= kTellingReceptions && !may_feign_step;
  allow_for_wingman(is_clean);
  if (is_clean && reading.overlaps.empty()) {
    return;
  }
  // One stranger's reception among them takes a pulse away, and so may feign a step or hide one.
  const auto may_have_sent = [&](Code sent) {
    return is_clean
               ? reading.overlap_chance(sent, Mode::kC) > 0
               : holds(code_ | reading.all_but_one, sent) || (sent == last && !reading.legible());
  };
  for (std::int32_t feet = from_ft; feet <= to_ft; feet += gillham::kStepFt) {
    if (const std::optional<Code> sent = gillham_code(feet);
        sent && may_have_sent(*sent) &&
        (is_in_reach(feet) || (!is_in_reach(read_ft) && std::abs(feet - read_ft) <= kReachFt))) {
      lowest_ft_ = std::min(lowest_ft_, feet);
      highest_ft_ = std::max(highest_ft_, feet);
    }
  }
}

double AltitudeBounds::farthest_ft(std::int32_t from_ft, WallTime time, double ft_per_s) const {
  constexpr double kSteepening = 1.25;
  constexpr double kPullFtPerS2 = 32;  // A pull of 2 g, or a push to none.

  const double seconds = to_seconds(time - time_);
  const double mean_ft_per_s =
      std::max({ft_per_s, kSteepening * seen_ft_per_s_, kPullFtPerS2 * seconds / 2});
  return std::max(from_ft - lowest_ft_, highest_ft_ - from_ft) + mean_ft_per_s * seconds;
}

std::optional<std::int32_t> AltitudeBounds::safe_ft(std::int32_t expected_ft, WallTime time,
                                                    double ft_per_s) const {
  constexpr double kFarthestFt = 150;  // The rest is the code's rounding.

  const std::int32_t read_ft = last_read_ft().value_or(expected_ft);
  const bool is_exact = 2 * doubt_ft(time, ft_per_s) < gillham::kStepFt;
  for (const std::int32_t feet : {is_exact ? read_ft : expected_ft, read_ft}) {
    if (support_ == kTellingReceptions && farthest_ft(feet, time, ft_per_s) <= kFarthestFt) {
      return feet;
    }
  }
  return std::nullopt;
}

double AltitudeBounds::doubt_ft(WallTime time, double ft_per_s) const {
  return farthest_ft(last_read_ft().value_or(0), time, ft_per_s);
}

}  // namespace wam::engine
