#include "engine/mode_ac/initiation/company.h"

#include <algorithm>
#include <vector>

#include "engine/mode_ac/tracking/association.h"

namespace wam::engine {
namespace {

// The sky finds aircraft within some 1.2 km of a point, so it is asked at the corners of a square
// too.
constexpr float kCornerM = 1500;

// The commonest squawk and the commonest altitude, if more than one neighbour sends them.
ExpectedCodes shared_codes(std::span<const ModeAcTrack* const> tracks) {
  std::vector<ExpectedCode> sent;
  for (const ModeAcTrack* track : tracks) {
    std::ranges::copy(track->codes().expected(), std::back_inserter(sent));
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

Company company_at(const Ecef& position, WallTime time, Sky& sky, const Sites& sites) {
  constexpr std::size_t kMostTracks = 12;

  const Eigen::Matrix<float, 3, 2> from_level =
      east_north_up(position).topRows<2>().transpose().cast<float>();
  std::vector<const ModeAcTrack*> tracks;
  Eigen::Vector3d sum_m_per_s = Eigen::Vector3d::Zero();
  int moving = 0;
  for (const Eigen::Vector2f& way : {Eigen::Vector2f{0, 0}, {1, 1}, {-1, -1}, {1, -1}, {-1, 1}}) {
    const Eigen::Vector3f ground_m = ground_below(position) + kCornerM * from_level * way;
    sky.mode_s_near(ground_m, [&](const ModeSNeighbour& neighbour) {
      if (const auto& velocity = neighbour.last.velocity_ecef_m_per_s) {
        sum_m_per_s += Eigen::Vector3f(velocity->data()).cast<double>();
        ++moving;
      }
    });
    sky.tracks_near(ground_m, [&](const ModeAcTrack& track) {
      if (tracks.size() < kMostTracks && time - track.time() < kLongestCoast &&
          std::ranges::find(tracks, &track) == tracks.end()) {
        tracks.push_back(&track);
        sum_m_per_s += track.velocity_m_per_s(time);
        ++moving;
      }
    });
  }
  Company company{.codes = shared_codes(tracks)};
  if (moving > 0) {
    company.velocity_m_per_s = sum_m_per_s / moving;
  }
  for (const ModeAcTrack* track : tracks) {
    company.height_m =
        company.height_m.value_or(0) + vertical_at(track->filter().position_at(time)).height_m /
                                           static_cast<double>(tracks.size());
    company.ears.take_after(track->ears(), 1 / static_cast<float>(tracks.size()));
  }
  company.ears.try_others(position, sites);
  return company;
}

}  // namespace wam::engine
