// Each region's biases have a constant of their own. The stations that two regions share measure
// the step between them, and one least-squares fit closes all those seams. Were each region to suit
// its own rim in turn, groups of them could ratchet apart without bound.
#pragma once

#include <optional>
#include <span>

#include "engine/calibration/fit/findings.h"
#include "engine/calibration/records.h"

namespace wam::engine {

// Empty if that station has been edited since.
[[nodiscard]] std::optional<StationIndex> unedited_station(const SurveyedSite& site,
                                                           const Sites& surveyed);

// Shifts the biases in force, which are from `regions`, and keeps their mean.
void close_seams(std::span<const Findings* const> regions, const Eigen::Vector2d& air,
                 const Sites& surveyed, Records& records);

// Where the corrections in force differ from those that `region` found.
[[nodiscard]] std::vector<Disagreement> disagreements_of(const Findings& region,
                                                         const Eigen::Vector2d& air,
                                                         const Sites& surveyed,
                                                         const Records& records);

}  // namespace wam::engine
