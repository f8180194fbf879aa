// A consumer goes on exactly where it was, or is told why it cannot.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <list>

#include "net/members.h"
#include "scene.h"

namespace wam::simulation {
namespace {

using testing::HasSubstr;

// Keeps the number of each tick that it gets, and stops at the first error.
class Listener final : private feed::Consumer, private net::Caller {
 public:
  Listener(World& world, feed::MergerOptions options)
      : client(world, "listener", cluster::Identity::Role::kConsumer) {
    options.members = world.settings().members;
    merger.emplace(client, options, static_cast<feed::Consumer&>(*this));
    client.serve(*this);
  }

  Client client;
  std::optional<feed::Merger> merger;
  std::vector<engine::TickNumber> ticks;
  std::vector<std::uint32_t> revisions;  // Of the network, as it was described for each tick.
  std::string error;
  int gaps = 0;
  std::size_t most_past_welcomes_in_a_row = 0;  // On one line.

 private:
  void on_open(net::Line line) override { merger->on_open(line); }
  void on_message(net::Line line, ByteView message) override {
    const auto told = unpack<cluster::FeedMessage>(cluster::kFeedFormat, message).value();
    std::size_t& row = past_welcomes_[line.node];
    row = std::holds_alternative<cluster::PastWelcome>(told) ? row + 1 : 0;
    most_past_welcomes_in_a_row = std::max(most_past_welcomes_in_a_row, row);
    try {
      merger->on_message(line, message);
    } catch (const feed::BrokenFeed& broken) {
      error = broken.what();
      client.hang_up_all();
    }
  }
  void on_closed(net::Line line, const std::string& reason) override {
    merger->on_closed(line, reason);
  }
  SteadyTime poll() override { return error.empty() ? merger->poll() : client.now() + 1h; }
  void on_publication(const engine::Publication& publication) override {
    ticks.push_back(publication.tick.number);
    revisions.push_back(revision_);
  }
  void on_gap(feed::Gap /*gap*/) override { ++gaps; }
  void on_welcome(const cluster::Welcome& welcome) override {
    revision_ = welcome.network.revision;
  }

