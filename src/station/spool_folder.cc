#include "station/spool_folder.h"

#include <fmt/core.h>
#include <algorithm>
#include <charconv>
#include <map>

#include "base/error.h"
#include "net/loop.h"

namespace wam::station {
namespace {

constexpr std::uint64_t kSectorBytes = 512;
// An agent that was killed may have left these unsynced.
constexpr std::size_t kNewestSyncedAgain = 8;
constexpr std::uint64_t kLongestSkip = std::uint64_t{1} << 32;  // Of numbers.

// 0 if it does not start with one.
std::uint64_t number_in(std::string_view text, int base) {
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

}  // namespace

// A disk with a backlog may yet be mounted on the folder. No number of ours must be one of its.
SpoolFolder::SpoolFolder(recording::FileSystem& disk, recording::Path name,
                         std::optional<net::MountTables> mounts)
    : disk_(disk),
      own_name_(std::move(name)),
      own_disk_(std::move(mounts)),
      refuge_(own_disk_ ? own_disk_->refuge() : ""),
      name_(own_name_),
      pair_(disk, refuge_),
      links_(disk, refuge_),
      losses_(disk, own_name_),
      next_number_(
          static_cast<std::uint64_t>(std::max<std::int64_t>(net::wall_now().ns / 1000, 1))) {}

template <class Action>
bool SpoolFolder::attempt(Action action) {
  try {
    action();
    return true;
  } catch (const Error& error) {
    ++errors_.count;
    errors_.last = error.what();
    return false;
  }
}

template <class Action>
bool SpoolFolder::attempt_write(Action action) {
  return attempt([&] {
    try {
      action();
    } catch (const Error& error) {
      is_full_ = dynamic_cast<const recording::DiskFull*>(&error) != nullptr;
      throw;
    }
  });
}

SpoolFolder::Found SpoolFolder::look(SteadyTime now) {
  Found found;
  const bool is_replaced = folder_ && folder_->has_lost_its_name();
  if (!is_replaced && now < retry_at_) {
    return found;
  }
  retry_at_ = now + kRetryAfter;
  const recording::Path name = !own_disk_ || own_disk_->look_under(own_name_) ? own_name_ : refuge_;
  if (std::exchange(name_, name) != name || is_replaced) {
    folder_.reset();
    lock_.reset();
    found.emplace();
  }
  if (!lock_) {
    take_folder(found);
  }
  if (own_disk_) {
    if (lock_) {
      own_disk_->note(folder_);
    }
    errors_.standing = own_disk_->trouble();
    errors_.may_hide_files = own_disk_->may_hide_files();
    list_other_folder(found);
  }
  if (found || pair_.is_due()) {
    review_pair();
  }
  return found;
}

// A folder is held only once, so that a file which is listed again is known for the same.
SpoolFolder::Folder SpoolFolder::hold(const recording::Path& name) {
  std::erase_if(held_, [](const auto& folder) { return folder.expired(); });
  for (const auto& held : held_) {
    if (Folder folder = held.lock();
        folder && folder->name() == name && !folder->has_lost_its_name()) {
      return folder;
    }
  }
  auto folder = std::make_shared<const HeldFolder>(name);
  held_.push_back(folder);
  return folder;
}

void SpoolFolder::take_folder(Found& found) {
  Folder folder = folder_;
  std::unique_ptr<recording::FileLock> lock;
  const bool asked = attempt([&] {
    if (!folder) {
      if (disk_.list(name_).empty()) {
        disk_.make_folder(name_);
      }
      folder = hold(name_);
    }
    lock = disk_.lock(name_ / "lock");
  });
  if (asked && !lock) {
    throw Error("{}: another agent is using this spool", name_.string());
  }
  // Also without the lock, since a disk that has gone read-only may hold a backlog.
  if (folder_ || (folder && attempt([&] { list(folder, found); }))) {
    folder_ = folder;
    lock_ = std::move(lock);
  }
}

// Whichever of the spool's own and the refuge is not in use.
void SpoolFolder::list_other_folder(Found& found) {
  const recording::Path& other = is_in_refuge() ? own_name_ : refuge_;
  if (std::error_code none; !has_listed_other_ && is_directory(other, none)) {
    if (!is_in_refuge()) {
      attempt([&] { links_.rescue(own_name_, own_disk_->may_hide_files()); });
    }
    has_listed_other_ = attempt([&] { list(hold(other), found); });
  }
}

void SpoolFolder::list(const Folder& folder, Found& found) {
  std::vector<SegmentCopy> copies;
  std::multimap<std::uint64_t, ClusterId> labels;
  for (const recording::FolderEntry& entry : disk_.list(folder->name())) {
    const SegmentCopy copy{folder, number_in(entry.name, 10), entry.size};
    const ClusterId centre = number_in(entry.name.substr(entry.name.rfind('-') + 1), 16);
    if (entry.name == copy.name()) {
      copies.push_back(copy);
    } else if (entry.name == copy.label_name(centre)) {
      labels.emplace(copy.number, centre);
    }
  }
  if (folder->has_lost_its_name()) {
    throw Error("{}: was replaced while it was being listed", folder->name().string());
  }
  for (SegmentCopy& copy : copies) {
    if (const auto label = labels.extract(copy.number)) {
      copy.label = label.mapped();
    }
    if (copy.number >= next_number_) {
      // The clock is behind. The numbers just after this may be on a disk that is away.
      next_number_ = copy.number + 1 + new_stream() % kLongestSkip;
    }
  }
  for (const auto& label : labels) {
    const SegmentCopy gone{.number = label.first};
    attempt([&] { disk_.remove(folder->path() / gone.label_name(label.second)); });
  }
  for (std::size_t i = copies.size() - std::min(copies.size(), kNewestSyncedAgain);
       i < copies.size(); ++i) {
    unsynced_.files.emplace(folder, copies[i].name());
    unsynced_.folders.insert(folder);
  }
  std::ranges::move(copies, std::back_inserter(found ? *found : found.emplace()));
}

void SpoolFolder::note_centres(std::set<ClusterId> given) {
  pair_.set_given(std::move(given));
  review_pair();
}

// Only the file's name is synced. Without its bytes, the absent centre is owed everything.
void SpoolFolder::review_pair() {
  attempt([&] { pair_.review(is_in_refuge() ? nullptr : folder_.get()); });
  if (lock_) {
    unsynced_.folders.insert(folder_);
  }
}

// The refuge outlasts a failure or a change of the spool's disk.
std::vector<recording::Path> SpoolFolder::places_for_losses() const {
  return refuge_.empty() || is_in_refuge() ? std::vector{name_} : std::vector{refuge_, name_};
}

LossesByCentre SpoolFolder::find_losses() { return losses_.find(places_for_losses()); }

void SpoolFolder::keep_losses(const LossesByCentre& losses) {
  if (const auto changed = losses_.keep(losses, places_for_losses())) {
    unsynced_.folders.insert(hold(*changed));
  }
}

// In the present folder.
std::unique_ptr<recording::WritableFile> SpoolFolder::create(const SegmentCopy& copy) {
  const recording::Path path = name_ / copy.name();
  const auto require_name = [&] {
    if (folder_->has_lost_its_name()) {
      throw Error("{}: was replaced while a file was being made", name_.string());
    }
  };
  require_name();  // The folder that has it now may hold the original.
  auto created = disk_.create(path);
  if (own_disk_ && !is_in_refuge() && own_disk_->is_the_refuges() && links_.add(path)) {
    unsynced_.folders.insert(hold(links_.folder()));
  }
  require_name();
  unsynced_.files.emplace(folder_, copy.name());
  unsynced_.folders.insert(folder_);
  return created;
}

SegmentFile SpoolFolder::open(bool on_disk) {
  SegmentFile file{.number = next_number_++};
  const SegmentCopy copy{folder_, file.number};
  if (on_disk && lock_ && attempt_write([&] { open_ = create(copy); })) {
    file.add(copy);
  }
  return file;
}

bool SpoolFolder::append(SegmentFile& open, ByteView record) {
  if (open.is_in_memory()) {
    open.memory.insert(open.memory.end(), record.begin(), record.end());
  } else if (SegmentCopy& copy = open.copies.front();
             attempt_write([&] { open_->append(record); })) {
    copy.bytes += record.size();
    unsynced_.files.emplace(copy.folder, copy.name());
  } else {
    attempt([&] { open_->truncate(copy.bytes); });  // The next agent would count a torn record.
    return false;
  }
  open.bytes += record.size();
  return true;
}

SpoolFolder::Read SpoolFolder::read(const SegmentFile& file) {
  const std::uint64_t errors_at_first = errors_.count;
  const auto sound_bytes = [](ByteView bytes) { return read_segment(bytes).sound_bytes; };
  Bytes best = file.memory;
  bool has_read_one_whole = false;
  for (auto copy = file.copies.rbegin();
       copy != file.copies.rend() && sound_bytes(best) < file.bytes; ++copy) {
    const std::uint64_t errors = errors_.count;
    Bytes bytes = read(*copy);
    has_read_one_whole |= errors_.count == errors && bytes.size() == file.bytes;
    if (best.empty() || sound_bytes(bytes) > sound_bytes(best)) {
      best = std::move(bytes);
    }
  }
  return {std::move(best), errors_.count > errors_at_first && !has_read_one_whole};
}

Bytes SpoolFolder::read(const SegmentCopy& copy) {
  Bytes all;
  std::unique_ptr<recording::ReadableFile> opened;
  const auto open = [&] {
    // Twice, in case a mount came between finding its path and using that.
    for (int tries = 0; tries < 2 && !opened; ++tries) {
      opened = disk_.open(copy.path());
    }
  };
  if (!attempt(open) || !opened || attempt([&] { all = opened->read(0, copy.bytes); })) {
    return all;
  }
  all.resize(copy.bytes);
  for (std::uint64_t at = 0; at < copy.bytes; at += kSectorBytes) {
    attempt([&] {
      std::ranges::copy(opened->read(at, std::min(kSectorBytes, copy.bytes - at)), &all[at]);
    });
  }
  return all;
}

void SpoolFolder::label(SegmentFile& file, ClusterId centre) {
  file.label = centre;
  for (SegmentCopy& copy : file.copies) {
    label(copy, centre);
  }
}

// If it is lost with the power, the centre is only sent some repeats.
void SpoolFolder::label(SegmentCopy& copy, ClusterId centre) {
  if (!lock_ || copy.label == centre) {
    return;
  }
  attempt([&] {
    if (const std::optional<ClusterId> before = std::exchange(copy.label, centre)) {
      disk_.remove(copy.folder->path() / copy.label_name(*before));
    }
    static_cast<void>(disk_.create(copy.folder->path() / copy.label_name(centre)));
    unsynced_.folders.insert(copy.folder);
  });
}

void SpoolFolder::remove(const SegmentFile& file) {
  if (own_disk_ && lock_) {
    attempt([&] { links_.remove(SegmentCopy{.number = file.number}.name()); });
  }
  for (const SegmentCopy& copy : file.copies) {
    if (lock_) {
      attempt([&] { copy.remove_from(disk_); });
    }
  }
}

// What is on a disk that is away returns with it.
bool SpoolFolder::is_home(const SegmentFile& file) const {
  return std::ranges::any_of(file.copies, [&](const SegmentCopy& copy) {
    return is_in_refuge() ||
           (copy.bytes == file.bytes && (copy.folder == folder_ || copy.folder->name() == refuge_));
  });
}

bool SpoolFolder::bring_home(SegmentFile& file) {
  if (!lock_) {
    return false;
  }
  const Read whole = read(file);
  if (whole.failed || whole.bytes.size() != file.bytes) {
    return true;
  }
  const SegmentCopy copy{folder_, file.number, file.bytes};
  // Its label must go too, since that speaks only of the part.
  if (const auto part = std::ranges::find(file.copies, folder_, &SegmentCopy::folder);
      part != file.copies.end()) {
    if (!attempt_write([&] { part->remove_from(disk_); })) {
      return false;
    }
    file.copies.erase(part);
  }
  if (!attempt_write([&] { create(copy)->append(whole.bytes); })) {
    remove({.number = file.number, .copies = {copy}});
    return false;
  }
  std::ranges::move(file.copies, std::back_inserter(unsynced_.originals));
  file.copies = {copy};
  file.memory = Bytes();
  if (file.label) {
    label(file, *file.label);
  }
  return true;
}

bool SpoolFolder::takes_room_here(const SegmentFile& file) const {
  return std::ranges::find(file.copies, folder_, &SegmentCopy::folder) != file.copies.end();
}

void SpoolFolder::note_damage(const SegmentFile& file) {
  if (!file.is_in_memory()) {
    errors_.last = fmt::format("{} is damaged", file.copies.back().path().string());
  }
}

}  // namespace wam::station
