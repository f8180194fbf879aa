#include "engine/mode_ac/tracking/track_score.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

constexpr WallTime kStart{1'800'000'000'000'000'000};

TrackScore after_passes(int count, Duration gap, double gain) {
  TrackScore score(kStart, -5);
  for (int pass = 1; pass <= count; ++pass) {
    score.on_reply(kStart + pass * gap, gain);
  }
  return score;
}

TEST(TrackScore, TwoGoodPassesConfirmAndOneDoesNot) {
  EXPECT_LT(after_passes(1, 1s, 10).at(kStart + 1s), TrackScore::kConfirming);
  EXPECT_GT(after_passes(2, 1s, 10).at(kStart + 2s), TrackScore::kConfirming);
}

TEST(TrackScore, TheRepliesOfOnePassCountOnce) {
  EXPECT_EQ(after_passes(50, 4ms, 8).at(kStart + 200ms), 3);
}

TEST(TrackScore, APastHoweverLongDoesNotConfirmAReplyThatProvesNothing) {
  TrackScore score = after_passes(1000, 1s, 14);
  score.on_reply(kStart + 1001s, 0);
  EXPECT_LT(score.at(kStart + 1001s), TrackScore::kConfirming);
}

TEST(TrackScore, SilenceEndsATrackSoonerTheMoreOftenItWasHeard) {
  EXPECT_LT(after_passes(30, 500ms, 14).at(kStart + 15s + 25s), TrackScore::kEnding);
  EXPECT_GT(after_passes(30, 10s, 14).at(kStart + 300s + 25s), 0);
}

}  // namespace
}  // namespace wam::engine
