#include "cluster/compute/block_supply.h"

#include <algorithm>
#include <iterator>

#include "base/contains.h"
#include "cluster/ingest/block_sender.h"

namespace wam::cluster {
namespace {

constexpr Duration kOverdue = 20ms;
// It grows with each try, so a busy holder is not buried.
constexpr Duration kFirstPatience = 60ms;
constexpr Duration kLongestPatience = 1s;
constexpr Duration kLongestGapInAFlow = 100ms;
constexpr Duration kWorthADetour = 200ms;
constexpr Duration kForgetAfter = 1s;
constexpr Duration kAbsenceHolds = 3 * kLongestPatience;

}  // namespace

void BlockSupply::on_part(const BlockPart& part) {
  cache_.add(part, mesh_.now());
  if (const auto found = searches_.extract(part.block.id);
      found && found.mapped().tries > 0 && !found.mapped().live) {
    const SteadyTime asked = found.mapped().asked;
    answered_.erase(answered_.lower_bound(asked), answered_.end());
    answered_.emplace(asked, mesh_.now());
  }
}

void BlockSupply::on_arrival(NodeId from, BlockId id) {
  if (Arrival& newest = arrivals_[{from, id.source}]; id.number > newest.number) {
    newest = {id.number, mesh_.now()};
  }
}

// Links keep order. If it is this node's own that is full, a second copy would keep it so.
bool BlockSupply::is_on_its_way(NodeId gateway, BlockId id) const {
  const auto newest = arrivals_.find({gateway, id.source});
  return newest != arrivals_.end() && newest->second.number < id.number &&
         mesh_.now() - newest->second.at <
             (mesh_.links().were_full() ? kLongestPatience : kLongestGapInAFlow);
}

// Another node has the traffic, and its publisher waits for a second opinion.
bool BlockSupply::reports_are_held_up() const {
  return std::ranges::any_of(mesh_.peers(), [&](const Peer& peer) {
    const EngineNews& news = peer.news.engine;
    return peer.id() != mesh_.self() && peer.responsive && news.published &&
           news.computed > *news.published + kLiveWithinTicks / 2;
  });
}

// Heartbeats queue behind blocks, so one's age shows that of its link's queue.
void BlockSupply::seek_by_a_detour(const FetchPart& fetch, const recording::GatewayReach& gateway) {
  std::vector<NodeId> nearer;
  const Peer* sender = mesh_.peer(gateway.gateway);
  for (const Peer& peer : mesh_.peers()) {
    if (sender != nullptr && peer.id() != mesh_.self() && contains(gateway.holders, peer.id()) &&
        peer.news.margin.synced - sender->news.margin.synced > kWorthADetour) {
      nearer.push_back(peer.id());
    }
  }
  if (!nearer.empty()) {
    seek(fetch, nearer);
  }
}

void BlockSupply::on_absent(NodeId node, const BlockAbsent& absent) {
  if (const auto found = searches_.find(absent.block); found != searches_.end()) {
    Search& search = found->second;
    search.unanswered.erase(node);
    const bool is_news = search.absent.insert_or_assign(node, mesh_.now()).second;
    search.turned_away = is_news && search.unanswered.empty();
  }
}

std::optional<BlockSupply::Gathered> BlockSupply::gather(const recording::Cut& cut,
                                                         const LaneSet& lanes, bool live) {
  Gathered gathered{.lanes = lanes};
  bool complete = true;
  for (const recording::GatewayReach& gateway : cut.gateways) {
    for (std::uint32_t back = gateway.count; back > 0; --back) {
      const BlockId id{gateway.source, gateway.reach - back + 1};
      const BlockCache::Part* part = cache_.fullest(id, lanes);
      if (part == nullptr || (lanes & ~part->lanes).any()) {
        const FetchPart fetch{id, cut.tick.number, lanes, live ? Channel::kLive : Channel::kBulk};
        if (!is_on_its_way(gateway.gateway, id)) {
          seek(fetch, gateway.holders);
        } else if (reports_are_held_up()) {
          seek_by_a_detour(fetch, gateway);
        }
      }
      complete = complete && part != nullptr;
      if (complete) {
        gathered.blocks.push_back(part->traffic);
        gathered.lanes &= part->lanes;
      }
    }
  }
  return complete ? std::optional(std::move(gathered)) : std::nullopt;
}

// A catch-up asks for many ticks at once. While answers come, the later requests are probably in
// the queue behind them, and asking again would only lengthen it. An answer says nothing of the
// kind about an earlier request, which could otherwise be put off for ever.
SteadyTime BlockSupply::next_try(const Search& search, bool live) const {
  if (search.tries == 0) {
    return live ? search.began + kOverdue : search.began;
  }
  if (search.turned_away) {
    return search.asked;
  }
  SteadyTime since = search.asked;
  if (const auto later = answered_.upper_bound(search.asked); !live && later != answered_.begin()) {
    since = std::max(since, std::prev(later)->second);
  }
  return since + std::min(kFirstPatience * static_cast<int>(search.tries), kLongestPatience);
}

void BlockSupply::seek(const FetchPart& fetch, const std::vector<NodeId>& holders) {
  const SteadyTime now = mesh_.now();
  const bool live = fetch.channel == Channel::kLive;
  Search& search = searches_.try_emplace(fetch.block, Search{fetch.tick, now}).first->second;
  search.last_wanted = now;
  if (now < next_try(search, live)) {
    return;
  }
  std::erase_if(search.unanswered,
                [now](const auto& asked) { return now - asked.second >= kLongestPatience; });
  std::vector<NodeId> nodes = whom_to_ask(fetch.block, holders, live, search.tries++);
  std::erase_if(nodes, [&](NodeId node) { return !search.unanswered.emplace(node, now).second; });
  mesh_.send(nodes, fetch);
  mesh_.count("parts_fetched", nodes.empty() ? 0 : 1);
  search.asked = now;
  search.live = live;
  search.turned_away = false;
}

std::vector<NodeId> BlockSupply::whom_to_ask(BlockId id, const std::vector<NodeId>& holders,
                                             bool live, std::size_t tries) const {
  const bool holders_failed = tries > holders.size();  // Repair may have moved it.
  std::vector<NodeId> nodes;
  for (const Peer& peer : mesh_.peers()) {
    if (peer.responsive && (holders_failed || contains(holders, peer.id()))) {
      nodes.push_back(peer.id());
    }
  }
  // A cut names the stores of all of a gateway's blocks, so with more than three some lack this
  // one.
  const bool few_are_missing = searches_.size() <= mesh_.peers().size();
  if ((live && few_are_missing) || holders_failed || nodes.empty() ||
      holders.size() > kStoresPerBlock) {
    return nodes;
  }
  if (tries == 0 && contains(nodes, mesh_.self())) {
    return {mesh_.self()};
  }
  if (nodes.size() > 1) {
    std::erase(nodes, mesh_.self());
  }
  return {nodes[(id.number + tries) % nodes.size()]};
}

void BlockSupply::poll() {
  std::erase_if(searches_, [now = mesh_.now()](const auto& entry) {
    return now - entry.second.last_wanted > kForgetAfter;
  });
  std::erase_if(arrivals_, [now = mesh_.now()](const auto& entry) {
    return now - entry.second.at > kForgetAfter;
  });
  std::erase_if(answered_, [now = mesh_.now()](const auto& entry) {
    return now - entry.second > kLongestPatience;
  });
}

bool BlockSupply::Search::is_long(SteadyTime since, Duration patience) const {
  return last_wanted - std::max(began, since) > patience;
}

std::set<TickNumber> BlockSupply::ticks_not_found() const {
  std::set<TickNumber> ticks;
  for (const auto& [id, search] : searches_) {
    if (search.is_long({}, kNotFoundAfter)) {
      ticks.insert(search.tick);
    }
  }
  return ticks;
}

std::set<TickNumber> BlockSupply::ticks_on_no_disk(SteadyTime since, Duration patience) const {
  std::set<TickNumber> ticks;
  for (const auto& [id, search] : searches_) {
    const auto lacks_it = [&, &absent = search.absent](const Peer& peer) {
      const auto said = absent.find(peer.id());
      return said != absent.end() && mesh_.now() - said->second < kAbsenceHolds;
    };
    if (search.is_long(since, patience) && std::ranges::all_of(mesh_.peers(), lacks_it)) {
      ticks.insert(search.tick);
    }
  }
  return ticks;
}

}  // namespace wam::cluster
