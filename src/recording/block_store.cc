#include "recording/block_store.h"

#include <algorithm>

namespace wam::recording {
namespace {

// Calls `visit` with each run of cuts whose tick numbers, divided by `ticks`, are equal.
template <class Visit>
void each_run(std::span<const Cut> cuts, TickNumber ticks, Visit visit) {
  while (!cuts.empty()) {
    const auto end = std::ranges::find_if(cuts, [&](const Cut& cut) {
      return cut.tick.number / ticks != cuts.front().tick.number / ticks;
    });
    visit(std::span(cuts.begin(), end));
    cuts = {end, cuts.end()};
  }
}

std::set<BlockId> named_by(std::span<const Cut> cuts) {
  std::set<BlockId> named;
  for (const Cut& cut : cuts) {
    const std::vector<BlockId> ids = cut.blocks();
    named.insert(ids.begin(), ids.end());
  }
  return named;
}

}  // namespace

BlockStore::BlockStore(FileSystem& files, const Path& data_folder, const OnReadError& on_error)
    : intake_(files, data_folder, on_error), packs_(files, data_folder, on_error) {}

SharedBytes BlockStore::read(BlockId id, TickNumber tick) const {
  if (SharedBytes block = intake_.read(id)) {
    return block;
  }
  SharedBytes block = read_packed(id, tick);
  return block ? block : intake_.read(id);  // It may just have been set aside.
}

SharedBytes BlockStore::read_packed(BlockId id, TickNumber tick) const {
  auto traffic = packs_.read_recent(id);
  if (!traffic) {
    traffic = packs_.read(id, span_of(tick));
  }
  // A block that is named twice may have been packed under its first cut.
  if (!traffic && span_of(tick) > 0) {
    traffic = packs_.read(id, span_of(tick) - 1);
  }
  return traffic;
}

std::vector<BlockId> BlockStore::pack(std::span<const Cut> cuts, const Source& elsewhere) {
  std::vector<BlockId> missing;
  each_run(cuts, kSpanTicks, [&](auto run) { pack_span(run, elsewhere, missing); });
  return missing;
}

void BlockStore::pack_span(std::span<const Cut> cuts, const Source& elsewhere,
                           std::vector<BlockId>& missing) {
  const Span span = span_of(cuts.front().tick.number);
  const std::set<BlockId> named = named_by(cuts);
  std::set<BlockId> packed = packs_.sound_among(named, span);
  const std::set<BlockId> packed_earlier =
      span > 0 && packed != named ? packs_.sound_among(named, span - 1) : std::set<BlockId>{};

  const auto find = [&](BlockId id, TickNumber tick) {
    if (packed_earlier.contains(id)) {
      return read_packed(id, tick);
    }
    SharedBytes block = intake_.read(id);
    return block ? block : elsewhere(id, tick);
  };
  const auto append_pack = [&] {
    if (!filling_.ids().empty()) {
      packs_.append(span, filling_);
      filling_.clear();
    }
  };
  const auto add_blocks = [&](const Cut& cut) {
    std::size_t receptions = 0;
    for (const BlockId id : cut.blocks()) {
      if (packed.contains(id)) {
        continue;
      }
      const std::size_t before = filling_.receptions();
      if (const SharedBytes block = find(id, cut.tick.number); block && filling_.add(id, *block)) {
        receptions += filling_.receptions() - before;
        packed.insert(id);
      } else {
        missing.push_back(id);
      }
      if (filling_.receptions() >= kPackReceptions) {
        append_pack();
      }
    }
    // Packs that share no tick can be replayed side by side.
    if (filling_.receptions() + receptions + receptions / 4 >= kPackReceptions) {
      append_pack();
    }
  };
  if (!filling_.ids().empty()) {  // An earlier call failed.
    filling_.clear();
  }
  each_run(cuts, kPackTicks, [&](std::span<const Cut> run) {
    std::ranges::for_each(run, add_blocks);
    append_pack();
  });
  for (const BlockId id : packed) {
    intake_.mark_packed(id);
  }
}

}  // namespace wam::recording
