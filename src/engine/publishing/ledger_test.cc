#include "engine/publishing/ledger.h"

#include <gtest/gtest.h>

#include "engine/publishing/publisher.h"

namespace wam::engine {
namespace {

constexpr WallTime kNoon{1'800'000'000'000'000'000};

Report report_of(std::uint32_t address, Duration sent, Duration age = 100ms) {
  return {.target = {.id = address},
          .time = kNoon + sent,
          .published = kNoon + sent + age,
          .stations = {1, 2, 3, 4}};
}

class LedgerTest : public testing::Test {
 protected:
  std::optional<Refusal> admit(Report report) { return ledger.admit(report); }

  std::uint32_t track_of(std::uint32_t address, Duration sent) {
    Report report = report_of(address, sent);
    EXPECT_EQ(ledger.admit(report), std::nullopt);
    return report.track;
  }

  Ledger ledger;
  std::vector<TrackEnd> ended;
};

TEST_F(LedgerTest, TimeRisesForEachTargetAndARefusalLeavesNoGap) {
  EXPECT_EQ(admit(report_of(1, 1s)), std::nullopt);
  EXPECT_EQ(admit(report_of(1, 900ms)), Refusal::kTooLate);
  EXPECT_EQ(admit(report_of(1, 1015ms)), Refusal::kTooLate);
  EXPECT_EQ(admit(report_of(2, 900ms)), std::nullopt);
  EXPECT_EQ(admit(report_of(1, 1016ms)), std::nullopt);
  EXPECT_EQ(ledger.next_seq(), 4U);
}

TEST_F(LedgerTest, RefusesWhatWouldBreakAPromise) {
  EXPECT_EQ(admit(report_of(1, 0s, 1200ms)), Refusal::kTooLate);
  EXPECT_EQ(admit(report_of(1, 0s, -1s)), Refusal::kImplausible);
  Report report = report_of(1, 0s);
  report.stations = {1, 2, 3};
  EXPECT_EQ(admit(report), Refusal::kTooFewStations);
  report.stations = {1, 2, 3, 3};
  EXPECT_EQ(admit(report), Refusal::kTooFewStations);
  report = report_of(1, 0s);
  report.calibration_age_ms = 2000;
  EXPECT_EQ(admit(report), Refusal::kStaleCalibration);
  EXPECT_EQ(ledger.next_seq(), 1U);
}

TEST_F(LedgerTest, AnEndedTargetCannotBeBackdatedWhetherRememberedOrForgotten) {
  track_of(1, 10s);
  ledger.end({.id = 1}, kNoon + 10100ms, ended);
  for (Duration now = 10100ms; now < 20s; now += 100ms) {
    ledger.sweep(kNoon + now, ended);
    EXPECT_EQ(admit(report_of(1, 10s, now - 10s)), Refusal::kTooLate);
  }
  EXPECT_TRUE(ledger.entries().empty());
}

TEST_F(LedgerTest, TrackNumbersAreLowAndRestBeforeReuse) {
  EXPECT_EQ(track_of(7, 0s), 1U);
  EXPECT_EQ(track_of(8, 0s), 2U);
  ledger.end({.id = 7}, kNoon + 1s, ended);
  ledger.end({.id = 7}, kNoon + 1s, ended);
  EXPECT_EQ(ended, (std::vector<TrackEnd>{{{.id = 7}, 1}}));
  ledger.sweep(kNoon + 59s, ended);
  EXPECT_EQ(track_of(7, 59s), 3U);
  ledger.sweep(kNoon + 62s, ended);
  EXPECT_EQ(ended.back(), (TrackEnd{{.id = 8}, 2}));  // By silence.
  EXPECT_EQ(track_of(9, 62s), 1U);
}

TEST_F(LedgerTest, ANumberRestsNoLongerBecauseTickTimeWasAhead) {
  EXPECT_EQ(track_of(7, 0s), 1U);
  ledger.sweep(kNoon + 1h, ended);
  ledger.sweep(kNoon + 5s, ended);
  ledger.sweep(kNoon + 66s, ended);
  EXPECT_EQ(track_of(8, 66s), 1U);
}

// Another version of the engine must be able to read these bytes. If this fails, give kLedgerFormat
// a new version and keep a reader for the old one.
TEST_F(LedgerTest, TheFormatIsStable) {
  Report report = report_of(5, 0s);
  report.target.kind = TargetKind::kModeAc;
  report.squawk = 07000;
  ASSERT_EQ(ledger.admit(report), std::nullopt);
  const Bytes expected{2,    1,    1,    0,    0,    1, 1, 5, 0, 0x80, 0x80, 0xA0, 0xBB,
                       0xD2, 0x9D, 0xF1, 0xFA, 0x31, 1, 1, 0, 0, 1,    0x80, 0x1C, 0};
  EXPECT_EQ(serial::encode(ledger), expected);
}

TEST(SavedPublisher, IsRefusedWhenDamagedOrCutShort) {
  Bytes saved = Publisher().save();
  EXPECT_TRUE(Publisher::load(saved));
  for (std::size_t size = 0; size < saved.size(); ++size) {
    EXPECT_FALSE(Publisher::load(ByteView(saved).first(size)));
  }
  saved[kEnvelopeHeaderSize] ^= 1;
  EXPECT_FALSE(Publisher().take_over(saved));
}

}  // namespace
}  // namespace wam::engine
