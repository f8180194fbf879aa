#include "console/playback.h"

#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>

#include "recording/history/replay.h"
#include "recording/history/time_text.h"

namespace wam::console {
namespace {

using Reel = Playback::Reel;

constexpr Duration kReelLength = 20s;
constexpr std::size_t kMostReels = 4;  // Two who play at once, each with the next in hand.
constexpr Duration kReelLasts = 1min;  // Repair may fill a hole, and retention make one.
constexpr Duration kStoredWithin = 2s;
constexpr Duration kVerdictLasts = 2500ms;
constexpr Duration kStop = 1s;  // After so long with no tick, a feed says NOGO.

Reel read_reel(const std::filesystem::path& data, Reel reel) {
  constexpr int kLowestPriority = 19;  // On Linux it is the thread's own.
  ::setpriority(PRIO_PROCESS, ::gettid(), kLowestPriority);
  try {
    recording::History history(recording::real_file_system(), {&data, 1}, [](const auto&) {});
    const WallTime first = history.cut(history.floors().reports).tick.time;
    if (first >= reel.to) {
      reel.failure = fmt::format("Its recording begins at {}.", recording::time_text(first));
      return reel;
    }
    read_published(history, {std::max(first, reel.from - RecordedMoment::kMemory), reel.to},
                   [&](const auto& settings, const engine::Publication& publication) {
                     reel.ticks.emplace_back(settings, publication).second.adsb =
                         std::vector<engine::AdsbReport>();
                   });
  } catch (const std::exception& error) {
    reel.failure = error.what();
  }
  return reel;
}

RecordedMoment moment_of(const Reel& reel, WallTime time) {
  RecordedMoment moment{time};
  int recent_ticks = 0;
  for (const auto& [settings, publication] : reel.ticks) {
    if (publication.tick.time > time) {
      break;
    }
    recent_ticks += time - publication.tick.time < kStop ? 1 : 0;
    for (const engine::Report& report : publication.reports) {
      if (time - report.time <= RecordedMoment::kMemory) {
        moment.aircraft.on_report(report);
      }
    }
    for (const engine::TrackEnd& end : publication.ended) {
      moment.aircraft.on_ended(end.target);
    }
    if (publication.condition && time - publication.tick.time < kVerdictLasts) {
      moment.settings = settings;
      moment.condition = *publication.condition;
      moment.verdict = publication.verdict;
    }
  }
  // A lone tick was proposed amid a stop, and published only after it.
  if (!moment.settings || recent_ticks < 2) {
    return {.time = time,
            .why_empty = "This node has nothing that was published then. " + reel.failure};
  }
  return moment;
}

}  // namespace

const RecordedMoment* Playback::at(WallTime time, WallTime now) {
  if (time >= now - kStoredWithin) {
    return &shown_.emplace(RecordedMoment{.time = time, .why_empty = "That is not recorded yet."});
  }
  if (coming_.valid() && coming_.wait_for(0s) == std::future_status::ready) {
    reels_.push_front(coming_.get());
    reels_.resize(std::min(reels_.size(), kMostReels));
  }
  std::erase_if(
      reels_, [&](const Reel& reel) { return std::chrono::abs(now - reel.read_at) > kReelLasts; });
  const Reel* reel = find_or_read(time, now);
  if (shown_ && shown_->time == time && (shown_->settings || reel == nullptr)) {
    return &*shown_;
  }
  if (reel == nullptr) {
    return nullptr;
  }
  if (reel->to + kReelLength < now) {
    static_cast<void>(find_or_read(reel->to, now));
  }
  return &shown_.emplace(moment_of(*reel, time));
}

const Reel* Playback::find_or_read(WallTime time, WallTime now) {
  const auto found = std::ranges::find_if(
      reels_, [&](const Reel& reel) { return reel.from <= time && time < reel.to; });
  if (found == reels_.end() && !coming_.valid()) {
    const WallTime from = time - Duration{time.ns} % kReelLength;
    coming_ = std::async(std::launch::async, read_reel, data_,
                         Reel{from, std::min(from + kReelLength, now - kStoredWithin), now});
  }
  return found != reels_.end() ? &*found : nullptr;
}

}  // namespace wam::console
