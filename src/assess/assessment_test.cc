// Simulated runs are recorded, assessed without their truth, and scored with it.
#include "assess/assessment.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <tbb/task_arena.h>
#include <boost/json.hpp>

#include "assess/figures.h"
#include "assess/page.h"
#include "assess/sections.h"
#include "assess/test_recording.h"
#include "base/scratch_folder.h"
#include "feed/report_json.h"
#include "recording/memory_file_system.h"
#include "sim/run_files.h"
#include "sim/scoring/score.h"

namespace wam::assess {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kSky = R"(
[network]
area_km2 = 20000
stations = 14
airports = 2
[faults_per_minute]
link_stall = 10
backhaul_stall = 0
dropout = 0
clock_step = 0
reboot = 0
[traffic]
aircraft = 30
mode_ac_share = 0.2
)";

constexpr std::string_view kWideSky = R"(
[network]
area_km2 = 150000
stations = 50
airports = 3
[traffic]
aircraft = 200
mode_ac_share = 0
)";

double number(const json::value& figures, std::string_view pointer) {
  return figures.at_pointer(pointer).to_number<double>();
}

class Assess : public testing::Test {
 protected:
  void fly(int seconds, const std::string& more = "", std::string_view sky = kSky) {
    const sim::World world(sim::parse_scenario(std::string(sky) + more, "test"), 1, seconds);
    start = {world.default_start_ns()};
    network = world.network();
    sim::RunFiles files(folder.path(), world, start, sim::RunFiles::Contents::kEverything);
    sim::Simulation simulation(world, start, seconds);
    for (sim::Slice slice; simulation.next(slice);) {
      files.append(slice);
    }
    truth = sim::read_truth(folder.path(), network);
  }

  // `keep` may change a report, or drop it. Returns the scorer's delivered share.
  double record(
      const Mishaps& mishaps = {},
      const std::function<bool(engine::Report&)>& keep = [](auto&) { return true; }) {
    recording::Recording recording(disk, "n1");
    sim::Feed feed(network);
    const auto publish = [&](engine::Publication& publication) {
      for (engine::Report& report : std::exchange(publication.reports, {})) {
        if (keep(report)) {
          std::string line;
          feed::append_json(publication.reports.emplace_back(report), line);
          feed.add(line);
        }
      }
    };
    TestRecorder(recording, network, mishaps).record(folder.path() / "receptions.csv", publish);
    const sim::Score score = sim::score(truth, feed, sim::Airspace(network.airports, {}));
    return 100 * score.classes[sim::kOverall].five_stations.total().value().value_or(0);
  }

  json::value figures(const Request& request = {}) {
    recording::History history(disk, std::array{recording::Path("n1")}, [](const auto&) {});
    return figures_of(assess(history, request));
  }

  [[nodiscard]] const sim::TrueFlight& busiest_mode_s() const {
    return *std::ranges::max_element(truth.flights(), {}, [](const sim::TrueFlight& flight) {
      return flight.address ? flight.samples.size() : 0;
    });
  }

  ScratchFolder folder;
  recording::MemoryFileSystem disk;
  WallTime start;
  Network network;
  sim::Truth truth;
};

TEST_F(Assess, ItAgreesWithTheScorerOverSeveralWindowsOnAnyNumberOfThreads) {
  fly(130);
  const double scored = record({}, [](const engine::Report& one) { return one.seq % 37 != 0; });
  const json::value found = figures();
  ASSERT_LT(scored, 99);
  EXPECT_NEAR(number(found, "/delivered_pct"), scored, 0.5);
  EXPECT_EQ(tbb::task_arena(1).execute([&] { return figures(); }), found);
}

TEST_F(Assess, AlsoWhereModeAcTracksBeginLateAndEndEarly) {
  fly(60);
  const double scored = record({}, [&](const engine::Report& one) {
    return one.target.kind == engine::TargetKind::kModeS ||
           sim::Span{start + 22s, start + 48s}.holds(one.time);
  });
  ASSERT_LT(scored, 96);
  EXPECT_NEAR(number(figures(), "/delivered_pct"), scored, (100 - scored) / 4);
}

TEST_F(Assess, StampsThatAreSecondsSlowAreNotTakenForLateLinks) {
  fly(30);
  const double scored = record({.alter = [](Reception& one) { one.arrival = one.arrival - 18s; }});
  ASSERT_GT(scored, 90);
  const json::value found = figures();
  EXPECT_GT(number(found, "/due_intervals"), 100);
  EXPECT_LT(number(found, "/volumes/0/measures/false_altitude_pct/value"), 0.1);
}

