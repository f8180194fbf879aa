// One aircraft that is known only by its Mode A/C replies. A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/cadence.h"
#include "engine/calibration/context.h"
#include "engine/estimation/belief.h"
#include "engine/estimation/height_filter.h"
#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/degarbling/salvaged_plot.h"
#include "engine/mode_ac/tracking/code_history.h"
#include "engine/mode_ac/tracking/evidence.h"
#include "engine/mode_ac/tracking/neighbour.h"
#include "engine/mode_ac/tracking/standing.h"

namespace wam::engine {

// A target that had reports before its track was lost to a reset or an upgrade.
struct FormerTarget {
  std::uint32_t id = 0;
  WallTime time;  // Of its last report.
  Geodetic position;
  std::optional<Code> squawk;
  std::optional<std::int32_t> pressure_alt_ft;
};

class ModeAcTrack {
 public:
  ModeAcTrack() = default;  // Only to be loaded into.
  ModeAcTrack(const Plot& plot, const Fix& fix, const Context& context);
  // `belief` is as of `reply`, and does not count it.
  ModeAcTrack(const SalvagedPlot& reply, Belief belief, Ears ears, const Context& context);
  explicit ModeAcTrack(const FormerTarget& former);

  // The plot must be later than time().
  void update(const Plot& plot, const Fix& fix, const Context& context);
  void update(const SalvagedPlot& reply, const Context& context);

  // It then trusts no one reception.
  [[nodiscard]] bool amid_garbling() const { return time() < garbled_until_; }
  // Whether, amid thick garbling, the lanes find too few of its replies.
  [[nodiscard]] bool starved(WallTime now) const;
  // Whether it has been silent for several of the usual gaps between the replies that lanes find.
  [[nodiscard]] bool overdue(WallTime now) const;
  void note_garbling(WallTime time, Garbling garbling);
  [[nodiscard]] const Evidence& evidence() const { return evidence_; }

  [[nodiscard]] std::uint32_t id() const { return id_; }  // 0 unless it is a target.
  void set_id(std::uint32_t id) { id_ = id; }
  void take_place_of(ModeAcTrack& lost);
  // Whether it has missed a report by `time`, and `other` has become a target in that silence.
  [[nodiscard]] bool overtaken_by(const ModeAcTrack& other, WallTime time) const;

  // It then yields no report until a further firm plot bears it out.
  void put_on_probation() { probation_from_ = time(); }
  [[nodiscard]] bool on_probation() const { return probation_from_.ns != 0; }

  [[nodiscard]] bool expired(WallTime now) const;
  void drop() { dropped_ = true; }
  [[nodiscard]] bool dropped() const { return dropped_ || standing_.discredited(); }

  [[nodiscard]] Standing& standing() { return standing_; }
  [[nodiscard]] const Standing& standing() const { return standing_; }

  [[nodiscard]] bool due(WallTime sent, const Context& context) const;
  // Of the last plot, which `plot` and `fix` must be. Empty if the position is too uncertain.
  [[nodiscard]] std::optional<Report> report(const Plot& plot, const Fix& fix,
                                             const Context& context);

  [[nodiscard]] WallTime time() const { return filter_.time(); }
  [[nodiscard]] WallTime began() const { return began_; }
  [[nodiscard]] const TrackFilter& filter() const { return filter_; }
  [[nodiscard]] Eigen::Vector3d velocity_m_per_s(WallTime time) const {
    return filter_.position_at(time + 500ms) - filter_.position_at(time - 500ms);
  }
  [[nodiscard]] const CodeHistory& codes() const { return codes_; }
  // For the solver. Empty if nothing is known.
  [[nodiscard]] std::optional<Height> height(WallTime time, const Context& context) const;

  // For salvaging its replies.
  [[nodiscard]] const Ears& ears() const { return ears_; }
  [[nodiscard]] WallTime hungry_from() const;
  [[nodiscard]] Quest quest(WallTime from, WallTime to, const Context& context) const;
  void aim(Quest& quest, const Context& context) const;  // Sets only where it is.

  [[nodiscard]] const Footprint& footprint() const { return footprint_; }
  void move_footprint(WallTime now) { footprint_ = footprint_of(filter_.predict(now)); }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.id_, self.filter_, self.heights_, self.codes_, self.cadence_,
                    self.footprint_, self.ears_, self.belief_, self.evidence_, self.garbled_until_,
                    self.thick_until_, self.clean_at_, self.clean_gap_s_, self.began_,
                    self.standing_, self.probation_from_, self.well_fed_, self.en_route_,
                    self.dropped_, self.first_report_);
  }

 private:
  void weigh(const Plot& plot, const Fix& fix, const Cues& cues, const Context& context);
  void note_clean(WallTime time);
  void take(const Plot& plot, const Fix& fix, const Context& context);
  CodeHistory::Lesson learn_code(const Plot& plot, const Fix& fix);
  void learn(const Plot& plot, const Fix& fix, const Context& context);
  [[nodiscard]] Height regional_offset(const Context& context) const;

  std::uint32_t id_ = 0;
  TrackFilter filter_;
  std::optional<Belief> belief_;  // Amid garbling. The filter is then only its summary.
  Evidence evidence_;
  HeightFilter heights_;
  CodeHistory codes_;
  Cadence cadence_;  // On whole seconds, which the lanes rely on when they thin their plots.
  Footprint footprint_;
  Ears ears_;
  WallTime began_;
  WallTime first_report_;  // Under its id. Zero before that.
  Standing standing_;
  WallTime garbled_until_;
  WallTime thick_until_;
  WallTime clean_at_;      // Of its last reply that a lane could find.
  float clean_gap_s_ = 1;  // A running mean of the time between those.
  WallTime probation_from_;
  bool well_fed_ = false;  // Its last plot was of many stations, and from no crowd.
  bool en_route_ = false;  // Until its next report, at least.
  bool dropped_ = false;
};

}  // namespace wam::engine
