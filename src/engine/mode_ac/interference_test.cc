// One transmitter uses up only its own place's share of a tile. The work for a reply grows with
// what the tile keeps near it, so these tests bound that.
#include <gtest/gtest.h>

#include "engine/mode_ac/initiation/unassociated_plots.h"
#include "engine/mode_ac/test_mode_ac.h"
#include "engine/mode_ac/tracking/track_table.h"
#include "engine/mode_s/mode_s_track.h"

namespace wam::engine::test_flights {
namespace {

Ecef at_km(double east, double north) { return to_ecef(test_sky::place(east, north, 500)); }

TEST(Interference, RandomCodesFillOnlyTheirOwnPlace) {
  const auto plot_at = [](double east_km, Duration time) {
    return Plot{.time = kStart + time, .position_ecef_m = at_km(east_km, 0).cast<float>()};
  };
  UnassociatedPlots plots;
  int kept = 0;
  for (Duration time = 0s; time < 3s; time += 125us) {
    kept += static_cast<int>(plots.add(plot_at(9, time)));
  }
  EXPECT_LT(kept, 300);
  EXPECT_TRUE(plots.add(plot_at(12, 3s)));
  EXPECT_TRUE(plots.add(plot_at(9, 5s)));
}

TEST(Interference, AnAircraftThatPassesAnInterfererIsReportedWhereItIs) {
  Sky sky;
  const OldAircraft aircraft = straight({6, 0.5, 3000}, {0.15, 0, 0}, 04321);
  interrogate(sky, {&aircraft, 1}, 0s, 25s);
  std::mt19937 random(3);
  for (Duration time = 10s; time < 25s; time += 1ms) {
    sky.send(mode_ac_frame(random() % kCodeCount), at_km(9, 0), kStart + time);
  }
  int own = 0;
  for (const Report& report : publish(sky, 25s).reports) {
    own += static_cast<int>(report.time > kStart + 10s && report.squawk == 04321 &&
                            error_m(report, aircraft.flight) < 50);
  }
  EXPECT_GE(own, 13);
}

TEST(Interference, MadeUpAddressesFillOnlyTheirOwnPlace) {
  TrackTable table;
  const auto sight = [&](Address address, double east_km, bool confirmed) {
    const Sighting sighting{.target = {TargetKind::kModeS, address, 0},
                            .time = kStart,
                            .position_ecef_m = floats(at_km(east_km, 0)),
                            .sigma_m = 20,
                            .confirmed = confirmed};
    table.on_sightings({&sighting, 1}, {1, kStart});
    return table.find(sighting.target) != nullptr;
  };
  for (Address address = 1; address <= 5000; ++address) {
    sight(address, 9, false);
  }
  EXPECT_LT(table.mode_s().size(), 50U);
  EXPECT_TRUE(sight(0x400001, 11, false));
  EXPECT_TRUE(sight(0x400002, 9, true));
}

TEST(Interference, OneStationsRumoursLeaveRoomForOthers) {
  TrackTable table;
  const auto tell = [&](Address address, double east_km) {
    return table.on_rumour({.target = {TargetKind::kModeS, address, 0},
                            .time = kStart,
                            .heard_at_ecef_m = floats(at_km(east_km, 0))});
  };
  for (Address address = 1; address <= 5000; ++address) {
    tell(address, 9);
  }
  EXPECT_TRUE(tell(0x400001, 40));
  EXPECT_TRUE(tell(1, 9));
}

}  // namespace
}  // namespace wam::engine::test_flights
