// The whole engine in one process: the calibrator, every lane and tile, and the publisher, tick by
// tick. The stages overlap and lanes and tiles run side by side, but each sees its ticks in order,
// so the results are those of a cluster, on any number of threads.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/calibrator.h"
#include "engine/calibration/context.h"
#include "engine/lane.h"
#include "engine/publishing/publisher.h"
#include "engine/routing.h"
#include "recording/checkpoint.h"
#include "recording/cut.h"
#include "recording/late_tiles.h"

namespace wam::recording {

struct TickOrder {
  engine::Tick tick;
  std::shared_ptr<const Network> network;
  // Deals the tick's traffic into an empty input. It runs on any thread, beside those of other
  // ticks, so decoding belongs in it. May be empty.
  std::function<void(engine::TickInput&)> deal;
  // Stages that are reset in this tick, and given no input.
  std::vector<StageId> skipped;
  // In the tick at which an upgrade switches: what the publisher takes over from the old engine.
  std::optional<Bytes> ledger;
  std::size_t receptions = 0;  // About how many. It only sizes the work.
  // Consecutive ticks of one strand are dealt one at a time, in order, so they may share a decoder.
  std::optional<std::size_t> strand;
  std::uint64_t least_seq = 0;  // See seq_leap.h.
  Duration fit_overtime{};
  Duration oldest_report = engine::kOldestReport;
  std::vector<LateTile> late_tiles;
};

// Valid only during the call that it is passed to.
struct TickResult {
  const engine::Context& context;
  const engine::TickInput& input;
  std::span<const engine::LaneOutput> lanes;
  const engine::Publication& publication;
  const engine::RefusalCounts& publisher_refusals;
  // By tile. All are null but in one tick of each second.
  std::span<const std::shared_ptr<const engine::ModeAcStamps>> stamps;
};

class Pipeline {
 public:
  using Source = std::function<std::optional<TickOrder>()>;
  using Sink = std::function<void(const TickResult&)>;

  Pipeline();
  // Empty if the checkpoint is of another engine version, or damaged.
  [[nodiscard]] static std::optional<Pipeline> load(const Checkpoint& checkpoint);
  // Sets the tick, the engine's version and the stages. The cut and the settings are the caller's.
  void save(Checkpoint& checkpoint) const;

  // Runs until `source` gives nothing, and may be called again to go on. `source` and `sink` are
  // each called in the order of the ticks, and may run at the same time as each other. What either
  // throws comes out here, and the pipeline is then of no further use. 0 threads is one per core.
  void run(const Source& source, const Sink& sink, int threads = 0);

 private:
  struct Work;
  struct Stretch;
  class Flow;

  void renew_publisher(const TickOrder& order);

  engine::Tick last_;
  engine::Calibrator calibrator_;
  std::vector<engine::Lane> lanes_;
  std::vector<engine::Tile> tiles_;
  HeldOutputs held_;
  engine::Publisher publisher_;
};

}  // namespace wam::recording
