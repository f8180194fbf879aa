// A joined feed's track numbers, through kills, losses of power and disks that hang.
#include <ranges>

#include "feed/joining/test_joining.h"

namespace wam::feed::joining {
namespace {

using Line = TestSky::Line;
using ::testing::ElementsAre;

TEST_F(Joining, NumbersThatWereLostWithThePowerGoToNoOtherAircraft) {
  sky.faults[0].cut = kWest;  // So that both the first centre's numbers and spare ones are given.
  sky.faults[0].cut.erase(1);
  sky.run_for(8s);
  for (std::uint32_t life = 0; life < 4; ++life) {
    const TrackMemory synced = sky.joiner->to_save();
    sky.joiner->on_synced(synced.reserved);
    sky.disk_hangs = true;
    sky.faults[1].doubts.insert(add(true, 9000, 0xABC010 + life));
    const std::size_t leaving = add(true, -9000, 0xABC020 + life);
    sky.run_for(7s);
    EXPECT_THAT(centres_shown(sky, 0s, leaving), ElementsAre(2));
    sky.faults[1].doubts.insert(leaving);
    sky.joiner.emplace(sky.sink(), TestSky::steady(sky.now), synced);
    for (const CentreIndex centre : {0, 1}) {
      sky.joiner->on_welcome(centre, {.network = sky.network});
    }
  }
}

// Each aircraft that comes while the disk hangs leaves with the power, and another takes its place.
TEST_F(Joining, NoNumberIsReusedHoweverManyTracksWereUnsaved) {
  for (const Duration hang : {6s, 130s}) {
    TestSky busy(1, 1200);
    const auto aircraft = std::exchange(busy.aircraft, {});
    busy.faults[0].cut = kWest;
    busy.faults[0].cut.erase(1);
    busy.run_for(1s);
    busy.start_feed();
    busy.run_for(30s);
    busy.disk_hangs = true;
    busy.run_for(hang - 6s);
    busy.aircraft = aircraft;
    const auto hide = [&](std::size_t first) {
      const auto hidden = std::views::iota(first, first + 600);
      busy.faults[0].doubts = busy.faults[1].doubts = {hidden.begin(), hidden.end()};
    };
    hide(600);
    busy.run_for(6s);
    hide(0);
    busy.rebuild(0);
    busy.disk_hangs = false;
    busy.start_feed();
    busy.run_for(17s);
    EXPECT_EQ(missed_slots(busy, 0, busy.now - 6s), 0);
    expect_promises(busy);
  }
}

TEST_F(Joining, TheReserveKeepsUpWithAColdStartAndLeavesRoomAfterAKill) {
  TestSky peak(1, 3360);
  const auto aircraft = std::exchange(peak.aircraft, {});
  const auto let_come = [&](std::size_t count, std::size_t in_each_step) {
    for (; peak.aircraft.size() < count; peak.run_for(50ms)) {
      std::ranges::copy(std::span(aircraft).subspan(peak.aircraft.size(), in_each_step),
                        std::back_inserter(peak.aircraft));
    }
    peak.run_for(4s);
  };
  peak.faults[1].is_dead = true;
  peak.run_for(1s);
  let_come(3000, 150);
  EXPECT_EQ(missed_slots(peak, 0, 0s), 0);
  peak.run_for(2s);
  peak.start_feed();
  let_come(3360, 10);  // A minute's new tracks.
  EXPECT_EQ(missed_slots(peak, 0, 9s), 0);
  for (const Line& line : peak.lines) {
    ASSERT_LT(line.report.track, 4096U);
  }
}

TEST_F(Joining, AFeedThatIsStoppedLeavesItsReserveToTheNext) {
  sky.run_for(8s);
  sky.stop_feed();
  sky.start_feed();
  add(true, 5000);
  sky.run_for(3s);
  for (const Line& line : sky.lines) {
    ASSERT_EQ(line.report.track, line.origin.track);
  }
}

TEST_F(Joining, ADiskThatHangsCostsNoTrack) {
  const auto aircraft = std::exchange(sky.aircraft, {});
  sky.run_for(3s);
  sky.disk_hangs = true;
  sky.aircraft = aircraft;
  sky.run_for(70s);
  EXPECT_EQ(missed_slots(sky, 0, 1s), 0);
  sky.start_feed();
  sky.run_for(74s);  // Any number in the reserve might be another aircraft's.
  EXPECT_EQ(missed_slots(sky, 0, 74s), 0);
  EXPECT_EQ(sky.status.tick.shedding, engine::Shedding::kNothing);
}

}  // namespace
}  // namespace wam::feed::joining