TEST_F(Assess, StampsOfSomeStationsThatAreASecondSlowAreNotTakenForLateLinks) {
  fly(30);
  const StationId last_slow = network.stations.at(4).id;
  record({.alter = [&](Reception& one) {
    one.arrival = one.arrival - (one.station <= last_slow ? 1200ms : 0ms);
  }});
  const json::value found = figures();
  for (const json::value& station : found.at("stations").as_array()) {
    EXPECT_LT(number(station, "/late_receptions"), 0.1 * number(station, "/receptions"));
  }
}

class AssessTwins : public Assess, public testing::WithParamInterface<std::uint8_t> {};

TEST_P(AssessTwins, OneThatIsLostWhileTheOtherIsReportedHasMisses) {
  fly(50, "shared_address_aircraft = 2\n");
  std::optional<Address> shared;
  record({}, [&](const engine::Report& one) {
    shared = one.target.twin > 0 ? one.target.id : shared;
    return one.target.id != shared || one.target.twin != GetParam() || one.time < start + 20s;
  });
  const std::string found = json::serialize(figures().at("volumes"));
  const auto name = [&](std::uint8_t twin) {
    return '"' + feed::target_name({.id = shared.value(), .twin = twin}) + '"';
  };
  EXPECT_THAT(found, HasSubstr(name(GetParam())));
  EXPECT_THAT(found, Not(HasSubstr(name(1 - GetParam()))));
}

INSTANTIATE_TEST_SUITE_P(Either, AssessTwins, testing::Values(0, 1));

TEST_F(Assess, RepliesOfASecondAircraftOnAnAddressAreNoMissesOfTheFirst) {
  fly(30);
  const Address address = busiest_mode_s().address.value();
  record({}, [&](engine::Report& one) {
    one.target.twin = one.target.id == address && one.time > start + 12s ? 1 : 0;
    return true;
  });
  const json::value found = figures();
  for (const json::value& volume : found.at("volumes").as_array()) {
    EXPECT_THAT(json::serialize(volume.at("missed_updates")),
                Not(HasSubstr(feed::target_name({.id = address}))));
  }
}

TEST_F(Assess, UpdatesAreNotWithinWhileTheVerdictKnewOfAircraftWithNoTrack) {
  fly(40);
  record({.amend = [](engine::Publication& publication) {
    std::erase_if(publication.reports, [](const engine::Report& one) {
      return one.target.kind == engine::TargetKind::kModeAc;
    });
    if (publication.verdict) {
      publication.verdict->reasons.push_back({engine::Cause::kAircraftUnreported, {}, 6, 30});
    }
  }});
  const json::value found = figures();
  for (const char* measure : {"update_pct", "targets_under_update_limit"}) {
    EXPECT_EQ(found.at_pointer("/volumes/0/measures").at(measure).at("result"), "not_shown");
  }
}

TEST_F(Assess, NorWhileTheVerdictKnewOfRepliesThatFitNoPlace) {
  fly(40);
  record({.amend = [](engine::Publication& publication) {
    if (publication.verdict) {
      publication.verdict->reasons.push_back({engine::Cause::kStationMisstamps, {}, 6, 6});
    }
  }});
  EXPECT_EQ(figures().at_pointer("/volumes/0/measures/update_pct/result"), "not_shown");
}

using KnownBug = Assess;

TEST_F(KnownBug, ModeAcAircraftThatHadNoTrackAreMissingFromAnAssessment) {
  fly(40);
  const double scored = record(
      {}, [](const engine::Report& one) { return one.target.kind == engine::TargetKind::kModeS; });
  const json::value found = figures();
  ASSERT_LT(scored, 96);
  ASSERT_THAT(tables_of(found), testing::ContainsRegex("Mode A/C that had a track, % +-"));
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(number(found, "/delivered_pct"), scored, 0.5), "scored");
}

// journal/bugs/assessment-misses-untracked-aircraft.md
TEST_F(KnownBug, AnAssessmentPassesUpdatesThatAnUntrackedAircraftSpoils) {
  fly(60);
  std::optional<engine::Target> hidden;  // As a wingman is, with no word in the verdict.
  const double scored = record({}, [&](const engine::Report& one) {
    if (!hidden && one.target.kind == engine::TargetKind::kModeAc) {
      hidden = one.target;
    }
    return one.target != hidden;
  });
  ASSERT_LT(scored, 96);
  const json::value result = figures().at_pointer("/volumes/0/measures/update_pct/result");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(result, "within"), "result");
}

