#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

constexpr Duration kLength = 14s;

// No lane can group these aircraft: only three stations read their codes as they were sent.
class GarbledCrowd : public testing::Test {
 protected:
  void send_garbled(Duration replies_end, Duration clutter_ends) {
    interrogate(sky, aircraft, 100ms, replies_end);
    for (Reception& reception : sky.receptions) {
      if (reception.station > 3) {
        const auto gained = static_cast<Code>(reception.station - 3);  // No altitude has D pulses.
        reception.frame = mode_ac_frame(mode_ac_code(reception.frame) | gained);
      }
    }
    add_clutter(sky, clutter_ends);
  }

  std::vector<OldAircraft> aircraft{straight({-10, 4, 3048}, {0.12, 0, 0}),
                                    straight({-9.6, 5.2, 3048}, {0.1, 0, 0}),
                                    straight({-11, 3, 1524}, {0.09, 0.01, 0}, 01200)};
  Sky sky;
};

TEST_F(GarbledCrowd, AircraftThatNoLaneCanGroupAreFoundByTimingAlone) {
  send_garbled(kLength, kLength);
  const auto targets = publish(sky, kLength).by_target();
  ASSERT_THAT(targets, SizeIs(aircraft.size()));
  for (const OldAircraft& one : aircraft) {
    const auto is_true = [&](const Report& report) {
      return error_m(report, one.flight) < 30 &&
             report.squawk.value_or(one.squawk(0)) == one.squawk(0);
    };
    const auto follows = [&](const auto& target) {
      const std::vector<Report>& reports = target.second;
      return reports.size() >= 7 && std::ranges::all_of(reports, is_true) &&
             std::ranges::count(reports, one.squawk(0), &Report::squawk) > 0;
    };
    EXPECT_EQ(std::ranges::count_if(targets, follows), 1);
  }
}

