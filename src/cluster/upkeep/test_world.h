// A cluster for the tests of upkeep.
#pragma once

#include <gmock/gmock.h>
#include <deque>
#include <map>
#include <random>
#include <set>

#include "base/error.h"
#include "cluster/upkeep/upkeep.h"
#include "recording/layout.h"
#include "recording/lineage.h"
#include "recording/memory_file_system.h"
#include "recording/sample_data.h"

namespace wam::cluster::upkeep {

namespace sample = recording::sample;
using recording::Cut;
using recording::kSpanTicks;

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
    void wipe() {
      stop();
      disk.restore({});
      start();
    }
    void stop() {
      pending.clear();
      upkeep.reset();
      recording.reset();
    }

    // Like a real clock, it never reads the same twice.
    SteadyTime now() const override { return world_.now_ + (world_.into_tick_ += 1ns); }
    WallTime wall_clock() const override { return {}; }
    std::uint64_t random() override { return world_.random_(); }
    void log(Severity /*severity*/, const std::string& /*message*/) override {}
    void apply(const recording::Settings& /*settings*/) override {}
    void send_to_node(NodeId node, Channel /*channel*/, SharedBytes message) override {
      Machine& to = world_[node];
      if (to.upkeep && random() % 100 >= world_.loss_percent) {
        to.pending.emplace_back(
            [&to, from = id_, message] { to.upkeep->on_message(from, *message); });
      }
    }
    void send_to_client(ClientId /*client*/, SharedBytes /*message*/) override {}
    std::size_t unsent_bytes(ClientId /*client*/) const override { return 0; }
    [[nodiscard]] Transit transit(ClientId /*client*/) const override { return {}; }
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
    bool deaf = false;         // It takes no other node to be live.
    std::set<NodeId> unheard;  // Or only not these.
    bool checkpoints = true;
    bool publishes = true;

   private:
    World& world_;
    NodeId id_;
  };

  explicit World(NodeId nodes) {
    for (NodeId id = 1; id <= nodes; ++id) {
      settings.members.push_back({.id = id,
                                  .name = "n" + std::to_string(id),
                                  .zone = std::to_string(id),
                                  .voter = id <= 3});
      machines_.emplace_back(*this, id);
    }
  }

  Machine& operator[](NodeId id) { return machines_.at(id - 1); }
  UpkeepSummary summary(NodeId id) { return (*this)[id].upkeep->summary(); }
  StorageNews news(NodeId id) {
    StorageNews told;
    (*this)[id].upkeep->tell(told);
    return told;
  }

  void run(Duration duration) {
    for (const SteadyTime end = now_ + duration; now_ < end; now_ = now_ + engine::kTickLength) {
      into_tick_ = {};
      std::vector<NodeId> live;
      for (const recording::Member& member : settings.members) {
        if ((*this)[member.id].upkeep) {
          live.push_back(member.id);
        }
      }
      store_tick(live);
      for (const NodeId id : live) {
        Machine& machine = (*this)[id];
        std::vector<NodeId> heard = live;
        std::erase_if(
            heard, [&](NodeId other) { return machine.deaf || machine.unheard.contains(other); });
        machine.upkeep->poll({.settings = settings,
                              .live = heard,
                              .settled = &cuts.back(),
                              .busy = busy,
                              .published = cuts.size()});
        for (const auto& job : std::exchange(machine.pending, {})) {
          job();
        }
      }
    }
  }

  [[nodiscard]] bool all_clear() {
    return std::ranges::all_of(settings.members, [&](const recording::Member& member) {
      return (*this)[member.id].upkeep && !news(member.id).short_of_copies &&
             !news(member.id).unread_too_long;
    });
  }

  [[nodiscard]] bool run_until_all_clear(Duration limit) {
    const SteadyTime end = now_ + limit;
    do {
      run(engine::kTickLength);
    } while (!all_clear() && now_ < end);
    return all_clear();
  }

  std::uint64_t total(const std::string& counter) {
    std::uint64_t sum = 0;
    for (Machine& machine : machines_) {
      sum += machine.upkeep ? machine.upkeep->summary().counters[counter] : 0;
    }
    return sum;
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
    EXPECT_FALSE(news(id).repairing);
    EXPECT_THAT(summary(id).problems, testing::IsEmpty());
  }

  recording::Settings settings;
  std::vector<Cut> cuts;
  std::uint32_t epoch = 1;
  Duration clock_jump{};
  std::uint64_t loss_percent = 0;
  bool busy = false;
  bool edits = false;                         // The next cut has a new revision of the network.
  std::optional<recording::Upgrade> upgrade;  // The cuts carry it until its switch.
  Floors next_floors;                         // The next cut has at least these.

 private:
  void store_tick(const std::vector<NodeId>& live) {
    Cut cut = sample::cut_after(cuts.empty() ? nullptr : &cuts.back(), epoch);
    cut.tick.time = cut.tick.time + clock_jump;
    if (cut.settings) {
      recording::add_branch(settings.lineage, random_(),
                            cuts.empty() ? engine::Tick{} : cuts.back().tick, cut.tick);
    }
    if (std::exchange(edits, false)) {
      ++settings.network.revision;
      settings.since = {cut.epoch, cut.tick.number};
      cut.settings = settings;
    }
    const StorageNews told = news(live.front());
    const Floors floors = cuts.empty() ? Floors{} : cuts.back().floors;
    cut.floors = told.true_floors.value_or(floors).at_least(told.floors);
    cut.floors = cut.floors.at_least(std::exchange(next_floors, {}));
    cut.upgrade = upgrade;
    if (cut.switches_engine()) {
      upgrade.reset();
    }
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
      if (settings.member(id)->voter && (*this)[id].publishes) {
        recording.append_publications(std::vector{sample::publication(tick)});
      }
      if (settings.member(id)->voter && (*this)[id].checkpoints && tick % 640 == 0) {
        recording::Checkpoint checkpoint = sample::checkpoint(cut);
        checkpoint.settings.since = settings.since;
        recording.save_checkpoint(checkpoint);
      }
    }
    cuts.push_back(std::move(cut));
  }

  std::deque<Machine> machines_;
  SteadyTime now_;
  Duration into_tick_{};
  std::mt19937_64 random_{1};
};

}  // namespace wam::cluster::upkeep
