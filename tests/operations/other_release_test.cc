// `wam status` and nodes of another release, which end a call that they do not understand.
#include <fmt/core.h>
#include <thread>

#include "net/listener.h"
#include "net/secure_socket.h"
#include "workbench.h"

namespace wam::operations {
namespace {

using OtherRelease = Workbench;

TEST_F(OtherRelease, IsNotCalledDead) {
  ASSERT_EQ(
      wam(fmt::format("init d --network net --disk-gb 1000 --node n1=127.0.0.1:{}", port_of(1)))
          .code,
      0);
  EXPECT_THAT(operate("status").text, testing::StartsWith("NOT SERVING"));

  net::Loop loop;
  std::optional<net::Connection> call;
  const net::Listener node(
      loop, file().credentials(net::Role::kNode, "n1"),
      {.port = static_cast<std::uint16_t>(port_of(1))},
      [&](std::unique_ptr<net::SecureSocket> socket, const net::Holder&) {
        call.emplace(loop, std::move(socket), net::ConnectionOptions{},
                     net::ConnectionHandlers{.on_message = [&](ByteView) { call->close(); },
                                             .on_closed = [](const std::string&) {}});
      });
  Result status;
  std::thread asking([&] {
    status = operate("status");
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  asking.join();
  EXPECT_EQ(status.code, 2);
  EXPECT_THAT(status.text, testing::HasSubstr("use that release's program"));
}

}  // namespace
}  // namespace wam::operations
