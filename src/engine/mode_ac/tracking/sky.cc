#include "engine/mode_ac/tracking/sky.h"

namespace wam::engine {
namespace {

// By then it may be anywhere in its largest footprint.
constexpr Duration kSightingLasts = 25s;
// A turn of a slow radar.
constexpr Duration kRumourLasts = 12s;
// Every track amid garbling reads them all.
constexpr std::size_t kMostRumours = 2000;

}  // namespace

void Sky::add(const ModeAcTrack& track) {
  track_grid_.add(track.footprint(), static_cast<std::uint32_t>(tracks_.size()));
  tracks_.push_back(track);
}

void Sky::drop_tracks() {
  tracks_.clear();
  track_grid_.clear();
}

void Sky::on_sighting(const Sighting& sighting) {
  const auto count = static_cast<std::uint32_t>(mode_s_.rows().size());
  ModeSNeighbour& neighbour = mode_s_.find_or_add(sighting.target);
  neighbour.last = sighting;
  if (mode_s_.rows().size() > count) {
    neighbour.first_sighted = sighting.time;
    neighbour.footprint = footprint_of(neighbour.predict(sighting.time));
    mode_s_grid_.add(neighbour.footprint, count);
  }
}

bool Sky::on_rumour(const Rumour& rumour) {
  if (rumours_.rows().size() >= kMostRumours && rumours_.find(rumour.target) == nullptr) {
    return false;
  }
  rumours_.find_or_add(rumour.target) = rumour;
  return true;
}

void Sky::sweep(WallTime now, std::vector<Target>& ended) {
  std::erase_if(tracks_, [&](const ModeAcTrack& track) {
    if (track.expired(now) && track.id() != 0) {
      ended.push_back({TargetKind::kModeAc, track.id()});
    }
    return track.expired(now);
  });
  mode_s_.erase_if([now](const ModeSNeighbour& neighbour) {
    return std::chrono::abs(now - neighbour.last.time) > kSightingLasts;
  });
  rumours_.erase_if([&](const Rumour& rumour) {
    const ModeSNeighbour* placed = mode_s_.find(rumour.target);
    return std::chrono::abs(now - rumour.time) > kRumourLasts ||
           (placed != nullptr && placed->last.time >= rumour.time &&
            placed->last.velocity_ecef_m_per_s);
  });
  const WallTime middle = now + 300ms;  // Of the replies that the coming second will bring.
  for (ModeAcTrack& track : tracks_) {
    track.move_footprint(middle);
  }
  for (ModeSNeighbour& neighbour : mode_s_.rows()) {
    neighbour.footprint = footprint_of(neighbour.predict(middle));
  }
  index();
}

void Sky::index() {
  track_grid_.clear();
  for (std::uint32_t row = 0; row < tracks_.size(); ++row) {
    track_grid_.add(tracks_[row].footprint(), row);
  }
  mode_s_grid_.clear();
  for (std::uint32_t row = 0; row < mode_s_.rows().size(); ++row) {
    mode_s_grid_.add(mode_s_.rows()[row].footprint, row);
  }
}

void Sky::write(serial::Writer& writer) const {
  writer.put(tracks_);
  writer.put(mode_s_);
  writer.put(rumours_);
}

void Sky::read(serial::Reader& reader) {
  reader.get(tracks_);
  reader.get(mode_s_);
  reader.get(rumours_);
  index();
}

}  // namespace wam::engine
