#include "recording/history/block_copy.h"

#include <algorithm>
#include <set>

namespace wam::recording {
namespace {

constexpr std::size_t kBytesInOneSync = 16 << 20;

// How many of the first cuts name just these blocks, in this order. 0 if no number of them does.
std::size_t cuts_in(std::span<const BlockId> ids, std::span<const std::vector<BlockId>> named) {
  std::size_t count = 0;
  for (; !ids.empty(); ++count) {
    if (count == named.size() || named[count].size() > ids.size() ||
        !std::ranges::equal(named[count], ids.first(named[count].size()))) {
      return 0;
    }
    ids = ids.subspan(named[count].size());
  }
  return count;
}

// A node that stores every block has packs of whole ticks, and those are copied as they are.
// Returns the cuts that are left.
std::vector<Cut> copy_packs(History& history, std::span<const Cut> cuts, PackLog& to) {
  const Span span = span_of(cuts.front().tick.number);
  std::vector<std::vector<BlockId>> named;
  std::set<BlockId> all;
  for (const Cut& cut : cuts) {
    std::ranges::copy(named.emplace_back(cut.blocks()), std::inserter(all, all.end()));
  }
  if (!to.sound_among(all, span).empty()) {  // From a run that ended here.
    return {cuts.begin(), cuts.end()};
  }
  std::vector<Cut> left;
  Bytes records;
  for (std::size_t next = 0; next < cuts.size();) {
    const auto rest = std::span(named).subspan(next);
    const auto fits = [&](std::span<const BlockId> ids) { return cuts_in(ids, rest) > 0; };
    if (rest.front().empty()) {
      ++next;
    } else if (const std::optional<FoundPack> pack = history.pack(cuts[next].tick.number, fits)) {
      add_record(records, kPackFormat, serial::encode(pack->ids), pack->body);
      next += cuts_in(pack->ids, rest);
    } else {
      left.push_back(cuts[next++]);
    }
    if (records.size() >= kBytesInOneSync || (next == cuts.size() && !records.empty())) {
      to.files().append(span, 0, records, Sync::kForGood);
      records.clear();
    }
  }
  return left;
}

}  // namespace

void copy_blocks(History& history, std::span<const Cut> cuts, BlockStore& to) {
  const std::vector<Cut> left = copy_packs(history, cuts, to.packs());
  const auto pack_from = [&](SharedBytes (History::*read)(BlockId, const Cut&)) {
    return to.pack(left, [&](BlockId id, TickNumber tick) {
      return (history.*read)(id, cuts[tick - cuts.front().tick.number]);
    });
  };
  // Packing refuses a malformed block, and decoding then finds another copy, or names it.
  if (!pack_from(&History::undecoded_block).empty()) {
    static_cast<void>(pack_from(&History::block));
  }
}

}  // namespace wam::recording
