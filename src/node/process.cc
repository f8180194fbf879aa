#include "node/process.h"

#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "console/options.h"
#include "node/port.h"
#include "recording/whole_file.h"

namespace wam::node {

ProcessGroup::ProcessGroup(std::filesystem::path file) : file_(std::move(file)) {
  if (::getpgrp() != ::getpid() && ::setpgid(0, 0) != 0) {
    throw Error("cannot make a process group: {}", std::strerror(errno));
  }
  recording::replace_file(file_, fmt::format("{}\n", ::getpid()));
}

ProcessGroup::~ProcessGroup() {
  std::error_code ignored;
  std::filesystem::remove(file_, ignored);
}

std::size_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

CallerLimits caller_limits(std::size_t descriptors) {
  return {.clients = std::min(PortOptions{}.max_clients, descriptors / 2),
          .handshakes = std::min(net::ListenerOptions{}.max_handshakes, descriptors / 8),
          .console_connections = std::min(console::Options{}.max_connections, descriptors / 16),
          .history_descriptors = descriptors / 8};
}

}  // namespace wam::node
