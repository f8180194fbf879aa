// Turns sampled receptions into replies for the fit, at the rate that it has use for.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "engine/calibration/fit/evidence.h"
#include "engine/calibration/records.h"
#include "engine/calibration/reply_sampler.h"
#include "engine/solving/propagation.h"

namespace wam::engine {

// A clock's error lasts a second or so, and more samples than this would only repeat it.
constexpr Duration kSampleGap = 300ms;
constexpr Duration kLongestSampleGap = 1s;

// `samples` are of one reply.
[[nodiscard]] std::optional<StoredReply> take_in(std::span<const ReplySample> samples,
                                                 const Records& records, const Sites& sites,
                                                 WallTime now);

// At a reply, with the corrections in force.
struct FirstLook {
  bool is_surprising = false;                          // Its timing is far worse than they explain.
  std::array<float, kMostHearings> late_sigmas{};      // Otherwise, each hearing's residual.
  std::array<float, kMostHearings> late_tolerances{};  // The same, with some 18 m more of noise.
};
[[nodiscard]] FirstLook first_look(const StoredReply& reply, const Records& records,
                                   const Sites& sites, Air air);

}  // namespace wam::engine
