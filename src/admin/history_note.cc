#include "admin/history_note.h"

#include <optional>

#include "base/contains.h"
#include "base/error.h"
#include "base/folder_lock.h"
#include "recording/lineage.h"
#include "recording/whole_file.h"

namespace wam::admin {
namespace {

using recording::Branch;

constexpr Format kNoteFormat{{'W', 'H', 'N'}, 5, Versions::kEditions};
constexpr engine::TickNumber kTicksBetweenNotes = 2s / engine::kTickLength;

struct Note {
  std::uint64_t cluster = 0;
  recording::Lineage lineage;
  engine::TickNumber seen = 0;
  std::optional<Branch> newest_break;
  serial::Edition<2> edition_2;
  bool was_left_open = false;
  serial::Edition<5> edition_5;
  std::uint64_t seq_clock = 0;

  [[nodiscard]] bool left_open() const { return was_left_open || (seen != 0 && lineage.empty()); }
};

std::filesystem::path path_of(const net::ClusterFile& file) {
  return file.path.parent_path() / "history-seen";
}

// It only adds to what status says, so a folder that cannot be used is no reason to fail.
Note read_note(const net::ClusterFile& file) {
  try {
    const auto note =
        recording::read_value<Note>(recording::real_file_system(), path_of(file), kNoteFormat);
    return note && note->cluster == file.settings.cluster ? *note : Note{};
  } catch (const Error&) {
    return {};
  }
}

void write_note(const net::ClusterFile& file, const Note& note) {
  try {
    const FolderLock lock(file.path.parent_path(), 1s);
    recording::replace_file(recording::real_file_system(), path_of(file), kNoteFormat,
                            serial::encode(note));
  } catch (const Error&) {
    return;
  }
}

// They may be copied to new machines.
void write_note_in_first_bundles(const net::ClusterFile& file, const Note& note) {
  for (const recording::Member& member : file.settings.members) {
    const auto bundle = net::ClusterFile::in(file.path.parent_path() / "bundles" / member.name,
                                             {.cluster = note.cluster});
    if (std::error_code unused;
        std::filesystem::exists(bundle.path, unused) && !has_seen_history(bundle)) {
      write_note(bundle, note);
    }
  }
}

}  // namespace

void mark_break(const net::ClusterFile& file, cluster::NodeStatus& status) {
  recording::Lineage& lineage = status.lineage;
  Note note = read_note(file);
  // Until then the newest branch may turn out to be a dead fork.
  const bool settled =
      status.serving && !lineage.empty() && status.settled.tick >= lineage.back().first_tick;
  // A node that returns may hear of new ticks before it has the branches that they belong to.
  const bool is_stale =
      settled && contains(note.lineage, lineage.back()) && note.lineage.back() != lineage.back();
  if (settled && !is_stale &&
      (lineage != note.lineage || status.settled.tick >= note.seen + kTicksBetweenNotes)) {
    const std::optional<Branch> found =
        note.lineage.empty() ? std::nullopt
                             : recording::find_break(note.lineage, note.seen, lineage);
    note = {.cluster = file.settings.cluster,
            .lineage = lineage,
            .seen = status.settled.tick,
            .newest_break = found ? found : note.newest_break,
            .was_left_open = note.left_open(),
            .seq_clock = std::max(note.seq_clock, status.seq_clock)};
    write_note(file, note);
    write_note_in_first_bundles(file, note);
  }
  for (Branch& branch : lineage) {
    if (branch == note.newest_break) {
      recording::mark_as_break(branch);
    }
  }
}

bool has_seen_history(const net::ClusterFile& file) { return !read_note(file).lineage.empty(); }

void copy_history_note(const net::ClusterFile& from, const net::ClusterFile& to) {
  if (const Note note = read_note(from); note.seen != 0) {
    write_note(to, note);
  }
}

bool has_seen_branch(const net::ClusterFile& file, const Branch& branch) {
  return contains(read_note(file).lineage, branch);
}

cluster::BundleNote bundle_note(const net::ClusterFile& file) {
  const Note note = read_note(file);
  return {.seen = {note.lineage.empty() ? 0 : note.lineage.back().id, note.seen},
          .left_open = note.left_open(),
          .seq_clock = note.seq_clock};
}

void leave_history_open(const net::ClusterFile& file) {
  if (!has_seen_history(file)) {
    write_note(file, {.cluster = file.settings.cluster, .seen = 1});
  }
}

}  // namespace wam::admin
