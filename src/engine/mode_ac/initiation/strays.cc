#include "engine/mode_ac/initiation/strays.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>
#include <ranges>

#include "engine/mode_ac/tracking/code_history.h"
#include "engine/mode_ac/tracking/neighbour.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A Mode S transponder squitters at least this often (ICAO Annex 10, volume IV), so by then it
// would have shown itself.
constexpr Duration kShortestRun = 1200ms;
// Four turns of an approach radar, or two of a slow one.
constexpr Duration kLongestRun = 24s;

constexpr double kFastestMPerS = 450;

constexpr double kBendMPerS2 = 1.5;
constexpr double kScatterM = 12;
constexpr double kOnLine2 = 10;  // In squared standard deviations.

constexpr std::size_t kMostStrays = 200'000;
constexpr std::size_t kMostCompared = 600;
constexpr int kMostLines = 48;
constexpr std::size_t kMany = 40;

// What a plot on the line earns, less its miss, its vagueness and the oddness of its code.
constexpr double kPlotGain = 20;

double code_cost(const Plot& plot, const Plot& other) {
  if (plot.code == other.code) {
    return kKnownCodeCost;
  }
  if (plot.may_be_altitude != other.may_be_altitude) {
    return kFirstCodeCost / 2;
  }
  const auto other_ft = other.may_be_altitude ? gillham_altitude_ft(other.code) : std::nullopt;
  return other_ft ? climb_cost(plot, *other_ft, plot.time - other.time) : kOtherCodeCost;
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

  [[nodiscard]] double gain(std::span<const Plot* const> plots) const {
    double sum = 0;
    for (const Plot* plot : plots) {
      sum += gain(*plot);
    }
    return sum;
  }

 private:
  const Plot& first_;
  const Plot& last_;
  const Eigen::Matrix<double, 2, 3>& level_;  // From ECEF to east and north.
};

bool within_reach(const Plot& earlier, const Plot& later) {
  const Duration before = later.time - earlier.time;
  return before >= 0s && before < kLongestRun &&
         level_distance_m2(earlier.position(), later.position()) <
             square(kFastestMPerS * to_seconds(before) +
                    3 * (std::sqrt((earlier.covariance_m2() + later.covariance_m2()).trace()) +
                         kScatterM));
}

}  // namespace

bool Run::convincing() const {
  // Unrelated strays may lie on the line, so its length counts only from a code like the last.
  const auto is_old_likeness = [this](const Plot* plot) {
    const Plot& last = *plots.back();
    return last.time - plot->time >= kShortestRun && plot->may_be_altitude == last.may_be_altitude;
  };
  if (std::ranges::none_of(plots, is_old_likeness)) {
    return false;
  }
  // What a pass of a radar's beam counts for if no plot of it is firm.

  constexpr double kFairPass = 0.8;  // With an altitude, or two codes.
  constexpr double kWeakPass = 0.4;
  constexpr std::size_t kFewBystanders = 30;

  double passes = 0;
  int firm = 0;
  for (auto first = plots.begin(); first != plots.end();) {
    const auto end = std::find_if(first, plots.end(), [&](const Plot* plot) {
      return plot->time - (*first)->time > kBeamPass;
    });
    const auto firm_here = std::count_if(first, end, [](const Plot* plot) { return plot->firm(); });
    const bool two_codes =
        std::any_of(first, end, [&](const Plot* plot) { return plot->code != (*first)->code; });
    const bool altitude = std::any_of(
        first, end, [](const Plot* plot) { return plot->may_be_altitude && !plot->garbled; });
    passes += firm_here > 0 ? 1 : two_codes || altitude ? kFairPass : kWeakPass;
    firm += static_cast<int>(firm_here);
    first = end;
  }
  // Any two passes lie on a line, so they show an aircraft only where there is nothing else.
  const auto is_strong = [](const Plot* plot) { return plot->firm() && plot->hearings.size() > 5; };
  const auto echoes_last = [&](const Plot* plot) {
    return is_strong(plot) && plot->code == plots.back()->code &&
           plots.back()->time - plot->time > kBeamPass;
  };
  if (bystanders == 0 && firm >= 3 && is_strong(plots.back()) &&
      std::ranges::any_of(plots, echoes_last)) {
    return true;
  }
  return firm >= 2 && passes >= (bystanders <= kFewBystanders ? 2 + kFairPass : 2 + 2 * kFairPass);
}

