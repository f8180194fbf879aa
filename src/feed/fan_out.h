// Hands a live feed to outputs that keep one pace, and keeps what is stale from displays.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "feed/consumer.h"

namespace wam::feed {

class FanOut final : public Consumer {
 public:
  enum class Wants : std::uint8_t {
    kEverything,
    kToKeepUp,     // All that comes, however old. But it would rather skip than stay behind.
    kOnlyCurrent,  // As that, less what is stale.
  };

  // By then an en-route aircraft is due its next report, and this one would only mislead.
  static constexpr Duration kStaleAfter = 5s;
  // Of that, what is left for the way from the cluster and the way to the display.
  static constexpr Duration kAllowedForLinks = 500ms;
  static constexpr Duration kCurrentFor = kStaleAfter - kAllowedForLinks;

  FanOut(std::function<SteadyTime()> clock, Wants wants);

  void add(std::unique_ptr<Consumer> output);

  [[nodiscard]] Wants wants() const { return wants_; }

  // The next publication ends a gap that began there, if at all.
  void set_gap_from(std::optional<Bookmark> from) { gap_from_ = std::move(from); }

  // The outputs have had the ticks up to this time, so a stop after it has yet to be told.
  void set_told_until(std::optional<WallTime> time) { told_until_ = time; }
  [[nodiscard]] std::optional<WallTime> told_until() const { return told_until_; }

  // Call it several times a second. `wall_clock` serves until the cluster's time is known.
  void watch_for_silence(WallTime wall_clock);
  // Since the last publication that was passed on, or the start.
  [[nodiscard]] Duration silent_for() const { return clock_() - passed_on_; }

  // While a publication is being passed on: when its oldest report turns stale.
  [[nodiscard]] std::optional<SteadyTime> deadline() const { return deadline_; }
  // The same: when tick time was `time`.
  [[nodiscard]] SteadyTime when(WallTime time) const { return {time.ns - offset_ns_.value()}; }
  // The cluster's last word on the time was well behind ours. Either it waited on the way or tick
  // time has gone back, and only a prompt answer can tell which.
  [[nodiscard]] bool doubts_the_time() const { return doubts_the_time_; }
  // The same, by no more than its line once took. That may have been slow only towards the cluster.
  [[nodiscard]] bool is_vague() const { return is_vague_; }
  // Unless it wants everything: it would be quicker to start afresh at the present than to catch
  // up.
  [[nodiscard]] bool is_far_behind() const { return is_far_behind_; }

  void on_welcome(const cluster::Welcome& welcome) override;
  void on_origins(const Origins& origins) override;
  void on_publication(const engine::Publication& publication) override;
  void on_time(WallTime time, Duration within, Duration round_trip) override;
  void on_gap(Gap gap) override;
  void on_break() override;
  void finish() override;
  [[nodiscard]] bool is_on_standby() const override;

 private:
  [[nodiscard]] std::optional<WallTime> tick_time() const;
  void set_tick_time(WallTime time);
  void pass_on(const engine::Publication& publication);
  void tell_stop_before(WallTime tick);
  void note_lateness(WallTime tick);
  void pass_on_current(engine::Publication publication);

  std::function<SteadyTime()> clock_;
  Wants wants_;
  std::vector<std::unique_ptr<Consumer>> outputs_;
  // Tick time less this machine's steady clock. Its wall clock may be anything.
  std::optional<std::int64_t> offset_ns_;
  std::optional<Bookmark> gap_from_;
  std::optional<WallTime> told_until_;
  // Its time, and when that was. Only the cluster's word on the time can tell: a tick may be old.
  std::optional<std::pair<WallTime, std::optional<SteadyTime>>> last_tick_;
  bool was_told_the_time_ = false;
  bool doubts_the_time_ = false;
  std::optional<SteadyTime> off_since_;  // Every word on the time since then has been behind ours.
  bool is_vague_ = false;
  bool is_far_behind_ = false;
  std::optional<SteadyTime> stale_since_;  // Every publication since then has been.
  std::optional<SteadyTime> deadline_;
  SteadyTime passed_on_;
  SteadyTime silence_due_;
};

// For each second between two ticks, as a live feed would have.
void tell_silence(Consumer& output, std::optional<WallTime> last, WallTime next);

}  // namespace wam::feed
