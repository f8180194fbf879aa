#include "feed/feed_file.h"

#include <utility>

#include "base/envelope.h"
#include "base/error.h"
#include "recording/file_system.h"

namespace wam::feed {
namespace {

namespace fs = std::filesystem;
using recording::real_file_system;

constexpr Format kBookmarkFormat{{'W', 'B', 'M'}, 2, Versions::kEditions};

}  // namespace

fs::path FeedFile::bookmark_path(const fs::path& path) { return path.string() + ".bookmark"; }

FeedFile::FeedFile(const fs::path& path, bool resume)
    : path_(path), file_(path, net::OutputFile::Mode::kAppend) {
  if (!file_.lock()) {
    throw Error("{}: another feed is writing to it", path.string());
  }
  const auto stored = resume ? real_file_system().open(bookmark_path(path)) : nullptr;
  if (!stored) {
    return;
  }
  written_ = unpack<FileMark>(kBookmarkFormat, stored->read(0, stored->size()));
  if (!written_) {
    throw Error("{}: is damaged; delete it to go on from the present",
                bookmark_path(path).string());
  }
  const net::OutputFile::Status status = file_.status();
  has_tail_ = status.inode == written_->inode && status.size > written_->size;
}

std::optional<Bookmark> FeedFile::bookmark() const {
  return written_ ? std::optional(written_->feed) : std::nullopt;
}

void FeedFile::write(const std::optional<Bookmark>& reached) {
  const std::string bytes = std::exchange(unwritten_, {});
  if (has_tail_) {
    // The tail may be the only copy, so it stays until the cluster shows that it has another.
    if (!reached || reached->last_tick == written_->feed.last_tick) {
      return;
    }
    file_.truncate(written_->size);
    has_tail_ = false;
  }
  const net::OutputFile::Status before = file_.status();
  try {
    file_.write(bytes);
  } catch (const Error&) {
    if (before.is_regular) {
      file_.truncate(before.size);  // A reader could not find the block after a torn one.
    }
    throw;
  }
  if (reached && before.is_regular) {
    const bool is_first = !written_ || written_->inode != before.inode;
    written_ = {*reached, before.inode, before.size + bytes.size()};
    saved_ = false;
    if (is_first) {
      save();
    }
  }
}

// If a loss of power undoes the rename, the bookmark before is as good.
void FeedFile::save() {
  if (std::exchange(saved_, true)) {
    return;
  }
  file_.sync();
  const fs::path draft = bookmark_path(path_).string() + ".new";
  const auto stored = real_file_system().create(draft);
  stored->append(pack(kBookmarkFormat, *written_));
  stored->sync();
  real_file_system().rename(draft, bookmark_path(path_));
}

}  // namespace wam::feed
