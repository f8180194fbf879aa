#include "engine/calibration/fit/seams.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

// Four stations that a region has fitted. The last is on its rim, so another region corrects it.
class Rim : public ::testing::Test {
 protected:
  Rim() {
    for (StationIndex index = 0; index < sites.size(); ++index) {
      findings.evidence.stations.push_back(
          {.id = sites[index].id, .position = sites[index].position_ecef_m, .own = index < 3});
      findings.stations.push_back({.per_air_ns = Eigen::Vector2f::Zero()});
      records.stations.emplace_back().correction.bias_ns = 700;
    }
  }

  static Sites four_sites() {
    Network network;
    for (StationId id = 1; id <= 4; ++id) {
      network.stations.push_back({id, "", {0, 0.2 * id, 100}});
    }
    return Sites(std::make_shared<const Network>(network));
  }

  // By how much the gate takes the last station to be late, for an aircraft straight above it.
  [[nodiscard]] double feared_m() const {
    const Doubts::Region region{std::make_shared<const RegionDoubts>(),
                                disagreements_of(findings, findings.story.air, sites, records)};
    const Doubts doubts(std::make_shared<const Doubts::Regions>(1, region),
                        std::make_shared<const std::vector<std::uint16_t>>(sites.size()));
    Exposure exposure;
    doubts.expose(sites, std::array<StationId, 4>{1, 2, 3, 4}, to_ecef({0, 0.8, 5000}),
                  SignalKind::kShort, exposure);
    double late_m = 0;
    for (const Threat& threat : exposure.threats) {
      late_m += threat.chance > FeltFaults::kLikely ? threat.mean_m[3] : 0;
    }
    return late_m;
  }

  Sites sites = four_sites();
  Findings findings;
  Records records;
};

TEST_F(Rim, ABiasThatItsOwnRegionHasYetToFindIsAThreat) {
  EXPECT_EQ(feared_m(), 0);
  findings.stations[3].correction.bias_ns = 1000;
  EXPECT_NEAR(feared_m(), 300, 1);
  records.stations[3].correction.bias_ns += 990;
  EXPECT_EQ(feared_m(), 0);
}

TEST_F(Rim, SoIsAPlace) {
  const Shift higher{to_ecef({0, 0.8, 300}) - sites[3].position_ecef_m};
  findings.stations[3].correction.shift = higher;
  EXPECT_NEAR(feared_m(), -200, 1);
  records.stations[3].correction.shift = higher;
  EXPECT_EQ(feared_m(), 0);
}

}  // namespace
}  // namespace wam::engine
