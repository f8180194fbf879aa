#include "feed/verdict_log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

namespace wam::feed {
namespace {

using ::testing::HasSubstr;

TEST(VerdictLog, SaysWhenTimesBecomeUncheckedAndWhenThatHasEnded) {
  const auto lines = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(10);
  spdlog::default_logger()->sinks().push_back(lines);
  VerdictLog log;
  std::vector<int> logged_at_s;
  for (int s = 0; s < 200; ++s) {
    log.on_publication({.tick = {.time = WallTime{} + s * 1s},
                        .reports = {{}, {.time_unchecked = s == 10 || s == 50}}});
    logged_at_s.resize(lines->last_raw().size(), s);
  }
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_THAT(logged_at_s, ::testing::ElementsAre(10, 110));
  EXPECT_THAT(lines->last_formatted(),
              ::testing::ElementsAre(HasSubstr("no time of reply"), HasSubstr("no report")));
}

}  // namespace
}  // namespace wam::feed
