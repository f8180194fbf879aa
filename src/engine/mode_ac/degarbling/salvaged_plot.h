// From a finding in the pool to a plot: solves it, and reads its code.
#pragma once

#include <optional>

#include "engine/mode_ac/degarbling/salvage.h"

namespace wam::engine {

struct SalvagedPlot {
  Plot plot;
  Fix fix;
  double odds = 0;
  std::size_t intact = 0;  // Its receptions that have the code as it was sent.
  Cues cues;               // Less those that others had claimed.
  Code common = 0;         // The pulses that all its receptions hold.
};

// Call it before claiming the finding. Empty if its stations cannot place it.
[[nodiscard]] std::optional<SalvagedPlot> plot_of(const Finding& finding, const Pool& pool,
                                                  std::optional<Height> height,
                                                  const Context& context);

// Of a plot that a lane has made, which is taken to be `about` there.
[[nodiscard]] Cues cues_of(const Plot& plot, const Ecef& about, const Context& context);

// Without its worth or its station. `axes` are east, north and up at `about`.
[[nodiscard]] Cue cue_of(const Timing& timing, const Ecef& about, double height_m,
                         const Eigen::Matrix3d& axes);

// The code that `group` was sent with from that place and height, if it leaves little doubt.
[[nodiscard]] std::optional<ExpectedCode> read_code(const Group& group, const Ecef& position,
                                                    Height height, const Context& context);

// The height that `code` stands for at `position`, if it is a legal altitude.
[[nodiscard]] std::optional<Height> height_of(Code code, const Ecef& position,
                                              const Context& context);

}  // namespace wam::engine
