#include "cluster/ingest/admission.h"

#include <gtest/gtest.h>
#include <limits>

namespace wam::cluster {
namespace {

class AdmissionTest : public ::testing::Test {
 protected:
  std::optional<Refusal> check(const UploadedRun& run, Duration at = 0s) {
    return admission.check(network, sender, upload, run, SteadyTime{} + 1h + at);
  }

  static UploadedRun run_of(StationId station, std::size_t count) {
    return {station, 1, 0, std::vector<UploadedReception>(count, {1, 1})};
  }

  Admission admission;
  Network network{.stations = {{.id = 4}, {.id = 9}}};
  Identity sender{Identity::Role::kStation, std::nullopt};
  Upload upload;
};

TEST_F(AdmissionTest, AStationSpeaksOnlyAsItself) {
  sender.station = 4;
  EXPECT_EQ(check(run_of(4, 1)), std::nullopt);
  EXPECT_EQ(check(run_of(9, 1)), Refusal::kNotYourStation);
}

TEST_F(AdmissionTest, RefusesUnknownStationsAndAbsurdRuns) {
  EXPECT_EQ(check(run_of(5, 1)), Refusal::kUnknownStation);
  EXPECT_EQ(check(run_of(4, 0)), Refusal::kAbsurd);
  EXPECT_EQ(check(run_of(4, kMaxRunReceptions + 1)), Refusal::kAbsurd);
  for (const std::int64_t step : {std::int64_t{-2}, std::numeric_limits<std::int64_t>::max()}) {
    UploadedRun run = run_of(4, 2);
    run.receptions[1].arrival_step_ns = step;
    EXPECT_EQ(check(run), Refusal::kAbsurd);
  }
}

TEST_F(AdmissionTest, FollowsEditsOfTheNetwork) {
  EXPECT_EQ(check(run_of(4, 1)), std::nullopt);
  EXPECT_EQ(check(run_of(9, 1)), std::nullopt);
  network.stations.erase(network.stations.begin());
  EXPECT_EQ(check(run_of(4, 1)), Refusal::kUnknownStation);
  EXPECT_EQ(check(run_of(9, 1)), std::nullopt);
}

TEST_F(AdmissionTest, AFloodingStationIsSlowedAndOthersAreNot) {
  std::size_t taken = 0;
  while (taken < 1'000'000 && !check(run_of(4, 5'000))) {
    taken += 5'000;
  }
  EXPECT_EQ(taken, 105'000U);
  EXPECT_EQ(check(run_of(4, 1)), Refusal::kTooFast);
  EXPECT_EQ(check(run_of(9, 5'000)), std::nullopt);
  EXPECT_EQ(check(run_of(4, 5'000), 200ms), std::nullopt);
}

}  // namespace
}  // namespace wam::cluster
