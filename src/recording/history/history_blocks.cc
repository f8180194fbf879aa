// How History finds the blocks that a cut names.
#include <algorithm>
#include <set>
#include <utility>

#include "base/contains.h"
#include "base/error.h"
#include "recording/history/history.h"
#include "recording/history/time_text.h"

namespace wam::recording {
namespace {

// A running node moves a block at most twice: it sets it aside, and packs it.
constexpr int kBlockSearches = 3;
// A repaired block lies in another pack than its neighbours.
constexpr std::size_t kMostReaders = 3;

// Not through Cut::blocks(), so that an absurd count fails at its first block and needs no memory.
template <class Visit>
void each_block_id(const Cut& cut, Visit visit) {
  for (const GatewayReach& gateway : cut.gateways) {
    for (std::uint32_t back = gateway.count; back > 0; --back) {
      visit(BlockId{gateway.source, gateway.reach - back + 1});
    }
  }
}

template <class Accept>
bool offer(BlockId id, const std::shared_ptr<PackReader>& pack, const Accept& accept) {
  const std::optional<std::size_t> place = pack->claim(id);
  return place && accept({id, pack, *place});
}

}  // namespace

std::size_t FoundBlock::about_how_many() const {
  constexpr std::size_t kUsualReceptionBytes = 7;
  return (pack ? pack->usual_bytes() : unpacked->size()) / kUsualReceptionBytes;
}

SharedBytes FoundBlock::take() {
  auto block = pack ? pack->take(place) : std::nullopt;
  return block ? share(std::move(*block)) : std::move(unpacked);
}

std::optional<engine::Traffic> FoundBlock::decode() {
  const SharedBytes block = take();
  return block ? decode_traffic(*block) : std::nullopt;
}

engine::Traffic History::traffic(BlockId id, const Cut& cut) {
  std::optional<engine::Traffic> traffic;
  find_block(id, cut, [&](FoundBlock block) { return (traffic = block.decode()).has_value(); });
  return std::move(traffic).value();
}

SharedBytes History::block(BlockId id, const Cut& cut) {
  SharedBytes bytes;
  find_block(id, cut, [&](FoundBlock found) {
    bytes = found.take();
    return bytes && decode_traffic(*bytes);
  });
  return bytes;
}

SharedBytes History::undecoded_block(BlockId id, const Cut& cut) {
  SharedBytes bytes;
  find_block(id, cut, [&](FoundBlock found) { return (bytes = found.take()) != nullptr; });
  return bytes;
}

std::optional<FoundPack> History::pack(
    TickNumber tick, const std::function<bool(std::span<const BlockId>)>& wanted) {
  std::optional<FoundPack> found;
  const auto consider = [&](const std::vector<BlockId>& ids, const StoredBody& stored) {
    if (!found && stored.extent.edition == kPackFormat.edition() && wanted(ids)) {
      if (std::optional<Bytes> body = stored.read()) {
        found = {ids, std::move(*body)};
      }
    }
  };
  for (auto folder = folders_.begin(); folder != folders_.end() && !found; ++folder) {
    if (!folder->packs) {
      folder->packs.emplace(folder->blocks->packs().files(), kPackFormat);
    }
    folder->packs->each(span_of(tick), consider);
  }
  return found;
}

void History::find_block(BlockId id, const Cut& cut, const Accept& accept) {
  for (int search = 0; search < kBlockSearches; ++search) {
    if (search_folders(id, cut.tick.number, accept)) {
      return;
    }
    for (Folder& folder : folders_) {
      const auto list_again = [&] {
        return std::make_unique<BlockStore>(files_, folder.path, folder.on_read_error);
      };
      if (auto blocks = try_read(folder.on_read_error, list_again)) {
        folder.packs.reset();
        folder.blocks = std::move(*blocks);
      }
    }
  }
  fail_missing(fmt::format("block {:016x}/{} of tick {} ({})", id.source, id.number,
                           cut.tick.number, time_text(cut.tick.time)),
               cut.tick.number);
}

std::optional<engine::Traffic> History::available_traffic(BlockId id, const Cut& cut) {
  std::optional<engine::Traffic> traffic;
  const auto take = [&](FoundBlock block) { return (traffic = block.decode()).has_value(); };
  return search_folders(id, cut.tick.number, take) ? std::move(traffic) : std::nullopt;
}

std::set<Span> History::spans_with_blocks() {
  std::set<Span> spans;
  for (Folder& folder : folders_) {
    std::ranges::copy(folder.blocks->packs().files().spans(), std::inserter(spans, spans.end()));
    if (folder.head) {
      spans.insert(span_of(folder.head->tick.number));  // Its last blocks are not packed yet.
    }
  }
  return spans;
}

void History::each_block(const Cut& cut, const std::function<void(engine::Traffic)>& visit) {
  each_block_id(cut, [&](BlockId id) { visit(traffic(id, cut)); });
}

FoundBlocks History::find_blocks(const Cut& cut) {
  std::vector<std::shared_ptr<PackReader>> earlier;
  for (const Folder& folder : folders_) {
    std::ranges::copy(folder.readers, std::back_inserter(earlier));
  }
  FoundBlocks found;
  each_block_id(cut, [&](BlockId id) {
    find_block(id, cut, [&](FoundBlock block) {
      found.blocks.push_back(std::move(block));
      return true;
    });
  });
  const auto is_packed = [](const FoundBlock& block) { return block.pack != nullptr; };
  const auto is_earlier = [&](const auto& pack) { return contains(earlier, pack); };
  found.begin_afresh = std::ranges::any_of(found.blocks, is_packed) &&
                       std::ranges::none_of(found.blocks, is_earlier, &FoundBlock::pack);
  if (found.begin_afresh) {
    for (Folder& folder : folders_) {
      std::erase_if(folder.readers, is_earlier);
    }
  }
  return found;
}

bool History::Folder::read_on(BlockId id, const Accept& accept) {
  return std::ranges::any_of(readers, [&](const auto& pack) { return offer(id, pack, accept); });
}

bool History::Folder::read_afresh(BlockId id, TickNumber tick, const Accept& accept) {
  if (const std::shared_ptr<PackReader> pack = blocks->packs().open(id, span_of(tick))) {
    if (readers.size() == kMostReaders) {
      readers.pop_back();
    }
    if (offer(id, readers.emplace_front(pack), accept)) {
      return true;
    }
  }
  SharedBytes block = blocks->read(id, tick);
  return block && accept({.id = id, .unpacked = std::move(block)});
}

bool History::search_folders(BlockId id, TickNumber tick, const Accept& accept) {
  for (Folder& folder : folders_) {
    if (folder.read_on(id, accept)) {
      return true;
    }
  }
  // Always in the same order. The first few are then read straight through, and the rest not at
  // all.
  std::vector<Folder*> order;
  std::ranges::transform(folders_, std::back_inserter(order), [](Folder& one) { return &one; });
  {
    const std::scoped_lock held(failing_mutex_);
    std::ranges::stable_partition(order, [&](Folder* one) { return !failing_.contains(one); });
  }
  return std::ranges::any_of(order,
                             [&](Folder* one) { return one->read_afresh(id, tick, accept); });
}

}  // namespace wam::recording
