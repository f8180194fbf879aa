// The ADS-B of a feed as an ASTERIX source of its own: CAT021 for each report, and CAT023 every
// second. docs/asterix.md says what each item holds.
#pragma once

#include <unordered_map>

#include "feed/area.h"
#include "feed/asterix/record.h"

namespace wam::feed::asterix {

class AdsbSource {
 public:
  // `sink` gets one block at a time.
  AdsbSource(SourceId id, const Area& area, const Sink& sink)
      : id_(id), area_(area), reports_(21, sink), statuses_(23, sink) {}

  void on_publication(const engine::Publication& publication);
  void on_silence(WallTime now) { send_status({.tick = {.time = now}}); }

 private:
  void send_status(const engine::Publication& publication);

  SourceId id_;
  Area area_;
  Blocks reports_;
  Blocks statuses_;
  // Of each address that was sent lately. After a change of centre, the same may come again.
  std::unordered_map<Address, Step> last_sent_;
  bool shedding_ = false;  // At any time since the last status.
};

}  // namespace wam::feed::asterix
