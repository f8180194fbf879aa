#include "cluster/status/publisher_check.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

namespace wam::cluster {

void PublisherCheck::on_publication(const engine::Publication& publication) {
  const TickNumber tick = publication.tick.number;
  if (std::exchange(last_tick_, tick) + 1 != tick) {
    running_.reset();
  }
  if (tick % kSpanTicks == 1) {
    running_ = 0;
  }
  if (!running_) {
    return;
  }
  serial::Writer writer;
  writer.put(*running_);
  writer.put(publication);
  running_ = digest(writer.view());
  if (tick % kSpanTicks == 0) {
    spans_[tick].own = running_;
    mesh_.mine().service.published = {tick, *running_};
  }
}

void PublisherCheck::poll() {
  for (const Mesh::Peer& peer : mesh_.peers()) {
    const auto [tick, contents] = peer.news.service.published;
    if (peer.responsive && peer.id() != mesh_.self() && tick > concluded_) {
      spans_[tick].others[peer.id()] = contents;
    }
  }
  // A span waits for a publisher that lags until two newer ones have ended.
  while (spans_.size() > 2) {
    const auto oldest = spans_.extract(spans_.begin());
    concluded_ = std::max(concluded_, oldest.key());
    conclude(oldest.key(), oldest.mapped());
  }
  mesh_.mine().service.disagrees = disagreed_ && mesh_.now() - *disagreed_ < kShownFor;
}

void PublisherCheck::conclude(TickNumber last_tick, const Span& span) {
  if (!span.own || span.others.empty()) {
    return;
  }
  mesh_.count("published_seconds_compared");
  if (std::ranges::any_of(span.others,
                          [&](const auto& other) { return other.second == *span.own; })) {
    return;
  }
  mesh_.count("published_seconds_differed");
  if (!mesh_.mine().service.disagrees) {
    mesh_.shell().log(Severity::kError,
                      fmt::format("this node's reports of ticks {} to {} differ from the others'",
                                  last_tick - kSpanTicks + 1, last_tick));
  }
  disagreed_ = mesh_.now();
}

}  // namespace wam::cluster
