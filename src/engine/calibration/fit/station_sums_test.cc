#include "engine/calibration/fit/station_sums.h"

#include <gtest/gtest.h>

#include <random>

#include "base/contains.h"

namespace wam::engine {
namespace {

constexpr int kStations = 9;
constexpr Duration kLongestRamp = 128s;

// A reply every 7 s, which seven of the stations hear.
Evidence some_evidence() {
  std::mt19937 dice(kStations);  // NOLINT(cert-msc*)
  std::uniform_real_distribution<double> any;
  Evidence evidence{WallTime{} + 1h};
  for (StationId id = 1; id <= kStations; ++id) {
    evidence.stations.push_back({.id = id,
                                 .position = to_ecef({any(dice), any(dice), 0}),
                                 .beacon_noise_m2 = 9,
                                 .own = true});
  }
  for (Address aircraft = 80; aircraft > 0; --aircraft) {
    StoredReply reply{.time = evidence.time + 6500ms - aircraft * 7s,
                      .aircraft = aircraft,
                      .kind = aircraft % 3 == 0 ? SignalKind::kLong : SignalKind::kShort,
                      .altitude_m = 8000,
                      .position = to_ecef({any(dice), any(dice), 8000})};
    for (std::size_t i = 0; i < 7; ++i) {
      const SurveyedSite& site = evidence.stations[(aircraft + i) % kStations];
      const double path_m = radio_path_m((reply.position - site.position).norm(), 8000, 0);
      reply.hearings.push_back({site.id, static_cast<float>(path_m + 10 * any(dice)), 1,
                                static_cast<std::int16_t>(-3000 * any(dice))});
    }
    evidence.replies.push_back(reply);
  }
  evidence.drop_outdated();
  evidence.thin();
  return evidence;
}

Eigen::MatrixX4d slopes_of(const Pattern& pattern, const Block& block) {
  Eigen::MatrixX4d slopes = Eigen::MatrixX4d::Zero(block.timed + 1, 4);
  for (int row = 0; row < block.timed; ++row) {
    const Sight& sight = block.sights[row];
    for (int value = 0; value < (pattern.moves ? 3 : 4); ++value) {
      if (contains(pattern.stations, int{block.stations[row]})) {
        slopes(row, value) = pattern.moves
                                 ? -sight.towards[value]
                                 : slope_of(faults_of_stamps(sight.station)[value], sight).x();
      }
      for (const Pattern::Clock& clock : pattern.clocks) {
        slopes(row, value) += block.stations[row] == clock.station ? clock.slopes[value] : 0;
      }
    }
  }
  return slopes;
}

// The information, and then the gradient, from each reply in turn.
Eigen::Matrix<double, 4, 5> the_long_way(const Pattern& pattern, Duration span,
                                         const Adjustment& adjustment) {
  Eigen::Matrix<double, 4, 5> sums = decltype(sums)::Zero();
  Eigen::MatrixX4d cross = Eigen::MatrixX4d::Zero(adjustment.columns(), 4);
  const Evidence& evidence = adjustment.evidence();
  for (std::size_t i = 0; i < evidence.replies.size(); ++i) {
    const Block& block = adjustment.blocks()[i];
    const double grown = to_seconds(evidence.replies[i].time + span - evidence.time) /
                         to_seconds(pattern.moves ? std::min(span, kLongestRamp) : 1ns);
    const Eigen::MatrixX4d slopes = std::clamp(grown, 0.0, 1.0) * slopes_of(pattern, block);
    const Eigen::MatrixX4d weighted =
        block.trust * block.weights.topRows(slopes.rows()).lazyProduct(slopes);
    sums.leftCols<4>() += slopes.transpose().lazyProduct(weighted);
    sums.col(4) += weighted.transpose().lazyProduct(block.residuals_m);
    for (int value = 0; value < 4; ++value) {
      block.each_unknown([&](int row) { return weighted(row, value); },
                         [&](int unknown, double term) { cross(unknown, value) += term; });
    }
  }
  sums.leftCols<4>() -=
      cross.transpose().lazyProduct(adjustment.covariance().lazyProduct(cross).eval());
  return sums;
}

TEST(StationSums, GiveEachOnsetWhatItsRepliesGiveOneByOne) {
  const Evidence evidence = some_evidence();
  const Adjustment adjustment(evidence, {});
  const Eigen::MatrixXd covariance = adjustment.covariance();
  StationSums sums(adjustment);
  Tally tally(covariance);
  Pattern pattern{
      .stations = {2},
      .clocks = {{2, {Two{-0.5, 0.2}, Two{0.1, 0}}}, {5, {Two{0.3, -0.7}, Two{0.4, 0}}}}};

  for (Duration span = 1s; span <= 512s; span *= 2) {
    sums.reach_back(span, std::min(span, kLongestRamp));
    for (const int values : {3, 4}) {
      pattern.moves = values == 3;
      sums.tally_onset(pattern, tally);
      const Parabolas found = tally.parabolas();
      const auto expected = the_long_way(pattern, span, adjustment);
      ASSERT_GT(expected(0, 0), 1e-5);
      for (int one = 0; one < values; ++one) {
        EXPECT_NEAR(found.gradient[one], expected(one, 4), 1e-8) << to_seconds(span);
        for (int other = 0; other < values; ++other) {
          EXPECT_NEAR(found.information.at(one)[other], expected(one, other), 1e-8)
              << to_seconds(span);
        }
      }
    }
  }
}

}  // namespace
}  // namespace wam::engine
