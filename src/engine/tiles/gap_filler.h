// Reports a Mode S aircraft from its Mode A/C replies, when a slot would otherwise be empty. Such a
// reply is only believed to be that aircraft's, so it waits for a Mode S reply, must agree with the
// track, and never feeds it. A wingman's replies would pass for it after it had gone, on a discrete
// squawk too, so some station must hear its address within a second before the reply, or soon
// after. A plain value that serial.h can encode.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/stamps.h"
#include "engine/mode_ac/tracking/neighbour.h"
#include "engine/target_table.h"

namespace wam::engine {

// A plot of a Mode S aircraft. Most are never needed, so it is not solved until it is.
struct UnsolvedPlot {
  Plot plot;
  Sighting sighting;
  std::uint32_t revision = 0;  // Of the network whose stations the plot names.
};

class GapFiller {
 public:
  // Call with each report from a lane. What it returns is for an earlier slot, and goes out first.
  [[nodiscard]] std::optional<Report> on_report(const Report& report, const ModeAcStamps& stamps,
                                                const Context& context);

  void on_sign_of_life(const SignOfLife& sign);

  // Starts to fetch from memory what on_report() or on_plot() will need.
  void prefetch(const Target& target) const { last_.prefetch(target); }

  // `plot` has been attributed to the aircraft of `sighting`.
  void on_plot(const Plot& plot, const Sighting& sighting, const Context& context);

  // `report` is from a Mode A/C track that follows the aircraft of `sighting`, and names it.
  void on_follower(Report report, const Sighting& sighting, const Context& context);

  // The reports for slots whose Mode S replies are overdue. Call at the end of each tick.
  [[nodiscard]] std::vector<Report> overdue(const ModeAcStamps& stamps, const Context& context);

  void sweep(WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.last_, self.waiting_, self.heard_);
  }

 private:
  struct Slot {
    WallTime from;
    WallTime to;
    WallTime overdue;
  };
  struct Waiting {
    Slot slot;
    WallTime time;     // Of the reply.
    WallTime sighted;  // The aircraft's last sighting before it.
    std::size_t stations = 0;
    std::variant<UnsolvedPlot, Report> offer;
  };

  struct Last {
    Target target;
    Report report;      // The last that a track made, without its stations.
    WallTime reported;  // Also by a lone plot, which measures no height or velocity.
    WallTime mode_s;    // Of the last report from a Mode S reply.
    bool follower_has_strayed = false;
  };

  // Empty if it has a report.
  [[nodiscard]] static std::optional<Slot> empty_slot(const Last& last, WallTime time,
                                                      const Ecef& position, const Context& context);
  [[nodiscard]] bool is_alive(const Target& target, const Waiting& waiting) const;
  void hold(const Target& target, Waiting offered);
  std::optional<Report> release(const Target& target, const Waiting& waiting,
                                const ModeAcStamps& stamps, const Context& context);
  [[nodiscard]] static std::optional<Report> solve(const UnsolvedPlot& offer, const Last& known,
                                                   const ModeAcStamps& stamps,
                                                   const Context& context);

  TargetTable<Last> last_;
  std::map<Target, Waiting> waiting_;
  std::map<Target, WallTime> heard_;  // The last signs of life.
};

}  // namespace wam::engine
