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

// Apart from the label, which 0.3.0 reads too.
struct ArchivedReports {
  std::vector<Span> awaited;  // Those from which reports were ever left out.
  // Reports may be kept from before the oldest checkpoint. Those before the label's first tick are
  // added backwards, with their cuts, down to `wanted_from`.
  std::optional<TickNumber> wanted_from;
  std::optional<TickNumber> held_from;
};

[[nodiscard]] inline ArchivedReports read_archived_reports(FileSystem& files, const Path& folder,
                                                           const OnReadError& on_error = {}) {
  return read_value<ArchivedReports>(files, folder / kArchivedReportsFile, kArchivedReportsFormat,
                                     on_error)
      .value_or(ArchivedReports{});
}

[[nodiscard]] inline Floors floors_of(const ArchiveLabel& label, const ArchivedReports& reports) {
  return {label.first, std::min(label.first, reports.held_from.value_or(label.first))};
}

}  // namespace wam::recording
