#include "cluster/compute/placement.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <tuple>

#include "base/contains.h"

namespace wam::cluster {
namespace {

// What an idle unit counts for, so that an idle cluster is spread too, and small costs move
// nothing.
constexpr double kLeastCostUs = 20;
// Publishing, checkpoints and etcd, as a share of one copy of all the units.
constexpr double kVoteShare = 1.0 / 16;
// As shares of the mean load: the difference at which units begin to move, and at which they stop.
constexpr double kUneven = 0.25;
constexpr double kEven = 0.08;
// From this many nodes, units keep to groups. A tick waits whenever two nodes that share a unit
// stall, and with units scattered that is any two. See journal/groups-of-three.md.
constexpr std::size_t kGroupsFrom = 15;

using Chosen = std::vector<std::size_t>;  // Indexes of nodes.

// Of the available nodes that are not yet chosen: one that stays, then one of a new zone, then the
// one of least `rank`, then the next from `start`.
template <class Rank>
std::optional<std::size_t> pick(std::span<const Candidate> nodes, const Chosen& chosen,
                                std::size_t start, Rank rank) {
  std::optional<std::size_t> best;
  std::tuple<bool, bool, decltype(rank(0))> best_cost;
  for (std::size_t step = 0; step < nodes.size(); ++step) {
    const std::size_t index = (start + step) % nodes.size();
    if (!nodes[index].available || contains(chosen, index)) {
      continue;
    }
    const recording::Member& member = *nodes[index].member;
    const bool zone_used = std::ranges::any_of(
        chosen, [&](std::size_t other) { return same_zone(*nodes[other].member, member); });
    const decltype(best_cost) cost(member.leaving, zone_used, rank(index));
    if (!best || cost < best_cost) {
      best = index;
      best_cost = cost;
    }
  }
  return best;
}

// The seats, and the load on each.
class Table {
 public:
  Table(std::span<Seat> seats, const Costs& costs) : seats_(seats), loads_(seats.size()) {
    std::ranges::transform(costs, costs_.begin(), [](double cost) { return cost + kLeastCostUs; });
    if (!std::ranges::all_of(seats, is_voter, &Seat::node)) {
      vote_ = kVoteShare * std::reduce(costs_.begin(), costs_.end());
    }
    std::vector<double> slownesses;
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      for (const UnitId unit : ids_of(seats[seat].units)) {
        loads_[seat] += costs_[unit];
      }
      if (seats[seat].node.available) {
        slownesses.push_back(seats[seat].slowness);
      }
    }
    std::ranges::sort(slownesses);
    usual_slowness_ = slownesses.empty() ? 1 : slownesses[(slownesses.size() - 1) / 2];
  }

  // A tick waits for the second copy of every unit, so two that are far slower than the median must
  // share none.
  [[nodiscard]] bool lags(std::size_t seat) const {
    return seats_[seat].slowness > (1 + kUneven) * usual_slowness_;
  }

  [[nodiscard]] double cost(UnitId unit) const { return costs_[unit]; }
  [[nodiscard]] double load(std::size_t seat) const {
    return (loads_[seat] + (is_voter(seats_[seat].node) ? vote_ : 0)) * seats_[seat].slowness;
  }
  // A vote is a reason to take less, and never one to give something up.
  [[nodiscard]] double gap(std::size_t from, std::size_t to) const {
    return loads_[from] * seats_[from].slowness - load(to);
  }

  void set(std::size_t seat, UnitId unit, bool runs) {
    if (seats_[seat].units[unit] != runs) {
      seats_[seat].units[unit] = runs;
      loads_[seat] += runs ? costs_[unit] : -costs_[unit];
    }
  }

  [[nodiscard]] bool keeps_groups() const { return seats_.size() >= kGroupsFrom; }
  [[nodiscard]] int shared(std::size_t a, std::size_t b) const {
    return static_cast<int>((seats_[a].units & seats_[b].units).count());
  }

  // Least for one of the others' group, and then for one that is in none yet.
  [[nodiscard]] int strangeness(std::size_t seat, const Chosen& others) const {
    const auto strangers = std::ranges::count_if(
        others, [&](std::size_t other) { return keeps_groups() && shared(seat, other) == 0; });
    return static_cast<int>(strangers) * (seats_[seat].units.any() ? 2 : 1);
  }

  // For each unit of `from`, how many more units its other nodes share with `to` than with `from`.
  [[nodiscard]] std::array<int, kUnitCount> pulls(std::size_t from, std::size_t to) const {
    std::array<int, kUnitCount> pulls{};
    for (std::size_t seat = 0; seat < seats_.size() && keeps_groups(); ++seat) {
      if (const UnitSet both = seats_[seat].units & seats_[from].units;
          seat != from && both.any()) {
        const int pull = shared(seat, to) - shared(seat, from);
        for (const UnitId unit : ids_of(both)) {
          pulls[unit] += pull;
        }
      }
    }
    return pulls;
  }

  struct Move {
    UnitId unit = 0;
    std::size_t to = 0;
    int pull = 0;
  };

