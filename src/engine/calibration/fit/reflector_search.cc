#include "engine/calibration/fit/reflector_search.h"

#include <algorithm>
#include <array>
#include <optional>

#include "engine/calibration/fit/reflectors.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Arcs are drawn in these steps, and up to these ceilings: from half a degree to nine, or none.
constexpr std::size_t kBearingsInASlice = 4;
constexpr std::size_t kSlices = kBearingCount / kBearingsInASlice;
constexpr std::size_t kFewestSlices = 3;
constexpr std::array<std::size_t, 10> kCeilings{22, 25, 28, 31, 34, 38, 42, 47, 53, kLevelCount};
// The log of the likelihood ratio that makes an arc worth weighing.
constexpr double kTelling = 4;

// The log likelihood that some paths are late by x is pull x - weight x x / 2.
struct Sums {
  double weight = 0;
  double pull = 0;
  int beacons = 0;

  void operator+=(const Sums& more) {
    weight += more.weight;
    pull += more.pull;
    beacons += more.beacons;
  }
  [[nodiscard]] bool is_gross() const {
    constexpr double kSigmas = 3;
    return std::abs(pull) > kStrongEchoM / 2 * weight && square(pull) > square(kSigmas) * weight;
  }
};

struct Clue {
  std::size_t bearing = 0;
  std::size_t level = 0;
  Sums own;
};

// By station. Those of a shared site go to its first.
class Clues {
 public:
  explicit Clues(const Evidence& evidence) : evidence_(evidence), all_(evidence.stations.size()) {}

  void add(const Block& block) {
    for (int row = 0; row < block.timed; ++row) {
      const Sight& sight = block.sights[row];
      // The other hearers of a beacon take up part of what one path shows.
      const double share = sight.beacon ? 0.5 : block.trust;
      all_[sight.site != 0 ? *Evidence::find(evidence_.stations, sight.site) : block.stations[row]]
          .push_back(
              {sight.bearing,
               sight.level,
               {share * block.weights(row, row), share * block.pulls[row], sight.beacon ? 1 : 0}});
    }
  }

  [[nodiscard]] std::span<const Clue> of(std::size_t station) const { return all_[station]; }

 private:
  const Evidence& evidence_;
  std::vector<std::vector<Clue>> all_;
};

struct Drawn {
  double log_odds = kTelling;
  std::optional<Arc> arc;
};

// Of the station's unknowns only its bias is allowed for, so an echo is a contrast with the rest.
void draw_sides(const std::array<Sums, kSlices>& slices, const Sums& all, Arc arc, Drawn& best) {
  for (std::size_t first = 0; first < kSlices; ++first) {
    Sums in;
    for (std::size_t count = 1; count <= kSlices; ++count) {
      in += slices.at((first + count - 1) % kSlices);
      const double weight = in.weight * (all.weight - in.weight);
      const double pull = in.pull * all.weight - all.pull * in.weight;
      if (count < kFewestSlices || weight < 1e-9 * square(all.weight) ||
          pull < kStrongEchoM * weight || (arc.takes_beacons && in.beacons == 0) ||
          square(pull) < 2 * best.log_odds * weight * all.weight) {
        continue;
      }
      arc.first = count < kSlices ? first * kBearingsInASlice : 0;
      arc.width = count * kBearingsInASlice;
      const double log_odds = square(pull) / (2 * weight * all.weight) + log_share_of(arc);
      if (log_odds > best.log_odds) {
        best = {log_odds, arc};
      }
    }
  }
}

