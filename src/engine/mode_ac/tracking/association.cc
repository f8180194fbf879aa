#include "engine/mode_ac/tracking/association.h"

#include <Eigen/LU>
#include <algorithm>
#include <bit>
#include <utility>

#include "engine/mode_ac/grouping/plotting.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Odds of ten billion to one against, if errors had no long tail.
constexpr double kStrangerCost = 46;
// The same where strangers and false plots are commoner (journal/mode-ac-association.md).
constexpr double kBusyCost = 32;
constexpr double kLikelyCost = 26;
constexpr double kDoubtfulCost = 14;
constexpr int kFewNeighbours = 3;
constexpr Duration kLongestCoastToNewCode = 6500ms;  // One turn of an approach radar.
// A track that is being made knows no velocity and few codes, which costs about this much.
constexpr double kYoungTrackAllowance = 8;
// Two aircraft whose costs differ by less than this both fit: odds of 4 to 1.
constexpr double kDecisiveCost = 2.8;
// Aircraft that the plot's own position puts this far behind the best are not looked at closely.
constexpr double kHopelessCost = 14;

constexpr double kManoeuvreCost = 4.6;  // Of kManoeuvreShare.
constexpr double kGarbledCost = 3;
constexpr double kExclusionCost = 4.5;
constexpr double kWrongHeightCost = 14;

// What separates two positions of one aircraft besides their stated errors: the stations differ.
constexpr double kScatterM = 8;
// An expectation this sharp costs nothing. A vaguer one explains any one place less well.
constexpr double kSharpM = 10;
constexpr double kVagueM = 100;
// A Mode S aircraft is sighted every 1 to 2 s. One that is not has most likely landed or left.
constexpr Duration kSightingClaims = 4s;
constexpr double kModeSHeightSigmaM = 150;
constexpr double kWorstSigmaM = 400;

constexpr std::size_t kMostContenders = 4;

struct Contender {
  ModeAcTrack* track = nullptr;  // One of these two.
  ModeSNeighbour* mode_s = nullptr;
  TrackEstimate expected;
  double prior_cost = 0;  // Of all but the position.
  double cost = 0;
  std::optional<Fix> fix;
};

// Errors have long tails, so beyond three deviations the cost grows only in proportion.
double miss_cost(double distance2) {
  return distance2 < 9 ? distance2 : 6 * std::sqrt(distance2) - 9;
}

double spread_cost(const Eigen::Vector2d& miss_m, const Eigen::Matrix2d& spread_m2) {
  const double cost = miss_cost(miss_m.dot(spread_m2.inverse() * miss_m));
  return cost > kStrangerCost
             ? cost
             : cost + maths::log(spread_m2.determinant() * (1 / square(square(kSharpM))));
}

// The cost of finding at `position` an aircraft that was expected elsewhere, whether it flew on
// steadily or began a manoeuvre.
double place_cost(const TrackEstimate& expected, const Ecef& position,
                  const Eigen::Matrix2d& covariance_m2, const Eigen::Matrix3d& axes) {
  Eigen::Matrix2d spread_m2 = expected.covariance_m2 + covariance_m2;
  spread_m2.diagonal().array() += square(kScatterM);
  const Eigen::Vector2d miss_m = axes.topRows<2>() * (position - expected.position_ecef_m);
  const double either = spread_cost(miss_m, spread_m2);
  if (expected.manoeuvre_m2 < square(kScatterM) || either > kStrangerCost) {
    return either;
  }
  spread_m2.diagonal().array() -= expected.manoeuvre_m2;
  return std::min(either + kManoeuvreCost, spread_cost(miss_m, spread_m2));
}

// Of all but the code.
double fix_cost(const TrackEstimate& expected, const Plot& plot, const Fix& fix) {
  const auto excluded = std::ssize(plot.hearings) - std::popcount(fix.used);
  return place_cost(expected, fix.position_ecef_m, fix.covariance_m2,
                    east_north_up(expected.position_ecef_m)) +
         0.5 * (fix.chi_square - fix.spare) + kExclusionCost * static_cast<double>(excluded) +
         (plot.garbled ? kGarbledCost : 0);
}

