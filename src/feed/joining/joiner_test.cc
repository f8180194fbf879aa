#include "feed/joining/joiner.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>
#include <cstdlib>
#include <ranges>

#include "feed/joining/test_centres.h"

namespace wam::feed::joining {
namespace {

using Line = TestSky::Line;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

const std::set<StationId> kWest{1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
const std::set<StationId> kEast{11, 12, 13, 14, 15, 16, 17, 18, 19, 20};

// What holds whatever fails.
void expect_promises(const TestSky& sky) {
  std::set<std::tuple<std::size_t, engine::TargetKind, Duration>> replies;
  std::map<engine::Target, WallTime> times;
  std::map<std::uint32_t, const Line*> by_number;
  std::map<std::size_t, std::pair<engine::Target, std::set<engine::Target>>> names;
  std::array<std::uint64_t, 2> seqs{};
  for (const Line& line : sky.lines) {
    SCOPED_TRACE(testing::Message() << "aircraft " << line.aircraft << " at " << to_ms(line.sent));
    const engine::Report& report = line.report;
    ASSERT_TRUE(replies.emplace(line.aircraft, report.target.kind, line.sent).second)
        << "a reply twice";
    ASSERT_GE(report.time - std::exchange(times[report.target], report.time), 16ms);
    ASSERT_GT(report.seq, std::exchange(seqs[line.origin.centre - 1], report.seq));
    const Line* before = std::exchange(by_number[report.track], &line);
    ASSERT_TRUE(before == nullptr || before->report.target == report.target ||
                line.shown - before->shown > 59s);
    auto& [name, former] =
        names.try_emplace(line.aircraft, report.target, std::set<engine::Target>{}).first->second;
    if (name != report.target) {
      former.insert(std::exchange(name, report.target));
      ASSERT_FALSE(former.contains(name)) << "two targets";
    }
  }
}

// How often an aircraft's name or track number changed.
int renamings(const TestSky& sky) {
  int count = 0;
  std::map<std::size_t, engine::TrackEnd> names;
  for (const Line& line : sky.lines) {
    const engine::TrackEnd name{line.report.target, line.report.track};
    const auto [entry, is_new] = names.try_emplace(line.aircraft, name);
    count += std::exchange(entry->second, name) != name ? 1 : 0;
  }
  return count;
}

// Of the slots from `from` on that `centre` served, those that the feed did not.
int missed_slots(const TestSky& sky, CentreIndex centre, Duration from) {
  std::set<std::pair<std::size_t, Duration>> shown;
  for (const Line& line : sky.lines) {
    shown.emplace(line.aircraft, line.sent);
  }
  return static_cast<int>(std::ranges::count_if(sky.published[centre], [&](const Line& line) {
    return line.sent > from && line.sent < sky.now - 1s &&
           !shown.contains({line.aircraft, line.sent});
  }));
}

Duration oldest(const TestSky& sky) {
  return std::ranges::max(sky.lines |
                          std::views::transform([](const Line& it) { return it.shown - it.sent; }));
}

std::set<int> centres_shown(const TestSky& sky, Duration from,
                            std::optional<std::size_t> aircraft = {}) {
  std::set<int> centres;
  for (const Line& line : sky.lines) {
    if (line.sent > from && aircraft.value_or(line.aircraft) == line.aircraft) {
      centres.insert(line.origin.centre);
    }
  }
  return centres;
}

class Joining : public ::testing::Test {
 protected:
  Joining() { spdlog::set_level(spdlog::level::err); }
  ~Joining() override { spdlog::set_level(spdlog::level::info); }
  void TearDown() override { expect_promises(sky); }

  // It flies north, away from the others.
  std::size_t add(bool has_mode_s, double east_m, std::uint32_t address = 0xABCDEF) {
    sky.aircraft.push_back({has_mode_s, address, 04321, 9000, east_m, -35'000, 100});
    return sky.aircraft.size() - 1;
  }

  void move_all_stations(CentreIndex centre, double north_m) {
    Network moved = sky.network;
    for (Station& station : moved.stations) {
      station.position.lat_deg += north_m / 111'000;
    }
    sky.faults[centre].north_m = north_m;
    sky.own_networks[centre] = moved;
    sky.joiner->on_welcome(centre, {.network = moved});
  }

  TestSky sky{1, 90};
};

TEST_F(Joining, WithNoFaultThePictureIsTheFirstCentresOwn) {
  sky.run_for(20s);
  EXPECT_THAT(centres_shown(sky, 0s), ElementsAre(1));
  EXPECT_EQ(missed_slots(sky, 0, 1s), 0);
  for (const Line& line : sky.lines) {
    ASSERT_EQ(line.report.target, line.origin.target);
    ASSERT_EQ(line.report.track, line.origin.track);
  }
  EXPECT_EQ(sky.status.verdict.value().fitness, engine::Fitness::kFit);
}

TEST_F(Joining, ALostCentreCostsNoSlotAndNoName) {
  sky.run_for(12s);
  sky.faults[0].is_dead = true;
  sky.run_for(10s);
  EXPECT_EQ(sky.status.verdict.value().fitness, engine::Fitness::kDegraded);
  EXPECT_THAT(sky.status.verdict->find(engine::Cause::kNodeDown)->ids, ElementsAre(1));
  sky.rebuild(0);
  sky.faults[0] = {};
  sky.run_for(15s);
  EXPECT_THAT(centres_shown(sky, 13s), ElementsAre(2));
  sky.run_for(15s);
  EXPECT_THAT(centres_shown(sky, 45s), ElementsAre(1));
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 600ms);
}

// As missed_slots(), but the other centre's report of the same slot will do.
std::ptrdiff_t empty_slots(const TestSky& sky, CentreIndex centre, Duration from) {
  return std::ranges::count_if(sky.published[centre], [&](const Line& own) {
    return own.sent > from && own.sent < sky.now - 1s &&
           std::ranges::none_of(sky.lines, [&](const Line& line) {
             return line.aircraft == own.aircraft &&
                    (line.sent == own.sent || line.next_due == own.next_due);
           });
  });
}

// A centre whose receptions all come late dates them late.
TEST(JoiningAlone, ALostCentreCostsNoSlotThoughItGotItsReceptionsLater) {
  TestSky sky(3, 240);
  sky.faults[0] = {.skew = 300ms, .delay = 300ms};
  sky.run_for(12400ms);
  sky.faults[0].is_dead = true;
  sky.run_for(6s);
  EXPECT_EQ(empty_slots(sky, 1, 8s), 0);
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 750ms);
  expect_promises(sky);
}

TEST(JoiningAlone, AChangeOfCentreServesNoSlotTwice) {
  for (const Duration skew : {-300ms, 300ms}) {
    TestSky sky(3, 240);
    sky.faults[1] = {.skew = skew, .shed_share = 0.3};  // So that they report different replies.
    sky.run_for(12400ms);
    sky.faults[0].is_dead = true;
    sky.run_for(6s);
    std::set<std::pair<std::size_t, WallTime>> slots;
    for (const Line& line : sky.lines) {
      EXPECT_TRUE(slots.emplace(line.aircraft, line.next_due).second || line.origin.centre == 1);
    }
  }
}

TEST_F(Joining, ACentreThatIsCutFromItsStationsIsFilledAtOnce) {
  sky.run_for(12s);
  sky.faults[0].cut = kWest;
  sky.faults[0].cut.insert(kEast.begin(), kEast.end());
  sky.run_for(15s);
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
  EXPECT_EQ(sky.joiner->preferred(), 1U);
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 600ms);
}

TEST_F(Joining, TwoHalvesMakeOnePicture) {
  const std::size_t crossing = add(false, -1500);
  sky.aircraft[crossing].heading = 1.5;
  sky.faults[0].cut = kWest;
  sky.faults[1].cut = kEast;
  sky.run_for(30s);
  EXPECT_LE(missed_slots(sky, 0, 6s) + missed_slots(sky, 1, 6s), 6);  // Of those that cross.
  EXPECT_THAT(centres_shown(sky, 0s, crossing), ElementsAre(1, 2));
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_EQ(sky.changes, 0);
  EXPECT_EQ(sky.status.verdict.value().fitness, engine::Fitness::kDegraded);
  EXPECT_THAT(sky.status.condition.value().silent_stations, IsEmpty());
}

// As one that flies out of coverage.
TEST_F(Joining, AnAircraftThatOneHalfReportsOnlyInItsFirstSecondIsShown) {
  const std::size_t leaving = add(true, -5000);
  for (TestSky::Faults& faults : sky.faults) {
    faults.cut = kWest;
    faults.cut.insert(kEast.begin(), kEast.end());
  }
  sky.run_for(5200ms);
  sky.faults[0].cut = kWest;
  sky.faults[1].cut = kEast;
  sky.run_for(1s);
  sky.faults[1].doubts = {leaving};
  sky.run_for(2s);
  EXPECT_THAT(centres_shown(sky, 5s, leaving), ElementsAre(2));
  EXPECT_EQ(missed_slots(sky, 1, 5s), 0);
}

TEST_F(Joining, WhatTheFirstWithheldWithTheSameStationsIsNotFilled) {
  const std::size_t east = add(true, 5000);
  const std::size_t west = add(false, -5000);
  sky.faults[0].cut = {1};
  sky.run_for(8s);
  sky.faults[0].doubts = {east};
  sky.faults[0].distrusted = {2, 3, 4, 5, 6, 7, 8};
  sky.run_for(15s);
  EXPECT_THAT(centres_shown(sky, 8s, east), IsEmpty());
  EXPECT_THAT(centres_shown(sky, 9s, west), IsEmpty());
}

TEST_F(Joining, StationsThatBothLackedAreNoReasonToFill) {
  sky.faults[0].cut = sky.faults[1].cut = {1, 11};
  sky.faults[0].doubts = {1, 2, 3};
  sky.run_for(8s);
  sky.faults[0].cut = sky.faults[1].cut = {};
  sky.run_for(8s);
  EXPECT_THAT(centres_shown(sky, 0s), ElementsAre(1));
}

TEST_F(Joining, StationsThatOnlyTheFirstDescribesWronglyAreFilledFor) {
  const std::size_t west = add(true, -5000);
  Network wrong = sky.network;
  for (std::size_t i = 0; i < 8; ++i) {
    wrong.stations[i].position.lat_deg += 0.01;
    sky.faults[0].distrusted.insert(wrong.stations[i].id);
  }
  sky.joiner->on_welcome(0, {.network = wrong});
  sky.run_for(10s);
  EXPECT_THAT(centres_shown(sky, 0s, west), ElementsAre(2));
  EXPECT_EQ(missed_slots(sky, 1, 2s), 0);
}

TEST_F(Joining, AnEditThatMovesOneCentresPictureIsNeverShown) {
  sky.run_for(12s);
  move_all_stations(0, 500);
  sky.run_for(40s);
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
  sky.faults[1].is_dead = true;
  sky.run_for(20s);
  EXPECT_THAT(centres_shown(sky, 12s), ElementsAre(2));
  move_all_stations(0, 0);
  sky.run_for(10s);
  EXPECT_THAT(centres_shown(sky, 73s), ElementsAre(1));
}

// A verdict on ADS-B outlasts its cause by some seconds.
TEST_F(Joining, ASlipJustAfterTheOtherCentresWasUndoneIsNeverShown) {
  for (const bool restarts : {false, true}) {
    sky.run_for(45s);
    ASSERT_EQ(sky.joiner->preferred(), 0U);
    move_all_stations(1, 500);
    sky.faults[1].contradicts_adsb = true;
    sky.run_for(10s);
    move_all_stations(1, 0);
    if (restarts) {
      sky.run_for(2s);
      sky.start_feed();
    }
    sky.run_for(8s);
    const Duration slipped = sky.now;
    move_all_stations(0, 500);
    sky.run_for(4s);
    sky.faults[1].contradicts_adsb = false;
    sky.run_for(6s);
    EXPECT_THAT(centres_shown(sky, slipped), ElementsAre(2));
    EXPECT_EQ(missed_slots(sky, 1, slipped + (restarts ? 6s : 0s)), 0);
    move_all_stations(0, 0);
  }
}

TEST_F(Joining, NorIsSuchASlipShownByAFeedThatStartsJustAfterIt) {
  for (const bool saw_the_slip : {false, true}) {
    sky.run_for(45s);
    sky.faults[1].contradicts_adsb = true;
    sky.run_for(4s);
    const Duration slipped = sky.now;
    const TrackMemory before = sky.joiner->to_save();
    move_all_stations(0, 500);
    sky.run_for(500ms);
    sky.start_feed(saw_the_slip ? sky.joiner->to_save() : before);
    sky.run_for(4s);
    sky.faults[1].contradicts_adsb = false;
    sky.run_for(6s);
    sky.faults[0].contradicts_adsb = true;
    sky.run_for(20s);
    EXPECT_THAT(centres_shown(sky, slipped), ElementsAre(2));
    EXPECT_EQ(missed_slots(sky, 1, slipped + 21s), 0);
    sky.faults[0].contradicts_adsb = false;
    move_all_stations(0, 0);
  }
}

TEST_F(Joining, ARestartedFeedStillKnowsWhichCentreIsWrong) {
  sky.run_for(12s);
  move_all_stations(0, 500);
  sky.run_for(1500ms);  // Less than the time between two saves.
  sky.faults[1].is_dead = true;
  for (const Duration stopped : {0s, 70s}) {
    sky.joiner.reset();
    sky.run_for(stopped);
    sky.start_feed();
    sky.run_for(5s);
  }
  EXPECT_THAT(centres_shown(sky, 12s), ElementsAre(2));
  move_all_stations(0, 0);
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 20s), ElementsAre(1));
}

