#include "sim/world/faults.h"

#include <algorithm>
#include <set>
#include <span>

#include "base/error.h"
#include "sim/world/added_receivers.h"
#include "sim/world/layout.h"

namespace wam::sim {
namespace {

using enum FaultKind;

// An episode's length and size, each drawn evenly over its logarithm.
struct Extent {
  double shortest_s = 0;
  double longest_s = 0;
  double least = 1;
  double most = 1;
};

Extent extent_of(FaultKind kind) {
  switch (kind) {
    case kLinkStall:
    case kBackhaulStall:
      return {0.04, 0.3};
    case kDropout:
      return {0.3, 5};
    case kClockStep:
      return {0.1, 0.1, 100e-9, 3};
    case kReboot:
      return {2, 10};
    case kDriftJump:
      return {0.1, 0.1, 50e-9, 5e-6};
    case kWrongRate:
      return {10, 30, 300e-6, 0.05};
    case kLateLink:
    case kLateBackhaul:
      return {5, 30, 0.5, 2};
    case kLinkCut:
      return {2, 15};
    case kMassStall:
      return {0.4, 2};
    case kBiasStep:
      return {10, 30, 50e-9, 5e-6};
    case kAreaScatter:
      return {5, 20, 1e-6, 20e-6};
    default:
      return {4, 20};
  }
}

class FaultPlanner {
 public:
  FaultPlanner(World& world, FaultKind kind)
      : world_(world),
        kind_(kind),
        random_(world.seed, Stream::kFaults, static_cast<std::uint64_t>(kind)) {}

  void plant_episodes(double seconds) {
    const double mean_gap_s = 60 / world_.scenario.amount(kind_);
    const Extent extent = extent_of(kind_);
    double start_s = random_.exponential(mean_gap_s);
    while (start_s < seconds) {
      const double end_s = start_s + random_.log_uniform(extent.shortest_s, extent.longest_s);
      double size = random_.log_uniform(extent.least, extent.most);
      size *= kind_ == kLateLink || kind_ == kLateBackhaul ? 1 : random_.sign();
      for (const std::size_t victim : victims()) {
        world_.faults.push_back({kind_, victim, start_s, end_s, size});
      }
      start_s += random_.exponential(mean_gap_s);
    }
  }

  // No station or beacon gets two standing faults: `struck` holds those that have one.
  void plant_standing(std::set<std::size_t>& struck) {
    for (int i = 0; i < std::lround(world_.scenario.amount(kind_)); ++i) {
      const std::size_t victim = draw_sound(struck);
      if (begins_mid_run(kind_)) {
        plant_onset(victim);
      } else {
        const double size =
            kind_ == kSwappedStations ? swap_surveys(victim, draw_sound(struck)) : inflict(victim);
        world_.faults.push_back({.kind = kind_, .victim = victim, .size = size});
      }
      if (!strikes_beacon(kind_)) {
        spread_over_mast(world_.faults.back(), struck);
      }
    }
  }

 private:
  // A reflector or a move strikes all receivers on a mast. So do three wrong surveys in four: the
  // fourth is a slip in one row.
  void spread_over_mast(Fault fault, std::set<std::size_t>& struck) {
    const std::vector<std::size_t> all = on_one_mast(world_, fault.victim);
    const bool of_survey =
        kind_ == kMisplacedStation || kind_ == kMovedStation || kind_ == kStationInFeet;
    const bool of_paths = begins_mid_run(kind_) && kind_ != kCableStep;
    if (all.size() == 1 || !(of_paths || (of_survey && random_.chance(0.75)))) {
      return;
    }
    const Site& first = world_.sites[all.front()];
    const Point off_m = world_.map.place_of(first.surveyed).point - first.place.point;
    for (const std::size_t mate : std::span(all).subspan(1)) {
      Site& site = world_.sites[mate];
      if (of_survey) {
        site.surveyed =
            world_.map.place(site.place.point + off_m, first.surveyed.height_m).geodetic;
      } else {
        site.move = first.move;
        site.detour = first.detour;
      }
      struck.insert(mate);
      fault.victim = mate;
      world_.faults.push_back(fault);
    }
  }

