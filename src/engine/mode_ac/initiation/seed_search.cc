#include "engine/mode_ac/initiation/seed_search.h"

#include <Eigen/Geometry>
#include <Eigen/LU>
#include <algorithm>
#include <array>
#include <cmath>

#include "engine/mode_ac/degarbling/pair.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr std::size_t kMostPartners = 22;
constexpr std::size_t kMostOffers = 8;
constexpr double kFarthestPartnerM = 120'000;
// For noise and multipath, when the aircraft is in line with two stations.
constexpr double kBaselineSlackM = 50;
// Metres of light's way in a metre of air, up to a few kilometres high.
constexpr double kSlowness = 1.00027;
constexpr double kHighestM = 13'000;
// Noise can make the square of a low aircraft's height negative, by up to this.
constexpr double kLeastHeightM2 = -square(1500);

// A station with fewer leftovers than this garbles too little to hide an aircraft from the lanes.
constexpr double kBusyInflowPerS = 40;
constexpr std::size_t kFewestInBurst = 3;

// A reception this far from the prediction gives half a vote. A place needs more than one station
// to check it, besides the three that gave it.
constexpr double kHalfVoteM = 30;
constexpr double kLeastVotes = 4;
constexpr std::size_t kFewestPartners = 5;

// In units of the budget.
constexpr std::int64_t kPartnerCost = 5;
constexpr std::int64_t kChoiceCost = 3;
constexpr std::int64_t kTrialCost = 10;

constexpr std::size_t kStationsAtOnce = 16;

// Another station, seen from the one that hears a reply first.
struct Partner {
  StationIndex station = 0;
  Eigen::Vector3d local_m = Eigen::Vector3d::Zero();  // East, north and up.
  double baseline_m = 0;
  std::uint32_t row = 0;  // Of its first reception that is not before the seed.
  // How much farther from it the aircraft is, by each reception that may be of the reply.
  boost::container::static_vector<double, kMostOffers> offers_m;
};
using Partners = boost::container::static_vector<const Partner*, kMostPartners>;

struct Candidate {
  Eigen::Vector3d local_m = Eigen::Vector3d::Zero();
  double votes = 0;
};

// For a station at s that is d farther than the first, s.p + d r = (|s|^2 - d^2) / 2, with r = |p|.
// Three of these give east, north and r as linear in up, and r = |p| then gives that.
class Triple {
 public:
  Triple(const Partner& a, const Partner& b, const Partner& c) {
    Eigen::Matrix3d stations_m;
    stations_m << a.local_m.transpose(), b.local_m.transpose(), c.local_m.transpose();
    const Eigen::Matrix<double, 3, 2> level_m = stations_m.leftCols<2>();
    to_level_ = (level_m.transpose() * level_m).inverse() * level_m.transpose();
    across_ = level_m.col(0).cross(level_m.col(1));
    ups_m_ = stations_m.col(2);
    baselines_m2_ = stations_m.rowwise().squaredNorm();
  }

  // Calls `visit` with each place in the air that `a_m`, `b_m` and an offer of the third station
  // give. Few choices give one, so two are tried at a time.
  template <class Visit>
  void for_each_place(double a_m, double b_m, std::span<const double> offers_m, Visit visit) const {
    for (std::size_t i = 0; i < offers_m.size(); i += 2) {
      const std::size_t last = std::min(i + 1, offers_m.size() - 1);
      const VectorPair farther_m{Pair{a_m, a_m}, Pair{b_m, b_m}, Pair{offers_m[i], offers_m[last]}};
      const VectorPair right_m2{0.5 * (baselines_m2_.x() - farther_m.x * farther_m.x),
                                0.5 * (baselines_m2_.y() - farther_m.y * farther_m.y),
                                0.5 * (baselines_m2_.z() - farther_m.z * farther_m.z)};
      const Pair scale = 1 / farther_m.dot(across_);
      const Pair range_m = right_m2.dot(across_) * scale;
      const Pair range_slope = -across_.dot(ups_m_) * scale;
      const VectorPair level_m2{right_m2.x - range_m * farther_m.x,
                                right_m2.y - range_m * farther_m.y,
                                right_m2.z - range_m * farther_m.z};
      const VectorPair slope_m{-ups_m_.x() - range_slope * farther_m.x,
                               -ups_m_.y() - range_slope * farther_m.y,
                               -ups_m_.z() - range_slope * farther_m.z};
      const Pair east_m = level_m2.dot(to_level_.row(0));
      const Pair north_m = level_m2.dot(to_level_.row(1));
      const Pair east_slope = slope_m.dot(to_level_.row(0));
      const Pair north_slope = slope_m.dot(to_level_.row(1));
      const Pair per_a = 1 / (1 + (east_slope * east_slope + north_slope * north_slope) -
                              range_slope * range_slope);
      const Pair vertex_m =
          (range_m * range_slope - (east_m * east_slope + north_m * north_slope)) * per_a;
      const Pair beyond_m2 =
          vertex_m * vertex_m + (range_m * range_m - (east_m * east_m + north_m * north_m)) * per_a;
      const Pair up_m = vertex_m + roots(beyond_m2 < 0 ? 0 : beyond_m2);
      const auto in_air = (beyond_m2 >= kLeastHeightM2) & (beyond_m2 <= square(2 * kHighestM)) &
                          (range_m + up_m * range_slope > 0) & (range_m < kFarthestPartnerM) &
                          (up_m < kHighestM);
      if ((in_air[0] | in_air[1]) == 0) {
        continue;
      }
      for (std::size_t half = 0; half <= last - i; ++half) {
        if (in_air[half] != 0) {
          visit(Eigen::Vector3d{east_m[half] + up_m[half] * east_slope[half],
                                north_m[half] + up_m[half] * north_slope[half], up_m[half]});
        }
      }
    }
  }

