#include "audit.h"

#include <algorithm>
#include <map>

#include "cluster/compute/checkpoints.h"
#include "recording/history/export.h"
#include "recording/history/replay.h"
#include "recording/pipeline.h"
#include "recording/recording.h"
#include "recording/seq_leap.h"

namespace wam::simulation {
namespace {

using recording::Cut;

// A copy of what one machine has synced, so that looking at it changes nothing.
class DiskCopy {
 public:
  explicit DiskCopy(const Machine& machine) {
    files_.restore(machine.disk.synced_snapshot());
    recording_.emplace(files_, kDataFolder);
    if (const std::optional<Cut> head = recording_->head()) {
      for (Cut& cut : recording_->read_cuts(1, head->tick.number)) {
        cuts.emplace(cut.hash(), std::move(cut));
      }
    }
  }

  [[nodiscard]] const recording::Recording& recording() const { return *recording_; }

  std::map<Digest, Cut> cuts;

 private:
  recording::MemoryFileSystem files_;
  std::optional<recording::Recording> recording_;
};

struct StoredTick {
  Cut cut;
  int cut_copies = 0;
  std::vector<std::pair<engine::Traffic, int>> blocks;  // Each with its number of copies.
};

using Disks = std::vector<std::unique_ptr<DiskCopy>>;

StoredTick gather(const Disks& disks, const Cut& cut) {
  StoredTick tick{cut};
  const Digest hash = cut.hash();
  for (const auto& disk : disks) {
    tick.cut_copies += disk->cuts.contains(hash) ? 1 : 0;
  }
  for (const recording::BlockId id : cut.blocks()) {
    auto& [traffic, copies] = tick.blocks.emplace_back();
    for (const auto& disk : disks) {
      const auto block =
          copies < 2 ? disk->recording().read_block(id, cut.tick.number) : std::nullopt;
      if (block && ++copies == 1) {
        traffic = recording::decode_traffic(*block->traffic).value();
      }
    }
  }
  return tick;
}

// The chain of cuts that ends in the highest one that has a chain, found by hashes alone.
std::vector<StoredTick> read_history(World& world) {
  Disks disks;
  std::map<Digest, const Cut*> cuts;
  for (const NodeId node : world.machines_left()) {
    disks.push_back(std::make_unique<DiskCopy>(*world.machines[node]));
    for (const auto& [hash, cut] : disks.back()->cuts) {
      cuts[hash] = &cut;
    }
  }
  std::multimap<recording::Position, std::pair<Digest, const Cut*>> rising;
  for (const auto& [hash, cut] : cuts) {
    rising.emplace(cut->position(), std::pair(hash, cut));
  }
  std::set<Digest> rooted{0};
  Digest head = 0;
  for (const auto& [position, entry] : rising) {
    const Cut& cut = *entry.second;
    if (rooted.contains(cut.parent) && !(cut.settings && world.is_lost(*cut.settings))) {
      rooted.insert(head = entry.first);
    }
  }
  std::vector<StoredTick> history;
  for (; head != 0; head = cuts[head]->parent) {
    history.push_back(gather(disks, *cuts[head]));
  }
  std::ranges::reverse(history);
  return history;
}

void require_copies(const World& world, const std::vector<StoredTick>& history, int needed) {
  needed = std::min(needed, static_cast<int>(world.first_settings.members.size()));
  std::map<ReceptionKey, int> best;
  for (const StoredTick& tick : history) {
    for (const auto& [traffic, copies] : tick.blocks) {
      for (const Reception& reception : traffic.receptions) {
        int& most = best[key_of(reception)];
        most = std::max(most, std::min(copies, tick.cut_copies));
      }
    }
  }
  for (const auto& [key, at] : world.witness.acknowledgements()) {
    if (best[key] < needed) {
      throw Violation("a reception of station {}, acknowledged at {:.3f} s, is on {} disks",
                      key.first, to_seconds(at), best[key]);
    }
  }
  for (const auto& [number, sighting] : world.witness.ticks()) {
    const StoredTick* tick = number <= history.size() ? &history[number - 1] : nullptr;
    int copies =
        tick != nullptr && tick->cut.tick == sighting.publication.tick ? tick->cut_copies : 0;
    for (std::size_t i = 0; copies > 0 && i < tick->blocks.size(); ++i) {
      copies = std::min(copies, tick->blocks[i].second);
    }
    if (copies < needed) {
      throw Violation("tick {}, published at {:.3f} s, is on {} disks", number,
                      to_seconds(sighting.at), copies);
    }
  }
}

// Those after the newest checkpoint are computed again at the next start, unless that is an
// upgrade which makes `seq` leap past them.
void check_stored_reports(World& world) {
  engine::TickNumber checkpoint = 0;
  std::set<engine::TickNumber> stored;
  std::map<std::pair<Digest, std::uint32_t>, Bytes> calibrators;  // By cut and engine.
  for (const NodeId node : world.machines_left()) {
    const DiskCopy disk(*world.machines[node]);
    if (const auto first = disk.recording().checkpoint_between(1, cluster::kCheckpointTicks);
        first && calibrators.try_emplace({first->cut, first->engine_version}, first->calibrator)
                         .first->second != first->calibrator) {
      throw Violation("two disks' checkpoints of tick {} differ", first->tick.number);
    }
    if (const auto newest = disk.recording().newest_checkpoint()) {
      checkpoint = std::max(checkpoint, newest->tick.number);
    }
    for (const engine::Publication& publication :
         disk.recording().publications_between(1, world.witness.last_tick())) {
      world.witness.published(fmt::format("the disk of n{}", node), publication);
      stored.insert(publication.tick.number);
    }
  }
  for (const auto& [tick, sighting] : world.witness.ticks()) {
    if (tick <= checkpoint && !stored.contains(tick) && !world.witness.seq_may_leap) {
      throw Violation("the reports of tick {} are on no disk", tick);
    }
  }
}

// One build can only pose as another version, and the reference has no second to pose as.
bool is_upgraded(const Cut& cut) { return cut.engine_version != engine::kEngineVersion; }

void compute_in_one_process(World& world, const std::vector<StoredTick>& history) {
  std::map<engine::TickNumber, std::vector<recording::StageId>> skipped;
  for (const StoredTick& tick : history) {
    for (const recording::Skip& skip : tick.cut.skips) {
      if (skip.engine_version == engine::kEngineVersion) {
        skipped[skip.tick].push_back(skip.stage);
      }
    }
  }
  std::shared_ptr<const Network> network;
  engine::TickNumber done = 0;
  const auto source = [&]() -> std::optional<recording::TickOrder> {
    if (done == world.witness.last_tick() || is_upgraded(history.at(done).cut)) {
      return std::nullopt;
    }
    const StoredTick& tick = history.at(done++);
    if (tick.cut.settings) {
      network = std::make_shared<const Network>(tick.cut.settings->network);
    }
    const auto deal = [&tick, network](engine::TickInput& input) {
      const engine::BeaconSieve sampling(*network);
      for (const auto& [traffic, copies] : tick.blocks) {
        engine::deal(traffic, engine::LaneSet().set(), input, &sampling);
      }
    };
    recording::TickOrder order{tick.cut.tick, network, deal, skipped[done]};
    order.least_seq = world.witness.allows_leap_at(done) ? least_seq(tick.cut, order.skipped) : 0;
    order.fit_overtime = tick.cut.fit_overtime;
    order.oldest_report = tick.cut.oldest_report;
    order.late_tiles = tick.cut.late_tiles;
    return order;
  };
  FeedRules rules("one process", 1);
  const auto sink = [&](const recording::TickResult& result) {
    if (result.publication.first_seq > rules.next_seq() &&
        world.witness.allows_leap_at(result.publication.tick.number)) {
      rules.allow_gap();
    }
    rules.check(result.publication);
    world.witness.published("one process", result.publication);
  };
  recording::Pipeline().run(source, sink, 1);
}

// Puts every disk but one into `files`, and returns their folders.
std::vector<recording::Path> gather_folders(World& world, recording::MemoryFileSystem& files) {
  const std::vector<NodeId> nodes = world.machines_left();
  const bool all_needed = nodes.size() == 1 || world.bit_flipped;
  const NodeId left_out = all_needed ? kOutside : world.timeline.chance.one_of(nodes);
  recording::MemoryFileSystem::Snapshot all;
  std::vector<recording::Path> folders;
  for (const NodeId node : nodes) {
    const recording::Path& folder = folders.emplace_back(fmt::format("/n{}", node));
    for (auto& [path, bytes] : world.machines[node]->disk.snapshot()) {
      if (node != left_out) {
        all[folder / path.lexically_relative(kDataFolder)] = std::move(bytes);
      }
    }
  }
  files.restore(all);
  return folders;
}

void check_export(const World& world, recording::History& history) {
  std::map<ReceptionKey, int> times;
  const auto count = [&](std::span<const Reception> receptions) {
    for (const Reception& reception : receptions) {
      ++times[key_of(reception)];
    }
  };
  recording::read_receptions(history, {}, count, [](const engine::Tick&) {});
  for (const auto& [key, at] : world.witness.acknowledgements()) {
    if (times[key] != 1) {
      throw Violation("export has {} times a reception that was acknowledged at {:.3f} s",
                      times[key], to_seconds(at));
    }
  }
}

void check_replay(World& world, recording::History& history, const std::vector<StoredTick>& ticks) {
  const auto upgraded = std::ranges::find_if(ticks, is_upgraded, &StoredTick::cut);
  const engine::TickNumber last =
      std::min<engine::TickNumber>(world.witness.last_tick(), upgraded - ticks.begin());
  engine::TickNumber replayed = 0;
  const auto sink = [&](const auto& /*settings*/, const engine::Publication& publication) {
    world.witness.published("replay", publication);
    ++replayed;
  };
  if (last > 0) {
    recording::replay(history, {.to = ticks[last - 1].cut.tick.time + 1ns}, 1, sink);
  }
  // The new engine's ticks replay from the switch.
  if (last < world.witness.last_tick()) {
    const recording::TimeRange times{ticks[last].cut.tick.time,
                                     ticks[world.witness.last_tick() - 1].cut.tick.time + 1ns};
    recording::replay(history, times, 1, sink, ticks[last].cut.engine_version);
  }
  if (replayed != world.witness.last_tick()) {
    throw Violation("replay gave {} of {} ticks", replayed, world.witness.last_tick());
  }
}

}  // namespace

void audit_durability(World& world) {
  require_copies(world, read_history(world), world.disk_lost ? 1 : 2);
}

void audit_history(World& world) {
  const std::vector<StoredTick> history = read_history(world);
  require_copies(world, history, world.bit_flipped ? 1 : 2);
  check_stored_reports(world);
  compute_in_one_process(world, history);

  recording::MemoryFileSystem files;
  recording::History from_folders(files, gather_folders(world, files), [](const std::string&) {});
  check_export(world, from_folders);
  check_replay(world, from_folders, history);
}

}  // namespace wam::simulation