// The cheapest few by the plot's own position, which a wrong height may have moved.
class Shortlist {
 public:
  explicit Shortlist(const Plot& plot)
      : position_(plot.position()),
        covariance_m2_(2 * plot.covariance_m2()),
        axes_(east_north_up(position_)) {}

  [[nodiscard]] const Ecef& position() const { return position_; }

  void offer(ModeAcTrack* track, ModeSNeighbour* mode_s, const TrackEstimate& expected,
             double prior_cost) {
    const double cost = prior_cost + place_cost(expected, position_, covariance_m2_, axes_);
    if (cost > kStrangerCost + kHopelessCost) {
      return;
    }
    if (contenders_.size() == kMostContenders && cost < contenders_.back().cost) {
      contenders_.pop_back();
    }
    if (contenders_.size() < kMostContenders) {
      contenders_.insert(std::ranges::upper_bound(contenders_, cost, {}, &Contender::cost),
                         {track, mode_s, expected, prior_cost, cost});
    }
  }

  std::span<Contender> hopeful() {
    while (contenders_.size() > 1 &&
           contenders_.back().cost > contenders_.front().cost + kHopelessCost) {
      contenders_.pop_back();
    }
    return {contenders_.data(), contenders_.size()};
  }

 private:
  Ecef position_;
  Eigen::Matrix2d covariance_m2_;
  Eigen::Matrix3d axes_;
  boost::container::static_vector<Contender, kMostContenders> contenders_;  // Cheapest first.
};

// Sets the contender's fix and its full cost.
void examine(Contender& contender, const Plot& plot, const Context& context) {
  const Ecef& expected = contender.expected.position_ecef_m;
  const std::optional<Height> height =
      contender.track != nullptr ? contender.track->height(plot.time, context)
                                 : Height{vertical_at(expected).height_m, kModeSHeightSigmaM};
  contender.cost = contender.prior_cost;
  std::optional<Fix> fix = solve_plot(plot, context, expected, height);
  if (!fix && height && plot.trust == Trust::kCertain && plot.hearings.size() > 5) {
    fix = solve_plot(plot, context, plot.position(), std::nullopt);
    contender.cost += kWrongHeightCost;
  }
  if (!fix) {
    contender.cost = 2 * kStrangerCost;
    return;
  }
  contender.cost += fix_cost(contender.expected, plot, *fix);
  contender.fix = fix;
}

bool is_mode_s(const Contender& contender) { return contender.track == nullptr; }
// A plot that costs more than this from every known aircraft is a stranger's, or false.
double worst_cost(const Plot& plot, bool busy) {
  switch (plot.trust) {
    case Trust::kCertain:
      return busy ? kBusyCost : kStrangerCost;
    case Trust::kLikely:
      return kLikelyCost;
    case Trust::kAlone:
      return busy ? kDoubtfulCost : kLikelyCost;
    case Trust::kDoubtful:
      break;
  }
  return kDoubtfulCost;
}

// The cost at which a plot is as likely false as true, from plots that were labelled by the truth
// (journal/track-standing.md). `neighbours` counts the track itself.
double even_cost(const Plot& plot, const Fix& fix, int neighbours) {
  constexpr int kUsualStations = 6;
  constexpr double kStationCost = 2;
  constexpr double kDoubtfulAllowance = 4;
  constexpr double kLoneAllowance = 6;
  const bool tested = std::cmp_greater(std::popcount(fix.used), kFewestArrivals);
  return worst_cost(plot, neighbours > kFewNeighbours) +
         kStationCost * std::clamp(std::popcount(fix.used) - kUsualStations, -2, 2) +
         (plot.trust == Trust::kDoubtful && tested ? kDoubtfulAllowance : 0) +
         (neighbours <= 1 ? kLoneAllowance : 0);
}

bool stands_out(const Contender& best, std::span<const Contender> contenders) {
  return std::ranges::none_of(contenders, [&](const Contender& rival) {
    return &rival != &best && rival.cost < best.cost + kDecisiveCost;
  });
}

