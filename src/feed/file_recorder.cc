#include "feed/file_recorder.h"

#include <spdlog/spdlog.h>
#include <array>
#include <utility>

#include "base/contains.h"

namespace wam::feed {

FileRecorder::FileRecorder(const OutletOptions& options, const std::filesystem::path& path,
                           OutputFormat format, const std::optional<Bookmark>& reached,
                           std::string boot)
    : name_(path.string()),
      file_(path, std::move(boot)),
      gaps_(path),
      outputs_(fan_out_for(options, FanOut::Wants::kEverything)),
      supply_(options.supply(loop_, name_, outputs_)) {
  outputs_.add(gap_watcher([this, format](Gap gap) {
    gap.noticed = machine_time();
    file_.add(gap);
    if (format == OutputFormat::kJson) {
      file_.add(fmt::format("{{\"gap_from_ns\":{},\"gap_to_ns\":{}}}\n", gap.from.ns, gap.to.ns));
    }
  }));
  auto writer = live_writer(options, format, [this](std::string_view block) { file_.add(block); });
  writer_ = writer.get();
  outputs_.add(std::move(writer));
  if (reached) {
    file_.begin(*reached);
  }
  if (const auto bookmark = file_.bookmark()) {
    resume(*bookmark);
    writer_->inherit(file_.bookmark()->open_tracks);
  } else {
    supply_->start(options.feed.from_seq);
  }
}

void FileRecorder::resume(const Bookmark& bookmark) {
  if (!supply_->resume(bookmark)) {
    file_.accept_tail([&](ByteView tail) { gaps_.keep_tail(time_of(*file_.bookmark()), tail); });
    static_cast<void>(supply_->resume(*file_.bookmark()));
  } else if (!is_in_a_picture(bookmark)) {
    spdlog::info("{} goes on from its bookmark, at report {}", name_, bookmark.next_seq);
    if (file_.may_repeat()) {
      spdlog::warn(
          "{} was taken away after the machine stopped, so the old file may also hold up to 1 s "
          "of the reports from there on. With --rotate-every, only finished files need be taken.",
          name_);
    }
  }
}

bool FileRecorder::step() {
  try {
    supply_->step();
  } catch (const BrokenFeed&) {
    if (!file_.is_taken()) {
      write();
    }
    save();
    throw;
  }
  if (file_.is_taken()) {
    spdlog::warn(
        "{} was moved, deleted or cut short, so a new one begins. If it was copied first, "
        "the copy may lack its last reports.",
        name_);
    save();
    return false;
  }
  write();
  return true;
}

void FileRecorder::write() {
  // So a number that no publisher has never becomes a bookmark.
  if (const auto origin = supply_->origin()) {
    file_.begin(*origin);
  }
  std::optional<Bookmark> reached = supply_->bookmark();
  if (reached) {
    reached->open_tracks = writer_->open_tracks();
    reached->told_until = outputs_.told_until().value_or(WallTime{});
  }
  if (!file_.write(reached)) {
    outputs_.set_told_until(told_until(file_.bookmark().value()));
  }
}

// Until a saved bookmark is past a gap, a failure would make that gap longer.
void FileRecorder::save() {
  file_.save();
  file_.hand_over_gaps([&](const Gap& gap) {
    if (file_.bookmark()) {  // A pipe has no folder of its own.
      gaps_.add(gap);
    }
    spdlog::warn("{} goes on after {}{}", name_, gap_text(gap),
                 file_.bookmark() ? ", which is fetched into " + gaps_.path().string() : "");
  });
}

void FileRecorder::finish() {
  supply_->finish();
  if (!file_.is_taken()) {
    write();
  }
  save();
  if (const auto bookmark = file_.bookmark(); bookmark && !is_in_a_picture(*bookmark)) {
    spdlog::info("{} will go on from report {}", name_, bookmark->next_seq);
  }
}

void require_format(const std::filesystem::path& path, OutputFormat format) {
  constexpr std::array<std::uint8_t, 4> kCategories{19, 20, 21, 23};
  Bytes first;
  try {
    const auto file = is_regular_file(path) ? recording::real_file_system().open(path) : nullptr;
    first = file ? file->read(0, 1) : Bytes{};
  } catch (const std::runtime_error&) {
    return;  // A disk's trouble is for that output alone.
  }
  const bool is_json = format == OutputFormat::kJson;
  // A loss of power may leave zeros.
  if (!first.empty() && first[0] != 0 &&
      !(is_json ? first[0] == '{' : contains(kCategories, first[0]))) {
    throw Error("{}: holds something other than a feed's {}; name another file", path.string(),
                is_json ? "JSON" : "ASTERIX");
  }
}

}  // namespace wam::feed
