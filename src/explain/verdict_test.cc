#include "explain/verdict.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"

namespace wam::explain {
namespace {

using engine::Target;
using engine::TargetKind;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr WallTime kAt{1'800'000'000'000'000'000};
constexpr Target kAircraft{TargetKind::kModeS, 0x4CA1B2};

// Five stations heard one reply at the moment asked about.
Subject heard_by_five() {
  Subject subject{.target = kAircraft, .slot = 1s};
  for (StationId id = 1; id <= 5; ++id) {
    subject.hearings.push_back({kAt + id * 10us, id});
  }
  return subject;
}

std::string reason(const Subject& subject) { return verdict_on(subject, {.at = kAt}).reason; }

TEST(Query, TakesEveryReadingOfTheText) {
  EXPECT_EQ(parse_query("4ca1b2").target, kAircraft);
  EXPECT_EQ(parse_query("4ca1b2").callsign, "4CA1B2");
  EXPECT_EQ(parse_query("4CA1B2-2").target, kAircraft);
  EXPECT_EQ(parse_query("~00002a").target, (Target{TargetKind::kModeAc, 42}));
  EXPECT_EQ(parse_query("0017").squawk, 017);
  EXPECT_FALSE(parse_query("7800").squawk);
  EXPECT_FALSE(parse_query("RYR123").target);
}

TEST(Query, RefusesWhatCanBeNoAircraft) {
  for (const char* text : {"", "~", "~XYZ", "4CA1B2-", "TOOLONGNAME", "<b>"}) {
    EXPECT_THROW(static_cast<void>(parse_query(text)), Error) << text;
  }
}

TEST(Verdict, NamesTheStationsThatCouldNotBeUsed) {
  Subject subject = heard_by_five();
  subject.hearings[1].fate = Fate::kLate;
  subject.hearings[3].fate = Fate::kStaleCalibration;
  subject.reports.push_back({.time = kAt - 4s});
  const Verdict verdict = verdict_on(subject, {.at = kAt});
  EXPECT_THAT(verdict.reason, HasSubstr("5 heard it, 3 could be used"));
  EXPECT_THAT(verdict.details, ElementsAre("Station 2: delivered too late",
                                           "Station 4: no beacon measurement in the last 2 s",
                                           "The last report was 4.0 s before"));
}

TEST(Verdict, StationsMustHearTheSameReplyOnOneTimeScale) {
  Subject split = heard_by_five();
  split.hearings[3].island = split.hearings[4].island = 1;
  EXPECT_THAT(reason(split), HasSubstr("no beacon tied"));
  Subject scattered = heard_by_five();
  scattered.hearings[3].time = scattered.hearings[4].time = kAt + 100ms;
  EXPECT_THAT(reason(scattered), HasSubstr("the best reached 3"));
}

TEST(Verdict, AMissedSlotIsNotHiddenByTheReportBefore) {
  Subject subject = heard_by_five();
  subject.reports.push_back({.time = kAt - 700ms});
  EXPECT_NE(verdict_on(subject, {.at = kAt}).report, nullptr);
  subject.withheld.push_back({kAircraft, kAt - 200ms, engine::Refusal::kPoorGeometry});
  EXPECT_THAT(reason(subject), HasSubstr("(poor_geometry)"));
}

TEST(Verdict, AReportThatWasWithheldForDoubtNamesTheSite) {
  constexpr engine::Fault kBeacon{engine::FaultKind::kBeaconPlace, 0xABC};
  Subject mode_s = heard_by_five();
  mode_s.withheld.push_back({kAircraft, kAt, engine::Refusal::kSiteInDoubt, kBeacon});
  EXPECT_THAT(reason(mode_s), HasSubstr("(site_in_doubt): beacon 000ABC may not be where"));

  Subject mode_ac = heard_by_five();
  mode_ac.target.reset();
  mode_ac.placed = {kAt};
  mode_ac.doubted = {{kAt, {engine::FaultKind::kFrameOffset, 4}}};
  EXPECT_THAT(reason(mode_ac), HasSubstr("(site_in_doubt): station 4 may stamp"));
}

TEST(Verdict, TheMiddleOfAGapOfTwoSlotsIsNotReportedThoughTheEngineNotedNoMiss) {
  const Subject subject{
      .target = kAircraft, .reports = {{.time = kAt - 5s}, {.time = kAt + 4500ms}}, .slot = 5s};
  EXPECT_THAT(reason(subject), HasSubstr("no station heard"));
}

TEST(Verdict, AStoppedClusterIsNotBlamedOnTheStations) {
  const Verdict verdict =
      verdict_on({.target = kAircraft, .slot = 1s}, {.at = kAt, .stalls = {{kAt - 3s, kAt + 3s}}});
  EXPECT_THAT(verdict.reason, HasSubstr("not serving"));
}

TEST(Verdict, AStopNamesAnOverloadThatLedToItAndNotTheSurgeThatFollows) {
  const auto with_overload = [](Period period) {
    return verdict_on(heard_by_five(),
                      {.at = kAt, .stalls = {{kAt - 3s, kAt + 3s}}, .overloads = {{period, 90}}})
        .reason;
  };
  EXPECT_THAT(with_overload({kAt - 2s, kAt - 1s}), testing::EndsWith("Z, in an overload"));
  EXPECT_THAT(with_overload({kAt + 2s, kAt + 5s}), testing::EndsWith("Z"));
}

TEST(Verdict, AnOverloadThatLeftFourStationsIsNamedIfItHeldOthersBack) {
  const Evidence overloaded{.at = kAt, .overloads = {{{kAt - 1s, kAt + 1s}, 60}}};
  Subject subject = heard_by_five();
  subject.withheld.push_back({kAircraft, kAt - 200ms, engine::Refusal::kPoorGeometry});
  EXPECT_THAT(verdict_on(subject, overloaded).reason, HasSubstr("(poor_geometry)"));
  subject.hearings[4].fate = Fate::kBacklog;
  const Verdict verdict = verdict_on(subject, overloaded);
  EXPECT_THAT(verdict.reason, HasSubstr("overloaded, and put off up to 60%"));
  EXPECT_THAT(verdict.details.at(0), HasSubstr("(poor_geometry)"));
}

TEST(Verdict, TheEnginesWordOnAnotherSlotDoesNotMakeAHeardAircraftUnheard) {
  Subject subject = heard_by_five();
  subject.withheld.push_back({kAircraft, kAt - 2s, engine::Refusal::kNotHeard});
  EXPECT_THAT(reason(subject), testing::Not(HasSubstr("no station heard")));
}

TEST(Verdict, AReportThatWouldHaveBeenLateIsBlamedOnTheCluster) {
  EXPECT_THAT(verdict_on(heard_by_five(), {.at = kAt, .overdue = {kAt + 100ms}}).reason,
              HasSubstr("fell behind"));
}

}  // namespace
}  // namespace wam::explain
