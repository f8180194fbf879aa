#include "engine/mode_ac/grouping/blind_search.h"

#include <Eigen/Geometry>
#include <Eigen/LU>
#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

#include "engine/solving/station_choice.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Stations that hear one reply stand in a cluster. After a gap this wide they hear another.
constexpr double kWidestGapM = 200'000;

constexpr std::size_t kMostPartners = kMostHearings - 1;
constexpr std::size_t kManyPartners = 8;
constexpr std::ptrdiff_t kPartnersApart = 6;

// A key holds the top of a float's bits, which sort as it does, a station and a place.
constexpr int kFieldBits = 20;
constexpr std::uint64_t kField = std::uint64_t{1} << kFieldBits;

constexpr double kMiddleHeightM = 3000;
constexpr double kHighestM = 20'000;
// Noise can make the square of a low aircraft's height negative, by up to this.
constexpr double kLeastHeightM2 = -square(4000);

// An arrival this far from the prediction gives half a vote.
constexpr double kHalfVoteM = 40;
constexpr double kLeastVotes = 0.6;
constexpr double kGuessToleranceM = 120;

// Among more, a false guess would get as many votes as the true one.
constexpr std::int64_t kMostChoices = 50'000;

// Any station may have missed the reply, so successive samples share as few as they can.
constexpr std::array<std::array<std::uint8_t, 3>, 10> kTriples{{{0, 1, 2},
                                                                {3, 4, 5},
                                                                {0, 3, 6},
                                                                {1, 4, 7},
                                                                {2, 3, 4},
                                                                {1, 2, 3},
                                                                {0, 2, 5},
                                                                {0, 1, 4},
                                                                {5, 6, 7},
                                                                {2, 6, 8}}};

// The place on the line `base` + `slope` * up at which range and position agree, with east, north
// and range as the line's coordinates.
std::optional<double> up_m(const Eigen::Vector3d& base, const Eigen::Vector3d& slope) {
  const double a = 1 + slope.head<2>().squaredNorm() - square(slope.z());
  const double vertex = (base.z() * slope.z() - base.head<2>().dot(slope.head<2>())) / a;
  const double beyond_m2 = square(vertex) + (square(base.z()) - base.head<2>().squaredNorm()) / a;
  if (beyond_m2 > kLeastHeightM2 && beyond_m2 < square(2 * kHighestM)) {
    return vertex + std::sqrt(std::max(beyond_m2, 0.0));
  }
  return std::nullopt;
}

// Counting needs no branch. It goes by the floats alone, which seldom tie for two stations.
void sort_keys(std::span<std::uint64_t> keys) {
  constexpr std::size_t kMostCounted = 128;

  if (keys.size() <= kMostCounted) {
    thread_local struct {
      std::array<std::uint64_t, kMostCounted> keys;
      std::array<std::int32_t, kMostCounted> tops;
      std::array<std::int32_t, kMostCounted> ranks;
    } memory;
    for (std::size_t i = 0; i < keys.size(); ++i) {
      memory.keys[i] = keys[i];
      memory.tops[i] = ~static_cast<std::int32_t>((keys[i] >> 2 * kFieldBits) * kMostCounted + i);
    }
    rank(std::span(memory.tops).first(keys.size()), memory.ranks.data());
    for (std::size_t i = 0; i < keys.size(); ++i) {
      keys[memory.ranks[i]] = memory.keys[i];
    }
  }
  if (!std::ranges::is_sorted(keys)) {
    boost::sort::pdqsort_branchless(keys.begin(), keys.end());
  }
}

}  // namespace

void BlindSearch::start(Burst& burst, std::uint32_t seed, std::size_t fewest) {
  burst_ = &burst;
  seed_ = seed;
  next_triple_ = 0;
  trials_ = 0;
  partners_.clear();

  const Eigen::Vector3f rough_origin = burst.station_m(seed);
  const Burst::Company company = burst.company_around(seed);
  scanned_count_ = company.scanned;
  offer_count_ = company.places.size();
  if (offer_count_ < fewest) {
    return;
  }
  slowness_ = slowness_from(kMiddleHeightM, burst.air());
  keys_.resize(company.places.size());
  std::ranges::transform(company.places, keys_.begin(), [&](std::uint32_t place) {
    const float baseline_m2 = (burst.station_m(place) - rough_origin).squaredNorm();
    const std::uint64_t top = std::bit_cast<std::uint32_t>(baseline_m2) >> 7;
    return (top * kField + burst.station(place) % kField) * kField + place;
  });
  sort_keys(keys_);

  const PlaceRow& own = burst.row_of(seed);
  offers_.resize(std::max(offers_.size(), keys_.size()));
  double reached_m = 0;
  std::ptrdiff_t apart = 0;
  for (std::size_t first = 0, end = 0;
       first < keys_.size() && (partners_.size() < kMostPartners || apart < kPartnersApart);
       first = end) {
    for (; end < keys_.size() && keys_[end] / kField == keys_[first] / kField; ++end) {
      const auto place = static_cast<std::uint32_t>(keys_[end] % kField);
      offers_[end] = {place, (burst.at_m(place) - burst.at_m(seed)) * (1 / slowness_)};
    }
    const PlaceRow& station = burst.row_of(offers_[first].place);
    // Receivers at one site would bear each other out, and crowd out the other sites.
    const bool has_a_mate =
        station.shared_site != 0 && (station.shared_site == own.shared_site ||
                                     std::ranges::find(partners_, station.shared_site,
                                                       &Partner::shared_site) != partners_.end());
    if (&station == &own || station.island != own.island || has_a_mate) {
      continue;
    }
    const Eigen::Vector3f offset_m = burst.station_m(offers_[first].place) - rough_origin;
    const double baseline_m = offset_m.norm();
    if (partners_.size() >= 3 && baseline_m > reached_m + kWidestGapM) {
      break;
    }
    reached_m = baseline_m;
    Partner& partner = partners_.emplace_back();
    partner.local_m = offset_m.cast<double>();
    partner.offers = std::span(offers_).subspan(first, end - first);
    partner.spacing_m = station.spacing_m;
    partner.shared_site = station.shared_site;
    apart += stands_apart(partners_.back().spacing_m) ? 1 : 0;
  }
  // The nearest may all stand on the seed's airfield, and three of those give no guess.
  if (partners_.size() > kMostPartners || 2 * apart < std::ssize(partners_)) {
    const auto spacing_m = [](const Partner& partner) { return partner.spacing_m; };
    widen_base(partners_, kMostPartners, kPartnersApart, spacing_m);
    partners_.resize(std::min(partners_.size(), kMostPartners));
    std::ranges::stable_partition(partners_, stands_apart, spacing_m);
  }
}

