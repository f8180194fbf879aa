#include "station/player_centre.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/contains.h"

namespace wam::station {
namespace {

// One sends about 2M receptions/s. Three nodes make six groups of stations, which divide evenly.
constexpr unsigned kMostShards = 6;
// One carries about 300 stations that have connections of their own.
constexpr unsigned kMostShardsOfAgents = 12;

unsigned shard_count(const PlayOptions& options) {
  const unsigned cores = std::thread::hardware_concurrency();
  return options.connections_per_station ? std::clamp(cores, 1U, kMostShardsOfAgents)
                                         : std::clamp(cores / 2, 1U, kMostShards);
}

}  // namespace

PlayerCentre::PlayerCentre(const net::ClusterFile& cluster, const PlayOptions& options,
                           const std::vector<Station>& stations, std::optional<std::size_t> number,
                           const Shard::Acked& acked)
    : options_(options),
      plan_(cluster.settings.members, stations, number),
      batches_(shard_count(options)),
      last_saved_(net::steady_now()) {
  std::vector<std::vector<StationId>> dealt(batches_.size());
  for (const Station& station : stations) {
    if (const auto shard = shard_of(station.id)) {
      dealt[*shard].push_back(station.id);
    }
  }
  for (const std::vector<StationId>& ids : dealt) {
    shards_.emplace_back(cluster, plan_, ids, options.connections_per_station, acked);
  }
}

// None for another program's station.
std::optional<std::size_t> PlayerCentre::shard_of(StationId station) {
  const auto [known, is_new] = shard_by_station_.try_emplace(station);
  if (is_new && plan_.part_of(station, options_.shares) == options_.share &&
      (!options_.only || contains(*options_.only, station))) {
    known->second = (options_.connections_per_station ? own_stations_++ : plan_.group_of(station)) %
                    batches_.size();
  }
  return known->second;
}

void PlayerCentre::deal(const Reception& reception) {
  if (const auto shard = shard_of(reception.station)) {
    batches_[*shard].push_back(reception);
    ++dealt_;
  }
}

void PlayerCentre::pass_on() {
  for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
    if (!batches_[shard].empty()) {
      shards_[shard].add(batches_[shard]);
      batches_[shard].clear();
    }
  }
}

void PlayerCentre::play(const Tape& tape, Duration shift) {
  std::vector<std::vector<TapeHead>> heads(shards_.size());
  for (const StationId station : tape.stations()) {
    if (const auto shard = shard_of(station)) {
      heads[*shard].emplace_back(tape, station, shift);
      dealt_ += tape.receptions_of(station);
    }
  }
  for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
    shards_[shard].add(std::move(heads[shard]));
  }
}

void PlayerCentre::watch(SteadyTime now) {
  const std::uint64_t saved_before = std::exchange(status_, {}).saved;
  for (Shard& shard : shards_) {
    status_.add(shard.status());
  }
  if (status_.saved > saved_before) {
    last_saved_ = now;
  }
}

void PlayerCentre::drop_while_over(std::uint64_t most_waiting) {
  for (Shard& shard : shards_) {
    shard.set_dropping(status_.handed_over - status_.settled() > most_waiting);
  }
}

}  // namespace wam::station
