#include "engine/calibration/sources/clock_belief.h"

#include <algorithm>
#include <bit>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
using Pieces = boost::container::static_vector<ClockSet, kMostClocks>;

// Clocks are of one piece if their difference is known to this.
constexpr double kLinkNs = 70;

// What all clocks share is taken out once it has grown to this, which is little beside kJustFound.
constexpr JointFilter::Spread kMostShared{100 * 100, 100 * 100};

// Largest first.
Pieces pieces_of(const ClockBelief& belief) {
  Pieces pieces;
  for (std::size_t member = 0; member < belief.members.size(); ++member) {
    if (!belief.members[member].map) {
      continue;
    }
    const ClockSet near = belief.filter.lower_within(member, square(kLinkNs));
    ClockSet joined = only(member);
    for (ClockSet& piece : pieces) {
      joined |= (piece & near) != 0 ? std::exchange(piece, 0) : 0;
    }
    pieces.erase(std::ranges::remove(pieces, 0).begin(), pieces.end());
    pieces.push_back(joined);
  }
  std::ranges::sort(pieces, {}, [](ClockSet piece) {
    return std::pair(-std::popcount(piece), std::countr_zero(piece));
  });
  return pieces;
}

ClockSet nearest_in(ClockSet piece, const ClockMember& member) {
  ClockSet around = 0;
  std::size_t count = 0;
  for (auto other = member.nearest.begin();
       count < kNearestStations && other != member.nearest.end(); ++other) {
    around |= piece & only(*other);
    count += piece >> *other & 1;
  }
  return around;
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
  if (const ClockMember& own = members[member]; own.site != own.id || !faults.move(own.id, by_m)) {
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
  const FilterUpdate update = filter.update(equations, innovation);
  faults.learn(equations, update, sights);
  correct(update.errors);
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
  const Pieces pieces = pieces_of(*this);
  if (pieces.empty()) {
    return;
  }
  const std::size_t reference = std::countr_zero(pieces.front());
  if (const JointFilter::Spread shared = filter.spread_of(reference);
      shared.offset_ns2 > kMostShared.offset_ns2 ||
      shared.rate_ns2_per_s2 > kMostShared.rate_ns2_per_s2) {
    filter.refer_to(reference);
  }
  faults.refer_to(reference);
  for (std::size_t index = 0; index < members.size(); ++index) {
    ClockMember& member = members[index];
    const auto piece =
        std::ranges::find_if(pieces, [&](ClockSet each) { return (each & only(index)) != 0; });
    member.piece.reset();
    if (piece != pieces.end() && std::popcount(*piece) >= static_cast<int>(kFewestArrivals)) {
      member.piece = static_cast<std::uint16_t>(piece - pieces.begin());
      const auto [offset_ns2, rate_ns2_per_s2] =
          filter.spread_against(index, nearest_in(*piece, member));
      member.offset_ns2 = static_cast<float>(offset_ns2);
      member.rate_ns2_per_s2 = static_cast<float>(rate_ns2_per_s2);
    } else if (member.map && !(apart_ns2(index, reference) < square(2 * kElsewhereNs))) {
      member.map.reset();
      member.is_held = false;
      filter.reset(index, {});
      faults.reset(index);
    }
  }
}

}  // namespace wam::engine
