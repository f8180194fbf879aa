// A Mode S aircraft's Mode A/C replies must cost its tile next to nothing.
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"
#include "engine/mode_ac/tracking/track_table.h"

namespace wam::engine::test_flights {
namespace {

// Whether any tile has gone on updating a track after `from`.
bool is_tracked(Sky& sky, Duration from, Duration length) {
  constexpr std::uint32_t kUpdateUs = 15;
  Lane lane(0);
  AllTiles tiles;
  bool tracked = false;
  sky.each_tick(length, [&](const Context& context, std::span<const Reception> heard) {
    const LaneOutput output = lane.step(context, heard);
    for (const TileOutput& tile : tiles.step(context, {&output, 1})) {
      tracked |= context.tick().time > kStart + from && tile.work_us >= kUpdateUs;
    }
  });
  return tracked;
}

TEST(PlainSender, ATrackEndsOnceItFollowsAModeSAircraftThatIsHeardWell) {
  const OldAircraft aircraft = straight({-2, 1, 2000}, {0.07, 0, 0});
  Sky sky;
  interrogate(sky, {&aircraft, 1}, 100ms, 30s);
  EXPECT_TRUE(is_tracked(sky, 20s, 30s));
  sky.fly(aircraft.flight, 8s, 30s);
  EXPECT_FALSE(is_tracked(sky, 20s, 30s));
}

TEST(PlainSender, AircraftAreNotFaintForASilenceOfThemAll) {
  for (const int silent : {1, 20}) {
    TrackTable table;
    for (Tick tick{1, kStart}; tick.time <= kStart + 10s; tick.time = tick.time + 500ms) {
      const bool is_silence = tick.time > kStart + 2s && tick.time < kStart + 8s;
      std::vector<Sighting> sightings;
      for (Address address = is_silence ? 1 + silent : 1; address <= 20; ++address) {
        sightings.push_back({.target = {TargetKind::kModeS, address},
                             .time = tick.time,
                             .velocity_ecef_m_per_s = std::array<float, 3>{},
                             .confirmed = true});
      }
      table.on_sightings(sightings, tick);
    }
    EXPECT_EQ(table.find({TargetKind::kModeS, 1})->is_faint(kStart + 10s), silent == 1);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
