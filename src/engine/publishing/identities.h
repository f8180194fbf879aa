// Gives Mode A/C aircraft their lasting ids, by track-to-track association: the tracks that
// several tiles have of one aircraft, or one tile before and after losing it, feed one target.
// docs/mode-ac.md gives the method. A plain value that serial.h can encode.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include "engine/cadence.h"
#include "engine/calibration/context.h"
#include "engine/mode_ac/draft.h"
#include "engine/publishing/ledger.h"
#include "engine/publishing/track_match.h"
#include "engine/target_table.h"

namespace wam::engine {

class Identities {
 public:
  Identities() = default;
  // Knows the ledger's targets by their last reports, and no tile's tracks.
  explicit Identities(const Ledger& ledger);

  using OnRenamed = std::function<void(const Target& from, const Target& to)>;

  // Replaces the tile's id in `draft` by the lasting one, unless it must not be published. New
  // targets take their ids from `next_id`. So does one that may have passed to its wingman.
  [[nodiscard]] std::optional<Refusal> identify(Draft& draft, TileId tile, const Context& context,
                                                std::uint32_t& next_id,
                                                const OnRenamed& on_renamed = {});

  // A tile's track has ended. Gives its target, if no other track feeds that. But if an edit of the
  // network has given its place to another tile, the target waits to be found there.
  [[nodiscard]] std::optional<Target> end(TileId tile, std::uint32_t id, const Tiling& tiling);

  // The tile has lost all its tracks. Their targets wait to be found again.
  void forget(TileId tile);

  void sweep(WallTime now);  // Call it about once a second.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.known_, self.targets_);
  }

 private:
  using TileTrack = std::pair<TileId, std::uint32_t>;

  struct Feeder {
    TileTrack track;
    WallTime time;  // Of its last report, published or not.
  };
  struct Known {
    Target target;
    TrackState last;  // As published.
    WallTime began;
    WallTime accompanied;  // When it was last found to have a like wingman.
    TileTrack last_from;
    TileId owner = 0;  // Of that place, at that time.
    Duration interval = slot_length(Airspace::kEnRoute);
    boost::container::small_vector<Feeder, 2> feeders;
    bool has_lookalike = false;  // As in its last draft.

    [[nodiscard]] bool is_current(WallTime now) const;
    [[nodiscard]] bool is_followed_by(TileId tile, WallTime now) const;
  };

  [[nodiscard]] bool fits_another_better(const Known& own, const TrackState& state, TileId tile,
                                         const Context& context);
  // Whether `test` holds for any that is_within_flight() of `state`. They are tried in order.
  template <class Test>
  bool any_within_flight(const TrackState& state, Test test);
  void place(Known& known, const TrackState& state);
  [[nodiscard]] Known* fed_by(const TileTrack& track);
  [[nodiscard]] std::variant<Known*, Refusal> associate(const TrackState& state, TileId tile,
                                                        const Draft& draft, const Context& context,
                                                        std::uint32_t& next_id);
  [[nodiscard]] int neighbours_of(const TrackState& state, const Known& own);
  [[nodiscard]] bool may_have_crossed(Known& own, const TrackState& state);
  void rename(Known& known, const Target& to);
  void detach(Known& known, TileId tile);
  void forget(Known& known, TileId tile);

  TargetTable<Known> known_;
  std::map<TileTrack, Target> targets_;
  // Of each row's last report, packed for searching. Not saved, and empty if rows have moved.
  std::vector<std::pair<Eigen::Vector3f, WallTime>> places_;
};

}  // namespace wam::engine
