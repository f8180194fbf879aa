#include "service.h"

#include <algorithm>
#include <utility>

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

Duration longest_wait_for_a_tick(const World& world, Duration from, Duration to) {
  Duration longest{};
  for (const auto& [number, sighting] : world.witness.ticks()) {
    if (sighting.at > from && sighting.at <= to &&
        sighting.publication.tick.shedding != engine::Shedding::kReports) {
      longest = std::max(longest, sighting.at - std::exchange(from, sighting.at));
    }
  }
  return std::max(longest, to - from);
}

}  // namespace wam::simulation
