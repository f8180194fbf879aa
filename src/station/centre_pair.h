// Remembers which two centres a spool serves, so that one which is left out by a slip is still
// owed its receptions. It is kept in a file of the spool that only an operator deletes. The refuge
// has one too, for an agent that starts without the spool's disk. Not thread-safe.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <string_view>

#include "recording/file_system.h"
#include "station/segment_file.h"

namespace wam::station {

constexpr std::string_view kForTwoFile = "for-two-centres";
constexpr ClusterId kUnknownCentre = 0;  // Release 0.5.0 left that file empty.

class CentrePair {
 public:
  // `refuge` may be empty.
  CentrePair(recording::FileSystem& disk, recording::Path refuge)
      : disk_(disk), refuge_(std::move(refuge)) {}

  // The next review forgets the pair if its file has been deleted.
  void set_given(std::set<ClusterId> given);
  // Reads the files and brings them up to date. `spool` is null while its disk is away. Throws
  // Error if the folder that is in use fails, and is then due again.
  void review(const HeldFolder* spool);
  [[nodiscard]] bool is_due() const { return !is_kept_ || is_newly_given_; }

  [[nodiscard]] std::optional<ClusterId> absent() const;

 private:
  recording::FileSystem& disk_;
  recording::Path refuge_;
  std::set<ClusterId> given_;
  std::optional<std::array<ClusterId, 2>> pair_;
  bool is_newly_given_ = false;
  bool is_kept_ = false;
};

}  // namespace wam::station
