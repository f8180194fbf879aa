#include "admin/remote_folder.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace wam::admin {
namespace {

using cluster::FileContents;
using cluster::FilePiece;

// What an opening brings: most small files whole, or the first label of a file of records.
constexpr std::uint32_t kFirstBytes = 4096;
constexpr std::uint32_t kLeastAhead = 64 << 10;
constexpr std::uint32_t kMostAhead = 4 << 20;

}  // namespace

class RemoteFolder::File final : public recording::ReadableFile {
 public:
  File(RemoteFolder& folder, cluster::ReadFile opening, FileContents contents)
      : folder_(folder), request_(std::move(opening)) {
    keep(std::move(contents));
  }

  ~File() override {
    const std::scoped_lock held(folder_.mutex_);
    folder_.closed_.push_back(request_.handle);
  }

  File(const File&) = delete;
  File& operator=(const File&) = delete;

  std::uint64_t size() const override {
    const std::scoped_lock held(mutex_);
    return size_;
  }

  Bytes read(std::uint64_t offset, std::size_t size) const override {
    const std::scoped_lock held(mutex_);
    Bytes bytes;
    take(offset, size, bytes);
    // A label must be asked for from its start, for the node to tell that it is one.
    if (bytes.size() < size && size <= kFirstBytes) {
      bytes.clear();
    }
    for (std::size_t before = size; bytes.size() < size && bytes.size() != before;) {
      before = bytes.size();
      fetch(offset + before, size - before);
      take(offset + before, size, bytes);
    }
    return bytes;
  }

 private:
  // Adds to `bytes` what is here from `offset` on, until they number `size`. A reader seldom goes
  // back, so the pieces before are dropped.
  void take(std::uint64_t offset, std::size_t size, Bytes& bytes) const {
    while (bytes.size() < size) {
      while (pieces_.size() > 1 && pieces_[1].offset <= offset) {
        pieces_.pop_front();
      }
      if (pieces_.empty() || offset < pieces_.front().offset ||
          offset - pieces_.front().offset >= pieces_.front().bytes.size()) {
        return;
      }
      const ByteView rest =
          ByteView(pieces_.front().bytes).subspan(offset - pieces_.front().offset);
      const ByteView part = rest.first(std::min(rest.size(), size - bytes.size()));
      bytes.insert(bytes.end(), part.begin(), part.end());
      offset += part.size();
    }
  }

  void fetch(std::uint64_t offset, std::size_t size) const {
    const bool goes_on = offset > request_.offset;
    request_.ahead = goes_on ? std::clamp(4 * request_.ahead, kLeastAhead, kMostAhead) : 0;
    request_.offset = offset;
    request_.size = static_cast<std::uint32_t>(
        std::min<std::size_t>(size, cluster::kMostReadBytes - kMostAhead));
    FileContents contents = folder_.read(request_);
    // The node has had to open it again, and it has been deleted meanwhile. So has its data.
    keep(contents.exists ? std::move(contents) : FileContents{.size = size_});
  }

  void keep(FileContents contents) const {
    size_ = contents.size;
    pieces_.clear();
    std::ranges::move(contents.pieces, std::back_inserter(pieces_));
  }

  RemoteFolder& folder_;
  mutable std::mutex mutex_;
  mutable cluster::ReadFile request_;  // The last.
  mutable std::uint64_t size_ = 0;
  mutable std::deque<FilePiece> pieces_;
};

template <class Reply>
Reply RemoteFolder::ask(const std::string& path, const cluster::HistoryRequest& request) {
  cluster::HistoryReply reply = ask_(request);
  if (auto* const wanted = std::get_if<Reply>(&reply)) {
    return std::move(*wanted);
  }
  const auto* const failure = std::get_if<cluster::HistoryFailure>(&reply);
  throw Error("{}{} {}", name_.string(), path.empty() ? "" : '/' + path + ':',
              failure != nullptr ? failure->reason : "the reply is to another request");
}

FileContents RemoteFolder::read(cluster::ReadFile request) {
  {
    const std::scoped_lock held(mutex_);
    request.closed = std::exchange(closed_, {});
  }
  return ask<FileContents>(request.path, request);
}

std::unique_ptr<recording::ReadableFile> RemoteFolder::open(const std::string& path) {
  std::unique_lock held(mutex_);
  const cluster::ReadFile opening{.handle = ++handles_, .path = path, .size = kFirstBytes};
  held.unlock();
  FileContents contents = read(opening);
  return contents.exists ? std::make_unique<File>(*this, opening, std::move(contents)) : nullptr;
}

std::vector<recording::FolderEntry> RemoteFolder::list(const std::string& path) {
  return ask<std::vector<recording::FolderEntry>>(path, cluster::ListFolder{path});
}

void RemoteFolder::note_backup(WallTime until) {
  static_cast<void>(ask<cluster::Noted>("", cluster::NoteBackup{until}));
}

}  // namespace wam::admin
