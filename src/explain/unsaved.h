// Which receptions of some period have yet to be saved. An agent numbers its receptions, so those
// that were put off, or held up on a link, show as gaps between the ones that came in time.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "explain/evidence.h"

namespace wam::explain {

class Unsaved {
 public:
  explicit Unsaved(Period period) : period_(period) {}

  void note(const engine::Batch& batch);  // In any order.
  // Those with a gap that may lie in the period. A station that sent nothing on one side of it
  // shows none.
  [[nodiscard]] std::set<StationId> stations() const;

 private:
  struct Stream {
    boost::icl::interval_set<std::uint64_t> saved;
    std::optional<std::uint64_t> last_before;  // The period.
    std::optional<std::uint64_t> first_after;
  };

  Period period_;
  std::map<std::pair<StationId, std::uint64_t>, Stream> streams_;
};

}  // namespace wam::explain