  std::uint32_t revision_ = 0;
  std::map<recording::NodeId, std::size_t> past_welcomes_;
};

TEST(Feed, BringsEveryTickFromDiskAndAcrossBrokenLines) {
  Scene scene(1, 3);
  scene.world.timeline.run_for(30s);
  Listener listener(scene.world, {.from_seq = 1});
  for (int round = 0; round < 20; ++round) {
    scene.world.timeline.run_for(1500ms);
    listener.client.break_lines();
  }
  ASSERT_GT(listener.ticks.size(), 50s / engine::kTickLength);
  EXPECT_EQ(listener.ticks.back() - listener.ticks.front() + 1, listener.ticks.size());
}

// From memory, from the first cuts, and from a checkpoint.
TEST(Feed, AFeedThatCatchesUpAcrossAnEditHasEachTicksOwnDescription) {
  Scene scene(1, 3);
  World& world = scene.world;
  const Listener live(world, {.from_seq = 1});
  std::vector<std::pair<engine::TickNumber, std::uint32_t>> edits{{0, 1}};
  const auto edit_after = [&](Duration wait) {
    world.timeline.run_for(wait);
    const std::uint32_t revision = edits.back().second + 1;
    scene.outsiders.operators.emplace_back(
        world, [=](recording::Settings& settings) { settings.network.revision = revision; }, [] {});
    ASSERT_TRUE(world.timeline.run_until(
        [&] { return world.settings().network.revision == revision; }, 10s));
    edits.emplace_back(world.settings().since.tick, revision);
  };
  const auto expect_own = [&](const Listener& listener) {
    ASSERT_GT(listener.ticks.size(), 0U);
    ASSERT_GT(listener.ticks.back(), edits.back().first);
    for (std::size_t i = 0; i < listener.ticks.size(); ++i) {
      const auto after = std::ranges::upper_bound(edits, std::pair(listener.ticks[i], ~0U));
      ASSERT_EQ(listener.revisions[i], std::prev(after)->second) << listener.ticks[i];
    }
  };
  edit_after(8s);
  const Listener recent(world, {.from_seq = 1});
  edit_after(30s);
  world.timeline.run_for(5s);
  const feed::Bookmark between = live.merger->bookmark().value();
  edit_after(20s);
  const Listener stored(world, {.from_seq = 1});
  const Listener resumed(world, {.bookmark = between});
  world.timeline.run_for(20s);
  for (const Listener* listener : {&live, &recent, &stored, &resumed}) {
    expect_own(*listener);
    // Each may be 1 MB, and a node hangs up on a consumer for which too much waits.
    EXPECT_LE(listener->most_past_welcomes_in_a_row, 1U);
  }
}

// journal/bugs/refilled-voter-misdescribes-the-past.md
TEST(KnownBug, AVoterThatIsBeingRefilledCanGiveOldReportsAnotherDescription) {
  Scene scene(1, 3);
  World& world = scene.world;
  for (const std::uint32_t revision : {2, 3}) {
    world.timeline.run_for(20s);
    scene.outsiders.operators.emplace_back(
        world, [=](recording::Settings& settings) { settings.network.revision = revision; }, [] {});
  }
  world.timeline.run_for(20s);
  Machine& refilled = scene.machine(3);
  refilled.kill();
  refilled.disk.restore({});
  for (const NodeId other : {1, 2}) {
    scene.machine(other).disk.fail_reads("cuts/");  // As if the copying took hours.
  }
  refilled.start();
  world.timeline.run_for(20s);
  for (const NodeId other : {1, 2}) {
    scene.machine(other).disk.fail_reads("reports/");  // So that the third serves.
  }
  const Listener listener(world, {.from_seq = 1});
  world.timeline.run_for(20s);
  const auto tick_at_30_s = std::ranges::find(listener.ticks, 30s / engine::kTickLength);
  ASSERT_NE(tick_at_30_s, listener.ticks.end());
  const std::uint32_t revision = listener.revisions.at(tick_at_30_s - listener.ticks.begin());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(revision, 2U), "revision");
}

TEST(Feed, WaitsForReportsThatNewVotersHaveYetToFetch) {
  Scene scene(1, 3);
  World& world = scene.world;
  const Listener live(world, {.from_seq = 1});
  world.timeline.run_for(8s);
  const feed::Bookmark early = live.merger->bookmark().value();
  world.timeline.run_for(20s);
  const auto edit = [&](const Operator::Edit& change) {
    const Operator& by = scene.outsiders.operators.emplace_back(world, change, [] {});
    ASSERT_TRUE(world.timeline.run_until([&] { return by.is_done(); }, 20s));
  };
  for (const std::string name : {"a", "b", "c"}) {
    edit([name](recording::Settings& settings) {
      if (net::find_member(settings, name) == nullptr) {
        net::add_member(settings, {.name = name, .host = name, .port = 7400, .zone = name});
      }
    });
    world.add_machine(world.settings().members.back().id, world.settings());
  }
  world.timeline.run_for(10s);
  for (const NodeId old : {1, 2, 3}) {
    scene.machine(old).disk.fail_reads("reports/");  // As if the copying took hours.
  }
  edit([](recording::Settings& settings) {
    for (recording::Member& member : settings.members) {
      member.leaving = member.id <= 3;
    }
  });
  const auto has_moved = [&] {
    return std::ranges::all_of(world.settings().members,
                               [](const auto& it) { return it.voter == (it.id > 3); });
  };
  ASSERT_TRUE(world.timeline.run_until(has_moved, 120s));

  const Listener file(world, {.bookmark = early});
  const Listener bare(world, {.from_seq = early.next_seq});
  const Listener gap(
      world, {.bookmark = feed::Bookmark{world.witness.next_seq(), early.last_tick, early.lineage},
              .rewinds = true});
  world.timeline.run_for(6s);
  for (const NodeId old : {1, 2, 3}) {
    scene.machine(old).disk.fail_reads("", 0);
  }
  ASSERT_TRUE(file.ticks.empty());
  world.timeline.run_for(20s);
  for (const Listener* listener : {&file, &bare, &gap}) {
    EXPECT_EQ(listener->error, "");
    EXPECT_EQ(listener->merger->origin().value_or(feed::Bookmark{}).next_seq, early.next_seq);
  }
}

// An unprepared upgrade leaves some ticks unstored.
TEST(Feed, ARewindToATickThatNoNodeStoresGoesOnAtTheNextThatIsStored) {
  Scene scene(1, 3);
  World& world = scene.world;
  world.witness.seq_may_leap = true;
  world.timeline.run_for(6s);
  while (world.witness.last_tick() % 20 != 5) {  // Between two stores.
    world.timeline.run_for(5ms);
  }
  const engine::TickNumber unstored = world.witness.last_tick();
  world.engine_version = engine::kEngineVersion + 1;
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    machine->engine_version = world.engine_version;
  }
  for (const auto& [id, machine] : world.machines) {
    machine->start();
  }
  world.timeline.run_for(30s);
  const feed::Bookmark before{world.witness.next_seq(), unstored - 1, world.settings().lineage};
  const Listener gap(world, {.bookmark = before, .rewinds = true});
  world.timeline.run_for(10s);
  ASSERT_EQ(gap.error, "");
  ASSERT_FALSE(gap.ticks.empty());
  EXPECT_GT(gap.ticks.front(), unstored);
  EXPECT_LT(gap.ticks.front(), unstored + 100);
}

