#include "service.h"

#include <algorithm>
#include <utility>

#include "process.h"

namespace wam::simulation {

Service service_between(const World& world, Duration from, Duration to) {
  Service service;
  Duration last = from;
  for (const auto& [number, sighting] : world.witness.ticks()) {
    if (sighting.at <= from || sighting.at > to || sighting.publication.reports.empty()) {
      continue;
    }
    service.longest_silence =
        std::max(service.longest_silence, sighting.at - std::exchange(last, sighting.at));
    for (const engine::Report& report : sighting.publication.reports) {
      ++service.reports;
      service.oldest = std::max(service.oldest, Timeline::kStart + sighting.at - report.time);
    }
  }
  service.longest_silence = std::max(service.longest_silence, to - last);
  return service;
}

Duration longest_wait_for_a_tick(const World& world, Duration from, Duration to, Emptied emptied) {
  Duration longest{};
  for (const auto& [number, sighting] : world.witness.ticks()) {
    const bool is_emptied = emptied == Emptied::kIsSilence &&
                            sighting.publication.reports.empty() &&
                            Timeline::kStart + sighting.at - sighting.publication.tick.time > 1s;
    if (sighting.at > from && sighting.at <= to && !is_emptied &&
        sighting.publication.tick.shedding != engine::Shedding::kReports) {
      longest = std::max(longest, sighting.at - std::exchange(from, sighting.at));
    }
  }
  return std::max(longest, to - from);
}

Duration oldest_possible_since(World& world, Duration from) {
  Machine& first = *world.machines.at(1);
  first.kill();
  Duration oldest{};
  for (const recording::Cut& cut :
       recording::Recording(first.disk, kDataFolder).read_cuts(1, world.witness.last_tick())) {
    const WallTime sent = Timeline::kStart + world.witness.ticks().at(cut.tick.number).at;
    if (cut.tick.time > Timeline::kStart + from &&
        cut.tick.shedding != engine::Shedding::kReports) {
      oldest = std::max(oldest, sent - cut.tick.time + cut.oldest_report);
    }
  }
  return oldest;
}

}  // namespace wam::simulation
