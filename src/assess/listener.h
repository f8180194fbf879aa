// Turns receptions and reports into flights, a slice of time at a time, on all cores.
#pragma once

#include <tbb/enumerable_thread_specific.h>
#include <array>
#include <functional>
#include <map>
#include <set>

#include "assess/flight_log.h"
#include "assess/hearing.h"

namespace wam::assess {

class Listener {
 public:
  // Receptions are counted in `period`. `log` must outlive this.
  Listener(Span period, const FlightLog& log);

  void use(const Network& network);  // Before any report that was made with it.
  void add(const engine::Report& report);
  void add(std::span<const Reception> receptions, bool backlog);  // On many threads at once.

  // Takes in the receptions of `slice`, and drops any earlier. The reports of the next
  // kLongestBridge must have been added.
  void listen(Span slice, const ServiceLog& service);
  // Shows each flight, on many threads at once. It is forgotten unless `visit` returns true.
  void each_flight(const std::function<bool(Flight&)>& visit);

  [[nodiscard]] WallTime first_heard() const;
  [[nodiscard]] ReceptionCounts counts_of(StationId station) const;

 private:
  // What one shard has found for one station.
  struct News : StationNews {
    ReceptionCounts counts;
  };
  // Receptions come seconds before their slice, and are not looked at again until it is near.
  struct Waiting {
    std::vector<Heard> heard;
    WallTime earliest;  // None is earlier.
  };
  // Some of the targets, and the Mode A/C receptions of some of the stations.
  struct Shard {
    std::vector<Waiting> waiting;
    std::vector<Heard> heard;  // In the slice.
    std::vector<HeardReply> replies;
    std::map<engine::Target, Flight> flights;
    boost::unordered_flat_map<StationId, News> news;
    WallTime first_heard{kLatestTimeNs};
  };
  static constexpr std::size_t kShards = 251;  // A prime, since stations' ids may go in steps.
  using Intake = std::array<std::vector<Heard>, kShards>;

  [[nodiscard]] Flight& flight_of(const engine::Target& target);
  void redate_slow_stamps();
  void gather(std::size_t index, Span slice);
  void sort_out(std::span<Heard> of_one_key, Shard& shard);
  void note_shared(std::span<const HeardReply> replies, Shard& shard) const;
  void tell(StationWatch& station, Span slice);
  void hear(Shard& shard, Span slice, const ServiceLog& service);

  Span period_;
  const FlightLog* log_;
  StationWatches stations_;
  std::vector<Beacon> beacons_;
  std::set<StationId> slow_;  // Their stamps are behind UTC.
  tbb::enumerable_thread_specific<Intake> intakes_;
  std::array<Shard, kShards> shards_;
};

}  // namespace wam::assess
