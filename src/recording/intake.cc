#include "recording/intake.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.h"

namespace wam::recording {
namespace {

// 20 s. A block is usually cut within 0.1 s and packed within 5 s.
constexpr TickNumber kPatienceTicks = 800;
// For each file of them, and so in memory at once.
constexpr std::size_t kSetAsideBytes = 16 << 20;
constexpr std::size_t kKeptBytes = 4 << 20;
// A tidying usually frees one file, but now and then none or two.
constexpr std::size_t kMostSpares = 2;
constexpr const char* kSpareSuffix = ".spare";

}  // namespace

Intake::Intake(FileSystem& files, const Path& data_folder, OnReadError on_error)
    : files_(files), folder_(data_folder / kIntakeFolder), on_error_(std::move(on_error)) {
  for (const FolderEntry& entry : files_.list(folder_)) {
    if (const auto name = FileName::parse(entry.name)) {
      next_serial_ = std::max(next_serial_, name->serial + 1);
      index(*name, entry.size);
    }
  }
  first_own_serial_ = next_serial_;
}

void Intake::index(const FileName& name, std::uint64_t size) {
  std::optional<Error> failure;
  const OnReadError note = [&](const Error& error) { failure.emplace(error); };
  const Path path = folder_ / name.text();
  std::vector<Record<BlockId>> records;
  if (const auto file = try_read(note, [&] { return files_.open(path); }).value_or(nullptr)) {
    LabelReader labels(*file, path, kIntakeFormat, 0, size, note);
    while (const auto record = labels.next<BlockId>()) {
      records.push_back(*record);
    }
  }
  const std::scoped_lock held(mutex_);
  Segment& segment = segments_[name];
  segment.size = size;
  segment.unindexed = failure;
  for (const Record<BlockId>& record : records) {
    const auto [first, last] = locations_.equal_range(record.key);
    if (std::none_of(first, last, [&](const auto& known) {
          return known.second.name == name && known.second.body.offset == record.body.offset;
        })) {
      segment.unpacked.insert(record.key);
      locations_.emplace(record.key, Location{name, record.body});
    }
  }
  if (failure) {
    unindexed_ = failure;
  }
}

void Intake::open(const FileName& name) {
  std::unique_lock held(mutex_);
  if (spares_.empty()) {
    held.unlock();
    appender_.emplace(files_, folder_ / name.text());
    return;
  }
  const Path spare = std::move(spares_.back());
  spares_.pop_back();
  held.unlock();
  appender_.emplace(files_, folder_ / name.text(), spare);
}

void Intake::append(std::span<const Block> blocks) {
  const std::scoped_lock writing(writing_);
  std::unique_lock held(mutex_);
  if (!open_name_) {
    appender_.reset();
    open_name_ = FileName{0, 0, next_serial_++};
  }
  const FileName name = *(busy_name_ = open_name_);
  held.unlock();
  try {
    if (!appender_) {
      open(name);
    }
    write(*appender_, name, blocks);
  } catch (const Error&) {
    held.lock();
    open_name_ = busy_name_ = std::nullopt;
    throw;
  }
  held.lock();
  busy_name_.reset();
}

void Intake::write(Appender& appender, const FileName& name, std::span<const Block> blocks) {
  thread_local Bytes records;  // Kept for its memory.
  records.clear();
  std::vector<Extent> bodies;
  for (const Block& block : blocks) {
    bodies.push_back(add_record(records, kIntakeFormat, serial::encode(block.id), *block.traffic));
    bodies.back().offset += appender.size();
  }
  appender.append(records, name.tick == 0 ? Sync::kNow : Sync::kForGood);
  if (records.capacity() > kKeptBytes) {
    records = Bytes();
  }

  const std::scoped_lock held(mutex_);
  Segment& segment = segments_[name];
  segment.size = appender.size();
  for (std::size_t i = 0; i < blocks.size(); ++i) {
    segment.unpacked.insert(blocks[i].id);
    locations_.emplace(blocks[i].id, Location{name, bodies[i]});
  }
}

void Intake::take_over() {
  for (const FolderEntry& entry : files_.list(folder_)) {
    if (entry.name.ends_with(kSpareSuffix)) {
      files_.remove(folder_ / entry.name);
    }
  }
  std::unique_lock held(mutex_);
  const auto after_newest = segments_.lower_bound({1});
  if (after_newest != segments_.begin()) {
    const FileName newest = std::prev(after_newest)->first;
    held.unlock();
    files_.sync_file(folder_ / newest.text());
    files_.sync_folder(folder_);
  }
}

SharedBytes Intake::read(BlockId id) const {
  SharedBytes block = read_copies(id, on_error_);
  std::unique_lock held(mutex_);
  if (const std::optional<Error> failure = block ? std::nullopt : unindexed_) {
    held.unlock();
    pass_on(*failure, on_error_);
  }
  return block;
}

SharedBytes Intake::read_copies(BlockId id, const OnReadError& on_error) const {
  std::unique_lock held(mutex_);
  const auto [first, last] = locations_.equal_range(id);
  const std::vector<std::pair<BlockId, Location>> copies(first, last);
  held.unlock();
  for (const auto& [same_id, location] : copies) {
    const Path path = folder_ / location.name.text();
    const auto file = try_read(on_error, [&] { return files_.open(path); }).value_or(nullptr);
    if (auto bytes = file ? read_body(*file, location.body, on_error) : std::nullopt) {
      return share(std::move(*bytes));
    }
  }
  return nullptr;
}

std::uint64_t Intake::bytes() const {
  const std::scoped_lock held(mutex_);
  std::uint64_t total = 0;
  for (const auto& [name, segment] : segments_) {
    total += segment.size;
  }
  return total;
}

void Intake::mark_packed(BlockId id) {
  const std::scoped_lock held(mutex_);
  for (auto [next, last] = locations_.equal_range(id); next != last; ++next) {
    segments_[next->second.name].unpacked.erase(id);
  }
}

void Intake::index_again() {
  std::unique_lock held(mutex_);
  if (!unindexed_) {
    return;
  }
  const auto segments = segments_;
  held.unlock();
  for (const auto& [name, segment] : segments) {
    if (segment.unindexed) {
      index(name, segment.size);
    }
  }
  held.lock();
  if (std::ranges::none_of(segments_,
                           [](const auto& one) { return one.second.unindexed.has_value(); })) {
    unindexed_.reset();
  }
}

void Intake::tidy(TickNumber now) {
  index_again();
  std::map<FileName, std::set<BlockId>> finished;
  std::vector<Path> unused;
  {
    const std::scoped_lock held(mutex_);
    if (!std::exchange(open_name_, std::nullopt)) {  // Nothing has come, or the disk fails.
      unused.swap(spares_);
    }
    for (auto& [name, segment] : segments_) {
      if (name == busy_name_) {
        continue;
      }
      segment.closed_at = segment.closed_at.value_or(now);
      const bool overdue = name.tick == 0 && now >= *segment.closed_at + kPatienceTicks;
      if (!segment.unindexed && (segment.unpacked.empty() || overdue)) {
        finished[name] = segment.unpacked;
      }
    }
  }
  for (const Path& spare : unused) {
    files_.remove(spare);
  }
  for (const auto& [name, unpacked] : finished) {
    if (set_aside(name, unpacked, now)) {
      keep_as_spare_or_remove(name);
    }
  }
}

// After a loss of power a file may have two names, so only this process's own are overwritten.
void Intake::keep_as_spare_or_remove(const FileName& name) {
  std::unique_lock held(mutex_);
  const bool wanted =
      name.tick == 0 && name.serial >= first_own_serial_ && spares_.size() < kMostSpares;
  held.unlock();
  if (!wanted) {
    remove(name);
    return;
  }
  const Path spare = folder_ / (name.text() + kSpareSuffix);
  forget(name);
  files_.rename(folder_ / name.text(), spare);
  files_.sync_folder(folder_);
  held.lock();
  spares_.push_back(spare);
}

bool Intake::set_aside(const FileName& from, const std::set<BlockId>& ids, TickNumber now) {
  bool all_read = true;
  for (auto id = ids.begin(); id != ids.end();) {
    std::vector<Block> blocks;
    for (std::size_t bytes = 0; id != ids.end() && bytes < kSetAsideBytes; ++id) {
      bool failed = false;
      if (auto traffic = read_copies(*id, [&](const Error&) { failed = true; })) {
        bytes += traffic->size();
        blocks.push_back({*id, std::move(traffic)});
      } else if (failed) {
        all_read = false;
      }
    }
    if (!blocks.empty()) {
      std::unique_lock held(mutex_);
      const FileName name{now, 0, next_serial_++};
      held.unlock();
      Appender appender(files_, folder_ / name.text());
      write(appender, name, blocks);
      held.lock();
      for (const Block& block : blocks) {
        segments_[from].unpacked.erase(block.id);
      }
    }
  }
  const std::scoped_lock held(mutex_);
  segments_[from].kept_unread = !all_read;
  return all_read;
}

void Intake::remove_set_aside_before(TickNumber tick) {
  std::unique_lock held(mutex_);
  std::vector<FileName> old;
  for (const auto& [name, segment] : segments_) {
    // One that cannot be read counts as set aside when it was due to be.
    const bool is_stuck = segment.closed_at && (segment.unindexed || segment.kept_unread);
    if (name.tick != 0 ? name.tick < tick
                       : is_stuck && *segment.closed_at + kPatienceTicks < tick) {
      old.push_back(name);
    }
  }
  held.unlock();
  for (const FileName& name : old) {
    remove(name);
  }
}

void Intake::remove(const FileName& name) {
  files_.remove(folder_ / name.text());
  forget(name);
}

void Intake::forget(const FileName& name) {
  const std::scoped_lock held(mutex_);
  segments_.erase(name);
  std::erase_if(locations_, [&](const auto& entry) { return entry.second.name == name; });
}

}  // namespace wam::recording
