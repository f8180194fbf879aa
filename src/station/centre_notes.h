// What an agent has learned from its centres, for the next agent.
#pragma once

#include <vector>

#include "station/segment_file.h"

namespace wam::station {

struct CentreNote {
  ClusterId centre = 0;
  cluster::HistoryMark mark;
  // The members as it last named them, by when every node of its cluster file may have been
  // replaced. A newly issued bundle starts afresh.
  Digest cluster_file = 0;
  cluster::NodeList nodes;
};

// Takes what is news in a note that was found on a disk, and so may be of any age. `given` is of
// the centre's present cluster file. True if anything was.
bool take_news(CentreNote& ours, const CentreNote& found, Digest given, bool is_connected);

// The notes in one folder. Each call throws Error if the disk fails. Not thread-safe.
class NotesFile {
 public:
  NotesFile(recording::FileSystem& disk, recording::Path folder)
      : disk_(disk), folder_(std::move(folder)) {}

  // None unless it holds others than were last found or kept.
  [[nodiscard]] std::vector<CentreNote> look();
  void keep(const std::vector<CentreNote>& notes);
  // The same, unless only the marks' ticks have changed since the last try.
  void keep_members(const std::vector<CentreNote>& notes);

 private:
  recording::FileSystem& disk_;
  recording::Path folder_;
  Bytes read_;     // At the last look.
  Bytes offered_;  // What may have replaced that.
  Bytes members_tried_;
};

}  // namespace wam::station
