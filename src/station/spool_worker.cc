#include "station/spool_worker.h"

#include <algorithm>

#include "base/error.h"
#include "net/loop.h"
#include "recording/whole_file.h"

namespace wam::station {
namespace {

// A minute and a half of a disk that does not answer, at a run every 5 ms.
constexpr std::size_t kMostWaiting = 20'000;

constexpr Format kNodesFileFormat{{'W', 'S', 'N'}, 1, Versions::kEditions};

}  // namespace

SpoolWorker::SpoolWorker(recording::FileSystem& disk, recording::Path folder,
                         std::uint64_t most_bytes)
    : disk_(disk),
      folder_(std::move(folder)),
      write_began_(net::steady_now()),
      sync_began_(write_began_),
      syncer_([this](const std::stop_token& stop) { sync(stop); }),
      writer_([this, most_bytes](const std::stop_token& stop) { write(stop, most_bytes); }) {
  std::unique_lock lock(mutex_);
  started_.wait_for(lock, kStartPatience, [this] { return starting_ == 0; });
  if (failure_) {
    std::rethrow_exception(failure_);
  }
}

void SpoolWorker::finish() {
  writer_ = {};
  syncer_ = {};
}

bool SpoolWorker::finish_within(Duration patience) {
  finished_ = std::async(std::launch::async, [this] { finish(); });
  return finished_.wait_for(patience) == std::future_status::ready;
}

std::optional<NodesFile> SpoolWorker::kept_nodes() {
  const std::scoped_lock lock(mutex_);
  return kept_nodes_;
}

void SpoolWorker::keep_nodes(NodesFile nodes) {
  const std::scoped_lock lock(mutex_);
  nodes_to_keep_ = std::move(nodes);
}

void SpoolWorker::append(const std::vector<Run>& runs) {
  const std::scoped_lock lock(mutex_);
  work_.runs.insert(work_.runs.end(), runs.begin(), runs.end());
}

void SpoolWorker::settle(const Run& run, Outcome outcome) {
  const std::scoped_lock lock(mutex_);
  news_.has_more |= outcome == Outcome::kReleased;
  if (work_.runs.size() > kMostWaiting) {
    const auto waiting = std::ranges::find_if(work_.runs, [&](const Run& other) {
      return other.stream == run.stream && other.first_number == run.first_number;
    });
    if (waiting != work_.runs.end()) {
      unspooled_ += outcome == Outcome::kReleased ? run.receptions.size() : 0;
      work_.runs.erase(waiting);
      return;
    }
  }
  work_.settled.emplace_back(range_of(run), outcome);
}

SpoolWorker::News SpoolWorker::exchange(bool wants_more) {
  const std::scoped_lock lock(mutex_);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
  wants_more_ = wants_more && news_.loaded.empty();
  News news{std::exchange(news_.loaded, {}), news_.has_more, news_.counters};
  news.counters.lost += unspooled_;
  news.counters.disk_errors += sync_counters_.disk_errors;
  if (news.counters.last_error.empty()) {
    news.counters.last_error = sync_counters_.last_error;
  }
  news.stalled = net::steady_now() - std::min(write_began_ + kWriteEvery, sync_began_ + kSyncEvery);
  return news;
}

void SpoolWorker::write(const std::stop_token& stop, std::uint64_t most_bytes) {
  try {
    Spool spool(disk_, folder_, most_bytes);
    write_rounds(stop, spool);
  } catch (const Error&) {
    const std::scoped_lock lock(mutex_);
    failure_ = std::current_exception();
    --starting_;
    started_.notify_one();
  }
}

void SpoolWorker::write_rounds(const std::stop_token& stop, Spool& spool) {
  std::unique_lock lock(mutex_);
  --starting_;
  started_.notify_one();
  for (bool last = false; !last;) {
    stopping_.wait_for(lock, stop, kWriteEvery, [] { return false; });
    last = stop.stop_requested();
    write_began_ = net::steady_now();
    const Work work = std::exchange(work_, {});
    const bool load = !last && wants_more_ && news_.loaded.empty();
    lock.unlock();

    spool.append(work.runs, net::steady_now());
    for (const auto& [range, outcome] : work.settled) {
      spool.settle(range, outcome);
    }
    std::vector<Run> loaded = load ? spool.load() : std::vector<Run>{};
    if (last) {
      spool.close();
    }

    lock.lock();
    std::ranges::move(loaded, std::back_inserter(news_.loaded));
    unsynced_.add(spool.take_unsynced());
    news_.counters = spool.counters();
    news_.has_more = spool.has_cold() || std::ranges::any_of(work_.settled, [](const auto& run) {
                       return run.second == Outcome::kReleased;
                     });
  }
}

// Without the mutex.
template <class Action>
bool SpoolWorker::attempt(Action action) {
  try {
    action();
    return true;
  } catch (const Error& error) {
    const std::scoped_lock lock(mutex_);
    ++sync_counters_.disk_errors;
    sync_counters_.last_error = error.what();
    return false;
  }
}

void SpoolWorker::sync(const std::stop_token& stop) {
  const recording::Path nodes_path = folder_ / "nodes";
  std::optional<NodesFile> nodes;
  attempt([&] { nodes = recording::read_value<NodesFile>(disk_, nodes_path, kNodesFileFormat); });
  std::unique_lock lock(mutex_);
  kept_nodes_ = std::exchange(nodes, {});
  --starting_;
  started_.notify_one();
  for (bool last = false; !last;) {
    // A slow disk gets a rest, in which any write that waited for the sync goes ahead.
    stopping_.wait_for(lock, stop,
                       std::max(kWriteEvery, sync_began_ + kSyncEvery - net::steady_now()),
                       [] { return false; });
    last = stop.stop_requested();
    sync_began_ = net::steady_now();
    const Unsynced unsynced = std::exchange(unsynced_, {});
    if (nodes_to_keep_) {
      nodes = std::exchange(nodes_to_keep_, {});
    }
    lock.unlock();

    attempt([&] { unsynced.sync(disk_); });
    if (nodes && attempt([&] {
          recording::replace_file(disk_, nodes_path, kNodesFileFormat, serial::encode(*nodes));
        })) {
      nodes.reset();
    }
    lock.lock();
  }
}

}  // namespace wam::station