  std::size_t draw_sound(std::set<std::size_t>& struck) {
    const std::size_t choices = strikes_beacon(kind_) ? world_.masts.size() : stations();
    if (struck.size() == choices) {
      throw Error("{}: more standing faults than stations or beacons", world_.scenario.name);
    }
    std::size_t victim = random_.below(choices);
    while (!struck.insert(victim).second) {
      victim = random_.below(choices);
    }
    return victim;
  }

  [[nodiscard]] std::size_t stations() const { return world_.scenario.stations; }

  template <class Chosen>
  static std::vector<std::size_t> those(std::size_t count, Chosen chosen) {
    std::vector<std::size_t> indices;
    for (std::size_t i = 0; i < count; ++i) {
      if (chosen(i)) {
        indices.push_back(i);
      }
    }
    return indices;
  }

  std::vector<std::size_t> victims() {
    const std::size_t site = random_.below(stations());
    switch (kind_) {
      case kBackhaulStall:
      case kLateBackhaul:
      case kAreaScatter:
        return those(stations(), [&](std::size_t other) {
          return world_.sites[other].backhaul == world_.sites[site].backhaul;
        });
      case kMassStall:
        return those(stations(), [&](std::size_t) { return random_.chance(0.4); });
      case kBeaconOutage:
        return world_.masts.empty() ? std::vector<std::size_t>()
                                    : std::vector{random_.below(world_.masts.size())};
      case kIsland:
        return masts_across(world_.map.anywhere(random_).x() * 0.7);
      default:
        return {site};
    }
  }

  // The beacons that carry time over the line x = `x_m`.
  [[nodiscard]] std::vector<std::size_t> masts_across(double x_m) const {
    const auto beyond = [&](std::size_t site) { return world_.sites[site].place.point.x() > x_m; };
    return those(world_.masts.size(), [&](std::size_t mast) {
      const auto& listeners = world_.masts[mast].listeners;
      return std::ranges::any_of(listeners, beyond) && !std::ranges::all_of(listeners, beyond);
    });
  }

  template <class Thing>
  double misplace(Thing& thing, double least_m = 60, double most_m = 3000) {
    const double error_m = random_.log_uniform(least_m, most_m);
    const Point believed = thing.place.point + heading(random_.angle()) * error_m;
    thing.surveyed = world_.map.place(believed, thing.surveyed.height_m).geodetic;
    return error_m;
  }

  // Each sends under the other's id. Notes the fault of the second.
  double swap_surveys(std::size_t victim, std::size_t partner) {
    Site& one = world_.sites[victim];
    Site& other = world_.sites[partner];
    std::swap(one.surveyed, other.surveyed);
    const double apart_m = (one.place.ecef_m - other.place.ecef_m).norm();
    world_.faults.push_back({.kind = kind_, .victim = partner, .size = apart_m});
    return apart_m;
  }

  // Receivers stamp different points of a frame, and may be read as the wrong kind.
  double misstamp_frames(Site& site) {
    const double late_s = random_.sign() * random_.log_uniform(1e-6, 120e-6);
    site.frame_stamp_s.at(random_.below(site.frame_stamp_s.size())) = late_s;
    return late_s;
  }

  // They are all of a second make of receiver, and so are off alike.
  double misstamp_mode_ac(Site& site) {
    if (make_late_s_ == 0) {
      make_late_s_ = random_.log_uniform(100e-9, 2e-6);
      make_late_s_ *= random_.sign();
    }
    return site.frame_stamp_s.front() = make_late_s_;
  }

  template <class Thing>
  static double survey_in_feet(Thing& thing) {
    thing.surveyed.height_m /= kMetresPerFoot;
    return thing.surveyed.height_m - thing.place.geodetic.height_m;
  }

  // Another receiver a few metres away, which hears the same beacons.
  double add_neighbour(std::size_t victim, bool stowaway) {
    constexpr double kApartM = 4;
    const Site host = world_.sites[victim];
    const StationId id = stowaway ? host.id : std::ranges::max(world_.sites, {}, &Site::id).id + 1;
    Site site = build_site(world_, id, host.place.point, random_);
    const double survey_error_m = site.surveyed.height_m - site.place.geodetic.height_m;
    site.place = world_.map.place(host.place.point + heading(random_.angle()) * kApartM,
                                  host.place.geodetic.height_m);
    site.surveyed = site.place.geodetic;
    site.surveyed.height_m += survey_error_m;
    site.sectors = host.sectors;
    site.backhaul = host.backhaul;
    site.stowaway = stowaway;
    for (Mast& mast : world_.masts) {
      if (std::ranges::count(mast.listeners, victim) > 0) {
        mast.listeners.push_back(world_.sites.size());
      }
    }
    world_.sites.push_back(site);
    return kApartM;
  }

