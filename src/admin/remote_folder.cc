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
// Of that size, in a long pass. Over a round trip of 60 ms, two allow about 130 MB a second.
constexpr std::size_t kReadsOnTheWay = 2;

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
  struct Coming {
    std::uint64_t offset = 0;
    std::uint64_t end = 0;
    Reply reply;
  };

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
    while (!coming_.empty() && offset >= coming_.front().end) {
      coming_.pop_front();
    }
    if (!coming_.empty() && offset >= coming_.front().offset) {
      Coming next = std::move(coming_.front());
      coming_.pop_front();
      request_.offset = offset;
      ask_ahead(coming_.empty() ? next.end : coming_.back().end);
      await(std::move(next.reply));
      return;
    }
    coming_.clear();
    const bool goes_on = offset > request_.offset;
    request_.ahead = goes_on ? std::clamp(4 * request_.ahead, kLeastAhead, kMostAhead) : 0;
    request_.offset = offset;
    request_.size = static_cast<std::uint32_t>(
        std::min<std::size_t>(size, cluster::kMostReadBytes - kMostAhead));
    await(folder_.read(request_));
    // Labels come in small pieces.
    if (!pieces_.empty() && pieces_.back().bytes.size() == kMostAhead) {
      ask_ahead(pieces_.back().offset + kMostAhead);
    }
  }

  // The node then reads and sends while the caller decodes.
  void ask_ahead(std::uint64_t offset) const {
    while (coming_.size() < kReadsOnTheWay && offset < size_) {
      const auto size =
          static_cast<std::uint32_t>(std::min<std::uint64_t>(kMostAhead, size_ - offset));
      coming_.push_back(
          {offset, offset + size, folder_.read({request_.handle, request_.path, offset, size})});
      offset += size;
    }
  }

  void await(Reply reply) const {
    auto contents = folder_.await<FileContents>(request_.path, std::move(reply));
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
  mutable std::deque<Coming> coming_;  // What follows those.
};

template <class Wanted>
Wanted RemoteFolder::await(const std::string& path, Reply reply) {
  cluster::HistoryReply answer = reply.get();
  if (auto* const wanted = std::get_if<Wanted>(&answer)) {
    return std::move(*wanted);
  }
  const auto* const failure = std::get_if<cluster::HistoryFailure>(&answer);
  throw Error("{}{} {}", name_.string(), path.empty() ? "" : '/' + path + ':',
              failure != nullptr ? failure->reason : "the reply is to another request");
}

RemoteFolder::Reply RemoteFolder::read(cluster::ReadFile request) {
  {
    const std::scoped_lock held(mutex_);
    request.closed = std::exchange(closed_, {});
  }
  return ask_(request);
}

std::unique_ptr<recording::ReadableFile> RemoteFolder::open(const std::string& path) {
  std::unique_lock held(mutex_);
  const cluster::ReadFile opening{.handle = ++handles_, .path = path, .size = kFirstBytes};
  held.unlock();
  auto contents = await<FileContents>(path, read(opening));
  return contents.exists ? std::make_unique<File>(*this, opening, std::move(contents)) : nullptr;
}

std::vector<recording::FolderEntry> RemoteFolder::list(const std::string& path) {
  return await<std::vector<recording::FolderEntry>>(path, ask_(cluster::ListFolder{path}));
}

void RemoteFolder::note_backup(WallTime until) {
  static_cast<void>(await<cluster::Noted>("", ask_(cluster::NoteBackup{until})));
}

}  // namespace wam::admin