// The best that is low, with its beacons and without, and the best with beacons that is not low.
std::array<Drawn, 3> draw_arcs(std::span<const Clue> clues) {
  Sums all;
  for (const Clue& clue : clues) {
    all += clue.own;
  }
  std::array<Drawn, 3> best;
  for (const bool takes_beacons : {false, true}) {
    for (const std::size_t ceiling : kCeilings) {
      const Arc arc{.ceiling = ceiling, .takes_beacons = takes_beacons};
      if (arc.is_plain() || (takes_beacons && all.beacons == 0)) {
        continue;
      }
      std::array<Sums, kSlices> slices{};
      for (const Clue& clue : clues) {
        if (clue.level < ceiling && (takes_beacons || clue.own.beacons == 0)) {
          slices.at(clue.bearing / kBearingsInASlice) += clue.own;
        }
      }
      draw_sides(slices, all, arc, best.at(arc.is_low() ? (takes_beacons ? 1 : 0) : 2));
    }
  }
  return best;
}

void add_reflectors(const Clues& clues, const Evidence& evidence, std::vector<Fault>& faults) {
  for (std::size_t index = 0; index < evidence.stations.size(); ++index) {
    // One reply may have had a passing echo. With none, the echoes of single paths say it all.
    int gross = 0;
    bool has_replies = false;
    for (const Clue& clue : clues.of(index)) {
      gross += clue.own.is_gross() ? 1 + clue.own.beacons : 0;
      has_replies = has_replies || clue.own.beacons == 0;
    }
    if (gross < 2 || !has_replies) {
      continue;
    }
    const SurveyedSite& station = evidence.stations[index];
    for (const auto& [log_odds, arc] : draw_arcs(clues.of(index))) {
      if (arc) {
        faults.push_back(Fault{FaultKind::kSectorEcho, station.id, arc->detail()}.at(station.site));
      }
    }
  }
}

// How the unknowns would change if the sites' gross faults were not there. Empty if there are none.
std::optional<Eigen::VectorXd> step_to_none(const Adjustment& adjustment,
                                            const Eigen::MatrixXd& covariance) {
  std::vector<int> columns;
  std::vector<double> values_m;
  const std::vector<AdoptedFault>& faults = adjustment.story().faults;
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const AdoptedFault& each = faults[index];
    for (int axis = 0; axis < each.fault.dimensions() && each.size_m() > kStrongEchoM &&
                       !each.fault.is_of_an_aircraft();
         ++axis) {
      columns.push_back(adjustment.fault_column(index) + axis);
      values_m.push_back(each.value_m[axis]);
    }
  }
  if (columns.empty()) {
    return std::nullopt;
  }
  const Eigen::VectorXd pulls =
      Cholesky(Eigen::MatrixXd(covariance(std::span(columns), std::span(columns))))
          .solve(Eigen::VectorXd::Map(values_m.data(), std::ssize(values_m)));
  Eigen::VectorXd step = Eigen::VectorXd::Zero(covariance.rows());
  for (int i = 0; i < pulls.size(); ++i) {
    step -= pulls[i] * covariance.col(columns[i]);
  }
  return step.allFinite() ? std::optional(step) : std::nullopt;
}

}  // namespace

std::vector<Fault> likely_reflectors(const Adjustment& adjustment,
                                     const Eigen::MatrixXd& covariance) {
  const Evidence& evidence = adjustment.evidence();
  std::vector<Fault> faults;
  for (const auto& [fault, suspicion] : adjustment.story().suspects) {
    if (suspicion.is_known && !evidence.struck_by(fault).empty()) {
      faults.push_back(fault);
    }
  }
  Clues present(evidence);
  for (const Block& block : adjustment.blocks()) {
    present.add(block);
  }
  add_reflectors(present, evidence, faults);
  if (const std::optional<Eigen::VectorXd> step = step_to_none(adjustment, covariance)) {
    Clues without(evidence);
    Block moved{};
    for (const Block& block : adjustment.blocks()) {
      moved = block;
      moved.take(*step);
      without.add(moved);
    }
    add_reflectors(without, evidence, faults);
  }
  std::ranges::sort(faults);
  faults.erase(std::ranges::unique(faults).begin(), faults.end());
  return faults;
}

}  // namespace wam::engine
