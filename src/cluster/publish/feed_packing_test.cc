#include "cluster/publish/feed_packing.h"

#include <gtest/gtest.h>

namespace wam::cluster {
namespace {

engine::Report as_read(const engine::Report& report, std::uint8_t version) {
  const Bytes bytes = pack_for_consumer(engine::Publication{.reports = {report}}, version);
  return std::get<engine::Publication>(unpack<FeedMessage>(kFeedFormat, bytes).value())
      .reports.at(0);
}

TEST(FeedPacking, AVersionThatCannotFlagAnUncheckedHeightGetsAnErrorThatCoversIt) {
  const engine::Report checked{.height_dm = 4000, .accuracy = {.height_cm = 3000}};
  engine::Report unchecked = checked;
  unchecked.height_unchecked = true;
  for (std::uint8_t version = 1; version <= kFeedFormat.version; ++version) {
    EXPECT_EQ(as_read(checked, version), checked);
    const engine::Report got = as_read(unchecked, version);
    EXPECT_EQ(got.height_unchecked, version >= 4);
    EXPECT_EQ(got.accuracy.height_cm, version >= 4 ? 3000U : 1'000'000U);
  }
}

TEST(FeedPacking, AVersionThatCannotFlagAStaleAltitudeGetsNone) {
  const engine::Report fresh{.pressure_alt_ft = 3000};
  const engine::Report stale{.pressure_alt_ft = 3000, .altitude_stale = true};
  for (std::uint8_t version = 1; version < 4; ++version) {
    EXPECT_EQ(as_read(fresh, version), fresh);
    EXPECT_EQ(as_read(stale, version), engine::Report{});
  }
  EXPECT_EQ(as_read(stale, 4), stale);
}

TEST(FeedPacking, AVersionThatCannotFlagAnUncheckedTimeGetsErrorsThatCoverTheWayFlown) {
  const engine::Report young{.height_dm = 4000, .accuracy = {0, 0, 0, 0}, .time_unchecked = true};
  engine::Report climbing_east = young;
  climbing_east.velocity = {20'000, 0, 1000};
  for (std::uint8_t version = 1; version < 4; ++version) {
    const engine::Report got = as_read(climbing_east, version);
    EXPECT_EQ(got.accuracy.major_cm, 15'000U);
    EXPECT_EQ(got.accuracy.bearing_deg, 90);
    EXPECT_EQ(got.accuracy.height_cm, 750U);
    EXPECT_EQ(got.height_dm, 4000);
    EXPECT_EQ(as_read(young, version).accuracy.minor_cm, 18'750U);
  }
  EXPECT_EQ(as_read(climbing_east, 4), climbing_east);
}

TEST(FeedPacking, AVersionThatCannotFlagASquawkFromModeAGetsAnEmergencyWithNoName) {
  const engine::Report own{.squawk = 07500};
  const engine::Report guessed{.squawk = 07500, .squawk_from_mode_a = true};
  for (std::uint8_t version = 2; version < 6; ++version) {
    EXPECT_EQ(as_read(own, version), own);
    EXPECT_EQ(as_read(guessed, version), engine::Report{.emergency = engine::Emergency::kGeneral});
  }
  EXPECT_EQ(as_read(guessed, 6), guessed);
}

TEST(FeedPacking, AVersionWithNoClocksSeesThatAStationIsDisabled) {
  const Welcome by_beacon{.network = {.stations = {{.id = 1, .enabled = false}}}};
  Welcome by_gnss = by_beacon;
  by_gnss.network.stations[0].clock = ClockSource::kGnss;
  EXPECT_EQ(pack_for_consumer(by_gnss, 3), pack_for_consumer(by_beacon, 3));
  EXPECT_NE(pack_for_consumer(by_gnss, 4), pack_for_consumer(by_beacon, 4));
}

}  // namespace
}  // namespace wam::cluster
