#include "cluster/upkeep/upkeep.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <deque>
#include <random>

#include "base/error.h"
#include "cluster/upkeep/retention.h"
#include "recording/layout.h"
#include "recording/memory_file_system.h"
#include "recording/sample_data.h"

namespace wam::cluster {
namespace {

namespace sample = recording::sample;
using recording::Cut;
using recording::kSpanTicks;
using recording::TickNumber;
using testing::Contains;
using testing::HasSubstr;

// Nodes that store each tick as a cluster would, and run nothing but their upkeep.
class World {
 public:
  class Machine final : public Shell {
   public:
    Machine(World& world, NodeId id) : disk(id), world_(world), id_(id) { start(); }

    void start() {
      stop();
      recording.emplace(disk, "data");
      upkeep.emplace(*this, *recording, id_);
    }
    void stop() {
      pending.clear();
      upkeep.reset();
      recording.reset();
    }

    SteadyTime now() const override { return world_.now_; }
    WallTime wall_clock() const override { return {}; }
    std::uint64_t random() override { return world_.random_(); }
    void log(Severity /*severity*/, const std::string& /*message*/) override {}
    void apply(const recording::Settings& /*settings*/) override {}
    [[nodiscard]] bool etcd_knows_revocations() const override { return true; }
    void send_to_node(NodeId node, Channel /*channel*/, SharedBytes message) override {
      Machine& to = world_[node];
      if (to.upkeep && random() % 100 >= world_.loss_percent) {
        to.pending.emplace_back(
            [&to, from = id_, message] { to.upkeep->on_message(from, *message); });
      }
    }
    void send_to_client(ClientId /*client*/, SharedBytes /*message*/) override {}
    std::size_t unsent_bytes(ClientId /*client*/) const override { return 0; }
    void pause_client(ClientId /*client*/, bool /*paused*/) override {}
    void close_client(ClientId /*client*/) override {}
    void run(Queue /*queue*/, std::function<void()> work, std::function<void()> done) override {
      pending.push_back(std::move(work));
      pending.push_back(std::move(done));
    }
    void compute(std::function<void()> /*work*/, std::function<void(bool)> /*done*/) override {}
    std::size_t compute_threads() const override { return 1; }
    Register& cut_register() override { throw BrokenInvariant("upkeep does not use etcd"); }

    recording::MemoryFileSystem disk;
    std::optional<recording::Recording> recording;
    std::optional<Upkeep> upkeep;
    std::deque<std::function<void()>> pending;

   private:
    World& world_;
    NodeId id_;
  };

  explicit World(NodeId nodes) {
    for (NodeId id = 1; id <= nodes; ++id) {
      settings.members.push_back({.id = id, .zone = std::to_string(id), .voter = id <= 3});
      machines_.emplace_back(*this, id);
    }
  }

  Machine& operator[](NodeId id) { return machines_.at(id - 1); }
  UpkeepSummary summary(NodeId id) { return (*this)[id].upkeep->summary(); }

  void run(Duration duration) {
    for (const SteadyTime end = now_ + duration; now_ < end; now_ = now_ + engine::kTickLength) {
      std::vector<NodeId> live;
      for (const recording::Member& member : settings.members) {
        if ((*this)[member.id].upkeep) {
          live.push_back(member.id);
        }
      }
      store_tick(live);
      for (const NodeId id : live) {
        Machine& machine = (*this)[id];
        machine.upkeep->poll({settings, live, &cuts.back(), busy});
        for (const auto& job : std::exchange(machine.pending, {})) {
          job();
        }
      }
    }
  }

  // The fewest copies on running members, of the blocks of ticks from `first` until 10 s ago.
  std::size_t fewest_copies(TickNumber first = 1) {
    std::size_t fewest = settings.members.size();
    for (TickNumber tick = first; tick + 400 < cuts.size(); ++tick) {
      const auto copies = std::ranges::count_if(settings.members, [&](const auto& member) {
        auto& recording = (*this)[member.id].recording;
        return recording && !member.leaving && recording->read_block({1, tick}, tick);
      });
      fewest = std::min<std::size_t>(fewest, copies);
    }
    return fewest;
  }

