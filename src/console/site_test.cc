#include "console/site.h"

#include <gmock/gmock.h>
#include <boost/json.hpp>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "console/recall.h"
#include "engine/calibration/ideal_context.h"
#include "feed/test_reports.h"
#include "recording/recording.h"
#include "recording/sample_data.h"

namespace wam::console {
namespace {

using engine::Refusal;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;
using testing::Not;
using testing::Pair;

// The last two slots may not have been counted yet.
auto about(std::uint64_t slots) {
  return testing::AllOf(testing::Ge(slots - 2), testing::Le(slots));
}

// A node that is live, with one station, and a clock that the test moves.
class ConsoleTest : public testing::Test {
 protected:
  ConsoleTest() { tell_status(cluster::NodeState::kLive); }

  void tell_status(cluster::NodeState state) {
    const recording::Member n1{1, "n1", "127.0.0.1", 7400};
    const recording::Member n2{2, "n2", "127.0.0.1", 7404};
    cluster::NodeStatus status{.self = 1, .serving = true, .members = {{n1, state}, {n2}}};
    status.tick_time = tick.time + 5s;  // All that was published has been stored.
    picture.on_status(std::move(status), now);
  }

  // One tick.
  void publish(std::vector<engine::Report> reports = {},
               std::vector<engine::Withheld> withheld = {},
               std::vector<engine::TrackEnd> ended = {}) {
    now = now + step;
    tick = {tick.number + 1, tick.time + step};
    auto parts = engine::ideal_parts(sites, tick);
    parts.health =
        std::make_shared<engine::NetworkHealth>(engine::NetworkHealth{.stations = {station}});
    engine::LaneOutput lane;
    lane.mode_s.withheld = std::move(withheld);
    engine::NetworkCondition condition;
    if (station.verdict == engine::StationVerdict::kSilent) {
      condition.silent_stations = {station.id};
    }
    published.push_back({tick, 1, std::move(reports), std::move(ended), condition, {}, verdict});
    picture.on_published({std::make_shared<engine::Context>(std::move(parts)),
                          std::make_shared<engine::Publication>(published.back()),
                          {lane}},
                         {now, tick.time});
    site.remember(now);
  }

  Response get(std::string_view path) {
    return site.answer({.path = path, .host = "localhost:7403"}, now);
  }
  std::string body(std::string_view path) { return *get(path).body; }
  boost::json::value document(std::string_view path) { return boost::json::parse(body(path)); }

  engine::Report report = feed::test_report();
  engine::Verdict verdict{engine::Fitness::kFit};
  engine::Tick tick{0, report.time};
  engine::StationHealth station{.id = 7, .usable = true};
  SteadyTime now;
  std::shared_ptr<engine::Sites> sites = std::make_shared<engine::Sites>(
      std::make_shared<Network>(Network{.stations = {{7, "a \"b\"\n\\", {50, 5, 0}}}}));
  Picture picture;
  Duration step = 1s;
  std::vector<engine::Publication> published;
  ScratchFolder data;
  Site site{picture, Access(), data.path()};
};

class PlayedConsole : public ConsoleTest {
 protected:
  PlayedConsole() {
    step = 500ms;
    report.squawk = 02451;
  }

  void pass(Duration length, std::optional<Refusal> withheld_for = {}) {
    for (const WallTime end = tick.time + length; tick.time < end;) {
      publish({}, std::vector(withheld_for ? 1 : 0,
                              engine::Withheld{report.target, tick.time,
                                               withheld_for.value_or(Refusal{})}));
    }
  }

  void store() {
    std::vector<recording::Cut> cuts;
    for (const engine::Publication& publication : published) {
      cuts.push_back(recording::sample::cut_after(cuts.empty() ? nullptr : &cuts.back()));
      cuts.back().tick.time = publication.tick.time;
      if (cuts.back().settings) {
        cuts.back().settings->network = sites->network();
      }
    }
    std::erase_if(published, [&](const auto& it) { return it.tick.number == hole; });
    recording::Recording recording(recording::real_file_system(), data.path());
    recording.save_settings(cuts.front().settings.value());
    recording.append_cuts(cuts);
    recording.append_publications(published);
    tell_status(cluster::NodeState::kLive);
  }