// An empty sky could not have shown that the edit is wrong.
TEST_F(Joining, AnEditedCentreIsTakenBackOnceTheOtherHasTheEditToo) {
  sky.run_for(12s);
  move_all_stations(0, 20);
  sky.run_for(30s);
  EXPECT_THAT(centres_shown(sky, 12s), ElementsAre(2));
  move_all_stations(1, 20);
  sky.run_for(25s);
  EXPECT_THAT(centres_shown(sky, 64s), ElementsAre(1));
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
  EXPECT_EQ(renamings(sky), 0);
}

// The feed has seen no edit. The first centre has its first `stations` 500 m north.
void start_with_differing_descriptions(TestSky& sky, std::size_t stations = 20) {
  Network wrong = sky.network;
  for (Station& station : std::span(wrong.stations).first(stations)) {
    station.position.lat_deg += 0.0045;
  }
  sky.faults[0].north_m = 500;
  sky.own_networks[0] = wrong;
  sky.joiner.emplace(sky.sink(), TestSky::steady(sky.now));
  sky.joiner->on_welcome(0, {.network = wrong});
  sky.joiner->on_welcome(1, {.network = sky.network});
}

// The feed is running when they come.
void let_aircraft_come(TestSky& sky) {
  const auto aircraft = std::exchange(sky.aircraft, {});
  sky.run_for(2s);
  sky.aircraft = aircraft;
}

