// The one place where the verdict on the service is decided. It joins what the proposer put in the
// tick with what the engine knows, so it is as reproducible as a report.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "engine/lane_output.h"
#include "engine/report.h"
#include "engine/target_table.h"
#include "engine/verdict/adsb_tally.h"
#include "engine/verdict/interference_watch.h"
#include "engine/verdict/misfit_replies.h"
#include "engine/verdict/unshown_plots.h"
#include "engine/verdict/verdict.h"

namespace wam::engine {

class Context;
class Neighbourhoods;
class Sites;
struct NetworkHealth;

class Judge {
 public:
  // Call it for every tick. It gives a verdict to each publication that has a condition.
  void step(const Context& context, std::span<const LaneOutput> lanes, Publication& publication);

  // Before that, with what each tile says.
  void note_misstamping(std::span<const StationId> stations, WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.verdict_, self.watched_, self.last_tick_, self.has_heard_, self.has_shed_,
                    self.adsb_, self.interference_, self.last_report_, self.in_view_,
                    self.misstamping_, self.resumed_, self.mode_ac_, self.misfits_);
  }

 private:
  // A reason that has been seen lately.
  struct Watched {
    Verdict::Reason reason;
    WallTime seen;
    bool counts = false;
  };

  // What last became of a slot of an aircraft that the network was built to see.
  struct InView {
    Target target;
    WallTime time;
    bool is_owed = false;
    std::optional<Fault> doubted;  // What it was withheld for.
  };

  void tally_updates(const Sites& sites, std::span<const LaneOutput> lanes,
                     const Publication& publication);
  [[nodiscard]] Verdict::Reason count_unreported(WallTime now);
  void excuse_stations_in_overload(std::vector<Verdict::Reason>& seen, WallTime now) const;
  void name_sites_in_doubt(std::vector<Verdict::Reason>& seen) const;
  [[nodiscard]] Verdict::Reason name_misstamping(const NetworkHealth& health, WallTime now);
  [[nodiscard]] std::vector<Verdict::Reason> look(const Context& context);
  void decide(std::vector<Verdict::Reason> seen, WallTime now);

  Verdict verdict_;
  std::map<Cause, Watched> watched_;
  WallTime last_tick_;
  WallTime resumed_;        // The first tick after the last stop.
  bool has_heard_ = false;  // Any station, ever.
  bool has_shed_ = false;   // Since the last verdict.
  AdsbTally adsb_;
  InterferenceWatch interference_;
  WallTime last_report_;
  TargetTable<InView> in_view_;
  UnshownPlots mode_ac_;
  MisfitReplies misfits_;
  std::map<StationId, WallTime> misstamping_;             // When a tile last said so.
  std::shared_ptr<const Neighbourhoods> neighbourhoods_;  // Follows from the network.
};

}  // namespace wam::engine
