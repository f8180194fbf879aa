#include "sim/world/added_receivers.h"

#include <algorithm>

#include "sim/world/layout.h"

namespace wam::sim {
namespace {

class Builder {
 public:
  explicit Builder(World& world)
      : world_(world),
        own_(world.sites),
        random_(world.seed, Stream::kLayout, 1),
        next_id_(std::ranges::max(own_, {}, &Site::id).id + 1) {}

  void share_sites() {
    for (std::size_t host = 0; host < own_.size(); ++host) {
      if (random_.chance(world_.scenario.shared_site_share)) {
        const std::size_t mates = 1 + random_.below(world_.scenario.most_at_a_site - 1);
        const bool sectored = random_.chance(0.3);
        for (std::size_t i = 0; i < mates; ++i) {
          add_mate(host, sectored);
        }
      }
    }
  }

  // On low masts and roofs, anywhere in a rectangle.
  void add_cluster(int count, const Point& centre, const Point& along, const Point& size_m) {
    for (int i = 0; i < count; ++i) {
      const double length_m = size_m.x() * random_.uniform(-0.5, 0.5);
      const double width_m = size_m.y() * random_.uniform(-0.5, 0.5);
      const Point point = centre + along * length_m + left_of(along) * width_m;
      Site site = build_site(world_, next_id_++, point, random_);
      stand(site, point, world_.map.ground_m(point) + random_.uniform(8, 40));
      add(site, nearest(own_, point, 1).front());
    }
  }

  void add_town() {
    const Point centre = random_.pick(own_).place.point;
    const Point way = heading(random_.angle());
    add_cluster(world_.scenario.town_receivers, centre + way * random_.uniform(0, 20'000), way,
                {16'000, 12'000});
  }

 private:
  // It keeps the error of its survey.
  void stand(Site& site, const Point& point, double height_m) const {
    const Place surveyed = world_.map.place_of(site.surveyed);
    const double too_high_m = surveyed.geodetic.height_m - site.place.geodetic.height_m;
    site.surveyed =
        world_.map.place(point + surveyed.point - site.place.point, height_m + too_high_m).geodetic;
    site.place = world_.map.place(point, height_m);
  }

  // It has its host's skyline, reflectors and survey, but its own clock, noise and antenna.
  void add_mate(std::size_t host, bool sectored) {
    constexpr double kLobeDb = 6;
    Site site = own_[host];
    const Site unlike = build_site(world_, next_id_++, site.place.point, random_);
    site.id = unlike.id;
    site.noise_ns = unlike.noise_ns;
    site.clock = unlike.clock;
    site.on_hosts_mast = true;
    const Point way = heading(random_.angle());
    stand(site, site.place.point + way * random_.log_uniform(1, 30), site.place.geodetic.height_m);
    for (std::size_t i = 0; i < site.sectors.size(); ++i) {
      const double turns = static_cast<double>(i) / static_cast<double>(site.sectors.size());
      const double lobe_db = sectored ? kLobeDb * heading(2 * kPi * turns).dot(way) : 0;
      site.sectors.at(i).gain_db += static_cast<float>(lobe_db + random_.normal(1));
    }
    add(site, host);
  }

  // It hears those of its host's beacons that are in its sight.
  void add(Site site, std::size_t host) {
    site.host = host;
    site.backhaul = own_[host].backhaul;
    for (Mast& mast : world_.masts) {
      const bool in_sight = (mast.place.point - site.place.point).norm() <
                            radio_horizon_m(world_.map, mast.place, site.place);
      if (std::ranges::count(mast.listeners, host) > 0 && (site.on_hosts_mast || in_sight)) {
        mast.listeners.push_back(world_.sites.size());
      }
    }
    world_.sites.push_back(site);
  }

  World& world_;
  std::vector<Site> own_;
  Random random_;
  StationId next_id_;
};

}  // namespace

void add_receivers(World& world) {
  Builder builder(world);
  builder.share_sites();
  const Airfield& airfield = world.airfields.front();
  builder.add_cluster(world.scenario.airfield_sensors, airfield.place.point, airfield.runway,
                      {4000, 3000});
  builder.add_town();
  world.scenario.stations = static_cast<int>(world.sites.size());
}

std::vector<std::size_t> on_one_mast(const World& world, std::size_t site) {
  const auto mast_of = [&](std::size_t index) {
    const Site& each = world.sites[index];
    return each.on_hosts_mast ? *each.host : index;
  };
  std::vector<std::size_t> all{site};
  for (std::size_t other = 0; other < world.sites.size(); ++other) {
    if (other != site && mast_of(other) == mast_of(site)) {
      all.push_back(other);
    }
  }
  return all;
}

}  // namespace wam::sim
