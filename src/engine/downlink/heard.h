// When what an aircraft says of itself was heard. A millisecond does not matter here.
#pragma once

#include <algorithm>
#include <optional>

#include "engine/cadence.h"
#include "engine/calibration/context.h"

namespace wam::engine {

// Within this of the tick, the same bits again are taken for another station's copy.
constexpr Duration kCopiesComeWithin = 400ms;

// Empty unless the station's clock is calibrated, and the reception is fresh.
[[nodiscard]] inline std::optional<WallTime> time_heard(const Context& context,
                                                        const Reception& reception) {
  const auto calibrated = context.clocks().calibrate(reception);
  const auto* arrival = std::get_if<Arrival>(&calibrated);
  if (arrival == nullptr || std::chrono::abs(context.now() - arrival->time()) > kOldestReport) {
    return std::nullopt;
  }
  return context.to_utc(arrival->time());
}

[[nodiscard]] inline Register aged(const RegisterBits& bits, Duration age) {
  return {bits, static_cast<std::uint8_t>(std::clamp<std::int64_t>((age + 50ms) / 100ms, 0, 255))};
}

}  // namespace wam::engine
