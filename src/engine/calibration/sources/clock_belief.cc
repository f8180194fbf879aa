#include "engine/calibration/sources/clock_belief.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
using Piece = std::vector<std::size_t>;  // Rising.

// Clocks are of one piece if their difference is known to this.
constexpr double kLinkNs = 70;

// Largest first.
std::vector<Piece> pieces_of(const ClockBelief& belief) {
  const std::vector<ClockMember>& members = belief.members;
  boost::disjoint_sets_with_storage<> sets(members.size());
  for (std::size_t one = 0; one < members.size(); ++one) {
    for (std::size_t other = 0; other < one && members[one].map; ++other) {
      if (members[other].map && belief.apart_ns2(one, other) < square(kLinkNs)) {
        sets.union_set(one, other);
      }
    }
  }
  std::vector<Piece> pieces(members.size());
  for (std::size_t member = 0; member < members.size(); ++member) {
    if (members[member].map) {
      pieces[sets.find_set(member)].push_back(member);
    }
  }
  std::erase(pieces, Piece{});
  std::ranges::stable_sort(pieces, std::greater{}, &Piece::size);
  return pieces;
}

}  // namespace

Equations pair_of_rows(double difference, double variance) {
  return {.residuals = Eigen::Vector2d(difference, 0),
          .variances = Eigen::Vector2d::Constant(variance / 2),
          .own = Eigen::Vector2d::Ones()};
}

void ClockBelief::loosen(std::size_t member, const JointFilter::Spread& by) {
  filter.loosen(member, by);
  ClockMember& own = members[member];
  own.lean = 0;
  own.scatter = 0;
  own.strikes = 0;
  if (by.offset_ns2 > square(kTellingNs)) {
    own.piece.reset();
    own.measured = {};
    own.borne_out_at = {};
  }
}

void ClockBelief::move(std::size_t member, const Eigen::Vector3d& by_m) {
  if (!faults.move(members[member].id, by_m)) {
    loosen(member, {square(by_m.norm() / kLightMetresPerNs)});
  }
}

void ClockBelief::admit(std::size_t member, const RegionMap& map) {
  filter.reset(member, {});
  faults.reset(member);
  loosen(member, kJustFound);
  members[member].map = map;
  members[member].is_held = false;
}

void ClockBelief::add_clock(std::size_t member, StationTime time, int row,
                            Equations& equations) const {
  equations.terms.push_back({row, JointFilter::offset_of(member), 1});
  equations.terms.push_back({row, JointFilter::rate_of(member),
                             members[member].map.value().ns_after(epoch, time) * 1e-9});
}

void ClockBelief::learn(const Equations& equations, const Innovation& innovation,
                        const ReplySights& sights) {
  faults.learn(filter, equations, innovation, sights);
  correct(filter.update(equations, innovation));
}

void ClockBelief::correct(const Eigen::VectorXd& errors) {
  weather_m -= errors.head<JointFilter::kWeatherTerms>();
  for (std::size_t member = 0; member < members.size(); ++member) {
    if (std::optional<RegionMap>& map = members[member].map) {
      const double fast = errors[JointFilter::rate_of(member)] * 1e-9;
      map->fraction_ns -=
          errors[JointFilter::offset_of(member)] + fast * map->ns_after(epoch, map->from);
      map->rate -= fast;
    }
  }
}

void ClockBelief::settle() {
  const std::vector<Piece> pieces = pieces_of(*this);
  if (pieces.empty()) {
    return;
  }
  const std::size_t reference = pieces.front().front();
  filter.refer_to(reference);
  for (ClockMember& member : members) {
    member.piece.reset();
  }
  for (std::size_t piece = 0; piece < pieces.size() && pieces[piece].size() >= kFewestArrivals;
       ++piece) {
    for (const std::size_t member : pieces[piece]) {
      members[member].piece = static_cast<std::uint16_t>(piece);
    }
  }
  for (std::size_t index = 0; index < members.size(); ++index) {
    ClockMember& member = members[index];
    if (member.piece) {
      boost::container::static_vector<std::size_t, kNearestStations> around;
      for (const std::size_t other : member.nearest) {
        if (around.size() < kNearestStations && members[other].piece == member.piece) {
          around.push_back(other);
        }
      }
      member.offset_ns2 =
          static_cast<float>(filter.variance_ns2(index, {around.data(), around.size()}));
      member.rate_ns2_per_s2 =
          static_cast<float>(filter.rate_variance(index, {around.data(), around.size()}));
    } else if (member.map && !(apart_ns2(index, reference) < square(2 * kElsewhereNs))) {
      member.map.reset();
      member.is_held = false;
      filter.reset(index, {});
      faults.reset(index);
    }
  }
}

}  // namespace wam::engine
