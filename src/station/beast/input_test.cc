#include "station/beast/input.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>
#include <array>
#include <cstdlib>
#include <numeric>

#include "base/error.h"
#include "net/socket.h"

namespace wam::station::beast {
namespace {

// A pseudo-terminal starts as a serial port does after a boot.
TEST(BeastInput, ASerialPortPassesEveryByteAndFailsWhenUnplugged) {
  net::Descriptor receiver(::posix_openpt(O_RDWR | O_NOCTTY));
  std::array<char, 64> port{};
  ASSERT_EQ(::unlockpt(receiver.get()), 0);
  ASSERT_EQ(::ptsname_r(receiver.get(), port.data(), port.size()), 0);
  const std::unique_ptr<Input> input = file_input(port.data());

  Bytes sent(256);
  std::iota(sent.begin(), sent.end(), 0);
  ASSERT_EQ(::write(receiver.get(), sent.data(), sent.size()), 256);
  Bytes got(sent.size());
  std::size_t count = 0;
  for (const SteadyTime end = net::steady_now() + 10s;
       count < got.size() && net::steady_now() < end;) {
    count += input->read(std::span(got).subspan(count)).bytes;
  }
  EXPECT_EQ(got, sent);

  std::array<char, 64> commands{};
  ASSERT_GT(::read(receiver.get(), commands.data(), commands.size() - 1), 0);
  EXPECT_THAT(commands.data(), ::testing::EndsWith("1J"));

  receiver = net::Descriptor();
  EXPECT_THROW(static_cast<void>(input->read(got)), Error);
}

}  // namespace
}  // namespace wam::station::beast