TEST_F(Joining, OfTwoDescriptionsThatNothingDecidesBetweenNeitherIsShown) {
  start_with_differing_descriptions(sky);
  sky.run_for(20s);
  EXPECT_THAT(sky.lines, IsEmpty());
}

TEST_F(Joining, AdsbChoosesAtOnceBetweenCentresThatHadHeardNothingBefore) {
  sky.has_adsb = true;
  for (TestSky::Faults& faults : sky.faults) {
    faults.cut = kWest;
    faults.cut.insert(kEast.begin(), kEast.end());
  }
  sky.run_for(4500ms);
  start_with_differing_descriptions(sky);
  sky.run_for(1500ms);
  sky.faults[0].cut = sky.faults[1].cut = {};
  sky.run_for(8s);
  EXPECT_THAT(centres_shown(sky, 1s), ElementsAre(2));
  EXPECT_EQ(missed_slots(sky, 1, 8s), 0);
}

TEST_F(Joining, ADisputeThatNothingDecidesOutlastsALossAndARestart) {
  start_with_differing_descriptions(sky);
  sky.run_for(10s);
  sky.faults[1].is_dead = true;
  sky.start_feed();
  sky.run_for(10s);
  EXPECT_EQ(sky.lines.size(), 0U);
}

TEST_F(Joining, LoneAircraftThatTwoDescriptionsPlaceApartAreWithheld) {
  sky.aircraft.clear();
  add(true, 5000);
  add(false, -5000);
  start_with_differing_descriptions(sky);
  let_aircraft_come(sky);
  sky.run_for(20s);
  EXPECT_EQ(sky.lines.size(), 0U);
}

