// A file of a feed that has no gap and no repeat, however the program before ended. Beside it is
// FILE.bookmark, which says how many of its bytes are whole and which report comes next. Bytes past
// those are fetched again.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "feed/merger.h"
#include "net/output_file.h"

namespace wam::feed {

// What FILE.bookmark holds.
struct FileMark {
  Bookmark feed;
  std::uint64_t inode = 0;  // Another file may have been put in its place.
  std::uint64_t size = 0;
};

// All throw Error. After that, only a new one can go on.
class FeedFile {
 public:
  // Without `resume`, any bookmark is ignored and all that the file holds is kept.
  FeedFile(const std::filesystem::path& path, bool resume);

  [[nodiscard]] static std::filesystem::path bookmark_path(const std::filesystem::path& path);
  [[nodiscard]] std::optional<Bookmark> bookmark() const;

  void add(std::string_view bytes) { unwritten_ += bytes; }
  // Writes what has been added, which is all that comes before `reached`.
  void write(const std::optional<Bookmark>& reached);
  // Makes that last through a loss of power, and moves the bookmark there.
  void save();

 private:
  std::filesystem::path path_;
  net::OutputFile file_;
  std::string unwritten_;
  std::optional<FileMark> written_;
  bool saved_ = true;
  bool has_tail_ = false;  // Past the bookmark that it was opened with.
};

}  // namespace wam::feed
