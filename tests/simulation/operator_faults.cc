// What operators do to a running cluster.
#include <algorithm>
#include <array>

#include "faults.h"
#include "net/members.h"
#include "process.h"

namespace wam::simulation {
namespace {

using recording::Settings;

// Longer than the cluster waits before it gives a lost voter's role to another node.
constexpr Duration kLongOutage = 14s;
constexpr std::uint32_t kNextEngine = engine::kEngineVersion + 1;

void add_node_then(const Strike& s, Action next) {
  const std::string name = fmt::format("new{}", s.outsiders.operators.size());
  const auto edit = [name](Settings& settings) {
    if (net::find_member(settings, name) == nullptr) {
      net::add_member(settings, {.name = name, .host = name, .port = 7400, .zone = name});
    }
  };
  s.outsiders.operators.emplace_back(s.world, edit, [s, name, next = std::move(next)] {
    const Settings settings = s.world.settings();
    if (const recording::Member* added = net::find_member(settings, name)) {
      s.world.add_machine(added->id, settings);
    }
    next();
  });
}

void add_node(const Strike& s) {
  add_node_then(s, [] {});
}

void retire_node(const Strike& s) {
  add_node_then(s, [s] { retire(s); });
}

void lose_machine_and_retire_it(const Strike& s) {
  s.victim.gone_for_good = true;
  s.victim.kill();
  retire_node(s);
}

void long_outage(const Strike& s) {
  s.victim.kill();
  s.after(kLongOutage + s.length, [s] { s.victim.start(); });
}

// One voter is away when another restarts, and the operator does not wait for it.
void go_on_without(const Strike& s) {
  s.victim.kill();
  s.other.kill();
  s.after(s.length, [s] { s.other.start(); });
  s.after(s.length + 3s, [s] {
    for (const NodeId node : s.world.members()) {
      if (s.chance().percent(75)) {  // Or the order is lost.
        s.outsiders.orders.emplace_back(s.world, node, cluster::GoOnWithout{s.victim.id});
      }
    }
  });
  s.after(s.length + s.chance().between(3s, 6s), [s] { s.victim.start(); });
}

void edit_network(const Strike& s) {
  const std::string name = fmt::format("strip {}", s.outsiders.operators.size());
  const auto edit = [name](Settings& settings) {
    if (std::ranges::count(settings.network.airports, name, &Airport::name) == 0) {
      settings.network.airports.push_back({name, {36.5, -5, 50}, 10});
      ++settings.network.revision;
    }
  };
  s.outsiders.operators.emplace_back(s.world, edit, [] {});
}

void restart_upgraded(const Strike& s, Machine& machine) {
  machine.engine_version = kNextEngine;
  machine.kill();
  s.after(100ms, [&machine] { machine.start(); });
}

// Half the other nodes, two voters, and the rest once the cluster has switched.
void upgrade_next(const Strike& s, Duration give_up_at) {
  std::array<std::vector<Machine*>, 2> old;  // Others, and voters.
  std::size_t others = 0;
  bool switched = false;
  for (const recording::Member& member : s.world.settings().members) {
    const auto found = s.world.machines.find(member.id);
    if (found != s.world.machines.end() && found->second->engine_version != kNextEngine) {
      old.at(member.voter ? 1 : 0).push_back(found->second.get());
    }
    others += member.voter ? 0 : 1;
    const Process* process = s.world.process(member.id);
    switched |= process != nullptr && process->node().status().engine_version == kNextEngine;
  }
  // While no node runs, the members are those of the first cluster file, and may not be all.
  if (switched && old[0].empty() && old[1].empty()) {
    return;
  }
  if (s.world.timeline.now() > give_up_at) {
    throw Violation("the upgrade does not finish");
  }
  if (old[0].size() > (switched ? 0 : (others + 1) / 2)) {
    restart_upgraded(s, *old[0].front());
  } else if (old[1].size() > (switched ? 0 : 1)) {
    restart_upgraded(s, *s.chance().one_of(old[1]));
  }
  s.after(2500ms, [s, give_up_at] { upgrade_next(s, give_up_at); });
}

void upgrade(const Strike& s) {
  s.world.witness.seq_may_leap |= !s.world.single_fault;
  if (std::exchange(s.world.engine_version, kNextEngine) != kNextEngine) {
    upgrade_next(s, s.world.timeline.now() + 3min);
  }
}

void fail_the_old_voter(const Strike& s) {
  for (const recording::Member& member : s.world.settings().members) {
    const auto found = s.world.machines.find(member.id);
    if (member.voter && found != s.world.machines.end() &&
        found->second->engine_version != kNextEngine) {
      s.also(s.chance().one_of<const char*>({"kill", "power-loss", "pause", "cut-off",
                                             "cut-one-way", "cut-from-peers", "flap", "stutter"}),
             *found->second, s.length);
      return;
    }
  }
}

// With three nodes, at any moment of the warm-up or the switch.
void upgrade_and_fail(const Strike& s) {
  upgrade(s);
  s.after(s.chance().between(4s, 19s), [s] { fail_the_old_voter(s); });
}

void upgrade_all_at_once(const Strike& s) {
  s.world.witness.seq_may_leap = true;
  s.world.engine_version = kNextEngine;
  for (const auto& [id, machine] : s.world.machines) {
    restart_upgraded(s, *machine);
  }
}

constexpr std::array kOperatorFaults = std::to_array<Fault>({
    {"add-node", add_node, Reach::kOneMachine, 3},
    {"retire-node", retire_node, Reach::kOneMachine, 3},
    {"lose-machine", lose_machine_and_retire_it, Reach::kOneMachine, 3, true, true},
    {"long-outage", long_outage, Reach::kOneMachine, 5},
    {"go-on-without", go_on_without, Reach::kWider, 3, true},
    {"edit-network", edit_network},
    {"upgrade", upgrade, Reach::kOneMachine, 3},
    {"upgrade-and-fail", upgrade_and_fail, Reach::kWider, 3},
    {"upgrade-all-at-once", upgrade_all_at_once, Reach::kWider},
});

}  // namespace

// Two of the first nodes stay, for an agent that has yet to hear of the others.
void retire(const Strike& s) {
  const Settings& first = s.world.first_settings;
  if (first.member(s.victim.id) != nullptr) {
    if (s.world.retired.size() + 2 >= first.members.size() && !s.victim.gone_for_good) {
      return;
    }
    s.world.retired.insert(s.victim.id);
  }
  const auto edit = [id = s.victim.id](Settings& settings) {
    const auto found = std::ranges::find(settings.members, id, &recording::Member::id);
    if (found != settings.members.end()) {
      found->leaving = true;
    }
  };
  s.outsiders.operators.emplace_back(s.world, edit, [] {});
}

std::span<const Fault> operator_faults() { return kOperatorFaults; }

}  // namespace wam::simulation