// 11,000 ft is 11,100 ft less a pulse, which a neighbour adds. Lower codes are garbled beyond
// reading.
TEST_F(GarbledCrowd, AnAltitudeDoesNotLagADescentThatGarblingHides) {
  const Code level = gillham_code(11'100).value();
  for (const double descent_from_s : {8.0, 8.5, 9.0}) {
    OldAircraft one;
    one.flight.path = [=](double s) {
      return Eigen::Vector3d{-10 + 0.1 * s, 4, 3383 - 9 * std::max(0.0, s - descent_from_s)};
    };
    Sky crowded;
    crowded.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    interrogate(crowded, {&one, 1}, 100ms, 20s);
    for (Reception& heard : crowded.receptions) {
      const Code sent = mode_ac_code(heard.frame);
      if (sent != 07000 && sent != level) {
        const auto gained = static_cast<Code>(heard.station % 7 + 1);
        heard.frame = mode_ac_frame(holds(level, sent) ? level | gained : 07770 | gained);
      }
    }
    add_clutter(crowded, 20s);
    const std::vector<Report> reports = publish(crowded, 20s).reports;
    EXPECT_GE(std::ranges::count(reports, 11'100, &Report::pressure_alt_ft), 5);
    EXPECT_GT(reports.back().time, kStart + 18s);
    for (const Report& report : reports) {
      const double true_ft = vertical_at(one.flight.at(report.time)).height_m / kMetresPerFoot;
      EXPECT_NEAR(report.pressure_alt_ft.value_or(std::lround(true_ft)), true_ft, 200);
    }
  }
}

// Most stations read a pulse that a neighbour adds. The one that does not is no stray.
TEST_F(GarbledCrowd, ASquawkIsNullWhileAStationReadsItWithAPulseLess) {
  interrogate(sky, std::array{straight({-10, 4, 3048}, {0.12, 0, 0}, 03753)}, 100ms, kLength);
  for (Reception& heard : sky.receptions) {
    if (mode_ac_code(heard.frame) == 03753 && heard.station > 1) {
      heard.frame = mode_ac_frame(heard.station <= 5 ? 03773 : 03777);
    }
  }
  add_clutter(sky, kLength);
  const std::vector<Report> reports = publish(sky, kLength).reports;
  EXPECT_GE(reports.size(), 7U);
  EXPECT_EQ(std::ranges::count(reports, 03773, &Report::squawk), 0);
}

// In a stack the neighbours garble every reply, however quiet the channel is.
TEST_F(GarbledCrowd, SoItStaysLongAfterAPartOfItCameOnce) {
  interrogate(sky, std::array{straight({-10, 4, 3048}, {0.12, 0, 0}, 00744)}, 100ms, 45s);
  for (Reception& heard : sky.receptions) {
    const bool is_spared =
        heard.station == 1 && heard.delivered > kStart + 3s && heard.delivered < kStart + 5s;
    if (mode_ac_code(heard.frame) == 00744 && !is_spared) {
      heard.frame = mode_ac_frame(heard.station <= 4 ? 03765 : 07775);
    } else if (heard.station > 4 && heard.delivered > kStart + 2s) {
      heard.frame = mode_ac_frame(mode_ac_code(heard.frame) | 3);
    }
  }
  const std::vector<Report> reports = publish(sky, 45s).reports;
  EXPECT_GE(reports.size(), 30U);
  EXPECT_EQ(std::ranges::count(reports, 03765, &Report::squawk), 0);
}

TEST_F(GarbledCrowd, TracksOfAircraftThatFallSilentDoNotLiveOnClutter) {
  send_garbled(9s, 22s);
  const Published published = publish(sky, 22s);
  ASSERT_THAT(published.by_target(), SizeIs(aircraft.size()));
  EXPECT_LT(published.reports.back().time, kStart + 9s);
}

TEST_F(GarbledCrowd, ClutterAloneYieldsNothing) {
  add_clutter(sky, kLength);
  EXPECT_THAT(publish(sky, kLength).reports, IsEmpty());
}

TEST_F(GarbledCrowd, AircraftAreKeptWhenTheLinksSlowDownByMoreThanATick) {
  send_garbled(kLength, kLength);
  sky.adjust = [](Context::Parts& parts) {
    parts.prompt_delay += parts.tick.time > kStart + 9s ? 200ms : 0ms;
  };
  const auto targets = publish(sky, kLength).by_target();
  ASSERT_THAT(targets, SizeIs(aircraft.size()));
  for (const auto& [target, reports] : targets) {
    EXPECT_GT(reports.back().time, kStart + kLength - 2s);
  }
}

TEST_F(GarbledCrowd, ASearchReportsNoReplyThatIsFarOlderThanUsual) {
  const WallTime stall = kStart + 9s;
  sky.link = [=](StationId, WallTime sent) {
    return sent > stall && sent < stall + 700ms ? 330ms : 30ms;
  };
  send_garbled(kLength, kLength);
  const std::vector<Report> reports = publish(sky, kLength).reports;
  ASSERT_THAT(reports, Not(IsEmpty()));
  EXPECT_LT(reports.front().time, stall);
  EXPECT_GT(reports.back().time, stall + 1s);
  for (const Report& report : reports) {
    EXPECT_LE(report.published - report.time, 300ms);
  }
}

TEST_F(GarbledCrowd, AircraftAreKeptWhenTheirLinksStayLaterThanTheNetworks) {
  sky.link = [](StationId, WallTime sent) { return sent > kStart + 7s ? 330ms : 30ms; };
  send_garbled(kLength, kLength);
  const auto targets = publish(sky, kLength).by_target();
  ASSERT_THAT(targets, SizeIs(aircraft.size()));
  for (const auto& [target, reports] : targets) {
    EXPECT_GT(reports.back().time, kStart + kLength - 2s);
  }
}

TEST_F(GarbledCrowd, SavingAndLoadingChangesNothing) {
  send_garbled(8s, 8s);
  const Published straight_through = publish(sky, 8s);
  ASSERT_THAT(straight_through.by_target(), SizeIs(aircraft.size()));
  const Published reloaded =
      publish(sky, 8s, [](const Tick& tick, Lane&, AllTiles& tiles, Publisher& publisher) {
        if (tick.number % 3 == 0) {
          tiles.save_and_load();
          publisher = Publisher::load(publisher.save()).value();
        }
      });
  EXPECT_EQ(reloaded.reports, straight_through.reports);
}

}  // namespace
}  // namespace wam::engine::test_flights
