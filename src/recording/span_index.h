// Finds records in SpanFiles. A file's labels are read when it is first asked for, and only a few
// files are remembered, so memory and the time to open do not grow with the length of history.
// Thread-safe, and never makes an append wait.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "recording/span_files.h"

namespace wam::recording {

// A body that can be read later, even if its file has been removed by then.
struct StoredBody {
  std::shared_ptr<const ReadableFile> file;
  FileName name;
  const OnReadError* on_error = nullptr;
  Extent extent;

  [[nodiscard]] std::optional<Bytes> read() const { return read_body(*file, extent, *on_error); }
};

template <class Key>
class SpanIndex {
 public:
  SpanIndex(const SpanFiles& files, Format format) : files_(files), format_(format) {}

  // Calls visit(const Key&, const StoredBody&) for each record of the span, by rising epoch and
  // then in the order of writing. `visit` must not use this index.
  template <class Visit>
  void each(Span span, Visit visit) const {
    for (const auto& [name, size] : files_.in(span)) {
      const std::shared_ptr<Indexed> indexed = remembered(name);
      const std::scoped_lock held(indexed->mutex);
      catch_up(*indexed, size);
      StoredBody body{indexed->file, name, &files_.on_read_error()};
      for (const Record<Key>& record : indexed->records) {
        body.extent = record.body;
        visit(record.key, body);
      }
    }
  }

  // For a test that holds for the keys of history up to some point, and not after: at most two
  // spans, rising, in one of which that point is.
  template <class Test>
  [[nodiscard]] std::vector<Span> spans_around(Test holds) const {
    std::vector<Span> spans = files_.spans();
    std::size_t low = 0;
    for (std::size_t high = spans.size(); low < high;) {
      const std::size_t middle = (low + high) / 2;
      if (const std::optional<Key> key = sample(spans[middle]); !key) {
        spans.erase(spans.begin() + static_cast<std::ptrdiff_t>(middle));
        --high;
      } else if (holds(*key)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return {spans.data() + (low == 0 ? 0 : low - 1),
            spans.data() + std::min(low + 1, spans.size())};
  }

  // The next use reads the labels from the disk again, and so notices damage to them.
  void forget() const {
    const std::scoped_lock held(mutex_);
    recent_.clear();
  }

 private:
  // The present, repair, scrub and a peer's requests each work on a span or two of a few files.
  static constexpr std::size_t kRememberedFiles = 12;

  struct Indexed {
    FileName name;
    std::mutex mutex;
    std::shared_ptr<const ReadableFile> file;
    std::uint64_t read_to = 0;
    std::vector<Record<Key>> records;
  };

  std::shared_ptr<Indexed> remembered(const FileName& name) const {
    const std::scoped_lock held(mutex_);
    const auto found = std::ranges::find(recent_, name, [](const auto& one) { return one->name; });
    if (found != recent_.end()) {
      std::rotate(found, found + 1, recent_.end());
      return recent_.back();
    }
    if (recent_.size() == kRememberedFiles) {
      recent_.erase(recent_.begin());
    }
    recent_.push_back(std::make_shared<Indexed>());
    recent_.back()->name = name;
    return recent_.back();
  }

  void catch_up(Indexed& indexed, std::uint64_t size) const {
    if (!indexed.file) {
      indexed.file = files_.open(indexed.name);
    }
    if (indexed.file && indexed.read_to < size) {
      // What a failed read hid is sought again each time.
      const std::uint64_t from = std::exchange(indexed.read_to, 0);
      if (from == 0) {
        indexed.records.clear();
      }
      LabelReader labels(*indexed.file, files_.path(indexed.name), format_, from, size,
                         files_.on_read_error());
      while (auto record = labels.next<Key>()) {
        indexed.records.push_back(std::move(*record));
      }
      indexed.read_to = labels.failed() ? 0 : size;
    }
  }

  // Some key of the span's highest epoch, for the price of one small read.
  std::optional<Key> sample(Span span) const {
    const auto names = files_.in(span);
    for (const auto& [name, size] : std::views::reverse(names)) {
      if (const auto file = files_.open(name)) {
        LabelReader labels(*file, files_.path(name), format_, 0, size, files_.on_read_error());
        if (auto record = labels.next<Key>()) {
          return std::move(record->key);
        }
      }
    }
    return std::nullopt;
  }

  const SpanFiles& files_;
  Format format_;
  mutable std::mutex mutex_;
  mutable std::vector<std::shared_ptr<Indexed>> recent_;  // The one used last is last.
};

}  // namespace wam::recording
