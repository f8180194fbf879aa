#include "recording/memory_file_system.h"

#include <algorithm>

#include "base/error.h"

namespace wam::recording {
namespace {

void zero(Bytes& bytes, std::size_t from, std::size_t to) {
  std::fill(bytes.data() + std::min(from, bytes.size()), bytes.data() + std::min(to, bytes.size()),
            0);
}

}  // namespace

// As if only so many bytes had been appended.
Bytes MemoryFileSystem::Content::read(std::size_t appended, std::size_t from,
                                      std::size_t size) const {
  Bytes found;
  for (const ByteView all : {ByteView(bytes).first(appended), ByteView(old)}) {
    const ByteView rest = all.subspan(std::min(from + found.size(), all.size()));
    const ByteView part = rest.first(std::min(size - found.size(), rest.size()));
    found.insert(found.end(), part.begin(), part.end());
  }
  return found;
}

class MemoryFileSystem::Handle final : public ReadableFile, public WritableFile {
 public:
  Handle(MemoryFileSystem& disk, std::shared_ptr<Content> content, Path path)
      : disk_(disk), content_(std::move(content)), path_(std::move(path)) {}

  std::uint64_t size() const override {
    const std::scoped_lock held(disk_.mutex_);
    return content_->size();
  }

  Bytes read(std::uint64_t offset, std::size_t size) const override {
    const std::scoped_lock held(disk_.mutex_);
    auto& failing = disk_.failing_reads_;
    if (failing.count > 0 && offset < failing.to && offset + size > failing.from &&
        path_.native().find(failing.in_path) != std::string::npos) {
      --failing.count;
      throw Error("{}: cannot read: Input/output error", path_.string());
    }
    return content_->read(content_->bytes.size(), offset, size);
  }

  void append(ByteView bytes) override {
    const std::scoped_lock held(disk_.mutex_);
    disk_.count_change(path_);
    const std::uint64_t room = disk_.capacity_ - std::min(disk_.capacity_, disk_.used());
    const std::uint64_t over_old = content_->size() - content_->bytes.size();
    const ByteView fitting = bytes.first(std::min(room + over_old, bytes.size()));
    content_->bytes.insert(content_->bytes.end(), fitting.begin(), fitting.end());
    if (fitting.size() < bytes.size()) {
      throw DiskFull("{}: cannot write: No space left on device", path_.string());
    }
  }

  void truncate(std::uint64_t size) override {
    const std::scoped_lock held(disk_.mutex_);
    disk_.count_change(path_);
    content_->bytes.resize(std::min(size, content_->bytes.size()));
    content_->old.clear();
    content_->synced = std::min(size, content_->synced);
  }

  void sync() override {
    const std::scoped_lock held(disk_.mutex_);
    disk_.sync(*content_, path_);
  }

 private:
  MemoryFileSystem& disk_;
  std::shared_ptr<Content> content_;
  Path path_;
};

class MemoryFileSystem::Lock final : public FileLock {
 public:
  Lock(MemoryFileSystem& disk, Path path) : disk_(disk), path_(std::move(path)) {}
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
  ~Lock() override {
    const std::scoped_lock held(disk_.mutex_);
    disk_.locked_.erase(path_);
  }

