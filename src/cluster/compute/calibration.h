// This node's calibrator, stepped through the settled ticks on the compute threads. It keeps each
// tick's result, so that a unit or a publisher can start in the past without a second calibrator.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/jobs.h"
#include "cluster/peers/node_protocol.h"

namespace wam::engine {
class Context;
}

namespace wam::recording {
class BlockDealer;
}

namespace wam::cluster {

struct CalibratorCopy;
class FitExchange;

// For tests, which may spoil what a stage has made.
using UnitHook = std::function<void(UnitId, TickNumber, Bytes&)>;

// What every later stage needs of a tick.
struct Basis {
  SharedCut cut;
  Digest cut_hash = 0;
  std::shared_ptr<const recording::Settings> settings;
  std::shared_ptr<const engine::Context> context;
  // Its state, if that was asked for. It is copied while the lanes already work, and is null until
  // then.
  std::optional<std::shared_ptr<const CalibratorCopy>> calibrator;
  // Of its blocks, for a few ticks: opening a block costs as much as dealing a third of it.
  std::vector<std::weak_ptr<const recording::BlockDealer>> dealers;

  [[nodiscard]] TickNumber tick() const { return cut->tick.number; }
};
using SharedBasis = std::shared_ptr<const Basis>;

// As Calibrator::save_parts().
[[nodiscard]] std::vector<SharedBytes> parts_of(const CalibratorCopy& copy,
                                                std::size_t expected_first_bytes);

class Calibration : public std::enable_shared_from_this<Calibration> {
 public:
  struct Input {
    SharedCut cut;
    Digest cut_hash = 0;
    std::vector<SharedBytes> blocks;
    bool skips = false;
    bool saves = false;
    bool next_skips = false;  // So what this tick would teach is of no use, and may be a crash.
  };

  Calibration(Jobs& jobs, FitExchange& fits, const SavedState& start, UnitHook after_save);

  [[nodiscard]] TickNumber next_tick() const { return next_tick_; }
  [[nodiscard]] bool busy() const { return busy_; }
  [[nodiscard]] bool failed() const { return failed_; }  // At next_tick(). It is then of no use.
  void step(std::vector<Input> inputs);  // From next_tick() on. Only the last may save.

  [[nodiscard]] TickNumber first_kept() const;
  [[nodiscard]] SharedBasis at(TickNumber tick) const;  // Null unless it is kept.
  void forget_before(TickNumber tick) { bases_.erase(bases_.begin(), bases_.lower_bound(tick)); }

 private:
  struct Stage;

  void finish(const engine::Tick& tick, bool saves);

  Jobs& jobs_;
  FitExchange& fits_;
  UnitHook after_save_;
  std::shared_ptr<Stage> stage_;
  TickNumber next_tick_;
  bool busy_ = false;
  bool failed_ = false;
  std::map<TickNumber, SharedBasis> bases_;
};

}  // namespace wam::cluster
