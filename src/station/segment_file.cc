#include "station/segment_file.h"

#include <fmt/core.h>
#include <algorithm>
#include <exception>

#include "base/error.h"

namespace wam::station {
namespace {

bool is_sendable(const Run& run) {
  return !run.receptions.empty() && run.receptions.size() <= kLongestRun;
}

void sync_if_there(recording::FileSystem& disk, const recording::Path& file) {
  try {
    disk.sync_file(file);
  } catch (const Error&) {
    if (disk.open(file)) {  // Otherwise it has been acknowledged meanwhile.
      throw;
    }
  }
}

}  // namespace

SegmentContents read_segment(ByteView bytes) {
  SegmentContents contents;
  while (bytes.size() >= kEnvelopeOverhead) {
    const EnvelopeHeader header = read_envelope_header(bytes);
    auto runs = header.format == kSpoolFormat ? unpack<std::vector<Run>>(kSpoolFormat, bytes)
                                              : std::nullopt;
    if (runs && std::ranges::all_of(*runs, is_sendable)) {
      std::ranges::move(*runs, std::back_inserter(contents.runs));
      contents.sound_bytes += header.total_size;
    }
    // Damage costs only the record that it touches.
    bytes = bytes.subspan(runs ? header.total_size : 1);
  }
  return contents;
}

std::string SegmentCopy::name() const { return fmt::format("{:012}.spool", number); }

std::string SegmentCopy::label_name(ClusterId centre) const {
  return fmt::format("{:012}.saved-by-{:016x}", number, centre);
}

void SegmentCopy::remove_from(recording::FileSystem& disk) const {
  disk.remove(path());
  if (label) {
    disk.remove(folder->path() / label_name(*label));
  }
}

bool SegmentFile::add(SegmentCopy copy) {
  if (std::ranges::find(copies, copy.folder, &SegmentCopy::folder) != copies.end()) {
    return false;
  }
  label = copies.empty() || label == copy.label ? copy.label : std::nullopt;
  bytes = std::max(bytes, copy.bytes);
  copies.push_back(std::move(copy));
  return true;
}

void Unsynced::add(Unsynced more) {
  files.merge(more.files);
  folders.merge(more.folders);
  std::ranges::move(more.originals, std::back_inserter(originals));
}

void Unsynced::sync(recording::FileSystem& disk) const {
  std::exception_ptr failure;
  const auto attempt = [&](const auto& action) {
    try {
      action();
    } catch (const Error&) {
      failure = std::current_exception();
    }
  };
  for (const auto& file : files) {
    attempt([&] { sync_if_there(disk, file.first->path() / file.second); });
  }
  for (const auto& folder : folders) {
    attempt([&] { disk.sync_folder(folder->path()); });
  }
  if (failure) {
    std::rethrow_exception(failure);
  }
  for (const SegmentCopy& original : originals) {
    if (original.folder->has_lost_its_name()) {
      original.remove_from(disk);
    }
  }
}

}  // namespace wam::station
