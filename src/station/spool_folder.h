// Where the bytes of a spool's segments are: in its folder, in memory while the disk refuses them,
// in the refuge if the disk was away, or in an earlier folder that a mount has covered. Each is
// read from where it lies, and moves only if the next agent would not find it. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "station/centre_pair.h"
#include "station/loss_note.h"
#include "station/segment_file.h"
#include "station/spool_disk.h"
#include "station/spool_links.h"

namespace wam::station {

struct DiskErrors {
  std::uint64_t count = 0;
  std::string last;
  std::string standing;  // What only an operator can mend, though files are being written.
  bool may_hide_files = false;
};

// A failing disk never throws: it is counted.
class SpoolFolder {
 public:
  static constexpr Duration kRetryAfter = 2s;

  struct Read {
    Bytes bytes;          // With zeros for what cannot be read.
    bool failed = false;  // The disk gave an error, and no copy could be read whole.
  };

  // `mounts` are as for a SpoolDisk.
  SpoolFolder(recording::FileSystem& disk, recording::Path name,
              std::optional<net::MountTables> mounts);

  // Takes the folder that has the name now, if that is due. If anything has changed, returns the
  // files that it has listed. Throws Error if another agent has the folder.
  [[nodiscard]] std::optional<std::vector<SegmentCopy>> look(SteadyTime now);
  [[nodiscard]] bool is_in_refuge() const { return name_ != own_name_; }

  // As for a CentrePair. Call this whenever the centres are read.
  void note_centres(std::set<ClusterId> given);
  [[nodiscard]] std::optional<ClusterId> absent_centre() const { return pair_.absent(); }

  // As for a LossNote. Call look() first.
  [[nodiscard]] LossesByCentre find_losses();
  void keep_losses(const LossesByCentre& losses);

  // One is open at a time. It is in memory if the disk refuses, or `on_disk` is false.
  [[nodiscard]] SegmentFile open(bool on_disk);
  [[nodiscard]] bool append(SegmentFile& open, ByteView record);  // Memory never refuses.
  void close() { open_.reset(); }

  // These are for files that are closed.
  [[nodiscard]] Read read(const SegmentFile& file);  // The soundest copy.
  void label(SegmentFile& file, ClusterId centre);
  void remove(const SegmentFile& file);
  [[nodiscard]] bool is_home(const SegmentFile& file) const;  // The next agent would find it.
  // Moves it into the present folder, unless it cannot be read. False if the disk refuses.
  [[nodiscard]] bool bring_home(SegmentFile& file);
  [[nodiscard]] bool takes_room_here(const SegmentFile& file) const;

  // The last write that the disk refused was for want of bytes, inodes or quota.
  [[nodiscard]] bool is_full() const { return lock_ && is_full_; }
  [[nodiscard]] Unsynced take_unsynced() { return std::exchange(unsynced_, {}); }
  [[nodiscard]] const DiskErrors& errors() const { return errors_; }
  void note_damage(const SegmentFile& file);

 private:
  using Folder = std::shared_ptr<const HeldFolder>;
  using Found = std::optional<std::vector<SegmentCopy>>;

  template <class Action>
  bool attempt(Action action);
  template <class Action>
  bool attempt_write(Action action);
  [[nodiscard]] Folder hold(const recording::Path& name);
  void take_folder(Found& found);
  void list_other_folder(Found& found);
  void list(const Folder& folder, Found& found);
  void review_pair();
  [[nodiscard]] std::vector<recording::Path> places_for_losses() const;
  [[nodiscard]] std::unique_ptr<recording::WritableFile> create(const SegmentCopy& copy);
  [[nodiscard]] Bytes read(const SegmentCopy& copy);
  void label(SegmentCopy& copy, ClusterId centre);

  recording::FileSystem& disk_;
  recording::Path own_name_;
  std::optional<SpoolDisk> own_disk_;
  recording::Path refuge_;  // Empty if there is none.
  recording::Path name_;    // One of those two.
  Folder folder_;
  std::vector<std::weak_ptr<const HeldFolder>> held_;
  std::unique_ptr<recording::FileLock> lock_;  // Without it, files are only read.
  bool has_listed_other_ = false;
  bool is_full_ = false;
  CentrePair pair_;
  SpoolLinks links_;  // Only with `own_disk_`.
  LossNote losses_;
  SteadyTime retry_at_;
  std::uint64_t next_number_;
  std::unique_ptr<recording::WritableFile> open_;
  Unsynced unsynced_;
  DiskErrors errors_;
};

}  // namespace wam::station