std::optional<Members> BlindSearch::only_group() const {
  Members members{seed_};
  for (const Partner& partner : partners_) {
    if (partner.offers.size() > 1) {
      return std::nullopt;
    }
    members.push_back(partner.offers.front().place);
  }
  return members;
}

std::optional<Sending> BlindSearch::next_guess(std::int64_t& budget) {
  if (next_triple_ == 0) {
    axes_.topRows<2>() = burst_->site(seed_).east_north.cast<double>();
    axes_.row(2) = axes_.row(0).cross(axes_.row(1));
    for (Partner& partner : partners_) {
      partner.local_m = axes_ * partner.local_m;
    }
  }
  // Stations in a line agree on many places. So where many can vote, the search goes on until half
  // of them agree.
  const double enough_votes = partners_.size() < kManyPartners
                                  ? kLeastVotes
                                  : 0.5 * static_cast<double>(partners_.size() - 3);
  Candidate best;
  while (best.votes < enough_votes && next_triple_ < kTriples.size() && partners_.size() > 3) {
    const Triple& triple = kTriples[next_triple_++];
    if (triple.back() >= partners_.size()) {
      continue;
    }
    std::int64_t choices = 1;
    for (const std::uint8_t partner : triple) {
      choices *= std::ssize(partners_[partner].offers);
    }
    if (choices > std::min(budget, kMostChoices)) {
      continue;
    }
    budget -= choices;
    const Candidate candidate = best_of(triple);
    best = candidate.votes > best.votes ? candidate : best;
  }
  if (best.votes < kLeastVotes) {
    return std::nullopt;
  }
  const Site& site = burst_->site(seed_);
  const double height_m = site.height_m + best.local_m.z() +
                          best.local_m.head<2>().squaredNorm() * (0.5 / kMeanEarthRadiusM);
  return burst_->sending(site.position_ecef_m + axes_.transpose() * best.local_m, height_m,
                         burst_->at_m(seed_) - best.range_m * slowness_, kGuessToleranceM);
}

// For a station at s that heard it d later, s.p + d r = (|s|^2 - d^2) / 2, with r = |p|. Three of
// these give east, north and r as linear in up, which the stations' plane leaves nearly free.
[[gnu::flatten]] BlindSearch::Candidate BlindSearch::best_of(const Triple& triple) {
  Eigen::Matrix3d stations;
  for (int i = 0; i < 3; ++i) {
    stations.row(i) = partners_[triple[i]].local_m;
  }
  const Eigen::Vector3d baselines_m2 = stations.rowwise().squaredNorm();
  Candidate best;
  const auto consider = [&](const Eigen::Vector3d& later_m) {
    Eigen::Matrix3d equations = stations;
    equations.col(2) = later_m;
    const Eigen::Matrix3d inverse = equations.inverse();
    const Eigen::Vector3d base = inverse * (0.5 * (baselines_m2 - later_m.cwiseAbs2()));
    const Eigen::Vector3d slope = inverse * -stations.col(2);
    const std::optional<double> up = up_m(base, slope);
    if (!up) {
      return;
    }
    const Eigen::Vector3d solved = base + slope * *up;
    Candidate candidate{{solved.x(), solved.y(), *up}, solved.z()};
    if (candidate.range_m > 0 && candidate.range_m < kFarthestHearingM && *up < kHighestM) {
      ++trials_;
      candidate.range_m = candidate.local_m.norm();
      candidate.votes = votes_for(candidate, triple);
      best = candidate.votes > best.votes ? candidate : best;
    }
  };
  for (const Offer& a : partners_[triple[0]].offers) {
    for (const Offer& b : partners_[triple[1]].offers) {
      for (const Offer& c : partners_[triple[2]].offers) {
        consider({a.later_m, b.later_m, c.later_m});
      }
    }
  }
  return best;
}

double BlindSearch::votes_for(const Candidate& candidate, const Triple& triple) const {
  double votes = 0;
  for (std::size_t i = 0; i < partners_.size(); ++i) {
    if (i == triple[0] || i == triple[1] || i == triple[2]) {
      continue;
    }
    const double expected_m = (partners_[i].local_m - candidate.local_m).norm() - candidate.range_m;
    double miss_m = kFarthestHearingM;
    for (const Offer& offer : partners_[i].offers) {
      miss_m = std::min(miss_m, std::abs(offer.later_m - expected_m));
    }
    votes += square(kHalfVoteM) / (square(kHalfVoteM) + square(miss_m));
  }
  return votes;
}

}  // namespace wam::engine