  void expect_whole(NodeId id, TickNumber first = 1) {
    const recording::Recording& recording = *(*this)[id].recording;
    const TickNumber last = cuts.size() - 400;
    EXPECT_TRUE(std::ranges::equal(recording.read_cuts(first, last),
                                   std::span(cuts).subspan(first - 1, last - first + 1)));
    EXPECT_EQ(recording.publications_between(first, last).size(), last - first + 1);
    for (TickNumber tick = first; tick + kSpanTicks < last; tick += kSpanTicks) {
      EXPECT_TRUE(recording.checkpoint_between(tick, tick + kSpanTicks - 2)) << tick;
    }
    EXPECT_FALSE(summary(id).repairing);
    EXPECT_THAT(summary(id).problems, testing::IsEmpty());
  }

  recording::Settings settings;
  std::vector<Cut> cuts;
  std::uint32_t epoch = 1;
  Duration clock_jump{};
  std::uint64_t loss_percent = 0;
  bool busy = false;

 private:
  void store_tick(const std::vector<NodeId>& live) {
    Cut cut = sample::cut_after(cuts.empty() ? nullptr : &cuts.back(), epoch);
    cut.tick.time = cut.tick.time + clock_jump;
    std::vector<NodeId>& holders = cut.gateways.front().holders = live;
    std::erase_if(holders, [&](NodeId id) { return settings.member(id)->leaving; });
    holders.resize(std::min<std::size_t>(holders.size(), 3));
    const TickNumber tick = cut.tick.number;
    for (const NodeId id : live) {
      recording::Recording& recording = *(*this)[id].recording;
      recording.append_cuts({&cut, 1});
      if (std::ranges::count(holders, id) != 0) {
        recording.append_blocks(std::vector{sample::block({1, tick})});
      }
      if (settings.member(id)->voter) {
        recording.append_publications(std::vector{sample::publication(tick)});
      }
      if (settings.member(id)->voter && tick % 640 == 0) {
        recording.save_checkpoint(sample::checkpoint(cut));
      }
    }
    cuts.push_back(std::move(cut));
  }

