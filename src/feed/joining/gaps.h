// The times that a file lacks, and that no cluster can send again as they were: the joined picture
// depends on the instant at which each tick came. But it is among what the centres published, and
// all of that is fetched into the folder FILE.gaps, whose names say what is still to do.
#pragma once

#include <filesystem>
#include <optional>

#include "feed/consumer.h"
#include "feed/joining/centre.h"

namespace wam::feed::joining {

// All throw Error.
class GapFolder {
 public:
  struct Wanted {
    Gap gap;
    std::filesystem::path draft;
  };

  explicit GapFolder(const std::filesystem::path& file) : folder_(file.string() + ".gaps") {}

  [[nodiscard]] const std::filesystem::path& path() const { return folder_; }

  // Both last through a loss of power.
  void add(const Gap& gap) const;
  // Bytes that followed the tick at `time` in the file, and may be torn.
  void keep_tail(WallTime time, ByteView tail) const;

  [[nodiscard]] std::optional<Wanted> oldest_wanted_of(CentreIndex centre) const;
  // The draft must have been synced. Returns its last name.
  [[nodiscard]] static std::filesystem::path finish(const Wanted& wanted, bool is_whole);

 private:
  std::filesystem::path folder_;
};

}  // namespace wam::feed::joining
