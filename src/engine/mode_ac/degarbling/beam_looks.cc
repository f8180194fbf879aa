#include "engine/mode_ac/degarbling/beam_looks.h"

#include <algorithm>

#include "engine/estimation/track_filter.h"

namespace wam::engine {
namespace {

Ecef rough_place(const MotionMixture& motion, WallTime time) {
  const Ecef& place = motion.position();
  return place + to_seconds(time - motion.time()) *
                     (rough_axes(place).transpose() * motion.overall().mean.segment<3>(3));
}

// A track's row, and about where it is.
using Place = std::pair<std::uint32_t, Ecef>;

std::vector<Place> places_of(std::span<const std::uint32_t> rows, const Scene& scene) {
  const WallTime time = scene.context.tick().time - scene.context.prompt_delay();
  std::vector<Place> places;
  places.reserve(rows.size());
  for (const std::uint32_t row : rows) {
    places.emplace_back(row, rough_place(scene.table.tracks()[row].motion(), time));
  }
  return places;
}

void add_looks(const Sweep& sweep, std::span<const Pulse> pulses, std::span<const Place> places,
               const Scene& scene, std::vector<BeamLook>& looks) {
  const Pulse& middle = pulses[pulses.size() / 2];
  const WallTime time = scene.context.to_utc(middle.heard);
  const Beam beam = middle.interrogation.value().beam.swept(
      to_seconds(pulses.front().time - middle.time), to_seconds(pulses.back().time - middle.time));
  for (const auto& [row, rough] : places) {
    if (beam.may_light(rough) && sweep.covers(rough)) {
      if (const Track& track = scene.table.tracks()[row];
          track.starved(time) || track.wants_reply_from() <= time) {
        looks.push_back({row, pulses});
      }
    }
  }
}

}  // namespace

std::vector<BeamLook> looks_in_beams(std::span<const std::uint32_t> rows, const Scene& scene) {
  const auto is_new = [now = scene.context.now()](const Pulse& pulse) {
    return pulse.interrogation && pulse.known_since == now;
  };
  std::vector<Place> places;
  std::vector<BeamLook> looks;
  for (const Sweep& sweep : scene.sweeps.all()) {
    for (auto first = std::ranges::find_if(sweep.pulses, is_new); first != sweep.pulses.end();) {
      const auto most =
          first + std::min<std::ptrdiff_t>(Degarbler::kMostPulses, sweep.pulses.end() - first);
      const auto end = std::find_if_not(first, most, is_new);
      if (places.empty()) {
        places = places_of(rows, scene);
      }
      add_looks(sweep, {first, end}, places, scene, looks);
      first = std::find_if(end, sweep.pulses.end(), is_new);
    }
  }
  return looks;
}

}  // namespace wam::engine
