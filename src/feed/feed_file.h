// A file of a feed that has no gap and no repeat, however the program before ended. Beside it is
// FILE.bookmark, a list of marks. The first is synced, and says how many of the file's bytes are
// whole and which report comes next. Bytes past those are fetched again. One more is appended with
// each write, so that if the file is taken away, the next can start where it really ends.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "feed/bookmark.h"
#include "feed/consumer.h"
#include "net/output_file.h"
#include "recording/file_system.h"

namespace wam::feed {

struct FileMark {
  Bookmark feed;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  serial::Edition<3> edition_3;
  std::string ending;  // The last bytes before `size`. Another file may have been put in its place.
  std::string boot;    // What was not synced can be trusted only until the machine starts again.
  serial::Edition<4> edition_4;
  std::vector<Gap> gaps;  // Before `feed`, and not yet handed over.
};

// Differs after each start of the machine. Empty if it is not known.
[[nodiscard]] std::string boot_id();
[[nodiscard]] MachineTime machine_time(Duration ago = {});

[[nodiscard]] std::string time_in_name(WallTime time);  // As 20270108T130000Z.

// All throw Error. After that, only a new one can go on.
class FeedFile {
 public:
  explicit FeedFile(const std::filesystem::path& path, std::string boot = boot_id());

  [[nodiscard]] static std::filesystem::path bookmark_path(const std::filesystem::path& path);
  [[nodiscard]] std::optional<Bookmark> bookmark() const;

  // Whether it has been moved, deleted or cut short. Only a new one should then write.
  [[nodiscard]] bool is_taken() const;

  // Gives a regular file that has no bookmark this one. Call it before the first report is written.
  void begin(const Bookmark& origin);
  // For when what follows the bookmark cannot be fetched again. The bookmark moves past all that is
  // known to be whole. Any more bytes are given to `keep`, and then cut off.
  void accept_tail(const std::function<void(ByteView)>& keep);
  void add(std::string_view block);
  // It is kept with the bookmark that passes it, so that both last or neither does.
  void add(const Gap& gap) { unwritten_gaps_.push_back(gap); }
  // Writes what has been added, which is all that comes before `reached`. False if it drops that,
  // since the file keeps its tail until a later tick has come.
  bool write(const std::optional<Bookmark>& reached);
  // Makes that last through a loss of power, and moves the bookmark there. If it cannot, the file
  // goes back to the bookmark.
  void save();
  // Call it after save(). A failure in its midst makes the next one give the very same gaps again.
  void hand_over_gaps(const std::function<void(const Gap&)>& take);
  // Saves the file, gives it its last name, and goes on in a new one. Whatever then happens to the
  // machine or to the finished file, the next has nothing of it. False while it cannot be finished.
  bool rotate(const std::filesystem::path& finished);

  // The machine stopped, and the file was then taken out of reach. It may hold the first reports
  // that follow the bookmark.
  [[nodiscard]] bool may_repeat() const { return may_repeat_; }

 private:
  void lock();
  void sync();
  void replace_marks();

  std::filesystem::path path_;
  std::string boot_;
  net::OutputFile file_;
  std::unique_ptr<recording::WritableFile> marks_;  // Null until they have been replaced.
  std::string unwritten_;
  std::vector<Gap> unwritten_gaps_;
  std::vector<Gap> gaps_;      // Written, and not yet handed over.
  std::string in_moved_file_;  // Past the bookmark, and not yet fetched again.
  std::optional<FileMark> written_;
  std::optional<FileMark> synced_;  // The first of `marks_`.
  std::optional<FileMark> whole_;   // The furthest that held when it was opened.
  bool saved_ = true;
  bool may_repeat_ = false;
  bool has_tail_ = false;  // Past the bookmark that it was opened with.
};

}  // namespace wam::feed
