// The blocks in one data folder: first in the intake, and then, once a settled cut has named them,
// in packs. Thread-safe.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "recording/cut.h"
#include "recording/intake.h"
#include "recording/pack_log.h"

namespace wam::recording {

class BlockStore {
 public:
  BlockStore(FileSystem& files, const Path& data_folder, const OnReadError& on_error = {});

  [[nodiscard]] SharedBytes read(BlockId id, TickNumber tick) const;  // Null if it is not here.

  // Sees to it that each block which `cuts` name is in a sound pack of its cut's span, taking it
  // from the intake or from `elsewhere`. Returns those found in neither. One call at a time.
  using Source = std::function<SharedBytes(BlockId, TickNumber)>;
  std::vector<BlockId> pack(std::span<const Cut> cuts, const Source& elsewhere);

  [[nodiscard]] Intake& intake() { return intake_; }
  [[nodiscard]] PackLog& packs() { return packs_; }

 private:
  [[nodiscard]] SharedBytes read_packed(BlockId id, TickNumber tick) const;
  void pack_span(std::span<const Cut> cuts, const Source& elsewhere, std::vector<BlockId>& missing);

  // In this order: a reader of a running node's folder must not miss a block that is being moved.
  Intake intake_;
  PackLog packs_;
  PackWriter filling_;
};

}  // namespace wam::recording
