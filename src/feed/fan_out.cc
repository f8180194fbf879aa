#include "feed/fan_out.h"

#include <algorithm>
#include <utility>

namespace wam::feed {
namespace {

constexpr Duration kSilenceAfter = 1s;
constexpr Duration kDoubtAfter = 1s;
// A centre whose time is further off than this for so long could be taken for late.
constexpr Duration kCloseWithin = 100ms;
constexpr Duration kOffFor = 4s;
constexpr Duration kFarBehindAfter = 30s;  // A display has dropped its tracks by then.
constexpr Duration kLongestCatchUp =
    2s;  // It is dark meanwhile, and fetches reports only to drop them.

}  // namespace

// After a day, ASTERIX's times would repeat.
void tell_silence(Consumer& output, std::optional<WallTime> last, WallTime next) {
  for (Duration since = 1s; last && since < std::min<Duration>(next - *last, 24h); since += 1s) {
    output.on_silence(*last + since);
  }
}

FanOut::FanOut(std::function<SteadyTime()> clock, Wants wants)
    : clock_(std::move(clock)), wants_(wants), passed_on_(clock_()) {}

void FanOut::add(std::unique_ptr<Consumer> output) { outputs_.push_back(std::move(output)); }

std::optional<WallTime> FanOut::tick_time() const {
  return offset_ns_ ? std::optional(WallTime{clock_().ns + *offset_ns_}) : std::nullopt;
}

void FanOut::set_tick_time(WallTime time) {
  offset_ns_ = time.ns - clock_().ns;
  told_until_ = std::min<std::optional<WallTime>>(told_until_, time);  // A clock was fast.
}

void FanOut::watch_for_silence(WallTime wall_clock) {
  silence_due_ = std::max(silence_due_, passed_on_ + kSilenceAfter);
  if (clock_() >= silence_due_) {
    silence_due_ = std::max(silence_due_, clock_() - kSilenceAfter / 2) + kSilenceAfter;
    const WallTime now = tick_time().value_or(wall_clock);
    // Only the next tick can tell whether the cluster ran while a file had no feed.
    if (wants_ == Wants::kEverything && told_until_ && !last_tick_) {
      return;
    }
    told_until_ = told_until_ ? std::max(*told_until_, now) : tick_time();
    for (const auto& output : outputs_) {
      output->on_silence(now);
    }
  }
}

void FanOut::on_welcome(const cluster::Welcome& welcome) {
  for (const auto& output : outputs_) {
    output->on_welcome(welcome);
  }
}

void FanOut::on_origins(const Origins& origins) {
  for (const auto& output : outputs_) {
    output->on_origins(origins);
  }
}

void FanOut::on_publication(const engine::Publication& publication) {
  if (publication.tick.time > tick_time()) {
    set_tick_time(publication.tick.time);
  }
  if (const auto from = std::exchange(gap_from_, std::nullopt)) {
    on_gap(gap_after(*from, publication.tick.time));
  }
  if (wants_ == Wants::kEverything) {
    passed_on_ = clock_();
    tell_stop_before(publication.tick.time);
  } else {
    note_lateness(publication.tick.time);
  }
  if (wants_ == Wants::kOnlyCurrent) {
    pass_on_current(publication);
  } else {
    pass_on(publication);
  }
}

// A step of tick time is no stop, which cannot outlast the time since the last tick was made.
void FanOut::tell_stop_before(WallTime tick) {
  if (last_tick_ && tick < last_tick_->first) {
    set_tick_time(tick);
  }
  const WallTime end = last_tick_ && last_tick_->second
                           ? std::min(tick, last_tick_->first + (clock_() - *last_tick_->second))
                           : tick;
  for (const auto& output : outputs_) {
    tell_silence(*output, told_until_, end);
  }
  told_until_ = std::max<std::optional<WallTime>>(told_until_, tick);
  last_tick_.emplace(tick, was_told_the_time_ ? std::optional(when(tick)) : std::nullopt);
}

void FanOut::note_lateness(WallTime tick) {
  const Duration late_by = *tick_time() - tick;
  if (late_by > kCurrentFor) {
    stale_since_ = stale_since_.value_or(clock_());
  } else {
    passed_on_ = clock_();
    stale_since_.reset();
  }
  is_far_behind_ =
      late_by > kFarBehindAfter || (stale_since_ && clock_() - *stale_since_ > kLongestCatchUp);
}

void FanOut::pass_on(const engine::Publication& publication) {
  for (const auto& output : outputs_) {
    output->on_publication(publication);
  }
}

// The end of a track is news however late it comes.
void FanOut::pass_on_current(engine::Publication publication) {
  const WallTime cutoff = *tick_time() - kCurrentFor;
  const auto keep_current = [&](auto& reports) {
    std::erase_if(reports, [&](const auto& report) { return report.time < cutoff; });
    for (const auto& report : reports) {
      const SteadyTime stale_at = when(report.time) + kStaleAfter;
      deadline_ = std::min(deadline_.value_or(stale_at), stale_at);
    }
  };
  if (publication.tick.time < cutoff) {
    publication = {.tick = publication.tick, .ended = publication.ended};
  }
  keep_current(publication.reports);
  keep_current(publication.adsb);
  pass_on(publication);
  deadline_.reset();
}

// A message may have waited, so it sets the clock back only as far as it cannot have.
void FanOut::on_time(WallTime time, Duration within, Duration round_trip) {
  const WallTime latest = time + within;
  const WallTime now = std::clamp(tick_time().value_or(latest), time, latest);
  set_tick_time(now);
  was_told_the_time_ = true;
  is_vague_ = wants_ == Wants::kToKeepUp && now - time > 2 * kCloseWithin;
  const Duration unexplained = now - time - round_trip;
  off_since_ =
      unexplained > kCloseWithin ? off_since_.value_or(clock_()) : std::optional<SteadyTime>();
  doubts_the_time_ = (wants_ != Wants::kEverything && unexplained > kDoubtAfter) ||
                     (wants_ == Wants::kToKeepUp && off_since_ && clock_() - *off_since_ > kOffFor);
}

void FanOut::on_gap(Gap gap) {
  for (const auto& output : outputs_) {
    output->on_gap(gap);
  }
}

void FanOut::on_break() {
  is_far_behind_ = false;
  stale_since_.reset();
  for (const auto& output : outputs_) {
    output->on_break();
  }
}

bool FanOut::is_on_standby() const {
  return std::ranges::any_of(outputs_, &Consumer::is_on_standby);
}

void FanOut::finish() {
  for (const auto& output : outputs_) {
    output->finish();
  }
}

}  // namespace wam::feed