Attribution choose(std::span<const Contender> contenders, double worst) {
  const Contender& best = *std::ranges::min_element(contenders, {}, &Contender::cost);
  // Only a miss has a long tail. A vague expectation or a Mode S aircraft gets no such allowance: a
  // new track is compared with each of them anyway.
  const bool sharp = !is_mode_s(best) && best.expected.covariance_m2.trace() < square(kVagueM);
  if (best.cost > (sharp ? worst : std::min(worst, kLikelyCost))) {
    return OfStranger{};
  }
  if (is_mode_s(best)) {
    return OfModeS{best.mode_s, stands_out(best, contenders)};
  }
  if (!stands_out(best, contenders)) {
    return Refusal::kAmbiguous;
  }
  return OfTrack{best.track, *best.fix};
}

}  // namespace

Attribution attribute(const Plot& plot, Sky& sky, const Context& context) {
  Shortlist shortlist(plot);
  const Eigen::Vector3f ground_m = ground_below(shortlist.position());
  int neighbours = 0;
  sky.mode_s_near(ground_m, [&](ModeSNeighbour& neighbour) {
    if (plot.time - neighbour.last.time < kSightingClaims) {
      ++neighbours;
      // A code that it cannot have sent may be of another aircraft, however near.
      const double code_cost = neighbour.code_cost(plot);
      if (code_cost < kOtherCodeCost || neighbour.may_garble_to(plot.code)) {
        shortlist.offer(nullptr, &neighbour, neighbour.predict(plot.time), code_cost);
      }
    }
  });
  sky.tracks_near(ground_m, [&](const ModeAcTrack& /*track*/) { ++neighbours; });
  const bool busy = plot.in_crowd() || neighbours > kFewNeighbours;
  sky.tracks_near(ground_m, [&](ModeAcTrack& track) {
    const double code_cost = track.codes().cost(plot);
    if (busy && plot.time - track.time() >
                    (code_cost < kFirstCodeCost ? kLongestCoast : kLongestCoastToNewCode)) {
      return;
    }
    shortlist.offer(&track, nullptr, track.filter().predict(plot.time), code_cost);
  });
  const std::span<Contender> contenders = shortlist.hopeful();
  if (contenders.empty()) {
    return OfStranger{};
  }
  if (std::ranges::all_of(contenders, is_mode_s) &&
      contenders.front().prior_cost < kFirstCodeCost && contenders.front().cost < kDoubtfulCost) {
    return OfModeS{contenders.front().mode_s, stands_out(contenders.front(), contenders)};
  }
  for (Contender& contender : contenders) {
    examine(contender, plot, context);
  }
  return choose(contenders, worst_cost(plot, busy));
}

std::optional<Fix> fit(const Plot& plot, ModeAcTrack& track, const Context& context) {
  Contender contender{&track, nullptr, track.filter().predict(plot.time), track.codes().cost(plot)};
  examine(contender, plot, context);
  return contender.cost < worst_cost(plot, true) + kYoungTrackAllowance ? contender.fix
                                                                        : std::nullopt;
}

double support_for(const ModeAcTrack& track, const TrackEstimate& expected, const Plot& plot,
                   const Fix& fix, Sky& sky) {
  int neighbours = 0;
  const auto count = [&](const auto& /*aircraft*/) { ++neighbours; };
  const Eigen::Vector3f ground_m = ground_below(fix.position_ecef_m);
  sky.mode_s_near(ground_m, count);
  sky.tracks_near(ground_m, count);
  const double cost = 0.5 * track.codes().cost(plot) + fix_cost(expected, plot, fix);
  return maths::exp(0.5 * (even_cost(plot, fix, neighbours) - cost));
}

std::optional<Fix> solve_plot(const Plot& plot, const Context& context, const Ecef& near,
                              std::optional<Height> height) {
  const NetworkTime epoch = context.to_network(plot.time);
  const Timings timings = timings_of(group_of(plot, context), epoch, Prior{near}, context);
  const auto solved = solve({timings.data(), timings.size()}, {.height = height,
                                                               .prior = Prior{near},
                                                               .worst_sigma_m = kWorstSigmaM,
                                                               .most_exclusions = 1});
  const auto* fix = std::get_if<Fix>(&solved);
  return fix != nullptr ? std::optional(*fix) : std::nullopt;
}

}  // namespace wam::engine