TEST_F(Assess, AlsoWhereClocksAreFreeCounters) {
  fly(50, "[clocks]\ncounter_share = 1\n");
  const double scored = record({}, [](const engine::Report& one) { return one.seq % 37 != 0; });
  const json::value found = figures();
  EXPECT_NEAR(number(found, "/delivered_pct"), scored, 0.5);
  EXPECT_GT(number(found, "/delivered_mode_ac_pct"), 90);
  EXPECT_LT(number(found, "/volumes/0/measures/rms_error_m/value"), 60);
}

TEST_F(Assess, FreeCountersRefuteNoSoundAdsb) {
  fly(110, "false_adsb_share = 0\n[clocks]\ncounter_share = 1\n");
  record();
  const json::value found = figures();
  EXPECT_GT(number(found, "/volumes/0/reports_against_adsb"), 100);
  EXPECT_EQ(number(found, "/volumes/0/reports_with_refuted_adsb"), 0);
}

TEST_F(Assess, AnOutageIsListedAndItsBacklogShowsWhatWasMissed) {
  fly(60);
  const double scored = record({{start + 25s, start + 33s}, start + 50s});
  const json::value found = figures({{.from = start + 10s}});
  ASSERT_LT(scored, 90);
  EXPECT_NEAR(number(found, "/delivered_pct"), scored, 0.5);
  ASSERT_EQ(found.at("outages").as_array().size(), 1U);
  EXPECT_NEAR(to_seconds(WallTime{found.at_pointer("/outages/0/from_ns").as_int64()} - start), 25,
              0.1);
  // The verdict is unfit for up to 3 s more, until the clocks are found again.
  EXPECT_THAT(text_of(found.at_pointer("/outages/0/causes")), HasSubstr("mostly_blind"));
  const double seconds = number(found, "/outages/0/seconds");
  EXPECT_NEAR(seconds, 9.5, 1.5);
  EXPECT_NEAR(number(found, "/availability_pct"), 100 - 100 * seconds / number(found, "/seconds"),
              0.01);
  EXPECT_EQ(found.at_pointer("/missed_intervals/0/reason"), "outage");

  const json::value within = figures({{start + 26s, start + 32s}});
  EXPECT_EQ(number(within, "/availability_pct"), 0);
  EXPECT_EQ(number(within, "/delivered_pct"), 0);
}

TEST_F(Assess, APeriodThatStartsDeepInAnOutageHasAllItsBacklog) {
  fly(230);
  const sim::Span heard{start + 65s, start + 90s};
  record({{start + 1s, start + 200s}, start, [&](const Reception& one) {
            return !heard.holds(one.delivered);
          }});
  const double due = number(figures({{.to = heard.to}}), "/due_intervals");
  ASSERT_GT(due, 0);
  EXPECT_NEAR(number(figures({{heard.from, heard.to}}), "/due_intervals"), due, due / 20);
}

TEST_F(Assess, AirspaceThatStaysDarkIsNotWithinItsLimits) {
  fly(70, "", kWideSky);
  const Geodetic centre = network.airports.front().position;
  const auto km_from_centre = [=](const Geodetic& place) {
    return sim::offset_m(centre, place).norm() / 1000;
  };
  std::vector<Station> stations = network.stations;
  std::ranges::sort(stations, {}, [&](const Station& one) { return km_from_centre(one.position); });
  const double far_km = km_from_centre(stations.at(34).position);
  stations.resize(18);
  record({.is_lost = [&](const Reception& one) {
    return one.delivered > start + 45s &&
           std::ranges::count(stations, one.station, &Station::id) > 0;
  }});
  const std::vector<Volume> volumes{
      {.name = "dark",
       .terminal = true,
       .lies_over = [&](const Geodetic& at) { return km_from_centre(at) < 50; }},
      {.name = "lit",
       .lies_over = [&](const Geodetic& at) { return km_from_centre(at) > far_km; }}};
  const json::value before = figures({{.to = start + 44s}, volumes});
  const json::value found = figures({.volumes = volumes});
  EXPECT_EQ(before.at_pointer("/volumes/0/measures/update_pct/result"), "within")
      << json::serialize(before.at_pointer("/volumes/0"));
  EXPECT_NE(found.at_pointer("/volumes/0/measures/update_pct/result"), "within");
  EXPECT_NEAR(number(found, "/volumes/0/dark_s"), 20, 5);
  EXPECT_EQ(number(found, "/volumes/1/dark_s"), 0);
}