TEST_F(Joining, TheFirstReportsOfAWrongDescriptionWaitForTheOtherCentres) {
  start_with_differing_descriptions(sky);
  let_aircraft_come(sky);
  sky.run_for(5s);
  EXPECT_EQ(sky.lines.size(), 0U);
}

TEST_F(Joining, ACentreThatBecomesFitALookLaterIsWaitedFor) {
  start_with_differing_descriptions(sky);
  sky.faults[1].is_unfit = true;
  let_aircraft_come(sky);
  sky.run_for(900ms);
  EXPECT_EQ(sky.lines.size(), 0U);
}

TEST_F(Joining, EveryReportRestsOnABeaconThatTheCentresPlaceDifferently) {
  sky.network.beacons = {{.address = 1, .position = {0.0045, 0}}};
  sky.faults[0].north_m = 500;
  sky.joiner.emplace(sky.sink(), TestSky::steady(sky.now));
  sky.joiner->on_welcome(0, {.network = sky.network});
  sky.network.beacons[0].position = {};
  sky.joiner->on_welcome(1, {.network = sky.network});
  let_aircraft_come(sky);
  sky.run_for(10s);
  EXPECT_EQ(sky.lines.size(), 0U);
}

TEST_F(Joining, ReportsThatTheOtherCentreBearsOutAreShownThoughSitesDiffer) {
  const std::size_t east = add(true, 5000);
  start_with_differing_descriptions(sky, 1);
  sky.faults[0].north_m = 0;  // Its calibration has found the station.
  let_aircraft_come(sky);
  sky.run_for(30s);
  EXPECT_EQ(missed_slots(sky, 0, 0s), 0);
  EXPECT_THAT(centres_shown(sky, 0s, east), ElementsAre(1));
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 600ms);
}

