// Aircraft so close that their replies merge at the stations.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/contains.h"
#include "engine/mode_ac/test_mode_ac.h"
#include "engine/unconditional.h"

namespace wam::engine::test_flights {
namespace {

using testing::Ge;
using testing::SizeIs;

constexpr Duration kLength = 30s;
constexpr Code kLeader = 02451;
constexpr Code kWingman = 02452;

// It flies straight away from the radar, so a wingman that is ahead is heard later everywhere.
OldAircraft outbound(Code squawk, double ahead_m = 0, double aside_m = 0, double height_m = 3048) {
  return straight({2 + ahead_m / 1000, aside_m / 1000, height_m}, {0.12, 0, 0}, squawk);
}

// A transponder is busy or suppressed at one interrogation in ten.
OldAircraft sometimes_silent(OldAircraft aircraft, std::uint64_t seed) {
  aircraft.answers = [seed](WallTime asked) {
    return std::mt19937_64(seed ^ static_cast<std::uint64_t>(asked.ns))() % 10 != 0;
  };
  return aircraft;
}

// A reply that begins within a pulse's width of another adds its pulses to that.
void merge_at_stations(Sky& sky) {
  std::ranges::sort(sky.receptions, {},
                    [](const Reception& one) { return std::pair(one.station, one.arrival.ns); });
  std::vector<Reception> merged;
  for (const Reception& one : sky.receptions) {
    if (Reception* const last = merged.empty() ? nullptr : &merged.back();
        last != nullptr && last->station == one.station &&
        one.arrival.ns - last->arrival.ns < 450) {
      last->frame = mode_ac_frame(mode_ac_code(last->frame) | mode_ac_code(one.frame));
    } else {
      merged.push_back(one);
    }
  }
  sky.receptions = merged;
}

Sky sky_of(const std::vector<OldAircraft>& aircraft, Duration period = 700ms) {
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  interrogate(sky, aircraft, 100ms, kLength, period);
  merge_at_stations(sky);
  return sky;
}

// From when one of `codes` was first heard, by any station.
std::vector<Report> reports_once_heard(Sky sky, const std::vector<Code>& codes) {
  WallTime heard = kStart + kLength;
  for (const Reception& one : sky.receptions) {
    heard = contains(codes, mode_ac_code(one.frame)) ? std::min(heard, one.delivered) : heard;
  }
  std::vector<Report> reports = publish(sky, kLength).reports;
  std::erase_if(reports, [&](const Report& report) { return report.time < heard; });
  return reports;
}

TEST(CloseAircraft, AnEmergencyIsNotShownOnTheWingmanOnceItsSenderIsUnheard) {
  const WallTime unheard = kStart + 15s;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    OldAircraft leader = sometimes_silent(outbound(07700), seed);
    leader.answers = [=, answers = leader.answers](WallTime asked) {
      return asked < unheard && answers(asked);
    };
    const double aside_m = 30 + 10 * static_cast<double>(seed);
    Sky sky = sky_of({leader, sometimes_silent(outbound(01200, 0, aside_m), 100 + seed)});
    int shown = 0;
    for (const Report& report : publish(sky, kLength).reports) {
      if (report.squawk == 07700) {
        ++shown;
        EXPECT_LT(to_seconds(report.time - unheard), 0) << seed;
      }
    }
    EXPECT_GT(shown, 0) << seed;
  }
}

// journal/bugs/hopping-ids.md
TEST(KnownBug, AnIdPassesToAWingmanInAGarbledFormation) {
  int hopping = 0;
  for (std::uint64_t seed = 0; seed < 18; seed += 3) {
    const std::vector formation{sometimes_silent(outbound(07000), seed),
                                sometimes_silent(outbound(07000, 0, 110), seed + 1),
                                sometimes_silent(outbound(07000, 0, 220), seed + 2)};
    const auto sender_of = [&](const Report& report) {
      return std::ranges::min_element(
          formation, {}, [&](const OldAircraft& one) { return error_m(report, one.flight); });
    };
    Sky sky = sky_of(formation, 1400ms);
    for (const auto& [target, reports] : publish(sky, kLength).by_target()) {
      hopping +=
          std::ranges::adjacent_find(reports, std::not_equal_to{}, sender_of) != reports.end() ? 1
                                                                                               : 0;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hopping, 0), "hopping");
}

TEST(CloseAircraft, TheSumOfTwoSquawksIsNullOnceEitherHasAnsweredAlone) {
  // Each of the second pair reads as an altitude too.
  for (const auto& [one, other] : {std::pair{kLeader, kWingman}, {02420, 04420}}) {
    for (int aside_m = 20; aside_m <= 60; aside_m += 10) {
      const Sky sky = sky_of({sometimes_silent(outbound(one), aside_m),
                              sometimes_silent(outbound(other, 0, aside_m), aside_m + 1)});
      const std::vector<Report> reports = reports_once_heard(sky, {one, other});
      EXPECT_THAT(reports, SizeIs(Ge(10))) << aside_m;
      EXPECT_EQ(std::ranges::count(reports, one | other, &Report::squawk), 0) << aside_m;
    }
  }
}

// 9,000 and 10,000 ft read as 9,500 ft together.
TEST(CloseAircraft, SoIsTheSumOfTwoAltitudes) {
  for (std::uint64_t seed = 0; seed < 10; seed += 2) {
    const Sky sky = sky_of({sometimes_silent(outbound(07000, 0, 0, 2745), seed),
                            sometimes_silent(outbound(07000, 0, 0, 3050), seed + 1)});
    const std::vector<Report> reports =
        reports_once_heard(sky, {gillham_code(9000).value(), gillham_code(10000).value()});
    EXPECT_THAT(reports, SizeIs(Ge(10)));
    EXPECT_EQ(std::ranges::count(reports, 9500, &Report::pressure_alt_ft), 0) << seed;
  }
}

OldAircraft at_level(double feet, Code squawk = 07000, double aside_m = 0) {
  return outbound(squawk, 0, aside_m, feet * kMetresPerFoot);
}

// It misses the first Mode C interrogation of every fifth pass.
OldAircraft silent_in_mode_c(OldAircraft aircraft) {
  aircraft.answers = [](WallTime asked) { return (asked - kStart) % 3500ms != 804ms; };
  return aircraft;
}

// 3,300 and 3,500 ft read as 3,400 ft together, so either alone looks like a single step.
TEST(CloseAircraft, AnAltitudeThatStepsToAndFroWithinAPassShowsTwoAircraft) {
  Sky sky = sky_of({silent_in_mode_c(at_level(3300, kLeader)), at_level(3500, kWingman)});
  const std::vector<Report> reports = publish(sky, kLength).reports;
  EXPECT_THAT(reports, SizeIs(Ge(25)));
  EXPECT_EQ(std::ranges::count(reports, 3400, &Report::pressure_alt_ft), 0);
  EXPECT_EQ(std::ranges::count(reports, kLeader | kWingman, &Report::squawk), 0);
}

TEST(CloseAircraft, APairAtOneLevelKeepsItsAltitude) {
  Sky sky = sky_of({sometimes_silent(at_level(10'000, kLeader), 1),
                    sometimes_silent(at_level(10'000, kWingman, 30), 2)});
  EXPECT_EQ(publish(sky, kLength).reports.back().pressure_alt_ft, 10'000);
}

// 17,900 and 17,700 ft read as 17,600 ft together, and one aircraft can descend so far in a turn of
// the radar.
TEST(CloseAircraft, TheSumOfTwoAltitudesDoesNotPassForADescentUnderASlowRadar) {
  OldAircraft wingman = at_level(17'700);
  wingman.answers = [](WallTime asked) { return asked > kStart + 15s; };
  Sky sky = sky_of({at_level(17'900), wingman}, 4s);
  const std::vector<Report> reports = publish(sky, kLength).reports;
  EXPECT_GT(std::ranges::count(reports, 17'900, &Report::pressure_alt_ft), 0);
  EXPECT_GT(reports.back().time, kStart + 25s);
  EXPECT_EQ(std::ranges::count(reports, 17'600, &Report::pressure_alt_ft), 0);
}

TEST(CloseAircraft, OneStationThatHearsTheLeaderFarLouderIsEnough) {
  Sky sky = sky_of({outbound(kLeader | kWingman)});
  for (Reception& one : sky.receptions) {
    if (one.station == 5 && mode_ac_code(one.frame) == (kLeader | kWingman)) {
      one.frame = mode_ac_frame(kLeader);
    }
  }
  const std::vector<Report> reports = publish(sky, kLength).reports;
  EXPECT_THAT(reports, SizeIs(Ge(25)));
  EXPECT_EQ(std::ranges::count(reports, kLeader | kWingman, &Report::squawk), 0);
}

// Until one of them answers alone, two aircraft give the receptions of one. That one must be
// shown, at the place of the leader.
TEST(CloseAircraft, TwoThatAlwaysAnswerTogetherAreHeardAsOneWithTheSumOfTheirSquawks) {
  Sky one = sky_of({outbound(kLeader | kWingman)});
  Sky two = sky_of({outbound(kLeader)});
  Sky wingman = sky_of({outbound(kWingman, 50)});
  for (Reception reception : wingman.receptions) {
    reception.arrival.ns += 100;  // Transponders' delays may differ by 1,000.
    two.receptions.push_back(reception);
  }
  merge_at_stations(two);
  ASSERT_EQ(two.receptions, one.receptions);
  const std::vector<Report> reports = publish(two, kLength).reports;
  EXPECT_THAT(reports, SizeIs(Ge(25)));
  for (const Report& report : reports) {
    EXPECT_LT(error_m(report, outbound(kLeader).flight), 50);
    EXPECT_EQ(report.squawk.value_or(kLeader | kWingman), kLeader | kWingman);
    EXPECT_TRUE(!report.squawk || are_codes_unchecked(report));
  }
}

// journal/sums-and-merges.md
TEST(KnownBug, TwoThatHaveNotYetAnsweredAloneAreGivenTheSumOfTheirSquawks) {
  Sky sky = sky_of({outbound(kLeader), outbound(kWingman, 0, 20)});
  merge_at_stations(sky);
  const auto sums = std::ranges::count_if(publish(sky, kLength).reports, [](const Report& report) {
    return report.squawk == (kLeader | kWingman);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sums, 0), "sums");
}

struct Shown {
  std::size_t all = 0;  // With the code or without.
  int reports = 0;
  int far_off = 0;  // By 100 m or more.
  std::set<Target> targets;
};

Shown emergency_beside_a_wingman(Code code, int aside_m, std::uint64_t seed) {
  const OldAircraft sender = sometimes_silent(outbound(code), seed);
  Sky sky = sky_of({sender, sometimes_silent(outbound(kWingman, 0, aside_m), seed + 1)});
  const std::vector<Report> reports = publish(sky, kLength).reports;
  Shown shown{.all = reports.size()};
  for (const Report& report : reports) {
    if (report.squawk == code) {
      ++shown.reports;
      shown.targets.insert(report.target);
      shown.far_off += error_m(report, sender.flight) < 100 ? 0 : 1;
    }
  }
  return shown;
}

TEST(CloseAircraft, AnEmergencyIsShownThoughAWingmanAddsPulsesToIt) {
  const auto expect_shown = [](Code code, int aside_m, std::uint64_t seed, int reports) {
    const Shown shown = emergency_beside_a_wingman(code, aside_m, seed);
    EXPECT_GE(shown.all, 15U) << aside_m;
    EXPECT_GE(shown.reports, reports) << aside_m;
    EXPECT_EQ(shown.far_off, 0) << aside_m;
  };
  expect_shown(07700, 60, 1, 15);
  for (int aside_m = 20; aside_m <= 150; aside_m += 10) {
    expect_shown(aside_m % 20 == 0 ? 07700 : 07500, aside_m, aside_m, 14);
  }
}

// From 80 m apart the wingman sometimes hides it, or takes it, so those skies are counted.
// journal/emergencies-and-codes.md has the counts.
TEST(CloseAircraft, AWingmanSeldomHidesOrTakesAnEmergency) {
  int seldom_shown = 0;
  int far_off = 0;
  for (int aside_m = 20; aside_m <= 150; aside_m += 10) {
    const Code code = aside_m % 20 == 0 ? 07700 : 07500;
    for (int sky = 0; sky < 20; ++sky) {
      const Shown shown = emergency_beside_a_wingman(code, aside_m, aside_m + 1000 * sky);
      seldom_shown += shown.reports < 14 ? 1 : 0;
      far_off += shown.far_off;
    }
    EXPECT_TRUE(aside_m >= 80 || seldom_shown == 0) << aside_m;
    EXPECT_TRUE(aside_m >= 100 || far_off == 0) << aside_m;
  }
  EXPECT_LE(seldom_shown, 12);
  EXPECT_LE(far_off, 8);
}

// Flight level 202 is 7710.
TEST(CloseAircraft, AnEmergencyDoesNotStayOnAWingmanWhoseOwnCodeHoldsItsPulses) {
  const WallTime unheard = kStart + 15s;
  for (const auto& [squawk, feet] : {std::pair{kWingman, 20'250}, {07712, 10'000}}) {
    for (int aside_m = 20; aside_m <= 110; aside_m += 30) {
      OldAircraft leader = sometimes_silent(at_level(feet, 07700), aside_m);
      leader.answers = [=, answers = leader.answers](WallTime asked) {
        return asked < unheard && answers(asked);
      };
      Sky sky = sky_of({leader, sometimes_silent(at_level(feet, squawk, aside_m), aside_m + 1)});
      const std::vector<Report> reports = publish(sky, kLength).reports;
      ASSERT_GT(reports.back().time, unheard + 10s);
      for (const Report& report : reports) {
        EXPECT_FALSE(report.squawk == 07700 && report.time > unheard) << feet << " " << aside_m;
      }
    }
  }
}

// The number of reports, from so long after the start.
std::ptrdiff_t false_emergencies(Duration from) {
  std::ptrdiff_t count = 0;
  for (const Code other : {04500, 02600, 04700}) {
    for (const int aside_m : {20, 40, 60}) {
      Sky sky = sky_of({sometimes_silent(outbound(07000), aside_m),
                        sometimes_silent(outbound(other, 0, aside_m), aside_m + 1)});
      count += std::ranges::count_if(publish(sky, kLength).reports, [=](const Report& report) {
        return report.time >= kStart + from && is_emergency(report.squawk.value_or(0));
      });
    }
  }
  return count;
}

TEST(CloseAircraft, TwoSquawksThatAddUpToAnEmergencyShowNoneOnceEachHasAnsweredAlone) {
  EXPECT_EQ(false_emergencies(15s), 0);
}

// journal/bugs/emergency-stays-on-the-wingman.md
TEST(KnownBug, TwoSquawksThatAddUpToAnEmergencyShowItUntilEachHasAnsweredAlone) {
  const std::ptrdiff_t shown = false_emergencies(0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shown, 0), "shown");
}

// 7300 and 7400 add up to 7700.
TEST(CloseAircraft, TheCodesThatAKnobPassesOnItsWayToAnEmergencyAreNotTakenForItsParts) {
  for (const double click_s : {0.5, 1.0, 1.5}) {
    OldAircraft aircraft = outbound(07000);
    aircraft.squawk = [=](double s) {
      return static_cast<Code>(07000 +
                               0100 * std::clamp(static_cast<int>((s - 5) / click_s), 0, 7));
    };
    Sky sky = sky_of({aircraft});
    std::vector<Report> reports = publish(sky, kLength).reports;
    std::erase_if(reports, [](const Report& report) { return report.time < kStart + 20s; });
    EXPECT_THAT(reports, SizeIs(Ge(8)));
    EXPECT_EQ(std::ranges::count(reports, 07700, &Report::squawk), std::ssize(reports)) << click_s;
  }
}

// journal/bugs/dialled-emergency-is-hidden.md
TEST(KnownBug, AnEmergencyIsNullForAMinuteIfItsSendersFormerSquawkMadeTheSameSum) {
  std::vector pair{sometimes_silent(outbound(07000), 1),
                   sometimes_silent(outbound(04700, 0, 20), 2)};
  pair[0].squawk = [](double s) { return s < 15 ? 07000 : 07700; };
  Sky sky;
  interrogate(sky, pair, 100ms, 50s);
  merge_at_stations(sky);
  const std::vector<Report> reports = publish(sky, 50s).reports;
  const auto shown_between = [&](Duration from, Duration to) {
    return std::ranges::count_if(reports, [=](const Report& report) {
      return report.time > kStart + from && report.time < kStart + to && report.squawk == 07700;
    });
  };
  EXPECT_EQ(shown_between(10s, 15s), 0);
  const auto shown = shown_between(36s, 50s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(shown, 5), "shown");
}

TEST(CloseAircraft, TwoSquawksThatAddUpToAnEmergencyShowNoneLongAfterEachLastAnsweredAlone) {
  std::vector pair{outbound(07000), outbound(04500, 0, 20)};
  for (const std::uint64_t seed : {0, 1}) {
    pair[seed].answers = [answers = sometimes_silent(pair[seed], seed + 1).answers](
                             WallTime asked) { return asked > kStart + 15s || answers(asked); };
  }
  Sky sky;
  interrogate(sky, pair, 100ms, 55s);
  merge_at_stations(sky);
  const std::vector<Report> reports = publish(sky, 55s).reports;
  ASSERT_GT(reports.back().time, kStart + 50s);
  for (const Report& report : reports) {
    EXPECT_FALSE(report.time > kStart + 15s && report.squawk == 07500);
  }
}

// Their sum is the wingman's own squawk. journal/bugs/emergency-hidden-by-a-wingman.md
TEST(KnownBug, AnEmergencyIsSeldomShownBesideAWingmanWhoseSquawkHoldsItsPulses) {
  Sky sky =
      sky_of({sometimes_silent(outbound(07700), 1), sometimes_silent(outbound(07712, 0, 20), 2)});
  const std::vector<Report> reports = publish(sky, kLength).reports;
  ASSERT_THAT(reports, SizeIs(Ge(15)));
  const auto shown = std::ranges::count(reports, 07700, &Report::squawk);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(2 * shown, std::ssize(reports)), "shown");
}

TEST(CloseAircraft, AnEmergencyIsShownThoughItsSenderAlsoAnswersInMode2) {
  OldAircraft aircraft = outbound(07700);
  aircraft.squawk = [](double s) { return std::lround(s * 1000) % 100 == 0 ? 03617 : 07700; };
  Sky sky = sky_of({aircraft});
  const std::vector<Report> reports = publish(sky, kLength).reports;
  EXPECT_THAT(reports, SizeIs(Ge(25)));
  EXPECT_EQ(std::ranges::count(reports, 07700, &Report::squawk), std::ssize(reports));
}

// journal/bugs/emergency-hidden-by-a-wingman.md
TEST(KnownBug, AnEmergencyWhoseSenderNeverAnswersAloneIsHidden) {
  Sky sky = sky_of({outbound(07700), outbound(kWingman, 0, 20)});
  const std::vector<Report> reports = publish(sky, kLength).reports;
  ASSERT_THAT(reports, SizeIs(Ge(15)));
  const auto shown = std::ranges::count(reports, 07700, &Report::squawk);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(shown, 0), "shown");
}

TEST(KnownBug, AnEmergencyBesideAWingmanCanBeShownUnderTwoIdsInTurn) {
  std::size_t ids = 1;
  for (int sky = 0; sky < 40 && ids < 2; ++sky) {
    ids = std::max(ids, emergency_beside_a_wingman(07500, 110, 110 + 1000 * sky).targets.size());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ids, 1U), "ids");
}

TEST(KnownBug, AWingmanHidesAnEmergencyInACrowd) {
  Sky sky = sky_of(
      {sometimes_silent(outbound(07700), 1), sometimes_silent(outbound(kWingman, 0, 60), 2)});
  add_clutter(sky, kLength);
  const std::vector<Report> reports = publish(sky, kLength).reports;
  ASSERT_THAT(reports, SizeIs(Ge(15)));
  const auto shown = std::ranges::count(reports, 07700, &Report::squawk);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(shown, 0), "shown");
}

// In these, both answer every interrogation, so neither squawk is ever heard alone.
TEST(CloseAircraft, TheSumOfTwoSquawksIsNullOnceNoOnePlaceFitsTheTiming) {
  Sky sky = sky_of({outbound(kLeader), outbound(kWingman, 0, 90)});
  ASSERT_THAT(reports_once_heard(sky, {kLeader, kWingman}), SizeIs(0));
  const std::vector<Report> reports = publish(sky, kLength).reports;
  EXPECT_THAT(reports, SizeIs(Ge(25)));
  EXPECT_EQ(std::ranges::count(reports, kLeader | kWingman, &Report::squawk), 0);
}

TEST(CloseAircraft, OrOnceOneStationHasHeardBothInOneReply) {
  Sky sky = sky_of({outbound(kLeader), outbound(kWingman, 0, 20)});
  const auto apart = std::ranges::find_if(sky.receptions, [](const Reception& one) {
    return one.delivered > kStart + 15s && mode_ac_code(one.frame) == (kLeader | kWingman);
  });
  Reception second = *apart;
  second.arrival.ns += 460;
  second.frame = mode_ac_frame(kWingman);
  apart->frame = mode_ac_frame(kLeader);
  sky.receptions.push_back(second);
  const std::vector<Report> reports = reports_once_heard(sky, {kLeader});
  EXPECT_THAT(reports, SizeIs(Ge(10)));
  EXPECT_EQ(std::ranges::count(reports, kLeader | kWingman, &Report::squawk), 0);
}

TEST(CloseAircraft, OrIfThreeStationsHaveEachHeardADifferentPart) {
  Sky sky = sky_of({outbound(05767)});
  for (Reception& one : sky.receptions) {
    if (one.station <= 3 && one.delivered > kStart + 1500ms && one.delivered < kStart + 1533ms) {
      one.frame = mode_ac_frame(static_cast<Code>(05761 + one.station));
    }
  }
  const std::vector<Report> reports = publish(sky, 20s).reports;
  EXPECT_THAT(reports, SizeIs(Ge(15)));
  EXPECT_EQ(std::ranges::count(reports, 05767, &Report::squawk), 0);
}

// 9,900 and 10,100 ft together are no altitude.
TEST(CloseAircraft, OrIfTheSumOfTheirAltitudesIsIllegal) {
  ASSERT_FALSE(gillham_altitude_ft(gillham_code(9900).value() | gillham_code(10'100).value()));
  Sky sky = sky_of({outbound(kLeader, 0, 0, 3018), outbound(kWingman, 0, 20, 3079)});
  const std::vector<Report> reports = publish(sky, kLength).reports;
  EXPECT_THAT(reports, SizeIs(Ge(10)));
  EXPECT_TRUE(
      std::ranges::none_of(reports, [](const Report& one) { return one.squawk.has_value(); }));
}

// The misfit is less than the noise of one reply, but it is the same in each.
TEST(CloseAircraft, TwoAircraft60MetresApartThatAlwaysAnswerTogetherDoNotShowTheSumOfTheirSquawks) {
  for (const double aside_m : {40, 50, 60, 70, 80}) {
    Sky sky = sky_of({outbound(kLeader), outbound(kWingman, 0, aside_m)});
    const std::vector<Report> reports = publish(sky, kLength).reports;
    EXPECT_THAT(reports, SizeIs(Ge(25))) << aside_m;
    EXPECT_EQ(std::ranges::count(reports, kLeader | kWingman, &Report::squawk), 0) << aside_m;
  }
}

// Each clock may be 30 ns off, as is usual, and that would misfit as much.
void doubt_clocks(Sky& sky) {
  const auto set_weather = sky.adjust;
  set_clocks(sky, [](std::vector<StationClock>& clocks) {
    for (StationClock& clock : clocks) {
      clock.steady_ns2 = 30 * 30;
    }
  });
  sky.adjust = [set_weather, set_doubt = sky.adjust](Context::Parts& parts) {
    set_weather(parts);
    set_doubt(parts);
  };
}

TEST(CloseAircraft, TwoAircraft60MetresApartDoNotShowTheSumOfTheirSquawksWhereClocksAreLessSure) {
  for (const double aside_m : {60, 70, 80}) {
    Sky sky = sky_of({outbound(kLeader), outbound(kWingman, 0, aside_m)});
    doubt_clocks(sky);
    const std::vector<Report> reports = publish(sky, kLength).reports;
    EXPECT_THAT(reports, SizeIs(Ge(25))) << aside_m;
    EXPECT_EQ(std::ranges::count(reports, kLeader | kWingman, &Report::squawk), 0) << aside_m;
  }
}

// Two hover side by side. In the other world one does, and calibration has left its stations off
// by less than it states.
TEST(CloseAircraft, APairGivesTheReceptionsOfOneAircraftWhoseStationsAreALittleOff) {
  const Ecef radar = to_ecef(test_sky::place(-20, 0, 30));
  for (const double half_m : {20, 30, 40}) {
    const auto hovering = [](Code squawk, double aside_m) {
      return straight({2, aside_m / 1000, 3048}, {0, 0, 0}, squawk);
    };
    const auto way_ns = [&](double aside_m, const Geodetic& station) {
      const Ecef place = hovering(0, aside_m).flight.at(kStart);
      return std::round((place - radar).norm() / kLightMetresPerNs) +
             test_sky::true_flight_ns(place, to_ecef(station));
    };
    Eigen::ArrayXd off_ns(8);
    for (Eigen::Index i = 0; const Geodetic& station : eight_stations()) {
      off_ns[i++] =
          std::min(way_ns(-half_m, station), way_ns(half_m, station)) - way_ns(0, station);
    }
    ASSERT_LT((off_ns - off_ns.mean()).abs().maxCoeff(), 3 * 30);
    Sky one = sky_of({hovering(kLeader | kWingman, 0)});
    for (Reception& heard : one.receptions) {
      heard.arrival.ns += std::lround(off_ns[heard.station - 1]);
    }
    Sky two = sky_of({hovering(kLeader, -half_m)});
    std::ranges::copy(sky_of({hovering(kWingman, half_m)}).receptions,
                      std::back_inserter(two.receptions));
    merge_at_stations(two);
    ASSERT_TRUE(are_heard_alike(one.receptions, two.receptions)) << half_m;

    doubt_clocks(two);
    const std::vector<Report> reports = publish(two, kLength).reports;
    EXPECT_THAT(reports, SizeIs(Ge(25)));
    for (const Report& report : reports) {
      EXPECT_EQ(report.squawk.value_or(kLeader | kWingman), kLeader | kWingman);
      EXPECT_TRUE(!report.squawk || are_codes_unchecked(report));
    }
  }
}

// Of the arrival times about those of `one`, whose transponder may have any delay.
double scatter_ns(const Sky& sky, const OldAircraft& one) {
  std::map<std::int64_t, std::vector<double>> by_reply;
  for (const Reception& heard : sky.receptions) {
    const WallTime sent = heard.delivered - 30ms;
    const Ecef station = to_ecef(eight_stations().at(heard.station - 1));
    by_reply[to_ms(sent - kStart)].push_back(
        static_cast<double>(heard.arrival.ns - kStart.ns) -
        test_sky::true_flight_ns(one.flight.at(sent), station));
  }
  double variance = 0;
  for (const auto& [reply, times] : by_reply) {
    const Eigen::Map<const Eigen::ArrayXd> sent(times.data(), std::ssize(times));
    variance += (sent - sent.mean()).square().sum() / static_cast<double>(times.size() - 1);
  }
  return std::sqrt(variance / static_cast<double>(by_reply.size()));
}

// Any closer, each station has the frames of one aircraft midway with the sum of the squawks, at
// times that fit it as well as its own do, with the receivers' noise of 20 ns. So the same
// receptions are an ordinary record of either world.
TEST(CloseAircraft, TwoThatAre20MetresApartGiveReceptionsThatFitOneAsWellAsItsOwn) {
  const OldAircraft lone = outbound(kLeader | kWingman, 0, 10);
  const Sky one = sky_of({lone});
  Sky two = sky_of({outbound(kLeader), outbound(kWingman, 0, 20)});
  const auto but_for_time = [](const Reception& heard) {
    return std::pair(heard.station, heard.frame);
  };
  ASSERT_TRUE(std::ranges::equal(one.receptions, two.receptions, {}, but_for_time, but_for_time));
  ASSERT_LT(scatter_ns(two, lone), scatter_ns(one, lone) + 1);
  const std::vector<Report> reports = publish(two, kLength).reports;
  EXPECT_THAT(reports, SizeIs(Ge(25)));
  for (const Report& report : reports) {
    EXPECT_LT(error_m(report, lone.flight), 30);
    EXPECT_EQ(report.squawk.value_or(kLeader | kWingman), kLeader | kWingman);
    EXPECT_TRUE(!report.squawk || are_codes_unchecked(report));
  }
}

// In the first world the station hears the leader. In the second it hears only a wingman, on the
// other side of the line from the radar to the station.
TEST(CloseAircraft, AStationThatHearsOnlyAWingmanIsListedOnlyIfItsReceptionsAreTheLeaders) {
  constexpr StationId kScreened = 9;
  const auto reports_with = [](double heard_aside_m) {
    std::vector<Geodetic> stations = eight_stations();
    stations.push_back(test_sky::place(40, 0, 100));
    Sky sky(stations);
    for (const bool screened : {false, true}) {
      sky.link = [=](StationId station, WallTime) {
        return (station == kScreened) == screened ? std::optional<Duration>(30ms) : std::nullopt;
      };
      interrogate(sky, std::array{outbound(kLeader, 0, screened ? heard_aside_m : 20)}, 100ms,
                  kLength);
    }
    return std::pair(sky.receptions, publish(sky, kLength).reports);
  };
  const auto lists_it = [&](const Report& report) { return contains(report.stations, kScreened); };
  const auto [of_leader, shown] = reports_with(20);
  const auto [of_wingman, shown_too] = reports_with(-20);
  ASSERT_TRUE(are_heard_alike(of_leader, of_wingman));
  ASSERT_TRUE(std::ranges::any_of(shown_too, lists_it));
  for (const Report& report : shown_too) {
    EXPECT_LT(error_m(report, outbound(kLeader, 0, 20).flight), 30);
  }
  const std::vector<Report> apart = reports_with(1500).second;
  EXPECT_THAT(apart, SizeIs(Ge(25)));
  EXPECT_TRUE(std::ranges::none_of(apart, lists_it));
}

// The leader has gone, and some of its neighbour's receptions happen to fit where it would be. They
// are just those of a leader that flew on unheard.
TEST(CloseAircraft, OneReplyFromThePoolAfterALongSilenceIsNotReported) {
  OldAircraft leader = outbound(kLeader);
  leader.answers = [](WallTime asked) { return asked < kStart + 10s; };
  Sky sky;
  interrogate(sky, std::array{leader, outbound(07000, 0, 300, 3350)}, 100ms, kLength);
  sky.link = [](StationId station, WallTime) {
    return station <= 4 ? std::optional<Duration>(30ms) : std::nullopt;
  };
  const WallTime sent = kStart + 15'200ms;
  sky.send(mode_ac_frame(kLeader), leader.flight.at(sent), sent);
  const auto targets = publish(sky, kLength).by_target();
  ASSERT_THAT(targets, SizeIs(2));
  for (const auto& [target, reports] : targets) {
    EXPECT_TRUE(reports.back().time < kStart + 10s || reports.back().time > kStart + 28s);
  }
}

// Almost any garbled receptions hold the pulses of 7000.
TEST(CloseAircraft, NorAfterAShortOneIfNoStationReadsItsCode) {
  OldAircraft leader = outbound(07000);
  leader.answers = [](WallTime asked) { return asked < kStart + 10s; };
  Sky sky;
  interrogate(sky, std::array{leader, outbound(kWingman, 0, 300, 3350)}, 100ms, 14s);
  const WallTime sent = kStart + 11'700ms;
  sky.send(mode_ac_frame(07000), leader.flight.at(sent), sent);
  for (Reception& heard : std::span(sky.receptions).last(8)) {
    heard.frame = mode_ac_frame(static_cast<Code>(07000 | 1U << heard.station));
  }
  const auto targets = publish(sky, 14s).by_target();
  ASSERT_THAT(targets, SizeIs(2));
  for (const auto& [target, reports] : targets) {
    EXPECT_TRUE(reports.back().time < kStart + 10s || reports.back().time > kStart + 13s);
  }
}

// A wingman garbles its altitude beyond reading, just as its dive ends.
TEST(CloseAircraft, AnAltitudeIsNotBroughtForwardPastWhereAClimbMayHaveEnded) {
  OldAircraft jet = outbound(kLeader);
  jet.flight.path = [](double s) {
    return Eigen::Vector3d{2 + 0.2 * s, 0, 3048 - 25 * std::min(s, 15.0)};
  };
  Sky sky = sky_of({jet});
  std::erase_if(sky.receptions, [](const Reception& reception) {
    return mode_ac_code(reception.frame) != kLeader && reception.delivered > kStart + 15s;
  });
  const std::vector<Report> reports = publish(sky, kLength).reports;
  ASSERT_TRUE(reports.at(10).pressure_alt_ft);
  for (const Report& report : reports) {
    const double true_ft = vertical_at(jet.flight.at(report.time)).height_m / kMetresPerFoot;
    EXPECT_NEAR(report.pressure_alt_ft.value_or(std::lround(true_ft)), true_ft, 200);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
