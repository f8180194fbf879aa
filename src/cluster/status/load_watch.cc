#include "cluster/status/load_watch.h"

#include <algorithm>
#include <utility>

namespace wam::cluster {
namespace {

// Two sound clocks drift apart by less than one part in this. So a queue that stands is shown for
// as long as it takes that drift to explain it, and so is a route that has become longer.
constexpr int kDriftIsOneIn = 5000;

}  // namespace

void LoadWatch::note(Step step, const engine::Tick& tick, WallTime now) {
  const auto index = static_cast<std::size_t>(step);
  if (std::exchange(reached_.at(index), tick.number) != tick.number) {
    totals_.ages.at(index).add(now - tick.time);
  }
}

void LoadWatch::note_links(const Mesh& mesh) {
  for (const Peer& peer : mesh.peers()) {
    Link& link = links_[peer.id()];
    if (peer.id() == mesh.self() || !peer.introduced || peer.news_heard == link.heard) {
      continue;
    }
    const Duration offset = peer.news_heard - peer.news.links.sent;
    const Duration drift = (peer.news_heard - link.heard) / kDriftIsOneIn;
    link = {peer.news.life, peer.news_heard,
            link.life == peer.news.life ? std::min(offset, link.least + drift) : offset};
    totals_.queues[peer.id()].add(offset - link.least);
  }
}

NodeLoad LoadWatch::measure(const Mesh& mesh, const MachineLoad& machine) {
  const auto saved = mesh.counters().find("receptions_acknowledged");
  totals_.saved = saved != mesh.counters().end() ? saved->second : 0;
  totals_.at = mesh.now();
  earlier_.push_back(totals_);
  while (earlier_.size() > 1 && totals_.at - earlier_[1].at >= kLoadWindow) {
    earlier_.pop_front();
  }
  Totals& first = earlier_.front();

  NodeLoad load{machine};
  load.saved_per_s =
      static_cast<std::uint32_t>(static_cast<double>(totals_.saved - first.saved) /
                                 to_seconds(std::max<Duration>(totals_.at - first.at, 1s)));
  Duration before{};
  for (std::size_t step = 0; step < kStepNames.size(); ++step) {
    if (const std::optional<Duration> age = totals_.ages.at(step).since(first.ages.at(step))) {
      const Duration took = std::clamp<Duration>(*age - std::exchange(before, *age), 0s, 1h);
      load.step_us.at(step) = static_cast<std::uint32_t>(took / 1us);
    }
  }
  for (const auto& [from, waits] : totals_.queues) {
    if (const Duration wait = waits.since(first.queues[from]).value_or(0s); wait >= 1ms) {
      load.queues.push_back({from, static_cast<std::uint32_t>(wait / 1ms)});
    }
  }
  return load;
}

}  // namespace wam::cluster
