#include "node/served_folder.h"

#include <algorithm>
#include <array>

#include "base/contains.h"
#include "base/overloaded.h"
#include "recording/history/backup_note.h"
#include "recording/kept_settings.h"
#include "recording/layout.h"
#include "recording/record_file.h"

namespace wam::node {
namespace {

using cluster::FilePiece;
using recording::ReadableFile;

constexpr std::size_t kLongestName = 64;

bool is_subfolder(std::string_view name) {
  return !name.empty() && name.size() <= kLongestName &&
         std::ranges::all_of(name, [](char letter) { return letter >= 'a' && letter <= 'z'; });
}

// Keys may lie in the same folder, so it goes by what the recording's files are called.
bool is_of_the_recording(std::string_view path) {
  using namespace recording;
  constexpr std::array<std::string_view, 6> kLoose{kSettingsFile,        kFloorsFile,
                                                   kKeptSettingsFile,    kArchiveFile,
                                                   kArchivedEarlierFile, kArchivedReportsFile};
  const std::size_t slash = path.find('/');
  return slash == std::string_view::npos
             ? contains(kLoose, path)
             : is_subfolder(path.substr(0, slash)) && FileName::parse(path.substr(slash + 1));
}

// Keeps what is read through it, and throws once that is enough.
class Tap final : public ReadableFile {
 public:
  Tap(const ReadableFile& file, std::size_t bytes, std::vector<FilePiece>& pieces)
      : file_(file), left_(bytes), pieces_(pieces) {}

  std::uint64_t size() const override { return file_.size(); }

  Bytes read(std::uint64_t offset, std::size_t size) const override {
    if (size > left_) {
      throw Error("enough");
    }
    left_ -= size;
    return pieces_.emplace_back(FilePiece{offset, file_.read(offset, size)}).bytes;
  }

 private:
  const ReadableFile& file_;
  mutable std::size_t left_;
  std::vector<FilePiece>& pieces_;
};

// Adds the very reads that the reader will make, if a record begins at the first piece.
bool add_labels(const ReadableFile& file, std::size_t bytes, cluster::FileContents& contents) {
  struct NoKey {};
  const FilePiece& first = contents.pieces.front();
  if (first.bytes.size() < kEnvelopeOverhead) {
    return false;
  }
  const Format format = read_envelope_header(first.bytes).format;
  if (!std::holds_alternative<ByteView>(unwrap(format, first.bytes))) {
    return false;
  }
  const Tap tap(file, bytes, contents.pieces);
  recording::LabelReader labels(tap, {}, format, first.offset, contents.size);
  try {
    while (labels.next<NoKey>()) {
    }
  } catch (const Error&) {
    // Whatever else has failed, the reader meets it when it asks for those bytes.
  }
  return true;
}

}  // namespace

cluster::HistoryReply ServedFolder::answer(const cluster::HistoryRequest& request) try {
  using Reply = cluster::HistoryReply;
  return std::visit(
      Overloaded{[&](const cluster::ListFolder& one) { return Reply(list(one.path)); },
                 [&](const cluster::ReadFile& one) { return Reply(read(one)); },
                 [&](const cluster::NoteBackup& note) {
                   recording::write_backup_note(files_, folder_, note.until);
                   return Reply(cluster::Noted{});
                 }},
      request);
} catch (const Error& error) {
  return cluster::HistoryFailure{error.what()};
}

std::vector<recording::FolderEntry> ServedFolder::list(const std::string& path) {
  if (!path.empty() && !is_subfolder(path)) {
    throw Error("that folder is no part of the recording");
  }
  std::vector<recording::FolderEntry> entries =
      files_.list(path.empty() ? folder_ : folder_ / path);
  std::erase_if(entries, [&](const recording::FolderEntry& entry) {
    return !is_of_the_recording(path.empty() ? entry.name : path + '/' + entry.name);
  });
  return entries;
}

const ReadableFile* ServedFolder::open(const cluster::ReadFile& request) {
  for (const std::uint64_t handle : request.closed) {
    open_.erase(handle);
  }
  auto known = open_.find(request.handle);
  if (known == open_.end()) {
    if (!is_of_the_recording(request.path)) {
      throw Error("that file is no part of the recording");
    }
    auto file = files_.open(folder_ / request.path);
    if (!file) {
      return nullptr;
    }
    if (!open_.empty() && open_.size() >= most_open_) {
      open_.erase(std::ranges::min_element(open_, {},
                                           [](const auto& one) { return one.second.last_read; }));
    }
    known = open_.emplace(request.handle, Open{std::move(file)}).first;
  }
  known->second.last_read = ++reads_;
  return known->second.file.get();
}

cluster::FileContents ServedFolder::read(const cluster::ReadFile& request) {
  if (std::uint64_t{request.size} + request.ahead > cluster::kMostReadBytes) {
    throw Error("a read may be of {} bytes at most", cluster::kMostReadBytes);
  }
  const ReadableFile* const file = open(request);
  if (file == nullptr) {
    return {};
  }
  cluster::FileContents contents{.exists = true, .size = file->size()};
  const auto add = [&](std::uint64_t offset, std::uint64_t size) {
    const std::uint64_t left = contents.size - std::min(contents.size, offset);
    contents.pieces.push_back({offset, file->read(offset, std::min(size, left))});
  };
  add(request.offset, request.size);
  if (request.ahead > 0 && contents.pieces.front().bytes.size() == request.size &&
      !add_labels(*file, request.ahead, contents)) {
    add(request.offset + request.size, request.ahead);
  }
  return contents;
}

}  // namespace wam::node
