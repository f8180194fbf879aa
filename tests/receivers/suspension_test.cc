// A machine that is suspended. The linker sends our calls of clock_gettime() here.
#include <gtest/gtest.h>
#include <ctime>

#include "feed/fan_out.h"
#include "feed/test_reports.h"
#include "feed/writer.h"
#include "net/loop.h"

namespace {

std::time_t seconds_suspended = 0;

}  // namespace

int real_clock_gettime(clockid_t clock, timespec* time) asm("__real_clock_gettime");
int wrapped_clock_gettime(clockid_t clock, timespec* time) asm("__wrap_clock_gettime");

int wrapped_clock_gettime(clockid_t clock, timespec* time) {
  const int result = real_clock_gettime(clock, time);
  time->tv_sec += clock == CLOCK_BOOTTIME ? seconds_suspended : 0;
  return result;
}

namespace wam::feed {
namespace {

TEST(Suspension, AgesTheReportsThatWaitedForADisplay) {
  int shown = 0;
  FanOut displays(net::steady_now, FanOut::Wants::kOnlyCurrent);
  displays.add(make_writer({OutputFormat::kSbs}, [&](std::string_view) { ++shown; }));
  const engine::Publication publication = test_publication({test_report()});
  displays.on_publication(publication);
  seconds_suspended += 10;
  displays.on_publication(publication);
  EXPECT_EQ(shown, 1);
}

TEST(Suspension, DoesNotDelayLaterTimers) {
  seconds_suspended += 3600;
  net::Loop loop;
  net::Timer timer(loop);
  bool fired = false;
  timer.after(1ms, [&] {
    fired = true;
    loop.stop();
  });
  loop.run_for(30s);
  EXPECT_TRUE(fired);
}

}  // namespace
}  // namespace wam::feed
