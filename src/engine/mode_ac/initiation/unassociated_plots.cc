#include "engine/mode_ac/initiation/unassociated_plots.h"

#include <Eigen/LU>
#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <ranges>

#include "engine/mode_ac/tracking/code_filter.h"
#include "engine/mode_ac/tracking/neighbour.h"
#include "engine/mode_ac/two_places.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Any shorter, and a line has no direction.
constexpr Duration kShortestRun = 1s;

// How far back a run may begin. It needs three passes.
struct Reach {
  Duration longest;
  double fastest_m_per_s = 0;
  float farthest_m = 0;
};
// Four turns of an approach radar, at the speed of any but a fighter.
constexpr Reach kUsualReach{24s, 450, GroundGrid::kLargestRadiusM};
// Two turns of an en-route radar that makes four a minute, at the speed that Mode S tracks allow.
constexpr Reach kLongReach{32s, 700, 24'000};
constexpr float kShrinking = GroundGrid::kLargestRadiusM / kLongReach.farthest_m;

constexpr double kBendMPerS2 = 1.5;
constexpr double kScatterM = 12;
constexpr double kOnLine2 = 10;  // In squared standard deviations.

constexpr std::size_t kMostKept = 200'000;
constexpr std::size_t kMostCompared = 600;
constexpr int kMostLines = 48;
constexpr std::size_t kMany = 40;

// What a plot on the line earns, less its miss, its vagueness and the oddness of its code.
constexpr double kPlotGain = 20;

constexpr double kOtherCodeCost = 14;

// So near a place plots are counted, and an aircraft leaves about so many there.
constexpr float kCountedWithinM = 2000;
constexpr double kPlotsOfOneSender = 20;
// Three times what the densest traffic leaves there. An interferer leaves thousands, and each plot
// is compared with all the others.
constexpr int kMostAtOnePlaceInSecond = 64;

// Twice the logarithm of the odds against one aircraft's sending both codes.
double code_cost(const Plot& plot, const Plot& other) {
  constexpr double kOtherModeCost = 3;
  if (plot.code == other.code) {
    return 0;
  }
  if (plot.may_be_altitude != other.may_be_altitude) {
    return kOtherModeCost;
  }
  const auto feet = gillham_altitude_ft(plot.code);
  const auto other_ft = gillham_altitude_ft(other.code);
  if (!plot.may_be_altitude || !feet || !other_ft) {
    return kOtherCodeCost;
  }
  // One of the two may be a squawk that reads as an altitude.
  return std::min(kOtherCodeCost, -2 * maths::log(level_change_chance(
                                           *other_ft, *feet, to_seconds(plot.time - other.time))));
}

// Steady flight from one plot to another.
class Line {
 public:
  Line(const Plot& first, const Plot& last, const Eigen::Matrix<double, 2, 3>& level)
      : first_(first), last_(last), level_(level) {}

  // Zero if `plot` is not on the line.
  [[nodiscard]] double gain(const Plot& plot) const {
    const double since_s = to_seconds(plot.time - first_.time);
    const double until_s = to_seconds(last_.time - plot.time);
    const double part = since_s / (since_s + until_s);
    const Eigen::Vector2d miss_m = level_ * (plot.position() - first_.position() -
                                             part * (last_.position() - first_.position()));
    Eigen::Matrix2d spread_m2 = plot.covariance_m2() + square(1 - part) * first_.covariance_m2() +
                                square(part) * last_.covariance_m2();
    spread_m2.diagonal().array() +=
        square(kScatterM) + square(0.5 * kBendMPerS2 * since_s * until_s);
    if (miss_m.squaredNorm() > kOnLine2 * spread_m2.trace()) {
      return 0;
    }
    const double miss2 = miss_m.dot(spread_m2.inverse() * miss_m);
    if (miss2 > kOnLine2) {
      return 0;
    }
    const double oddness = std::min(code_cost(plot, first_), code_cost(plot, last_));
    return std::max(0.0, kPlotGain - miss2 - oddness -
                             maths::log(spread_m2.determinant() / square(square(kScatterM))));
  }

  // Those of `plots` that are on the line, and their gain. Of two places in one pass only the
  // better counts, or a line between two aircraft would beat that of either. `plots` are by rising
  // time.
  double follow(std::span<const Plot* const> plots, Run& run) const {
    boost::container::small_vector<std::pair<double, const Plot*>, 32> on_line;
    for (const Plot* plot : plots) {
      if (const double earned = gain(*plot); earned > 0) {
        on_line.emplace_back(earned, plot);
      }
    }
    run.clear();
    double sum = 0;
    for (auto next = on_line.begin(); next != on_line.end();) {
      const auto end = std::find_if(next, on_line.end(), [&](const auto& one) {
        return one.second->time - next->second->time > kBeamPass;
      });
      const Plot* best =
          std::ranges::max_element(next, end, {}, &std::pair<double, const Plot*>::first)->second;
      for (; next != end; ++next) {
        if (next->second == best || !are_from_two_places(*next->second, *best)) {
          sum += next->first;
          run.push_back(next->second);
        }
      }
    }
    return sum;
  }

 private:
  const Plot& first_;
  const Plot& last_;
  const Eigen::Matrix<double, 2, 3>& level_;  // From ECEF to east and north.
};

bool is_within(const Reach& reach, const Plot& earlier, const Plot& later) {
  const Duration before = later.time - earlier.time;
  const double error_m =
      std::sqrt((earlier.covariance_m2() + later.covariance_m2()).trace()) + kScatterM;
  return before >= 0s && before < reach.longest &&
         level_distance_m2(earlier.position(), later.position()) <
             square(std::min<double>(reach.fastest_m_per_s * to_seconds(before) + 3 * error_m,
                                     reach.farthest_m));
}

bool is_certain(const Plot& plot) { return plot.trust == Trust::kCertain; }

// Whether two aircraft sent them, with one code and in one pass.
bool are_twins(const Plot& plot, const Plot& other) {
  return plot.code == other.code && are_from_two_places(plot, other);
}

// Any two passes lie on a line. If either has twins, only a third tells which belong together.
bool is_a_guess(const Run& run, std::span<const Plot* const> others) {
  // After a shorter gap, a track that began with the wrong one cannot turn to reach either.
  constexpr Duration kSlowRadar = 3s;

  const Plot& first = *run.front();
  const Plot& last = *run.back();
  const auto is_between = [&](const Plot* plot) {
    return std::min(plot->time - first.time, last.time - plot->time) > kBeamPass;
  };
  const auto is_rival = [&](const Plot* plot) {
    return (are_twins(*plot, first) && is_within(kUsualReach, *plot, last)) ||
           (are_twins(*plot, last) && is_within(kUsualReach, first, *plot));
  };
  return last.time - first.time > kSlowRadar && std::ranges::none_of(run, is_between) &&
         std::ranges::any_of(others, is_rival);
}

Run best_run(std::vector<const Plot*> near, const Plot& last,
             std::span<const Plot* const> of_tick) {
  std::ranges::stable_sort(near, {}, &Plot::time);
  near.erase(near.begin(),
             near.end() - static_cast<std::ptrdiff_t>(std::min(near.size(), kMostCompared)));

  // Among many, a common squawk lies on almost any line, so lines are drawn through altitudes.
  const bool many = near.size() > kMany;
  if (many && last.in_crowd() && !last.may_be_altitude) {
    return {};
  }
  const Eigen::Matrix<double, 2, 3> level = east_north_up(last.position()).topRows<2>();
  Run run;
  Run tried;
  double best_gain = 0;
  int lines = 0;
  for (const Plot* first : near | std::views::reverse) {
    const bool unlike = many && first->may_be_altitude != last.may_be_altitude;
    if (last.time - first->time < kShortestRun || unlike || ++lines > kMostLines) {
      continue;
    }
    const double gain = Line(*first, last, level).follow(near, tried) - code_cost(*first, last);
    if (gain > best_gain) {
      best_gain = gain;
      run.swap(tried);
    }
  }
  return run.empty() || is_a_guess(run, near) || is_a_guess(run, of_tick) ? Run{} : run;
}

}  // namespace