 private:
  Eigen::Matrix<double, 2, 3> to_level_;
  Eigen::Vector3d across_;
  Eigen::Vector3d ups_m_;
  Eigen::Vector3d baselines_m2_;
};

// The partners, two at a time. The three that gave a place vote too.
class Voters {
 public:
  explicit Voters(const Partners& partners) : count_(partners.size()) {
    for (std::size_t i = 0; i < count_; i += 2) {
      const Partner& a = *partners[i];
      const Partner& b = *partners[std::min(i + 1, count_ - 1)];
      Two& two = twos_[i / 2];
      two.local_m = VectorPair::of(a.local_m, b.local_m);
      two.offer_count = std::max(a.offers_m.size(), b.offers_m.size());
      for (std::size_t k = 0; k < two.offer_count; ++k) {
        two.offers_m[k] = Pair{a.offers_m[std::min(k, a.offers_m.size() - 1)],
                               b.offers_m[std::min(k, b.offers_m.size() - 1)]};
      }
    }
  }

  [[nodiscard]] double votes_for(const Eigen::Vector3d& local_m) const {
    const double half_vote_m2 = square(kHalfVoteM);
    const double range_m = local_m.norm();
    double votes = 0;
    for (std::size_t i = 0; i < count_; i += 2) {
      const Two& two = twos_[i / 2];
      const VectorPair offset_m{two.local_m.x - local_m.x(), two.local_m.y - local_m.y(),
                                two.local_m.z - local_m.z()};
      const Pair farther_m = offset_m.norm() - range_m;
      Pair least_m2 = Pair{} + square(kFarthestPartnerM);
      for (std::size_t k = 0; k < two.offer_count; ++k) {
        const Pair miss_m = two.offers_m[k] - farther_m;
        const Pair miss_m2 = miss_m * miss_m;
        least_m2 = miss_m2 < least_m2 ? miss_m2 : least_m2;
      }
      const Pair vote = half_vote_m2 / (half_vote_m2 + least_m2);
      votes += vote[0];
      votes += i + 1 < count_ ? vote[1] : 0;
    }
    return votes;
  }

 private:
  struct Two {
    VectorPair local_m;
    std::size_t offer_count;
    std::array<Pair, kMostOffers> offers_m;  // The shorter list repeats its last.
  };

  std::size_t count_;
  std::array<Two, (kMostPartners + 1) / 2> twos_;
};

// Any station may have missed the reply, so successive triples share as few as they can. Each
// reaches some way down the list, since the nearest stations alone give little more than a bearing.
[[gnu::flatten]] Candidate best_place(const Partners& partners, std::int64_t& budget) {
  Candidate best;
  const Voters voters(partners);
  const std::size_t count = partners.size();
  for (std::size_t i = 0; i < count; ++i) {
    const Partner& a = *partners[i];
    const Partner& b = *partners[(i + 1 + count / 7) % count];
    const Partner& c = *partners[(i + 3 + count / 5) % count];
    const Triple triple(a, b, c);
    for (const double a_m : a.offers_m) {
      for (const double b_m : b.offers_m) {
        budget -= kChoiceCost * std::ssize(c.offers_m);
        triple.for_each_place(
            a_m, b_m, {c.offers_m.data(), c.offers_m.size()}, [&](const Eigen::Vector3d& local_m) {
              budget -= kTrialCost;
              if (const double votes = voters.votes_for(local_m); votes > best.votes) {
                best = {local_m, votes};
              }
            });
      }
    }
  }
  return best;
}

// The nearest of `busy`.
std::vector<Partner> partners_of(StationIndex first, std::span<const StationIndex> busy,
                                 const Eigen::Matrix3d& axes, const Context& context) {
  const Sites& sites = context.sites();
  const auto offset_m = [&](StationIndex station) -> Eigen::Vector3d {
    return sites[station].position_ecef_m - sites[first].position_ecef_m;
  };
  std::vector<std::pair<double, StationIndex>> baselines_m;
  baselines_m.reserve(busy.size());
  for (const StationIndex station : busy) {
    const double baseline_m2 = offset_m(station).squaredNorm();
    if (sites[station].place != sites[first].place && baseline_m2 < square(kFarthestPartnerM) &&
        context.clocks().island_of(station) == context.clocks().island_of(first)) {
      baselines_m.emplace_back(std::sqrt(baseline_m2), station);
    }
  }
  std::ranges::sort(baselines_m);
  std::vector<Partner> partners(std::min(baselines_m.size(), kMostPartners));
  for (std::size_t i = 0; i < partners.size(); ++i) {
    const auto [baseline_m, station] = baselines_m[i];
    partners[i] = {station, axes * offset_m(station), baseline_m};
  }
  return partners;
}

