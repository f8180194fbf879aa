// One of a player's threads. It is given its stations' receptions ahead of time, and hands each to
// an uplink when it is due by the wall clock, by which a sender and the cluster judge its age.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <mutex>
#include <string>
#include <vector>

#include "station/acked_file.h"
#include "station/uplink.h"

namespace wam::station {

class Shard {
 public:
  struct Acked {
    AckedFile* file = nullptr;  // Optional.
    std::size_t centre = 0;
  };

  // As for Uplink.
  Shard(const net::ClusterFile& cluster, const GatewayPlan& plan,
        const std::vector<StationId>& stations, bool connections_per_station, Acked acked);
  ~Shard() { stopping_ = true; }
  Shard(const Shard&) = delete;
  Shard& operator=(const Shard&) = delete;

  void add(std::vector<Reception> receptions);                // At least one.
  void add(std::vector<TapeHead> heads);                      // Once.
  void set_dropping(bool dropping) { dropping_ = dropping; }  // What becomes due.

  // What it counts as saved has been written. Throws whatever has stopped the thread.
  [[nodiscard]] Uplink::Status status();

 private:
  void run();
  bool hand_over_what_is_due();
  bool take_batch();

  Acked acked_;
  net::Loop loop_;
  Uplink uplink_;
  std::string acked_rows_;
  std::vector<Reception> batch_;
  std::size_t handed_over_ = 0;  // Of batch_.

  std::mutex mutex_;
  std::deque<std::vector<Reception>> waiting_;
  std::vector<TapeHead> heads_;
  Uplink::Status status_{.connected = false};

  std::atomic<bool> dropping_ = false;
  std::atomic<bool> stopping_ = false;
  std::future<void> thread_;  // Last, so that it is awaited before the rest goes.
};

}  // namespace wam::station
