// A file of records. A record is a label, which is an envelope with the record's key and the size
// and checksum of its body, and then the body. So a file can be indexed without reading the bodies,
// and a reader that meets damage finds the next label by its tag.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/envelope.h"
#include "recording/file_system.h"
#include "recording/read_error.h"

namespace wam::recording {

// Where a record's body is in its file.
struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  Digest digest = 0;
  std::uint8_t edition = serial::kNewestEdition;  // Of the values in its record.
};

template <class Key>
struct Record {
  Key key;
  Extent body;
};

// Returns where the body is in `records`.
Extent add_record(Bytes& records, Format format, ByteView key, ByteView body);

// Empty if it is damaged.
[[nodiscard]] std::optional<Bytes> read_body(const ReadableFile& file, const Extent& body,
                                             const OnReadError& on_error = {});

// Reads the sound labels between two offsets, in order. Safe on any bytes. Throws Error on a label
// of a later version of the format.
class LabelReader {
 public:
  LabelReader(const ReadableFile& file, Path path, Format format, std::uint64_t from,
              std::uint64_t to, OnReadError on_error = {});

  template <class Key>
  [[nodiscard]] std::optional<Record<Key>> next() {
    while (const auto label = next_label()) {
      if (auto key = serial::decode<Key>(label->key, label->body.edition)) {
        return Record<Key>{std::move(*key), label->body};
      }
    }
    return std::nullopt;
  }

  // It has passed over bytes that it could not read.
  [[nodiscard]] bool failed() const { return failed_; }

 private:
  [[nodiscard]] std::optional<Record<ByteView>> next_label();
  [[nodiscard]] std::optional<Record<ByteView>> label_here();
  [[nodiscard]] ByteView look_ahead(std::size_t size);  // At least `size` bytes, or all there are.

  const ReadableFile& file_;
  Path path_;
  Format format_;
  std::uint64_t offset_;
  std::uint64_t end_;
  OnReadError on_error_;
  bool failed_ = false;
  Bytes window_;
  std::uint64_t window_offset_ = 0;
};

enum class Sync : std::uint8_t {
  kLater,
  kNow,
  kForGood,  // Now, and it will not be read soon.
};

// Writes a new file. After a failure it must not be used again: the kernel may have dropped pages,
// and would report the next sync as a success. Not thread-safe.
class Appender {
 public:
  Appender(FileSystem& files, Path path, Readers readers = Readers::kGroup);
  Appender(FileSystem& files, Path path, const Path& spare);  // Renames and overwrites `spare`.

  // If it throws, it tries to leave nothing of `records` behind.
  void append(ByteView records, Sync when);
  void sync();  // Fails if the file has been deleted, since nothing in it would last.
  [[nodiscard]] std::uint64_t size() const { return size_; }

 private:
  FileSystem& files_;
  Path path_;
  std::unique_ptr<WritableFile> file_;
  std::uint64_t size_ = 0;
  bool name_synced_ = false;
};

}  // namespace wam::recording
