// Keeps a joined feed's names and track numbers for the next process. The file has all of them as
// they were at the last save, and then the tracks that have begun since.
#pragma once

#include <algorithm>
#include <filesystem>
#include <future>
#include <memory>

#include "feed/bookmark.h"
#include "feed/joining/tracks.h"
#include "recording/file_system.h"

namespace wam::feed::joining {

// How far a feed has heard one centre.
struct Heard {
  std::uint64_t cluster = 0;
  std::optional<Bookmark> reached;
  MachineTime at;
};
using Handover = std::array<Heard, 2>;

class StateFile {
 public:
  // With no `path`, it is the first in `folder` that no running feed has. Throws Error, also
  // if the file is there and is something else. A disk that takes nothing only fails each save.
  StateFile(std::filesystem::path path, const std::filesystem::path& folder);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // Empty if there is none. If it is damaged, the save before stands in. Failing that, it throws
  // Error until its numbers have rested.
  [[nodiscard]] TrackMemory load() const;
  // All throw Error. News follows a save, and outlasts a kill but not a loss of power.
  void save(TrackMemory memory);
  // As save(), but news does not wait for its sync. A later add() ends it.
  void begin_saving(TrackMemory memory);
  [[nodiscard]] bool is_saving() const { return draft_.valid(); }
  void add(TrackMemory news);
  // After the last save, which has all that was shown. The next feed does without it if it fails.
  void hand_over(const Handover& handover) const;
  // Only once, since the taker may be killed. It has no bookmark that is too old to go on from.
  [[nodiscard]] std::optional<Handover> take_over() const;
  // The track numbers that stay reserved whenever the power is lost. Call save() first.
  [[nodiscard]] std::uint32_t reserved() const { return std::min(reserved_, reserved_before_); }

 private:
  [[nodiscard]] std::filesystem::path draft_path() const { return path_.string() + ".new"; }
  [[nodiscard]] std::filesystem::path spare_path() const { return path_.string() + ".before"; }
  [[nodiscard]] std::filesystem::path note_path() const { return path_.string() + ".stop"; }
  [[nodiscard]] bool try_lock();  // False if another feed has it.
  void end_saving();

  std::filesystem::path path_;
  std::unique_ptr<recording::FileLock> lock_;
  std::unique_ptr<recording::WritableFile> file_;
  std::future<std::unique_ptr<recording::WritableFile>> draft_;
  Bytes news_since_draft_;
  std::uint32_t reserved_in_draft_ = 0;
  std::uint32_t reserved_ = 0;
  std::uint32_t reserved_before_ = 0;  // Before a rename that has not been synced.
};

}  // namespace wam::feed::joining
