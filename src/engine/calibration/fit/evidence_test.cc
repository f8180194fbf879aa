#include "engine/calibration/fit/evidence.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

TEST(Evidence, AReplyThatComesAgainWithMoreHearingsCountsOnce) {
  Evidence evidence{.time = WallTime{} + 1h, .stations = {{1}, {2}, {3}, {4}, {5}}};
  const auto add = [&](Duration ago, Address aircraft, Duration heard, StationId hearers) {
    StoredReply& reply = evidence.replies.emplace_back();
    reply = {.time = evidence.time - ago, .aircraft = aircraft, .heard = NetworkTime{} + heard};
    for (StationId id = 1; id <= hearers; ++id) {
      reply.hearings.push_back({id});
    }
  };
  add(800ms, 1, 5000ms, 4);
  add(800ms, 2, 5000ms, 4);
  add(500ms, 1, 5300ms, 4);
  add(100ms, 1, 5000ms - 50us, 5);
  evidence.drop_outdated();
  ASSERT_EQ(evidence.replies.size(), 3U);
  EXPECT_EQ(evidence.hearing_count(), 13U);
}

}  // namespace
}  // namespace wam::engine
