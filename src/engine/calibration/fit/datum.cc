#include "engine/calibration/fit/datum.h"

#include <algorithm>
#include <map>
#include <set>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Shifts that differ by less than this share of their size may have one cause.
constexpr double kAlikeShare = 1.0 / 3;
constexpr double kGrossM = 150;
constexpr double kUnknownM = 1000;
constexpr double kLeastChance = 1e-4;

struct Group {
  double stations = 0;
  double beacons = 0;

  void add(const Fault& fault) { ++(fault.is_of_a_station() ? stations : beacons); }
  // One slip can move a whole list, so all the beacons count nearly as all the stations do.
  [[nodiscard]] double weight(const Group& all) const {
    return stations + (beacons > 1 ? 1 + (beacons - 1) * all.stations / all.beacons : beacons);
  }
};

// Those whose places are unknown: an edit has just moved them, or the story finds their timing
// grossly wrong, and so may be making up for wrong places. One stands for each site.
std::map<StationId, Fault> unplaced_stations(const Story& story, const Evidence& evidence) {
  std::map<StationId, Fault> stations;
  const auto add = [&](const Fault& fault) {
    const SurveyedSite* const station = evidence.site_of(fault);
    stations.emplace(fault.at(station != nullptr ? station->site : 0).subject, fault);
  };
  for (const auto& [id, own] : story.stations) {
    if (own.is_edited) {
      add({FaultKind::kStationPlace, id});
    }
  }
  for (const AdoptedFault& each : story.faults) {
    const Fault& fault = each.fault;
    if (fault.is_of_a_station() && fault.kind != FaultKind::kStationPlace &&
        fault.kind != FaultKind::kSectorEcho && !is_a_mode_ac_offset(fault) &&
        each.size_m() > kGrossM) {
      add(fault);
    }
  }
  return stations;
}

// A station bears the datum out only if it has been heard, and its timing is believed.
Group sites_on_their_surveys(const Story& story, const Evidence& evidence,
                             std::span<const RegionDoubts::Standing> standings,
                             const std::map<StationId, Fault>& unplaced) {
  std::set<StationId> sites;
  for (std::size_t index = 0; index < standings.size(); ++index) {
    const SurveyedSite& station = evidence.stations[index];
    const Fault place{FaultKind::kStationPlace, station.id};
    if (standings[index].is_heard && !unplaced.contains(place.at(station.site).subject) &&
        story.find(place) == nullptr && story.find(place.at(station.site)) == nullptr) {
      sites.insert(place.at(station.site).subject);
    }
  }
  Group kept{.stations = static_cast<double>(sites.size())};
  for (const SurveyedSite& beacon : evidence.beacons) {
    kept.beacons += story.find({FaultKind::kBeaconPlace, beacon.id}) == nullptr ? 1 : 0;
  }
  return kept;
}

}  // namespace

std::vector<RivalDatum> rival_datums(const Story& story, const Evidence& evidence,
                                     std::span<const RegionDoubts::Standing> standings) {
  std::vector<AdoptedFault> moved = story.faults;
  std::erase_if(moved, [](const AdoptedFault& each) {
    return each.fault.dimensions() != 3 || each.prior().in_feet;
  });
  const std::map<StationId, Fault> unplaced = unplaced_stations(story, evidence);
  const Group kept = sites_on_their_surveys(story, evidence, standings, unplaced);
  const Group all{static_cast<double>(evidence.site_count()),
                  static_cast<double>(evidence.beacons.size())};
  std::vector<RivalDatum> rivals;
  // A quarter of the sites then reach the 1% that the gate allows, and one in five does not.
  const auto add = [&](const Fault& fault, double weight, double off_m) {
    const double odds = square(square(weight / std::max(kept.weight(all), 1.0)));
    if (odds > kLeastChance) {
      rivals.push_back({fault, static_cast<float>(odds / (1 + odds)), static_cast<float>(off_m)});
    }
  };
  // Two may only have been swapped.
  if (unplaced.size() > 2) {
    add(unplaced.begin()->second, static_cast<double>(unplaced.size()), kUnknownM);
  }
  while (!moved.empty()) {
    const AdoptedFault first = moved.front();
    Group alike;
    std::erase_if(moved, [&](const AdoptedFault& each) {
      if ((each.value_m - first.value_m).norm() > kAlikeShare * first.value_m.norm()) {
        return false;
      }
      alike.add(each.fault);
      return true;
    });
    add(first.fault, alike.weight(all), first.value_m.norm());
  }
  return rivals;
}

}  // namespace wam::engine
