// Flies each kind of special traffic and each quirk by itself, and looks at what was sent.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <map>
#include <set>

#include "radio/frame_text.h"
#include "sim/simulation.h"
#include "sim/traffic/frames.h"
#include "sim/traffic/routes.h"

namespace wam::sim {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Gt;
using testing::Lt;

struct Day {
  Day(int aircraft, const std::string& settings, double seconds = 60)
      : world(parse_scenario(
                  fmt::format("network = {{area_km2 = 30_000, stations = 20, airports = 2}}\n"
                              "traffic.aircraft = {}\n{}",
                              aircraft, settings),
                  "test"),
              3, seconds) {
    Simulation simulation(world, WallTime{world.default_start_ns()}, seconds);
    for (Slice slice; simulation.next(slice);) {
      std::ranges::move(slice.receptions, std::back_inserter(receptions));
      std::ranges::move(slice.replies, std::back_inserter(replies));
    }
  }

  template <class Test>
  [[nodiscard]] double share(Test test) const {
    return static_cast<double>(std::ranges::count_if(replies, test)) /
           static_cast<double>(replies.size());
  }

  // Calls `visit` with each reply and every other aircraft's latest, if that is under `age_s` old.
  template <class Visit>
  void for_pairs(double age_s, Visit visit) const {
    std::map<std::uint32_t, const Reply*> latest;
    for (const Reply& reply : replies) {
      latest[reply.aircraft] = &reply;
      for (const auto& [aircraft, other] : latest) {
        if (aircraft != reply.aircraft && reply.sent_s - other->sent_s < age_s) {
          visit(reply, *other, (reply.place.point - other->place.point).norm());
        }
      }
    }
  }

