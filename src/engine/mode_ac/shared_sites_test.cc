// Receivers at one site hear the same reply by the same path, so only one of them counts.
#include <gtest/gtest.h>

#include <bit>

#include "engine/mode_ac/test_mode_ac.h"
#include "engine/mode_ac/tracking/detection.h"

namespace wam::engine {
namespace {

using namespace test_flights;

constexpr std::size_t kReceiversAtASite = 3;

Sky sky_of_sites(std::size_t count) {
  std::vector<Geodetic> stations(count * kReceiversAtASite);
  for (std::size_t i = 0; i < stations.size(); ++i) {
    stations[i] = eight_stations().at(i % count);
  }
  Sky sky(stations);
  const OldAircraft aircraft = straight({0, 0, 3000}, {0.1, 0, 0});
  interrogate(sky, {&aircraft, 1}, 100ms, 3s);
  return sky;
}

// `visit` is given each plot.
void group(Sky sky, const std::function<void(const Plot&, const Context&)>& visit) {
  Lane lane(0);
  sky.each_tick(4s, [&](const Context& context, std::span<const Reception> receptions) {
    for (const LaneOutput output = lane.step(context, receptions);
         const Plot& plot : output.mode_ac.plots) {
      visit(plot, context);
    }
  });
}

TEST(ModeAcAtSharedSites, APlotHasOneReceiverOfEverySite) {
  int plots = 0;
  group(sky_of_sites(6), [&](const Plot& plot, const Context& /*context*/) {
    std::set<StationIndex> sites;
    for (const Hearing& hearing : plot.hearings) {
      sites.insert(hearing.station % 6);
    }
    EXPECT_EQ(sites.size(), 6);
    EXPECT_EQ(plot.hearings.size(), 6);
    ++plots;
  });
  EXPECT_GT(plots, 5);
}

TEST(ModeAcAtSharedSites, ATrackTakesOneReceptionOfEachSiteFromThePool) {
  int plots = 0;
  group(sky_of_sites(6), [&](const Plot& plot, const Context& context) {
    Detection detection{.sent = context.to_network(plot.time), .first_odds = 1};
    for (const StationIndex mate : {0, 6}) {
      for (Leftover heard : group_of(plot, context)) {
        heard.station = heard.station % 6 + mate;
        detection.receptions.push_back({heard, 10'000});
      }
    }
    const Agreement agreement = best_agreement(detection.cues_at(plot.position(), context),
                                               1e4 * Eigen::Matrix3d::Identity(), 0, 4);
    EXPECT_EQ(std::popcount(agreement.members), 6);
    ++plots;
  });
  EXPECT_GT(plots, 5);
}

}  // namespace
}  // namespace wam::engine
