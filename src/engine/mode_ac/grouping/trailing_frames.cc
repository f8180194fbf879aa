#include "engine/mode_ac/grouping/trailing_frames.h"

#include <algorithm>
#include <utility>

#include "radio/mode_ac.h"

namespace wam::engine {
namespace {

// A frame lasts 20.3 us, and the next begins 4.35 us after it.
constexpr Duration kFrameSpacing = 24'650ns;
constexpr int kTrailingFrames = 3;
// For each frame: the transponder's tolerance, and a coarse stamp's.
constexpr Duration kSlack = 250ns;

// Every reception is asked, and the pulses that all three codes share nearly always settle it.
constexpr auto is_emergency_reply = [](const Reception* reception) {
  constexpr Frame kShared = mode_ac_frame(07400);
  const Frame& frame = reception->frame;
  return ((~frame.bytes[0] & kShared.bytes[0]) | (frame.bytes[1] & 0x77)) == 0 &&
         is_emergency(mode_ac_code(frame));
};

bool may_be_in_train(const Reception* reception) {
  return is_emergency_reply(reception) || mode_ac_code(reception->frame) == 0;
}

}  // namespace

// A station may miss the first frame, so any of a train gives the later ones away.
void drop_trailing_frames(std::vector<const Reception*>& receptions) {
  if (std::ranges::none_of(receptions, is_emergency_reply)) {
    return;
  }
  std::vector<std::pair<StationId, StationTime>> heard;
  for (const Reception* reception : receptions) {
    if (may_be_in_train(reception)) {
      heard.emplace_back(reception->station, reception->arrival);
    }
  }
  std::ranges::sort(heard);
  std::erase_if(receptions, [&](const Reception* reception) {
    for (int frames = 1; frames <= kTrailingFrames && may_be_in_train(reception); ++frames) {
      const auto before = [&](Duration spacing) {
        return std::pair(reception->station, reception->arrival - frames * spacing);
      };
      const auto first = std::ranges::lower_bound(heard, before(kFrameSpacing + kSlack));
      if (first != heard.end() && *first <= before(kFrameSpacing - kSlack)) {
        return true;
      }
    }
    return false;
  });
}

}  // namespace wam::engine
