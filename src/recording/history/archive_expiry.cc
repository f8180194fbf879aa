#include <algorithm>

#include "base/error.h"
#include "recording/history/archive.h"
#include "recording/history/replay.h"
#include "recording/kept_settings.h"
#include "recording/usual_tick.h"

namespace wam::recording {
namespace {

// The first tick to keep: one with a checkpoint, or any where there are only reports.
TickNumber first_to_keep(History& archive, Duration keep) {
  const TickNumber wanted = first_tick_within(archive, keep, archive.head().tick);
  for (const TickRange stretch : archive.kept()) {
    if (stretch.first <= wanted && wanted <= stretch.last) {
      const std::vector<TickNumber> ticks = archive.checkpoint_ticks(stretch.first, wanted);
      const auto sound = std::ranges::find_if(ticks.rbegin(), ticks.rend(), [&](TickNumber tick) {
        return archive.checkpoint(tick).has_value();
      });
      return sound != ticks.rend() ? *sound : stretch.first;
    }
  }
  return wanted;
}

void raise_labels(FileSystem& files, const Path& folder, ArchiveLabel label, TickNumber first) {
  if (std::vector<EarlierStretch> earlier = read_earlier_stretches(files, folder);
      !earlier.empty()) {
    std::erase_if(earlier, [&](const EarlierStretch& stretch) { return stretch.last < first; });
    for (EarlierStretch& stretch : earlier) {
      stretch.floors = stretch.floors.at_least({first, first});
    }
    replace_file(files, folder / kArchivedEarlierFile, kArchivedEarlierFormat,
                 serial::encode(earlier));
  }
  ArchivedReports notes = read_archived_reports(files, folder);
  std::erase_if(notes.awaited, [&](Span span) { return span < span_of(first); });
  for (std::optional<TickNumber>* from : {&notes.wanted_from, &notes.held_from}) {
    *from = *from ? std::max(*from, std::optional(first)) : std::nullopt;
  }
  replace_file(files, folder / kArchivedReportsFile, kArchivedReportsFormat, serial::encode(notes));
  label.first = std::max(label.first, first);
  replace_file(files, folder / kArchiveFile, kArchiveFormat, serial::encode(label));
}

}  // namespace

TickNumber first_tick_within(History& history, Duration keep, const engine::Tick& end) {
  const TickNumber fewest = keep / (usual_tick_length(history.newest_settings().network) * 9 / 8);
  return end.number > fewest
             ? std::min(history.last_tick_before(end.time - keep) + 1, end.number - fewest)
             : 0;
}

// The labels go first, so that a reader never takes what is deleted for a loss. But a full disk has
// no room even for them. The cuts and checkpoints go last, since the next run finds its way by
// them.
bool expire_archive(FileSystem& files, const Path& folder, Duration keep) {
  const std::unique_ptr<FileLock> lock = claim_folder(files, folder);
  auto label = read_archive_label(files, folder);
  if (!label || files.open(folder / kFloorsFile)) {
    throw Error("{}: is not an archive", folder.string());
  }
  History archive(files, {&folder, 1}, [](const auto&) {});
  // By age alone. What the labels leave out may be there because one of them is lost.
  const TickNumber first = std::max<TickNumber>(first_to_keep(archive, keep), 1);

  BlockStore blocks(files, folder);
  ReportLog reports(files, folder);
  const auto bulk = [&] { return blocks.packs().files().bytes() + reports.files().bytes(); };
  const auto remove_bulk = [&] {
    blocks.packs().files().remove_before(span_of(first));
    reports.files().remove_before(span_of(first));
  };
  const std::uint64_t before = bulk();
  try {
    raise_labels(files, folder, *label, first);
  } catch (const Error&) {
    remove_bulk();
    raise_labels(files, folder, *label, first);
  }
  remove_bulk();
  keep_only_settings_of(first, files, folder, find_settings_before(archive, first));
  CutStore(files, folder).files().remove_before(span_of(first));
  CheckpointStore checkpoints(files, folder);
  for (const TickNumber tick : checkpoints.ticks(0, first - 1)) {
    checkpoints.remove(tick);
  }
  return bulk() < before;
}

}  // namespace wam::recording
