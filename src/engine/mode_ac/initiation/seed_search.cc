#include "engine/mode_ac/initiation/seed_search.h"

#include <Eigen/Geometry>
#include <Eigen/LU>
#include <algorithm>
#include <cmath>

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

// Another station, seen from the one that hears a reply first.
struct Partner {
  StationIndex station = 0;
  Eigen::Vector3d local_m = Eigen::Vector3d::Zero();  // East, north and up.
  double baseline_m = 0;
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

 private:
  Eigen::Matrix<double, 2, 3> to_level_;
  Eigen::Vector3d across_;
  Eigen::Vector3d ups_m_;
  Eigen::Vector3d baselines_m2_;
};

// The three that gave the place vote too.
double votes_for(const Eigen::Vector3d& local_m, const Partners& partners) {
  const double half_vote_m2 = square(kHalfVoteM);
  const double range_m = local_m.norm();
  double votes = 0;
  for (const Partner* partner : partners) {
    const double farther_m = (partner->local_m - local_m).norm() - range_m;
    double miss_m = kFarthestPartnerM;
    for (const double offer_m : partner->offers_m) {
      miss_m = std::min(miss_m, std::abs(offer_m - farther_m));
    }
    votes += half_vote_m2 / (half_vote_m2 + square(miss_m));
  }
  return votes;
}

// Any station may have missed the reply, so successive triples share as few as they can. Each
// reaches some way down the list, since the nearest stations alone give little more than a bearing.
Candidate best_place(const Partners& partners, std::int64_t& budget) {
  Candidate best;
  const std::size_t count = partners.size();
  for (std::size_t i = 0; i < count; ++i) {
    const Partner& a = *partners[i];
    const Partner& b = *partners[(i + 1 + count / 7) % count];
    const Partner& c = *partners[(i + 3 + count / 5) % count];
    const Triple triple(a, b, c);
    for (const double a_m : a.offers_m) {
      for (const double b_m : b.offers_m) {
        for (const double c_m : c.offers_m) {
          budget -= kChoiceCost;
          if (const auto local_m = triple.place({a_m, b_m, c_m})) {
            budget -= kTrialCost;
            const double votes = votes_for(*local_m, partners);
            best = votes > best.votes ? Candidate{*local_m, votes} : best;
          }
        }
      }
    }
  }
  return best;
}

// The nearest of `busy`.
std::vector<Partner> partners_of(StationIndex first, std::span<const StationIndex> busy,
                                 const Eigen::Matrix3d& axes, const Context& context) {
  const Sites& sites = context.sites();
  std::vector<Partner> partners;
  for (const StationIndex station : busy) {
    const Eigen::Vector3d offset_m = sites[station].position_ecef_m - sites[first].position_ecef_m;
    if (sites[station].place != sites[first].place &&
        offset_m.squaredNorm() < square(kFarthestPartnerM) &&
        context.clocks().island_of(station) == context.clocks().island_of(first)) {
      partners.push_back({station, axes * offset_m, offset_m.norm()});
    }
  }
  std::ranges::sort(partners, {},
                    [](const Partner& p) { return std::pair(p.baseline_m, p.station); });
  partners.resize(std::min(partners.size(), kMostPartners));
  return partners;
}

// Those with a reception that light could have reached from where it reached the seed.
Partners with_offers(std::span<Partner> partners, NetworkTime seed, const Pool& pool) {
  Partners offering;
  for (Partner& partner : partners) {
    const std::span<const Pool::Entry> entries = pool.at(partner.station);
    partner.offers_m.clear();
    for (std::size_t row = pool.first_from(partner.station, seed);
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

}  // namespace

std::vector<Seed> find_seeds(const Pool& pool, std::span<const StationIndex> stations,
                             NetworkTime from, NetworkTime to, const Context& context,
                             std::int64_t& budget) {
  if (to <= from || std::ranges::none_of(stations, [&](StationIndex station) {
        return pool.inflow_per_s(station) > Clutter::kThickPerS;
      })) {
    return {};
  }
  std::vector<StationIndex> busy;
  for (const StationIndex station : stations) {
    if (pool.inflow_per_s(station) > kBusyInflowPerS && !context.clocks().refuses(station)) {
      busy.push_back(station);
    }
  }
  std::vector<Seed> found;
  for (const StationIndex station : busy) {
    const std::uint32_t first = pool.first_from(station, from);
    const auto seeds = pool.at(station).subspan(first, pool.first_from(station, to) - first);
    if (seeds.size() < kFewestInBurst || budget <= 0) {
      continue;
    }
    const Ecef& origin = context.sites()[station].position_ecef_m;
    const Eigen::Matrix3d axes = east_north_up(origin);
    std::vector<Partner> partners = partners_of(station, busy, axes, context);
    const auto is_thick = [&](const Partner& partner) {
      return pool.inflow_per_s(partner.station) > Clutter::kThickPerS;
    };
    if (std::ranges::none_of(partners, is_thick)) {
      continue;
    }
    for (const Pool::Entry& seed : seeds) {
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
        found.push_back({origin + axes.transpose() * best.local_m, seed.time - flight, best.votes});
      }
    }
  }
  std::ranges::stable_sort(found, std::greater{}, &Seed::votes);
  return found;
}

}  // namespace wam::engine
