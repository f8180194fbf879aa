// What is shown while the centres' descriptions or pictures differ.
#include "feed/joining/test_joining.h"

namespace wam::feed::joining {
namespace {

using Line = TestSky::Line;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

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

}  // namespace
}  // namespace wam::feed::joining