 private:
  MemoryFileSystem& disk_;
  Path path_;
};

void MemoryFileSystem::lose_power() {
  const std::scoped_lock held(mutex_);
  Names kept;
  for (const auto& [path, content] : synced_names_) {
    if (names_.contains(path) || random_() % 2 == 0) {
      kept[path] = content;
    }
  }
  for (const auto& [path, content] : names_) {
    if (random_() % 2 == 0) {
      kept[path] = content;
    }
  }
  for (const auto& [path, content] : kept) {
    tear(*content);
  }
  names_ = synced_names_ = kept;
  changes_left_ = -1;
}

void MemoryFileSystem::tear(Content& content) {
  for (const auto& [from, to] : std::exchange(content.dropped, {})) {
    zero(content.bytes, from, to);
  }
  const std::size_t unsynced = content.bytes.size() - content.synced;
  const auto somewhere = [&] { return content.synced + random_() % (unsynced + 1); };
  content.bytes.resize(random_() % 2 == 0 ? content.synced : somewhere());
  if (random_() % 2 == 0) {
    const std::size_t from = somewhere();
    zero(content.bytes, from, std::max(from, somewhere()));
  }
  content.synced = content.bytes.size();
}

bool MemoryFileSystem::flip_bit(std::string_view in_path) {
  const std::scoped_lock held(mutex_);
  std::vector<Bytes*> candidates;
  for (const auto& [path, content] : names_) {
    if (!content->bytes.empty() && path.native().find(in_path) != std::string::npos) {
      candidates.push_back(&content->bytes);
    }
  }
  if (candidates.empty()) {
    return false;
  }
  Bytes& bytes = *candidates[random_() % candidates.size()];
  const std::uint64_t bit = random_() % (bytes.size() * 8);
  bytes[bit / 8] ^= 1U << (bit % 8);
  return true;
}

void MemoryFileSystem::flip_bit(const Path& path, std::uint64_t bit) {
  const std::scoped_lock held(mutex_);
  existing(path)->bytes.at(bit / 8) ^= 1U << (bit % 8);
}

void MemoryFileSystem::set_capacity(std::uint64_t bytes) {
  const std::scoped_lock held(mutex_);
  capacity_ = bytes;
}

std::uint64_t MemoryFileSystem::used_bytes() const {
  const std::scoped_lock held(mutex_);
  return used();
}

void MemoryFileSystem::fail_syncs(int count) {
  const std::scoped_lock held(mutex_);
  failing_syncs_ = count;
}

void MemoryFileSystem::fail_reads(std::string in_path, std::uint64_t count, std::uint64_t from,
                                  std::uint64_t to) {
  const std::scoped_lock held(mutex_);
  failing_reads_ = {std::move(in_path), count, from, to};
}

std::uint64_t MemoryFileSystem::sync_count() const {
  const std::scoped_lock held(mutex_);
  return sync_count_;
}

void MemoryFileSystem::fail_after(int count) {
  const std::scoped_lock held(mutex_);
  changes_left_ = count;
}

MemoryFileSystem::Snapshot MemoryFileSystem::snapshot() const {
  const std::scoped_lock held(mutex_);
  Snapshot files;
  for (const auto& [path, content] : names_) {
    files[path] = content->read(content->bytes.size(), 0, content->size());
  }
  return files;
}

MemoryFileSystem::Snapshot MemoryFileSystem::synced_snapshot() const {
  const std::scoped_lock held(mutex_);
  Snapshot files;
  for (const auto& [path, content] : synced_names_) {
    Bytes& bytes = files[path] = content->read(content->synced, 0, content->size());
    for (const auto& [from, to] : content->dropped) {
      zero(bytes, from, to);
    }
  }
  return files;
}

void MemoryFileSystem::restore(const Snapshot& snapshot) {
  const std::scoped_lock held(mutex_);
  names_.clear();
  for (const auto& [path, bytes] : snapshot) {
    names_[path] = std::make_shared<Content>(Content{bytes, bytes.size()});
  }
  synced_names_ = names_;
}

std::unique_ptr<ReadableFile> MemoryFileSystem::open(const Path& path) {
  const std::scoped_lock held(mutex_);
  const auto found = names_.find(path);
  return found == names_.end() ? nullptr : std::make_unique<Handle>(*this, found->second, path);
}

std::unique_ptr<WritableFile> MemoryFileSystem::create(const Path& path, Readers /*readers*/) {
  const std::scoped_lock held(mutex_);
  count_change(path);
  return std::make_unique<Handle>(*this, names_[path] = std::make_shared<Content>(), path);
}

std::unique_ptr<WritableFile> MemoryFileSystem::overwrite(const Path& path) {
  const std::scoped_lock held(mutex_);
  count_change(path);
  const std::shared_ptr<Content> content = existing(path);
  *content = {.old = content->read(content->bytes.size(), 0, content->size())};
  return std::make_unique<Handle>(*this, content, path);
}

void MemoryFileSystem::sync_file(const Path& path) {
  const std::scoped_lock held(mutex_);
  sync(*existing(path), path);
}

void MemoryFileSystem::rename(const Path& from, const Path& to) {
  const std::scoped_lock held(mutex_);
  count_change(from);
  auto content = existing(from);
  names_.erase(from);
  names_[to] = std::move(content);
}

void MemoryFileSystem::remove(const Path& path) {
  const std::scoped_lock held(mutex_);
  count_change(path);
  names_.erase(path);
}

void MemoryFileSystem::make_folder(const Path& /*folder*/) {}

std::vector<FolderEntry> MemoryFileSystem::list(const Path& folder) {
  const std::scoped_lock held(mutex_);
  std::vector<FolderEntry> entries;
  for (const auto& [path, content] : names_) {
    if (path.parent_path() == folder) {
      entries.push_back({path.filename().string(), content->size()});
    }
  }
  return entries;
}

void MemoryFileSystem::sync_folder(const Path& folder) {
  const std::scoped_lock held(mutex_);
  count_change(folder);
  const auto inside = [&](const auto& entry) { return entry.first.parent_path() == folder; };
  std::erase_if(synced_names_, inside);
  std::ranges::copy_if(names_, std::inserter(synced_names_, synced_names_.end()), inside);
}

Space MemoryFileSystem::space(const Path& /*folder*/) {
  const std::scoped_lock held(mutex_);
  return {capacity_, capacity_ - std::min(capacity_, used())};
}

std::unique_ptr<FileLock> MemoryFileSystem::lock(const Path& path) {
  const std::scoped_lock held(mutex_);
  return locked_.insert(path).second ? std::make_unique<Lock>(*this, path) : nullptr;
}

void MemoryFileSystem::count_change(const Path& path) {
  if (changes_left_ == 0) {
    throw Error("{}: cannot write: Input/output error", path.string());
  }
  if (changes_left_ > 0) {
    --changes_left_;
  }
}

void MemoryFileSystem::sync(Content& content, const Path& path) {
  count_change(path);
  ++sync_count_;
  const std::size_t before = std::exchange(content.synced, content.bytes.size());
  if (failing_syncs_ > 0) {
    --failing_syncs_;
    content.dropped.emplace_back(before, content.synced);
    throw Error("{}: cannot sync: Input/output error", path.string());
  }
}

std::uint64_t MemoryFileSystem::used() const {
  std::uint64_t total = 0;
  for (const auto& [path, content] : names_) {
    total += content->size();
  }
  return total;
}

std::shared_ptr<MemoryFileSystem::Content> MemoryFileSystem::existing(const Path& path) const {
  const auto found = names_.find(path);
  if (found == names_.end()) {
    throw Error("{}: cannot open: No such file or directory", path.string());
  }
  return found->second;
}

}  // namespace wam::recording