  World world;
  std::vector<Reception> receptions;
  std::vector<Reply> replies;
};

int format_of(const Reply& reply) {
  return reply.frame.is_mode_ac() ? -1 : reply.frame.bytes[0] >> 3;
}

int adsb_type(const Reply& reply) {
  return format_of(reply) == 17 || format_of(reply) == 18 ? reply.frame.bytes[4] >> 3 : -1;
}

int losses_of_separation(const std::string& settings) {
  int losses = 0;
  const Day day(200, "traffic.mode_ac_share = 0\n" + settings, 20);
  // Only airliners fly above 30,000 ft.
  day.for_pairs(0.3, [&](const Reply& a, const Reply& b, double apart_m) {
    const bool level = std::abs(a.pressure_alt_ft - b.pressure_alt_ft) < 900;
    losses += a.pressure_alt_ft > 30'000 && level && apart_m < 3 * 1852 ? 1 : 0;
  });
  return losses;
}

TEST(Separation, ControlledFlightsKeepThreeMilesOrAThousandFeet) {
  EXPECT_GT(losses_of_separation(""), 0);
  EXPECT_EQ(losses_of_separation("traffic.separated_share = 1"), 0);
}

TEST(SpecialTraffic, AStackAnswersTheSamePulsesFromDifferentLevels) {
  int together = 0;
  Day(4, "special_traffic.stacked = 4\nradio.classic_radar_share = 1")
      .for_pairs(20e-6, [&](const Reply& a, const Reply& b, double apart_m) {
        EXPECT_GT(std::abs(a.pressure_alt_ft - b.pressure_alt_ft), 950);
        EXPECT_LT(apart_m, 1500);
        ++together;
      });
  EXPECT_GT(together, 300);
}

TEST(SpecialTraffic, GlidersCircleOneThermalOnOneCode) {
  const Day day(30, "special_traffic.gliders = 30", 20);
  EXPECT_EQ(day.share([](const Reply& r) { return r.squawk == 07000 && !r.address; }), 1);
  double widest_m = 0;
  day.for_pairs(1, [&](auto&, auto&, double apart_m) { widest_m = std::max(widest_m, apart_m); });
  EXPECT_THAT(widest_m, AllOf(Gt(200), Lt(500)));
}

TEST(SpecialTraffic, AFormationStaysTogether) {
  std::vector<double> gaps_m;
  Day(2, "special_traffic.in_formation = 2\nradio.classic_radar_share = 1", 200)
      .for_pairs(0.001, [&](auto&, auto&, double apart_m) { gaps_m.push_back(apart_m); });
  ASSERT_GT(gaps_m.size(), 100U);
  EXPECT_THAT(gaps_m, Each(AllOf(Gt(15), Lt(600))));
}

TEST(SpecialTraffic, SlowTrafficHaltsMovesOnAndStaysAboveTheGround) {
  for (const std::string kind : {"hovering", "taxiing", "in_circuits"}) {
    const Day day(1, fmt::format("special_traffic.{} = 1", kind), 400);
    std::vector<double> speeds;
    const Reply* before = &day.replies.front();
    for (const Reply& reply : day.replies) {
      ASSERT_GT(reply.place.geodetic.height_m, day.world.map.ground_m(reply.place.point) - 10)
          << kind;
      if (reply.sent_s > before->sent_s + 3) {
        const double moved_m = (reply.place.point - before->place.point).norm();
        speeds.push_back(
            reply.aircraft == before->aircraft ? moved_m / (reply.sent_s - before->sent_s) : 2);
        before = &reply;
      }
    }
    EXPECT_THAT(std::ranges::max(speeds), AllOf(Gt(5), Lt(50))) << kind;
    EXPECT_EQ(std::ranges::min(speeds) < 2, kind != "in_circuits") << kind;
  }
}

TEST(SpecialTraffic, ASiteMonitorSends7777AndSixtyThousandFeetFromTheGround) {
  std::set<Frame> frames;
  for (const Reply& reply : Day(1, "special_traffic.site_monitors = 1").replies) {
    frames.insert(reply.frame);
    ASSERT_LT(reply.pressure_alt_ft, 4000);
    ASSERT_EQ(reply.false_alt_ft, 60'000);
  }
  EXPECT_THAT(frames, ElementsAre(mode_c_reply(60'000), mode_ac_frame(07777)));
}

TEST(SpecialTraffic, VehiclesBalloonsAndFarTrafficAreWhereTheyBelong) {
  EXPECT_EQ(Day(4, "special_traffic.vehicles = 4", 10).share([](const Reply& r) {
    return format_of(r) == 18 && (adsb_type(r) == 2 || adsb_type(r) == 7) && r.state.on_ground;
  }),
            1);
  EXPECT_GT(Day(12, "special_traffic.balloons = 12", 10).share([](const Reply& r) {
    return r.pressure_alt_ft > 90'000 && r.heard_by >= 4;
  }),
            0.2);
  const Day far(8, "special_traffic.far_away = 8", 10);
  EXPECT_EQ(far.share([&](const Reply& r) {
    return (far.world.map.clamp(r.place.point) - r.place.point).norm() > 29'000;
  }),
            1);
  EXPECT_GT(far.share([](const Reply& r) { return r.heard_by >= 4; }), 0.3);
}

Day with_quirk(const std::string& quirk) {
  return {10, fmt::format("traffic.mode_ac_share = 0\ntransponders.{} = 1", quirk)};
}

TEST(Quirks, ChangeHowOftenATransponderReplies) {
  const std::size_t usual = with_quirk("ident").replies.size();
  EXPECT_LT(with_quirk("switched_off").replies.size(), usual * 4 / 5);
  EXPECT_GT(with_quirk("over_interrogated").replies.size(), usual * 10);
}

TEST(Quirks, AnAdsbEmergencyIsInNoOtherFrame) {
  const Day day = with_quirk("adsb_emergency");
  EXPECT_GT(day.share([](const Reply& r) { return is_emergency(r.squawk) && adsb_type(r) == 28; }),
            0.05);
  EXPECT_EQ(day.share([](const Reply& r) {
    return is_emergency(r.squawk) &&
           (format_of(r) == 5 || format_of(r) == 21 || r.frame == mode_ac_frame(r.squawk));
  }),
            0);
}

TEST(Quirks, IdentIsInTheFlightStatusAndInModeA) {
  const Day day = with_quirk("ident");
  EXPECT_GT(
      day.share([](const Reply& r) { return r.frame.is_mode_ac() && mode_ac_ident(r.frame); }), 0);
  EXPECT_GT(day.share([](const Reply& r) { return r.state.ident; }), 0.1);
  EXPECT_EQ(day.share([](const Reply& r) {
    return format_of(r) == 4 && ((r.frame.bytes[0] & 7) >= 4) != r.state.ident;
  }),
            0);
}

TEST(Quirks, FalseAltitudesAreInTheTruthAndWithdrawnOnesAreZero) {
  for (const std::string quirk : {"wrong_altitude", "stuck_altitude", "wild_altitude"}) {
    EXPECT_GT(with_quirk(quirk).share([](const Reply& r) {
      return r.false_alt_ft && r.false_alt_ft != r.pressure_alt_ft && r.address &&
             r.frame == addressed_reply(4, *r.address, altitude_field(*r.false_alt_ft, false));
    }),
              0)
        << quirk;
  }
  EXPECT_GT(with_quirk("withdrawn_altitude").share([](const Reply& r) {
    return r.address && r.frame == addressed_reply(4, *r.address, 0);
  }),
            0.01);
  EXPECT_GT(with_quirk("lost_position").share([](const Reply& r) { return adsb_type(r) == 0; }),
            0.1);
  EXPECT_EQ(with_quirk("anonymous").share([](const Reply& r) { return r.frame.bytes[0] == 0x91; }),
            1);
}

// A real frame from "The 1090 Megahertz Riddle" by Junzi Sun: 17 knots on a track of 92.8 degrees.
TEST(Frames, SurfacePositionMatchesAPublishedOne) {
  const Point velocity = heading(-2.8 * kRadiansPerDegree) * 17.2 * 1852 / 3600;
  const std::uint64_t message =
      surface_message({52.320561, 4.735735}, velocity.x(), velocity.y(), true);
  EXPECT_EQ(frame_text(extended_squitter(Squitter::kTransponderOnGround, 0x484175, message))
                .substr(0, 22),
            "8C4841753A9A153237AEF0");
}

TEST(Radio, BeaconsAnswerRadarsAndAStationJabbers) {
  const auto codes = [](const Day& day) {
    std::map<Code, int> count;
    for (const Reception& reception : day.receptions) {
      count[mode_ac_code(reception.frame)] += reception.frame.is_mode_ac() ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(codes(Day(0, "", 10))[07777], 0);
  EXPECT_GT(codes(Day(0, "beacons.mode_ac_share = 1", 10))[07777], 300);
  EXPECT_GT(codes(Day(0, "standing_faults.jabber = 1", 10)).size(), 3500U);
}

TEST(Radio, JabberComesInOrderOnAQuietChannelAndEndsWithTheRun) {
  const Day day(0, "standing_faults.jabber = 1", 10);
  EXPECT_TRUE(std::ranges::is_sorted(day.receptions, {}, &Reception::delivered));
  EXPECT_LT(day.receptions.back().delivered - day.receptions.front().delivered, 15s);
}

TEST(Radio, RepliesGarbleAtStationsThatDoNotDecodeThem) {
  const std::string crowd =
      "corridor.aircraft = 100\ntruth.list_stations = 1\nradio.fewest_hearing = "
      "6\nradio.most_hearing = 6\n";
  const Day quiet(100, crowd, 5);
  const Day loud(100, crowd + "radio.most_reached = 20", 5);
  EXPECT_LT(loud.receptions.size(), quiet.receptions.size() * 97 / 100);
  EXPECT_EQ(loud.share([](const Reply& r) {
    return r.stations.size() <= 6 && r.stations.size() >= r.heard_by;
  }),
            1);
}

TEST(Traffic, CorridorsMayBeOfUnequalSize) {
  const Day day(40, "corridor = {count = 2, aircraft = 40, taper = 0.25, mode_ac_share = 0}", 5);
  const Corridor& second = day.world.corridors.at(1);
  const RoutePlanner planner(day.world);
  Random random(1, Stream{});
  int in_second = 0;
  for (std::size_t slot = 0; slot < 40; ++slot) {
    const Point end = planner.plan(FlightKind::kCorridor, slot, random).waypoints.back().point;
    in_second += (end - second.exit).norm() < 2 * second.half_width_m ? 1 : 0;
  }
  EXPECT_EQ(in_second, 8);
}

TEST(SpecialTraffic, NewcomersSwitchOnInFlightAndOneRadarAsksThemSeldom) {
  const Day day(12, "special_traffic = {newcomers = 6, under_one_radar = 6}", 70);
  std::map<std::uint32_t, std::vector<double>> passes_s;
  std::map<std::uint32_t, double> last_s;
  for (const Reply& reply : day.replies) {
    EXPECT_TRUE(reply.frame.is_mode_ac());
    if (reply.sent_s > std::exchange(last_s[reply.aircraft], reply.sent_s) + 0.1) {
      passes_s[reply.aircraft].push_back(reply.sent_s);
    }
  }
  for (std::uint32_t aircraft = 1; aircraft <= 12; ++aircraft) {
    const std::vector<double>& times = passes_s[aircraft];
    ASSERT_GT(times.size(), 1U) << aircraft;
    EXPECT_THAT(times.front(), AllOf(Gt(12), Lt(52)));
    const double between_s = (times.back() - times.front()) / static_cast<double>(times.size() - 1);
    EXPECT_EQ(between_s > 5, aircraft > 6) << aircraft << ": " << between_s;
  }
}

TEST(SpecialTraffic, AStrangerSwitchesOnWithAnothersCodeAndAltitude) {
  const Day day(8, "special_traffic.strangers = 8");
  std::set<std::uint32_t> strangers;
  day.for_pairs(1, [&](const Reply& reply, const Reply& other, double apart_m) {
    if (reply.aircraft % 2 == 0 && other.aircraft + 1 == reply.aircraft) {
      strangers.insert(reply.aircraft);
      EXPECT_GT(reply.sent_s, 12);
      EXPECT_EQ(reply.squawk, other.squawk);
      EXPECT_NEAR(reply.pressure_alt_ft, other.pressure_alt_ft, 300);
      EXPECT_THAT(apart_m, AllOf(Gt(50), Lt(21'000)));
    }
  });
  EXPECT_THAT(strangers, testing::IsSupersetOf({2U, 4U, 6U, 8U}));
}

}  // namespace
}  // namespace wam::sim
