// Snapshots are put back under stations of which few or none have a later mark.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "outsiders.h"
#include "process.h"
#include "recording/lineage.h"
#include "recording/seq_leap.h"

namespace wam::simulation {
namespace {

using Cause = recording::Branch::Cause;
using Disks = std::map<NodeId, recording::MemoryFileSystem::Snapshot>;

constexpr Duration kLongStop = 11min;

std::set<StationId> all_stations() { return {1, 2, 3, 4, 5, 6}; }

Disks stop_all(World& world) {
  Disks disks;
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    disks[id] = machine->disk.snapshot();
  }
  return disks;
}

void start_all(World& world) {
  for (const auto& [id, machine] : world.machines) {
    machine->start();
  }
}

// All nodes stop after 6 s. If history `goes_on`, they run again after their disks were copied.
struct Past {
  Past(int its_nodes, bool goes_on) : nodes(its_nodes) {
    World world(1, nodes);
    const Agent agent(world, all_stations());
    world.timeline.run_for(6s);
    disks = stop_all(world);
    mark_at_the_stop = agent.mark();
    if (goes_on) {
      start_all(world);
      world.timeline.run_for(8s);
    }
    last_mark = agent.mark();
    next_seq = world.witness.next_seq();
  }

  int nodes;
  Disks disks;
  cluster::HistoryMark mark_at_the_stop;
  cluster::HistoryMark last_mark;
  std::uint64_t next_seq = 0;
};

// The nodes start on those disks, with no stations yet.
struct Present {
  Present(const Past& past, Duration at, cluster::BundleNote note = {}, Duration clock_error = {})
      : world(1, past.nodes) {
    stop_all(world);
    world.timeline.run_for(at);
    for (const auto& [id, machine] : world.machines) {
      machine->disk.restore(past.disks.at(id));
      machine->wall_clock_error = clock_error;
    }
    world.machines.at(1)->note = note;
    started = world.timeline.true_time();
    start_all(world);
  }

  Agent& connect(std::set<StationId> stations, cluster::HistoryMark mark = {}) {
    return agents.emplace_back(world, std::move(stations), mark);
  }

  std::uint64_t first_new_seq() {
    world.timeline.run_for(6s);
    for (const auto& [tick, sighting] : world.witness.ticks()) {
      if (sighting.publication.tick.time > started && !sighting.publication.reports.empty()) {
        return sighting.publication.first_seq;
      }
    }
    return 0;
  }

  Cause cause() { return world.settings().lineage.back().cause; }

  World world;
  WallTime started;
  std::list<Agent> agents;
};

class Inquiry : public testing::TestWithParam<int> {
 protected:
  void expect_to_wait_for_the_last_station(Present& present) const {
    World& world = present.world;
    present.connect({1, 2, 3, 4, 5});
    const auto has_begun = [&] {
      const recording::Lineage lineage = world.settings().lineage;
      return !lineage.empty() && lineage.back().began > present.started - 1s;
    };
    ASSERT_TRUE(world.timeline.run_until(has_begun, 5s));
    world.timeline.run_for(1100ms);
    EXPECT_TRUE(world.witness.acknowledgements().empty());
    present.connect({6}, past.last_mark);
    EXPECT_GE(present.first_new_seq(), past.next_seq);
  }

