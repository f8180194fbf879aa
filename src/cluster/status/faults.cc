#include "cluster/status/faults.h"

#include <algorithm>
#include <utility>

#include "cluster/ticks/agents_time.h"

namespace wam::cluster {
namespace {

using engine::Cause;

constexpr Duration kTickTimeAlarm = 1s;
constexpr double kPromptQuantile = 0.75;
// Status and the alerts warn long before either. This is for when nobody has acted on that.
constexpr Duration kDiskAlarm = 1h;
constexpr Duration kCertificateAlarm = 7 * 24h;

bool most_nodes_contradict(const View& view, WallTime now) {
  int nodes = 0;
  int against = 0;
  for (const Peer& peer : view.peers()) {
    if (peer.responsive && peer.introduced) {
      const WallTime then = now - (view.now() - peer.news_heard);
      ++nodes;
      against += std::chrono::abs(peer.news.wall_clock - then) > kTickTimeAlarm ? 1 : 0;
    }
  }
  return 2 * against > nodes;
}

// By the agents' clocks, which decide whether receptions look fresh. With no agent, by the nodes'.
bool tick_time_is_wrong(const View& view, WallTime now) {
  const std::optional<WallTime> agents = agents_time(view);
  if (agents && now - *agents <= kTickTimeAlarm) {
    return *agents - now > kTickTimeAlarm;
  }
  // Late links make agents seem slow. It is the links if the nodes and the prompt agents agree.
  return most_nodes_contradict(view, now) ||
         now - agents_time(view, kPromptQuantile).value_or(now) > kTickTimeAlarm;
}

}  // namespace

std::vector<engine::ClusterFault> faults_of_cluster(const View& view, WallTime now) {
  std::vector<engine::ClusterFault> faults;
  const auto note = [&](bool holds, Cause cause, NodeId node = 0) {
    if (holds) {
      faults.push_back({cause, node});
    }
  };
  std::size_t storing = 0;
  bool published = false;
  for (const Peer& peer : view.peers()) {
    note(!peer.alive, Cause::kNodeDown, peer.id());
    if (!peer.alive) {
      continue;
    }
    const Heartbeat& news = peer.news;
    storing += news.storing ? 1 : 0;
    published = published || news.feed.live;
    note(news.engine.out_of_service, Cause::kNodeOutOfService, peer.id());
    note(!news.storing, Cause::kNodeNotStoring, peer.id());
    note(news.storing && news.storage.disk_lasts.value_or(kDiskAlarm) < kDiskAlarm,
         Cause::kDiskNearlyFull, peer.id());
    const auto expires = [&](std::optional<WallTime> at) {
      return at && *at - now < kCertificateAlarm;
    };
    note(expires(news.service.certificate_expires), Cause::kCertificateExpiring, peer.id());
    note(expires(news.service.client_certificate_expires), Cause::kCertificateExpiring);
    note(news.engine.publisher_disputed, Cause::kPublishersDisagree, peer.id());
  }
  note(!published, Cause::kNoReports);
  note(storing < view.quorum(), Cause::kNotSaving);
  note(tick_time_is_wrong(view, now), Cause::kTickTimeWrong);
  return faults;
}

}  // namespace wam::cluster
