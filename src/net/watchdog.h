// Tells systemd that the program has started and is not hung, as sd_notify(3) describes. It does
// nothing if the program was started otherwise.
#pragma once

#include <string>

#include "geo/time.h"
#include "net/descriptor.h"

namespace wam::net {

class Watchdog {
 public:
  // Make it before any thread or child. It takes the socket's name out of the environment, since
  // etcd would speak on it too.
  Watchdog();

  // Call it at least every few seconds, from the loop whose hanging should end the program.
  void reassure();

 private:
  std::string address_;
  Descriptor socket_;
  SteadyTime due_;
};

}  // namespace wam::net