  const Past past{GetParam(), true};
};

INSTANTIATE_TEST_SUITE_P(Nodes, Inquiry, testing::Values(1, 3));

TEST_P(Inquiry, StationsThatAreAboutToConnectAreWaitedFor) {
  Present present(past, 20s);
  expect_to_wait_for_the_last_station(present);
}

TEST_P(Inquiry, OneLaterMarkOutweighsAllThatSawNothingAfterTheStop) {
  Present present(past, 20s);
  present.connect({6}, past.last_mark);
  present.connect({1, 2, 3, 4, 5}, past.mark_at_the_stop);
  EXPECT_GE(present.first_new_seq(), past.next_seq);
}

TEST_P(Inquiry, TheNoteInOneBundleIsAMarkToo) {
  Present present(past, 20s, {past.last_mark});
  present.connect(all_stations()).client().alter_sent = drop_mark;
  EXPECT_GE(present.first_new_seq(), past.next_seq);
}

TEST_P(Inquiry, AFeedThatAsksToGoOnFromBeyondTheEndIsAWitnessToo) {
  Present present(past, 20s);
  present.world.witness.seq_may_leap = true;
  present.connect(all_stations()).client().alter_sent = drop_mark;
  Consumer feed(present.world, "feed", std::nullopt);
  feed.client().alter_sent = [this](Bytes& message) {
    message = pack(cluster::kSubscribeFormat,
                   cluster::Subscribe{.from_seq = past.next_seq, .from_tick = past.last_mark.tick});
  };
  EXPECT_GE(present.first_new_seq(), past.next_seq);
}

void put_clocks_right(World& world) {
  world.timeline.run_for(4s);
  for (const auto& [id, machine] : world.machines) {
    machine->wall_clock_error = {};
  }
}

TEST_P(Inquiry, SlowClocksHideNoBundlesNote) {
  Present present(past, 20s, {past.last_mark}, -10min);
  put_clocks_right(present.world);
  present.connect(all_stations()).client().alter_sent = drop_mark;
  EXPECT_GE(present.first_new_seq(), past.next_seq);
}

// That history was begun with a leap, under clocks that were an hour fast.
TEST_P(Inquiry, ALeapPassesTheHistoryOfAMarkThatIsAheadOfTheClocks) {
  Present present(past, 20s);
  const WallTime ahead = present.started + 1h;
  present.connect({6}, {recording::branch_id(recording::epoch_by_clock(ahead), 0), 1});
  present.connect({1, 2, 3, 4, 5});
  EXPECT_GT(present.first_new_seq(), recording::seq_at_break(ahead + 1h));
}

TEST_P(Inquiry, SoDoesALeapThatWasMadeBeforeThatMarkWasShown) {
  Present present(past, 20s, {past.last_mark});
  present.world.timeline.run_for(4s);
  ASSERT_EQ(present.cause(), Cause::kRestored);
  const WallTime ahead = present.started + 1h;
  present.connect(all_stations(), {recording::branch_id(recording::epoch_by_clock(ahead), 0), 1});
  EXPECT_GT(present.first_new_seq(), recording::seq_at_break(ahead + 1h));
}

TEST_P(Inquiry, ALeapPassesWhatABundleSawOfSeq) {
  const std::uint64_t seen = recording::seq_at_break(Timeline::kStart + 100 * 24h);
  Present present(past, 20s, {.seen = past.last_mark, .seq_clock = seen});
  present.connect(all_stations());
  EXPECT_GT(present.first_new_seq(), seen);
}

TEST_P(Inquiry, ARestartBeforeTheStationsAreBackMakesNoSecondLeap) {
  Present present(past, 20s, {past.last_mark});
  present.world.timeline.run_for(6s);
  stop_all(present.world);
  start_all(present.world);
  present.connect(all_stations(), past.last_mark);
  const std::uint64_t first = present.first_new_seq();
  EXPECT_GE(first, recording::seq_at_break(present.started));
  EXPECT_LT(first, recording::seq_at_break(present.started + 6s));
  EXPECT_EQ(present.cause(), Cause::kResumed);
}

TEST_P(Inquiry, AFeedThatAsksForAllGetsAHistoryThatBeganAgainPastTheTime) {
  const std::uint64_t seen = recording::seq_at_break(Timeline::kStart + 24h);
  Present present(past, 20s, {.seen = past.last_mark, .seq_clock = seen});
  stop_all(present.world);
  for (const auto& [id, machine] : present.world.machines) {
    machine->disk.restore({});
  }
  start_all(present.world);
  present.connect(all_stations());
  const std::uint64_t first = present.first_new_seq();
  ASSERT_GT(first, seen);
  struct Reader : feed::Consumer {
    void on_publication(const engine::Publication& publication) override {
      std::ranges::transform(publication.reports, std::back_inserter(seqs), &engine::Report::seq);
    }
    std::vector<std::uint64_t> seqs;
  } reader;
  Client client(present.world, "feed", cluster::Identity::Role::kConsumer);
  feed::Merger merger(client, {present.world.settings().members, 1}, reader);
  client.serve(merger);
  present.world.timeline.run_for(3s);
  ASSERT_FALSE(reader.seqs.empty());
  EXPECT_EQ(reader.seqs.front(), first);
}

void ask_to_go_on(Consumer& feed, std::uint64_t seq, std::optional<engine::TickNumber> tick) {
  feed.client().alter_sent = [=](Bytes& message) {
    message =
        pack(cluster::kSubscribeFormat, cluster::Subscribe{.from_seq = seq, .from_tick = tick});
  };
}

TEST_P(Inquiry, ALeapPassesWhatAFeedHadWhateverItsTick) {
  const std::uint64_t seen = recording::seq_at_break(Timeline::kStart + 24h);
  Present present(past, 20s, {past.last_mark});
  present.world.witness.seq_may_leap = true;
  Consumer feed(present.world, "feed", std::nullopt);
  ask_to_go_on(feed, seen, std::nullopt);
  present.world.timeline.run_for(4s);
  present.connect(all_stations());
  EXPECT_GT(present.first_new_seq(), seen);
}

TEST_P(Inquiry, AFeedThatALeapHasPassedCausesNoSecond) {
  Present present(past, 20s, {past.last_mark});
  present.world.witness.seq_may_leap = true;
  present.connect(all_stations());
  ASSERT_GE(present.first_new_seq(), past.next_seq);
  stop_all(present.world);
  Consumer feed(present.world, "feed", std::nullopt);
  ask_to_go_on(feed, past.next_seq, present.world.witness.last_tick() + 200);
  present.world.timeline.run_for(20s);
  start_all(present.world);
  present.world.timeline.run_for(5s);
  EXPECT_EQ(present.cause(), Cause::kResumed);
}

TEST_P(Inquiry, TwoLeapsFromOneCopyUnderSlowClocksLandFarApart) {
  const auto landing = [&](Duration at) {
    Present present(past, at, {{past.mark_at_the_stop.branch, past.mark_at_the_stop.tick + 9}},
                    -1h);
    for (auto draws = at / 1s; draws > 0; --draws) {
      present.world.timeline.chance.bits();
    }
    put_clocks_right(present.world);
    present.connect(all_stations());
    return static_cast<std::int64_t>(present.first_new_seq());
  };
  EXPECT_GT(std::abs(landing(20s) - landing(30s)), 100'000'000);
}

TEST_P(Inquiry, AnAgentWhoseReceiverIsDownIsAWitnessToo) {
  Present present(past, 20s);
  present.connect({6}, past.last_mark).client().alter_sent = [](Bytes& message) {
    if (auto upload = unpack<cluster::Upload>(cluster::kUploadFormat, message)) {
      std::erase_if(upload->runs,
                    [](const auto& run) { return run.station != cluster::kMarkStation; });
      message = pack(cluster::kUploadFormat, *upload);
    }
  };
  present.connect({1, 2, 3, 4, 5});
  EXPECT_GE(present.first_new_seq(), past.next_seq);
}

TEST_P(Inquiry, ALeapUnderFastClocksDoesNotKeepTickTimeAhead) {
  Present present(past, 20s, {past.last_mark}, 1h);
  put_clocks_right(present.world);
  ASSERT_EQ(present.cause(), Cause::kRestored);
  present.connect(all_stations());
  present.world.timeline.run_for(3s);
  const std::uint64_t landing = present.first_new_seq();
  EXPECT_GT(landing, recording::seq_at_break(present.started + 1h));
  EXPECT_GT(present.world.process(1)->node().status().seq_clock, present.world.witness.next_seq());
}

TEST_P(Inquiry, ALongStopThatNoStationSawBeginMakesSeqLeap) {
  const cluster::HistoryMark early{past.mark_at_the_stop.branch, 10};
  for (const cluster::HistoryMark mark : {{}, early, cluster::kNoMarksKnown}) {
    Present present(past, kLongStop);
    present.connect(all_stations(), mark).client().alter_sent =
        mark == cluster::kNoMarksKnown ? drop_mark : nullptr;
    EXPECT_GE(present.first_new_seq(), past.next_seq);
    EXPECT_EQ(present.cause(), Cause::kInDoubt);
  }
}

TEST_P(Inquiry, AShortStopHidesNoLongOneBeforeIt) {
  Present present(past, kLongStop);
  present.world.timeline.run_for(6s);
  stop_all(present.world);
  start_all(present.world);
  present.connect(all_stations());
  EXPECT_GE(present.first_new_seq(), past.next_seq);
}

TEST_P(Inquiry, ALongStopThatTwoStationsSawBeginKeepsSeqAndSoDoesAnyShortOne) {
  const Past unbroken(GetParam(), false);
  Present present(unbroken, kLongStop);
  present.connect({1, 2, 3, 4});
  present.connect({5, 6}, unbroken.last_mark);
  EXPECT_EQ(present.first_new_seq(), unbroken.next_seq);
  stop_all(present.world);
  for (Agent& agent : present.agents) {
    agent.client().alter_sent = drop_mark;
  }
  const std::uint64_t next_seq = present.world.witness.next_seq();
  start_all(present.world);
  present.world.timeline.run_for(6s);
  EXPECT_GT(present.world.witness.next_seq(), next_seq);
  EXPECT_EQ(present.cause(), Cause::kResumed);
}

// Two worlds. In one the power failed. In the other snapshots are put back, and the stations that
// saw history go on stay away. The nodes get the same disks, clocks and stations.
TEST_P(Inquiry, SnapshotsThatNobodyInReachHasOutlivedAreALossOfPowerUntilSomebodyComes) {
  const Past unbroken(GetParam(), false);
  ASSERT_EQ(unbroken.disks, past.disks);
  ASSERT_EQ(unbroken.mark_at_the_stop, past.mark_at_the_stop);
  for (const auto& [stop, mark] : {std::pair(Duration{20s}, cluster::HistoryMark{}),
                                   std::pair(kLongStop, past.mark_at_the_stop)}) {
    Present after_power(unbroken, stop);
    Present on_snapshots(past, stop);
    for (Present* present : {&after_power, &on_snapshots}) {
      present->connect({1, 2, 3, 4, 5}, mark);
      EXPECT_EQ(present->first_new_seq(), unbroken.next_seq);
      const bool says_so = std::ranges::any_of(present->world.members(), [&](NodeId node) {
        return present->world.process(node)->node().status().counters.contains(
            cluster::kUnvouchedTick);
      });
      EXPECT_EQ(says_so, stop != kLongStop);
      EXPECT_EQ(present->world.timeline.story().find(cluster::kUnvouchedText) != std::string::npos,
                says_so);
    }
    ASSERT_EQ(after_power.world.timeline.story(), on_snapshots.world.timeline.story());

    on_snapshots.connect({6}, past.last_mark);
    on_snapshots.world.timeline.run_for(500ms);
    EXPECT_EQ(on_snapshots.cause(), Cause::kRestored);
    EXPECT_GT(on_snapshots.world.witness.next_seq(), past.next_seq + 1'000'000);
  }
}

TEST_P(Inquiry, TheyAreWaitedForOnEmptyDisksUnderBundlesThatAreNotNew) {
  Present present(past, 20s, {.is_old = true});
  stop_all(present.world);
  for (const auto& [id, machine] : present.world.machines) {
    machine->disk.restore({});
  }
  start_all(present.world);
  expect_to_wait_for_the_last_station(present);
}

TEST(KnownBug, SnapshotsThatNobodyInReachHasOutlivedUseSeqAgain) {
  const Past past(3, true);
  Present present(past, 20s);
  present.connect(all_stations());
  const std::uint64_t first = present.first_new_seq();
  ASSERT_GT(first, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(first, past.next_seq), "first");
}

TEST(Vouching, ThatComesAfterTheFirstReportEndsTheWarning) {
  const Past past(1, false);
  Present present(past, 20s);
  const auto warns = [&] {
    return present.world.process(1)->node().status().counters.contains(cluster::kUnvouchedTick);
  };
  present.connect({1, 2, 3, 4});
  present.connect({5}, past.last_mark);
  ASSERT_GT(present.first_new_seq(), 0U);
  ASSERT_TRUE(warns());
  present.connect({6}, past.last_mark);
  present.world.timeline.run_for(1s);
  EXPECT_FALSE(warns());
}

TEST(Founding, ABundleLeavesHistoryOpenUntilTheFirstReport) {
  World world(1, 3);
  world.machines.at(2)->note.left_open = true;
  world.timeline.run_for(3s);
  stop_all(world);
  start_all(world);
  const Agent others(world, {1, 2, 3, 4, 5});
  Agent old(world, {6});
  old.client().alter_sent = drop_mark;
  world.timeline.run_for(6s);
  EXPECT_GT(world.witness.next_seq(), 1'000'000U);
}

}  // namespace
}  // namespace wam::simulation
