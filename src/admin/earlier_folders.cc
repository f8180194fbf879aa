#include "admin/earlier_folders.h"

#include <array>

#include "recording/cut_store.h"
#include "recording/record_file.h"

namespace wam::admin {
namespace {

namespace fs = std::filesystem;
using recording::Path;

Format cut_format_of(std::uint32_t engine_version) {
  constexpr std::array<std::uint8_t, 5> kVersions{1, 1, 2, 2, 4};
  return recording::kCutFormat.at(kVersions.at(engine_version - 1));
}

// This release may have added to the files of the last two spans, as the node caught up.
void copy_cuts(const Path& from, const Path& to, engine::TickNumber last, Format format) {
  recording::FileSystem& files = recording::real_file_system();
  const engine::TickNumber first =
      recording::first_tick_of(recording::span_of(last - std::min(last, recording::kSpanTicks)));
  fs::create_directories(to / recording::kCutsFolder);
  for (const recording::FolderEntry& entry : files.list(from / recording::kCutsFolder)) {
    if (const auto name = recording::FileName::parse(entry.name); name && name->tick < first) {
      fs::create_symlink(from / recording::kCutsFolder / entry.name,
                         to / recording::kCutsFolder / entry.name);
    }
  }
  recording::CutStore copy(files, to);
  for (const recording::Cut& cut : recording::CutStore(files, from).read(first, last)) {
    Bytes record;
    recording::add_record(record, format, serial::encode(cut, format.version), {});
    copy.files().append(recording::span_of(cut.tick.number), cut.epoch, record,
                        recording::Sync::kLater);
  }
}

}  // namespace

std::vector<Path> earlier_folders(const Path& place, std::span<const Path> folders,
                                  engine::TickNumber last, std::uint32_t engine_version) {
  std::vector<Path> made;
  for (const Path& folder : folders) {
    const Path from = fs::absolute(folder);
    const Path& to = made.emplace_back(place / std::to_string(made.size()));
    copy_cuts(from, to, last, cut_format_of(engine_version));
    for (const char* name : {recording::kIntakeFolder, recording::kPacksFolder,
                             recording::kCheckpointsFolder, recording::kFloorsFile}) {
      if (fs::exists(from / name)) {
        fs::create_symlink(from / name, to / name);
      }
    }
  }
  return made;
}

}  // namespace wam::admin
