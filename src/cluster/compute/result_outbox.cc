#include "cluster/compute/result_outbox.h"

#include <algorithm>
#include <iterator>

#include "base/contains.h"
#include "cluster/compute/ballots.h"
#include "cluster/compute/sections.h"

namespace wam::cluster {

Readers ResultOutbox::readers_on(const Peer& peer, TickNumber tick, bool of_lanes) const {
  const auto is_of_use = [tick](std::optional<TickNumber> published) {
    return tick + kTicksStillCompared > published.value_or(0);
  };
  Readers readers;
  if (of_lanes && is_of_use(mesh_.best_published())) {
    readers = tiles_in(peer.news.engine.wanted);
  }
  readers[kPublisherReader] = peer.member.voter && is_of_use(peer.news.engine.published);
  return readers;
}

// The reader's own copy supplies it, or else the live copies take turns. Where their views differ
// and none does, the reader asks.
UnitSet ResultOutbox::owed_to(const Peer& reader, TickNumber tick,
                              const std::vector<UnitResult>& results) const {
  if (reader.id() == mesh_.self()) {
    return ~UnitSet{};
  }
  UnitSet owed = reader.news.engine.disputed;
  for (const auto& [asker, fetch] : standing_) {
    if (asker == reader.id() && tick <= fetch.last) {
      owed |= fetch.units;
    }
  }
  boost::container::small_vector<const Peer*, 24> heard;
  for (const Peer& peer : mesh_.peers()) {
    if (peer.responsive && !mesh_.is_silent(peer) && contains(reader.news.hears, peer.id())) {
      heard.push_back(&peer);
    }
  }
  // One whose calibration is behind could not use an output any sooner than it can make it. Nor
  // could one that starts every unit before its publisher.
  const EngineNews& news = reader.news.engine;
  const bool makes_it_first =
      news.computed + kLiveWithinTicks <= tick || (!news.published && news.wanted.all());
  const UnitSet own = (makes_it_first ? news.wanted : news.live) & ~news.leaving;
  for (const UnitResult& result : results) {
    boost::container::small_vector<NodeId, 4> copies;
    for (const Peer* peer : heard) {
      if (peer->news.engine.live[result.unit]) {
        copies.push_back(peer->id());
      }
    }
    if (!own[result.unit] &&
        (copies.empty() || copies[(result.unit + reader.id()) % copies.size()] == mesh_.self())) {
      owed.set(result.unit);
    }
  }
  return owed;
}

void ResultOutbox::send_to(NodeId node, Results message, const UnitSet& with_output,
                           Channel channel) {
  for (UnitResult& result : message.results) {
    if (!with_output[result.unit]) {
      result.output.reset();
    } else if (node != mesh_.self() && is_lane(result.unit)) {
      result.output = share(sections_for(message.readers, **result.output));
    }
  }
  if (node == mesh_.self()) {
    message.readers.set();
  }
  message.skips = skips_;
  mesh_.send(node, std::move(message), channel);
}

void ResultOutbox::send(TickNumber tick, const std::vector<UnitResult>& results) {
  if (results.empty()) {
    return;
  }
  UnitSet units;
  for (const UnitResult& result : results) {
    units.set(result.unit);
  }
  std::vector<UnitResult>& kept = kept_[tick];
  std::erase_if(kept, [&](const UnitResult& earlier) { return units[earlier.unit]; });
  kept.insert(kept.end(), results.begin(), results.end());
  std::erase_if(standing_,
                [&](const auto& order) { return order.second.last + kTicksStillCompared < tick; });

  for (const Peer& peer : mesh_.peers()) {
    if (!peer.responsive) {
      continue;
    }
    if (const Readers readers = readers_on(peer, tick, is_lane(results.front().unit));
        readers.any()) {
      send_to(peer.id(), {tick, readers, results}, owed_to(peer, tick, results), Channel::kLive);
    }
  }
}

bool ResultOutbox::holds(const OddCopy& result) const {
  const auto kept = kept_.find(result.tick);
  return kept != kept_.end() && std::ranges::any_of(kept->second, [&](const UnitResult& one) {
           return one.unit == result.unit && one.digests == result.digests;
         });
}

void ResultOutbox::on_fetch(NodeId asker, const FetchResults& fetch) {
  if (fetch.also_as_they_come) {
    // A stalled tick is asked for again and again.
    std::erase_if(standing_, [&](const auto& order) {
      return order.first == asker && (order.second.units & ~fetch.units).none();
    });
    standing_.emplace_back(asker, fetch);
  }
  for (auto kept = kept_.lower_bound(fetch.first); kept != kept_.end() && kept->first <= fetch.last;
       ++kept) {
    Results answer{kept->first, fetch.readers};
    std::ranges::copy_if(kept->second, std::back_inserter(answer.results),
                         [&](const UnitResult& result) { return fetch.units[result.unit]; });
    if (!answer.results.empty()) {
      send_to(asker, std::move(answer), fetch.units & ~fetch.digests_only, fetch.channel);
    }
  }
  mesh_.send(asker, Results{fetch.last, fetch.readers, {}, true}, fetch.channel);
}

}  // namespace wam::cluster
