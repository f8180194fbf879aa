// What a node's heartbeat says for the verdict.
#pragma once

#include <optional>
#include <string>

#include "geo/time.h"

namespace wam::cluster {

struct ServiceNews {
  std::string certificate_serial;
  std::optional<WallTime> certificate_expires;
  std::optional<WallTime> client_certificate_expires;  // The first of its stations' and feeds'.
  WallTime certificate_issued;
};

}  // namespace wam::cluster
