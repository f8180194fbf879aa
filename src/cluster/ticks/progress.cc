#include "cluster/ticks/progress.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "cluster/ticks/tick_length.h"
#include "protocol/feed_protocol.h"

namespace wam::cluster {
namespace {

// Each consumer listens to two of the three publishers, which need not include the best.
TickNumber heard_by_all_consumers(const Mesh& mesh) {
  const TickNumber best = mesh.best_published().value_or(0);
  boost::container::small_vector<TickNumber, 4> reached;
  for (const Peer& peer : mesh.peers()) {
    const EngineNews& news = peer.news.engine;
    if (peer.responsive && news.published) {
      reached.push_back(*news.published);
    }
  }
  std::ranges::sort(reached);
  return reached.size() > 2 && reached[1] + kMostTicksBehind >= best ? reached[1] : best;
}

Pressure pressure_in(const Mesh& mesh) {
  if (mesh.fresh_traffic_fills_links()) {
    return Pressure::kStarved;
  }
  for (const Pressure pressure : {Pressure::kStarved, Pressure::kBusy}) {
    if (mesh.cannot_bypass([&](const Heartbeat& news) { return news.load.pressure >= pressure; })) {
      return pressure;
    }
  }
  return mesh.links().were_full() && !mesh.backlog_flows() ? Pressure::kBusy : Pressure::kIdle;
}

}  // namespace

Progress progress_of(const Mesh& mesh) {
  int unasked_pct = 0;
  for (const Peer& peer : mesh.peers()) {
    if (peer.responsive && peer.news.gateway.hears_stations) {
      unasked_pct = std::max<int>(unasked_pct, peer.news.gateway.unasked_pct);
    }
  }
  return {heard_by_all_consumers(mesh),
          pressure_in(mesh),
          mesh.round_trip(),
          usual_tick_length(mesh.settings().network),
          unasked_pct,
          mesh.backlog_flows()};
}

// Each node's word is as old as its heartbeat, and so only its lag is taken from it.
std::optional<TickNumber> reached_by_every_copy(const Mesh& mesh) {
  TickNumber lag = 0;
  for (const Peer& peer : mesh.peers()) {
    lag = std::max<TickNumber>(lag, peer.responsive ? peer.news.engine.ticks_behind : 0);
  }
  const std::optional<TickNumber> best = mesh.best_published();
  return best ? std::optional(*best - std::min(*best, lag)) : std::nullopt;
}

// One that has lately changed its gateway counts twice.
std::size_t stations_heard(const Mesh& mesh) {
  std::size_t heard = 0;
  for (const Peer& peer : mesh.peers()) {
    heard += peer.alive ? peer.news.gateway.stations : 0;
  }
  const std::vector<Station>& stations = mesh.settings().network.stations;
  return std::min<std::size_t>(heard, std::ranges::count_if(stations, &Station::enabled));
}

}  // namespace wam::cluster
