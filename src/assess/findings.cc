#include "assess/findings.h"

#include <algorithm>
#include <cmath>

namespace wam::assess {

void Misses::add(Miss miss, const Example& example) {
  const auto index = static_cast<std::size_t>(miss);
  ++counts.at(index);
  first.at(index) = std::min(first.at(index), example);
}

void Misses::merge(const Misses& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus{});
  std::ranges::transform(first, other.first, first.begin(), std::ranges::min);
}

void VolumeTally::merge(const VolumeTally& other) {
  const auto merge_all = [&](auto... members) { ((this->*members).merge(other.*members), ...); };
  merge_all(&VolumeTally::delivered, &VolumeTally::undelivered, &VolumeTally::updated,
            &VolumeTally::in_long_gaps, &VolumeTally::not_updated, &VolumeTally::poor_targets,
            &VolumeTally::referenced, &VolumeTally::false_positions, &VolumeTally::squawks,
            &VolumeTally::altitudes, &VolumeTally::timely_changes);
  perhaps_missed += other.perhaps_missed;
  perhaps_in_long_gaps += other.perhaps_in_long_gaps;
  dark_spells.insert(dark_spells.end(), other.dark_spells.begin(), other.dark_spells.end());
  unreported += other.unreported;
  refuted += other.refuted;
  by_flight_log += other.by_flight_log;
  squared_errors_dm2 += other.squared_errors_dm2;
  for (const auto& [age_ms, reports] : other.by_age_ms) {
    by_age_ms[age_ms] += reports;
  }
}

Cell::Key Cell::key_of(const Geodetic& place) {
  return {static_cast<int>(std::floor(place.lat_deg * kPerDegree)),
          static_cast<int>(std::floor(std::remainder(place.lon_deg, 360) * kPerDegree))};
}

void Cell::merge(const Cell& other) {
  updated.merge(other.updated);
  std::ranges::transform(misses, other.misses, misses.begin(), std::plus{});
  if (other.lowest_ft) {
    note_level(*other.lowest_ft);
  }
}

void Findings::merge(const Findings& other) {
  for (std::size_t kind = 0; kind < delivered.size(); ++kind) {
    delivered.at(kind).merge(other.delivered.at(kind));
  }
  undelivered.merge(other.undelivered);
  for (std::size_t i = 0; i < volumes.size(); ++i) {
    volumes[i].merge(other.volumes[i]);
  }
  for (const auto& [key, cell] : other.cells) {
    cells[key].merge(cell);
  }
}

}  // namespace wam::assess