  boost::json::value played(Site& by, WallTime time, std::string_view what) {
    const std::string path = fmt::format("/api/recorded/{}/{}", time.ns / 1'000'000 + 1, what);
    for (;; std::this_thread::sleep_for(1ms)) {
      if (const Response response = by.answer({.path = path, .host = "localhost:7403"}, now);
          response.status != 202) {
        return boost::json::parse(*response.body);
      }
    }
  }

  boost::json::value condition_at(Site& by, WallTime time) {
    const auto plots = played(by, time, "overview").at_pointer("/picture/plots").as_array();
    return plots.empty() ? "none" : plots.at(0).at(3);
  }

  engine::TickNumber hole = 0;
  Site restarted{picture, Access(), data.path()};
};

TEST_F(PlayedConsole, ALostEmergencyIsThereLongAfterAndBeyondAHole) {
  report.squawk = 07700;
  publish({report}, {}, {{report.target, report.track}});
  pass(12min);
  hole = tick.number;
  pass(1min);
  const auto live = document("/api/overview").at_pointer("/picture/plots/0/3");
  store();
  for (const Duration back : {0s, 30s, 400s}) {
    EXPECT_EQ(condition_at(restarted, tick.time - back), live);
  }
  EXPECT_EQ(
      played(restarted, tick.time, "overview").at_pointer("/picture/seen_ms").as_int64() / 1000,
      59);
}

TEST_F(PlayedConsole, ARestartedNodeShowsLiveTheEmergenciesThatWereLostBefore) {
  report.squawk = 07700;
  engine::Report recovered = report;
  ++recovered.target.id;
  publish({report, recovered}, {}, {{report.target, report.track}});
  pass(12min);
  store();

  std::destroy_at(&picture);
  std::construct_at(&picture);
  tell_status(cluster::NodeState::kLive);
  recovered.squawk = 02451;
  recovered.time = tick.time;
  publish({recovered});
  pass(15s);
  for (Recall recall(data.path()); !recall.is_done(); std::this_thread::sleep_for(1ms)) {
    recall.poll(picture);
  }
  publish();
  EXPECT_EQ(document("/api/search/ABCDEF").at_pointer("/aircraft/0/condition"), "lost_emergency");
  EXPECT_THAT(body("/metrics"), HasSubstr("wam_aircraft_lost_in_emergency 1\n"));
  EXPECT_EQ(document("/api/search/ABCDF0").at_pointer("/aircraft/0/squawk"), "2451");
}

TEST_F(PlayedConsole, WhatOnlyTheNodeRemembersIsUnknownOnceItHasRestarted) {
  pass(15s);
  report.time = report.published = tick.time;
  publish({report});
  station.verdict = engine::StationVerdict::kMisplaced;
  pass(15s, Refusal::kPoorGeometry);
  const WallTime withheld = tick.time;
  publish({}, {}, {{report.target, report.track}});
  pass(15s, Refusal::kPoorGeometry);
  const WallTime lost = tick.time;
  station.verdict = engine::StationVerdict::kSound;
  pass(15s);
  store();

  EXPECT_EQ(condition_at(site, withheld), "withheld");
  EXPECT_EQ(condition_at(restarted, withheld), "withheld");
  EXPECT_EQ(played(site, withheld, "aircraft/ABCDEF").at("reason").as_string(),
            meaning_of(Refusal::kPoorGeometry));
  EXPECT_EQ(played(restarted, withheld, "aircraft/ABCDEF").at("reason"),
            "the recording does not say why");
  EXPECT_EQ(condition_at(site, lost), "lost");
  EXPECT_EQ(condition_at(restarted, lost), "lost_or_gone");
  EXPECT_EQ(condition_at(site, tick.time), "none");
  constexpr std::string_view kStation = "/picture/health/stations/0/verdict";
  EXPECT_EQ(played(site, lost, "overview").at_pointer(kStation), "misplaced");
  EXPECT_EQ(played(restarted, lost, "overview").at_pointer(kStation), "usable");
}

TEST_F(PlayedConsole, ATrackThatEndsInABlindNetworkIsLost) {
  verdict = {engine::Fitness::kUnfit, {}, {{engine::Cause::kMostlyBlind}}};
  publish({report}, {}, {{report.target, report.track}});
  pass(1min);
  store();
  EXPECT_EQ(condition_at(restarted, tick.time), "lost");
}

TEST_F(ConsoleTest, SaysWhyAnUpdateWasWithheld) {
  publish({report});
  publish({}, {{report.target, report.time + 1s, Refusal::kPoorGeometry}});

  const auto aircraft = document("/api/aircraft/ABCDEF");
  EXPECT_EQ(aircraft.at("reason").as_string(), engine::meaning_of(Refusal::kPoorGeometry));
  EXPECT_EQ(aircraft.at("report").at("stations"), (boost::json::array{1, 2, 9, 20}));
  EXPECT_THAT(body("/metrics"),
              HasSubstr("wam_updates_missed_total{reason=\"poor_geometry\"} 1\n"));
  EXPECT_THAT(body("/metrics"), HasSubstr("wam_updates_due_total 2\n"));
}

TEST_F(ConsoleTest, AircraftThatIsHeardAndNeverPlacedCanBeFoundButIsNotDue) {
  publish({}, {{report.target, report.time, Refusal::kTooFewStations, {}, "KLM1023"}});

  EXPECT_EQ(document("/api/search/abc").at("aircraft").at(0).at("condition"), "unplaced");
  EXPECT_EQ(document("/api/search/klm").at("aircraft").at(0).at("callsign"), "KLM1023");
  EXPECT_TRUE(document("/api/overview").at("picture").at("plots").as_array().empty());
  EXPECT_THAT(body("/metrics"), HasSubstr("wam_updates_due_total 0\n"));
}

TEST_F(ConsoleTest, EndedTrackLeavesTheMapAndIsRememberedForTenMinutes) {
  report.squawk = 02451;
  publish({report}, {}, {{report.target, report.track}});
  EXPECT_TRUE(document("/api/overview").at("picture").at("plots").as_array().empty());
  for (const char* query : {"/api/search/ABCDEF", "/api/search/wam1", "/api/search/2451"}) {
    EXPECT_EQ(document(query).at("total"), 1) << query;
  }
  for (int second = 0; second < 600; ++second) {
    publish();
  }
  EXPECT_EQ(get("/api/aircraft/ABCDEF").status, 404U);
}

TEST_F(ConsoleTest, AnAircraftThatIsStillHeardAfterItsTrackEndedStaysDueAndListed) {
  report.squawk = 02451;
  publish({report}, {}, {{report.target, report.track}});
  for (int second = 1; second <= 100; ++second) {
    publish({}, {{report.target, tick.time, Refusal::kStaleCalibration}});
  }
  EXPECT_EQ(document("/api/search/").at("aircraft").at(0).at("condition"), "lost");
  EXPECT_EQ(document("/api/overview").at("picture").at("plots").as_array().size(), 1U);
  EXPECT_THAT(picture.totals().missed, ElementsAre(Pair(Refusal::kStaleCalibration, about(20))));

  for (int second = 1; second <= 100; ++second) {
    publish();
  }
  EXPECT_EQ(document("/api/search/").at("total"), 0);
  EXPECT_THAT(picture.totals().missed, ElementsAre(Pair(Refusal::kStaleCalibration, about(21))));
}

TEST_F(ConsoleTest, ATrackThatEndsInABlindNetworkStaysDueUntilTheNetworkSees) {
  report.squawk = 02451;
  report.target.kind = engine::TargetKind::kModeAc;
  verdict = {engine::Fitness::kUnfit, {}, {{engine::Cause::kMostlyBlind}}};
  publish({report}, {}, {{report.target, report.track}});
  for (int second = 1; second <= 200; ++second) {
    verdict = second <= 100 ? verdict : engine::Verdict{engine::Fitness::kFit};
    publish();
  }
  EXPECT_THAT(picture.totals().missed, ElementsAre(Pair(std::nullopt, about(20))));
}

TEST_F(ConsoleTest, ALostEmergencyStaysInViewForAnHour) {
  report.squawk = 02451;
  report.emergency = engine::Emergency::kMinimumFuel;
  report.ident = true;
  publish({report}, {}, {{report.target, report.track}});
  for (int second = 0; second < 3500; ++second) {
    publish();
  }
  const auto listed = document("/api/search/").at("aircraft").at(0);
  EXPECT_EQ(listed.at("condition"), "lost_emergency");
  EXPECT_EQ(listed.at("status"), "emergency: minimum fuel, ident");
  EXPECT_EQ(document("/api/overview").at("picture").at("plots").at(0).at(3), "lost_emergency");
  EXPECT_THAT(body("/metrics"), HasSubstr("wam_aircraft_lost_in_emergency 1\n"));
}

TEST_F(PlayedConsole, AGapCanBeSeenMinutesLaterWithTheStationsOfItsTime) {
  publish({report});
  station.verdict = engine::StationVerdict::kSilent;
  for (int second = 0; second < 45; ++second) {
    publish({}, {{report.target, tick.time + 2s, Refusal::kNotHeard}});
  }
  station.verdict = engine::StationVerdict::kSound;
  for (int second = 0; second < 300; ++second) {
    report.time = tick.time + step;
    publish({report});
    publish({}, {{report.target, tick.time + step, Refusal::kPoorGeometry}});
  }
  store();
  const auto gap = document("/api/aircraft/ABCDEF").at("misses").at(0);
  EXPECT_EQ(gap.at("count"), 45);
  const WallTime began = WallTime{} + 1ms * gap.at("first_due_ms").as_int64();
  const auto state_at = [&](WallTime time) {
    return played(site, time, "overview").at_pointer("/picture/health/stations/0/verdict");
  };
  EXPECT_EQ(state_at(began), "silent");
  EXPECT_EQ(state_at(began + 30s), "sound");
  pass(330s);  // The node's memory of that time has gone, and the stored condition is left.
  EXPECT_EQ(state_at(began), "silent");
  EXPECT_EQ(state_at(began + 30s), "usable");
}

TEST_F(ConsoleTest, APauseDoesNotMakeANodeSeemToRememberLittle) {
  for (int second = 0; second <= 1000; ++second) {
    publish();
  }
  tick = {tick.number + 320, tick.time + 8s};
  publish();
  EXPECT_EQ(document("/api/overview").at_pointer("/picture/seen_ms"), 1'000'000);
}

TEST_F(ConsoleTest, TheOtherCentreCanTakeOverOnlyOnRecentWordThatItIsNotUnfit) {
  const auto says = [&](std::string_view line) {
    return body("/metrics").find(fmt::format("\n{}\n", line)) != std::string::npos;
  };
  publish();
  feed::CentreSample other{cluster::Welcome{.network = sites->network()}, {{.verdict = verdict}}};
  picture.on_other_centre(other, now);
  EXPECT_TRUE(says("wam_other_centre_could_take_over 1"));
  EXPECT_TRUE(says("wam_centres_differ{in=\"description\"} 0"));
  EXPECT_TRUE(says("wam_centres_differ{in=\"release\"} 1"));
  now = now + 11s;
  EXPECT_TRUE(says("wam_other_centre_could_take_over 0"));
  other.ticks.push_back({.verdict = engine::Verdict{engine::Fitness::kUnfit}});
  picture.on_other_centre(other, now);
  EXPECT_TRUE(says("wam_other_centre_could_take_over 0"));
}

TEST_F(ConsoleTest, ASquawkThatWasGivenUpIsStillFound) {
  publish({report});
  report.squawk = 02451;
  publish({report});
  const auto found = document("/api/search/7700").at("aircraft").at(0);
  EXPECT_EQ(found.at("squawk"), "2451");
  EXPECT_EQ(found.at("former_squawks").at(0).at("squawk"), "7700");
}

TEST_F(ConsoleTest, ASquawkThatComesBackIsNoFormerOne) {
  publish({report});
  const auto squawk = std::exchange(report.squawk, std::nullopt);
  publish({report});
  report.squawk = squawk;
  publish({report});
  EXPECT_EQ(document("/api/aircraft/ABCDEF").at("former_squawks"), boost::json::array());
}

TEST_F(ConsoleTest, ACallsignThatWasWithdrawnIsStillFound) {
  report.callsign = "SWR12";
  publish({report});
  report.callsign.clear();
  publish({report});
  publish({report});
  EXPECT_EQ(document("/api/search/swr1").at("total"), 1);
}

TEST_F(ConsoleTest, AnotherNetworkOfTheSameRevisionHasAnotherKey) {
  publish();
  const auto key = document("/api/network").at("key");
  EXPECT_EQ(document("/api/overview").at_pointer("/picture/health/network_key"), key);
  sites = std::make_shared<engine::Sites>(
      std::make_shared<Network>(Network{.stations = {{7, "a", {36, -5, 0}}}}));
  publish();
  EXPECT_NE(document("/api/overview").at_pointer("/picture/health/network_key"), key);
}

TEST_F(ConsoleTest, ASilentStationsLastReadingsAreNotGivenAsNew) {
  station = {
      .id = 7, .verdict = engine::StationVerdict::kSilent, .link_delay = 40ms, .residual_ns = 20};
  publish();
  const auto sample = document("/api/history/7").at(0);
  EXPECT_TRUE(sample.at("link_delay_ms").is_null());
  EXPECT_TRUE(sample.at("residual_ns").is_null());
  EXPECT_THAT(body("/metrics"), Not(HasSubstr("wam_station_link_delay")));
  EXPECT_THAT(body("/metrics"), Not(HasSubstr("wam_station_residual")));
}

TEST_F(ConsoleTest, ReadinessIsApartFromTheVerdict) {
  cluster::NodeStatus status = picture.status();
  status.service = {{engine::Fitness::kUnfit, {}, {{engine::Cause::kMostlyBlind}}}, {"blind"}};
  status.certificates = {{"node", "n1", "1a", status.tick_time + 75s}};
  picture.on_status(status, now);
  EXPECT_EQ(get("/ready").status, 200U);
  for (const char* line : {"wam_verdict 2\n", "wam_serving 0\n", R"({cause="mostly_blind"} 2)",
                           R"(wam_certificate_lasts_seconds{role="node",holder="n1"} 75)"}) {
    EXPECT_THAT(body("/metrics"), HasSubstr(line));
  }
}

TEST_F(ConsoleTest, EmergenciesAndFalseAdsbComeFirst) {
  engine::Report liar = report;
  liar.target.id = 1;
  liar.squawk = 01000;
  engine::Report ordinary = liar;
  ordinary.target.id = 2;
  liar.adsb = engine::AdsbVerdict::kFalse;
  publish({ordinary, liar, report});

  const auto found = document("/api/search/").at("aircraft").as_array();
  ASSERT_EQ(found.size(), 2U);
  EXPECT_EQ(found[0].at("condition"), "emergency");
  EXPECT_EQ(found[1].at("condition"), "false_adsb");
}

TEST_F(ConsoleTest, OnlySoundAdsbMeasuresAccuracy) {
  report.adsb = engine::AdsbVerdict::kSound;
  report.adsb_distance_dm = 250;
  engine::Report liar = report;
  liar.adsb = engine::AdsbVerdict::kFalse;
  publish({report, liar});

  EXPECT_THAT(body("/metrics"), HasSubstr("wam_adsb_distance_meters_sum 25\n"));
}

TEST_F(ConsoleTest, ModeAcGapCountsAsMissedUnlessThisNodeDidNotSeeIt) {
  report.target.kind = engine::TargetKind::kModeAc;
  publish({report});
  tick = {tick.number + 800, tick.time + 20s};
  for (int second = 0; second < 12; ++second) {
    publish();
  }
  EXPECT_TRUE(picture.totals().missed.empty());
  publish();
  EXPECT_THAT(picture.totals().missed, testing::ElementsAre(Pair(std::nullopt, 1U)));
}

TEST_F(ConsoleTest, StationNamesStayTextAndStaleStationsAreLeftOut) {
  publish();
  EXPECT_EQ(document("/api/network").at("stations").at(0).at("name"), "a \"b\"\n\\");
  EXPECT_THAT(body("/metrics"), HasSubstr(R"(usable{station="7",name="a \"b\"\n\\"} 1)"));
  now = now + Picture::kStaleAfter;
  EXPECT_THAT(body("/metrics"), Not(HasSubstr("wam_station")));
}

TEST_F(ConsoleTest, HealthAndReadinessFollowTheNode) {
  EXPECT_EQ(get("/ready").status, 200U);
  tell_status(cluster::NodeState::kCatchingUp);
  EXPECT_EQ(get("/ready").status, 503U);
  EXPECT_EQ(get("/health").status, 200U);
  now = now + 5s;
  EXPECT_EQ(get("/health").status, 503U);
  EXPECT_THAT(body("/metrics"), Not(HasSubstr("wam_survives_one_failure")));
}

TEST_F(ConsoleTest, NodeThatDoesNotPublishStillNamesTheOtherConsoles) {
  const auto overview = document("/api/overview");
  EXPECT_TRUE(overview.at("picture").is_null());
  EXPECT_EQ(overview.at("consoles").at(1), "http://127.0.0.1:7407");
  EXPECT_EQ(get("/api/network").status, 503U);
}

TEST_F(ConsoleTest, AnswersOnlyReadsOfItsOwnThingsUnderALoopbackName) {
  publish();
  for (const char* host : {"localhost", "127.0.0.1:9000", "[::1]:7403"}) {
    EXPECT_EQ(site.answer({.path = "/", .host = host}, now).status, 200U) << host;
  }
  for (const char* host : {"", "[", "example.test:7403", "127.0.0.1.example.test", "localhost.x"}) {
    EXPECT_EQ(site.answer({.path = "/", .host = host}, now).status, 421U) << host;
  }
  EXPECT_EQ(site.answer({"POST", "/api/overview", "localhost"}, now).status, 405U);
  for (const char* path : {"", "/../index.html", "/api/", "/api/history/x", "/api/coverage/7"}) {
    EXPECT_EQ(get(path).status, 404U) << path;
  }
}

TEST_F(ConsoleTest, OnlyTheClustersOwnPagesMayReadIt) {
  const auto headers_for = [&](std::string_view origin) {
    return site.answer({"GET", "/api/overview", "localhost", origin}, now).headers;
  };
  const auto allows = Contains(Key("Access-Control-Allow-Origin"));
  EXPECT_THAT(headers_for("http://localhost:7407"), allows);
  EXPECT_THAT(headers_for("http://localhost:8000"), Not(allows));
  EXPECT_THAT(headers_for("http://example.test:7407"), Not(allows));
  EXPECT_THAT(get("/").headers,
              Contains(Pair("Content-Security-Policy", HasSubstr("script-src 'self';"))));
}

TEST(Access, LeavesLoopbackOnlyWithTlsAndAStrongLogin) {
  const ScratchFolder folder;
  const Options options{"certificate", "key", folder.path() / "logins"};
  const recording::Member far{1, "n1", "192.0.2.1", 7400};
  EXPECT_EQ(Access().listen_host(far, "0.0.0.0"), "127.0.0.1");
  EXPECT_THROW(Access{options}, Error);
  std::ofstream(options.logins) << "a:0123456789abcdef\n";
  EXPECT_THROW(Access{options}, Error);
  std::ofstream(options.logins)
      << "# Night shift\r\na:$5$pepper$IuM67d8S4tzilG24SG0Np5OEMXc5smbegY3./xHhqSB\r\n";
  EXPECT_THROW(Access({.logins = options.logins}), Error);

  Access access(options);
  EXPECT_EQ(access.listen_host(far, ""), far.host);
  EXPECT_EQ(access.origin_of(far), "https://192.0.2.1:7403");
  EXPECT_FALSE(access.refusal_of({.authorization = "Basic YTowMTIzNDU2Nzg5YWJjZGVm"}, {}));
  EXPECT_EQ(
      access.refusal_of({.authorization = "Basic YTowMTIzNDU2Nzg5YWJjZGVn"}, {}).value().status,
      401U);
  EXPECT_EQ(access.refusal_of({}, {}).value().status, 401U);
}

}  // namespace
}  // namespace wam::console
