// Writes a supply to a file, from its bookmark on. Whatever the supply cannot give is named as a
// gap, once, however often the writing fails. Not thread-safe.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "feed/feed_file.h"
#include "feed/joining/gaps.h"
#include "feed/outlet.h"

namespace wam::feed {

// All throw Error. After that, only a new one can go on.
class FileRecorder {
 public:
  // `reached` is for a file that has lost its bookmark.
  FileRecorder(const OutletOptions& options, const std::filesystem::path& path, OutputFormat format,
               const std::optional<Bookmark>& reached = {}, std::string boot = boot_id());

  // Writes what comes in a moment. False once the file has been taken away.
  [[nodiscard]] bool step();
  // Makes all that is written last through a loss of power, and has its gaps fetched.
  void save();
  // As FeedFile's.
  bool rotate(const std::filesystem::path& finished) { return file_.rotate(finished); }
  void finish();

  [[nodiscard]] std::optional<Bookmark> bookmark() const { return file_.bookmark(); }
  [[nodiscard]] bool has_got_further() const { return supply_->origin().has_value(); }

 private:
  void resume(const Bookmark& bookmark);
  void write();

  std::string name_;
  FeedFile file_;
  joining::GapFolder gaps_;
  FanOut outputs_;
  Consumer* writer_ = nullptr;  // One of those.
  net::Loop loop_;
  std::unique_ptr<Supply> supply_;
};

// Throws Error if the file holds anything but that format, so that a slip spoils no other file.
void require_format(const std::filesystem::path& path, OutputFormat format);

}  // namespace wam::feed
