#include "net/log.h"

#include <gtest/gtest.h>
#include <csignal>
#include <cstdlib>

namespace wam::net {
namespace {

void abort_with_lines_waiting() {
  wait_for_log_at_fatal_signals();
  for (int line = 0; line < 500; ++line) {
    write_to_log(".");
  }
  write_to_log("last words\n");
  std::abort();
}

TEST(LogDeathTest, AnAbortWaitsForTheLastLines) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(abort_with_lines_waiting(), testing::KilledBySignal(SIGABRT), "last words");
}

}  // namespace
}  // namespace wam::net
