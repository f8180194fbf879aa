#include "station/spool_worker.h"

#include <algorithm>

#include "base/error.h"
#include "net/loop.h"

namespace wam::station {

SpoolWorker::SpoolWorker(recording::FileSystem& disk, recording::Path folder,
                         std::uint64_t most_bytes, std::optional<net::MountTables> mounts)
    : disk_(disk),
      folder_(std::move(folder)),
      mounts_(std::move(mounts)),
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

std::vector<CentreNote> SpoolWorker::take_found_notes() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(found_notes_, {});
}

void SpoolWorker::keep_notes(std::vector<CentreNote> notes) {
  const std::scoped_lock lock(mutex_);
  if (found_notes_.empty()) {
    notes_to_keep_ = std::move(notes);
  }
}

SpoolWorker::Health SpoolWorker::health() {
  const std::scoped_lock lock(mutex_);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
  return {sync_errors_,
          net::steady_now() - std::min(write_began_ + kWriteEvery, sync_began_ + kSyncEvery)};
}

void SpoolWorker::write(const std::stop_token& stop, std::uint64_t most_bytes) {
  try {
    Spool spool(disk_, folder_, most_bytes, mounts_);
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
    lock.unlock();
    desk_.serve(spool, net::steady_now(), last);
    lock.lock();
    unsynced_.add(spool.take_unsynced());
    is_in_refuge_ = spool.is_in_refuge();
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
    sync_errors_ = {sync_errors_.count + 1, error.what()};
    return false;
  }
}

// Without the mutex.
void SpoolWorker::look_for_notes(NotesFile& file) {
  std::vector<CentreNote> notes;
  if (attempt([&] { notes = file.look(); }) && !notes.empty()) {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(notes, std::back_inserter(found_notes_));
    notes_to_keep_.reset();
  }
}

// Without the mutex. The refuge always has the members, for an agent that starts without the disk.
// It may be on flash memory, so it gets each second's marks only while it is in use.
void SpoolWorker::tend_notes(NotesFile& own, std::optional<NotesFile>& in_refuge) {
  std::unique_lock lock(mutex_);
  NotesFile& in_use = is_in_refuge_ && in_refuge ? *in_refuge : own;
  lock.unlock();
  look_for_notes(in_use);
  lock.lock();
  const std::optional<std::vector<CentreNote>> notes = notes_to_keep_;
  lock.unlock();
  if (!notes) {
    return;
  }
  attempt([&] { in_use.keep(*notes); });
  if (in_refuge && &in_use == &own) {
    attempt([&] { in_refuge->keep_members(*notes); });
  }
}

void SpoolWorker::sync(const std::stop_token& stop) {
  NotesFile own(disk_, folder_);
  std::optional<NotesFile> in_refuge;
  if (mounts_) {
    look_for_notes(in_refuge.emplace(disk_, SpoolDisk(*mounts_).refuge()));
  }
  look_for_notes(own);
  std::unique_lock lock(mutex_);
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
    lock.unlock();

    attempt([&] { unsynced.sync(disk_); });
    tend_notes(own, in_refuge);
    lock.lock();
  }
}

}  // namespace wam::station
