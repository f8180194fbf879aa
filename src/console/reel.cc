#include "console/reel.h"

#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>

#include "recording/history/replay.h"
#include "recording/history/time_text.h"

namespace wam::console {
namespace {

using engine::TickNumber;

constexpr Duration kVerdictLasts = 2500ms;
constexpr Duration kStop = 1s;  // After so long with no tick, a feed says NOGO.
constexpr TickNumber kTicksRemembered = AircraftTable::kEmergencyRemembered / engine::kTickLength;
constexpr TickNumber kTicksToStepBack = 5min / engine::kTickLength;

TickNumber back_from(TickNumber tick, TickNumber ticks) { return tick - std::min(tick, ticks); }

recording::History open_at_leisure(const std::filesystem::path& data) {
  constexpr int kLowestPriority = 19;  // On Linux it is the thread's own.
  ::setpriority(PRIO_PROCESS, ::gettid(), kLowestPriority);
  return {recording::real_file_system(), {&data, 1}, [](const auto&) {}};
}

// It passes over holes.
std::shared_ptr<const Recollection> read_on(const recording::History& history, Recollection memory,
                                            TickNumber end, const engine::Sites& sites,
                                            const std::stop_token& stop) {
  constexpr TickNumber kBatchTicks = 256;
  for (TickNumber tick =
           std::max({memory.next, back_from(end, kTicksRemembered), history.floors().reports});
       tick < end && !stop.stop_requested(); tick += kBatchTicks) {
    for (const engine::Publication& publication :
         history.available_publications(tick, std::min(tick + kBatchTicks, end) - 1)) {
      memory.add(publication, sites);
    }
  }
  return std::make_shared<const Recollection>(std::move(memory));
}

void recollect(const recording::History& history, const Recollections& known,
               const std::stop_token& stop, Reel& reel) {
  const auto& [settings, publication] = reel.ticks.front();
  const TickNumber first = publication.tick.number;
  reel.sites = std::make_shared<const engine::Sites>(
      std::shared_ptr<const Network>(settings, &settings->network));
  for (const auto& memory : known) {
    if (memory && memory->next <= first && first - memory->next < kTicksRemembered &&
        (!reel.long_before || reel.long_before->next < memory->next)) {
      reel.long_before = memory;
    }
  }
  if (!reel.long_before) {
    reel.long_before = read_on(history, {}, back_from(first, kTicksToStepBack), *reel.sites, stop);
  }
  reel.before = read_on(history, *reel.long_before, first, *reel.sites, stop);
}

// A lone tick may be proposed amid a stop, and published only after it.
void find_stops(recording::History& history, Reel& reel) {
  constexpr TickNumber kLoneTicks = 8;
  const std::vector<recording::Cut> cuts = history.available_cuts(
      std::max<TickNumber>(back_from(history.last_tick_before(reel.from), kLoneTicks), 1),
      history.last_tick_before(reel.to) + kLoneTicks);
  for (std::size_t i = 1; i < cuts.size(); ++i) {
    const engine::Tick& last = cuts[i - 1].tick;
    const engine::Tick& next = cuts[i].tick;
    if (next.number != last.number + 1 || next.time - last.time < kStop) {
      continue;
    }
    if (reel.stops.empty() || last.time - reel.stops.back().second >= kStop) {
      reel.stops.emplace_back(last.time, next.time);
    }
    reel.stops.back().second = next.time;
  }
}

// Those before a hole are kept.
void read_ticks(recording::History& history, Reel& reel) {
  try {
    const WallTime first = history.cut(history.floors().reports).tick.time;
    if (first >= reel.to) {
      reel.failure = fmt::format("Its recording begins at {}.", recording::time_text(first));
      return;
    }
    find_stops(history, reel);
    read_published(history, {std::max(first, reel.from - kVerdictLasts), reel.to},
                   [&](const auto& settings, const engine::Publication& publication) {
                     // Where tick time was set back, the later ticks count.
                     while (!reel.ticks.empty() &&
                            reel.ticks.back().second.tick.time > publication.tick.time) {
                       reel.ticks.pop_back();
                     }
                     reel.ticks.emplace_back(settings, publication).second.adsb =
                         std::vector<engine::AdsbReport>();
                   });
  } catch (const std::exception& error) {
    reel.failure = error.what();
  }
}

}  // namespace

void Recollection::add(const engine::Publication& publication, const engine::Sites& sites) {
  const engine::Tick& tick = publication.tick;
  if (tick.time < time) {  // Tick time was set back.
    *this = {};
  }
  if (tick.number != next) {
    whole_since = tick.time;
    aircraft.resume_at(tick.time);
  }
  next = tick.number + 1;
  time = tick.time;
  for (const engine::Report& report : publication.reports) {
    aircraft.on_report(report);
  }
  for (const engine::TrackEnd& end : publication.ended) {
    aircraft.on_ended(end.target);
  }
  if (publication.condition) {
    static_cast<void>(aircraft.sweep(time, sites, publication.verdict.value_or(engine::Verdict{})));
  }
}

RecordedMoment Reel::at(WallTime time) const {
  RecordedMoment moment{time};
  Recollection memory = before ? *before : Recollection{};
  int recent_ticks = 0;
  for (const auto& [settings, publication] : ticks) {
    if (publication.tick.time > time) {
      break;
    }
    recent_ticks += time - publication.tick.time < kStop ? 1 : 0;
    memory.add(publication, *sites);
    if (publication.condition && time - publication.tick.time < kVerdictLasts) {
      moment.settings = settings;
      moment.condition = *publication.condition;
      moment.verdict = publication.verdict;
    }
  }
  // A lone tick was proposed amid a stop, and published only after it.
  if (!moment.settings || recent_ticks < 2) {
    for (const auto& [last, next] : stops) {
      if (last <= time && time < next + kStop) {
        return {.time = time,
                .verdict = engine::verdict_on_silence(last),
                .why_empty = fmt::format("The cluster had stopped, from {} to {}.",
                                         recording::time_text(last), recording::time_text(next))};
      }
    }
    return {.time = time, .why_empty = "This node has nothing that was published then. " + failure};
  }
  moment.aircraft = std::move(memory.aircraft);
  moment.seen = std::min(time - memory.whole_since, AircraftTable::kEmergencyRemembered);
  return moment;
}

AircraftTable recollect_aircraft(const std::filesystem::path& data, TickNumber end,
                                 const Network& network, const std::stop_token& stop) {
  const engine::Sites sites(std::make_shared<const Network>(network));
  return read_on(open_at_leisure(data), {}, end, sites, stop)->aircraft;
}

Reel read_reel(const std::filesystem::path& data, WallTime from, WallTime to,
               const Recollections& known, const std::stop_token& stop) {
  try {
    Reel reel{from, to};
    recording::History history = open_at_leisure(data);
    read_ticks(history, reel);
    if (!reel.ticks.empty()) {
      recollect(history, known, stop, reel);
    }
    return reel;
  } catch (const std::exception& error) {
    return {.from = from, .to = to, .failure = error.what()};
  }
}

}  // namespace wam::console
