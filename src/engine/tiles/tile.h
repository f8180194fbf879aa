// The third stage: tracks the Mode A/C aircraft in and around one tile's area. Tiles share nothing
// but the context, so they may run on different threads and machines.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "engine/for_each.h"
#include "engine/mode_ac/draft.h"
#include "engine/refusal.h"
#include "engine/report.h"
#include "engine/tiles/mode_a_emergencies.h"

namespace wam::engine {

class Context;
class ModeAcStamps;
struct TileInput;

// What one tile hands to the publisher for one tick. It crosses the network. A Mode A/C target's id
// here is the tile's own, and the publisher gives the lasting one.
struct TileOutput {
  bool began = false;  // This is the tile's first step, so its earlier ids mean nothing.
  std::vector<Draft> drafts;
  std::vector<Target> ended;
  std::vector<Report> gap_fillers;  // Of Mode S aircraft, for slots that their lanes leave empty.
  std::vector<ModeAEmergency> emergencies;
  RefusalCounts refusals;
  std::vector<StationId> misstamping;  // Once a second: stations whose Mode A/C stamps are off.
  std::uint32_t work_us = 0;  // About what the step cost. Counted, not timed, so copies agree.

  bool operator==(const TileOutput&) const = default;
};

class Tile {
 public:
  explicit Tile(TileId id);
  ~Tile();
  Tile(Tile&& other) noexcept;
  Tile& operator=(Tile&& other) noexcept;

  // `inputs` are this tile's, in the order of the lanes. A tile that has no area keeps no state and
  // yields an empty output.
  [[nodiscard]] TileOutput step(const Context& context, std::span<const TileInput* const> inputs,
                                const ForEach& for_each = one_by_one);

  // A copy of what it knows of the stations' stamps. Null if it has no area.
  [[nodiscard]] std::shared_ptr<const ModeAcStamps> stamps() const;

  // Equal histories give equal bytes, and a loaded copy goes on exactly as the original does.
  // A corridor's takes 10 MB, and a buffer that doubled as it grew would touch three times that.
  [[nodiscard]] Bytes save(std::size_t expected_bytes = 0) const;
  [[nodiscard]] static std::optional<Tile> load(ByteView saved);

 private:
  struct State;
  TileId id_;
  std::unique_ptr<State> state_;  // Null until the first step with an area.
};

}  // namespace wam::engine
