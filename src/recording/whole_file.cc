#include "recording/whole_file.h"

#include "base/error.h"
#include "base/folder_lock.h"
#include "recording/record_file.h"

namespace wam::recording {
namespace {

// A large file then needs few fresh pages, and never has much queued ahead of the live syncs.
constexpr std::size_t kSliceBytes = 4 << 20;

}  // namespace

void replace_file(FileSystem& files, const Path& path, ByteView contents, Readers readers) {
  const Path unfinished = Path(path).concat(kUnfinishedSuffix);
  Appender appender(files, unfinished, readers);
  for (; contents.size() > kSliceBytes; contents = contents.subspan(kSliceBytes)) {
    appender.append(contents.first(kSliceBytes), Sync::kForGood);
  }
  appender.append(contents, Sync::kNow);
  files.rename(unfinished, path);
  files.sync_folder(path.parent_path());
}

void replace_file(FileSystem& files, const Path& path, Format format, ByteView payload) {
  replace_file(files, path, wrap(format, payload), Readers::kGroup);
}

void replace_file(const Path& path, std::string_view text, Readers readers) {
  const Path whole = std::filesystem::absolute(path);
  real_file_system().make_folder(whole.parent_path());
  const FolderLock lock(whole.parent_path());
  replace_file(real_file_system(), whole, Bytes(text.begin(), text.end()), readers);
}

std::optional<Payload> read_file(FileSystem& files, const Path& path, Format format,
                                 const OnReadError& on_error) {
  const auto read_all = [&] {
    const auto file = files.open(path);
    return file ? file->read(0, file->size()) : Bytes{};
  };
  const Bytes bytes = try_read(on_error, read_all).value_or(Bytes{});
  if (bytes.empty()) {
    return std::nullopt;
  }
  const auto unwrapped = unwrap(format, bytes);
  if (const auto* payload = std::get_if<ByteView>(&unwrapped)) {
    return Payload{{payload->begin(), payload->end()}, edition_in(format, bytes)};
  }
  if (std::get<Unwrapping>(unwrapped) == Unwrapping::kOtherVersion) {
    throw Error("{}: written in format version {}, and this program reads version {}",
                path.string(), read_envelope_header(bytes).format.version, format.version);
  }
  return std::nullopt;
}

}  // namespace wam::recording
