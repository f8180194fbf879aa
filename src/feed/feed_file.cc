#include "feed/feed_file.h"

#include <fmt/chrono.h>
#include <sys/stat.h>
#include <algorithm>
#include <fstream>
#include <utility>
#include <vector>

#include "base/error.h"
#include "feed/envelopes.h"
#include "net/loop.h"

namespace wam::feed {
namespace {

namespace fs = std::filesystem;
using recording::real_file_system;

constexpr Format kBookmarkFormat{{'W', 'B', 'M'}, 5, Versions::kEditions};
constexpr std::size_t kEndingBytes = 128;       // Enough to hold a time.
constexpr std::size_t kLongestTail = 16 << 20;  // More than is written between two saves.
constexpr std::uint64_t kFinished = 0;  // As an inode: nothing follows the mark in any file.

bool has_inode(const fs::path& path, std::uint64_t inode) {
  struct stat found {};
  return ::stat(path.c_str(), &found) == 0 && S_ISREG(found.st_mode) && found.st_ino == inode;
}

bool is_file_of(const fs::path& path, const FileMark& mark) {
  const auto file = real_file_system().open(path);
  if (!file || file->size() < mark.size || mark.size < mark.ending.size()) {
    return false;
  }
  const Bytes ending = file->read(mark.size - mark.ending.size(), mark.ending.size());
  return ending.empty() ? has_inode(path, mark.inode)
                        : std::string(ending.begin(), ending.end()) == mark.ending;
}

// What follows `mark` in its file, if that is in `folder` under any name and can be read.
std::optional<std::string> tail_of_moved_file(const fs::path& folder, const FileMark& mark) {
  try {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      if (has_inode(entry, mark.inode) && is_file_of(entry, mark)) {
        const auto file = real_file_system().open(entry);
        const Bytes tail = file ? file->read(mark.size, kLongestTail) : Bytes{};
        return std::string(tail.begin(), tail.end());
      }
    }
  } catch (const std::runtime_error&) {
    return std::nullopt;  // A repeat is better than a gap.
  }
  return std::nullopt;
}

}  // namespace

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

MachineTime machine_time(Duration ago) {
  static const std::string kBoot = boot_id();
  return {net::wall_now() - ago, net::steady_now() - ago, kBoot};
}

std::string time_in_name(WallTime time) {
  return fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime((time - WallTime{}) / 1s));
}

fs::path FeedFile::bookmark_path(const fs::path& path) { return path.string() + ".bookmark"; }

FeedFile::FeedFile(const fs::path& path, std::string boot)
    : path_(path), boot_(std::move(boot)), file_(path, net::OutputFile::Mode::kAppend) {
  lock();
  const net::OutputFile::Status status = file_.status();
  const auto stored = status.is_regular ? real_file_system().open(bookmark_path(path)) : nullptr;
  if (!stored) {
    return;
  }
  const std::vector<FileMark> marks =
      unpack_all<FileMark>(kBookmarkFormat, stored->read(0, stored->size()));
  if (marks.empty()) {
    throw Error("{}: is damaged; delete it to go on from the present",
                bookmark_path(path).string());
  }
  const FileMark& synced = marks.front();
  const bool same_boot = !boot_.empty() && marks.back().boot == boot_;
  const FileMark& last = same_boot ? marks.back() : synced;
  // A writeback that fails takes what was not synced, with no restart of the machine.
  const bool is_the_same = !synced.ending.empty() && status.inode == synced.inode;
  if (is_file_of(path, synced) && (is_the_same || is_file_of(path, last))) {
    written_ = synced;
    gaps_ = synced.gaps;
    whole_ = is_file_of(path, last) ? last : synced;
    has_tail_ = status.size > written_->size;
  } else {
    written_ = {last.feed, status.inode, status.size};
    gaps_ = last.gaps;
    const auto tail = tail_of_moved_file(fs::absolute(path).parent_path(), last);
    in_moved_file_ = tail.value_or("");
    may_repeat_ = !same_boot && !tail && last.inode != kFinished;
  }
}

void FeedFile::lock() {
  if (!file_.lock()) {
    throw Error("{}: another feed is writing to it", path_.string());
  }
}

bool FeedFile::is_taken() const {
  const net::OutputFile::Status status = file_.status();
  return status.is_regular && (!file_.is_at(path_) || (written_ && status.size < written_->size));
}

std::optional<Bookmark> FeedFile::bookmark() const {
  return written_ ? std::optional(written_->feed) : std::nullopt;
}