TEST_F(Joining, ACentreThatDistrustsItsOwnPlaceForAStationHasNoSay) {
  start_with_differing_descriptions(sky, 8);
  sky.faults[0] = {.distrusted = {1, 2, 3, 4, 5, 6, 7, 8}};
  let_aircraft_come(sky);
  sky.run_for(10s);
  EXPECT_EQ(missed_slots(sky, 1, 0s), 0);
}

TEST(JoiningAlone, WaitingForTheOtherCentreCostsNoSlotsWhereTheirTimesDiffer) {
  for (const Duration skew : {-300ms, 300ms}) {
    TestSky sky(2, 90);
    start_with_differing_descriptions(sky);
    sky.faults = {TestSky::Faults{}, {.skew = skew}};
    sky.run_for(40s);
    expect_promises(sky);
    EXPECT_EQ(renamings(sky), 0);
    const auto is_settled = [](const Line& line) { return line.sent > 10s && line.sent < 39s; };
    const auto shown = std::ranges::count_if(sky.lines, is_settled);
    const auto made = std::ranges::count_if(sky.published[0], is_settled);
    EXPECT_GE(100 * shown, 99 * made);
  }
}

TEST(JoiningAlone, ASurvivorGivesItsPictureThoughSitesDiffer) {
  for (const CentreIndex lost : {0, 1}) {
    for (const bool is_dead : {true, false}) {
      SCOPED_TRACE(testing::Message() << "centre " << lost << (is_dead ? " dead" : " unfit"));
      TestSky sky(1, 90);
      start_with_differing_descriptions(sky);
      sky.faults[0].north_m = 0;
      sky.run_for(10s);
      sky.faults[lost] = {.is_dead = is_dead, .is_unfit = true, .cut = kWest};
      sky.faults[lost].cut.insert(kEast.begin(), kEast.end());
      sky.run_for(15s);
      EXPECT_EQ(missed_slots(sky, other_than(lost), is_dead ? 10'300ms : 14'200ms), 0);
      expect_promises(sky);
    }
  }
}

TEST_F(Joining, OfTwoPicturesThatDifferAdsbChoosesAtOnce) {
  sky.has_adsb = true;
  sky.faults[0].north_m = 500;
  sky.run_for(40s);
  EXPECT_THAT(centres_shown(sky, 0s), ElementsAre(2));
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
}

TEST_F(Joining, SoItDoesForTheFirstAircraftThatComeIntoView) {
  sky.has_adsb = true;
  sky.faults[0].north_m = 500;
  let_aircraft_come(sky);
  sky.run_for(40s);
  EXPECT_THAT(centres_shown(sky, 0s), ElementsAre(2));
  EXPECT_EQ(missed_slots(sky, 1, 0s), 0);
}

TEST_F(Joining, ACentreThatAloneContradictsAdsbIsLeft) {
  sky.faults[0].contradicts_adsb = sky.faults[1].contradicts_adsb = true;
  sky.run_for(8s);
  EXPECT_EQ(sky.changes, 0);
  sky.faults[1].contradicts_adsb = false;
  sky.run_for(40s);
  EXPECT_THAT(centres_shown(sky, 10s), ElementsAre(2));
}

