#include "station/receiver_watch.h"

#include <gtest/gtest.h>

#include "radio/lost_lock.h"

namespace wam::station {
namespace {

using enum cluster::ReceiverState;

class Watched : public testing::Test {
 protected:
  std::optional<cluster::AgentCondition> run(int periods, const std::vector<Reception>& each,
                                             bool is_connected = true) {
    std::optional<cluster::AgentCondition> last;
    for (int i = 0; i < periods; ++i) {
      watch.count(each);
      read.receptions += each.size();
      read.bytes += garbage;
      read.garbage_bytes += garbage;
      now = now + cluster::kAgentConditionPeriod;
      last = watch.look(read, is_connected, now);
    }
    return last;
  }

  const std::vector<Reception> frames{
      {.frame = {.size = 2}}, {.frame = {.size = 2}}, {.frame = {.size = 7}}, {.frame = kLostLock}};
  ReceiverWatch watch;
  beast::Decoder::Counters read;
  std::uint64_t garbage = 0;
  SteadyTime now;
};

TEST_F(Watched, RatesAreByKindOnceTheReceiverHasHadTimeToAnswer) {
  EXPECT_FALSE(run(1, {}, false));
  const cluster::AgentCondition condition = run(10, frames).value();
  EXPECT_EQ(condition.receiver, kReceiving);
  EXPECT_EQ(condition.mode_ac_per_min, 60);
  EXPECT_EQ(condition.short_mode_s_per_min, 30);
  EXPECT_EQ(condition.long_mode_s_per_min, 0);
}

TEST_F(Watched, AReceiverThatIsGoneOrMuteOrGarbledIsToldApart) {
  EXPECT_EQ(run(10, frames, false).value().receiver, kReceiving);
  EXPECT_EQ(run(1, {}, false).value().receiver, kOutOfReach);
  EXPECT_EQ(run(5, {}).value().receiver, kMute);
  garbage = 1000;
  EXPECT_EQ(run(1, {}).value().receiver, kGarbled);
}

}  // namespace
}  // namespace wam::station
