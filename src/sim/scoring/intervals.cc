#include "sim/scoring/intervals.h"

#include <algorithm>
#include <tuple>

namespace wam::sim {
namespace {

constexpr std::size_t kMostPhasesTried = 128;

class Grid {
 public:
  Grid(const TrueFlight& flight, std::span<const Zone> zones, std::span<const Sighting> sightings,
       Span scored, bool terminal)
      : samples_(flight.samples),
        zones_(zones),
        sightings_(sightings),
        scored_(scored),
        terminal_(terminal),
        period_(Zone{.terminal = terminal}.interval()) {}

  [[nodiscard]] std::vector<Interval> best_fit(Ties ties) const {
    std::vector<Interval> best = cut(0ns);
    for (const Duration phase : phases()) {
      if (misfit(best, ties) == Misfit{}) {
        break;
      }
      std::vector<Interval> other = cut(phase);
      if (misfit(other, ties) < misfit(best, ties)) {
        best = std::move(other);
      }
    }
    return best;
  }

 private:
  // Misses among intervals due for five stations, then among those due for four, then repeats.
  using Misfit = std::tuple<int, int, int>;

  static Misfit misfit(const std::vector<Interval>& intervals, Ties ties) {
    Misfit all;
    auto& [of_five, of_four, repeats] = all;
    for (const Interval& interval : intervals) {
      (interval.most_heard >= 5 ? of_five : of_four) += interval.delivered ? 0 : 1;
      repeats += ties == Ties::kToFewestRepeats ? std::max(interval.reports - 1, 0) : 0;
    }
    return all;
  }

  // Moving a grid later empties a slot only when its start passes a report, so grids that start on
  // a report are the ones worth trying. Of many, keep those that follow the widest gaps.
  [[nodiscard]] std::vector<Duration> phases() const {
    std::vector<Duration> phases;
    for (const Sighting& sighting : sightings_) {
      phases.push_back((sighting.time - WallTime{}) % period_);
    }
    std::ranges::sort(phases);
    std::vector<std::pair<Duration, Duration>> by_gap;
    by_gap.reserve(phases.size());
    for (std::size_t i = 0; i < phases.size(); ++i) {
      by_gap.emplace_back((i > 0 ? phases[i - 1] : phases.back() - period_) - phases[i], phases[i]);
    }
    std::ranges::sort(by_gap);
    phases.resize(std::min(phases.size(), kMostPhasesTried));
    for (std::size_t i = 0; i < phases.size(); ++i) {
      phases[i] = by_gap[i].second;
    }
    return phases;
  }

  // Takes the samples before `end`, from `next` on. Returns whether they lie in both kinds of zone.
  bool hear(Interval& interval, WallTime end, std::size_t& next) const {
    bool mixed = false;
    for (; next < samples_.size() && samples_[next].time < end; ++next) {
      if (zones_[next].terminal != terminal_) {
        mixed = true;
      } else if (samples_[next].heard_by > interval.most_heard) {
        interval.most_heard = samples_[next].heard_by;
        interval.zone = zones_[next];
      }
    }
    return mixed;
  }

  [[nodiscard]] std::vector<Interval> cut(Duration phase) const {
    std::vector<Interval> intervals;
    auto sighting = sightings_.begin();
    for (std::size_t next = 0; next < samples_.size();) {
      const WallTime time = samples_[next].time;
      Interval interval{.start = time - (time - WallTime{} + period_ - phase) % period_};
      const WallTime end = interval.start + period_;
      const bool mixed = hear(interval, end, next);
      for (; sighting != sightings_.end() && sighting->time < end; ++sighting) {
        if (sighting->time >= interval.start) {
          // Where it enters a terminal area, a 5 s slot rightly holds several.
          interval.reports = mixed ? 1 : interval.reports + 1;
          interval.delivered = interval.delivered || sighting->good;
        }
      }
      if (interval.most_heard >= 4 && !(mixed && terminal_) && interval.start >= scored_.from &&
          end <= scored_.to) {
        intervals.push_back(interval);
      }
    }
    return intervals;
  }

  std::span<const Sample> samples_;
  std::span<const Zone> zones_;
  std::span<const Sighting> sightings_;
  Span scored_;
  bool terminal_;
  Duration period_;
};

}  // namespace

std::vector<Interval> due_intervals(const TrueFlight& flight, std::span<const Zone> zones,
                                    std::span<const Sighting> sightings, Span scored, Ties ties) {
  std::vector<Interval> intervals = Grid(flight, zones, sightings, scored, true).best_fit(ties);
  // A short run has few slots of 5 s, and a grid could hide repeats in those at its ends.
  const std::vector<Interval> en_route =
      Grid(flight, zones, sightings, scored, false).best_fit(Ties::kToFirst);
  intervals.insert(intervals.end(), en_route.begin(), en_route.end());
  return intervals;
}

}  // namespace wam::sim
