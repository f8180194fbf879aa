#include "engine/mode_ac/grouping/waiting_room.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/calibration/ideal_context.h"
#include "engine/mode_ac/grouping/burst.h"

namespace wam::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Stations = std::vector<StationId>;

constexpr NetworkTime kStart{1'800'000'000'000'000'000};

// Each station's clock is 7 us behind the one before. The ids share their low bits.
class Room : public testing::Test {
 protected:
  static constexpr StationId kIdStep = 512;

  Room() {
    Network network;
    for (StationId station = 1; station <= 4; ++station) {
      network.stations.push_back({station * kIdStep + station / 4, "", {50.0 + station, 8, 0}});
    }
    sites = std::make_shared<const Sites>(std::make_shared<const Network>(network));
  }

  void hear(StationId station, Code code, Duration at) {
    heard.push_back({{(kStart + at - station * 7us).ns}, (*sites)[station - 1].id, -2000, code});
  }

  Context context_at(Duration now) const {
    Context::Parts parts = ideal_parts(sites, {1, WallTime{kStart.ns} + now});
    std::vector<StationClock> clocks = ideal_clocks(*sites, parts.tick.time, 20);
    for (int station = 0; StationClock & clock : clocks) {
      clock.network_at = clock.network_at + ++station * 7us + clocks_moved;
    }
    parts.clocks = std::make_shared<const ClockTable>(sites, clocks);
    return Context(parts);
  }

  // The stations of each run. Nothing is grouped.
  std::vector<Stations> look(Duration horizon) {
    const Context context = context_at(horizon + 100ms);
    std::vector<Stations> runs;
    const auto visit = [&](Ripe& ripe, std::span<engine::Run> all) {
      for (const engine::Run run : all) {
        Stations& stations = runs.emplace_back();
        for (std::uint32_t place = run.first; place < run.end; ++place) {
          if (ripe.columns().is_free(place)) {
            stations.push_back(ripe[place].station() + 1);
            append_calibrated(ripe[place], context, calibrated);
          }
        }
        EXPECT_EQ(stations.size(), run.free);
      }
    };
    room.take_in(std::exchange(heard, {}), context, refusals);
    room.look(kStart + horizon, context, 1, visit, refusals);
    return runs;
  }

  std::shared_ptr<const Sites> sites;
  std::vector<ModeAcReception> heard;
  Duration clocks_moved{};
  WaitingRoom room;
  RefusalCounts refusals;
  std::vector<Leftover> calibrated;
};

TEST(Waiting, KeepsAllOfASignalThatItsNoiseDependsOn) {
  for (std::int16_t signal = -9000; signal < 1000; ++signal) {
    const Waiting waiting = Waiting::of({.signal_centi_dbfs = signal}, UINT16_MAX, {}, {});
    ASSERT_EQ(NoiseBySignal::band_of(waiting.signal_centi_dbfs()), NoiseBySignal::band_of(signal));
  }
}

TEST_F(Room, DividesByCodeAndByGapsAndSortsByTime) {
  hear(1, 07000, 10300us);
  hear(2, 01200, 10200us);
  hear(3, 07000, 10100us);
  hear(4, 07000, 15ms);
  EXPECT_THAT(look(5ms), IsEmpty());
  EXPECT_THAT(look(25ms), ElementsAre(Stations{2}, Stations{3, 1}, Stations{4}));
  EXPECT_THAT(look(50ms), IsEmpty());
}

TEST_F(Room, AReplyAcrossTheHorizonIsSeenWhole) {
  hear(1, 07000, 24900us);
  hear(2, 07000, 25400us);
  EXPECT_THAT(look(25ms), ElementsAre(Stations{1, 2}));
}

TEST_F(Room, ALateReceptionMeetsItsCompanionsUntilTheyAreTooOld) {
  hear(1, 07000, 10ms);
  hear(2, 01200, 10ms);
  look(25ms);
  hear(3, 07000, 9900us);
  EXPECT_THAT(look(800ms), ElementsAre(Stations{3, 1}));
  look(2200ms);
  EXPECT_EQ(refusals[Refusal::kUngrouped], 3U);
}

TEST_F(Room, AGroupIsCalibratedWithTheNewestTableUnlessAClockHasBeenFoundFarAway) {
  hear(1, 07000 + kCodeCount, 10ms);
  hear(4, 07000, 40ms);
  look(0ms);
  clocks_moved = 3ns;
  look(25ms);
  clocks_moved = 100ms;
  EXPECT_THAT(look(50ms), ElementsAre(Stations{4}));
  ASSERT_EQ(calibrated.size(), 1U);
  EXPECT_EQ(calibrated[0].time, kStart + 10ms + 3ns);
  EXPECT_EQ(calibrated[0].code, 07000);
  EXPECT_TRUE(calibrated[0].ident);
}

// Only the low 32 bits of its time are kept.
TEST_F(Room, NothingComesBackAfterAPause) {
  constexpr Duration kRound{std::int64_t{1} << 32};
  hear(1, 07000, 10ms);
  hear(2, 07000, 40ms);
  look(25ms);
  hear(3, 07000, kRound + 10ms);
  look(kRound + 25ms);
  hear(4, 07000, kRound + 10100us);
  EXPECT_THAT(look(kRound + 50ms), ElementsAre(Stations{3, 4}));
  EXPECT_EQ(refusals[Refusal::kUngrouped], 2U);
}

TEST_F(Room, ARepeatIsCountedAndNotSeen) {
  hear(1, 07000, 10ms);
  hear(2, 07000, 10ms);
  hear(1, 07000, 10ms);
  EXPECT_THAT(look(25ms), ElementsAre(Stations{1, 2}));
  hear(2, 07000, 10ms);
  EXPECT_THAT(look(50ms), ElementsAre(Stations{1, 2}));
  EXPECT_EQ(refusals[Refusal::kRepeat], 2U);
}

TEST_F(Room, ALoadedCopyGoesOnAlike) {
  hear(1, 07000, 10ms);
  hear(2, 07000, 40ms);
  hear(4, 07000, 10200us);
  look(25ms);
  hear(2, 07000, 9900us);
  look(26ms);
  serial::Writer writer;
  writer.put(room);
  const Bytes saved = writer.take();
  serial::Reader reader(saved);
  room = reader.next<WaitingRoom>();
  ASSERT_TRUE(reader.ok());
  hear(3, 07000, 10100us);
  EXPECT_THAT(look(50ms), ElementsAre(Stations{2, 1, 3, 4}, Stations{2}));
}

}  // namespace
}  // namespace wam::engine
