#include "station/shard.h"

#include <utility>

namespace wam::station {
namespace {

constexpr Duration kBetweenStatuses = 20ms;
// Bounds the time away from the connections when the receptions are behind the clock.
constexpr int kMostPerStep = 10'000;

}  // namespace

Shard::Shard(const net::ClusterFile& cluster, const GatewayPlan& plan,
             const std::vector<StationId>& stations, bool connections_per_station, Acked acked)
    : acked_(acked),
      uplink_(loop_, cluster, plan, stations, connections_per_station,
              [this](const Run& run) {
                if (acked_.file != nullptr) {
                  acked_.file->on_saved(acked_.centre, run, acked_rows_);
                }
              }),
      thread_(std::async(std::launch::async, [this] { run(); })) {}

void Shard::add(std::vector<Reception> receptions) {
  const std::scoped_lock lock(mutex_);
  waiting_.push_back(std::move(receptions));
}

void Shard::add(std::vector<TapeHead> heads) {
  const std::scoped_lock lock(mutex_);
  heads_ = std::move(heads);
}

Uplink::Status Shard::status() {
  if (thread_.wait_for(0s) == std::future_status::ready) {
    thread_.get();
  }
  const std::scoped_lock lock(mutex_);
  return status_;
}

void Shard::run() {
  for (SteadyTime status_at; !stopping_;) {
    const bool behind = hand_over_what_is_due();
    if (dropping_) {
      uplink_.drop();
    }
    const SteadyTime next = uplink_.flush();
    // Receipts left unread would look like slow gateways, and resending would slow us further.
    loop_.run_ready();
    if (!behind) {
      loop_.run_for(next - net::steady_now());
    }
    if (!acked_rows_.empty()) {
      acked_.file->write(acked_rows_);
      acked_rows_.clear();
    }
    if (const SteadyTime now = net::steady_now(); now >= status_at) {
      status_at = now + kBetweenStatuses;
      Uplink::Status status = uplink_.status();
      const std::scoped_lock lock(mutex_);
      status_ = std::move(status);
    }
  }
}

// True if more is due already.
bool Shard::hand_over_what_is_due() {
  const WallTime now = net::wall_now();
  for (int count = 0; count < kMostPerStep; ++count) {
    if ((handed_over_ == batch_.size() && !take_batch()) || batch_[handed_over_].delivered > now) {
      return false;
    }
    uplink_.hand_over(batch_[handed_over_++]);
  }
  return true;
}

bool Shard::take_batch() {
  const std::scoped_lock lock(mutex_);
  for (TapeHead& head : std::exchange(heads_, {})) {
    uplink_.hand_over(std::move(head));
  }
  if (waiting_.empty()) {
    return false;
  }
  batch_ = std::move(waiting_.front());
  waiting_.pop_front();
  handed_over_ = 0;
  return true;
}

}  // namespace wam::station
