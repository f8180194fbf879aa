// The second stage: groups, solves and tracks one lane's share of the receptions. Lanes share
// nothing but the context, so they may run on different threads and machines.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "engine/lane_input.h"
#include "engine/lane_output.h"
#include "engine/tick.h"

namespace wam::engine {

class Context;

class Lane {
 public:
  explicit Lane(LaneId id);
  ~Lane();
  Lane(Lane&& other) noexcept;
  Lane& operator=(Lane&& other) noexcept;

  // Reuses the memory of an earlier output.
  void step(const Context& context, const LaneInput& input, LaneOutput& output);
  // The same, for receptions that are not dealt from a block.
  [[nodiscard]] LaneOutput step(const Context& context, std::span<const Reception> receptions);
  void step(const Context& context, std::span<const Reception> receptions, LaneOutput& output);

  // Equal histories give equal bytes, and a loaded copy goes on exactly as the original does.
  [[nodiscard]] Bytes save() const;
  [[nodiscard]] static std::optional<Lane> load(ByteView saved);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wam::engine
