// A strong echo is taken off where it is, whatever its edges, and is blamed on no other site.
#include <gmock/gmock.h>

#include <numbers>

#include "engine/calibration/test_network.h"
#include "engine/mode_s/mode_s_solving.h"

namespace wam::engine {
namespace {

constexpr std::size_t kVictim = 5;
constexpr double kLateNs = 1200;
constexpr double kRadiansInADegree = std::numbers::pi / 180;

// Its one beacon lies to the south-west. Angles go round from east through north.
GridNetwork with_a_reflector(double from_deg, double to_deg, double ceiling_deg = 90) {
  GridNetwork grid({.columns = 3, .rows = 3, .beacon_range_km = 120, .replies_per_tick = 1});
  grid.stations[kVictim].position = grid.described.stations[kVictim].position =
      GridNetwork::place(1.3, 1.2, 200);
  const Geodetic site = grid.stations[kVictim].position;
  grid.stations[kVictim].echo_ns = [=](const Geodetic& sender) {
    const double deg =
        180 + std::atan2(site.lat_deg - sender.lat_deg, site.lon_deg - sender.lon_deg) /
                  kRadiansInADegree;
    const bool is_low =
        sender.height_m - site.height_m <
        std::sin(ceiling_deg * kRadiansInADegree) * (to_ecef(sender) - to_ecef(site)).norm();
    return deg > from_deg && deg < to_deg && is_low ? kLateNs : 0;
  };
  return grid;
}

// 22 km from the station.
Geodetic place_at(const GridNetwork& grid, double deg, double height_m) {
  const Geodetic& site = grid.stations[kVictim].position;
  return {site.lat_deg + 0.2 * std::sin(deg * kRadiansInADegree),
          site.lon_deg + 0.2 * std::cos(deg * kRadiansInADegree), height_m};
}

Echo echo_from(const GridNetwork& grid, double deg, double height_m = 5000) {
  return grid.context->clocks().echo_towards(kVictim, to_ecef(place_at(grid, deg, height_m)));
}

TEST(Reflector, ItsStationCountsForLittleAtAnEdge) {
  GridNetwork grid = with_a_reflector(36, 144);
  grid.run(90s);
  for (const double deg : {54, 85, 126}) {
    EXPECT_NEAR(echo_from(grid, deg).late_ns, kLateNs, 40) << deg;
    EXPECT_LT(echo_from(grid, deg).sigma_ns, 40) << deg;
  }
  for (const double deg : {36, 144}) {
    EXPECT_GT(echo_from(grid, deg).sigma_ns, 0.9 * kLateNs) << deg;
  }
  EXPECT_NEAR(echo_from(grid, 235).late_ns, 0, 40);
  EXPECT_THAT(grid.named(), ::testing::IsEmpty());
}

TEST(Reflector, OneThatCoversTheBeaconMakesTheOtherDirectionsEarly) {
  GridNetwork grid = with_a_reflector(160, 290);
  grid.run(90s);
  const double clock_ns = to_ns(std::get<Arrival>(grid.probe(kVictim)).time() -
                                std::get<Arrival>(grid.probe(4)).time());
  for (const double deg : {20, 54, 100, 126, 200, 235, 325}) {
    const double late_ns = clock_ns + (deg > 160 && deg < 290 ? kLateNs : 0);
    EXPECT_NEAR(echo_from(grid, deg).late_ns, late_ns, 80) << deg;
  }
  EXPECT_THAT(grid.named(), ::testing::IsEmpty());
}

TEST(Reflector, ALowOneIsTakenOffLowPathsOnly) {
  GridNetwork grid = with_a_reflector(100, 190, 6);
  grid.run(90s);
  for (const double deg : {120, 145, 170}) {
    EXPECT_NEAR(echo_from(grid, deg, 1200).late_ns, kLateNs, 40) << deg;
    EXPECT_NEAR(echo_from(grid, deg, 4500).late_ns, 0, 40) << deg;
    EXPECT_LT(std::max(echo_from(grid, deg, 1200).sigma_ns, echo_from(grid, deg, 4500).sigma_ns),
              40)
        << deg;
  }
  EXPECT_THAT(grid.named(), ::testing::IsEmpty());
}

// Of a reply that four stations hear directly, and that calibration has not heard.
std::optional<Doubt> doubt_of_a_fix(const GridNetwork& grid, const Geodetic& sender,
                                    std::size_t fourth) {
  Witnesses witnesses(*grid.context);
  for (const std::size_t index : std::to_array<std::size_t>({0, 1, fourth, kVictim})) {
    const Geodetic& site = grid.stations[index].position;
    const double flight_ns =
        flight_time_ns((to_ecef(sender) - to_ecef(site)).norm(), sender.height_m, site.height_m);
    witnesses.add(std::get<Arrival>(grid.probe(index, 100ms - round_ns(flight_ns))));
  }
  const PressureAltitude altitude{static_cast<int>(sender.height_m / kMetresPerFoot)};
  auto solved = solve_alone(*grid.context, altitude, witnesses);
  Fix* const fix = std::get_if<Fix>(&solved);
  if (fix == nullptr) {
    return std::nullopt;
  }
  witnesses.weigh(SignalKind::kShort, *fix);
  return fix->doubt();
}

// Low traffic ends, and an outage of the beacon makes the fit drop every reply.
int doubts_after_the_evidence_has_gone(double ceiling_deg) {
  GridNetwork grid = with_a_reflector(100, 190, ceiling_deg);
  grid.run(60s);
  grid.plan.replies_per_tick = 0;
  for (Address address = 1; address <= 24; ++address) {
    grid.flights.push_back({address, [=](double seconds) {
                              const double radius = 0.2 + 0.03 * address;
                              const double turn = address + 0.005 * seconds / radius;
                              return GridNetwork::place(1 + radius * std::cos(turn),
                                                        1 + radius * std::sin(turn), 10'000);
                            }});
  }
  grid.switch_beacons(false);
  grid.run(8s);
  grid.switch_beacons(true);
  grid.run(240s);
  int doubts = 0;
  for (int deg = 110; deg <= 180; deg += 5) {
    for (const std::size_t fourth : {2, 3, 4}) {
      const Fault fault =
          doubt_of_a_fix(grid, place_at(grid, deg, 1200), fourth).value_or(Doubt{}).fault;
      doubts += fault.kind == FaultKind::kSectorEcho && Arc::of(fault.detail).is_low() ? 1 : 0;
    }
  }
  return doubts;
}

TEST(Reflector, OneThatWasProvedStaysInDoubtOnceItsRepliesHaveGone) {
  EXPECT_EQ(doubts_after_the_evidence_has_gone(-90), 0);
  EXPECT_GE(doubts_after_the_evidence_has_gone(6), 3);
}

}  // namespace
}  // namespace wam::engine
