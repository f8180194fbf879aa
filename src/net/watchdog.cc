#include "net/watchdog.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <cstddef>
#include <cstdlib>
#include <string_view>

#include "net/loop.h"

namespace wam::net {

// NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread yet.
Watchdog::Watchdog() {
  if (const char* address = std::getenv("NOTIFY_SOCKET")) {
    address_ = address;
    ::unsetenv("NOTIFY_SOCKET");
    socket_ = Descriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  }
}
// NOLINTEND(concurrency-mt-unsafe)

void Watchdog::reassure() {
  if (address_.empty() || steady_now() < due_) {
    return;
  }
  due_ = steady_now() + 1s;
  sockaddr_un to{.sun_family = AF_UNIX};
  const std::size_t size = address_.copy(to.sun_path, sizeof(to.sun_path));
  if (address_.starts_with('@')) {  // An abstract name.
    to.sun_path[0] = '\0';
  }
  constexpr std::string_view kAlive = "READY=1\nWATCHDOG=1";
  ::sendto(socket_.get(), kAlive.data(), kAlive.size(), MSG_NOSIGNAL,
           reinterpret_cast<const sockaddr*>(&to),
           static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + size));
}

}  // namespace wam::net
