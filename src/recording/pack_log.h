// Where blocks stay: in packs, each filed under the span of its ticks. Thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "recording/pack.h"
#include "recording/span_index.h"

namespace wam::recording {

// 0.8 s, ten times the spread of link delays. Longer packs gain little (journal/recording-size.md).
constexpr TickNumber kPackTicks = 32;

// Unpacks a pack's blocks as they are asked for, forwards only. One thread may claim blocks while
// another takes them.
class PackReader {
 public:
  // Does none of the costly work.
  PackReader(std::vector<BlockId> ids, Bytes body, std::uint8_t edition)
      : ids_(std::move(ids)), body_(std::move(body)), edition_(edition) {}

  // The block's place, if it lies after all that have been claimed.
  [[nodiscard]] std::optional<std::size_t> claim(BlockId id);
  // Empty unless the place lies after all that have been taken, and all up to it is sound.
  [[nodiscard]] std::optional<Bytes> take(std::size_t place);

  [[nodiscard]] std::size_t usual_bytes() const;  // What a block takes of it.

 private:
  std::vector<BlockId> ids_;
  Bytes body_;
  std::uint8_t edition_;
  std::size_t claimed_ = 0;
  std::unique_ptr<Unpacker> unpacker_;
  std::size_t taken_ = 0;
};

class PackLog {
 public:
  PackLog(FileSystem& files, const Path& data_folder, const OnReadError& on_error = {});

  void append(Span span, PackWriter& pack);  // Synced on return. One call at a time.

  [[nodiscard]] SharedBytes read(BlockId id, Span span) const;
  // Without touching the disk, from the packs that read() has unpacked lately.
  [[nodiscard]] SharedBytes read_recent(BlockId id) const;
  // For a caller that takes blocks in their order: a sound pack that holds `id`, or null.
  [[nodiscard]] std::shared_ptr<PackReader> open(BlockId id, Span span) const;
  // Those of `ids` that are in a pack of this span whose checksum holds now.
  [[nodiscard]] std::set<BlockId> sound_among(const std::set<BlockId>& ids, Span span) const;

  [[nodiscard]] SpanFiles& files() { return files_; }
  void forget() const { index_.forget(); }

 private:
  using Key = std::vector<BlockId>;
  struct Stored {
    Key ids;
    StoredBody body;
  };
  struct Unpacked {
    std::map<BlockId, SharedBytes> blocks;
    std::size_t bytes = 0;
  };

  [[nodiscard]] static std::optional<Unpacked> unpack_all(const Stored& stored);
  template <class Wanted>
  [[nodiscard]] std::vector<Stored> packs_with(Span span, Wanted wanted) const;

  SpanFiles files_;
  SpanIndex<Key> index_;
  Bytes record_;  // Kept between appends only for its memory.
  mutable std::mutex mutex_;
  mutable std::deque<Unpacked> recent_;
};

}  // namespace wam::recording
