#include "engine/mode_ac/grouping/waiting_room.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace wam::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Stations = std::vector<StationId>;

constexpr NetworkTime kStart{1'800'000'000'000'000'000};

class Room : public testing::Test {
 protected:
  void hear(StationId station, Code code, Duration at) {
    const NetworkTime time = kStart + at;
    ASSERT_TRUE(
        room.add({{time.ns - 7000 * std::int64_t{station}}, station, -2000, code}, station, time));
  }

  // The stations of each run. Nothing is grouped.
  std::vector<Stations> look(Duration horizon) {
    std::vector<Stations> runs;
    const auto visit = [&](std::span<Waiting> run) {
      std::ranges::transform(run, std::back_inserter(runs.emplace_back()), &Waiting::station);
    };
    room.look(kStart + horizon + 100ms, kStart + horizon, visit, refusals);
    return runs;
  }

  WaitingRoom room;
  RefusalCounts refusals;
};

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
  room.expire(kStart + 2s, refusals);
  EXPECT_EQ(refusals[Refusal::kUngrouped], 3U);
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
  look(25ms);
  serial::Writer writer;
  writer.put(room);
  const Bytes saved = writer.take();
  serial::Reader reader(saved);
  room = reader.next<WaitingRoom>();
  ASSERT_TRUE(reader.ok());
  hear(3, 07000, 10100us);
  EXPECT_THAT(look(50ms), ElementsAre(Stations{1, 3}, Stations{2}));
}

}  // namespace
}  // namespace wam::engine
