#include "recording/checkpoint_store.h"

#include <deque>
#include <utility>

#include "recording/compression.h"
#include "recording/whole_file.h"

namespace wam::recording {
namespace {

constexpr std::size_t kMaxCheckpointBytes = std::size_t{1} << 31;

// The encoding of a checkpoint, in which the states stay where they are. A copy of them all would
// be a tenth of a node's memory.
class Pieces {
 public:
  explicit Pieces(const Checkpoint& checkpoint) {
    boost::pfr::for_each_field(checkpoint, [this](const auto& field) { this->put(field); });
  }

  [[nodiscard]] std::span<const ByteView> views() const { return views_; }

 private:
  template <class Small>
  void put(const Small& value) {
    views_.emplace_back(encoded_.emplace_back(serial::encode(value)));
  }
  void put(const Bytes& state) {
    put(state.size());
    views_.emplace_back(state);
  }
  void put(const std::vector<SharedBytes>& states) {
    put(states.size());
    for (const SharedBytes& state : states) {
      put(*state);
    }
  }

  std::deque<Bytes> encoded_;
  std::vector<ByteView> views_;
};

}  // namespace

CheckpointStore::CheckpointStore(FileSystem& files, const Path& data_folder, OnReadError on_error)
    : files_(files), folder_(data_folder / kCheckpointsFolder), on_error_(std::move(on_error)) {
  for (const FolderEntry& entry : files_.list(folder_)) {
    if (const auto name = FileName::parse(entry.name)) {
      sizes_[name->tick] = entry.size;
      bytes_ += entry.size;
    } else if (entry.name.ends_with(kUnfinishedSuffix)) {
      unfinished_.push_back(folder_ / entry.name);
    }
  }
}

void CheckpointStore::save(const Checkpoint& checkpoint) {
  Bytes file(kEnvelopeHeaderSize);
  compress_onto(file, Pieces(checkpoint).views(), Redundancy::kRepeatedStretches);
  file = close_envelope(kCheckpointFormat, std::move(file));
  const std::scoped_lock saving(saving_);
  replace_file(files_, path(checkpoint.tick.number), file, Readers::kGroup);
  const std::uint64_t size = file.size();
  const std::scoped_lock held(mutex_);
  bytes_ += size - std::exchange(sizes_[checkpoint.tick.number], size);
}

void CheckpointStore::remove(TickNumber tick) {
  const std::scoped_lock saving(saving_);
  files_.remove(path(tick));
  const std::scoped_lock held(mutex_);
  bytes_ -= sizes_[tick];
  sizes_.erase(tick);
}

void CheckpointStore::move(TickNumber tick, const Path& folder) {
  if (files_.open(path(tick))) {
    files_.make_folder(folder);
    files_.rename(path(tick), folder / path(tick).filename());
    files_.sync_folder(folder_);
  }
  remove(tick);
}

void CheckpointStore::remove_unfinished() {
  const std::scoped_lock saving(saving_);
  for (const Path& leftover : std::exchange(unfinished_, {})) {
    files_.remove(leftover);
  }
}

std::vector<TickNumber> CheckpointStore::ticks(TickNumber first, TickNumber last) const {
  const std::scoped_lock held(mutex_);
  std::vector<TickNumber> found;
  for (auto next = sizes_.lower_bound(first); next != sizes_.end() && next->first <= last; ++next) {
    found.push_back(next->first);
  }
  return found;
}

std::optional<Checkpoint> CheckpointStore::read(TickNumber tick) const {
  std::optional<Error> failure;
  const auto payload = read_file(files_, path(tick), kCheckpointFormat,
                                 [&](const Error& error) { failure.emplace(error); });
  std::unique_lock held(mutex_);
  unreadable_.erase(tick);
  if (failure) {
    unreadable_.insert(tick);
    held.unlock();
    pass_on(*failure, on_error_);
    return std::nullopt;
  }
  held.unlock();
  const auto bytes = payload ? expand(payload->bytes, kMaxCheckpointBytes) : std::nullopt;
  auto checkpoint = bytes ? serial::decode<Checkpoint>(*bytes, payload->edition) : std::nullopt;
  return checkpoint && checkpoint->tick.number == tick ? std::move(checkpoint) : std::nullopt;
}

bool CheckpointStore::is_unreadable(TickNumber tick) const {
  const std::scoped_lock held(mutex_);
  return unreadable_.contains(tick);
}

std::uint64_t CheckpointStore::bytes() const {
  const std::scoped_lock held(mutex_);
  return bytes_;
}

std::uint64_t CheckpointStore::bytes_of(TickNumber tick) const {
  const std::scoped_lock held(mutex_);
  const auto found = sizes_.find(tick);
  return found == sizes_.end() ? 0 : found->second;
}

}  // namespace wam::recording
