// Scores hand-made feeds of one or two aircraft, where the right count is plain.
#include <gmock/gmock.h>
#include <boost/json.hpp>
#include <functional>

#include "sim/scoring/score.h"

namespace wam::sim {
namespace {

namespace json = boost::json;

constexpr int kSeconds = 60;
constexpr double kDegreesPerM = 1 / 111'319.5;  // Along the equator.

WallTime at(int second) {
  return WallTime{1'800'000'000'000'000'000} + std::chrono::seconds(second);
}

// Aircraft stand on the equator, and reply once a second.
class Scene : public testing::Test {
 protected:
  Scene() {
    network_.stations = {{.id = 1}, {.id = 2}, {.id = 3}, {.id = 4}, {.id = 5}};
    network_.beacons = {{.address = 0xF00000, .position = {0, 1, 0}}};
  }

  // `change` returns false to leave a reply out.
  void fly(const std::string& name, double east_m,
           const std::function<bool(int, Sample&)>& change = {}) {
    for (int second = 0; second < kSeconds; ++second) {
      Sample sample{.time = at(second), .pressure_alt_ft = 3000, .squawk = 07000, .heard_by = 5};
      sample.state.emplace();
      sample.set_position({0, east_m * kDegreesPerM, 900});
      if (!change || change(second, sample)) {
        truth_.add(name, std::nullopt, sample, {4, 3, 2, 1});
      }
    }
  }

  // One report a second, with `fields` over the faultless ones.
  void report(const std::string& target, double east_m, json::object fields = {}, int from = 0,
              int to = kSeconds) {
    for (int second = from; second < to; ++second) {
      const WallTime time = at(second) + std::chrono::microseconds(++seq_);
      fields["seq"] = seq_;
      fields["time_ns"] = fields["published_ns"] = time.ns;
      fields.insert({{"target", json::string(target)},
                     {"lat", 0},
                     {"lon", east_m * kDegreesPerM},
                     {"height_m", 900},
                     {"pressure_alt_ft", 3000},
                     {"squawk", "7000"},
                     {"stations", {1, 2, 3, 4}},
                     {"calibration_age_ms", 300}});
      feed_.add(json::serialize(fields));
    }
  }

  Score scored() { return score(truth_, feed_, Airspace({}, {})); }
  Tally tally() { return scored().classes[kOverall]; }

 private:
  Network network_;
  Truth truth_;
  Feed feed_{network_};
  int seq_ = 0;
};

TEST_F(Scene, AFormationWhoseTargetsAreBothNearerTheLeaderHasNoSecondTarget) {
  fly("leader", 0);
  fly("wing", 40);
  report("~1", -25);
  report("~2", 15);
  EXPECT_EQ(tally().second_targets.part, 0U);
  EXPECT_NEAR(*tally().horizontal_m.quantile(1), 25, 0.1);
}

TEST_F(Scene, AThirdTargetOnAPairIsASecondTarget) {
  fly("leader", 0);
  fly("wing", 40);
  report("~1", 0);
  report("~2", 40);
  report("~3", 20, {}, 20, 27);
  EXPECT_EQ(tally().second_targets.part, 7U);
  EXPECT_EQ(tally().second_targets_running, 6U);
}

TEST_F(Scene, AnUnreportedNeighbourDoesNotHideASecondTarget) {
  fly("reported", 0);
  fly("missed", 150);
  report("~1", 0);
  report("~2", 10, {}, 20, 27);
  EXPECT_EQ(tally().second_targets.part, 7U);
}

TEST_F(Scene, ATransponderThatWasOffMayComeBackUnderANewIdButNotBeReportedMeanwhile) {
  fly("a", 0, [](int second, Sample&) { return second < 20 || second >= 40; });
  report("~1", 0, {}, 0, 25);
  report("~2", 0, {}, 40);
  EXPECT_EQ(tally().id_changes, 0U);
  EXPECT_EQ(tally().of_no_aircraft.part, 5U);
}

TEST_F(Scene, AFalseAltitudeThatWasSentIsToldFromOneThatWasNot) {
  fly("a", 0, [](int, Sample& sample) {
    sample.set_false_alt_ft(60'000);
    return true;
  });
  report("~1", 0, {{"pressure_alt_ft", 60'000}}, 10, 20);
  report("~1", 0, {{"pressure_alt_ft", 9000}}, 20, 23);
  report("~1", 0, {}, 23);
  EXPECT_EQ(tally().repeated_altitudes.part, 10U);
  EXPECT_EQ(tally().wrong_altitudes.part, 3U);
}

TEST_F(Scene, HeightBoundsAndListedStationsAreChecked) {
  fly("a", 0);
  report("~1", 0, {{"height_m", 950}, {"error_height_m", 60}}, 10, 50);
  report("~1", 0, {{"height_m", 950}, {"error_height_m", 40}, {"stations", {1, 2, 3, 5}}}, 50);
  EXPECT_EQ(tally().in_height_bound.value(), 0.8);
  EXPECT_EQ(tally().deaf_stations.value(), 0.2);
}

TEST_F(Scene, EmergencyIdentAndAWithdrawnCallsignAreDueAfterAWhile) {
  fly("a", 0, [](int second, Sample& sample) {
    if (second >= 25) {
      sample.squawk = 07700;
      sample.state = {.ident = true, .no_callsign = true};
    }
    return true;
  });
  report("~1", 0, {{"ident", true}}, 10, 12);
  report("~1", 0, {{"callsign", "OLD"}}, 12, 45);
  report("~1", 0, {{"ident", true}, {"squawk", "7700"}}, 45);
  EXPECT_EQ(tally().emergencies_shown.value(), 0.5);
  EXPECT_EQ(tally().idents_shown.value(), 0.5);
  EXPECT_EQ(tally().withdrawn_callsigns.value(), 0.25);
  EXPECT_EQ(tally().wrong_flags.part, 2U);
}

TEST_F(Scene, AModeAcTrackOnABeaconBreaksItsPromise) {
  fly("passing", 1 / kDegreesPerM + 600);
  report("~1", 1 / kDegreesPerM + 50, {}, 20, 22);
  EXPECT_EQ(scored().breaches.by_promise[Promise::kNoBeacons].count, 2U);
}

}  // namespace
}  // namespace wam::sim
