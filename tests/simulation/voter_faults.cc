// Faults that strike while the voters change, or while they found an epoch.
#include <array>
#include <set>
#include <string>

#include "faults.h"
#include "process.h"

namespace wam::simulation {
namespace {

constexpr Duration kStalledSync = 1200ms;  // Too slow for a vote that is in step.

void restart_after(const Strike& s, Machine& machine, Duration delay) {
  s.after(delay, [&machine] { machine.start(); });
}

void spoil_disk(const Strike& s, Machine& machine) {
  if (s.chance().percent(50)) {
    machine.disk.restore({});
  } else {
    machine.disk.restore(machine.old_copy);
  }
}

void stall_syncs(const Strike& s, Machine& machine, Duration length) {
  machine.extra_sync_time += kStalledSync;
  s.after(length, [&machine] { machine.extra_sync_time -= kStalledSync; });
}

// At any step of passing the victim's vote on.
void retire_and_fail(const Strike& s) {
  s.also("retire-node", s.victim, s.length);
  const auto* fault = s.chance().one_of<const char*>(
      {"kill", "kill-etcd", "pause", "cut-off", "power-loss", "all-power-loss"});
  s.after(s.chance().between(0s, 3s), [s, fault] {
    s.also(fault, *s.world.machines.at(s.chance().one_of(s.world.machines_left())), s.length);
  });
}

// The newest ticks are on the disk that is lost and on that of the leaver, which returns last.
void retire_and_lose_a_disk(const Strike& s) {
  const Duration crash = s.chance().between(0s, 12s);
  std::set<std::string> zones_left;
  for (const recording::Member& member : s.world.settings().members) {
    if (member.id != s.victim.id && !member.leaving) {
      zones_left.insert(member.zone);
    }
  }
  if (s.world.single_fault && zones_left.size() >= recording::kVoters) {
    retire(s);  // A node that was added first would have a quick disk.
  } else {
    s.also("retire-node", s.victim, s.length);
  }
  for (const auto& [id, machine] : s.world.machines) {
    if (id != s.victim.id && id != s.other.id && s.chance().percent(90)) {
      stall_syncs(s, *machine, crash);
    }
  }
  s.after(crash, [s] {
    for (const auto& [id, machine] : s.world.machines) {
      machine->lose_power();
      restart_after(s, *machine, id == s.victim.id ? s.length + 5s : s.length);
    }
    spoil_disk(s, s.other);
  });
}

// Before, while or after the absent voter drops out of the electorate, or its vote passes on.
template <bool kLosesItsDisk>
void restart_beside_an_absent_voter(const Strike& s) {
  const Duration alone = s.chance().between(2s, s.chance().percent(70) ? 5s : 12s);
  s.also(s.chance().one_of<const char*>({"kill", "cut-off"}), s.victim,
         alone + s.chance().between(0s, 8s));
  s.after(alone, [s] {
    s.also("power-loss", s.other, s.length);
    if (kLosesItsDisk) {
      spoil_disk(s, s.other);
    }
  });
}

void lose_zone(const Strike& s) {
  const recording::Settings settings = s.world.settings();
  for (const recording::Member& member : settings.members) {
    if (member.zone == settings.member(s.victim.id)->zone && s.world.machines.contains(member.id)) {
      s.also("power-loss", *s.world.machines.at(member.id), s.length);
    }
  }
}

void go_on_without_the_victim(const Strike& s) {
  for (const auto& [id, machine] : s.world.machines) {
    machine->lose_power();
    restart_after(s, *machine, id == s.victim.id ? 9s : 0s);
  }
  s.after(2500ms, [s] {
    for (const NodeId node : s.world.members()) {
      s.outsiders.orders.emplace_back(s.world, node, cluster::GoOnWithout{s.victim.id});
    }
  });
}

void await_second_founding(const Strike& s, Duration give_up_at) {
  const Process* process = s.victim.process();
  if (s.world.timeline.now() < give_up_at &&
      (process == nullptr || process->node().status().counters["epochs_founded"] < 2)) {
    s.after(20ms, [s, give_up_at] { await_second_founding(s, give_up_at); });
    return;
  }
  s.world.etcd.mishap_percent -= 100;
  const Duration crash = s.chance().between(500ms, kStalledSync);
  for (const auto& [id, machine] : s.world.machines) {
    if (id != s.victim.id) {
      stall_syncs(s, *machine, crash);
    }
  }
  s.after(crash, [s] { go_on_without_the_victim(s); });
}

// One epoch makes no cut, and only the victim syncs the first of the next.
void lose_power_in_a_founding(const Strike& s) {
  s.world.etcd.mishap_percent += 100;
  s.also("all-power-loss", s.victim, s.length);
  await_second_founding(s, s.world.timeline.now() + s.length + 12s);
}

// Epochs are then numbered by their promises alone.
void lose_power_in_a_founding_with_slow_clocks(const Strike& s) {
  for (const auto& [id, machine] : s.world.machines) {
    machine->wall_clock_error -= 1h;
    s.after(s.length + 12s, [&error = machine->wall_clock_error] { error += 1h; });
  }
  lose_power_in_a_founding(s);
}

void found_with_wrong_clocks(const Strike& s) {
  s.also("all-power-loss", s.victim, s.length);
  s.after(s.length, [s] { s.also("step-all-clocks", s.victim, 3s); });
}

// Of the same cluster, begun on other disks, perhaps by wrong clocks.
void put_in_a_disk_of_another_history(const Strike& s) {
  World lost(s.world.seed, static_cast<int>(s.world.first_settings.members.size()));
  lost.timeline.chance = Chance(s.chance().bits());
  const auto error = s.chance().one_of<Duration>({-1h, 0s, 1h});
  for (const auto& [id, machine] : lost.machines) {
    machine->wall_clock_error += error;
  }
  const Outsiders outsiders{lost};
  lost.timeline.run_for(s.chance().between(2s, 6s));
  for (const recording::Branch& branch : lost.settings().lineage) {
    s.world.lost_branches.insert(branch.id);
  }
  Machine& machine = *lost.machines.at(lost.machines.contains(s.victim.id) ? s.victim.id : 1);
  machine.kill();
  s.victim.disk.restore(machine.disk.snapshot());
}

// A node that is outvoted stops, and an operator empties its folder. If neither side has a
// majority, the operator empties those of the lost history.
template <bool kInAColdStart>
void return_on_a_lost_history(const Strike& s) {
  s.also(kInAColdStart ? "all-power-loss" : "kill", s.victim, s.length);
  if (s.world.witness.last_tick() < 10) {  // Until then, either history is as good as the other.
    return;
  }
  put_in_a_disk_of_another_history(s);
  s.world.timeline.every(10s, [s] {
    for (const auto& [id, machine] : s.world.machines) {
      const Process* process = machine->process();
      if (process != nullptr && s.world.is_lost(process->node().settings())) {
        s.also("empty-disk", *machine, 100ms);
      }
    }
  });
  s.world.timeline.every(100ms, [s] {
    for (const auto& [id, machine] : s.world.machines) {
      if (machine->process() != nullptr && machine->process()->node().is_outvoted()) {
        s.also("empty-disk", *machine, 100ms);
      }
    }
  });
}

constexpr std::array kVoterFaults = std::to_array<Fault>({
    {"retire-and-fail", retire_and_fail, Reach::kWider, 3},
    {"retire-and-lose-a-disk", retire_and_lose_a_disk, Reach::kWider, 3, true},
    {"restart-beside-absent-voter", restart_beside_an_absent_voter<false>, Reach::kWider, 3},
    {"bad-disk-beside-absent-voter", restart_beside_an_absent_voter<true>, Reach::kWider, 3, true},
    {"lose-zone", lose_zone, Reach::kWider, 4},
    {"power-loss-in-a-founding", lose_power_in_a_founding, Reach::kWider, 3, true},
    {"slow-clocks-and-power-loss", lose_power_in_a_founding_with_slow_clocks, Reach::kWider, 3,
     true, true},
    {"wrong-clocks-in-a-founding", found_with_wrong_clocks, Reach::kWider, 1, false, true},
    {"lost-history", return_on_a_lost_history<false>, Reach::kOneMachine, 3, true},
    {"lost-history-in-a-cold-start", return_on_a_lost_history<true>, Reach::kWider, 3, true},
});

}  // namespace

std::span<const Fault> voter_faults() { return kVoterFaults; }

}  // namespace wam::simulation
