#include "engine/mode_ac/initiation/seed_search.h"

#include <Eigen/Geometry>
#include <Eigen/LU>
#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "engine/mode_ac/degarbling/pair.h"
#include "engine/mode_ac/initiation/spend_in_turn.h"
#include "engine/mode_ac/interrogations/interrogation.h"
#include "engine/solving/quad.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr std::size_t kMostPartners = 22;
constexpr std::size_t kMostOffers = 8;
constexpr double kFarthestPartnerM = 120'000;
// For noise and multipath, when the aircraft is in line with two stations.
constexpr double kBaselineSlackM = 50;
constexpr double kHighestM = 13'000;
// Noise can make the square of a low aircraft's height negative, by up to this.
constexpr double kLeastHeightM2 = -square(1500);

// A station with fewer leftovers than this garbles too little to hide an aircraft from the lanes.
constexpr double kBusyInflowPerS = 40;
constexpr std::size_t kFewestInBurst = 3;
// Only a sample is searched where the lanes find nearly all aircraft, and where searching the beams
// finds all that send an altitude. Stations take turns.
constexpr TickNumber kTicksBetweenSamples = 16;

// A reception this far from the prediction gives half a vote. A place needs more than one station
// to check it, besides the three that gave it.
constexpr double kHalfVoteM = 30;
constexpr double kLeastVotes = 4;
constexpr std::size_t kFewestPartners = 5;

// In units of the budget.
constexpr std::int64_t kPartnerCost = 5;
constexpr std::int64_t kChoiceCost = 3;
constexpr std::int64_t kTrialCost = 10;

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

// Every way to take one offer from each of three partners.
struct Choices {
  static constexpr std::size_t kMost = kMostOffers * kMostOffers * kMostOffers;

  void list(const Partner& a, const Partner& b, const Partner& c) {
    std::array<float, kMostOffers> of_c{};
    std::ranges::copy(c.offers_m, of_c.begin());
    std::size_t next = 0;
    for (std::size_t i = 0; i < a.offers_m.size(); ++i) {
      for (std::size_t j = 0; j < b.offers_m.size(); ++j) {
        // A whole row is written faster than a part. The next one covers what is too much.
        const auto a_m = static_cast<float>(a.offers_m[i]);
        const auto b_m = static_cast<float>(b.offers_m[j]);
        const auto row = static_cast<std::uint16_t>((i * kMostOffers + j) * kMostOffers);
        for (std::uint16_t k = 0; k < kMostOffers; ++k) {
          farther_m[0][next + k] = a_m;
          farther_m[1][next + k] = b_m;
          farther_m[2][next + k] = of_c[k];
          offers[next + k] = row + k;
        }
        next += c.offers_m.size();
      }
    }
    count = next;
  }

  std::size_t count = 0;
  std::array<std::uint16_t, kMost> offers{};  // The three places, as digits to base kMostOffers.
  std::array<std::array<float, kMost>, 3> farther_m{};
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

  [[nodiscard]] std::optional<Eigen::Vector3d> place(const Eigen::Vector3d& farther_m) const {
    const Eigen::Vector3d right_m2 = 0.5 * (baselines_m2_ - farther_m.cwiseAbs2());
    const double scale = 1 / across_.dot(farther_m);
    const double range_m = across_.dot(right_m2) * scale;
    const double range_slope = -across_.dot(ups_m_) * scale;
    const Eigen::Vector2d level_m = to_level_ * (right_m2 - range_m * farther_m);
    const Eigen::Vector2d slope = to_level_ * (-ups_m_ - range_slope * farther_m);
    const double per_a = 1 / (1 + slope.squaredNorm() - square(range_slope));
    const double vertex_m = (range_m * range_slope - level_m.dot(slope)) * per_a;
    const double beyond_m2 = square(vertex_m) + (square(range_m) - level_m.squaredNorm()) * per_a;
    if (std::isnan(beyond_m2) || beyond_m2 < kLeastHeightM2 || beyond_m2 > square(2 * kHighestM)) {
      return std::nullopt;
    }
    const double up_m = vertex_m + std::sqrt(std::max(beyond_m2, 0.0));
    const Eigen::Vector2d at_m = level_m + up_m * slope;
    return range_m + up_m * range_slope > 0 && range_m < kFarthestPartnerM && up_m < kHighestM
               ? std::optional(Eigen::Vector3d{at_m.x(), at_m.y(), up_m})
               : std::nullopt;
  }

