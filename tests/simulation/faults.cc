#include "faults.h"

#include <algorithm>
#include <array>

#include "engine/routing.h"
#include "engine/tiles/tiling.h"
#include "process.h"
#include "recording/layout.h"
#include "sky.h"

namespace wam::simulation {

void Strike::after(Duration delay, Action action) const {
  all_mended = std::max(all_mended, world.timeline.now() + delay);
  world.timeline.after(delay, std::move(action));
}

void Strike::also(std::string_view fault, Machine& machine, Duration its_length) const {
  std::ranges::find(catalogue(), fault, &Fault::name)
      ->strike({world, outsiders, machine, machine, its_length, all_mended});
}

namespace {

// Processes

void kill_for(const Strike& s, Machine& machine, Duration length) {
  machine.kill();
  s.after(length, [&machine] { machine.start(); });
}

void kill_node(const Strike& s) { kill_for(s, s.victim, s.length); }

void pause_for(const Strike& s, Life& life, Duration length) {
  life.pause();
  s.after(length, [paused = life.shared_from_this()] { paused->resume(); });
}

void pause_node(const Strike& s) {
  if (Process* process = s.victim.process()) {
    pause_for(s, *process->life(), s.chance().percent(3) ? 60s : s.length);
  }
}

// Pauses about as long as a lease's parties wait for each other, so that they race to end it.
void stutter(const Strike& s, Machine& machine, double percent_long) {
  for (Duration at{}; at < s.length + 1s;) {
    const Duration stop =
        s.chance().percent(percent_long) ? 700ms : s.chance().between(10ms, 100ms);
    s.after(at, [s, &machine, stop] {
      if (Process* process = machine.process()) {
        pause_for(s, *process->life(), stop);
      }
    });
    at += stop + s.chance().between(1ms, 150ms);
  }
}

void stutter_one(const Strike& s) { stutter(s, s.victim, 0); }

void stutter_all(const Strike& s) {
  s.also("upset-etcd", s.victim, s.length + 1s);
  for (const auto& [id, machine] : s.world.machines) {
    stutter(s, *machine, 5);
  }
}

void kill_etcd(const Strike& s) {
  if (Process* process = s.victim.process()) {
    process->kill_etcd();
  }
}

void kill_while_catching_up(const Strike& s) {
  kill_node(s);
  s.after(s.length + s.chance().between(1ms, 700ms), [s] { kill_node(s); });
}

void restart_all_in_turn(const Strike& s) {
  Duration at{};
  for (const NodeId id : s.world.members()) {
    s.after(at, [s, id] {
      // A node that is being added is a member before it has a machine.
      if (s.world.machines.contains(id)) {
        kill_for(s, *s.world.machines.at(id), 100ms);
      }
    });
    at += s.chance().between(500ms, 2s);
  }
}

// The network

enum Ways : std::uint8_t { kOut = 1, kIn = 2, kBoth = 3 };

void disturb(const Strike& s, NodeId a, NodeId b, Ways ways, Wires::Path harm, Duration length) {
  const auto add = [&wires = s.world.wires, a, b, ways, harm](int times) {
    for (const Ways way : {kOut, kIn}) {
      if ((ways & way) != 0 && a != b) {
        Wires::Path& path = way == kOut ? wires.path(a, b) : wires.path(b, a);
        path.cuts += times * harm.cuts;
        path.loss_percent += times * harm.loss_percent;
        path.extra_delay += times * harm.extra_delay;
      }
    }
  };
  add(1);
  s.after(length, [add] { add(-1); });
}

constexpr Wires::Path kCut{.cuts = 1};

void disturb_peers(const Strike& s, Ways ways, Wires::Path harm, Duration length) {
  for (const auto& [id, machine] : s.world.machines) {
    disturb(s, s.victim.id, id, ways, harm, length);
  }
}

void disturb_all(const Strike& s, Ways ways, Wires::Path harm, Duration length) {
  disturb_peers(s, ways, harm, length);
  disturb(s, s.victim.id, kOutside, ways, harm, length);
}

void cut_off(const Strike& s) { disturb_all(s, kBoth, kCut, s.length); }
void cut_one_way(const Strike& s) {
  disturb_all(s, s.chance().percent(50) ? kIn : kOut, kCut, s.length);
}
void cut_pair(const Strike& s) { disturb(s, s.victim.id, s.other.id, kBoth, kCut, s.length); }
void cut_from_peers(const Strike& s) { disturb_peers(s, kBoth, kCut, s.length); }
void lose_packets(const Strike& s) { disturb_all(s, kBoth, {.loss_percent = 5}, s.length); }
void move_away(const Strike& s) { disturb_peers(s, kBoth, {.extra_delay = 15ms}, s.length); }

void flap(const Strike& s) {
  for (Duration at{}; at < s.length + 1s;) {
    const Duration down = s.chance().between(20ms, 500ms);
    s.after(at, [s, down] { disturb_all(s, kBoth, kCut, down); });
    at += down + s.chance().between(20ms, 500ms);
  }
}

void upset_etcd(const Strike& s) {
  s.world.etcd.mishap_percent += 15;
  s.mend([s] { s.world.etcd.mishap_percent -= 15; });
}

// Disks

void cut_power(const Strike& s, Machine& machine) {
  machine.lose_power();
  s.after(s.length + s.chance().between(0s, 500ms), [&machine] { machine.start(); });
}

void lose_power(const Strike& s) { cut_power(s, s.victim); }

void empty_disk(const Strike& s) {
  kill_node(s);
  s.victim.disk.restore({});
}

void old_disk(const Strike& s) {
  kill_node(s);
  s.victim.disk.restore(s.victim.old_copy);
}

void flip_bit(const Strike& s) {
  using namespace recording;
  s.victim.disk.flip_bit(
      s.chance().one_of<const char*>({kIntakeFolder, kPacksFolder, kCheckpointsFolder, kCutsFolder,
                                      kReportsFolder, kSettingsFile}));
  s.world.bit_flipped = true;
  if (s.chance().percent(70)) {
    kill_node(s);
  }
}

void fill_disk(const Strike& s) {
  s.victim.disk.set_capacity(s.victim.disk.used_bytes() +
                             s.chance().one_of<int>({0, 500, 100'000}));
  s.mend([s] { s.victim.disk.set_capacity(std::uint64_t{1} << 40); });
}

void slow_syncs(const Strike& s) {
  s.victim.extra_sync_time += 400ms;
  s.mend([s] { s.victim.extra_sync_time -= 400ms; });
}

void fail_sync(const Strike& s) {
  s.victim.disk.fail_syncs(1 + static_cast<int>(s.chance().below(3)));
  s.mend([s] { lose_power(s); });  // Only then does the damage show.
}

// Clocks

void step_clock(const Strike& s) {
  const auto step = s.chance().one_of<Duration>({-1h, -10s, 10s, 1h});
  s.victim.wall_clock_error += step;
  s.mend([s, step] { s.victim.wall_clock_error -= step; });
}

// As when they share a bad time server.
void step_all_clocks(const Strike& s) {
  const auto step = s.chance().one_of<Duration>({-1h, -10s, 10s, 1h});
  for (const auto& [id, machine] : s.world.machines) {
    machine->wall_clock_error += step;
    s.after(std::min<Duration>(s.length, 3s),
            [&error = machine->wall_clock_error, step] { error -= step; });
  }
}

void restart_with_wrong_clock(const Strike& s) {
  step_clock(s);
  kill_for(s, s.victim, s.length / 4);
}

// Clients

void stop_reading(const Strike& s) {
  pause_for(s, s.outsiders.consumers.back().client().life(), 2 * s.length);
}

void resume_feed(const Strike& s) {
  const std::uint64_t seq = 1 + s.chance().below(s.world.witness.reports() + 1);
  s.outsiders.consumers.emplace_back(s.world, "resumer", seq);
}

void join_feed(const Strike& s) {
  s.outsiders.consumers.emplace_back(s.world, "newcomer", std::nullopt);
}

void join_feed_as_a_node_returns(const Strike& s) {
  kill_node(s);
  s.after(s.length + s.chance().between(0ms, 100ms), [s] {
    join_feed(s);
    resume_feed(s);
  });
}

void reconnect_stations(const Strike& s) {
  for (Agent& agent : s.outsiders.agents) {
    agent.client().break_lines();
  }
}

void send_backlog(const Strike& s) {
  for (Agent& agent : s.outsiders.agents) {
    agent.add_backlog(10min, 5s);
  }
}

// The engine

engine::LaneId some_busy_lane(const Strike& s) {
  engine::Traffic traffic{{}, hear(Timeline::kStart, Timeline::kStart + 200ms)};
  traffic.batches.push_back({.count = static_cast<std::uint32_t>(traffic.receptions.size())});
  engine::TickInput input;
  engine::deal(traffic, engine::LaneSet().set(), input);
  for (;;) {
    const auto lane = static_cast<engine::LaneId>(s.chance().below(engine::kLaneCount));
    if (!input.lanes[lane].empty()) {
      return lane;
    }
  }
}

void slow_down(const Strike& s, Machine& machine) {
  const Duration extra = s.chance().between(30ms, 100ms);  // More than a tick, for each job.
  machine.extra_compute_time += extra;
  s.mend([&machine, extra] { machine.extra_compute_time -= extra; });
}

void slow_engine(const Strike& s) { slow_down(s, s.victim); }

void overload(const Strike& s) {
  for (const auto& [id, machine] : s.world.machines) {
    slow_down(s, *machine);
  }
}

// No tick that far ahead can have been computed yet.
engine::TickNumber coming_tick(const Strike& s) {
  engine::TickNumber settled = s.world.witness.last_tick();
  for (const auto& [id, machine] : s.world.machines) {
    if (const Process* process = machine->process()) {
      settled = std::max(settled, process->node().status().settled.tick);
    }
  }
  return settled + 5;
}

void crash_lane(const Strike& s) {
  s.world.engine_faults.push_back({coming_tick(s), some_busy_lane(s)});
}

// One that changes reports strikes a lane or a tile.
template <bool kChangesReports>
void corrupt_copy(const Strike& s) {
  EngineFault fault{coming_tick(s), some_busy_lane(s), s.victim.id, kChangesReports};
  if (kChangesReports && fault.tick % 2 == 0) {
    const Network& network = tiny_network();
    fault.unit = recording::stage_of_tile(
        engine::Tiling(network).tile_at(to_ecef(network.stations.front().position)));
  }
  s.world.engine_faults.push_back(fault);
  s.after(2s, [] {});               // Time for a report to fall due.
  s.world.timeline.every(2s, [s] {  // An operator answers the alarm.
    const Process* process = s.victim.process();
    const auto is_alarm = [&](const cluster::MemberStatus& node) {
      return node.member.id == s.victim.id && node.state == cluster::NodeState::kOutOfService;
    };
    if (process != nullptr && std::ranges::any_of(process->node().status().members, is_alarm)) {
      kill_for(s, s.victim, 100ms);
    }
  });
}

// More than one

void kill_two(const Strike& s) {
  kill_node(s);
  s.after(s.chance().between(0s, s.length), [s] { kill_for(s, s.other, s.length); });
}

void old_disk_while_another_is_cut_off(const Strike& s) {
  cut_off({s.world, s.outsiders, s.other, s.victim, 2 * s.length, s.all_mended});
  s.after(s.chance().between(0s, 300ms), [s] { old_disk(s); });
}

// The only voter that knows the newest ticks is out of reach of the two that could go on.
void stale_majority(const Strike& s) {
  s.also(s.chance().one_of<const char*>({"cut-off", "kill"}), s.other, s.length);
  s.mend([s] {
    old_disk(s);
    for (const auto& [id, machine] : s.world.machines) {
      if (id != s.victim.id && id != s.other.id) {
        cut_off({s.world, s.outsiders, *machine, s.victim, s.length + 5s, s.all_mended});
      }
    }
  });
}

void second_failure_in_a_rejoin(const Strike& s) {
  kill_node(s);
  const auto second =
      s.chance().one_of<void (*)(const Strike&)>({kill_node, kill_etcd, pause_node, cut_off});
  s.after(s.length + s.chance().between(0s, 700ms), [s, second] {
    second({s.world, s.outsiders, s.other, s.victim, s.length, s.all_mended});
  });
}

void lose_all_power(const Strike& s) {
  for (const auto& [id, machine] : s.world.machines) {
    cut_power(s, *machine);
  }
}

void lose_all_power_and_a_disk(const Strike& s) {
  lose_all_power(s);
  (s.chance().percent(50) ? empty_disk : old_disk)(s);
}

constexpr Reach kOne = Reach::kOneMachine;
constexpr Reach kWider = Reach::kWider;

constexpr std::array kCatalogue = std::to_array<Fault>({
    {"kill", kill_node},
    {"pause", pause_node},
    {"stutter", stutter_one},
    {"stutter-all", stutter_all, Reach::kWider, 3},
    {"kill-etcd", kill_etcd, kOne, 3},
    {"kill-while-catching-up", kill_while_catching_up},
    {"restart-all-in-turn", restart_all_in_turn, kWider},
    {"cut-off", cut_off},
    {"cut-one-way", cut_one_way},
    {"cut-pair", cut_pair, kOne, 3},
    {"cut-from-peers", cut_from_peers, kOne, 3},
    {"flap", flap},
    {"lose-packets", lose_packets},
    {"distant-site", move_away, kOne, 3},
    {"upset-etcd", upset_etcd, kWider, 3},
    {"power-loss", lose_power},
    {"empty-disk", empty_disk, kOne, 3, true},
    {"old-disk", old_disk, kOne, 3, true},
    {"flip-bit", flip_bit, kOne, 3, true},
    {"full-disk", fill_disk},
    {"slow-syncs", slow_syncs},
    {"failed-sync", fail_sync},
    {"step-clock", step_clock, kOne, 3},
    {"wrong-clock-at-start", restart_with_wrong_clock, kOne, 3},
    {"step-all-clocks", step_all_clocks, kWider, 1, false, true},
    {"stop-reading", stop_reading, kWider},
    {"resume-feed", resume_feed},
    {"join-feed", join_feed},
    {"join-feed-as-node-returns", join_feed_as_a_node_returns},
    {"reconnect-stations", reconnect_stations},
    {"backlog", send_backlog},
    {"slow-engine", slow_engine, kOne, 3},
    {"overload", overload, kWider},
    {"crash-lane", crash_lane, kWider},
    {"odd-copy", corrupt_copy<false>, kOne, 3},
    {"wrong-copy", corrupt_copy<true>, kOne, 3, false, true},
    {"kill-two", kill_two, kWider, 3},
    {"old-disk-and-cut-off", old_disk_while_another_is_cut_off, kWider, 3, true},
    {"stale-majority", stale_majority, kWider, 3, true},
    {"second-failure-in-rejoin", second_failure_in_a_rejoin, kWider, 3},
    {"all-power-loss", lose_all_power, kWider},
    {"all-power-loss-and-a-disk", lose_all_power_and_a_disk, kWider, 3, true},
});

}  // namespace

std::span<const Fault> catalogue() {
  static const std::vector<Fault> all = [] {
    std::vector<Fault> faults(kCatalogue.begin(), kCatalogue.end());
    faults.insert(faults.end(), operator_faults().begin(), operator_faults().end());
    faults.insert(faults.end(), voter_faults().begin(), voter_faults().end());
    faults.insert(faults.end(), disk_faults().begin(), disk_faults().end());
    return faults;
  }();
  return all;
}

}  // namespace wam::simulation