  template <class Thing>
  double carry_away(Thing& thing, double start_s) {
    const double way_m = random_.log_uniform(100, 600);
    const Point end = thing.place.point + heading(random_.angle()) * way_m;
    thing.move = {start_s, way_m / random_.log_uniform(1, 10),
                  world_.map.place(end, thing.place.geodetic.height_m).ecef_m - thing.place.ecef_m};
    return way_m;
  }

  double add_detour(std::size_t victim, double start_s) {
    Detour& detour = world_.sites[victim].detour;
    detour = {.start_s = start_s, .late_s = random_.log_uniform(100e-9, 2e-6)};
    if (kind_ == kCableStep) {
      detour.late_s *= random_.sign();
    } else if (kind_ == kSectorEcho || kind_ == kLowEcho) {
      detour.towards = heading(random_.angle());
      detour.half_arc = random_.uniform(15, 60) * kRadiansPerDegree;
      if (kind_ == kLowEcho) {
        detour.ceiling_slope = random_.log_uniform(1, 8) * kRadiansPerDegree;
      }
    } else {
      const auto heard = those(world_.masts.size(), [&](std::size_t mast) {
        return std::ranges::count(world_.masts[mast].listeners, victim) > 0;
      });
      detour.beacon = heard.empty() ? 0 : world_.masts[random_.pick(heard)].address;
    }
    return detour.late_s;
  }

  void plant_onset(std::size_t victim) {
    Fault fault{kind_, victim,
                random_.uniform(world_.scenario.earliest_onset_s, world_.scenario.latest_onset_s)};
    if (kind_ == kMovingBeacon) {
      fault.size = carry_away(world_.masts[victim], fault.start_s);
    } else if (kind_ == kMovingStation) {
      fault.size = carry_away(world_.sites[victim], fault.start_s);
    } else {
      fault.size = add_detour(victim, fault.start_s);
    }
    world_.faults.push_back(fault);
  }

  // Returns the fault's size.
  double inflict(std::size_t victim) {
    switch (kind_) {
      case kMisplacedStation:
        return misplace(world_.sites[victim]);
      case kMovedStation:
        return misplace(world_.sites[victim], 3e3, 300e3);
      case kFrameStamp:
        return misstamp_frames(world_.sites[victim]);
      case kModeAcStamp:
        return misstamp_mode_ac(world_.sites[victim]);
      case kUntimedFrames:
        return world_.sites[victim].untimed_share = random_.log_uniform(0.002, 0.2);
      case kJabber:
        return random_.log_uniform(2000, 20'000);
      case kLevelStamp:
        return world_.sites[victim].level_stamp_s_per_db = random_.log_uniform(100e-9, 1e-6);
      case kMisplacedBeacon:
        return misplace(world_.masts[victim]);
      case kStationInFeet:
        return survey_in_feet(world_.sites[victim]);
      case kBeaconInFeet:
        return survey_in_feet(world_.masts[victim]);
      case kSharedStream:
      case kTwinSite:
        return add_neighbour(victim, kind_ == kSharedStream);
      default:
        return 0;
    }
  }

  World& world_;
  FaultKind kind_;
  Random random_;
  double make_late_s_ = 0;
};

}  // namespace

void plant_faults(World& world, double seconds) {
  std::set<std::size_t> struck_sites;
  std::set<std::size_t> struck_masts;
  for (std::size_t i = 0; i < kFaultNames.size(); ++i) {
    const auto kind = static_cast<FaultKind>(i);
    if (!is_episode(kind)) {
      FaultPlanner(world, kind).plant_standing(strikes_beacon(kind) ? struck_masts : struck_sites);
    } else if (world.scenario.amount(kind) > 0) {
      FaultPlanner(world, kind).plant_episodes(seconds);
    }
  }
  std::ranges::stable_sort(world.faults, {}, &Fault::start_s);
}

}  // namespace wam::sim