double UnassociatedPlots::senders_per_m2(const Eigen::Vector3f& ground_m) const {
  int count = 0;
  counting_grid_.near(ground_m, [&](std::uint32_t /*row*/) { ++count; });
  return count / (kPlotsOfOneSender * std::numbers::pi * square(kCountedWithinM));
}

bool UnassociatedPlots::add(const Plot& plot) {
  int recent = 0;
  counting_grid_.near(ground_below(plot.position()), [&](std::uint32_t row) {
    recent += static_cast<int>(std::chrono::abs(plots_[row].time - plot.time) < 1s);
  });
  if (recent >= kMostAtOnePlaceInSecond || plots_.size() >= kMostKept) {
    return false;
  }
  plots_.push_back(plot);
  index(static_cast<std::uint32_t>(plots_.size() - 1));
  return true;
}

Run UnassociatedPlots::find_run(std::span<const Plot* const> of_tick) const {
  const Plot& last = plots_.back();
  std::vector<const Plot*> near;
  grid_.near(ground_below(last.position()), [&](std::uint32_t row) {
    if (is_within(kUsualReach, plots_[row], last) &&
        code_cost(plots_[row], last) < kOtherCodeCost) {
      near.push_back(&plots_[row]);
    }
  });
  return best_run(std::move(near), last, of_tick);
}

