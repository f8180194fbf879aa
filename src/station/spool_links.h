// A second name in the refuge for each file of a spool that is on the refuge's own disk. A disk
// that nothing foretold may be mounted over such a spool while no agent runs, and then hides
// nothing. All throw Error.
#pragma once

#include <string>
#include <utility>

#include "recording/file_system.h"

namespace wam::station {

class SpoolLinks {
 public:
  SpoolLinks(recording::FileSystem& disk, const recording::Path& refuge)
      : disk_(disk), folder_(refuge / "links") {}

  [[nodiscard]] const recording::Path& folder() const { return folder_; }

  // False if the disk has no links, or the two folders are different mounts of it.
  [[nodiscard]] bool add(const recording::Path& file) const;
  void remove(const std::string& name) const;
  // Makes files of the refuge of those that `spool` lacks, if it is covered or they have no other
  // name. The rest are of another spool.
  void rescue(const recording::Path& spool, bool is_covered) const;

 private:
  recording::FileSystem& disk_;
  recording::Path folder_;
};

}  // namespace wam::station
