#include "engine/mode_ac/initiation/local_traffic.h"

#include <algorithm>
#include <vector>

namespace wam::engine {
namespace {

// The table finds aircraft within some 1.2 km of a point, so it is asked at the corners of a square
// too.
constexpr float kCornerM = 1500;

// The commonest squawk and the commonest altitude, if more than one neighbour sends them.
ExpectedCodes shared_codes(std::span<const Track* const> tracks) {
  std::vector<ExpectedCode> sent;
  for (const Track* track : tracks) {
    SearchGate gate;
    track->codes().aim(gate, track->time());
    std::ranges::copy(gate.codes, std::back_inserter(sent));
  }
  ExpectedCodes shared;
  for (const bool is_altitude : {false, true}) {
    const auto senders = [&](ExpectedCode one) {
      return one.is_altitude == is_altitude
                 ? std::ranges::count(sent, one.code, &ExpectedCode::code)
                 : 0;
    };
    const auto commonest = std::ranges::max_element(sent, {}, senders);
    if (commonest != sent.end() && senders(*commonest) > 1) {
      shared.push_back(*commonest);
    }
  }
  return shared;
}

}  // namespace

LocalTraffic traffic_at(const Ecef& position, WallTime time, const Scene& scene) {
  constexpr std::size_t kMostTracks = 12;

  const Eigen::Matrix<float, 3, 2> from_level =
      east_north_up(position).topRows<2>().transpose().cast<float>();
  std::vector<const Track*> tracks;
  Eigen::Vector3d sum_m_per_s = Eigen::Vector3d::Zero();
  int moving = 0;
  for (const Eigen::Vector2f& way : {Eigen::Vector2f{0, 0}, {1, 1}, {-1, -1}, {1, -1}, {-1, 1}}) {
    const Eigen::Vector3f ground_m = ground_below(position) + kCornerM * from_level * way;
    scene.table.mode_s_near(ground_m, [&](const ModeSNeighbour& neighbour, std::uint32_t /*row*/) {
      if (const auto& velocity = neighbour.last.velocity_ecef_m_per_s) {
        sum_m_per_s += Eigen::Vector3f(velocity->data()).cast<double>();
        ++moving;
      }
    });
    scene.table.tracks_near(ground_m, [&](const Track& track, std::uint32_t /*row*/) {
      if (tracks.size() < kMostTracks && track.score().at(time) > 0 &&
          std::ranges::find(tracks, &track) == tracks.end()) {
        tracks.push_back(&track);
        sum_m_per_s += track.motion().predict(track.time()).velocity_m_per_s;
        ++moving;
      }
    });
  }
  LocalTraffic traffic{.codes = shared_codes(tracks)};
  if (moving > 0) {
    traffic.velocity_m_per_s = sum_m_per_s / moving;
  }
  for (const Track* track : tracks) {
    traffic.height_m =
        traffic.height_m.value_or(0) +
        vertical_at(track->motion().position()).height_m / static_cast<double>(tracks.size());
    traffic.rates.take_after(track->rates(), 1 / static_cast<float>(tracks.size()));
  }
  traffic.rates.try_others(position, scene.surroundings.stations, scene.context.sites());
  return traffic;
}

}  // namespace wam::engine
