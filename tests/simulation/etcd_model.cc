#include "etcd_model.h"

#include <algorithm>

namespace wam::simulation {
namespace {

using State = cluster::Register::State;

// The real member's timers, and its measured time to start.
constexpr Duration kHeartbeat = 50ms;
constexpr Duration kElection = 250ms;
constexpr Duration kLeastStart = 100ms;
constexpr Duration kLongestStart = 400ms;
constexpr Duration kLongestFounding = 2100ms;
constexpr Duration kPortDelayAfterSnapshot = 5240ms;
// A real one does once etcd is some minutes old, which few runs are.
constexpr double kPercentCatchingUpBySnapshot = 50;

std::vector<NodeId> ids_of(const std::vector<recording::Member>& members) {
  std::vector<NodeId> ids(members.size());
  std::ranges::transform(members, ids.begin(), &recording::Member::id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace

EtcdGroup::EtcdGroup(Wires& wires, const std::vector<NodeId>& founders) : wires_(wires) {
  for (const NodeId founder : founders) {
    seats_[founder] = nullptr;
  }
}

void EtcdGroup::seat_founder(const std::shared_ptr<EtcdMember>& member) {
  const auto seat = seats_.find(member->node);
  if (seat == seats_.end() || seat->second) {
    member->state = State::kStopped;
  } else {
    member->voting = true;
    member->port_opens_at = wires_.timeline().now();
    seat->second = member;
  }
}

void EtcdGroup::step_join(const std::shared_ptr<EtcdMember>& member,
                          const std::vector<NodeId>& voters) {
  if (member->state == State::kMember) {
    member->voting = serves(*member) && reaches_leader_through_a_peer(*member);
    Timeline& timeline = wires_.timeline();
    if (member->voting) {
      const bool by_snapshot = timeline.chance.percent(kPercentCatchingUpBySnapshot);
      member->port_opens_at = timeline.now() + (by_snapshot ? kPortDelayAfterSnapshot : 0s);
    }
    return;
  }
  if (!reaches_leader_through_a_peer(*member)) {
    return;
  }
  const auto unwanted = std::ranges::find_if(
      seats_, [&](const auto& seat) { return !std::ranges::binary_search(voters, seat.first); });
  if (seats_.contains(member->node)) {
    remove(member->node);
  } else if (unwanted != seats_.end()) {
    remove(unwanted->first);
  } else {
    seats_[member->node] = member;
    member->state = State::kMember;
  }
}

void EtcdGroup::dismiss(NodeId former) {
  if (seats_.contains(former)) {
    remove(former);
  }
}

void EtcdGroup::remove(NodeId node) {
  wires_.timeline().note("etcd", fmt::format("removes n{}", node));
  if (const auto removed = seats_.extract(node).mapped()) {
    removed->state = State::kStopped;
  }
}

bool EtcdGroup::has_quorum(const EtcdMember& member) const {
  std::size_t seats = 0;
  std::size_t votes = 0;
  for (const auto& [node, other] : seats_) {
    if (!other || other->voting) {
      ++seats;
      votes += other && other->running() && wires_.joins(member.node, node) ? 1 : 0;
    }
  }
  return member.voting && member.running() && 2 * votes > seats;
}

const EtcdMember* EtcdGroup::leader() const {
  return leader_ && has_quorum(*leader_) ? leader_.get() : nullptr;
}

bool EtcdGroup::serves(const EtcdMember& member) const {
  return member.running() && leader() != nullptr && wires_.joins(member.node, leader_->node);
}

bool EtcdGroup::reaches_leader_through_a_peer(const EtcdMember& member) const {
  return std::ranges::any_of(seats_, [&](const auto& seat) {
    return seat.first != member.node && std::ranges::binary_search(member.peers, seat.first) &&
           seat.second && port_is_open(*seat.second) && !seat.second->is_sealed &&
           serves(*seat.second) && wires_.joins(member.node, seat.first);
  });
}

bool EtcdGroup::port_is_open(const EtcdMember& member) const {
  return member.port_opens_at && *member.port_opens_at <= wires_.timeline().now();
}

bool EtcdGroup::takes_requests_of(const EtcdMember& member) const {
  return member.voting &&
         (port_is_open(member) ? serves(member) : reaches_leader_through_a_peer(member));
}

void EtcdGroup::hold_elections() {
  Timeline& timeline = wires_.timeline();
  if (leader() != nullptr) {
    election_at_.reset();
    for (Action& action : std::exchange(uncommitted_, {})) {
      action();
    }
  } else if (!election_at_) {
    // A leader that is still heard holds the others back until it notices that it is deaf.
    const bool still_heard =
        leader_ && leader_->running() && std::ranges::all_of(seats_, [&](const auto& seat) {
          return wires_.passes(leader_->node, seat.first);
        });
    const Duration noticing = still_heard ? timeline.chance.between(kElection, 2 * kElection) : 0s;
    election_at_ = timeline.now() + noticing + timeline.chance.between(kElection, 2 * kElection) -
                   2 * kHeartbeat;
  } else if (timeline.now() >= *election_at_) {
    std::vector<std::shared_ptr<EtcdMember>> candidates;
    for (const auto& [node, member] : seats_) {
      if (member && has_quorum(*member)) {
        candidates.push_back(member);
      }
    }
    election_at_.reset();
    leader_ = candidates.empty() ? nullptr : timeline.chance.one_of(candidates);
    if (leader_) {
      timeline.note("etcd", fmt::format("n{} leads", leader_->node));
    }
  }
}

void EtcdGroup::seal_members() {
  for (const auto& [node, member] : seats_) {
    if (member) {
      member->is_sealed = true;
    }
  }
}

void EtcdGroup::commit(Action action) {
  if (leader() != nullptr) {
    action();
  } else if (wires_.timeline().chance.percent(50)) {
    uncommitted_.push_back(std::move(action));
  }
}

EtcdModel::EtcdModel(Wires& network) : wires(network) {
  wires.timeline().every(kHeartbeat, [this] {
    for (auto& [founding, group] : groups_) {
      group.hold_elections();
    }
  });
}

EtcdGroup& EtcdModel::found(std::uint64_t token, const std::vector<NodeId>& founders, NodeId node) {
  if (!founded_.emplace(token, node).second) {
    throw Violation("n{} founded etcd {:x} twice, so it could vote twice", node, token);
  }
  return groups_.try_emplace({token, founders}, wires, founders).first->second;
}

EtcdGroup* EtcdModel::find(std::uint64_t token) {
  const auto found = groups_.lower_bound({token, {}});
  return found != groups_.end() && found->first.first == token ? &found->second : nullptr;
}

std::optional<NodeId> EtcdModel::leader() const {
  for (const auto& [founding, group] : groups_) {
    if (const EtcdMember* member = group.leader(); member != nullptr) {
      return member->node;
    }
  }
  return std::nullopt;
}

void EtcdModel::delete_sockets() {
  for (auto& [founding, group] : groups_) {
    group.seal_members();
  }
}

SimulatedRegister::SimulatedRegister(EtcdModel& model, NodeId node, std::shared_ptr<Life> life)
    : model_(model), timeline_(model.wires.timeline()), node_(node), life_(std::move(life)) {}

void SimulatedRegister::start_member(State state, const std::vector<recording::Member>& voters) {
  stop();
  leads_ = false;
  member_ = std::make_shared<EtcdMember>(
      EtcdMember{.node = node_, .node_life = life_, .state = state, .peers = ids_of(voters)});
}

void SimulatedRegister::found(std::uint64_t token, const std::vector<recording::Member>& voters) {
  timeline_.note(
      "etcd", fmt::format("n{} founds {:x} with {}", node_, token, fmt::join(ids_of(voters), " ")));
  start_member(State::kMember, voters);
  group_ = &model_.found(token, ids_of(voters), node_);
  const Duration longest = timeline_.chance.percent(30) ? kLongestFounding : kLongestStart;
  life_->after(timeline_.chance.between(kLeastStart, longest),
               [group = group_, member = member_] { group->seat_founder(member); });
}

void SimulatedRegister::join(std::uint64_t token, const std::vector<recording::Member>& voters) {
  timeline_.note(
      "etcd", fmt::format("n{} joins {:x} with {}", node_, token, fmt::join(ids_of(voters), " ")));
  start_member(State::kJoining, voters);
  keep_joining(token, ids_of(voters), kHeartbeat);
}

void SimulatedRegister::keep_joining(std::uint64_t token, const std::vector<NodeId>& voters,
                                     Duration delay) {
  life_->after(delay, [this, token, voters, member = member_] {
    if (member->state == State::kStopped) {
      return;
    }
    group_ = model_.find(token);
    if (group_ != nullptr) {
      group_->step_join(member, voters);
    }
    if (member->voting) {
      timeline_.note("etcd", fmt::format("n{} votes", node_));
    } else {
      const bool starting = member->state == State::kMember;
      keep_joining(token, voters,
                   starting ? timeline_.chance.between(kLeastStart, kLongestStart) : kHeartbeat);
    }
  });
}

void SimulatedRegister::stop() {
  if (member_) {
    member_->state = State::kStopped;
  }
}

State SimulatedRegister::state() const { return member_ ? member_->state : State::kStopped; }

bool SimulatedRegister::serves() const {
  return state() == State::kMember && member_->voting && group_->port_is_open(*member_);
}

bool SimulatedRegister::reaches(const recording::Member& voter) {
  return model_.wires.joins(node_, voter.id) &&
         !(model_.walled_off.contains(node_) && model_.walled_off.contains(voter.id));
}

void SimulatedRegister::dismiss(const recording::Member& former) {
  ++member_->dismissals;
  keep_dismissing(former.id);
}

void SimulatedRegister::keep_dismissing(NodeId former) {
  life_->after(timeline_.chance.between(5ms, 300ms), [this, former, member = member_] {
    if (member->state != State::kMember) {
      return;
    }
    if (group_->takes_requests_of(*member)) {
      group_->dismiss(former);
      --member->dismissals;
    } else {
      keep_dismissing(former);
    }
  });
}

Duration SimulatedRegister::draw_trip(NodeId leader) {
  const Duration trip = model_.wires.draw_delay(node_, leader) + 1ms;
  const bool late = timeline_.chance.percent(model_.mishap_percent / 2);
  return late ? timeline_.chance.between(trip, trip + 3s) : trip;
}

// NOLINTNEXTLINE(bugprone-exception-escape): not the swap of the standard library.
void SimulatedRegister::swap(const Bytes& expected, const Bytes& desired,
                             std::function<void(std::optional<Bytes>)> done) {
  const auto finish =
      [waiting = std::make_shared<decltype(done)>(std::move(done))](std::optional<Bytes> value) {
        if (*waiting) {
          std::exchange(*waiting, nullptr)(std::move(value));
        }
      };
  life_->after(100ms + 2 * recent_swap_, [finish] { finish(std::nullopt); });
  if (state() != State::kMember || !group_->takes_requests_of(*member_) ||
      timeline_.chance.percent(model_.mishap_percent)) {
    return;
  }

  const NodeId leader = group_->leader()->node;
  const bool reply_lost = timeline_.chance.percent(model_.mishap_percent);
  // The swap may outlive this object, which only `answer` touches.
  const auto answer = [this, finish, member = member_, sent = timeline_.now()](const Bytes& value) {
    if (member->state == State::kMember) {
      recent_swap_ =
          cluster::recent_swap_after(recent_swap_, std::min<Duration>(timeline_.now() - sent, 1s));
      leads_ = group_->leader() == member.get();
      finish(value);
    }
  };
  const auto apply = [=, group = group_, life = life_, back = draw_trip(leader)] {
    if (group->value == expected) {
      group->value = desired;
    }
    if (!reply_lost) {
      life->after(back, [answer, value = group->value] { answer(value); });
    }
  };
  // A pause can catch the request in this node's own member.
  life_->after(500us, [this, trip = draw_trip(leader), group = group_, apply] {
    timeline_.after(trip, [group, apply] { group->commit(apply); });
  });
}

}  // namespace wam::simulation
