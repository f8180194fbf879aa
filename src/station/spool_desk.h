// Where an agent leaves work for its spool and picks up the results, without ever waiting for the
// disk. Thread-safe.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "station/spool.h"

namespace wam::station {

class SpoolDesk {
 public:
  struct OutletNews {
    std::vector<Run> loaded;  // For its sender.
    bool has_more = true;     // There may be runs for it that only the spool has.
  };

  struct News {
    std::map<Outlet, OutletNews> outlets;
    std::uint64_t bytes = 0;
    LossesByCentre losses;
    std::optional<ClusterId> absent_centre;
    DiskErrors errors;
  };

  // These three are as for a Spool, which gets them in the order of the calls.
  void set_outlets(const Outlets& outlets);
  void append(const std::vector<Run>& runs);
  void settle(Outlet outlet, const Run& run, Outcome outcome);
  void set_withheld(std::uint64_t receptions);  // As for a Spool.
  // Those in `hungry` ask for a segment, which a later call brings.
  [[nodiscard]] News exchange(const std::set<Outlet>& hungry);

  // Does the work that has been left. After the `last`, the counts are final.
  void serve(Spool& spool, SteadyTime now, bool last);

 private:
  struct Settled {
    Outlet outlet = 0;
    cluster::ReceptionRange run;
    Outcome outcome = Outcome::kSaved;
  };

  struct Work {
    std::optional<Outlets> outlets;  // To be set first.
    std::vector<Run> runs;
    std::vector<Settled> settled;
  };

  void forget_if_all_have_settled(const cluster::ReceptionRange& run);
  [[nodiscard]] bool is_release_waiting(Outlet outlet) const;

  std::mutex mutex_;
  std::deque<Work> work_{1};
  Outlets outlets_;
  std::set<Outlet> hungry_;
  News news_;
  std::uint64_t withheld_ = 0;
  std::map<ClusterId, std::uint64_t> unspooled_;  // Receptions lost while the disk hung.
};

}  // namespace wam::station
