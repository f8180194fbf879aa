// What a node's audits have found, under each set of keepers that it has seen. A node never gives
// up a copy, so a finding stays true: when a keeper returns, or this node restarts, only the ticks
// since are audited.
#pragma once

#include <vector>

#include "cluster/upkeep/agenda.h"
#include "cluster/upkeep/duties.h"

namespace wam::cluster::upkeep {

struct AuditLog {
  struct Entry {
    Share share;
    Progress progress;
  };

  recording::Lineage lineage;
  Floors floors;  // Nothing below them was looked at.
  std::vector<Entry> receptions;
  Progress reports;

  void note(const Share& share, const Progress& progress);
  // The most that is known of this share.
  [[nodiscard]] Progress progress_of(const Share& share) const;
  // Forgets the ticks that are not in this history, which is settled up to `settled`.
  void keep_to(const recording::Lineage& present, TickNumber settled);
  [[nodiscard]] TickNumber last_tick() const;
};

}  // namespace wam::cluster::upkeep
