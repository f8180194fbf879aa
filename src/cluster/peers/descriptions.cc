#include "cluster/peers/descriptions.h"

#include <algorithm>
#include <functional>
#include <memory>

#include "base/contains.h"
#include "base/overloaded.h"

namespace wam::cluster {
namespace {

// 7 ms of the narrowest link that carries the peak. The largest description then takes 31 round
// trips.
constexpr Blobs::Pace kPace{.slice_bytes = 32 << 10, .holders_at_once = 3, .patience = 200ms};
constexpr Duration kKeptFor = 1min;

void edit_each(NodeMessage& message, const std::function<void(Network&)>& edit) {
  const auto in_cut = [&](SharedCut& cut) {
    if (cut->settings) {
      auto copy = std::make_shared<recording::Cut>(*cut);
      edit(copy->settings->network);
      cut = std::move(copy);
    }
  };
  std::visit(Overloaded{[&](recording::Settings& settings) { edit(settings.network); },
                        [&](ChangeSettings& change) { edit(change.settings.network); },
                        [&](Head& head) { in_cut(head.cut); },
                        [&](Proposal& proposal) { in_cut(proposal.cut); },
                        [&](Cuts& cuts) { std::ranges::for_each(cuts.cuts, in_cut); },
                        [](auto& /*other*/) {}},
             message);
}

}  // namespace

bool Descriptions::may_be_in(const NodeMessage& message) {
  return std::holds_alternative<recording::Settings>(message) ||
         std::holds_alternative<ChangeSettings>(message) || std::holds_alternative<Head>(message) ||
         std::holds_alternative<Proposal>(message) || std::holds_alternative<Cuts>(message);
}

Digest Descriptions::keep(const Network& network) {
  Bytes encoded = serial::encode(network);
  const Digest name = digest(encoded);
  if (!held_.contains(name)) {
    held_.emplace(name, Held{network, share(std::move(encoded))});
    blobs_.offer(name, held_.at(name).encoded);
  }
  held_.at(name).used = shell_.now();
  return name;
}

std::vector<Digest> Descriptions::held(Digest in_force) {
  const SteadyTime now = held_.at(in_force).used = shell_.now();
  std::erase_if(held_, [now](const auto& each) { return now - each.second.used > kKeptFor; });
  std::erase_if(sought_, [now](const auto& each) { return now - each.second.asked > kKeptFor; });
  std::vector<Digest> names;
  names.reserve(held_.size());
  for (const auto& [name, each] : held_) {
    names.push_back(name);
  }
  return names;
}

std::vector<Digest> Descriptions::take_out(NodeMessage& message) {
  std::vector<Digest> names;
  edit_each(message, [&](Network& network) { names.push_back(keep(std::exchange(network, {}))); });
  return names;
}

std::optional<Digest> Descriptions::put_back(NodeMessage& message, std::span<const Digest> names) {
  std::optional<Digest> missing;
  edit_each(message, [&](Network& network) {
    if (names.empty()) {  // It came whole.
      return;
    }
    if (const auto found = held_.find(names.front()); found != held_.end()) {
      network = found->second.network;
      found->second.used = shell_.now();
    } else {
      missing = names.front();
    }
    names = names.subspan(1);
  });
  return missing;
}

void Descriptions::seek(Digest name, NodeId holder) {
  if (held_.contains(name)) {
    return;
  }
  Sought& sought = sought_[name];
  sought.asked = shell_.now();
  if (!contains(sought.holders, holder)) {
    sought.holders.push_back(holder);
  }
  collect();
}

void Descriptions::collect() {
  std::vector<Blobs::Wanted> wanted;
  for (const auto& [name, sought] : sought_) {
    if (const SharedBytes encoded = blobs_.find(name); !encoded) {
      wanted.push_back({name, sought.holders});
    } else if (const auto network = serial::decode<Network>(*encoded)) {
      keep(*network);
    }
  }
  std::erase_if(sought_, [this](const auto& each) { return held_.contains(each.first); });
  blobs_.seek(BlobUse::kDescription, wanted, kPace);
}

}  // namespace wam::cluster
