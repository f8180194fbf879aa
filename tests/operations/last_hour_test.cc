// `wam archive` at five past, after the node has stopped just before the hour.
#include "../faults/sabotage.h"
#include "net/loop.h"
#include "recording/recording.h"
#include "recording/sample_data.h"
#include "workbench.h"

namespace wam::operations {
namespace {

using LastHour = Workbench;

TEST_F(LastHour, IsCopiedAndItsEndIsMissed) {
  const WallTime now = net::wall_now();
  const WallTime hour = now - Duration(now.ns) % 1h;
  recording::Cut cut = recording::sample::cut_after(nullptr, 1);
  cut.tick.time = hour - 3s;
  recording::Recording node(recording::real_file_system(), path("n1"));
  node.append_blocks(std::vector{recording::sample::block({1, 1})});
  node.append_cuts({&cut, 1});

  const faults::Switches switches{.clock_error_s = (hour + 5min - now) / 1s};
  folder.write("switches", std::string(reinterpret_cast<const char*>(&switches), sizeof switches));
  ::setenv("WAM_SABOTAGE", path("switches").c_str(), 1);
  ::setenv("LD_PRELOAD", SABOTAGE_LIBRARY, 1);
  const Result run = wam("archive n1 --out backup");
  ::unsetenv("LD_PRELOAD");
  EXPECT_THAT(run.text, testing::HasSubstr("added"));
  EXPECT_EQ(run.code, 1);
}

}  // namespace
}  // namespace wam::operations
