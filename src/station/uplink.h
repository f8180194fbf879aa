// Gets the receptions of many stations acknowledged by a cluster, over TLS. It keeps in memory all
// that is unacknowledged, unless it is on a tape. Use it on its loop's thread.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "station/gateway_plan.h"
#include "station/link.h"
#include "station/tape.h"

namespace wam::station {

class Uplink {
 public:
  struct Status {
    // Counts of receptions.
    std::uint64_t handed_over = 0;
    std::uint64_t sent = 0;  // Repeats included.
    std::uint64_t saved = 0;
    std::uint64_t rejected = 0;
    std::uint64_t dropped = 0;

    bool connected = true;
    bool barred = true;   // All that is unacknowledged is refused until an operator acts.
    std::string trouble;  // Why something is unacknowledged or unconnected, if that is known.

    void add(const Status& other);
    [[nodiscard]] std::uint64_t settled() const { return saved + rejected + dropped; }
    [[nodiscard]] bool is_idle() const { return handed_over == settled(); }
  };

  // Dials for `stations` a few at a time, and for any other when it first appears. Unless each has
  // connections of its own, those of one group share some, with the concentrator's keys. `cluster`
  // and `plan` must outlive this. Throws Error.
  Uplink(net::Loop& loop, const net::ClusterFile& cluster, const GatewayPlan& plan,
         const std::vector<StationId>& stations, bool connections_per_station,
         std::function<void(const Run&)> on_saved);

  // flush() sends what has been handed over, and returns when to call it next. A station with
  // connections of its own sends when its agent would. A reception counts as fresh by its
  // `delivered` and this machine's wall clock.
  void hand_over(const Reception& reception);
  void hand_over(TapeHead head);  // Its receptions, as they become due.
  SteadyTime flush();
  void drop();  // What is not yet sent, when no more can be kept.

  [[nodiscard]] Status status() const;

 private:
  struct Group {
    RunMaker runs{new_stream()};
    std::vector<TapeHead> heads;
    bool has_put_back = false;
    std::unique_ptr<Link> link;
    SteadyTime next_upload;
  };

  void dial_more();
  Group& group_of(StationId station);
  void connect(Group& group, StationId station);
  void play_tapes(Group& group);
  void on_settled(Group& group, const Run& run, Outcome outcome);

  net::Loop& loop_;
  const net::ClusterFile& cluster_;
  const GatewayPlan& plan_;
  bool connections_per_station_;
  std::size_t most_backlog_;  // Of a group that plays tapes.
  std::function<void(const Run&)> on_saved_;
  std::vector<StationId> undialled_;
  std::map<std::size_t, Group> groups_;
  boost::unordered_flat_map<StationId, Group*> group_by_station_;
  Status counts_;
};

}  // namespace wam::station
