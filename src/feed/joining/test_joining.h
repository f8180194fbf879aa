// For tests: a joined feed under 90 aircraft, held to its promises, and measures of what it showed.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "feed/joining/test_centres.h"

namespace wam::feed::joining {

inline const std::set<StationId> kWest{1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
inline const std::set<StationId> kEast{11, 12, 13, 14, 15, 16, 17, 18, 19, 20};

// What holds whatever fails.
inline void expect_promises(const TestSky& sky) {
  std::set<std::tuple<std::size_t, engine::TargetKind, Duration>> replies;
  std::map<engine::Target, WallTime> times;
  std::map<std::uint32_t, const TestSky::Line*> by_number;
  std::map<std::size_t, std::pair<engine::Target, std::set<engine::Target>>> names;
  std::array<std::uint64_t, 2> seqs{};
  for (const TestSky::Line& line : sky.lines) {
    SCOPED_TRACE(testing::Message() << "aircraft " << line.aircraft << " at " << to_ms(line.sent));
    const engine::Report& report = line.report;
    ASSERT_TRUE(replies.emplace(line.aircraft, report.target.kind, line.sent).second)
        << "a reply twice";
    ASSERT_GE(report.time - std::exchange(times[report.target], report.time), 16ms);
    ASSERT_GT(report.seq, std::exchange(seqs[line.origin.centre - 1], report.seq));
    const TestSky::Line* before = std::exchange(by_number[report.track], &line);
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
inline int renamings(const TestSky& sky) {
  int count = 0;
  std::map<std::size_t, engine::TrackEnd> names;
  for (const TestSky::Line& line : sky.lines) {
    const engine::TrackEnd name{line.report.target, line.report.track};
    const auto [entry, is_new] = names.try_emplace(line.aircraft, name);
    count += std::exchange(entry->second, name) != name ? 1 : 0;
  }
  return count;
}

// Of the slots from `from` on that `centre` served, those that the feed did not.
inline int missed_slots(const TestSky& sky, CentreIndex centre, Duration from) {
  std::set<std::pair<std::size_t, Duration>> shown;
  for (const TestSky::Line& line : sky.lines) {
    shown.emplace(line.aircraft, line.sent);
  }
  return static_cast<int>(
      std::ranges::count_if(sky.published[centre], [&](const TestSky::Line& line) {
        return line.sent > from && line.sent < sky.now - 1s &&
               !shown.contains({line.aircraft, line.sent});
      }));
}

inline Duration oldest(const TestSky& sky) {
  return std::ranges::max(sky.lines | std::views::transform([](const TestSky::Line& it) {
                            return it.shown - it.sent;
                          }));
}

inline std::set<int> centres_shown(const TestSky& sky, Duration from,
                                   std::optional<std::size_t> aircraft = {}) {
  std::set<int> centres;
  for (const TestSky::Line& line : sky.lines) {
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

}  // namespace wam::feed::joining
