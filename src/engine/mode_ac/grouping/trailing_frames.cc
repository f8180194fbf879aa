#include "engine/mode_ac/grouping/trailing_frames.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "radio/mode_ac.h"

namespace wam::engine {
namespace {

// A frame lasts 20.3 us, and the next begins 4.35 us after it.
constexpr Duration kFrameSpacing = 24'650ns;
constexpr int kTrailingFrames = 3;
// For each frame: the transponder's tolerance, and a coarse stamp's.
constexpr Duration kSlack = 250ns;

bool may_be_in_train(const ModeAcReception& reception) {
  return is_emergency(reception.code()) || reception.code() == 0;
}

}  // namespace

// A station may miss the first frame, so any of a train gives the later ones away.
std::span<const ModeAcReception> without_trailing_frames(std::span<const ModeAcReception> all) {
  // The pulses that all three codes share nearly always settle it.
  const auto is_emergency_reply = [](const ModeAcReception& reception) {
    return (reception.pulses & 07477) == 07400 && is_emergency(reception.code());
  };
  if (std::ranges::none_of(all, is_emergency_reply)) {
    return all;
  }
  std::vector<std::pair<StationId, StationTime>> heard;
  for (const ModeAcReception& reception : all) {
    if (may_be_in_train(reception)) {
      heard.emplace_back(reception.station, reception.arrival);
    }
  }
  std::ranges::sort(heard);
  thread_local std::vector<ModeAcReception> rest;
  rest.assign(all.begin(), all.end());
  std::erase_if(rest, [&](const ModeAcReception& reception) {
    for (int frames = 1; frames <= kTrailingFrames && may_be_in_train(reception); ++frames) {
      const auto before = [&](Duration spacing) {
        return std::pair(reception.station, reception.arrival - frames * spacing);
      };
      const auto first = std::ranges::lower_bound(heard, before(kFrameSpacing + kSlack));
      if (first != heard.end() && *first <= before(kFrameSpacing - kSlack)) {
        return true;
      }
    }
    return false;
  });
  return rest;
}

}  // namespace wam::engine