TEST_F(Joining, AnAircraftThatOneCentreKnowsOnlyByModeAcIsOneTarget) {
  const std::size_t airliner = add(true, -5000);
  sky.faults[0].cut = {1, 2, 3, 4, 5};
  sky.faults[0].hears_no_mode_s = {airliner};
  sky.run_for(20s);
  EXPECT_THAT(centres_shown(sky, 3s, airliner), ElementsAre(2));
  EXPECT_EQ(sky.ends.size(), 1U);
}

TEST_F(Joining, AnAircraftThatGotANewNameInAStallDoesNotGoBackToItsOld) {
  const std::size_t turning = add(false, 5000);
  sky.faults[1].doubts = {turning};
  sky.run_for(8s);
  sky.faults[0] = {.is_paused = true, .doubts = {turning}};
  sky.run_for(4s);
  sky.aircraft[turning].east_m += 3000;  // So that nothing shows it to be the same.
  sky.faults[1] = {};
  sky.run_for(3s);
  sky.faults[0] = {};
  sky.run_for(30s);
  EXPECT_THAT(centres_shown(sky, 40s, turning), ElementsAre(1));
  EXPECT_EQ(renamings(sky), 1);
}

TEST(JoiningAlone, NeighboursThatBothCentresWithheldKeepTheirNames) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    TestSky sky(seed, 9);
    // They cross at 15 s.
    sky.aircraft.push_back({false, 0, 07000, 2000, -150, -35'000, 100, 0.1});
    sky.aircraft.push_back({false, 0, 07000, 2000, 150, -35'000, 100, -0.1});
    sky.run_for(12s);
    sky.faults[0].doubts = sky.faults[1].doubts = {9, 10};
    sky.run_for(4s);
    sky.faults = {};
    sky.run_for(8s);
    EXPECT_EQ(renamings(sky), 0);
    expect_promises(sky);
  }
}

// The first centre has only the upper. The second finds the lower first, and its codes later.
TEST_F(Joining, AnIdStaysWithItsAircraftOfAStack) {
  for (const std::uint16_t lower_squawk : {01234, 07000}) {
    TestSky stack(1, 0);
    stack.aircraft = {{false, 0, 07000, 19'000, -5000, 0, 80},
                      {false, 0, lower_squawk, 18'000, -5020, 0, 80}};
    stack.faults = {TestSky::Faults{.cut = {1, 2}, .doubts = {1}}, {.doubts = {0, 1}}};
    stack.run_for(8s);
    stack.faults[1] = {.doubts = {0}, .lacks_codes_of = {1}};
    stack.run_for(2s);
    stack.faults[1] = {};
    stack.run_for(10s);
    stack.faults[0].is_dead = true;
    stack.run_for(5s);
    expect_promises(stack);
    EXPECT_EQ(renamings(stack), 0);
    EXPECT_EQ(missed_slots(stack, 1, 12s), 0);
    for (const Line& line : stack.lines) {
      EXPECT_EQ(line.report.target == stack.lines.front().report.target, line.aircraft == 0);
    }
  }
}

TEST_F(Joining, FirstReportsWithNoCodesDoNotPairTwoOfAStack) {
  TestSky stack(1, 0);
  stack.aircraft = {{false, 0, 06020, 19'000, -5000, 0, 80},
                    {false, 0, 04220, 18'000, -5020, 0, 80}};
  stack.faults = {TestSky::Faults{.cut = {1, 2}, .doubts = {0, 1}, .lacks_codes_of = {0, 1}},
                  {.doubts = {0, 1}, .lacks_codes_of = {0, 1}}};
  stack.run_for(5s);
  stack.faults[0].doubts = {1};
  stack.faults[1].doubts = {0};
  stack.run_for(1s);
  stack.faults[1].doubts = {};
  stack.run_for(5s);
  stack.faults[0].is_dead = true;
  stack.run_for(15s);
  std::map<engine::Target, std::size_t> bearers;
  for (const Line& line : stack.lines) {
    EXPECT_EQ(bearers.try_emplace(line.report.target, line.aircraft).first->second, line.aircraft);
  }
  EXPECT_GE(bearers.size(), 2U);
}

TEST_F(Joining, ALoneAircraftWithNoCodesKeepsItsIdThroughAChangeOfCentre) {
  TestSky lone(1, 0);
  lone.aircraft = {{false, 0, 04410, 6000, -5000, 0, 80}};
  lone.faults[0].lacks_codes_of = lone.faults[1].lacks_codes_of = {0};
  lone.run_for(10s);
  lone.faults[0].is_dead = true;
  lone.run_for(20s);
  EXPECT_EQ(renamings(lone), 0);
  EXPECT_EQ(missed_slots(lone, 1, 2s), 0);
}

// journal/bugs/codeless-target-lost-at-a-change-of-centre.md
TEST(KnownBug, ATargetWithCodesAtOnlyOneCentreIsRenamedAtAChangeOfCentre) {
  TestSky lone(1, 0);
  lone.aircraft = {{false, 0, 04410, 6000, -5000, 0, 80}};
  lone.faults[1].lacks_codes_of = {0};
  lone.run_for(10s);
  lone.faults[0].is_dead = true;
  lone.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(renamings(lone), 0), "renamings");
}

TEST_F(Joining, TwoAircraftOnOneAddressKeepTheirNames) {
  const std::size_t first = add(true, 9000);
  const std::size_t second = add(true, 14'000);
  sky.faults[0].doubts = {second};
  sky.faults[1].doubts = {first};
  sky.run_for(3s);
  sky.faults = {};
  sky.run_for(5s);
  sky.faults[0].is_dead = true;
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 9s, first), ElementsAre(2));
  EXPECT_EQ(renamings(sky), 0);
}

TEST_F(Joining, ACentreThatKeepsStallingDoesNotMakeItFlap) {
  for (int round = 0; round < 12; ++round) {
    sky.run_for(25s);
    sky.faults[0].is_paused = true;
    sky.run_for(600ms);
    sky.faults[0].is_paused = false;
  }
  EXPECT_EQ(sky.changes, 3);
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
}

TEST_F(Joining, ATrackEndsOnlyOnceNeitherCentreFollowsIt) {
  const std::size_t leaving = add(false, 5000);
  sky.run_for(5s);
  sky.faults[1].doubts = {leaving};
  sky.run_for(70s);
  EXPECT_THAT(sky.ends, IsEmpty());
  sky.faults[0].doubts = {leaving};
  sky.run_for(62s);
  EXPECT_EQ(sky.ends.size(), 1U);
}

TEST_F(Joining, WhatAFeedKnewLongAgoHidesNothing) {
  sky.faults[0].skew = sky.faults[1].skew = 1h;
  sky.run_for(5s);
  sky.joiner.reset();
  sky.run_for(70s);
  sky.faults = {};
  sky.lines.clear();
  sky.rebuild(0);
  sky.rebuild(1);
  sky.start_feed();
  sky.run_for(8s);
  EXPECT_EQ(missed_slots(sky, 0, 76s), 0);
}

TEST_F(Joining, ACentreThatIsLateFillsNothingPastTheDeadline) {
  sky.faults[0].cut = kWest;
  sky.faults[0].cut.erase(1);  // It stays fit.
  sky.run_for(8s);
  sky.faults[1].is_paused = true;
  sky.run_for(3s);
  sky.faults[1].is_paused = false;
  sky.run_for(3s);
  EXPECT_THAT(centres_shown(sky, 11s), ElementsAre(1, 2));
  EXPECT_LT(oldest(sky), 1500ms);
}

TEST_F(Joining, AFeedThatRestartsOntoACentreThatIsAheadRepeatsNothing) {
  sky.faults[1].skew = 300ms;
  sky.run_for(5020ms);
  sky.faults[1].is_paused = true;
  sky.run_for(180ms);
  sky.faults[0].is_dead = true;
  sky.faults[1].is_paused = false;
  sky.start_feed();
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 7s), ElementsAre(2));
  EXPECT_EQ(renamings(sky), 0);
}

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

TEST_F(Joining, ARestartedFeedPrefersTheSameCentre) {
  sky.faults[0].contradicts_adsb = true;
  sky.run_for(5250ms);
  sky.start_feed();
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 3s), ElementsAre(2));
  EXPECT_EQ(renamings(sky), 0);
}

TEST_F(Joining, AnEmergencyBesideAnotherCentresTargetIsShown) {
  const std::size_t plain = add(false, -5000);
  const std::size_t troubled = add(false, -5600);
  sky.aircraft[plain].squawk.reset();
  sky.aircraft[troubled].squawk = 07700;
  sky.faults[0].cut = {1};
  sky.faults[0].doubts = {troubled};
  sky.faults[1].doubts = {plain, troubled};
  sky.run_for(5s);
  sky.faults[1].doubts = {plain};
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 0s, troubled), ElementsAre(2));
}

