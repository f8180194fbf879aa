#include "cluster/status/feed_watch.h"

#include "base/contains.h"

namespace wam::cluster {
namespace {

// A console that watches the other centre takes a sample of a few seconds now and then.
constexpr Duration kCountsAfter = 10s;
constexpr Duration kMissedFor = 24h;

}  // namespace

void FeedWatch::review(const std::vector<const Certificate*>& connected,
                       const recording::Settings& settings, WallTime now) {
  for (const Certificate* held : connected) {
    Feed& feed = feeds_.try_emplace(held->name, Feed{.since = now}).first->second;
    feed.certificate = *held;
    feed.seen = now;
    feed.counts = feed.counts || now - feed.since >= kCountsAfter;
  }
  for (auto& [holder, feed] : feeds_) {
    feed.is_connected = feed.seen == now;
  }
  std::erase_if(feeds_, [&](const auto& entry) {
    const Feed& feed = entry.second;
    return !feed.is_connected && (!feed.counts || now - feed.seen > kMissedFor ||
                                  contains(settings.revoked, feed.certificate.serial));
  });
}

std::vector<FeedStatus> FeedWatch::feeds() const {
  std::vector<FeedStatus> all;
  all.reserve(feeds_.size());
  for (const auto& [holder, feed] : feeds_) {
    all.push_back({holder, feed.is_connected, feed.seen});
  }
  return all;
}

}  // namespace wam::cluster
