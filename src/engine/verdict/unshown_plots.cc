#include "engine/verdict/unshown_plots.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_set.hpp>

#include "engine/cadence.h"
#include "engine/report_place.h"
#include "engine/select.h"

namespace wam::engine {
namespace {

constexpr Duration kShownFor = slot_length(Airspace::kEnRoute) + kOldestReport;
constexpr float kFastestMPerS = 300;
constexpr float kNearM = 2000;                // What an airliner flies while it is shown.
constexpr Duration kSlowestRadar = 13s;       // For one turn.
constexpr std::uint32_t kSecondsToStart = 6;  // Sooner than this, a track may be on probation.
constexpr std::size_t kMostSenders = 500;

// Tells whether a place is within kNearM of any that was added, and may say so up to five times as
// far.
class Vicinities {
 public:
  void add(const Eigen::Vector3f& place_m) { cubes_.insert(cube_of(place_m)); }

  [[nodiscard]] bool hold(const Eigen::Vector3f& place_m) const {
    const auto [x, y, z] = cube_of(place_m.array() - kNearM);
    for (int corner = 0; corner < 8; ++corner) {
      if (cubes_.contains({x + corner % 2, y + corner / 2 % 2, z + corner / 4})) {
        return true;
      }
    }
    return false;
  }

 private:
  using Cube = std::array<int, 3>;

  static Cube cube_of(const Eigen::Vector3f& place_m) {
    const Eigen::Array3i cube = (place_m / (2 * kNearM)).array().floor().cast<int>();
    return {cube.x(), cube.y(), cube.z()};
  }

  boost::unordered_flat_set<Cube> cubes_;
};

}  // namespace

void UnshownPlots::add(std::span<const LaneOutput> lanes, const Publication& publication) {
  for (const Report& report : publication.reports) {
    shown_.prefetch(report.target);
  }
  for (const Report& report : publication.reports) {
    shown_.find_or_add(report.target) = {report.target, publication.tick.time,
                                         ground_of(report).cast<float>()};
  }
  for (const LaneOutput& lane : lanes) {
    const std::vector<Eigen::Vector3f>& places_m = lane.mode_ac_sample.ground_m;
    plots_m_.insert(plots_m_.end(), places_m.begin(), places_m.end());
  }
}

// Until the first reports, a large network has 30,000 such plots in a second.
void UnshownPlots::follow(const Eigen::Vector3f& ground_m, WallTime now) {
  const auto reach_m = [](Duration silence) {
    return kNearM + kFastestMPerS * static_cast<float>(to_seconds(silence));
  };
  const auto first_from = [&](float z_m) {
    return senders_.begin() +
           count_before(senders_, z_m, [](const Sender& each) { return each.ground_m.z(); });
  };
  const auto distance_m = [&](const Sender& each) { return (each.ground_m - ground_m).norm(); };
  const auto end = first_from(ground_m.z() + reach_m(kSlowestRadar));
  const auto nearest = std::ranges::min_element(first_from(ground_m.z() - reach_m(kSlowestRadar)),
                                                end, {}, distance_m);
  const auto place = first_from(ground_m.z());
  if (nearest != end && distance_m(*nearest) < reach_m(now - nearest->heard)) {
    *nearest = {ground_m, now, nearest->seconds + (nearest->heard == now ? 0 : 1)};
    nearest < place ? std::rotate(nearest, nearest + 1, place)
                    : std::rotate(place, nearest, nearest + 1);
  } else if (senders_.size() < kMostSenders) {
    senders_.insert(place, {ground_m, now, 1});
  }
}

UnshownPlots::Count UnshownPlots::look(WallTime now, const Network& network) {
  shown_.erase_if([now](const Shown& it) { return std::chrono::abs(now - it.time) > kShownFor; });
  Count count;
  Vicinities explained;
  for (const Shown& shown : shown_.rows()) {
    explained.add(shown.ground_m);
    count.reported += shown.target.kind == TargetKind::kModeAc ? 1 : 0;
  }
  for (const Beacon& beacon : network.beacons) {
    explained.add(to_ecef({beacon.position.lat_deg, beacon.position.lon_deg, 0}).cast<float>());
  }
  std::erase_if(senders_, [&](const Sender& each) {
    return std::chrono::abs(now - each.heard) > kSlowestRadar || explained.hold(each.ground_m);
  });
  for (const Eigen::Vector3f& ground_m : plots_m_) {
    if (!explained.hold(ground_m)) {
      follow(ground_m, now);
    }
  }
  plots_m_.clear();
  for (const Sender& sender : senders_) {
    count.unreported += sender.seconds >= kSecondsToStart ? 1 : 0;
  }
  return count;
}

}  // namespace wam::engine
