// One of the clusters that a player feeds, with sending threads of its own.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "station/player.h"
#include "station/shard.h"

namespace wam::station {

class PlayerCentre {
 public:
  // `cluster`, `options` and the file of `acked` must outlive this. It has a `number` if
  // there is another. Throws Error.
  PlayerCentre(const net::ClusterFile& cluster, const PlayOptions& options,
               const std::vector<Station>& stations, std::optional<std::size_t> number,
               const Shard::Acked& acked);

  void deal(const Reception& reception);        // It ignores other programs' stations.
  void pass_on();                               // To the threads.
  void play(const Tape& tape, Duration shift);  // In place of those two.
  void watch(SteadyTime now);  // Updates the rest. Throws what has stopped a thread.
  void drop_while_over(std::uint64_t most_waiting);  // As of the last watch().

  [[nodiscard]] const Uplink::Status& status() const { return status_; }
  [[nodiscard]] std::uint64_t unacknowledged() const { return dealt_ - status_.settled(); }
  [[nodiscard]] SteadyTime last_saved() const { return last_saved_; }

 private:
  std::optional<std::size_t> shard_of(StationId station);

  const PlayOptions& options_;
  const GatewayPlan plan_;
  boost::unordered_flat_map<StationId, std::optional<std::size_t>> shard_by_station_;
  std::size_t own_stations_ = 0;
  std::vector<std::vector<Reception>> batches_;  // One for each shard.
  std::uint64_t dealt_ = 0;
  Uplink::Status status_;
  SteadyTime last_saved_;
  std::deque<Shard> shards_;  // Last, because their threads use the rest.
};

}  // namespace wam::station