// One centre at a time has a fault, and the feed is restarted.
void run_seed(std::uint64_t seed) {
  TestSky sky(seed, 45);
  const auto draw = [&](double low_s, double high_s) {
    return std::chrono::round<std::chrono::milliseconds>(sky.uniform(low_s, high_s) * 200 * 1ms) *
           5;
  };
  sky.faults[1].skew = sky.uniform(0, 1) < 0.5 ? 0s : draw(-0.3, 0.3);
  std::vector<std::pair<Duration, Duration>> dark{{0s, 1s}};  // Replies that no feed could show.
  sky.run_for(12s);
  for (int round = 0; round < 6; ++round) {
    const auto centre = static_cast<CentreIndex>(sky.uniform(0, 1.5));
    TestSky::Faults& faults = sky.faults[centre];
    const int kind = static_cast<int>(sky.uniform(0, 6));
    faults.is_dead = kind <= 1;
    faults.is_paused = kind == 2;
    faults.is_unfit = kind == 3;
    faults.cut = kind == 4 ? kWest : std::set<StationId>{};
    sky.run_for(draw(0.1, 15));
    if (sky.uniform(0, 1) < 0.3) {
      const Duration killed = sky.now;
      sky.joiner.reset();
      sky.run_for(draw(0.05, 1));
      sky.start_feed();
      dark.emplace_back(killed - 500ms, sky.now + 1s);
      sky.run_for(2s);
    }
    if (kind == 0) {
      sky.rebuild(centre);
    }
    faults = {.skew = faults.skew};
    sky.run_for(draw(7, 30));
  }
  expect_promises(sky);
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 750ms);
  EXPECT_LE(sky.changes, 12);
  // A centre that begins afresh reports each aircraft at once, in a slot that was served already.
  const auto count = [&](const std::vector<Line>& lines) {
    std::set<std::pair<std::size_t, WallTime>> slots;
    for (const Line& line : lines) {
      const auto covers = [&](const auto& span) {
        return span.first <= line.sent && line.sent <= span.second;
      };
      if (line.sent < sky.now - 1s && std::ranges::none_of(dark, covers)) {
        slots.emplace(line.aircraft, line.next_due);
      }
    }
    return slots.size();
  };
  const auto most = std::max(count(sky.published[0]), count(sky.published[1]));
  EXPECT_GE(100 * count(sky.lines), 99 * most);
}

