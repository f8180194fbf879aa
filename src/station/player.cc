#include "station/player.h"

#include <spdlog/spdlog.h>
#include <unistd.h>
#include <algorithm>
#include <cstdio>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "station/player_centre.h"
#include "station/shift.h"

namespace wam::station {
namespace {

constexpr Duration kReadAhead = 500ms;
constexpr Duration kBatchLength = 20ms;
constexpr std::uint64_t kBatchReceptions = 32'768;

constexpr Duration kConnectPatience = 30s;
// Once the other is connected. A live simulation starts 1.5 s after its command.
constexpr Duration kSecondCentrePatience = 500ms;
// When all that is left is refused until an operator acts.
constexpr Duration kBarredPatience = 6s;
constexpr Duration kProgressEvery = 10s;

// Where the receptions are from before the start, reading far ahead gains nothing.
constexpr std::uint64_t kMostUnacknowledgedOfThePast = 1'000'000;

// Otherwise waiting for a backlog to drain would hold up the fresh receptions behind it, so that
// comes only when a third of the machine's memory is used.
std::uint64_t most_unacknowledged() {
  constexpr std::uint64_t kBytesEach = 100;
  return static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)) / 3 /
         kBytesEach;
}

class Player {
 public:
  Player(const std::vector<net::ClusterFile>& clusters, const PlayOptions& options,
         const std::vector<Station>& stations)
      : options_(options), memory_(options.most_waiting.value_or(most_unacknowledged())) {
    loop_.on_stop_signal([this] { stopped_ = true; });
    if (!options.acked.empty()) {
      acked_.emplace(options.acked, clusters.size());
    }
    for (const net::ClusterFile& cluster : clusters) {
      centres_.emplace_back(cluster, options, stations,
                            clusters.size() > 1 ? std::optional(centres_.size() + 1) : std::nullopt,
                            Shard::Acked{acked_ ? &*acked_ : nullptr, centres_.size()});
    }
  }

  bool run(const std::function<bool(Reception&)>& next) {
    Reception reception;
    more_ = next(reception);
    connect();
    start(more_ ? std::optional(reception.delivered) : std::nullopt);
    for (; more_ && !stopped_; more_ = next(reception)) {
      deal(reception);
    }
    pass_on();
    return finish();
  }

  bool run(const Tape& tape) {
    keeps_all_in_memory_ = false;
    connect();
    start(tape.first_delivered());
    for (PlayerCentre& centre : centres_) {
      centre.play(tape, shift_);
    }
    return finish();
  }

 private:
  bool finish() {
    while (!stopped_ && last().unacknowledged() > 0) {
      wait();
    }
    report();
    if (status_.rejected > 0) {
      throw Error("the cluster refused {} receptions because their times are absurd",
                  status_.rejected);
    }
    if (status_.dropped > 0) {
      throw Error("a centre was so far behind that {} receptions did not fit in memory",
                  status_.dropped);
    }
    return !stopped_;
  }

  [[nodiscard]] const PlayerCentre& first() const {
    return *std::ranges::min_element(centres_, {}, &PlayerCentre::unacknowledged);
  }
  [[nodiscard]] const PlayerCentre& last() const {
    return *std::ranges::max_element(centres_, {}, &PlayerCentre::unacknowledged);
  }

  void connect() {
    const auto is_connected = [](const PlayerCentre& centre) { return centre.status().connected; };
    const SteadyTime limit = net::steady_now() + std::min(kConnectPatience, options_.patience);
    for (wait(); !stopped_ && std::ranges::none_of(centres_, is_connected); wait()) {
      if (net::steady_now() > limit) {
        throw Error("cannot reach the cluster: {}", trouble());
      }
    }
    for (const SteadyTime end = net::steady_now() + kSecondCentrePatience;
         !stopped_ && !status_.connected && net::steady_now() < end;) {
      wait();
    }
  }

  void start(std::optional<WallTime> first) {
    shift_ = options_.shift.value_or(first ? net::wall_now() - *first : Duration{});
    fmt::print("shift_ns {}\n", shift_.count());
    static_cast<void>(std::fflush(stdout));
    if (const Duration lead = first ? shifted({}, *first, shift_).second - net::wall_now() : 0s;
        lead > kProgressEvery) {
      spdlog::info("the first reception is due in {:.0f} s", to_seconds(lead));
    }
  }

