// The file that makes a folder an archive.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "recording/cut.h"
#include "recording/layout.h"
#include "recording/whole_file.h"

namespace wam::recording {

struct ArchiveLabel {
  engine::TickNumber first = 1;
  std::vector<Skip> skips;  // They may have been recorded in cuts after the archive's end.
};

// Whether it has a label or a note. So has the folder of a node that began on an archive.
[[nodiscard]] bool has_been_an_archive(FileSystem& files, const Path& folder);
// If an archive's is damaged or missing, the first tick is worked out from the notes or the data.
[[nodiscard]] std::optional<ArchiveLabel> read_archive_label(FileSystem& files, const Path& folder,
                                                             const OnReadError& on_error = {});

// Apart from the label, which 0.3.0 reads too.
struct ArchivedReports {
  std::vector<Span> awaited;  // Those from which reports were ever left out.
  // Reports may be kept from before the oldest checkpoint. Those before the label's first tick are
  // added backwards, with their cuts, down to `wanted_from`.
  std::optional<TickNumber> wanted_from;
  std::optional<TickNumber> held_from;
};

// If this file or the next is damaged or missing, what it said is worked out from the data, which
// takes reading all that lies before the label's first tick.
[[nodiscard]] ArchivedReports read_archived_reports(FileSystem& files, const Path& folder,
                                                    const OnReadError& on_error = {});

[[nodiscard]] inline Floors floors_of(const ArchiveLabel& label, const ArchivedReports& reports) {
  return {label.first, std::min(label.first, reports.held_from.value_or(label.first))};
}

// The label is of an archive's newest stretch. One of these ends wherever what followed it expired
// before it was copied.
struct EarlierStretch {
  Floors floors;
  TickNumber last = 0;
};

[[nodiscard]] std::vector<EarlierStretch> read_earlier_stretches(FileSystem& files,
                                                                 const Path& folder,
                                                                 const OnReadError& on_error = {});

// Writes those of the three files that are damaged or missing. Returns the paths of those that had
// anything to say.
std::vector<Path> mend_archive_notes(FileSystem& files, const Path& folder);

// Of the stretch that holds `head`. The label is ahead of that if a run was interrupted just as it
// began another.
[[nodiscard]] inline Floors archive_floors(FileSystem& files, const Path& folder,
                                           const ArchiveLabel& label, TickNumber head,
                                           const OnReadError& on_error = {}) {
  const std::vector<EarlierStretch> earlier = read_earlier_stretches(files, folder, on_error);
  return label.first > head && !earlier.empty()
             ? earlier.back().floors
             : floors_of(label, read_archived_reports(files, folder, on_error));
}

}  // namespace wam::recording
