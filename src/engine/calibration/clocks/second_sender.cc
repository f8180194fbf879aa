#include "engine/calibration/clocks/second_sender.h"

#include <algorithm>

namespace wam::engine {
namespace {

// The longest gap of a beacon that keeps its hearers calibrated.
constexpr Duration kLongestSilence = 2s;
// A transponder on the ground squitters every 5 s.
constexpr Duration kShownFor = 6s;
constexpr Duration kGoneAfter = 60s;
// An even number, so that a cell ends on the sender that it began with.
constexpr std::uint8_t kMostTries = 4;

}  // namespace

void SecondSender::note_split(WallTime at) { split_at = std::max(split_at.value_or(at), at); }

void SecondSender::note_majority(WallTime at) {
  if (split_at && *split_at <= at) {
    if (majority_at && at - *majority_at < kLongestSilence) {
      tries = shown_at && at - *shown_at < kGoneAfter ? tries : 0;
      shown_at = at;
    }
    split_at.reset();
  }
  majority_at = std::max(majority_at.value_or(at), at);
}

bool SecondSender::is_present(WallTime now) const {
  return shown_at && now - *shown_at < kShownFor && now - *majority_at < kLongestSilence;
}

bool SecondSender::may_try(WallTime now) const { return is_present(now) && tries < kMostTries; }

bool SecondSender::try_instead(WallTime now) {
  if (!may_try(now)) {
    return false;
  }
  ++tries;
  return true;
}

}  // namespace wam::engine
