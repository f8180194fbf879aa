// What a node's heartbeat says for the verdict, and for operators.
#pragma once

#include <optional>
#include <string>

#include "geo/time.h"
#include "protocol/load.h"

namespace wam::cluster {

struct ServiceNews {
  std::string certificate_serial;
  std::optional<WallTime> certificate_expires;
  std::optional<WallTime> client_certificate_expires;  // The first of its stations' and feeds'.
  WallTime certificate_issued;
  std::optional<NodeLoad> load;
};

}  // namespace wam::cluster
