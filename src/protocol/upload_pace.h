// How often a node reads its stations. More uploads than that cost both ends, and gain nothing.
#pragma once

#include "protocol/station_protocol.h"

namespace wam::cluster {

constexpr Format kUploadPaceFormat{{'W', 'P', 'A'}, 1};

// An empty run, after the mark. Only an agent that has sent it is told the pace.
constexpr ReceptionRange kOfferToKeepPace{kMarkStation, 0, 3};

struct UploadPace {
  Duration period{};
  bool prefer_another = false;  // For as long as one serves.

  bool operator==(const UploadPace&) const = default;
};

}  // namespace wam::cluster
