#include "station/spool.h"

#include <fmt/core.h>
#include <algorithm>
#include <charconv>
#include <exception>
#include <utility>

#include "base/error.h"
#include "net/loop.h"

namespace wam::station {
namespace {

constexpr std::string_view kSuffix = ".spool";
constexpr std::uint64_t kSectorBytes = 512;
constexpr std::uint64_t kUsualReceptionBytes = 20;
// Writes wait for a listing, which takes about 8 ms for so many files.
constexpr std::size_t kMostFilesListedAgain = 1000;

std::string name_of(std::uint64_t segment) { return fmt::format("{:012}{}", segment, kSuffix); }

std::optional<std::uint64_t> number_of(std::string_view name) {
  std::uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return name == name_of(number) ? std::optional(number) : std::nullopt;
}

std::uint64_t receptions_in(const std::vector<Run>& runs) {
  std::uint64_t count = 0;
  for (const Run& run : runs) {
    count += run.receptions.size();
  }
  return count;
}

bool is_sendable(const Run& run) {
  return !run.receptions.empty() && run.receptions.size() <= kLongestRun;
}

}  // namespace

SegmentContents read_segment(ByteView bytes) {
  SegmentContents contents;
  while (bytes.size() >= kEnvelopeOverhead) {
    const EnvelopeHeader header = read_envelope_header(bytes);
    auto runs = header.format == kSpoolFormat ? unpack<std::vector<Run>>(kSpoolFormat, bytes)
                                              : std::nullopt;
    if (runs && std::ranges::all_of(*runs, is_sendable)) {
      std::ranges::move(*runs, std::back_inserter(contents.runs));
      contents.sound_bytes += header.total_size;
    }
    // Damage costs only the record that it touches.
    bytes = bytes.subspan(runs ? header.total_size : 1);
  }
  return contents;
}

void Unsynced::add(Unsynced more) {
  files.merge(more.files);
  has_new_file |= more.has_new_file;
}

void Unsynced::sync(recording::FileSystem& disk) const {
  std::exception_ptr failure;
  for (const recording::Path& file : files) {
    try {
      disk.sync_file(file);
    } catch (const Error&) {
      if (disk.open(file)) {  // Otherwise it has been acknowledged meanwhile.
        failure = std::current_exception();
      }
    }
  }
  if (has_new_file && !files.empty()) {
    disk.sync_folder(files.begin()->parent_path());
  }
  if (failure) {
    std::rethrow_exception(failure);
  }
}

void Spool::Segment::lend(const Run& run) {
  if (end_number == 0) {
    stream = run.stream;
    first_number = run.first_number;
  }
  end_number = std::max(end_number, run.first_number + run.receptions.size());
  with_sender += run.receptions.size();
}

Spool::Spool(recording::FileSystem& disk, recording::Path folder, std::uint64_t most_bytes)
    : disk_(disk), folder_(std::move(folder)), most_bytes_(most_bytes) {
  // A disk with a backlog may yet be mounted on the folder. No name of ours must be one of its.
  next_segment_ = static_cast<std::uint64_t>(std::max<std::int64_t>(net::wall_now().ns / 1000, 1));
  take_folder();
}

template <class Action>
bool Spool::attempt(Action action) {
  try {
    action();
    return true;
  } catch (const Error& error) {
    ++counters_.disk_errors;
    counters_.last_error = error.what();
    return false;
  }
}

recording::Path Spool::path_of(std::uint64_t segment) const { return folder_ / name_of(segment); }

bool Spool::is_news(std::uint64_t segment) const {
  return !segments_.contains(segment) && !left_behind_.contains(segment);
}

bool Spool::folder_has_news() const {
  try {
    return std::ranges::any_of(disk_.list(folder_), [this](const recording::FolderEntry& entry) {
      const auto number = number_of(entry.name);
      return number && is_news(*number);
    });
  } catch (const Error&) {
    return false;  // A failing disk is counted when it is written.
  }
}

void Spool::take_folder() {
  std::unique_ptr<recording::FileLock> lock;
  const bool asked = attempt([&] {
    if (disk_.list(folder_).empty()) {
      disk_.make_folder(folder_);
    }
    lock = disk_.lock(folder_ / "lock");
  });
  if (asked && !lock) {
    throw Error("{}: another agent is using this spool", folder_.string());
  }
  // Also without the lock, since a disk that has gone read-only may hold a backlog.
  attempt([&] {
    for (const recording::FolderEntry& entry : disk_.list(folder_)) {
      if (const auto number = number_of(entry.name); number && is_news(*number)) {
        segments_[*number] = {.bytes = entry.size, .incomplete = true};
        counters_.bytes += entry.size;
        next_segment_ = std::max(next_segment_, *number + 1);
      }
    }
    lock_ = std::move(lock);
  });
}

// With zeros for what cannot be read.
Bytes Spool::salvage(std::uint64_t segment, std::uint64_t bytes) {
  Bytes all;
  std::unique_ptr<recording::ReadableFile> file;
  if (!attempt([&] { file = disk_.open(path_of(segment)); }) || !file ||
      attempt([&] { all = file->read(0, bytes); })) {
    return all;
  }
  all.resize(bytes);
  for (std::uint64_t at = 0; at < bytes; at += kSectorBytes) {
    attempt(
        [&] { std::ranges::copy(file->read(at, std::min(kSectorBytes, bytes - at)), &all[at]); });
  }
  return all;
}

std::vector<Run> Spool::read(Segments::iterator segment) {
  const std::uint64_t bytes = segment->second.bytes;
  const std::uint64_t errors = counters_.disk_errors;
  auto [runs, sound_bytes] = read_segment(salvage(segment->first, bytes));
  const std::uint64_t each =
      runs.empty() ? kUsualReceptionBytes : sound_bytes / receptions_in(runs);
  const std::uint64_t lost = (bytes - sound_bytes + each - 1) / each;
  counters_.lost -= std::exchange(segment->second.lost, lost);
  counters_.lost += lost;
  if (lost > 0 && counters_.disk_errors == errors) {
    counters_.last_error = fmt::format("{} is damaged", path_of(segment->first).string());
  }
  return std::move(runs);
}

bool Spool::is_open(std::uint64_t segment) const { return open_ && segment + 1 == next_segment_; }

std::uint64_t Spool::receptions_in_open() const {
  if (!open_) {
    return 0;
  }
  const Segment& segment = segments_.at(next_segment_ - 1);
  return segment.end_number - segment.first_number;
}

void Spool::append(const std::vector<Run>& runs, SteadyTime now) {
  now_ = now;
  if (lock_ && now >= list_folder_at_ && segments_.size() <= kMostFilesListedAgain) {
    list_folder_at_ = now + kRetryFolderAfter;
    if (folder_has_news()) {  // It is another folder, with a lock of its own.
      close_segment();
      lock_.reset();
      retry_folder_at_ = now;
    }
  }
  if (!lock_ && now >= retry_folder_at_) {
    retry_folder_at_ = now + kRetryFolderAfter;
    take_folder();
  }
  for (auto next = runs.begin(); next != runs.end();) {
    const auto first = next;
    std::uint64_t count = receptions_in_open();
    for (; next != runs.end() && count < kSegmentReceptions; ++next) {
      count += next->receptions.size();
    }
    if (!write({first, next}) || count >= kSegmentReceptions) {
      close_segment();
    }
  }
  if (open_ && now - opened_ >= kSegmentLength) {
    close_segment();
  }
  keep_bound();
}

bool Spool::write(const std::vector<Run>& runs) {
  const Bytes record = pack(kSpoolFormat, runs);
  const auto append = [&] {
    if (!open_) {
      open_ = disk_.create(path_of(next_segment_));
      segments_[next_segment_++] = {};
      opened_ = now_;
      unsynced_.has_new_file = true;
    }
    unsynced_.files.insert(path_of(next_segment_ - 1));
    open_->append(record);
  };
  if (!lock_ || !attempt(append)) {
    attempt([&] {
      if (lock_ && disk_.list(folder_).empty()) {  // It has been removed, and the lock with it.
        lock_.reset();
      }
    });
    unwritten_ += receptions_in(runs);
    return false;
  }
  Segment& segment = segments_.at(next_segment_ - 1);
  segment.bytes += record.size();
  counters_.bytes += record.size();
  std::ranges::for_each(runs, [&](const Run& run) { segment.lend(run); });
  lent_[next_segment_ - 1] = &segment;
  return true;
}

void Spool::close_segment() {
  if (open_) {
    open_.reset();
    remove_if_settled(segments_.find(next_segment_ - 1));
  }
}

void Spool::close() {
  close_segment();
  counters_.lost += std::exchange(unwritten_, 0);
}

void Spool::settle(const cluster::ReceptionRange& run, Outcome outcome) {
  const auto lent = std::ranges::find_if(lent_, [&](const auto& entry) {
    const Segment& segment = *entry.second;
    return segment.stream == run.stream && segment.first_number <= run.first_number &&
           run.first_number < segment.end_number;
  });
  if (lent == lent_.end()) {
    counters_.lost += outcome == Outcome::kReleased ? run.count : 0;
    unwritten_ -= std::min<std::uint64_t>(run.count, unwritten_);
    return;
  }
  const auto [number, segment] = *lent;
  segment->incomplete |= outcome == Outcome::kReleased;
  segment->with_sender -= std::min<std::uint64_t>(run.count, segment->with_sender);
  if (segment->with_sender == 0) {
    lent_.erase(lent);
    remove_if_settled(segments_.find(number));
  }
}

Spool::Segments::iterator Spool::oldest_cold(SteadyTime due_by) {
  return std::ranges::find_if(segments_, [&](const auto& entry) {
    return entry.second.is_cold() && !is_open(entry.first) &&
           entry.second.set_aside_until <= due_by;
  });
}

bool Spool::has_cold() const {
  return std::ranges::any_of(segments_, [this](const auto& entry) {
    return entry.second.incomplete && entry.second.set_aside_until <= now_;
  });
}

std::vector<Run> Spool::load() {
  const auto segment = oldest_cold(now_);
  if (segment == segments_.end()) {
    return {};
  }
  const std::uint64_t errors = counters_.disk_errors;
  std::vector<Run> runs = read(segment);
  if (runs.empty() && counters_.disk_errors > errors) {  // The disk may come back.
    segment->second.set_aside_until = now_ + kRetryFileAfter;
    return runs;
  }
  segment->second.incomplete = false;
  for (const Run& run : runs) {
    segment->second.lend(run);
    lent_[segment->first] = &segment->second;
  }
  remove_if_settled(segment);
  return runs;
}

void Spool::remove_if_settled(Segments::iterator segment) {
  if (segment->second.with_sender == 0 && !segment->second.incomplete && !is_open(segment->first)) {
    remove(segment);
  }
}

void Spool::remove(Segments::iterator segment) {
  if (!lock_ || !attempt([&] { disk_.remove(path_of(segment->first)); })) {
    left_behind_.insert(segment->first);
  }
  counters_.bytes -= segment->second.bytes;
  segments_.erase(segment);
}

void Spool::keep_bound() {
  while (counters_.bytes > most_bytes_) {
    const auto segment = oldest_cold(now_ + kRetryFileAfter);
    if (segment == segments_.end()) {
      return;
    }
    counters_.overflowed += receptions_in(read(segment));
    remove(segment);
  }
}

}  // namespace wam::station
