#include "cluster/ingest/station_marks.h"

#include <gmock/gmock.h>

#include "cluster/peers/test_mesh.h"
#include "recording/lineage.h"

namespace wam::cluster {
namespace {

using Cause = recording::Branch::Cause;
using Finding = Inquiry::Finding;

constexpr std::uint64_t kFirst = recording::branch_id(1, 0);
constexpr std::uint64_t kSecond = recording::branch_id(2, 0);
constexpr WallTime kStop = WallTime{} + 1h;

// History stopped for an hour after tick 999.
struct Marks : testing::Test, TestMesh {
  Marks() : TestMesh(3, 1) {
    wires.wall_time = kStop + 2h;
    mesh.beat();
  }

  const recording::Lineage before{{kFirst, Cause::kFounded, 1}};
  const recording::Lineage after{before[0], {kSecond, Cause::kResumed, 1000, kStop + 1h, kStop}};
  StationMarks marks;
};

TEST_F(Marks, OneStationThatComesLongAfterTheStartIsNamedAndMakesNoLeap) {
  mesh.claim(&Heartbeat::past).newest_report = kStop + 2h;
  const Inquiry inquiry(mesh, after, {.tick = {100'000}});
  marks.on_shown(1, {kFirst, 2000});
  marks.on_run(1, 7);
  marks.on_settled({kSecond, 100'000}, inquiry);
  EXPECT_EQ(inquiry.weigh(marks.to_offer()), Finding::kGoOn);
  std::vector<std::string> problems;
  marks.add_problems(problems);
  EXPECT_THAT(problems, testing::ElementsAre(testing::HasSubstr("station 7")));

  marks.on_run(1, 8);
  EXPECT_EQ(inquiry.weigh(marks.to_offer()), Finding::kBreak);
}

TEST_F(Marks, AGatewayVouchesForAgentsWithoutMarksOnlyIfItSawTheStopBegin) {
  mesh.claim(&Heartbeat::past).newest_report = kStop;
  for (const TickNumber seen : {999, 500}) {
    marks = {};
    marks.on_settled({kFirst, seen}, {mesh, before, {.tick = {seen}}});
    marks.on_run(1, 7);
    marks.on_run(1, 8);
    const Inquiry inquiry(mesh, after, {.tick = {1100}});
    marks.on_settled({kSecond, 1100}, inquiry);
    EXPECT_EQ(inquiry.weigh(marks.to_offer()), seen == 999 ? Finding::kGoOn : Finding::kDoubt);
  }
}

}  // namespace
}  // namespace wam::cluster