TEST(Feed, ASeqInTheFutureIsAnErrorThoughAVoterIsDown) {
  Scene scene(1, 3);
  scene.world.timeline.run_for(5s);
  scene.machine(3).kill();
  const Listener listener(scene.world, {.from_seq = 1'000'000});
  scene.world.timeline.run_for(6s);
  EXPECT_THAT(listener.error, HasSubstr("the next report will be"));
}

TEST(Feed, ASeqInTheFutureIsAnErrorWheneverInTheSecondItIsAskedFor) {
  Scene scene(1, 3);
  scene.world.timeline.run_for(5s);
  scene.machine(3).kill();
  scene.world.timeline.run_for(3s);
  std::list<Listener> listeners;
  for (int tenth = 0; tenth < 10; ++tenth) {
    listeners.emplace_back(scene.world, feed::MergerOptions{.from_seq = 1'000'000});
    scene.world.timeline.run_for(100ms);
  }
  scene.world.timeline.run_for(2500ms);
  for (const Listener& listener : listeners) {
    EXPECT_THAT(listener.error, HasSubstr("the next report will be"));
  }
}

TEST(Feed, ALeapIsFollowedOrToldAtOnceThoughAVoterIsDown) {
  Scene scene(1, 3);
  World& world = scene.world;
  world.witness.seq_may_leap = true;
  const Listener before(world, {});
  world.timeline.run_for(10s);
  // Of a tick that was cut and not sent, the voter that is down might have had reports.
  for (const engine::TickNumber next = world.witness.last_tick() + 1;
       before.merger->bookmark().value().last_tick < next;) {
    world.timeline.run_for(1ms);
  }
  const feed::Bookmark bookmark = before.merger->bookmark().value();
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    machine->engine_version = engine::kEngineVersion + 1;
    machine->start();
  }
  ASSERT_TRUE(world.timeline.run_until([&] { return world.witness.next_seq() > 1'000'000; }, 30s));
  const Listener bare(world, {.from_seq = bookmark.next_seq + 1});
  world.timeline.run_for(2s);
  const auto expect_followed = [&](const Listener& listener) {
    EXPECT_EQ(listener.error, "");
    EXPECT_EQ(listener.gaps, 1);
    ASSERT_GT(listener.merger->next_seq(), 1'000'000U);
    EXPECT_LE(listener.ticks.front(), bookmark.last_tick + 1);
    EXPECT_EQ(listener.ticks.back() - listener.ticks.front() + 1, listener.ticks.size());
  };
  expect_followed(before);
  EXPECT_THAT(bare.error, HasSubstr("no publisher has report"));
  EXPECT_TRUE(bare.ticks.empty());
  scene.machine(3).kill();

  for (const char* leap_is : {"in memory", "on disk"}) {
    const Listener file(world, {.bookmark = bookmark});
    const Listener display(world, {.bookmark = bookmark, .waits = false});
    world.timeline.run_for(4s);
    for (const Listener* listener : {&file, &display}) {
      SCOPED_TRACE(leap_is);
      expect_followed(*listener);
    }
    EXPECT_EQ(file.ticks.front(), bookmark.last_tick + 1);
    world.timeline.run_for(10s);
  }
}

// The voter that is down may have sent the reports of ticks that the others never did.
TEST(Feed, ALeapAfterACrashAmidATickIsToldOnceEveryVoterHasLooked) {
  Scene scene(1, 3);
  World& world = scene.world;
  world.witness.seq_may_leap = true;
  for (const auto& [id, machine] : world.machines) {
    machine->extra_compute_time = 10ms;
  }
  const Listener before(world, {});
  world.timeline.run_for(10s);
  const feed::Bookmark bookmark = before.merger->bookmark().value();
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    machine->engine_version = engine::kEngineVersion + 1;
    machine->start();
  }
  ASSERT_TRUE(world.timeline.run_until([&] { return world.witness.next_seq() > 1'000'000; }, 30s));
  world.timeline.run_for(2s);
  EXPECT_THAT(before.error, HasSubstr("no publisher has report"));
  scene.machine(3).kill();

  const Listener file(world, {.bookmark = bookmark});
  const Listener display(world, {.bookmark = bookmark, .waits = false});
  world.timeline.run_for(6s);
  EXPECT_EQ(file.error, "");
  EXPECT_THAT(display.error, HasSubstr("report"));
  scene.machine(3).start();
  world.timeline.run_for(6s);
  EXPECT_THAT(file.error, HasSubstr("no publisher has report"));
  EXPECT_THAT(file.ticks, testing::Each(testing::Le(bookmark.last_tick + 10)));
}

}  // namespace
}  // namespace wam::simulation