TEST_F(Assess, NorIsAnyThroughALongStopThatLeftNoBacklog) {
  fly(130);
  record({{start + 35s, start + 110s}, start + 1h});
  const json::value measures = figures().at_pointer("/volumes/0/measures");
  EXPECT_NE(measures.at_pointer("/update_pct/result"), "within");
  EXPECT_NE(measures.at_pointer("/targets_under_update_limit/result"), "within");
}

TEST_F(Assess, StationsWithWrongWallClocksSpoilNoFigure) {
  fly(70);
  const double scored = record({.alter = [&](Reception& one) {
    if (one.station <= network.stations.at(3).id) {
      const Duration error = one.station == network.stations.front().id ? 2s : -20s;
      one.delivered = one.delivered + error;
      one.arrival = one.arrival + error;
    }
  }});
  const json::value found = figures();
  EXPECT_NEAR(number(found, "/delivered_pct"), scored, 0.5);
  EXPECT_LT(number(found, "/volumes/0/measures/rms_error_m/value"), 30);
  EXPECT_EQ(number(found, "/volumes/0/measures/false_pct/value"), 0);
  EXPECT_EQ(number(found, "/volumes/0/measures/false_altitude_pct/value"), 0);
}

TEST_F(Assess, TargetsOnTheGroundOrWithNoLevelAreNotInUpperAirspace) {
  fly(40, "[special_traffic]\nvehicles = 10\n");
  int on_ground = 0;
  record({}, [&](engine::Report& one) {
    on_ground += one.on_ground ? 1 : 0;
    one.pressure_alt_ft.reset();
    one.height_dm.reset();
    return true;
  });
  ASSERT_GT(on_ground, 30);
  const auto anywhere = [](const Geodetic&) { return true; };
  const json::value found =
      figures({.volumes = {{.name = "empty", .floor_ft = 70'000, .lies_over = anywhere},
                           {.name = "ground", .ceiling_ft = 10, .lies_over = anywhere}}});
  EXPECT_EQ(number(found, "/volumes/0/reports"), 0);
  EXPECT_EQ(found.at_pointer("/volumes/0/measures/update_pct/result"), "not_shown");
  EXPECT_GT(number(found, "/volumes/1/reports"), on_ground / 2);
}

TEST_F(Assess, AHoleIsFoundOnTheMapAndInItsOwnVolumeAlone) {
  fly(60);
  const Geodetic centre = busiest_mode_s().position_at(start + 35s);
  const auto is_in_hole = [=](const Geodetic& place) {
    return sim::offset_m(centre, place).norm() < 3000;
  };
  const double scored = record({}, [&](const engine::Report& one) {
    return !is_in_hole({one.lat_e6 / 1e6, one.lon_e6 / 1e6});
  });
  const auto is_far = [=](const Geodetic& place) {
    return sim::offset_m(centre, place).norm() > 6000;
  };
  const json::value found =
      figures({.volumes = {{.name = "hole", .terminal = true, .lies_over = is_in_hole},
                           {.name = "rest", .lies_over = is_far}}});
  EXPECT_NEAR(number(found, "/delivered_pct"), scored, 0.5);
  EXPECT_NEAR(number(found, "/holes/0/lat"), centre.lat_deg, 0.1);
  EXPECT_NEAR(number(found, "/holes/0/lon"), centre.lon_deg, 0.1);
  EXPECT_EQ(found.at_pointer("/holes/0/reason"), "withheld");
  EXPECT_EQ(found.at_pointer("/volumes/0/measures/update_pct/result"), "beyond");
  EXPECT_EQ(found.at_pointer("/volumes/0/measures/long_gaps_pct/result"), "beyond");
  EXPECT_EQ(found.at_pointer("/volumes/0/measures/rms_error_m/result"), "not_shown");
  EXPECT_EQ(found.at_pointer("/volumes/1/measures/update_pct/result"), "within");
}

TEST_F(Assess, OurOwnErrorsCountAndFalseAdsbDoesNot) {
  fly(80, "false_adsb_share = 0.2\n");
  std::map<engine::Target, std::uint32_t> counts;
  record({}, [&](engine::Report& one) {
    if (one.time > start + 30s && (++counts[one.target] + one.track) % 10 == 0) {
      one.lat_e6 += 30'000;
      one.squawk = one.squawk.value_or(0) ^ 1;
      one.pressure_alt_ft = one.pressure_alt_ft.value_or(0) + 500;
    }
    return true;
  });
  const json::value sound = figures({{.to = start + 30s}}).at_pointer("/volumes/0");
  const json::value spoilt = figures({{.from = start + 30s}}).at_pointer("/volumes/0");
  EXPECT_GT(number(sound, "/reports_with_refuted_adsb"), 0);
  EXPECT_LT(number(sound, "/measures/rms_error_m/value"), 60);
  for (const std::string name : {"false_pct", "false_squawk_pct", "false_altitude_pct"}) {
    EXPECT_EQ(number(sound, "/measures/" + name + "/value"), 0) << name;
    EXPECT_EQ(sound.at("measures").at(name).at("result"), "not_shown") << name;
    EXPECT_NEAR(number(spoilt, "/measures/" + name + "/value"), 10, 5) << name;
  }
}

TEST_F(Assess, AFlightLogIsTheReferenceAndShowsAnAircraftThatNobodyHeard) {
  fly(40);
  record();
  Request request{.volumes = {{.name = "all", .lies_over = [](const Geodetic&) { return true; }}}};
  const json::value plain = figures(request).at_pointer("/volumes/0");
  request.log[{.id = 0xABCDEF}] = busiest_mode_s();
  for (sim::Sample& one :
       (request.log[{.id = busiest_mode_s().address.value()}] = busiest_mode_s()).samples) {
    one.lat_e7 += 300'000;
  }
  const json::value logged = figures(request).at_pointer("/volumes/0");
  EXPECT_EQ(number(plain, "/measures/false_pct/value"), 0);
  EXPECT_GE(number(logged, "/reports_against_flight_log"), 5);
  EXPECT_EQ(logged.at_pointer("/measures/false_pct/result"), "beyond");
  EXPECT_EQ(logged.at_pointer("/missed_updates/0/first_target"), "ABCDEF");
  EXPECT_EQ(logged.at_pointer("/missed_updates/0/reason"), "not_heard");
}

TEST_F(Assess, ASilentStationIsInItsRecordAndItsNameStaysText) {
  fly(40);
  network.stations.front().name = "<script>&";
  record({.is_lost = [&](const Reception& one) {
    return one.station == network.stations.front().id && one.delivered > start + 20s;
  }});
  const json::value found = figures({{start + 10s, start + 40s}});
  EXPECT_NEAR(number(found, "/stations/0/availability_pct"), 38, 8);
  EXPECT_EQ(number(found, "/stations/0/losses"), 1);
  EXPECT_GT(number(found, "/stations/1/availability_pct"), 85);
  EXPECT_THAT(tables_of(found), HasSubstr("<script>&"));
  const std::string page = page_of(found);
  EXPECT_THAT(page, HasSubstr("&lt;script&gt;&amp;"));
  for (const char* active : {"<script", "src=", "href="}) {
    EXPECT_THAT(page, Not(HasSubstr(active)));
  }
}

TEST(Interference, AnEventIsListedOnceWithAllThatItStruck) {
  constexpr WallTime kStart{1'800'000'000'000'000'000};
  const Span period{kStart, kStart + 10s};
  ServiceLog log(period, kStart);
  engine::Interference event{.since = kStart, .kind = engine::InterferenceKind::kSpoofing};
  for (const Address second : {1, 2, 3}) {
    event.seen = kStart + 1s * second;
    event.aircraft = {0x4CA1B0 + second};
    log.add({},
            {.tick = {second, event.seen}, .verdict = engine::Verdict{.interference = {event}}});
  }
  const json::value found = figures_of({period, period, {}, {}, log, {}, Findings(0)});
  ASSERT_EQ(found.at("interference").as_array().size(), 1U);
  EXPECT_EQ(number(found, "/interference/0/seconds"), 3);
  EXPECT_THAT(page_of(found), HasSubstr("4CA1B1, 4CA1B2, 4CA1B3"));
}

TEST_F(Assess, TimeOutsideTheRecordingIsNamedAndNotJudged) {
  fly(5);
  record();
  const json::value found = figures({{start - 1h, start + 1h}});
  EXPECT_EQ(found.at("unrecorded").as_array().size(), 2U);
  EXPECT_TRUE(found.at("delivered_pct").is_null());
  EXPECT_THAT(json::serialize(found), Not(HasSubstr(R"("within")")));
  EXPECT_THAT(
      [&] {
        figures({{start + 1h, start + 2h}});
      },
      testing::ThrowsMessage<Error>(HasSubstr("is not in the recording, which runs from")));
}

}  // namespace
}  // namespace wam::assess
