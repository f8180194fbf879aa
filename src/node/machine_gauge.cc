#include "node/machine_gauge.h"

#include <pthread.h>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "net/loop.h"
#include "node/process_times.h"
#include "recording/sync_time.h"

namespace wam::node {
namespace {

using cluster::MachineLoad;

constexpr Duration kBetweenWakes = 50ms;
constexpr Duration kBetweenSamples = 1s;
constexpr Duration kCertainPause = 100ms;
// Less than that counts beyond this thread's wait for a core, as when a host runs other guests.
constexpr Duration kShortestPause = 15ms;
// With the time since their last heartbeats, the others then take it for gone, and it them.
constexpr Duration kPauseThatLosesTouch = 200ms;
constexpr Duration kTouchIsRegainedIn = 1s;

struct Sample {
  SteadyTime at;
  ProcessTimes times;
  recording::SyncTime::Total syncs;
  std::uint32_t pauses = 0;
  Duration paused{};
};

MachineLoad load_between(const Sample& first, const Sample& last) {
  const auto pct = [span = last.at - first.at](Duration part) {
    return static_cast<std::uint32_t>((100 * std::max<Duration>(part, 0s) + span / 2) / span);
  };
  const auto pct_of = [&](Duration ProcessTimes::*total) {
    return pct(last.times.*total - first.times.*total);
  };
  MachineLoad load{
      .cpu_allowed_pct = last.times.cpu_allowed_pct,
      .own_waiting_pct = pct_of(&ProcessTimes::own_waiting),
      .engine_waiting_pct = pct_of(&ProcessTimes::engine_waiting),
      .pauses = last.pauses - first.pauses,
      .paused_pct = pct(last.paused - first.paused),
      .memory_mb = static_cast<std::uint32_t>(last.times.memory_bytes / 1'000'000),
      .memory_allowed_mb = static_cast<std::uint32_t>(last.times.memory_allowed_bytes / 1'000'000)};
  for (std::size_t job = 0; job < load.cpu_pct.size(); ++job) {
    load.cpu_pct.at(job) = pct(last.times.used.at(job) - first.times.used.at(job));
  }
  const auto less = [](std::uint32_t a, std::uint32_t b) { return a - std::min(a, b); };
  // The engine runs a little below the usual priority, so it is among what is niced.
  const std::uint32_t others_niced = less(pct_of(&ProcessTimes::niced), load.cpu_used_pct());
  load.cpu_free_pct = std::min(pct_of(&ProcessTimes::idle) + others_niced,
                               less(load.cpu_allowed_pct, load.cpu_used_pct()));
  const auto syncs = static_cast<std::int64_t>(last.syncs.finished - first.syncs.finished);
  load.sync_us = static_cast<std::uint32_t>(
      std::min<Duration>((last.syncs.waited - first.syncs.waited) / std::max(syncs, 1L), 1h) / 1us);
  return load;
}

}  // namespace

class MachineGauge::State {
 public:
  std::optional<MachineLoad> read() {
    const std::scoped_lock held(mutex_);
    const SteadyTime now = net::steady_now();
    if (load_) {
      // This thread may be the first to run again.
      load_->has_just_paused = now < out_of_touch_until_ || now - due_ >= kPauseThatLosesTouch;
    }
    return load_;
  }

 private:
  void run(const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "wam-gauge");
    std::unique_lock held(mutex_);
    while (!stop.stop_requested()) {
      const SteadyTime now = net::steady_now();
      note_lateness(now);
      if (samples_.empty() || now - samples_.back().at >= kBetweenSamples) {
        held.unlock();
        const std::optional<MachineLoad> load = sample(now);
        held.lock();
        load_ = load;
      }
      wake_.wait_for(held, stop, due_ - net::steady_now(), [] { return false; });
    }
  }

  void note_lateness(SteadyTime now) {
    const Duration late = now - std::exchange(due_, now + kBetweenWakes);
    const Duration waiting = own_thread_waiting();
    const Duration stood_still = late - (waiting - std::exchange(waiting_, waiting));
    if (late >= kCertainPause || stood_still >= kShortestPause) {
      ++pauses_;
      paused_ += late;
    }
    if (late >= kPauseThatLosesTouch) {
      out_of_touch_until_ = now + kTouchIsRegainedIn;
    }
  }

  std::optional<MachineLoad> sample(SteadyTime now) {
    samples_.push_back({now, reader_.read(), recording::SyncTime::total(), pauses_, paused_});
    while (samples_.size() > 2 && now - samples_[1].at >= cluster::kLoadWindow) {
      samples_.pop_front();
    }
    return samples_.size() > 1 ? std::optional(load_between(samples_.front(), samples_.back()))
                               : std::nullopt;
  }

  ProcessReader reader_;
  std::deque<Sample> samples_;
  std::uint32_t pauses_ = 0;
  Duration paused_{};
  Duration waiting_{};  // This thread's.
  std::mutex mutex_;    // For the rest.
  std::condition_variable_any wake_;
  SteadyTime due_ = net::steady_now();
  SteadyTime out_of_touch_until_;
  std::optional<MachineLoad> load_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

MachineGauge::MachineGauge() : state_(std::make_unique<State>()) {}

MachineGauge::~MachineGauge() = default;

std::optional<MachineLoad> MachineGauge::read() const { return state_->read(); }

}  // namespace wam::node
