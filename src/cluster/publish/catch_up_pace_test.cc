#include "cluster/publish/catch_up_pace.h"

#include <gtest/gtest.h>
#include <vector>

namespace wam::cluster {
namespace {

constexpr std::size_t kPublicationBytes = 4000;  // As at the customer's peak.

struct Outcome {
  double used_share = 0;
  Duration longest_queue{};
};

// Consumers that share one link for 20 s, whose use is measured in the second half.
Outcome catch_up(std::size_t consumers, double bytes_per_s, Duration round_trip, Duration poll) {
  struct Flow {
    CatchUpPace pace;
    std::deque<SteadyTime> acknowledged;
  };
  std::vector<Flow> flows(consumers);
  const Duration each(static_cast<std::int64_t>(1e9 * kPublicationBytes / bytes_per_s));
  const SteadyTime start = SteadyTime{} + 1h;
  SteadyTime link_free = start;
  Outcome outcome;
  for (SteadyTime now = start; now < start + 20s; now = now + poll) {
    for (Flow& flow : flows) {
      std::erase_if(flow.acknowledged, [&](SteadyTime at) { return at <= now; });
      flow.pace.observe(now, {flow.acknowledged.size() * kPublicationBytes, round_trip});
      while (flow.pace.admits(kPublicationBytes)) {
        link_free = std::max(link_free, now) + each;
        flow.acknowledged.push_back(link_free + round_trip);
        outcome.used_share += now >= start + 10s ? to_seconds(each) / 10 : 0;
      }
    }
    outcome.longest_queue = std::max(outcome.longest_queue, link_free - now);
  }
  return outcome;
}

TEST(CatchUpPace, UsesALinkAndKeepsItsQueueShort) {
  for (const std::size_t consumers : {1, 2, 16}) {
    for (const Duration round_trip : {1ms, 80ms}) {
      for (const Duration poll : {2ms, 25ms}) {
        const Outcome outcome = catch_up(consumers, 12.5e6, round_trip, poll);
        SCOPED_TRACE(testing::Message()
                     << consumers << " " << round_trip / 1ms << " " << poll / 1ms);
        EXPECT_GT(outcome.used_share, 0.7);
        EXPECT_LT(outcome.longest_queue / 1ms, (100ms + round_trip) / 1ms);
      }
    }
  }
}

TEST(CatchUpPace, OutrunsTheLiveFeedThoughTheQueueIsAlwaysLong) {
  CatchUpPace pace;
  int sent = 0;
  for (Duration time{}; time < 10s; time += 25ms) {
    pace.observe(SteadyTime{} + 1h + time, {1 << 30, 1ms});
    while (pace.admits(kPublicationBytes)) {
      ++sent;
    }
  }
  EXPECT_NEAR(sent, 450, 10);
}

}  // namespace
}  // namespace wam::cluster
