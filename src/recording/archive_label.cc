#include "recording/archive_label.h"

#include <set>

#include "recording/checkpoint_store.h"
#include "recording/cut_store.h"
#include "recording/pack_log.h"
#include "recording/report_log.h"

namespace wam::recording {
namespace {

// What an archive holds before its label's first tick, by the data alone.
class Survey {
 public:
  Survey(FileSystem& files, const Path& folder, const OnReadError& on_error)
      : cuts_(files, folder, on_error),
        packs_(files, folder, on_error),
        reports_(files, folder, on_error),
        checkpoints_(files, folder, on_error) {
    const TickNumber end =
        read_value<ArchiveLabel>(files, folder / kArchiveFile, kArchiveFormat, on_error)
            .value_or(ArchiveLabel{})
            .first;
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

}  // namespace

ArchivedReports read_archived_reports(FileSystem& files, const Path& folder,
                                      const OnReadError& on_error) {
  const Path path = folder / kArchivedReportsFile;
  if (auto noted = read_value<ArchivedReports>(files, path, kArchivedReportsFormat, on_error)) {
    return *noted;
  }
  return files.open(path) ? Survey(files, folder, on_error).reports() : ArchivedReports{};
}

std::vector<EarlierStretch> read_earlier_stretches(FileSystem& files, const Path& folder,
                                                   const OnReadError& on_error) {
  using Stretches = std::vector<EarlierStretch>;
  const Path path = folder / kArchivedEarlierFile;
  if (auto noted = read_value<Stretches>(files, path, kArchivedEarlierFormat, on_error)) {
    return *noted;
  }
  return files.open(path) ? Survey(files, folder, on_error).stretches() : Stretches{};
}

std::vector<Path> mend_archive_notes(FileSystem& files, const Path& folder) {
  std::vector<Path> mended;
  const auto mend = [&](const Path& path, Format format, auto read) {
    if (files.open(path) && !read_file(files, path, format)) {
      replace_file(files, path, format, serial::encode(read(files, folder, {})));
      mended.push_back(path);
    }
  };
  mend(folder / kArchivedReportsFile, kArchivedReportsFormat, read_archived_reports);
  mend(folder / kArchivedEarlierFile, kArchivedEarlierFormat, read_earlier_stretches);
  return mended;
}

}  // namespace wam::recording
