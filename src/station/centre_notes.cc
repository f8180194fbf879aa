#include "station/centre_notes.h"

#include "recording/whole_file.h"

namespace wam::station {
namespace {

constexpr Format kNotesFormat{{'W', 'S', 'C'}, 1, Versions::kEditions};

// Agents kept this in place of notes while they knew of only one centre.
constexpr Format kNodesFileFormat{{'W', 'S', 'N'}, 1, Versions::kEditions};
struct NodesFile {
  Digest cluster_file = 0;
  cluster::NodeList nodes;
};

std::vector<CentreNote> read_notes(recording::FileSystem& disk, const recording::Path& folder) {
  using Notes = std::vector<CentreNote>;
  if (auto notes = recording::read_value<Notes>(disk, folder / "centres", kNotesFormat)) {
    return std::move(*notes);
  }
  const auto old = recording::read_value<NodesFile>(disk, folder / "nodes", kNodesFileFormat);
  return old ? Notes{{.cluster_file = old->cluster_file, .nodes = old->nodes}} : Notes{};
}

Bytes without_ticks(std::vector<CentreNote> notes) {
  for (CentreNote& note : notes) {
    note.mark.tick = 0;
  }
  return serial::encode(notes);
}

}  // namespace

bool take_news(CentreNote& ours, const CentreNote& found, Digest given, bool is_connected) {
  const Bytes before = serial::encode(ours);
  const cluster::HistoryMark& running = ours.mark.branch != 0 ? ours.mark : found.mark;
  const bool is_newer = !is_connected && replaces(found.nodes, ours.nodes, running);
  if (found.cluster_file == given && (ours.cluster_file != given || is_newer)) {
    ours.cluster_file = given;
    ours.nodes = found.nodes;
  }
  // A mark that is out of date does no harm, and one of another branch may show that history was
  // set back.
  if (found.mark > ours.mark || (found.mark.branch != 0 && found.mark.branch != ours.mark.branch)) {
    ours.mark = found.mark;
  }
  return serial::encode(ours) != before;
}

std::vector<CentreNote> NotesFile::look() {
  const std::vector<CentreNote> notes = read_notes(disk_, folder_);
  const Bytes before = std::exchange(read_, serial::encode(notes));
  return read_ != before && read_ != offered_ ? notes : std::vector<CentreNote>{};
}

void NotesFile::keep(const std::vector<CentreNote>& notes) {
  offered_ = serial::encode(notes);
  if (offered_ != read_) {
    recording::replace_file(disk_, folder_ / "centres", kNotesFormat, offered_);
    read_ = offered_;
  }
}

void NotesFile::keep_members(const std::vector<CentreNote>& notes) {
  if (const Bytes members = without_ticks(notes);
      std::exchange(members_tried_, members) != members) {
    keep(notes);
  }
}

}  // namespace wam::station
