#include "cluster/ticks/tick_queue.h"

#include <algorithm>
#include <cmath>

#include "cluster/ticks/tick_length.h"

namespace wam::cluster {
namespace {

using engine::kTickLength;

constexpr Duration kPaceOver = 400ms;
// Settling, lanes to tiles, tiles to publishers, their digests, and word of it all.
constexpr int kRoundTripsToPublish = 3;
// Ticks with no traffic are as much work as this share.
constexpr double kWorkOfTicksPct = 10;
// A tick that is shed whole is only stored and calibrated.
constexpr int kSparedBySheddingPct = 70;
// The long tick after an election is no sign of overload, if the publishers used it to catch up.
constexpr Duration kLongestStretch = 2 * kTickLength;
// Ticks are published in lumps, so a queue that has just gone is likely to return.
constexpr Duration kLongestQueueRemembered = 750ms;
constexpr int kQueueFadeDivisor = 4;
constexpr std::size_t kMostMarks = 200;

Duration times(Duration length, engine::TickNumber ticks) {
  return length * static_cast<Duration::rep>(ticks);
}

double ratio(Duration part, Duration whole) {
  return whole > 0s ? std::max(to_seconds(part) / to_seconds(whole), 0.0) : 1;
}

}  // namespace

double work_of(int put_off_pct) { return 1 - put_off_pct / (100 + kWorkOfTicksPct); }

int put_off_pct_for(double work) {
  return static_cast<int>(std::lround((1 - std::clamp(work, 0.0, 1.0)) * (100 + kWorkOfTicksPct)));
}

void TickQueue::on_tick(const engine::Tick& tick, const Progress& progress) {
  if (is_followed_by(tick)) {
    marks_.push_back(mark_of(tick, progress));
  } else if (marks_.empty() || tick != newest()) {
    marks_ = {{.tick = tick, .published_tick = progress.published}};
    marks_.back().published = end_of(progress);
    marks_.back().lag = -marks_.back().published.time - progress.usual_tick;
  }
  if (marks_.size() > kMostMarks) {
    marks_.pop_front();
  }
}

bool TickQueue::is_followed_by(const engine::Tick& tick) const {
  return !marks_.empty() && tick.number > newest().number && tick.time > newest().time;
}

TickQueue::Reading TickQueue::read(const engine::Tick& tick, const Progress& progress) const {
  const Mark now = mark_of(tick, progress);
  const Mark& last_out = mark_before(now.published.time);
  const Duration length = now.end.time - now.published.time - now.lag;  // Of the first to wait.
  const Duration distance = kRoundTripsToPublish * progress.round_trip;
  Reading reading{.now = now.end.time, .lag = now.lag};
  reading.queue = reading.lag - (length - kTickLength + distance);
  reading.recent_queue = reading.lag - distance;
  for (const Mark& mark : marks_) {
    const Duration queue = mark.lag - distance;
    reading.recent_queue =
        std::max(reading.recent_queue, std::min(queue, kLongestQueueRemembered) -
                                           (now.end.time - mark.end.time) / kQueueFadeDivisor);
  }
  if (const auto since =
          std::ranges::lower_bound(marks_, progress.published, {}, &Mark::published_tick);
      since != marks_.end()) {
    reading.standstill = now.end.time - since->end.time;
  }
  if (const Mark& then = mark_before(now.end.time - kPaceOver);
      now.end.time - then.end.time >= kPaceOver) {
    reading.pace = ratio(now.published.time - then.published.time, now.end.time - then.end.time);
  }
  reading.whole = last_out.tick.put_off_pct == 0;
  reading.work = ratio(now.end.work - now.published.work, now.end.time - now.published.time);
  // Ticks are published in lumps, so what was done is measured over the whole of the wait.
  reading.done =
      ratio(now.published.work - last_out.published.work, now.end.time - last_out.end.time);
  return reading;
}

TickQueue::Mark TickQueue::mark_of(const engine::Tick& tick, const Progress& progress) const {
  const Mark& last = marks_.back();
  Duration length = tick.time - last.tick.time;
  if (progress.published + 1 >= last.tick.number && progress.pressure != Pressure::kStarved) {
    length = std::min(length, times(length_after(last.tick, progress.usual_tick) + kLongestStretch,
                                    tick.number - last.tick.number));
  }
  const int put_off_pct =
      std::max<int>({last.tick.put_off_pct, tick.put_off_pct, progress.unasked_pct,
                     tick.shedding == engine::Shedding::kReports ? kSparedBySheddingPct : 0});
  const auto work = std::chrono::duration_cast<Duration>(length * work_of(put_off_pct));
  Mark mark{
      tick, {last.end.time + length, last.end.work + work}, end_of(progress), progress.published};
  mark.lag = mark.end.time - mark.published.time -
             length_after(mark_before(mark.published.time).tick, progress.usual_tick);
  return mark;
}

// Ticks before the first mark are taken to be whole, and of the usual length.
TickQueue::Total TickQueue::end_of(const Progress& progress) const {
  const auto after = std::ranges::upper_bound(marks_, progress.published, {},
                                              [](const Mark& mark) { return mark.tick.number; });
  if (after != marks_.begin()) {
    return std::prev(after)->end;
  }
  const Duration between = times(progress.usual_tick, after->tick.number - progress.published);
  return {after->end.time - between, after->end.work - between};
}

const TickQueue::Mark& TickQueue::mark_before(Duration time) const {
  const auto after =
      std::ranges::upper_bound(marks_, time, {}, [](const Mark& mark) { return mark.end.time; });
  return after != marks_.begin() ? *std::prev(after) : marks_.front();
}

}  // namespace wam::cluster
