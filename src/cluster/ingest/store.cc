#include "cluster/ingest/store.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "recording/sorted_block.h"

namespace wam::cluster {
namespace {

// Past these a disk has stalled. The gateways use other stores, and askers other holders.
constexpr std::size_t kMaxWaitingBytes = 64 << 20;
constexpr std::size_t kMaxFetches = 512;
constexpr Duration kRestAfterFailure = 2s;
// About as long as the sync that it saves, and a quarter of the time until the cut.
constexpr Duration kGathering = 2ms;

BlockPart part_of(const recording::Block& block, const LaneSet& lanes) {
  auto part = lanes.all() ? std::nullopt : recording::part_of_block(*block.traffic, lanes);
  return part ? BlockPart{{block.id, share(std::move(*part))}, lanes, true}
              : BlockPart{block, ~LaneSet{}, true};
}

}  // namespace

void Store::on_block(NodeId gateway, const StoreBlock& message) {
  cache_.add({message.block, ~LaneSet{}}, mesh_.now());
  if (waiting_.bytes > kMaxWaitingBytes) {
    mesh_.count("blocks_not_stored");
    return;
  }
  waiting_.blocks.push_back(message.block);
  waiting_.gateways.push_back(gateway);
  waiting_.bytes += message.block.traffic->size();
  last_blocks_[gateway] = mesh_.now();
}

// From a gateway that sent one in the tick before.
bool Store::expects_more(Duration seal_every) const {
  return std::ranges::any_of(last_blocks_, [&, now = mesh_.now()](const auto& last) {
    return std::chrono::abs(now - last.second - seal_every) < seal_every / 2;
  });
}

std::optional<SteadyTime> Store::write_when_due(SteadyTime next_seal, Duration seal_every) {
  for (const SteadyTime seal : {next_seal - seal_every, next_seal}) {
    if (std::chrono::abs(mesh_.now() - seal) < kGathering && expects_more(seal_every)) {
      return seal + kGathering;
    }
  }
  if (!writing_ && !waiting_.blocks.empty()) {
    write();
  }
  return std::nullopt;
}

void Store::write() {
  writing_ = true;
  const auto batch = std::make_shared<const Waiting>(std::exchange(waiting_, {}));
  jobs_.write(
      Queue::kBlockLog,
      [batch](recording::Recording& recording) { recording.append_blocks(batch->blocks); },
      [this, batch](const std::string& error) {
        writing_ = false;
        if (alarm_.note(error)) {
          confirm(*batch);
        }
      });
}

void Store::confirm(const Waiting& written) {
  std::map<NodeId, BlocksStored> answers;
  for (std::size_t i = 0; i < written.blocks.size(); ++i) {
    answers[written.gateways[i]].blocks.push_back(written.blocks[i].id);
  }
  for (const auto& [gateway, answer] : answers) {
    mesh_.send(gateway, answer);
  }
  mesh_.count("block_bytes_stored", written.bytes);
  mesh_.count("block_syncs");
}

LaneSet Store::lanes_for(NodeId asker, const FetchPart& fetch) const {
  return asker != mesh_.self() ? fetch.lanes : ~LaneSet{};
}

void Store::on_fetch(NodeId asker, const FetchPart& fetch) {
  if (const SharedBytes cached = cache_.find(fetch.block, ~LaneSet{})) {
    mesh_.send(asker, part_of({fetch.block, cached}, lanes_for(asker, fetch)), fetch.channel);
    return;
  }
  const bool is_being_read = fetches_.contains(fetch.block);
  if (!is_being_read && fetches_.size() >= kMaxFetches) {
    mesh_.count("fetches_not_served");
    return;
  }
  fetches_[fetch.block][asker] = fetch;
  if (is_being_read) {
    return;
  }
  jobs_.try_to_read(
      Queue::kReads,
      [fetch](const recording::Recording& recording) {
        return recording.read_block(fetch.block, fetch.tick);
      },
      [this, id = fetch.block](const std::optional<std::optional<recording::Block>>& read) {
        const auto askers = fetches_.extract(id);
        if (!read) {
          mesh_.count("block_reads_failed");
          return;
        }
        for (const auto& [node, asked] : askers.mapped()) {
          mesh_.send(node,
                     *read ? NodeMessage(part_of(**read, lanes_for(node, asked))) : BlockAbsent{id},
                     asked.channel);
        }
      });
}

void Store::poll() {
  cache_.expire(mesh_.now());
  storing_ = !alarm_.failed_within(kRestAfterFailure) && waiting_.bytes <= kMaxWaitingBytes;
}

}  // namespace wam::cluster
