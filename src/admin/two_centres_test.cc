#include "admin/two_centres.h"

#include <gmock/gmock.h>

namespace wam::admin {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::StartsWith;

// For 2 s, each of these aircraft is reported once a second, flying north at 220 m/s.
CentreState fit_centre(std::uint32_t aircraft = 80, Duration lead = 0s) {
  CentreState centre;
  centre.sample.welcome = {.network = {.stations = {{.id = 7, .name = "Cape"}}},
                           .release = "0.5.0 (engine 5)"};
  centre.health.cluster = {.serving = true, .engine_version = 5};
  centre.health.service.verdict.fitness = engine::Fitness::kFit;
  for (std::uint32_t tick = 0; tick < 80; ++tick) {
    engine::Publication& publication = centre.sample.ticks.emplace_back();
    publication.tick.time = WallTime{} + lead + tick * engine::kTickLength;
    const auto lat_e6 = static_cast<std::int32_t>(2 * to_ms(publication.tick.time - WallTime{}));
    for (std::uint32_t id = tick % 40; id < aircraft; id += 40) {
      publication.reports.push_back(
          {.target = {.id = id}, .time = publication.tick.time, .lat_e6 = lat_e6});
    }
  }
  return centre;
}

std::string text_of(const CentreState& first, const CentreState& second) {
  return centres_text({{first, second}, differences_between(first, second)}, Scope::kService);
}

TEST(TwoCentres, ThatReportTheSameAircraftAtOtherInstantsDoNotDiffer) {
  EXPECT_THAT(text_of(fit_centre(), fit_centre(78, 700ms)),
              StartsWith("healthy: either centre could take over\n\ncentre 1: healthy"));
}

TEST(TwoCentres, EachKindOfDifferenceIsNamed) {
  CentreState other = fit_centre(50);
  other.sample.welcome.value().network.stations.clear();
  other.sample.welcome.value().release = "0.5.1 (engine 5)";
  for (engine::Publication& publication : other.sample.ticks) {
    for (engine::Report& report : publication.reports) {
      report.lon_e6 = report.target.id < 5 ? 4000 : 0;
    }
  }
  EXPECT_THAT(differences_between(fit_centre(), other),
              ElementsAre(HasSubstr("centre 2 would have to add station 7"),
                          HasSubstr("centre 2 runs 0.5.1"), HasSubstr("centre 2 gave 99"),
                          HasSubstr("5 of 50 aircraft are over 300 m apart")));
  EXPECT_THAT(text_of(fit_centre(), other), StartsWith("ATTENTION"));
}

TEST(TwoCentres, OneThatIsDegradedCouldTakeOverAndOneThatIsUnfitOrSilentCouldNot) {
  CentreState other = fit_centre();
  other.health.service.verdict.fitness = engine::Fitness::kDegraded;
  other.health.service.verdict.reasons = {{.cause = engine::Cause::kStationsLost}};
  EXPECT_THAT(text_of(fit_centre(), other), StartsWith("ATTENTION: either centre could take over"));
  other.health.service.verdict.fitness = engine::Fitness::kUnfit;
  EXPECT_THAT(text_of(fit_centre(), other), StartsWith("DEGRADED: centre 2 could not take over"));
  EXPECT_THAT(text_of({}, fit_centre()), StartsWith("DEGRADED: centre 1 could not take over"));
  EXPECT_THAT(differences_between({}, fit_centre()), IsEmpty());
  EXPECT_THAT(text_of({}, other), StartsWith("UNFIT"));
}

TEST(TwoCentres, OneOfAnotherReleaseIsJudgedByItsFeed) {
  CentreState old{.sample = fit_centre().sample};
  old.sample.welcome.value().release.clear();
  old.sample.ticks[20].verdict = engine::Verdict{engine::Fitness::kFit};
  EXPECT_THAT(text_of(old, fit_centre()),
              StartsWith("ATTENTION: either centre could take over, but they differ\n"
                         "  difference in release: centre 1 runs 0.4.0"));
  EXPECT_THAT(text_of(old, fit_centre()), HasSubstr("centre 1: its feed says that it is fit"));
  old.sample.ticks[60].verdict = engine::Verdict{engine::Fitness::kUnfit};
  EXPECT_THAT(text_of(old, fit_centre()), StartsWith("DEGRADED: centre 1 could not take over"));
}

TEST(TrialOfEdit, OutlastsCalibrationOnlyIfASiteHasMovedFar) {
  const Network before{.stations = {{.id = 7, .name = "Cape"}}};
  Network after{.stations = {{.id = 7, .name = "Point", .position = {0.0001, 0}}}};
  EXPECT_EQ(trial_of_edit(before, after), 15s);
  after.stations[0].position.lat_deg = 0.002;
  EXPECT_GT(trial_of_edit(before, after), 60s);
}

}  // namespace
}  // namespace wam::admin
