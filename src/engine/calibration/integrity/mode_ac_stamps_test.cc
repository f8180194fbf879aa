#include "engine/calibration/integrity/mode_ac_stamps.h"

#include <gtest/gtest.h>

#include <functional>

#include "engine/calibration/ideal_context.h"
#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

using test_sky::place;

constexpr WallTime kStart{1'800'000'000'000'000'000};
constexpr StationIndex kHill = 5;

// Five stations on an airport, and one on a hill, which alone gives the range to the west.
Context airport_and_hill(IslandId hills_island = 0) {
  Network network;
  for (const Geodetic& position : {place(0, 0, 60), place(2.2, 0.3, 60), place(-0.3, 2.4, 80),
                                   place(-2, 0.2, 50), place(0.1, -2.3, 70), place(-25, 0, 300)}) {
    network.stations.push_back({static_cast<StationId>(network.stations.size() + 1), "", position});
  }
  const auto sites = std::make_shared<const Sites>(std::make_shared<const Network>(network));
  std::vector<StationClock> clocks = ideal_clocks(*sites, kStart, 20);
  clocks[kHill].island = hills_island;
  Context::Parts parts = ideal_parts(sites, {1, kStart});
  parts.clocks = std::make_shared<const ClockTable>(sites, std::move(clocks));
  return Context(std::move(parts));
}

Plot plot_at(const Geodetic& position, WallTime time, StationIndex hearers) {
  Plot plot{.time = time,
            .position_ecef_m = to_ecef(position).cast<float>(),
            .spread_m2 = {100, 0, 100},
            .code = 04321,
            .trust = Trust::kCertain};
  for (StationIndex station = 0; station < hearers; ++station) {
    plot.hearings.push_back({station});
  }
  return plot;
}

using Path = std::function<Geodetic(double seconds)>;

Geodetic standing(double /*seconds*/) { return place(0.5, 0.5, 700); }

// One aircraft is heard for 3 s, and then another.
Geodetic in_two_places(double seconds) {
  return place(std::lround(seconds) < 3 ? 0.5 : -1.5, 0.5, 700);
}

// How many plots of the aircraft in the west are dropped. The hill may also hear one over the
// airport, so late that it joins no plot.
std::size_t dropped(const std::optional<Duration>& hill_late, ModeAcStamps& stamps, WallTime from,
                    Duration length, const Context& context = airport_and_hill(),
                    const Path& path = standing) {
  std::size_t count = 0;
  for (WallTime time = from; time < from + length; time = time + 1s) {
    const Geodetic overhead = path(to_seconds(time - kStart));
    const double flight_ns =
        test_sky::true_flight_ns(to_ecef(overhead), context.sites()[kHill].position_ecef_m);
    std::vector plots{plot_at(place(-14, 0, 1200), time + 5ms, kHill + 1),
                      plot_at(overhead, time, kHill)};
    std::vector<Leftover> leftovers;
    if (hill_late) {
      leftovers.push_back({.time = NetworkTime{time.ns + std::lround(flight_ns)} + *hill_late,
                           .station = kHill,
                           .code = 04321});
    }
    count += stamps.sift(plots, leftovers, context);
  }
  return count;
}

std::size_t dropped(const std::optional<Duration>& hill_late) {
  ModeAcStamps stamps;
  return dropped(hill_late, stamps, kStart, 60s);
}

// The hill fits plots in which the others would have shown its error.
void prove_the_hill(ModeAcStamps& stamps, WallTime time) {
  std::vector plots(3, plot_at(place(0.5, 0.5, 700), time, kHill + 1));
  static_cast<void>(stamps.sift(plots, {}, airport_and_hill()));
}

TEST(ModeAcStamps, AStationIsNamedWhileItGoesOnMissingPlotsAlike) {
  ModeAcStamps stamps;
  dropped(1450ns, stamps, kStart, 8s, airport_and_hill(), in_two_places);
  EXPECT_TRUE(stamps.misstamping(kStart + 8s).empty());
  dropped(1450ns, stamps, kStart + 8s, 12s, airport_and_hill(), in_two_places);
  EXPECT_EQ(stamps.misstamping(kStart + 20s), std::vector<StationId>{kHill + 1});
  EXPECT_TRUE(stamps.misstamping(kStart + 11min).empty());
  prove_the_hill(stamps, kStart + 20s);
  EXPECT_TRUE(stamps.misstamping(kStart + 20s).empty());
}

// The hill may hear only a second aircraft with that squawk, which stands beside the first.
TEST(ModeAcStamps, MissesInOnePlaceNameNoStation) {
  ModeAcStamps stamps;
  dropped(1450ns, stamps, kStart, 5min);
  EXPECT_TRUE(stamps.misstamping(kStart + 5min).empty());
}

TEST(ModeAcStamps, APassingEchoCostsTrustForAMinuteAndLastingMissesForGood) {
  for (const Duration missing : {Duration(5s), Duration(20s)}) {
    ModeAcStamps stamps;
    dropped(2500ns, stamps, kStart, missing);
    EXPECT_EQ(dropped(std::nullopt, stamps, kStart + 30s, 10s), 10U);
    EXPECT_EQ(dropped(std::nullopt, stamps, kStart + 2min, 10s), missing > 10s ? 10U : 0U);
  }
}

TEST(ModeAcStamps, NorDoMissesThatDifferFromPlaceToPlace) {
  ModeAcStamps stamps;
  for (WallTime from = kStart; from < kStart + 5min; from = from + 40s) {
    dropped(1450ns, stamps, from, 20s);
    dropped(4000ns, stamps, from + 20s, 20s, airport_and_hill(),
            [](double /*seconds*/) { return place(-1.5, 0.5, 700); });
    EXPECT_TRUE(stamps.misstamping(from + 40s).empty());
  }
}

TEST(ModeAcStamps, OneAircraftThatFliesOnNamesAStationWhateverItMissedBefore) {
  ModeAcStamps stamps;
  dropped(4000ns, stamps, kStart, 60s);
  dropped(1450ns, stamps, kStart + 60s, 45s, airport_and_hill(),
          [](double seconds) { return place(-1.5, 0.05 * (seconds - 80), 700); });
  EXPECT_EQ(stamps.misstamping(kStart + 105s), std::vector<StationId>{kHill + 1});
}

TEST(ModeAcStamps, TheOffsetOfAnotherIslandNamesNoStation) {
  ModeAcStamps stamps;
  dropped(1450ns, stamps, kStart, 20s, airport_and_hill(1), in_two_places);
  EXPECT_TRUE(stamps.misstamping(kStart + 20s).empty());
}

TEST(ModeAcStamps, MissesOutweighAnEarlierProof) {
  ModeAcStamps stamps;
  prove_the_hill(stamps, kStart);
  EXPECT_EQ(dropped(1450ns, stamps, kStart + 2min, 60s), 58U);
}

TEST(ModeAcStamps, AStationThatNothingCanTestIsTrustedAfterAWhile) {
  EXPECT_EQ(dropped(std::nullopt), 11U);
  EXPECT_EQ(dropped(100ns), 11U);
}

TEST(ModeAcStamps, AStationThatMissesOtherPlotsAlikeIsNot) {
  for (const Duration late : {1450ns, -20'300ns, 120'000ns}) {
    EXPECT_EQ(dropped(late), 60U) << late.count();
  }
}

}  // namespace
}  // namespace wam::engine