  // The unit with the most pull that would leave the two most alike, among those that by the move
  // lose no zone, and gain no second laggard.
  [[nodiscard]] std::optional<Move> best_to_move(std::size_t from, std::size_t to) const {
    UnitSet movable = seats_[from].units & ~seats_[to].units;
    for (std::size_t seat = 0; seat < seats_.size(); ++seat) {
      const Seat& other = seats_[seat];
      if ((same_zone(*other.node.member, *seats_[to].node.member) &&
           !same_zone(*other.node.member, *seats_[from].node.member)) ||
          (seat != from && lags(seat) && lags(to))) {
        movable &= ~other.units;
      }
    }
    const auto pull_on = pulls(from, to);
    std::optional<Move> best;
    std::pair<int, double> least;
    for (const UnitId unit : ids_of(movable)) {
      // One that is nearly as large as the gap would only turn it round.
      const double closes = costs_[unit] * (seats_[from].slowness + seats_[to].slowness);
      const double after = std::abs(gap(from, to) - closes);
      if (after >= gap(from, to) || closes >= 1.5 * gap(from, to)) {
        continue;
      }
      if (const std::pair rank(-pull_on[unit], after); !best || rank < least) {
        best = {unit, to, pull_on[unit]};
        least = rank;
      }
    }
    return best;
  }

  // Moves one unit between two of `takers` that differ by more than `least`, the furthest first.
  bool move_one(Chosen& takers, double least) {
    std::ranges::sort(takers, {}, [&](std::size_t seat) { return std::pair(load(seat), seat); });
    for (auto from = takers.rbegin(); from != takers.rend(); ++from) {
      std::optional<Move> best;
      for (const std::size_t to : takers) {
        const auto move = gap(*from, to) > least ? best_to_move(*from, to) : std::nullopt;
        if (move && (!best || move->pull > best->pull)) {
          best = move;
        }
      }
      if (best) {
        set(*from, best->unit, false);
        set(best->to, best->unit, true);
        return true;
      }
    }
    return false;
  }

 private:
  std::span<Seat> seats_;
  Costs costs_{};
  double vote_ = 0;
  double usual_slowness_ = 1;
  std::vector<double> loads_;
};

}  // namespace

bool same_zone(const recording::Member& a, const recording::Member& b) {
  return a.id == b.id || (!a.zone.empty() && a.zone == b.zone);
}

void place_units(std::span<Seat> seats, const Costs& costs, std::size_t copies,
                 const UnitSet& disputed) {
  std::vector<Candidate> nodes;
  for (const Seat& seat : seats) {
    nodes.push_back(seat.node);
  }
  Table table(seats, costs);
  // The heavy units go first, so that the light ones can even out the load.
  auto units = ids_of(~UnitSet{});
  std::ranges::stable_sort(units, std::greater{}, [&](UnitId unit) { return table.cost(unit); });
  Chosen chosen;
  for (const UnitId unit : units) {
    // A lost node's units are spread, so that many take them on at once.
    const bool is_new =
        std::ranges::none_of(seats, [&](const Seat& seat) { return seat.units[unit]; });
    const auto rank = [&](std::size_t seat) {
      const int strangeness = is_new ? table.strangeness(seat, chosen) : 0;
      const bool is_second_laggard =
          table.lags(seat) &&
          std::ranges::any_of(chosen, [&](std::size_t other) { return table.lags(other); });
      return std::tuple(is_second_laggard, !seats[seat].units[unit], !seats[seat].live[unit],
                        strangeness, table.load(seat));
    };
    for (chosen.clear(); chosen.size() < copies + (disputed[unit] ? 1 : 0);) {
      // Turning the start from round to round pairs each node with many others.
      const std::size_t start = unit + chosen.size() * (1 + unit / seats.size());
      const auto next = pick(nodes, chosen, start, rank);
      if (!next) {
        break;
      }
      chosen.push_back(*next);
    }
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      table.set(seat, unit, contains(chosen, seat));
    }
  }
}

void even_out(std::span<Seat> seats, const Costs& costs) {
  Table table(seats, costs);
  Chosen takers;
  double total = 0;
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    if (seats[seat].node.available && !seats[seat].node.member->leaving) {
      takers.push_back(seat);
      total += table.load(seat);
    }
  }
  const double mean = total / static_cast<double>(std::max<std::size_t>(takers.size(), 1));
  for (double least = kUneven * mean; table.move_one(takers, least);) {
    least = kEven * mean;
  }
}

std::vector<NodeId> spread_over_zones(std::span<const Candidate> candidates, std::size_t count) {
  Chosen chosen;
  std::vector<NodeId> ranked;
  while (ranked.size() < count) {
    const auto next = pick(candidates, chosen, 0, [](std::size_t) { return 0; });
    if (!next) {
      break;
    }
    chosen.push_back(*next);
    ranked.push_back(candidates[*next].member->id);
  }
  return ranked;
}

}  // namespace wam::cluster
