// The last stage: turns the outputs of the lanes and the tiles into one numbered sequence of
// reports. Its work grows with the reports, and not with the receptions.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "engine/lane_output.h"
#include "engine/report.h"
#include "engine/tiles/tile.h"

namespace wam::engine {

class Context;

class Publisher {
 public:
  Publisher();
  ~Publisher();
  Publisher(Publisher&& other) noexcept;
  Publisher& operator=(Publisher&& other) noexcept;

  // `lanes` and `tiles` have an entry for each, in order. A track that ends has no report in that
  // tick but its last; a target that returns has a new track number. Reports are at most
  // `oldest_report` old at the tick, even if the context allows more.
  [[nodiscard]] Publication step(const Context& context, std::span<const LaneOutput> lanes,
                                 std::span<const TileOutput> tiles,
                                 Duration oldest_report = kOldestReport);

  // What the tiles and the publisher declined in the last step. Not saved.
  [[nodiscard]] const RefusalCounts& refusals() const;

  // Forgets all but what keeps the feed's promises: the next seq, each target's last time, and the
  // ids and track numbers in use.
  void reset();

  void raise_seq_to(std::uint64_t least);

  // The least that take_over() needs.
  [[nodiscard]] Bytes ledger() const;

  // For an upgrade: goes on with the feed from where `saved` left it. That may come from save() in
  // any version of the engine. False, with no change, if it is damaged.
  [[nodiscard]] bool take_over(ByteView saved);

  // Equal histories give equal bytes, and a loaded copy goes on exactly as the original does.
  [[nodiscard]] Bytes save() const;
  [[nodiscard]] Publisher copy() const;  // For another thread to save.
  [[nodiscard]] static std::optional<Publisher> load(ByteView saved);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wam::engine
