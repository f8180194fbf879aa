#include "engine/unconditional.h"

#include "engine/estimation/dating.h"

namespace wam::engine {
namespace {

// Nothing bounds a false altitude but the height at which aircraft fly. Some that were 4 km off
// have passed: journal/bugs/altitude-a-little-off.md.
constexpr std::uint32_t kUncheckedHeightSigmaCm = 1'000'000;
// Behind slower links than this, no report could be on time.
constexpr Duration kLongestUnseenDelay = 1500ms;

}  // namespace

Accuracy unconditional_accuracy(const Report& report) {
  Accuracy accuracy =
      report.time_unchecked ? accuracy_if_misdated(kLongestUnseenDelay, report) : report.accuracy;
  if (report.height_unchecked) {
    accuracy.height_cm = kUncheckedHeightSigmaCm;
  }
  return accuracy;
}

std::optional<std::int32_t> unconditional_altitude_ft(const Report& report) {
  return report.altitude_stale ? std::nullopt : report.pressure_alt_ft;
}

std::optional<std::uint16_t> unconditional_squawk(const Report& report) {
  return report.squawk_from_mode_a ? std::nullopt : report.squawk;
}

Emergency unconditional_emergency(const Report& report) {
  return report.squawk_from_mode_a && report.emergency == Emergency::kNone ? Emergency::kGeneral
                                                                           : report.emergency;
}

}  // namespace wam::engine
