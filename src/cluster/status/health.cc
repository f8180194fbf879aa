#include "cluster/status/health.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

#include "cluster/compute/duty.h"
#include "cluster/compute/placement.h"
#include "cluster/status/shortages.h"
#include "cluster/upkeep/margin.h"
#include "recording/seq_leap.h"

namespace wam::cluster {
namespace {

constexpr Duration kStoppedAfter = 1s;
constexpr Duration kClockAlarm = 1s;
constexpr TickNumber kCaughtUpWithinTicks = 20;
// Its last word may be so old, and still say why no other has come.
constexpr Duration kLoadLasts = 3s;

bool has_just_paused(const Heartbeat& news) {
  return news.service.load && news.service.load->machine.has_just_paused;
}

NodeState state_of(const Peer& peer, bool in_reach, TickNumber settled) {
  const EngineNews& news = peer.news.engine;
  if (!in_reach) {
    return NodeState::kDown;
  }
  if (news.out_of_service) {
    return NodeState::kOutOfService;
  }
  // One that is taking over further lanes, because another node has failed, is still live.
  const bool caught_up = news.computed > 0 && news.computed + kCaughtUpWithinTicks >= settled &&
                         (news.live.any() || news.wanted.none()) &&
                         (peer.news.feed.live || !peer.member.voter);
  return caught_up ? NodeState::kLive : NodeState::kCatchingUp;
}

MemberStatus status_of(const Peer& peer, bool in_reach, TickNumber settled,
                       WallTime tick_time_then) {
  const Heartbeat& news = peer.news;
  return {.member = peer.member,
          .state = state_of(peer, in_reach, settled),
          .voting = in_reach && peer.member.voter && news.voter.dependable,
          .publishing = in_reach && news.feed.live,
          .storing = in_reach && news.storing,
          .engine_version = peer.other_engine.value_or(news.engine.version),
          .lanes = in_reach ? static_cast<std::uint32_t>(lanes_in(news.engine.live).count()) : 0,
          .computed_tick = news.engine.computed,
          .clock_error = in_reach ? news.wall_clock - tick_time_then : Duration{},
          .disk = news.storage.disk,
          .disk_lasts = news.storage.disk_lasts,
          .repairing = in_reach && news.storage.repairing};
}

// A silence of a moment shows no failure where one of the two nodes is known to be held up.
void add_members(const Mesh& mesh, TickNumber settled, WallTime now, NodeStatus& status) {
  const auto list = [&](const auto& has_an_excuse) {
    status.members.clear();
    for (const Peer& peer : mesh.peers()) {
      const bool in_reach =
          peer.responsive || (peer.alive && peer.introduced && has_an_excuse(peer.id()));
      const Duration age = mesh.now() - peer.news_heard;
      status.members.push_back(status_of(peer, in_reach, settled, now - age));
      if (peer.id() == mesh.self() || age < kLoadLasts) {
        status.members.back().load = peer.news.service.load;
      }
    }
  };
  list([](NodeId) { return false; });
  status.load = judge_load(status.members);
  const auto is_held_up = [&](NodeId node) {
    return std::ranges::any_of(status.load.shortages, [&](const NodeLack& shortage) {
      return shortage.node == node && shortage.lack != Lack::kDisk;
    });
  };
  const bool doubts_all = has_just_paused(mesh.mine()) || is_held_up(mesh.self());
  list([&](NodeId node) { return doubts_all || is_held_up(node); });
  const auto self = std::ranges::find(status.members, mesh.self(),
                                      [](const MemberStatus& node) { return node.member.id; });
  for (MemberStatus& node : status.members) {
    if (self != status.members.end() && may_only_seem_slow(node, *self)) {
      node.clock_error = {};
    }
  }
}

// An overload sets in sooner than means of some seconds show it, and one stage may be too slow
// while cores are free. A large network's start also puts work off, with nothing short. Behind full
// links, work comes in bursts that make a sound node busy.
void name_what_shedding_goes_by(const Mesh& mesh, NodeStatus& status) {
  if (status.shedding < engine::Shedding::kSurplus || !status.load.shortages.empty() ||
      (status.load.put_off_pct > 0 && mesh.mine().warmth.holds_back)) {
    return;
  }
  for (const Peer& peer : mesh.peers()) {
    const Pressure pressure = peer.alive ? peer.news.load.pressure : Pressure::kIdle;
    if (pressure != Pressure::kStarved && mesh.links().was_choked(peer.id())) {
      status.load.shortages.push_back({peer.id(), Lack::kLink});
    } else if (pressure == Pressure::kStarved ||
               (pressure == Pressure::kBusy && !mesh.links().are_feared())) {
      status.load.shortages.push_back({peer.id(), Lack::kCpu});
    }
  }
}

std::optional<std::string> unsteadiness_of(const Mesh& mesh, const NodeStatus& status) {
  for (const MemberStatus& node : status.members) {
    if (node.load && stutters(node.load->machine)) {
      const NodeLack shortage{node.member.id, Lack::kSteadiness};
      return shortage_texts({&shortage, 1}, status.members).front();
    }
  }
  return has_just_paused(mesh.mine())
             ? std::optional(mesh.name_of(mesh.self()) + " has just stood still")
             : std::nullopt;
}

void add_problems_of(const MemberStatus& node, const Mesh& mesh, NodeStatus& status) {
  const auto add = [&](const std::string& predicate) {
    status.problems.push_back(fmt::format("{} {}", node.member.name, predicate));
  };
  if (node.state == NodeState::kDown) {
    const auto other = mesh.peer(node.member.id)->other_engine;
    add(other ? fmt::format("has engine version {}, and {} has {}: they cannot work together",
                            *other, mesh.name_of(mesh.self()), mesh.mine().engine.version)
              : "is down or out of reach");
    return;
  }
  if (node.state == NodeState::kOutOfService) {
    add("computed other results than two other nodes: check the machine, then restart it");
  } else if (node.state == NodeState::kCatchingUp) {
    add("is catching up");
  }
  if (node.member.voter && !node.voting) {
    add("is not voting");
  }
  if (!node.storing) {
    add("is not storing receptions");
  }
  if (std::chrono::abs(node.clock_error) > kClockAlarm) {
    add(fmt::format("has a wall clock that is {:+.1f} s off", to_seconds(node.clock_error)));
  }
}

bool lanes_are_moving(const Mesh& mesh) {
  return std::ranges::any_of(mesh.peers(), [](const Peer& peer) {
    return peer.news.engine.live != peer.news.engine.wanted;
  });
}

// Why no reports can come, if that is so.
std::optional<std::string> stoppage_of(const NodeStatus& status, std::size_t quorum) {
  if (status.settled.tick == 0 || status.since_last_tick >= kStoppedAfter) {
    return "no ticks are being settled";
  }
  if (std::ranges::none_of(status.members, &MemberStatus::publishing)) {
    return "no node is publishing on time";
  }
  // Ticks then go on, but they are empty.
  if (std::cmp_less(std::ranges::count(status.members, true, &MemberStatus::storing), quorum)) {
    return "too few nodes are storing, so no reception can be saved or reported";
  }
  return std::nullopt;
}

}  // namespace

NodeStatus assess(const Mesh& mesh, const CutLog& log, WallTime now) {
  NodeStatus status{.self = mesh.self(),
                    .tick_time = now,
                    .since_last_tick = log.since_settled(),
                    .network_revision = mesh.settings().network.revision,
                    .lane_copies = static_cast<std::uint8_t>(copies_of_units(mesh.settings())),
                    .retention = mesh.settings().retention,
                    .counters = {mesh.counters().begin(), mesh.counters().end()},
                    .lineage = mesh.settings().lineage};
  const Chain::Link* top = log.chain().top();
  if (top != nullptr) {
    status.settled = {top->cut->epoch, log.settled()};
    status.seq_clock = recording::seq_clock(*top->cut);
    status.shedding = top->cut->tick.shedding;
    status.engine_version = top->cut->engine_version;
    if (const auto& upgrade = top->cut->upgrade) {
      status.problems.push_back(fmt::format(
          "engine version {} is taking over: stop no node until it has", upgrade->to_version));
    }
  }
  add_members(mesh, log.settled(), now, status);
  status.load.put_off_pct = top != nullptr ? top->cut->tick.put_off_pct : 0;
  name_what_shedding_goes_by(mesh, status);
  for (const MemberStatus& node : status.members) {
    add_problems_of(node, mesh, status);
  }
  status.fewest_live_copies = static_cast<std::uint32_t>(fewest_live_copies(mesh));
  // Work also moves to even out the load, and then keeps all its copies.
  if (status.problems.empty() && status.fewest_live_copies < status.lane_copies &&
      lanes_are_moving(mesh)) {
    status.problems.emplace_back("lanes are moving between nodes");
  }
  const std::optional<std::string> stoppage = stoppage_of(status, mesh.quorum());
  status.serving = !stoppage;
  status.weakness = stoppage.value_or(
      unsteadiness_of(mesh, status)
          .value_or(weakness_of(mesh, top != nullptr ? top->cut.get() : nullptr).value_or("")));
  for (const MemberStatus& node : status.members) {
    if (status.weakness.empty() && node.state != NodeState::kLive) {
      status.weakness = fmt::format("{} is {}", node.member.name, state_name(node.state));
    }
  }
  status.survives_one_failure = status.weakness.empty();
  if (stoppage) {
    status.problems.push_back(*stoppage);
  }
  if (status.shedding != engine::Shedding::kNothing) {
    status.problems.emplace_back("the cluster is overloaded, and is shedding work");
  }
  if (mesh.peer(mesh.self()) == nullptr) {
    status.problems.emplace_back("this node has been retired, and can be stopped");
  }
  return status;
}

}  // namespace wam::cluster
