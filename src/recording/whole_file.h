// Small files that are replaced all at once: those that hold one envelope, and text.
#pragma once

#include <optional>
#include <string_view>

#include "base/envelope.h"
#include "recording/file_system.h"
#include "recording/read_error.h"

namespace wam::recording {

// A crash can leave a file whose name ends so. It may be removed.
constexpr std::string_view kUnfinishedSuffix = ".new";

// Synced on return. After a crash the file is the old one or the new one. It never has wider
// permissions than are asked for. Throws Error.
void replace_file(FileSystem& files, const Path& path, ByteView contents, Readers readers);
void replace_file(FileSystem& files, const Path& path, Format format, ByteView payload);
// On the machine's own disk. It makes the folder if need be, and waits for other writers there.
void replace_file(const Path& path, std::string_view text, Readers readers = Readers::kAnyone);

struct Payload {
  Bytes bytes;
  std::uint8_t edition = 0;
};

// Empty if the file is absent or damaged. Throws Error if it is of a later version of the format.
[[nodiscard]] std::optional<Payload> read_file(FileSystem& files, const Path& path, Format format,
                                               const OnReadError& on_error = {});

template <class T>
[[nodiscard]] std::optional<T> read_value(FileSystem& files, const Path& path, Format format,
                                          const OnReadError& on_error = {}) {
  const auto payload = read_file(files, path, format, on_error);
  return payload ? serial::decode<T>(payload->bytes, payload->edition) : std::nullopt;
}

}  // namespace wam::recording
