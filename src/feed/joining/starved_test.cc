// The join while either centre, and the feed itself, get too little CPU.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>
#include <cstdlib>
#include <numeric>

#include "feed/joining/test_centres.h"

namespace wam::feed::joining {
namespace {

using Line = TestSky::Line;

// All that was shown of an aircraft in the 15 s up to `last`.
std::string story_of(const TestSky& sky, const Line& last) {
  std::string story = fmt::format("aircraft {}\n", last.aircraft);
  for (const Line& line : std::span(sky.lines.data(), &last + 1)) {
    if (line.aircraft == last.aircraft && last.sent - line.sent < 15s) {
      story +=
          fmt::format("sent {}, shown {} as {:X} #{}; centre {} has {:X} #{}\n", to_ms(line.sent),
                      to_ms(line.shown), line.report.target.id, line.report.track,
                      line.origin.centre, line.origin.target.id, line.origin.track);
    }
  }
  return story;
}

// As the scorer has it: a report lies between two of another target that are up to 11 s apart.
void expect_no_second_target(const TestSky& sky) {
  std::map<std::size_t, std::multimap<Duration, const Line*>> flights;
  for (const Line& line : sky.lines) {
    flights[line.aircraft].emplace(line.sent, &line);
  }
  for (const auto& [aircraft, lines] : flights) {
    std::map<engine::Target, const Line*> lasts;
    const Line* before = nullptr;
    for (const auto& [sent, line] : lines) {
      const Line* own = std::exchange(lasts[line->report.target], line);
      ASSERT_TRUE(own == nullptr || own == before || sent - own->sent > 11s)
          << "two targets of " << story_of(sky, *std::max(line, before));
      ASSERT_TRUE(before == nullptr || before->sent != sent)
          << "a reply twice of " << story_of(sky, *line);
      before = line;
    }
  }
}

// Unless the one centre that was shown gave it another.
void expect_lasting_numbers(const TestSky& sky) {
  std::map<engine::Target, const Line*> lasts;
  for (const Line& line : sky.lines) {
    if (const Line* last = std::exchange(lasts[line.report.target], &line)) {
      ASSERT_GE(line.report.time - last->report.time, 16ms)
          << "a falling time of " << story_of(sky, line);
      ASSERT_EQ(line.aircraft, last->aircraft) << "another's name for " << story_of(sky, line);
      ASSERT_TRUE(
          line.report.track == last->report.track || line.sent - last->sent > 6s ||
          (line.origin.centre == last->origin.centre && line.origin.track != last->origin.track))
          << "another number for " << story_of(sky, line);
    }
  }
}

std::size_t seconds_served(const std::vector<Line>& lines) {
  std::set<std::pair<std::size_t, std::int64_t>> seconds;
  for (const Line& line : lines) {
    seconds.emplace(line.aircraft, line.sent / 1s);
  }
  return seconds.size();
}

struct Served {
  std::size_t joined = 0;
  std::size_t better_centre = 0;
  std::size_t offered = 0;  // By the better centre, of the reports that reached the feed in time.
};

Served served_by(const TestSky& sky) {
  Served served{seconds_served(sky.lines)};
  for (std::vector<Line> lines : sky.published) {
    served.better_centre = std::max(served.better_centre, seconds_served(lines));
    std::erase_if(
        lines, [](const Line& line) { return line.shown == 0s || line.shown - line.sent > 750ms; });
    served.offered = std::max(served.offered, seconds_served(lines));
  }
  return served;
}

// Each trouble comes and goes by itself, so they overlap in every way.
Served starve(std::uint64_t seed) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  constexpr Duration kStep = 50ms;
  TestSky sky(seed, 45);
  const double calm_s = sky.uniform(2, 20);
  const double spell_s = sky.uniform(0.2, 4);
  const auto happens = [&](double every_s) { return sky.uniform(0, every_s) < to_seconds(kStep); };
  const auto toss = [&](bool& holds) { holds = holds != happens(holds ? spell_s : calm_s); };
  sky.faults[1].skew = seed % 2 == 0 ? 0ms : 5ms * std::lround(sky.uniform(-60, 60));
  sky.faults[0].hears_no_mode_s = {1};
  sky.faults[1].hears_no_mode_s = {2};
  sky.run_for(6s);
  for (; sky.now < 90s; sky.run_for(kStep)) {
    toss(sky.feed_stalls);
    toss(sky.disk_hangs);
    for (const CentreIndex centre : {0, 1}) {
      TestSky::Faults& faults = sky.faults[centre];
      toss(faults.is_paused);
      toss(faults.is_dead);
      toss(faults.is_unfit);
      if (happens(faults.shed_share > 0 ? 4 * spell_s : calm_s)) {
        faults.shed_share = faults.shed_share > 0 ? 0 : sky.uniform(0.5, 1);
      }
      for (std::size_t aircraft = 0; aircraft < sky.aircraft.size(); ++aircraft) {
        if (faults.shed_share > 0 && happens(20)) {
          sky.lose_track(centre, aircraft);
        }
      }
    }
  }
  expect_no_second_target(sky);
  expect_lasting_numbers(sky);
  return served_by(sky);
}

constexpr std::uint64_t kServesLess = 9;

// WAM_JOINING_SEEDS gives more.
TEST(StarvedJoining, GivesNoSecondTargetAndNoOtherNumber) {
  spdlog::set_level(spdlog::level::err);
  const char* const more = std::getenv("WAM_JOINING_SEEDS");
  std::vector<std::uint64_t> seeds(more != nullptr ? std::stoull(more) : 30);
  std::iota(seeds.begin(), seeds.end(), 1);
  seeds.push_back(138);   // A late Mode S report met a Mode A/C target that had just begun.
  seeds.push_back(1211);  // The Mode A/C replies of a Mode S aircraft took a lost neighbour's name.
  Served all;
  for (const std::uint64_t seed : seeds) {
    const Served served = starve(seed);
    all.joined += served.joined;
    all.better_centre += served.better_centre;
    // Later seeds have more cases of the known bug below.
    if (seed <= 30 && seed != kServesLess) {
      EXPECT_GE(served.joined, served.offered) << "seed " << seed;
    }
  }
  EXPECT_GE(all.joined, all.better_centre);
  spdlog::set_level(spdlog::level::info);
}

// journal/bugs/starved-join-serves-less.md
TEST(KnownBug, AStarvedJoinCanServeLessThanItsBetterCentre) {
  spdlog::set_level(spdlog::level::err);
  const Served served = starve(kServesLess);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(served.joined, served.offered), "joined");
  spdlog::set_level(spdlog::level::info);
}

}  // namespace
}  // namespace wam::feed::joining