// In 323 and 969 a centre that was built anew gave old ids to other aircraft. In 594 a slot that a
// restart had left out was filled late.
TEST_F(Joining, SeedsThatOnceFailedPass) {
  for (const std::uint64_t seed : {323, 594, 969}) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    run_seed(seed);
  }
}

TEST_F(Joining, CutLinesCostFewSlotsWhereTheCentresTimesDiffer) { run_seed(436); }

// WAM_JOINING_SEEDS gives more.
TEST_F(Joining, KeepsItsPromisesThroughSeededFaults) {
  const char* const more = std::getenv("WAM_JOINING_SEEDS");
  const std::uint64_t seeds = more != nullptr ? std::stoull(more) : 40;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    run_seed(seed);
  }
}

TEST(JoinedAdsb, ComesFromThePreferredCentreAndOutlivesIt) {
  std::vector<Address> from;
  Joiner joiner(
      [&](const Joined& joined) {
        for (const engine::AdsbReport& report : joined.publication.adsb) {
          from.push_back(report.address);
        }
      },
      SteadyTime{} + 1h);
  for (const CentreIndex centre : {0, 1}) {
    joiner.on_welcome(centre, {});
  }
  for (Duration now = 1h; now < 1h + 4s; now += engine::kTickLength) {
    for (CentreIndex centre = now < 1h + 2s ? 0 : 1; centre < 2; ++centre) {
      const engine::AdsbReport report{.address = static_cast<Address>(centre),
                                      .time = WallTime{} + now};
      joiner.on_publication(centre, {.tick = {.time = report.time}, .adsb = {report}},
                            SteadyTime{} + now);
    }
    joiner.review(SteadyTime{} + now);
  }
  EXPECT_TRUE(std::ranges::is_sorted(from));
  EXPECT_GT(std::ranges::count(from, 0U), 40);
  EXPECT_GE(std::ranges::count(from, 1U), 2s / engine::kTickLength);
}

}  // namespace
}  // namespace wam::feed::joining
