// The joined picture of two centres, shared between the threads that hear them and those that write
// the outputs. Every output gets the same ticks. Thread-safe.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "feed/joining/coverage.h"
#include "feed/joining/joiner.h"
#include "feed/supply.h"

namespace wam::feed::joining {

class Picture {
 public:
  // An output may fall so far behind. A file then has a gap.
  static constexpr Duration kKeptFor = 60s;

  // A tick with a new track waits until that has been written, or for `patience`. So a disk that
  // stalls costs the outputs only that, and not at each tick.
  Picture(TrackMemory memory, Recall recall, Duration patience = 30ms,
          std::function<SteadyTime()> clock = net::steady_now);

  // These must not outlive the picture. `feed` is that of the centre, which the result is added to.
  [[nodiscard]] std::unique_ptr<Consumer> input(CentreIndex centre, const FanOut& feed);
  [[nodiscard]] std::unique_ptr<Supply> supply(net::Loop& loop, FanOut& outputs);

  // Call it several times a second.
  void review();
  [[nodiscard]] TrackMemory to_save();
  [[nodiscard]] TrackMemory last_to_save();
  void on_synced(std::uint32_t reserved);
  [[nodiscard]] bool is_short_of_numbers() const;
  [[nodiscard]] TrackMemory take_news();  // Waits a moment for some.
  void on_news_written();

 private:
  class Input;
  class Tap;

  struct Entry : Joined {
    std::optional<Coverage::Step> step;
  };

  struct Hold {
    engine::TickNumber from = 0;
    SteadyTime until;
  };

  [[nodiscard]] engine::TickNumber first_tick() const;
  [[nodiscard]] engine::TickNumber first_unready() const;  // With the mutex.
  void add(Joined joined);

  const std::uint64_t run_;  // Random. A bookmark is good only in the process that made it.
  const Duration patience_;
  const std::function<SteadyTime()> clock_;
  mutable std::mutex mutex_;
  std::condition_variable grown_;
  std::optional<Hold> for_news_;
  std::optional<Hold> for_taken_news_;
  Joiner joiner_;
  Coverage coverage_;
  std::deque<std::shared_ptr<const Entry>> ticks_;
  engine::TickNumber first_tick_ = 1;
};

}  // namespace wam::feed::joining
