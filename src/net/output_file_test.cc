#include "net/output_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>
#include <array>
#include <future>

namespace wam::net {
namespace {

TEST(OutputFile, WaitsForRoomInAPipeThatIsNonBlocking) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Descriptor reading(ends[0]);
  const std::string text(4 << 20, 'x');
  auto written = std::async(std::launch::async, [&] {
    const Descriptor writing(ends[1]);
    return ::fcntl(writing.get(), F_SETFL, O_NONBLOCK) == 0 && write_all(writing.get(), text);
  });
  std::size_t total = 0;
  std::array<char, 100> some{};
  for (ssize_t size = 0; (size = ::read(reading.get(), some.data(), some.size())) > 0;) {
    total += static_cast<std::size_t>(size);
  }
  EXPECT_TRUE(written.get());
  EXPECT_EQ(total, text.size());
}

}  // namespace
}  // namespace wam::net
