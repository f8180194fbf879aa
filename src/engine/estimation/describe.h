// Puts what the filters know into a report, for Mode S and Mode A/C alike.
#pragma once

#include "engine/estimation/height_filter.h"
#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/report.h"

namespace wam::engine {

// The promised 150 m is about three of these standard deviations. Two would do for errors that were
// independent, but an aircraft near the limit repeats its error in report after report.
constexpr double kWorstHorizontalSigmaM = 50;

// With no error of the height.
[[nodiscard]] Accuracy ellipse_of(const Eigen::Matrix2d& covariance_m2);

void drop_height(Report& report);

// Sets the position, the height and the accuracy. The height is null unless it is known well enough
// to keep the 3-D promise. False if the position is too uncertain to publish.
[[nodiscard]] bool describe_place(const TrackEstimate& estimate, std::optional<Height> height,
                                  Report& report);

// Rising. `fix` was solved from all of the plot's hearings, in order.
[[nodiscard]] std::vector<StationId> stations_used(const Plot& plot, const Fix& fix,
                                                   const Sites& sites);

// describe_place() as of the track's last fix, with the time, the pressure altitude and the
// velocity.
[[nodiscard]] bool describe_motion(const TrackFilter& track, const TrackEstimate& place,
                                   const HeightFilter& heights, Height regional_offset,
                                   Report& report);

}  // namespace wam::engine
