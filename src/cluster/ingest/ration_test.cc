#include "cluster/ingest/ration.h"

#include <gtest/gtest.h>
#include <set>

#include "radio/mode_ac.h"

namespace wam::cluster {
namespace {

constexpr WallTime kNoon{1'800'000'000'000'000'000};
constexpr SteadyTime kNow{5'000'000'000};
constexpr Progress kStarved{.pressure = Pressure::kStarved};
constexpr Frame kBeaconFrame{
    14, {0x8D, 0x48, 0x40, 0xD6, 0x20, 0x2C, 0xC3, 0x71, 0xC3, 0x2C, 0xE0, 0x57, 0x60, 0x98}};

Ration putting_off(std::uint8_t pct) {
  Ration ration;
  ration.follow({.time = kNoon, .put_off_pct = pct}, kNow, {.beacons = {{0x4840D6}}}, nullptr);
  return ration;
}

// A reception each millisecond, by a receiver's clock that is `clock_error` off.
UploadedRun run_from(WallTime first, std::size_t count, Duration clock_error = {}) {
  UploadedRun run{1, 1, 100, {count, {1'000'000, 1'000'000, 0, mode_ac_frame(01200)}}};
  run.receptions[0].arrival_step_ns = (first + clock_error).ns;
  run.receptions[0].delivered_step_ns = first.ns;
  return run;
}

std::set<std::uint64_t> numbers_kept(const Ration& ration, const UploadedRun& run) {
  std::vector<UploadedRun> pieces;
  EXPECT_FALSE(ration.takes_whole(run, kNow, pieces));
  std::set<std::uint64_t> numbers;
  for (const UploadedRun& piece : pieces) {
    const auto skipped = static_cast<std::int64_t>(piece.first_number - run.first_number);
    EXPECT_EQ(piece.receptions[0].arrival_step_ns,
              run.receptions[0].arrival_step_ns + skipped * 1'000'000);
    for (std::size_t index = 0; index < piece.receptions.size(); ++index) {
      numbers.insert(piece.first_number + index);
    }
  }
  return numbers;
}

TEST(Ration, TakesEverythingUnlessTheCutSaysOtherwise) {
  std::vector<UploadedRun> pieces;
  EXPECT_TRUE(putting_off(0).takes_whole(run_from(kNoon - 1400ms, 500), kNow, pieces));
}

TEST(Ration, KeepsTheSameMomentsOfEveryStationAndFewerAsItTightens) {
  const auto kept = numbers_kept(putting_off(75), run_from(kNoon - 537ms, 537));
  EXPECT_NEAR(static_cast<double>(kept.size()), 537 / 4.0, 2);
  EXPECT_EQ(numbers_kept(putting_off(75), run_from(kNoon - 537ms, 537, -3h)), kept);
  const auto fewer = numbers_kept(putting_off(90), run_from(kNoon - 537ms, 537));
  EXPECT_NEAR(static_cast<double>(fewer.size()), 537 / 10.0, 2);
  EXPECT_TRUE(std::ranges::includes(kept, fewer));
}

TEST(Ration, TakesARunThatLiesWithinAWindow) {
  const Ration ration = putting_off(50);
  std::vector<UploadedRun> pieces;
  int whole = 0;
  for (Duration age = 20ms; age <= 540ms; age += 10ms) {
    whole += ration.takes_whole(run_from(kNoon - age, 10), kNow, pieces) ? 1 : 0;
  }
  EXPECT_NEAR(whole, 25, 2);
}

TEST(Ration, KeepsOnlyTheBeaconsOfWhatIsTooOldForAReport) {
  UploadedRun run = run_from(kNoon - 1400ms, 500);
  run.receptions[7].frame = run.receptions[300].frame = kBeaconFrame;
  EXPECT_EQ(numbers_kept(putting_off(1), run), (std::set<std::uint64_t>{107, 400}));
}

TEST(Ration, KeepsTheCalibratorsSampleWhereAircraftMayTimeTheStations) {
  UploadedRun run = run_from(kNoon - 500ms, 500);
  std::set<std::uint64_t> sample;
  for (std::size_t place = 0; place < run.receptions.size(); ++place) {
    const auto low = static_cast<std::uint8_t>(place);
    const Frame altitude_reply{
        7, {4 << 3, 0, 0x07, 0x18, 1, static_cast<std::uint8_t>(place >> 8), low}};
    run.receptions[place].frame = altitude_reply;
    if (engine::route_of({.delivered = kNoon - 500ms + place * 1ms, .frame = altitude_reply})
            .common) {
      sample.insert(run.first_number + place);
    }
  }
  ASSERT_GT(sample.size(), 15U);
  Ration ration;
  ration.follow({.time = kNoon, .put_off_pct = 96}, kNow,
                {.stations = {{.id = 1, .clock = ClockSource::kGnss}}}, nullptr);
  const auto kept = numbers_kept(ration, run);
  EXPECT_TRUE(std::ranges::includes(kept, sample));
  EXPECT_LE(kept.size(), sample.size() + 25);
  EXPECT_LE(numbers_kept(putting_off(96), run).size(), 25U);
}

TEST(Ration, TightensByItselfOnlyIfItIsStarvedAndNoCutComes) {
  Ration ration = putting_off(0);
  const UploadedRun run = run_from(kNoon, 300);
  std::vector<UploadedRun> pieces;
  ration.review(kNow + 50ms, kStarved);
  ration.review(kNow + 300ms, {});
  EXPECT_TRUE(ration.takes_whole(run, kNow + 300ms, pieces));
  ration.review(kNow + 300ms, kStarved);
  EXPECT_FALSE(ration.takes_whole(run, kNow + 300ms, pieces));
}

TEST(Ration, TightensByItselfIfItIsStarvedAndCutsComeWithoutItsBlocks) {
  Ration ration = putting_off(0);
  ration.review(kNow, kStarved, 100ms);
  EXPECT_FALSE(ration.is_tight());
  ration.review(kNow, {}, 300ms);
  EXPECT_FALSE(ration.is_tight());
  ration.review(kNow, kStarved, 300ms);
  EXPECT_TRUE(ration.is_tight());
}

TEST(Ration, AnAgentsWindowsHoldAllThatTheGatewayKeeps) {
  for (const std::uint8_t pct : {40, 90}) {
    const Ration ration = putting_off(pct);
    const UploadedRun run = run_from(kNoon, 500, 77ms - 5h);
    const Windows windows = ration.windows_for_agent(run);
    const std::set<std::uint64_t> kept = numbers_kept(ration, run);
    int sent = 0;
    for (int place = 0; place < 500; ++place) {
      const bool is_sent =
          windows.hold(StationTime{run.receptions[0].arrival_step_ns} + place * 1ms);
      EXPECT_TRUE(is_sent || !kept.contains(run.first_number + place)) << place;
      sent += is_sent ? 1 : 0;
    }
    EXPECT_LT(sent, std::ssize(kept) + 75);
  }
}

TEST(Ration, KeepsWordOfALostLock) {
  UploadedRun run = run_from(kNoon - 1400ms, 100);
  run.receptions[7].frame = kLostLock;
  EXPECT_EQ(numbers_kept(putting_off(90), run), (std::set<std::uint64_t>{107}));
}

}  // namespace
}  // namespace wam::cluster
