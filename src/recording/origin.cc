#include "recording/origin.h"

#include "base/error.h"
#include "recording/archive_label.h"
#include "recording/layout.h"
#include "recording/whole_file.h"

namespace wam::recording {
namespace {

struct StoredOrigin {
  Origin origin = Origin::kOwn;
  std::int64_t birth = 0;  // Of the folder of cuts.
};

}  // namespace

Origin find_origin(FileSystem& files, const Path& folder) {
  if (const auto stored = read_value<StoredOrigin>(files, folder / kOriginFile, kOriginFormat,
                                                   [](const Error&) {})) {
    const std::int64_t birth = files.birth_ns(folder / kCutsFolder);
    return birth != 0 && stored->birth != 0 && birth != stored->birth ? Origin::kCopy
                                                                      : stored->origin;
  }
  if (has_been_an_archive(files, folder) && !files.open(folder / kFloorsFile)) {
    save_origin(files, folder, Origin::kCopy);
    return Origin::kCopy;
  }
  return files.list(folder / kCutsFolder).empty() ? Origin::kEmpty : Origin::kOwn;
}

void save_origin(FileSystem& files, const Path& folder, Origin origin) {
  replace_file(files, folder / kOriginFile, kOriginFormat,
               serial::encode(StoredOrigin{origin, files.birth_ns(folder / kCutsFolder)}));
}

}  // namespace wam::recording
