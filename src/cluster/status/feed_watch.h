// Remembers the feeds that have been connected to this node, so that one which goes is missed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/operator_protocol.h"

namespace wam::cluster {

class FeedWatch {
 public:
  // Once a second, with the certificates of the consumers that are connected.
  void review(const std::vector<const Certificate*>& connected, const recording::Settings& settings,
              WallTime now);
  [[nodiscard]] std::vector<FeedStatus> feeds() const;

 private:
  struct Feed {
    Certificate certificate;
    WallTime since;
    WallTime seen;
    bool is_connected = true;
    bool counts = false;
  };

  std::map<std::string, Feed> feeds_;  // By holder.
};

}  // namespace wam::cluster