  std::deque<Machine> machines_;
  SteadyTime now_;
  std::mt19937_64 random_{1};
};

TEST(Upkeep, HealthyNodesPackTheirBlocksAndFetchNothing) {
  World world(3);
  world.run(60s);
  world.expect_whole(1);
  EXPECT_EQ(world.fewest_copies(), 3U);
  EXPECT_LE(world[1].disk.list("data/intake").size(), 3U);
  EXPECT_EQ(world.summary(1).counters["blocks_repaired"], 0U);
  EXPECT_GT(world.summary(1).counters["scrubs_finished"], 0U);
  EXPECT_FALSE(world.summary(1).short_of_copies);
}

TEST(Upkeep, NodeWithAnEmptyDiskGetsEverythingOverALossyNetwork) {
  World world(3);
  world.run(120s);
  world[3].stop();
  world[3].disk.restore({});
  world.run(10s);
  world[3].start();
  world.loss_percent = 5;
  world.run(1s);
  EXPECT_TRUE(world.summary(3).repairing);
  world.run(60s);
  world.expect_whole(3);
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, NodeWithAnEmptyDiskVouchesForNoCopiesUntilItHasLookedAtThemAll) {
  World world(3);
  world[2].stop();
  world.run(20s);
  world[2].start();
  world.run(200s);
  world[3].stop();
  world[3].disk.restore({});
  world[3].start();
  world.run(500ms);
  int looks = 0;
  for (; !world[3].recording->read_block({1, 1}, 1) && looks < 1000; ++looks) {
    EXPECT_TRUE(world.summary(3).short_of_copies);
    world.run(100ms);
  }
  EXPECT_GT(looks, 1);
  world.run(5s);
  EXPECT_FALSE(world.summary(3).short_of_copies);
}

TEST(Upkeep, OldRepairWaitsWhileTheNodeIsBusyAndSaysWhenCopiesAreShort) {
  World world(3);
  world[3].stop();
  world.run(40s);
  world[3].start();
  world[2].stop();
  world.busy = true;
  world.run(5s);
  EXPECT_FALSE(world[3].recording->read_block({1, 1}, 1));
  EXPECT_TRUE(world.summary(3).short_of_copies);
  world.busy = false;
  world.run(15s);
  EXPECT_EQ(world.fewest_copies(), 2U);
  EXPECT_FALSE(world.summary(3).short_of_copies);
}

TEST(Upkeep, DeadForkIsReplacedByTheSettledCuts) {
  World world(3);
  world.run(10s);
  Cut dead = sample::cut_after(&world.cuts.back());
  dead.proposer = 3;
  world[3].recording->append_cuts({&dead, 1});
  world[3].stop();
  world.epoch = 2;
  world.run(20s);
  world[3].start();
  world.run(20s);
  world.expect_whole(3);
}

TEST(Upkeep, ScrubMendsAFlippedBitInEachKindOfFile) {
  World world(3);
  world.run(120s);
  for (const char* file : {"blocks/000000000000", "cuts/000000000000", "reports/000000000000",
                           "checkpoints/000000000640"}) {
    ASSERT_TRUE(world[2].disk.flip_bit(file));
  }
  world.run(60s);
  world[2].start();
  world.expect_whole(2);
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, BlocksThatNoNodeHasAreReportedAndDoNotHoldUpTheRest) {
  World world(3);
  world.run(120s);
  for (NodeId id = 1; id <= 3; ++id) {
    world[id].disk.flip_bit("data/blocks/000000000000-0-1", 800);
  }
  world.run(60s);
  EXPECT_THAT(world.summary(1).problems, Contains(HasSubstr("31 blocks or cuts")));
  EXPECT_FALSE(world.summary(1).repairing);
}

TEST(Upkeep, BlocksOfANodeThatStaysDownGetOneNewCopyInAnUnusedZone) {
  World world(5);
  world.settings.members[3].zone = "1";
  world.run(20s);
  world[3].stop();
  world.run(50s);
  EXPECT_EQ(world.fewest_copies(), 2U);
  world.run(25s);
  EXPECT_EQ(world.fewest_copies(), 3U);
  EXPECT_TRUE(world[5].recording->read_block({1, 1}, 1));
  EXPECT_FALSE(world[4].recording->read_block({1, 1}, 1));
}

TEST(Upkeep, LeavingNodeIsDrainedOnlyWhenTheOthersHoldItsBlocks) {
  World world(4);
  world.run(30s);
  world.settings.members[0].leaving = true;
  world.busy = true;
  world.run(20s);
  EXPECT_TRUE(world.summary(2).drained.empty());
  world.busy = false;
  world.run(5s);
  EXPECT_EQ(world.summary(2).drained, std::vector<NodeId>{1});
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, RetentionDeletesOnlyWhatHasExpiredAndKeepsACheckpointBeforeTheRest) {
  World world(4);
  world.run(300s);
  world.settings.retention = {.receptions = 60s, .reports = 200s};
  world.run(20s);
  for (const NodeId id : {1, 4}) {
    EXPECT_EQ(world[id].recording->floors(), (recording::Floors{2 * kSpanTicks, kSpanTicks}));
    EXPECT_EQ(world[id].recording->read_cuts(0, kSpanTicks).size(), 1U);
  }
  EXPECT_FALSE(world[1].recording->read_block({1, 5000}, 5000));
  EXPECT_TRUE(world[1].recording->checkpoint_between(0, world.cuts.size() - 2400));

  world[3].stop();
  world[3].disk.restore({});
  world[3].start();
  world.run(20s);
  world.expect_whole(3, 2 * kSpanTicks);
  EXPECT_EQ(world.fewest_copies(2 * kSpanTicks), 3U);
}

TEST(Upkeep, ClockThatJumpsAYearDeletesNothing) {
  World world(1);
  world.settings.retention = {1h, 1h};
  world.run(220s);
  world.clock_jump = 365 * 24h;
  world.run(20s);
  EXPECT_EQ(world[1].recording->floors(), recording::Floors{});
}

TEST(Upkeep, WarnsOfADiskThatCannotHoldTheRetention) {
  World world(1);
  world[1].disk.set_capacity(100'000'000);
  world.run(60s);
  const double bytes_per_s = static_cast<double>(world[1].disk.used_bytes()) / 60;
  EXPECT_NEAR(to_seconds(*world.summary(1).disk_lasts) * bytes_per_s, 87e6, 20e6);
  EXPECT_THAT(world.summary(1).problems, Contains(HasSubstr("will be full")));
  world.settings.retention = {10min, 10min};
  world.run(5s);
  EXPECT_FALSE(world.summary(1).disk_lasts);
}

TEST(Retention, ThirtyDaysAtPeakNeedAboutFiveTerabytes) {
  EXPECT_GT(retention_that_fits(5'500'000'000'000, 150'000, 3), 30 * 24h);
  EXPECT_LT(retention_that_fits(3'000'000'000'000, 150'000, 3), 30 * 24h);
  EXPECT_GT(retention_that_fits(3'000'000'000'000, 150'000, 12), 30 * 24h);
  EXPECT_EQ(retention_that_fits(1000, 150'000, 3), 0s);
}

}  // namespace
}  // namespace wam::cluster