bool Run::certain() const {
  Run clear{{}, bystanders};
  std::ranges::copy_if(plots, std::back_inserter(clear.plots),
                       [](const Plot* plot) { return !plot->in_crowd(); });
  if (plots.back()->hearings.size() <= 5) {
    return false;
  }
  // Groups that are mixed from aircraft in step recur, but not in both codes and with no crowd.
  const auto recurs = [&](bool altitude) {
    auto alike = clear.plots | std::views::filter([altitude](const Plot* plot) {
                   return plot->firm() && plot->may_be_altitude == altitude;
                 });
    return !alike.empty() && plots.back()->time - alike.front()->time > kBeamPass;
  };
  return clear.convincing() ||
         (bystanders == 0 && plots.back()->firm() && recurs(true) && recurs(false));
}

bool Strays::add(const Plot& plot) {
  if (plots_.size() >= kMostStrays) {
    return false;
  }
  plots_.push_back(plot);
  index(static_cast<std::uint32_t>(plots_.size() - 1));
  return true;
}

Run Strays::find_run() const {
  const Plot& last = plots_.back();
  std::vector<const Plot*> near;
  grid_.near(ground_below(last.position()), [&](std::uint32_t row) {
    if (within_reach(plots_[row], last) && code_cost(plots_[row], last) < kOtherCodeCost) {
      near.push_back(&plots_[row]);
    }
  });
  std::ranges::stable_sort(near, {}, &Plot::time);
  near.erase(near.begin(),
             near.end() - static_cast<std::ptrdiff_t>(std::min(near.size(), kMostCompared)));

  // Among many, a common squawk lies on almost any line, so lines are drawn through altitudes.
  const bool many = near.size() > kMany;
  if (many && last.in_crowd() && !last.may_be_altitude) {
    return {};
  }
  const Eigen::Matrix<double, 2, 3> level = east_north_up(last.position()).topRows<2>();
  const Plot* best_first = nullptr;
  double best_gain = 0;
  int lines = 0;
  for (const Plot* first : near | std::views::reverse) {
    const bool unlike = many && first->may_be_altitude != last.may_be_altitude;
    if (last.time - first->time < kShortestRun || unlike || ++lines > kMostLines) {
      continue;
    }
    const double gain = Line(*first, last, level).gain(near) - code_cost(*first, last);
    if (gain > best_gain) {
      best_gain = gain;
      best_first = first;
    }
  }
  Run run;
  if (best_first != nullptr) {
    const Line line(*best_first, last, level);
    for (const Plot* plot : near) {
      if (line.gain(*plot) > 0) {
        run.plots.push_back(plot);
      } else if (!many || plot->may_be_altitude == last.may_be_altitude) {
        ++run.bystanders;
      }
    }
  }
  return run;
}

void Strays::remove(const Run& run) {
  for (const Plot* plot : run.plots) {
    plots_[plot - plots_.data()].time = {};
  }
}

void Strays::sweep(WallTime now) {
  std::erase_if(
      plots_, [now](const Plot& plot) { return std::chrono::abs(now - plot.time) > kLongestRun; });
  index_all();
}

void Strays::clear() {
  plots_.clear();
  grid_.clear();
}

void Strays::read(serial::Reader& reader) {
  reader.get(plots_);
  index_all();
}

void Strays::index(std::uint32_t row) {
  grid_.add({ground_below(plots_[row].position()), GroundGrid::kLargestRadiusM}, row);
}

void Strays::index_all() {
  grid_.clear();
  for (std::uint32_t row = 0; row < plots_.size(); ++row) {
    index(row);
  }
}

}  // namespace wam::engine