void FeedFile::begin(const Bookmark& origin) {
  if (const net::OutputFile::Status status = file_.status(); !written_ && status.is_regular) {
    written_ = {origin, status.inode, status.size};
  }
}

void FeedFile::accept_tail(const std::function<void(ByteView)>& keep) {
  if (whole_) {
    written_ = whole_;
    gaps_ = whole_->gaps;
  }
  written_->boot = boot_;
  in_moved_file_.clear();
  const auto file = std::exchange(has_tail_, false) ? real_file_system().open(path_) : nullptr;
  if (file && file->size() > written_->size) {
    keep(file->read(written_->size, file->size() - written_->size));
    file_.truncate(written_->size);
  }
}

void FeedFile::add(std::string_view block) {
  if (const std::size_t at = in_moved_file_.find(block); at != std::string::npos) {
    in_moved_file_.erase(at, block.size());
  } else {
    unwritten_ += block;
  }
}

bool FeedFile::write(const std::optional<Bookmark>& reached) {
  const std::string bytes = std::exchange(unwritten_, {});
  // The tail may be the only copy, so it stays until the cluster shows that it has another. And
  // only the old bookmark leads to a moved file's tail.
  const bool awaits_tail = has_tail_ || (!marks_ && !in_moved_file_.empty());
  if (awaits_tail && (!reached || reached->last_tick == written_->feed.last_tick)) {
    return false;
  }
  if (written_ && !marks_) {
    replace_marks();
  }
  if (std::exchange(has_tail_, false)) {
    file_.truncate(written_->size);
  }
  const net::OutputFile::Status before = file_.status();
  try {
    file_.write(bytes);
    std::ranges::copy(std::exchange(unwritten_gaps_, {}), std::back_inserter(gaps_));
    if (written_ && reached) {
      std::string ending = (before.size == written_->size ? written_->ending : "") + bytes;
      ending.erase(0, ending.size() - std::min(ending.size(), kEndingBytes));
      const FileMark mark{*reached, before.inode, before.size + bytes.size(), {}, ending, boot_,
                          {},       gaps_};
      if (!bytes.empty()) {
        marks_->append(pack(kBookmarkFormat, mark));
      }
      written_ = mark;
      saved_ = false;
    }
  } catch (const Error&) {
    if (before.is_regular) {
      file_.truncate(before.size);  // A reader could not find the block after a torn one.
    }
    throw;
  }
  return true;
}

void FeedFile::save() {
  if (!std::exchange(saved_, true)) {
    replace_marks();
  }
}

void FeedFile::hand_over_gaps(const std::function<void(const Gap&)>& take) {
  // Those that it was opened with may be of a mark that was never synced.
  if (gaps_.empty() || (written_ && !marks_)) {
    return;
  }
  if (written_) {  // Or a loss of power could bring back the bookmark before.
    real_file_system().sync_folder(fs::absolute(path_).parent_path());
  }
  std::ranges::for_each(gaps_, take);
  gaps_.clear();
  if (written_) {
    replace_marks();
  }
}

// The mark is on the disk before the file has its last name, and that before the next file begins.
bool FeedFile::rotate(const fs::path& finished) {
  if (!marks_ || has_tail_ || fs::exists(finished)) {
    return false;
  }
  const fs::path folder = fs::absolute(path_).parent_path();
  written_ = {written_->feed, kFinished};
  replace_marks();
  real_file_system().sync_folder(folder);
  real_file_system().rename(path_, finished);
  file_ = net::OutputFile(path_, net::OutputFile::Mode::kAppend);
  lock();
  written_ = {written_->feed, file_.status().inode, file_.status().size};
  marks_.reset();
  replace_marks();
  return true;
}

// After a failure Linux may drop the bytes, or keep them in memory alone, and say nothing more.
void FeedFile::sync() {
  try {
    file_.sync();
  } catch (const Error&) {
    if (marks_) {
      written_ = synced_;
      marks_->truncate(pack(kBookmarkFormat, *synced_).size());
      file_.truncate(std::min(synced_->size, file_.status().size));
    }
    throw;
  }
}

// If a loss of power undoes the rename, the bookmark before is as good. The first has none before.
void FeedFile::replace_marks() {
  sync();
  const fs::path draft = bookmark_path(path_).string() + ".new";
  auto marks = real_file_system().create(draft);
  written_->gaps = gaps_;
  marks->append(pack(kBookmarkFormat, *written_));
  marks->sync();
  real_file_system().rename(draft, bookmark_path(path_));
  synced_ = written_;
  if (!std::exchange(marks_, std::move(marks))) {
    real_file_system().sync_folder(fs::absolute(path_).parent_path());
  }
}

}  // namespace wam::feed
