#include "cluster/publish/report_queue.h"

#include <fmt/core.h>
#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.h"
#include "cluster/compute/checkpoints.h"

namespace wam::cluster {
namespace {

constexpr TickNumber kWriteEveryTicks = 20;
constexpr std::size_t kMostTicksPerWrite = 400;
constexpr Duration kRestAfterFailure = 500ms;
// This far behind, a disk has stalled. What two other voters have stored is then left to repair.
constexpr std::size_t kStalledTicks = 30s / engine::kTickLength;
constexpr std::size_t kMostReportsPerAnswer = 4000;
constexpr Duration kFetchAgainAfter = 1s;
constexpr std::size_t kMostTicks = 10min / engine::kTickLength;
constexpr std::size_t kMostReports = 1'000'000;  // About 300 MB.

static_assert(kCheckpointTicks % kWriteEveryTicks == 0,
              "a checkpoint waits for its tick's reports");

}  // namespace

void ReportQueue::add(const SharedPublication& publication) {
  unwritten_[publication->tick.number] = publication;
  safe_through_ = std::max(safe_through_, publication->tick.number);
  due_ = due_ || publication->tick.number % kWriteEveryTicks == 0;
  write();
}

void ReportQueue::fetch_unsaved() {
  std::vector<NodeId> holders;
  for (const Peer& peer : mesh_.peers()) {
    if (peer.responsive && peer.id() != mesh_.self() && peer.news.checkpoint.tick > safe_through_) {
      holders.push_back(peer.id());
    }
  }
  if (!holders.empty() && mesh_.now() >= fetch_at_) {
    fetch_at_ = mesh_.now() + kFetchAgainAfter;
    mesh_.send(holders[mesh_.shell().random() % holders.size()], FetchUnsaved{safe_through_ + 1});
  }
}

void ReportQueue::on_fetch(NodeId asker, const FetchUnsaved& fetch) {
  Unsaved answer{fetch.first, fetch.first - 1};
  const TickNumber end = std::min(safe_through_, fetch.first + kMostTicksPerWrite);
  for (std::size_t reports = 0; answer.last < end && reports < kMostReportsPerAnswer;) {
    ++answer.last;
    const Publications& some = unwritten_.contains(answer.last) ? unwritten_ : unsynced_;
    if (const auto found = some.find(answer.last); found != some.end()) {
      reports += answer.publications.emplace_back(*found->second).reports.size();
    }
  }
  mesh_.send(asker, answer, Channel::kBulk);
}

void ReportQueue::on_unsaved(const Unsaved& unsaved) {
  if (unsaved.first > safe_through_ + 1 || unsaved.last <= safe_through_) {
    return;
  }
  for (const engine::Publication& publication : unsaved.publications) {
    unwritten_[publication.tick.number] = std::make_shared<engine::Publication>(publication);
  }
  safe_through_ = unsaved.last;
  fetch_at_ = {};
}

void ReportQueue::poll(TickNumber newest_checkpoint, TickNumber newest_stored) {
  const std::optional<TickNumber> published = mesh_.mine().engine.published;
  const TickNumber reached = std::max(newest_checkpoint, published.value_or(0));  // It may fall.
  safe_through_ = std::max(std::min(safe_through_, reached), newest_stored);
  if (safe_through_ < newest_checkpoint && mesh_.is_voter() && !published) {
    fetch_unsaved();
  }
  if (alarm_.failed_within(2 * kRestAfterFailure) || unwritten_.size() > kStalledTicks) {
    const TickNumber safe = is_full() ? newest_stored : passed_by_two(newest_stored);
    unwritten_.erase(unwritten_.begin(), unwritten_.upper_bound(safe));
  }
  reports_ = 0;
  for (const auto& [tick, publication] : unwritten_) {
    reports_ += publication->reports.size();
  }
  due_ = due_ || !published;
  write();
}

// One other disk is not enough, since it may be the one that is lost next.
TickNumber ReportQueue::passed_by_two(TickNumber newest_stored) const {
  std::vector<TickNumber> passed{0, 0};
  for (const Peer& peer : mesh_.peers()) {
    if (peer.id() != mesh_.self() && peer.alive) {
      passed.push_back(peer.news.stored_checkpoint);
    }
  }
  std::ranges::sort(passed, std::greater{});
  return std::min(passed[1], newest_stored);
}

// The reserve keeps a full node voting, so reports use it only if they have nowhere else to go.
bool ReportQueue::should_spare_the_reserve() const {
  return unwritten_.size() < 3 * kCheckpointTicks &&
         std::ranges::any_of(mesh_.peers(), [&](const Peer& peer) {
           return peer.id() != mesh_.self() && peer.alive && peer.news.feed.live &&
                  peer.news.storage.disk.free_bytes > 0;
         });
}

void ReportQueue::write() {
  const bool stopped = !mesh_.mine().engine.published;
  if (!due_ || writing_ || alarm_.failed_within(kRestAfterFailure) ||
      (unwritten_.empty() && (unsynced_.empty() || !stopped))) {
    return;
  }
  const bool spares = should_spare_the_reserve();
  bool syncs = stopped;
  std::vector<SharedPublication> batch;
  while (!unwritten_.empty() && batch.size() < kMostTicksPerWrite) {
    const auto next = unwritten_.extract(unwritten_.begin());
    syncs = syncs || is_checkpoint_tick(next.key());
    batch.push_back(unsynced_[next.key()] = next.mapped());
  }
  due_ = !unwritten_.empty();
  writing_ = true;
  jobs_.write(
      Queue::kReports,
      [batch = std::move(batch), spares, syncs](recording::Recording& recording) {
        if (spares && recording.disk_use().free_bytes == 0) {
          throw Error("the disk is full, but for its reserve");
        }
        std::vector<engine::Publication> publications;
        publications.reserve(batch.size());
        for (const SharedPublication& publication : batch) {
          publications.push_back(*publication);
        }
        recording.append_publications(publications);
        if (syncs) {
          recording.sync_publications();
        }
      },
      [this, syncs](const std::string& error) {
        writing_ = false;
        if (!alarm_.note(error)) {
          unwritten_.merge(std::exchange(unsynced_, {}));  // A failure may have undone any of them.
          due_ = true;
        } else if (syncs) {
          unsynced_.clear();
        }
        write();
      });
}

void ReportQueue::close(recording::Recording& recording) const {
  std::vector<engine::Publication> rest;
  for (const Publications* some : {&unsynced_, &unwritten_}) {
    for (const auto& [tick, publication] : *some) {
      rest.push_back(*publication);
    }
    recording.append_publications(std::exchange(rest, {}));
  }
  recording.sync_publications();
}

bool ReportQueue::waits_by(TickNumber tick) const {
  return unwritten_.upper_bound(tick) != unwritten_.begin() ||
         unsynced_.upper_bound(tick) != unsynced_.begin();
}

bool ReportQueue::may_hold(std::uint64_t seq) const {
  const auto reaches_back = [seq](const Publications& some) {
    return !some.empty() && some.begin()->second->first_seq <= seq;
  };
  return reaches_back(unwritten_) || reaches_back(unsynced_);
}

bool ReportQueue::is_full() const {
  return unwritten_.size() >= kMostTicks || reports_ >= kMostReports;
}

void ReportQueue::add_problems(std::vector<std::string>& problems) const {
  alarm_.add_problem(problems);
  if (unwritten_.size() > kStalledTicks) {
    problems.push_back(fmt::format("the reports since tick {} are on no disk{}",
                                   unwritten_.begin()->first,
                                   is_full() ? ", so no more are published" : ""));
  }
}

}  // namespace wam::cluster