// Those with a reception that light could have reached from where it reached the seed. Seeds must
// come by rising time.
Partners with_offers(std::span<Partner> partners, NetworkTime seed, const Pool& pool) {
  Partners offering;
  for (Partner& partner : partners) {
    const std::span<const Pool::Entry> entries = pool.at(partner.station);
    partner.offers_m.clear();
    while (partner.row < entries.size() && entries[partner.row].time < seed) {
      ++partner.row;
    }
    for (std::size_t row = partner.row;
         row < entries.size() && partner.offers_m.size() < kMostOffers; ++row) {
      const double farther_m =
          static_cast<double>((entries[row].time - seed).count()) * (kLightMetresPerNs / kSlowness);
      if (farther_m > partner.baseline_m + kBaselineSlackM) {
        break;
      }
      if (!entries[row].claimed()) {
        partner.offers_m.push_back(farther_m);
      }
    }
    if (!partner.offers_m.empty()) {
      offering.push_back(&partner);
    }
  }
  return offering;
}

// The receptions of one station, each of which is tried as the first of a reply.
struct Firsts {
  StationIndex station = 0;
  std::span<const Pool::Entry> entries;
};

struct Haul {
  std::vector<Seed> seeds;
  std::int64_t work = 0;
};

Haul search_from(const Firsts& firsts, std::span<const StationIndex> busy, const Pool& pool,
                 const Context& context, std::int64_t granted) {
  const Ecef& origin = context.sites()[firsts.station].position_ecef_m;
  const Eigen::Matrix3d axes = east_north_up(origin);
  std::vector<Partner> partners = partners_of(firsts.station, busy, axes, context);
  const auto is_thick = [&](const Partner& partner) {
    return pool.inflow_per_s(partner.station) > Clutter::kThickPerS;
  };
  if (std::ranges::none_of(partners, is_thick)) {
    return {};
  }
  for (Partner& partner : partners) {
    partner.row = pool.first_from(partner.station, firsts.entries.front().time);
  }
  Haul haul;
  std::int64_t budget = granted;
  for (const Pool::Entry& seed : firsts.entries) {
    if (seed.claimed() || budget <= 0) {
      continue;
    }
    const Partners offering = with_offers(partners, seed.time, pool);
    budget -= kPartnerCost * std::ssize(partners);
    const Candidate best =
        offering.size() >= kFewestPartners ? best_place(offering, budget) : Candidate{};
    if (best.votes > kLeastVotes) {
      const Duration flight{
          static_cast<std::int64_t>(best.local_m.norm() * kSlowness / kLightMetresPerNs)};
      haul.seeds.push_back(
          {origin + axes.transpose() * best.local_m, seed.time - flight, best.votes});
    }
  }
  haul.work = granted - budget;
  return haul;
}

}  // namespace

std::vector<Seed> find_seeds(const Pool& pool, const Surroundings& surroundings, NetworkTime from,
                             NetworkTime to, const Context& context, std::int64_t& budget) {
  if (to <= from || std::ranges::none_of(surroundings.stations, [&](StationIndex station) {
        return pool.inflow_per_s(station) > Clutter::kThickPerS;
      })) {
    return {};
  }
  std::vector<StationIndex> busy;
  std::vector<Firsts> bursts;
  for (const StationIndex station : surroundings.stations) {
    if (pool.inflow_per_s(station) > kBusyInflowPerS && !context.clocks().refuses(station)) {
      busy.push_back(station);
      const std::uint32_t first = pool.first_from(station, from);
      if (const std::size_t count = pool.first_from(station, to) - first; count >= kFewestInBurst) {
        bursts.push_back({station, pool.at(station).subspan(first, count)});
      }
    }
  }
  // Each of a batch may spend all that is left. The one that the budget ends in is searched again
  // with its true share, so the result is as if they had taken turns.
  std::vector<Seed> found;
  for (std::size_t first = 0; first < bursts.size() && budget > 0; first += kStationsAtOnce) {
    std::vector<Haul> hauls(std::min(bursts.size() - first, kStationsAtOnce));
    const auto search = [&](std::size_t i) {
      hauls[i] = search_from(bursts[first + i], busy, pool, context, budget);
    };
    surroundings.for_each(hauls.size(), search);
    for (std::size_t i = 0; i < hauls.size() && budget > 0; ++i) {
      if (i > 0 && hauls[i].work >= budget) {
        search(i);
      }
      budget -= hauls[i].work;
      std::ranges::copy(hauls[i].seeds, std::back_inserter(found));
    }
  }
  std::ranges::stable_sort(found, std::greater{}, &Seed::votes);
  return found;
}

}  // namespace wam::engine
