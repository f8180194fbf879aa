#include "recording/archive_label.h"

#include <set>

#include "recording/checkpoint_store.h"
#include "recording/cut_store.h"
#include "recording/pack_log.h"
#include "recording/report_log.h"

namespace wam::recording {
namespace {

using Stretches = std::vector<EarlierStretch>;

// What an archive holds before tick `end`, by the data alone.
class Survey {
 public:
  Survey(FileSystem& files, const Path& folder, TickNumber end, const OnReadError& on_error)
      : cuts_(files, folder, on_error),
        packs_(files, folder, on_error),
        reports_(files, folder, on_error),
        checkpoints_(files, folder, on_error) {
    for (const Span span : cuts_.files().spans()) {
      if (first_tick_of(span) < end) {
        add(span, cuts_.read(first_tick_of(span), std::min(last_tick_of(span), end - 1)));
      }
    }
    go_on_to(end);
  }

  [[nodiscard]] const std::vector<EarlierStretch>& stretches() const { return stretches_; }

  [[nodiscard]] ArchivedReports reports() const {
    return {.wanted_from = stretches_.empty() ? reports_from_ : stretches_.back().last + 1,
            .held_from = reports_from_};
  }

 private:
  void go_on_to(TickNumber tick) {
    if (tick != last_ + 1) {
      reports_from_.reset();
    }
    last_ = tick;
  }

  void add(Span span, const std::vector<Cut>& cuts) {
    std::set<BlockId> named;
    for (const Cut& cut : cuts) {
      std::ranges::copy(cut.blocks(), std::inserter(named, named.end()));
    }
    const std::set<BlockId> held = packs_.sound_among(named, span);
    for (const Cut& cut : cuts) {
      const TickNumber tick = cut.tick.number;
      go_on_to(tick);
      if (!reports_from_ && !reports_.sound_ticks(tick, tick).empty()) {
        reports_from_ = tick;
      }
      if (!std::ranges::all_of(cut.blocks(), [&](BlockId id) { return held.contains(id); })) {
        continue;
      }
      if (!stretches_.empty() && stretches_.back().last + 1 == tick) {
        stretches_.back().last = tick;
      } else if (tick == 1 || !checkpoints_.ticks(tick, tick).empty()) {
        stretches_.push_back({{tick, reports_from_.value_or(tick + 1)}, tick});
      }
    }
  }

  CutStore cuts_;
  PackLog packs_;
  ReportLog reports_;
  CheckpointStore checkpoints_;
  TickNumber last_ = 0;
  std::optional<TickNumber> reports_from_;  // In the unbroken run of cuts that ends at `last_`.
  std::vector<EarlierStretch> stretches_;
};

TickNumber labelled_first(FileSystem& files, const Path& folder, const OnReadError& on_error) {
  return read_archive_label(files, folder, on_error).value_or(ArchiveLabel{}).first;
}

std::optional<ArchivedReports> noted_reports(FileSystem& files, const Path& folder,
                                             const OnReadError& on_error) {
  return read_value<ArchivedReports>(files, folder / kArchivedReportsFile, kArchivedReportsFormat,
                                     on_error);
}

std::optional<Stretches> noted_stretches(FileSystem& files, const Path& folder,
                                         const OnReadError& on_error) {
  return read_value<Stretches>(files, folder / kArchivedEarlierFile, kArchivedEarlierFormat,
                               on_error);
}

// A survey would take any damage in the newest stretch for its start, so the notes come first.
TickNumber unlabelled_first(FileSystem& files, const Path& folder, const OnReadError& on_error) {
  const auto reports = noted_reports(files, folder, on_error);
  const auto earlier = noted_stretches(files, folder, on_error);
  if (!reports || !earlier) {
    const Stretches all = Survey(files, folder, ~TickNumber{0}, on_error).stretches();
    return all.empty() ? 1 : all.back().floors.receptions;
  }
  const TickNumber least =
      earlier->empty() ? std::max<TickNumber>(CutStore(files, folder, on_error).first_tick(), 1)
                       : earlier->back().last + 1;
  const std::vector<TickNumber> starts = CheckpointStore(files, folder, on_error).ticks(least);
  return starts.empty() || (least == 1 && !reports->held_from) ? least : starts.front();
}

}  // namespace

bool has_been_an_archive(FileSystem& files, const Path& folder) {
  return std::ranges::any_of(files.list(folder), [](const FolderEntry& entry) {
    return entry.name == kArchiveFile || entry.name == kArchivedReportsFile ||
           entry.name == kArchivedEarlierFile;
  });
}

std::optional<ArchiveLabel> read_archive_label(FileSystem& files, const Path& folder,
                                               const OnReadError& on_error) {
  auto label = read_value<ArchiveLabel>(files, folder / kArchiveFile, kArchiveFormat, on_error);
  if (label || !has_been_an_archive(files, folder) ||
      std::ranges::count(files.list(folder), kFloorsFile, &FolderEntry::name) != 0) {
    return label;
  }
  return ArchiveLabel{unlabelled_first(files, folder, on_error)};
}

ArchivedReports read_archived_reports(FileSystem& files, const Path& folder,
                                      const OnReadError& on_error) {
  if (auto noted = noted_reports(files, folder, on_error)) {
    return *noted;
  }
  const TickNumber end = labelled_first(files, folder, on_error);
  return CutStore(files, folder, on_error).newest_before(end)
             ? Survey(files, folder, end, on_error).reports()
             : ArchivedReports{};
}

// Earlier releases wrote it only at a hole. Their weeks of reports alone need no survey.
Stretches read_earlier_stretches(FileSystem& files, const Path& folder,
                                 const OnReadError& on_error) {
  if (auto noted = noted_stretches(files, folder, on_error)) {
    return *noted;
  }
  const TickNumber end = labelled_first(files, folder, on_error);
  const std::vector<Span> packed = PackLog(files, folder, on_error).files().spans();
  const bool may_have_any = (!packed.empty() && packed.front() < span_of(end)) ||
                            !CheckpointStore(files, folder, on_error).ticks(0, end - 1).empty();
  return may_have_any ? Survey(files, folder, end, on_error).stretches() : Stretches{};
}

std::vector<Path> mend_archive_notes(FileSystem& files, const Path& folder) {
  std::vector<Path> mended;
  const auto mend = [&]<class Note>(const Path& path, Format format, const Note& note) {
    if (!read_file(files, path, format)) {
      if (files.open(path) || serial::encode(note) != serial::encode(Note{})) {
        mended.push_back(path);
      }
      replace_file(files, path, format, serial::encode(note));
    }
  };
  if (const auto label = read_archive_label(files, folder)) {
    mend(folder / kArchiveFile, kArchiveFormat, *label);
    mend(folder / kArchivedReportsFile, kArchivedReportsFormat,
         read_archived_reports(files, folder));
    mend(folder / kArchivedEarlierFile, kArchivedEarlierFormat,
         read_earlier_stretches(files, folder));
  }
  return mended;
}

}  // namespace wam::recording