  // The centre that is ahead sets the pace. No report rests on the past, so for that the other is
  // waited for too, before it would lose anything, as long as it saves.
  [[nodiscard]] bool is_too_far_ahead(WallTime delivered) const {
    if (delivered >= made_ - kProgressEvery) {
      return delivered > net::wall_now() + kReadAhead ||
             first().unacknowledged() > memory_ / centres_.size();
    }
    return first().unacknowledged() > kMostUnacknowledgedOfThePast ||
           (last().unacknowledged() > memory_ / 4 &&
            net::steady_now() - last().last_saved() < kProgressEvery);
  }

  void deal(Reception reception) {
    std::tie(reception.arrival, reception.delivered) =
        shifted(reception.arrival, reception.delivered, shift_);
    if (reception.delivered >= batch_ends_ || in_batch_ == kBatchReceptions) {
      pass_on();
      while (!stopped_ && is_too_far_ahead(reception.delivered)) {
        wait();
      }
      batch_ends_ = reception.delivered + kBatchLength;
    }
    for (PlayerCentre& centre : centres_) {
      centre.deal(reception);
    }
    ++in_batch_;
  }

  void pass_on() {
    std::ranges::for_each(centres_, &PlayerCentre::pass_on);
    in_batch_ = 0;
    loop_.run_ready();
    watch();
  }

  void wait() {
    loop_.run_for(kBatchLength / 2);
    watch();
  }

  void watch() {
    const SteadyTime now = net::steady_now();
    const std::uint64_t saved_before = std::exchange(status_, {}).saved;
    bool one_is_idle = false;
    for (PlayerCentre& centre : centres_) {
      centre.watch(now);
      if (centres_.size() > 1 && keeps_all_in_memory_) {
        centre.drop_while_over(memory_);
      }
      status_.add(centre.status());
      one_is_idle |= centre.status().is_idle() && (more_ || centre.unacknowledged() > 0);
    }
    if (status_.saved > saved_before || status_.is_idle() || one_is_idle) {
      progressed_ = now;
    }
    const Duration waited = now - progressed_;
    if (waited > options_.patience || (waited > kBarredPatience && !more_ && status_.barred)) {
      throw Error("nothing was acknowledged for {:.0f} s, and {} receptions are waiting: {}",
                  to_seconds(waited), last().unacknowledged(), trouble());
    }
    if (now >= report_at_) {
      report_at_ = now + kProgressEvery;
      report();
    }
  }

  [[nodiscard]] std::string trouble() const {
    return status_.trouble.empty() ? "no node answers" : status_.trouble;
  }

  void report() const {
    for (std::size_t number = 1; const PlayerCentre& centre : centres_) {
      const Uplink::Status& status = centre.status();
      spdlog::info("{} receptions handed over, {} sent with repeats, {} acknowledged{}",
                   status.handed_over, status.sent, status.saved,
                   centres_.size() > 1 ? fmt::format(" by centre {}", number++) : "");
    }
  }

  const PlayOptions& options_;
  const std::uint64_t memory_;  // In receptions.
  const WallTime made_ = net::wall_now();
  net::Loop loop_;
  bool stopped_ = false;
  bool more_ = false;
  bool keeps_all_in_memory_ = true;
  Duration shift_{};
  WallTime batch_ends_;
  std::uint64_t in_batch_ = 0;

  Uplink::Status status_;  // Of all centres together.
  SteadyTime progressed_ = net::steady_now();
  SteadyTime report_at_ = progressed_ + kProgressEvery;

  std::optional<AckedFile> acked_;
  std::deque<PlayerCentre> centres_;  // Last, because their threads use the rest.
};

}  // namespace

bool play(const std::vector<net::ClusterFile>& centres, const PlayOptions& options,
          const std::vector<Station>& stations, const std::function<bool(Reception&)>& next) {
  return Player(centres, options, stations).run(next);
}

bool play(const std::vector<net::ClusterFile>& centres, const PlayOptions& options,
          const std::vector<Station>& stations, const Tape& tape) {
  return Player(centres, options, stations).run(tape);
}

}  // namespace wam::station