Run UnassociatedPlots::find_long_run() const {
  const Plot& last = plots_.back();
  if (!is_certain(last)) {
    return {};
  }
  std::vector<const Plot*> near;
  wide_grid_.near(kShrinking * ground_below(last.position()), [&](std::uint32_t row) {
    if (is_within(kLongReach, plots_[row], last) && code_cost(plots_[row], last) < kOtherCodeCost) {
      near.push_back(&plots_[row]);
    }
  });
  Run run = best_run(std::move(near), last, {});
  return run.empty() || is_within(kUsualReach, *run.front(), last) ? Run{} : run;
}

void UnassociatedPlots::remove(const Run& run) {
  for (const Plot* plot : run) {
    plots_[plot - plots_.data()].time = {};
  }
}

// Indexing costs more than passing over a few that have lapsed.
void UnassociatedPlots::sweep(WallTime now) {
  constexpr std::ptrdiff_t kOneIn = 8;

  const auto has_lapsed = [now](const Plot& plot) {
    return std::chrono::abs(now - plot.time) >
           (is_certain(plot) ? kLongReach : kUsualReach).longest;
  };
  if (kOneIn * std::ranges::count_if(plots_, has_lapsed) > std::ssize(plots_)) {
    std::erase_if(plots_, has_lapsed);
    index_all();
  }
}

void UnassociatedPlots::clear() {
  plots_.clear();
  grid_.clear();
  counting_grid_.clear();
  wide_grid_.clear();
}

void UnassociatedPlots::read(serial::Reader& reader) {
  reader.get(plots_);
  index_all();
}

void UnassociatedPlots::index(std::uint32_t row) {
  grid_.add({ground_below(plots_[row].position()), GroundGrid::kLargestRadiusM}, row);
  counting_grid_.add({ground_below(plots_[row].position()), kCountedWithinM}, row);
  if (is_certain(plots_[row])) {
    wide_grid_.add({kShrinking * ground_below(plots_[row].position()), GroundGrid::kLargestRadiusM},
                   row);
  }
}

void UnassociatedPlots::index_all() {
  grid_.clear();
  counting_grid_.clear();
  wide_grid_.clear();
  for (std::uint32_t row = 0; row < plots_.size(); ++row) {
    index(row);
  }
}

}  // namespace wam::engine
