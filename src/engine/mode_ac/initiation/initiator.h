// Proposes new tracks. A proposal has no authority: its replies are put through the same contest
// and the same score as any track's. A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/mode_ac/initiation/discovery.h"

namespace wam::engine {

// From a run of lanes' plots. Leaves in `run` those that the track took.
[[nodiscard]] std::optional<Track> track_from(Run& run, const Scene& scene);

// Searches the pool for aircraft that give the lanes too few plots. It lives on what it finds: each
// aircraft that the lanes could not have found pays for the search for the next.
class Initiator {
 public:
  struct Outcome {
    std::vector<Discovery> discoveries;  // They may share receptions.
    std::int64_t work = 0;               // In the degarbler's units.
    std::size_t untried = 0;             // Seeds that the budget had no room for.
  };

  // Traces `seeds` back, and those that a blind search finds among the replies sent from `from`
  // until `to`.
  [[nodiscard]] Outcome search(std::span<const Plot* const> seeds, WallTime from, WallTime to,
                               const Scene& scene);
  void on_new_aircraft();

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.savings_);
  }

 private:
  std::int64_t savings_ = 0;  // Beyond those that it begins with.
};

}  // namespace wam::engine