  // Keeps those of `choices` that may give a place, which are one in ten. This is place() with its
  // divisions multiplied out, four at a time, and with wider limits for the rounding of floats.
  void sift(Choices& choices) const {
    constexpr double kPerM = 1e-4;  // So that tenth powers fit a float.
    constexpr auto kLeast = static_cast<float>(1.5 * kLeastHeightM2 * square(kPerM));
    constexpr auto kMost = static_cast<float>(1.5 * square(2 * kHighestM * kPerM));

    const Eigen::Vector3d normal = across_.normalized();
    const Eigen::Vector3f across = normal.cast<float>();
    const Eigen::Vector3f baselines2 = (baselines_m2_ * square(kPerM)).cast<float>();
    const Eigen::Matrix<float, 2, 3> to_level = (to_level_ * (1 / kPerM)).cast<float>();
    const Eigen::Vector2f tilt = (to_level_ * -ups_m_).cast<float>();
    const auto range_slope = static_cast<float>(-normal.dot(ups_m_) * kPerM);
    const auto dot = [](const auto& row, const std::array<Quad, 3>& quads) {
      return row[0] * quads[0] + row[1] * quads[1] + row[2] * quads[2];
    };
    std::size_t kept = 0;
    for (std::size_t first = 0; first < choices.count; first += kQuadWidth) {
      std::array<Quad, 3> farther;
      std::array<Quad, 3> right;
#pragma GCC unroll 3
      for (Eigen::Index i = 0; i < 3; ++i) {
        std::memcpy(&farther[i], &choices.farther_m[i][first], sizeof(Quad));
        farther[i] *= static_cast<float>(kPerM);
        right[i] = 0.5F * (baselines2[i] - farther[i] * farther[i]);
      }
      const Quad scale = dot(across, farther);
      const Quad range = dot(across, right);
      const Quad far_east = dot(to_level.row(0), farther);
      const Quad far_north = dot(to_level.row(1), farther);
      const Quad east = dot(to_level.row(0), right) * scale - range * far_east;
      const Quad north = dot(to_level.row(1), right) * scale - range * far_north;
      const Quad east_slope = tilt.x() * scale - range_slope * far_east;
      const Quad north_slope = tilt.y() * scale - range_slope * far_north;
      const Quad a = scale * scale + east_slope * east_slope + north_slope * north_slope -
                     range_slope * range_slope;
      const Quad vertex = range * range_slope - east * east_slope - north * north_slope;
      const Quad beyond = vertex * vertex + (range * range - east * east - north * north) * a;
      const auto may_fit = (beyond >= kLeast * a * a) & (beyond <= kMost * a * a);
#pragma GCC unroll 4
      for (std::size_t i = 0; i < kQuadWidth; ++i) {
        choices.offers[kept] = choices.offers[first + i];
        kept += static_cast<std::size_t>(may_fit[i] & static_cast<int>(first + i < choices.count));
      }
    }
    choices.count = kept;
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
  thread_local Choices choices;
  const Voters voters(partners);
  const std::size_t count = partners.size();
  for (std::size_t i = 0; i < count; ++i) {
    const Partner& a = *partners[i];
    const Partner& b = *partners[(i + 1 + count / 7) % count];
    const Partner& c = *partners[(i + 3 + count / 5) % count];
    const Triple triple(a, b, c);
    choices.list(a, b, c);
    budget -= kChoiceCost * static_cast<std::int64_t>(choices.count);
    triple.sift(choices);
    for (const std::size_t offers : std::span(choices.offers).first(choices.count)) {
      if (const auto local_m = triple.place({a.offers_m[offers / kMostOffers / kMostOffers],
                                             b.offers_m[offers / kMostOffers % kMostOffers],
                                             c.offers_m[offers % kMostOffers]})) {
        budget -= kTrialCost;
        const double votes = voters.votes_for(*local_m);
        best = votes > best.votes ? Candidate{*local_m, votes} : best;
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

std::vector<Seed> search_from(const Firsts& firsts, std::span<const StationIndex> busy,
                              const Pool& pool, const Context& context, std::int64_t& budget) {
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
  std::vector<Seed> seeds;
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
      seeds.push_back({origin + axes.transpose() * best.local_m, seed.time - flight, best.votes});
    }
  }
  return seeds;
}

}  // namespace

std::vector<Seed> find_seeds(const Pool& pool, const Sweeps& sweeps,
                             const Surroundings& surroundings, NetworkTime from, NetworkTime to,
                             const Context& context, std::int64_t& budget) {
  if (to <= from || !pool.has_thick_inflow()) {
    return {};
  }
  std::vector<StationIndex> busy;
  std::vector<Firsts> bursts;
  for (const StationIndex station : surroundings.stations) {
    if (pool.inflow_per_s(station) > kBusyInflowPerS && !context.clocks().refuses(station)) {
      busy.push_back(station);
      if ((!sweeps.wanted(station, context.now()) || sweeps.serve(station, context.now())) &&
          (context.tick().number + station) % kTicksBetweenSamples != 0) {
        continue;
      }
      const std::uint32_t first = pool.first_from(station, from);
      if (const std::size_t count = pool.first_from(station, to) - first; count >= kFewestInBurst) {
        bursts.push_back({station, pool.at(station).subspan(first, count)});
      }
    }
  }
  const auto search = [&](std::size_t i, std::int64_t& left) {
    return search_from(bursts[i], busy, pool, context, left);
  };
  std::vector<Seed> found;
  for (const auto& seeds : spend_in_turn(bursts.size(), budget, surroundings.for_each, search)) {
    std::ranges::copy(seeds, std::back_inserter(found));
  }
  std::ranges::stable_sort(found, std::greater{}, &Seed::votes);
  return found;
}

}  // namespace wam::engine
