#include "cluster/compute/duty.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/compute/state_keeper.h"

namespace wam::cluster {
namespace {

constexpr Duration kBetweenRevisions = 50ms;
constexpr Duration kBetweenEvenings = 1s;
// Longer than a heartbeat takes to show that a plan has arrived.
constexpr Duration kPassOnAfter = 150ms;
// With 100 ms to notice a failure, reports that are usually 150 ms old stay well under 750 ms.
constexpr Duration kLongestTakeOver = 200ms;
// Two copies also make every tick wait for the farthest node, so 10 ms apart three run.
constexpr int kRoundTripsOfATakeOver = 20;
// On three nodes, standbys would save a tenth of the processor time, but only while all are up.
// They would add no capacity, and a wait to each failure. See journal/standbys.md.
constexpr std::size_t kFewestNodesForStandbys = 4;

PlanRevision revision_of(const Plan& plan) {
  return {plan.number, digest(serial::encode(std::tie(plan.units, plan.standby)))};
}

UnitSet units_for(const std::map<NodeId, UnitSet>& by_node, NodeId node) {
  const auto found = by_node.find(node);
  return found != by_node.end() ? found->second : UnitSet{};
}

}  // namespace

void Planner::on_plan(const Plan& plan) {
  if (revision_of(plan) > followed_) {
    adopt(plan);
  }
}

void Planner::adopt(Plan plan) {
  plan_ = std::move(plan);
  followed_ = revision_of(plan_);
  pass_on_at_ = mesh_.now() + kPassOnAfter;
}

void Planner::on_results(std::span<const Ballots::Taken> of_tick) {
  boost::container::small_vector<CostMeter::Expected, 24> expected;
  for (const Peer& peer : mesh_.peers()) {
    const EngineNews& news = peer.news.engine;
    if (!peer.responsive || news.computed == 0) {
      settled_in_.erase(peer.id());
    } else if (settled_in_.contains(peer.id())) {
      expected.push_back({peer.id(), to_run_on(peer.id())});
    } else if (news.live.any() && news.starting().none()) {
      settled_in_.insert(peer.id());
    }
  }
  // A publisher that is catching up takes whichever copy's results it has fetched first.
  if (!mesh_.mine().feed.live) {
    expected.clear();
  }
  meter_.add(of_tick, {expected.data(), expected.size()});
}

// The voter that knows most: one that publishes has the costs, and one that hears more nodes can
// better tell who is gone.
bool Planner::is_mine_to_make() const {
  const Peer* best = nullptr;
  const auto merit = [](const Peer& peer) {
    return std::tuple(peer.news.feed.live, peer.news.hears.size());
  };
  std::size_t voters = 0;
  for (const Peer& peer : mesh_.peers()) {
    voters += peer.responsive && peer.member.voter ? 1 : 0;
    if (!peer.responsive) {
      continue;
    }
    if (peer.news.engine.plan > followed_) {
      return false;
    }
    if (peer.member.voter && !peer.news.engine.out_of_service &&
        (best == nullptr || merit(peer) > merit(*best))) {
      best = &peer;
    }
  }
  // Without a quorum, this node may be the one that is cut off.
  return best != nullptr && best->id() == mesh_.self() && voters >= mesh_.quorum();
}

UnitSet Planner::disputed() const {
  UnitSet disputed;
  for (const Peer& peer : mesh_.peers()) {
    if (peer.responsive) {
      disputed |= peer.news.engine.disputed;
    }
  }
  return disputed;
}

UnitSet Planner::to_run_on(NodeId node) const {
  return units_for(plan_.units, node) & ~units_for(plan_.standby, node);
}

std::optional<TakeOver> Planner::take_over() const {
  if (mesh_.settings().lane_copies > 2 || mesh_.peers().size() < kFewestNodesForStandbys) {
    return std::nullopt;
  }
  Duration farthest{};
  for (const Peer& peer : mesh_.peers()) {
    farthest = std::max(farthest, peer.responsive ? mesh_.links().round_trip(peer.id()) : 0s);
  }
  return TakeOver{kLongestTakeOver - kRoundTripsOfATakeOver * farthest, kStandbyTicks + 5,
                  meter_.state_bytes(), mesh_.blobs().link_us_per_byte()};
}

void Planner::revise() {
  std::vector<Seat> seats;
  for (const Peer& peer : mesh_.peers()) {
    const EngineNews& news = peer.news.engine;
    // The first plan counts on those that are still starting.
    const bool able = peer.introduced ? !news.out_of_service
                                      : plan_.number == 0 || plan_.units.contains(peer.id());
    seats.push_back({{&peer.member, peer.alive && able},
                     units_for(plan_.units, peer.id()),
                     news.live,
                     meter_.slowness_of(peer.id()),
                     std::max<std::size_t>(news.threads, 1),
                     to_run_on(peer.id())});
  }
  const UnitSet in_dispute = disputed();
  place_units(seats, meter_.costs(), copies_of_units(mesh_.settings()), in_dispute);
  const bool evens = mesh_.now() >= even_out_at_ && meter_.has_measured() && in_dispute.none();
  if (evens) {
    even_out_at_ = mesh_.now() + kBetweenEvenings;
    even_out(seats, meter_.costs());
  }
  if (const auto terms = take_over()) {
    choose_standbys(seats, meter_.costs(), *terms, evens);
  }
  Plan plan{plan_.number + 1};
  for (const Seat& seat : seats) {
    if (seat.units.any()) {
      plan.units[seat.node.member->id] = seat.units;
      plan.standby[seat.node.member->id] = seat.standby;
    }
  }
  if (plan.units != plan_.units || plan.standby != plan_.standby) {
    adopt(std::move(plan));
    mesh_.send(mesh_.others(), plan_);
    mesh_.count("plans_made");
  }
}

void Planner::review() {
  const SteadyTime now = mesh_.now();
  if (now >= revise_at_ && is_mine_to_make()) {
    revise_at_ = now + kBetweenRevisions;
    revise();
  }
  if (now < pass_on_at_) {
    return;
  }
  for (const Peer& peer : mesh_.peers()) {
    if (peer.responsive && peer.news.engine.plan < followed_) {
      mesh_.send(peer.id(), plan_);
      pass_on_at_ = now + kPassOnAfter;
    }
  }
}

Duty Planner::duty() const {
  Duty duty{.assigned = to_run_on(mesh_.self()), .disputed = disputed()};
  UnitSet placed;
  UnitSet awaited = duty.assigned;
  UnitSet live_elsewhere;
  UnitSet ready_elsewhere;
  for (const Peer& peer : mesh_.peers()) {
    const EngineNews& news = peer.news.engine;
    const UnitSet planned = units_for(plan_.units, peer.id());
    const UnitSet standby = units_for(plan_.standby, peer.id());
    placed |= planned;
    // Under another plan it might be about to let go, in the belief that this node stays.
    awaited |= peer.responsive && news.plan == followed_
                   ? (planned & ~standby & ~news.live) | (standby & ~news.ready)
                   : planned;
    if (peer.responsive && peer.id() != mesh_.self()) {
      duty.covered |= (live_elsewhere & (news.live | news.ready)) | (ready_elsewhere & news.live);
      live_elsewhere |= news.live;
      ready_elsewhere |= news.ready;
    }
  }
  duty.relieved = placed & ~awaited;
  duty.standby = units_for(plan_.standby, mesh_.self()) |
                 (mesh_.mine().engine.standby & ~duty.relieved & ~duty.assigned);
  return duty;
}

std::size_t fewest_live_copies(const Mesh& mesh) {
  auto fewest = std::ssize(mesh.peers());
  for (std::size_t unit = 0; unit < kUnitCount; ++unit) {
    fewest = std::min(fewest, std::ranges::count_if(mesh.peers(), [&](const Peer& peer) {
                        const EngineNews& news = peer.news.engine;
                        return peer.responsive && (news.live[unit] || news.ready[unit]);
                      }));
  }
  return static_cast<std::size_t>(fewest);
}

}  // namespace wam::cluster
