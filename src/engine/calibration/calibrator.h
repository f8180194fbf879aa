// The first stage: learns the stations' clocks and links. Every node runs it on the same input.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "engine/calibration/fit/fit_job.h"
#include "engine/for_each.h"
#include "engine/routing.h"
#include "engine/tick.h"

namespace wam::engine {

class Context;

// With more, a tick's context is what the ticks before have taught, so that no report waits for the
// learning. It takes most of a tick there.
constexpr std::size_t kMostToLearnAtOnce = 2000;

class Calibrator {
 public:
  Calibrator();
  ~Calibrator();
  Calibrator(Calibrator&& other) noexcept;
  Calibrator& operator=(Calibrator&& other) noexcept;

  // `network` is the description in force, which has changed if its revision has. Fits come into
  // force once they are `fit_overtime` past due. The result does not depend on `for_each`.
  [[nodiscard]] std::shared_ptr<const Context> step(const Tick& tick,
                                                    const std::shared_ptr<const Network>& network,
                                                    const CommonInput& input,
                                                    Duration fit_overtime = {},
                                                    Duration oldest_report = kOldestReport,
                                                    const ForEach& for_each = one_by_one);
  [[nodiscard]] bool has_yet_to_learn() const;
  // From the last step's input. Otherwise the next step, copy or save does, to the same effect.
  void learn(const ForEach& for_each = one_by_one) const;
  // Those that are under way after what it has learned. The caller should have them made meanwhile.
  [[nodiscard]] FitJobs fits() const;

  // It shares only what never changes, so another thread may save it while this one goes on.
  [[nodiscard]] Calibrator copy(const ForEach& for_each = one_by_one) const;
  // Equal histories give equal bytes, and a loaded copy goes on exactly as the original does.
  [[nodiscard]] Bytes save() const;
  [[nodiscard]] static std::optional<Calibrator> load(ByteView saved);
  // Those bytes are the encoding of this list. All but the first part are the regions' findings,
  // which most checkpoints share with the one before.
  [[nodiscard]] std::vector<SharedBytes> save_parts(std::size_t expected_first_bytes = 0) const;
  [[nodiscard]] static std::optional<Calibrator> load_parts(std::span<const SharedBytes> parts);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wam::engine
