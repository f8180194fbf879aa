#include "cluster/status/feed_watch.h"

#include <gmock/gmock.h>

namespace wam::cluster {
namespace {

TEST(FeedWatch, OneThatStayedIsMissedForADayUnlessItIsRevoked) {
  const Certificate tower{"consumer", "tower", "a1"};
  const Certificate logger{"consumer", "logger", "b2"};
  const Certificate sample{"consumer", "other-centre", "c3"};
  const WallTime start{1'800'000'000'000'000'000};
  FeedWatch watch;
  watch.review({&tower, &logger}, {}, start);
  watch.review({&tower, &logger, &sample}, {}, start + 10s);
  EXPECT_EQ(watch.feeds().size(), 3);
  watch.review({}, {.revoked = {"b2"}}, start + 11s);
  ASSERT_EQ(watch.feeds().size(), 1);
  EXPECT_EQ(watch.feeds()[0].holder, "tower");
  EXPECT_FALSE(watch.feeds()[0].is_connected);
  EXPECT_EQ(watch.feeds()[0].last_seen, start + 10s);
  watch.review({}, {}, start + 25h);
  EXPECT_THAT(watch.feeds(), testing::IsEmpty());
}

}  // namespace
}  // namespace wam::cluster
