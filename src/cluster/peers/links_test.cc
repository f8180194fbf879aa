#include "cluster/peers/links.h"

#include <gtest/gtest.h>

namespace wam::cluster {
namespace {

// Node n's clock reads n hours more than the true time, and its life is n.
struct ThreeNodes : testing::Test {
  static SteadyTime clock_of(NodeId node, Duration time) { return SteadyTime{} + node * 1h + time; }

  void run(Duration length) {
    for (const Duration end = now + length; now < end; now += 50ms) {
      for (auto& [from, sender] : links) {
        const LinkNews news = sender.news(clock_of(from, now));
        for (const NodeId to : others(from)) {
          const SteadyTime at = clock_of(to, now + delays[{from, to}]);
          links[to].on_news(from, from, news, to, at);
          links[to].on_arrival(from, news.sent, at);
          if (const auto queued = sender.queued(news.sent)) {
            links[to].on_queued(from, *queued, clock_of(to, now));
          }
        }
      }
      for (auto& [node, own] : links) {
        own.review(others(node), others(node).size(), clock_of(node, now));
      }
    }
  }

  static std::vector<NodeId> others(NodeId node) {
    std::vector<NodeId> all{1, 2, 3};
    std::erase(all, node);
    return all;
  }

  void delay_all_from(NodeId from, Duration by) {
    for (const NodeId to : others(from)) {
      delays[{from, to}] = by;
    }
  }

  Duration now{};
  std::map<NodeId, Links> links{{1, {}}, {2, {}}, {3, {}}};
  std::map<std::pair<NodeId, NodeId>, Duration> delays;
};

TEST_F(ThreeNodes, LearnTheRoundTripWhateverTheirClocksRead) {
  delay_all_from(1, 40ms);
  delay_all_from(2, 20ms);
  run(300ms);
  EXPECT_EQ(links[1].round_trip(2), 60ms);
  EXPECT_EQ(links[3].round_trip(1), 40ms);
  EXPECT_FALSE(links[1].are_full());
}

TEST_F(ThreeNodes, CallTheirLinksFullOnlyIfNoOneNodeIsTheCause) {
  run(300ms);
  delay_all_from(1, 100ms);
  delays[{2, 1}] = delays[{3, 1}] = 100ms;
  run(300ms);
  for (const auto& [node, own] : links) {
    EXPECT_FALSE(own.were_full()) << node;
  }
  delay_all_from(2, 100ms);
  run(150ms);
  for (const auto& [node, own] : links) {
    EXPECT_TRUE(own.are_full()) << node;
  }
  run(5s);  // It was a longer route.
  EXPECT_FALSE(links[3].are_full());
  EXPECT_EQ(links[1].round_trip(2), 200ms);
}

TEST_F(ThreeNodes, OneSenderIsEnoughToShowThatLinksAreStillFull) {
  run(300ms);
  delay_all_from(1, 100ms);
  delay_all_from(2, 100ms);
  run(300ms);
  for (int burst = 0; burst < 8; ++burst) {
    delays.clear();
    run(800ms);
    delay_all_from(1, 100ms);
    run(200ms);
    EXPECT_TRUE(links[1].are_full()) << burst;
  }
}

TEST(Links, WhatHasWaitedForTheReceiverWasInNoQueue) {
  const SteadyTime sent = SteadyTime{} + 1h;
  for (const bool stood_still : {true, false}) {
    Links links;
    links.on_news(2, 2, {sent}, 1, sent);
    for (Duration at{}; at <= 100ms; at += stood_still ? 100ms : 10ms) {
      links.on_running(sent + at, false);
    }
    links.on_arrival(2, sent, sent + 100ms);
    EXPECT_EQ(links.queued(sent + 100ms).has_value(), !stood_still);
  }
}

// Node 1 hears only node 2, which hears both others.
TEST(Links, OnePeersQueueCountsOnceTheReachHasSettled) {
  const std::vector<NodeId> in_reach{2};
  Links links;
  const auto is_choked_at = [&](Duration time) {
    const SteadyTime now = SteadyTime{} + 1h + time;
    links.on_news(2, 2, {now}, 1, now);
    links.on_arrival(2, now - 100ms, now);
    links.review(in_reach, 2, now);
    return links.was_choked(2);
  };
  links.review({}, 0, SteadyTime{} + 1h);
  EXPECT_FALSE(is_choked_at(0s));
  EXPECT_FALSE(is_choked_at(500ms));
  EXPECT_TRUE(is_choked_at(1500ms));

  links = {};  // It has not been cut off from both.
  EXPECT_FALSE(is_choked_at(0s));
  EXPECT_TRUE(is_choked_at(250ms));

  links = {};  // What comes in a burst after a break has waited, but is no standing queue.
  links.review(in_reach, 2, SteadyTime{} + 1h);
  EXPECT_FALSE(is_choked_at(2s));
  EXPECT_FALSE(is_choked_at(2020ms));
  links.review(in_reach, 2, SteadyTime{} + 1h + 2150ms);  // Nor is it if the link breaks again.
  EXPECT_FALSE(links.was_choked(2));
  EXPECT_TRUE(is_choked_at(2200ms));
}

}  // namespace
}  // namespace wam::cluster
