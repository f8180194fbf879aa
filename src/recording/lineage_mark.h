// Says whose history a folder's cuts, reports and checkpoints are, and sets aside those of a
// history that has been replaced, as by a restore. Blocks need no such care, since a cut names its
// own. Thread-safe.
#pragma once

#include <mutex>
#include <optional>
#include <shared_mutex>

#include "recording/checkpoint_store.h"
#include "recording/cut_store.h"
#include "recording/report_log.h"

namespace wam::recording {

class LineageMark {
 public:
  struct Stores {
    CutStore& cuts;
    ReportLog& reports;
    CheckpointStore& checkpoints;
    ReadErrors& errors;  // Of those three.
  };

  // A folder with no mark is taken to be of the history of its `settings`, less the reports that
  // its cuts contradict.
  LineageMark(FileSystem& files, Path data_folder, Stores stores,
              const std::optional<Settings>& settings);

  // Does not wait for the disk. Settings that are not the newest so far are ignored.
  void follow(const Settings& settings);
  // Sets aside what does not belong to the history that is followed. Throws Error if it cannot, and
  // the folder's reports and checkpoints must then not be used.
  void apply();
  // Its first step, which reads nothing unless branches have been lost.
  void apply_to_cuts();
  void append_cuts(std::span<const Cut> cuts, const Lineage& of,
                   TickNumber reached);  // See Recording.
  void remove_set_aside_before(TickNumber tick);

 private:
  struct Mark {
    Position since;
    Lineage lineage;
  };

  void set_aside_epochs_after(TickNumber common);
  bool set_aside_after(TickNumber common);  // False if there were no such reports.
  bool set_aside_what_cuts_disown();        // The same.
  void save();

  FileSystem& files_;
  Path folder_;
  Stores stores_;
  std::mutex applying_;
  Mark applied_;
  std::mutex applying_to_cuts_;
  std::shared_mutex appending_;  // Setting aside waits for those who hold it.
  Mark of_cuts_;
  std::mutex mutex_;  // Never held while waiting for the disk.
  Mark followed_;
};

}  // namespace wam::recording
