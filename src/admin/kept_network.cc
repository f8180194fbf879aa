#include "admin/kept_network.h"

#include <fmt/core.h>

#include "admin/network_edit.h"
#include "base/error.h"
#include "net/keys.h"
#include "recording/lineage.h"
#include "recording/reference_point.h"
#include "recording/whole_file.h"

namespace wam::admin {
namespace {

namespace fs = std::filesystem;

constexpr const char* kInForce = "network";
constexpr const char* kComing = "network.new";
constexpr const char* kLineageFile = "lineage";
constexpr Format kLineageFormat{{'W', 'K', 'L'}, 1};

// A point in some history. 0.4.0 kept no lineage.
struct Moment {
  recording::Position at;
  recording::Lineage lineage;
};

struct Kept {
  Revision revision;
  Moment moment;
};

enum class Answer : std::uint8_t { kNo, kPerhaps, kYes };

Answer leads_to(const Moment& from, const Moment& to) {
  if (from.at > to.at) {
    return Answer::kNo;
  }
  if (from.lineage.empty() || to.lineage.empty() || !recording::is_complete(to.lineage)) {
    return from.at.epoch == to.at.epoch ? Answer::kYes : Answer::kPerhaps;
  }
  return recording::last_common_tick(from.lineage, to.lineage) >= from.at.tick ? Answer::kYes
                                                                               : Answer::kNo;
}

// Not file.network_folder, which may be the user's own survey, and stays.
fs::path shelf_of(const net::ClusterFile& file) { return file.keys_folder / "authority"; }

std::optional<Kept> kept_in(const fs::path& folder, std::uint64_t cluster) {
  const std::optional<Revision> revision = revision_of(folder, cluster);
  if (!revision) {
    return std::nullopt;
  }
  const auto lineage = recording::read_value<recording::Lineage>(
      recording::real_file_system(), folder / kLineageFile, kLineageFormat);
  return Kept{*revision,
              {revision->in_force_at.value_or(recording::Position{}),
               lineage.value_or(recording::Lineage{})}};
}

// A description is written beside the last, its revision at the end, and then takes its place. This
// takes that last step, for a command that may have been cut short.
fs::path folder_in_force(const net::ClusterFile& file) {
  fs::path folder = shelf_of(file) / kInForce;
  if (const fs::path coming = shelf_of(file) / kComing;
      revision_of(coming, file.settings.cluster) && !fs::exists(folder)) {
    std::error_code failure;
    fs::rename(coming, folder, failure);
    if (failure && !fs::exists(folder)) {  // Another command may have been quicker.
      throw Error("{}: cannot be renamed: {}", coming.string(), failure.message());
    }
    recording::real_file_system().sync_folder(shelf_of(file));
  }
  return folder;
}

// In one step, so that no half of a description is ever found.
void discard(const fs::path& folder) {
  if (fs::exists(folder)) {
    const fs::path bin = folder.parent_path() / "discarded";
    fs::remove_all(bin);
    fs::create_directory(bin);
    fs::rename(folder, bin / kInForce);
    fs::remove_all(bin);
  }
}

bool is_as_noted(const fs::path& folder, std::uint64_t cluster) try {
  recording::Settings found{.cluster = cluster};
  read_revision(folder, found);
  const Revision noted = revision_of(folder, cluster).value();
  return !noted.contents || noted.is_of(found.network);
} catch (const Error&) {
  return false;
}

void require_as_noted(const fs::path& folder, std::uint64_t cluster) {
  if (!is_as_noted(folder, cluster)) {
    throw Error(
        "{}: this copy of the network description is damaged; put it back from a backup, or delete "
        "it to go on with an earlier description",
        folder.string());
  }
}

}  // namespace

void keep_network_in_force(const net::ClusterFile& file, const recording::Settings& settings) {
  if (!net::has_authority(file)) {
    return;
  }
  const fs::path folder = folder_in_force(file);
  const std::optional<Kept> kept = kept_in(folder, settings.cluster);
  const Moment now{settings.since, settings.lineage};
  const bool is_same = kept && kept->revision.is_of(settings.network);
  const bool needs_mending = is_same && !is_as_noted(folder, settings.cluster);
  const bool is_kept = is_same && maintenance_in(folder) == settings.maintenance;
  if (!needs_mending && (kept ? is_kept || leads_to(now, kept->moment) != Answer::kNo
                              : settings.network.revision == 1)) {
    return;
  }
  recording::FileSystem& files = recording::real_file_system();
  const fs::path coming = shelf_of(file) / kComing;
  discard(coming);
  files.make_folder(coming);
  recording::replace_file(files, coming / kLineageFile, kLineageFormat,
                          serial::encode(settings.lineage));
  write_revision(coming, settings);
  // Blanks at the ends of a name do not survive, and that must not pass for damage.
  recording::Settings as_read = settings;
  read_revision(coming, as_read);
  note_revision(coming, as_read);

  if (kept && leads_to(kept->moment, now) != Answer::kYes) {
    const fs::path aside = shelf_of(file) / fmt::format("{}-{}-{}", kInForce, kept->moment.at.epoch,
                                                        kept->moment.at.tick);
    discard(aside);  // The same, from before that history was last in force.
    fs::rename(folder, aside);
  } else {
    discard(folder);
  }
  folder_in_force(file);
}

fs::path newest_network(const net::ClusterFile& file) {
  fs::path folder = folder_in_force(file);
  if (!revision_of(folder, file.settings.cluster)) {
    return file.network_folder;
  }
  require_as_noted(folder, file.settings.cluster);
  return folder;
}

void take_newer_network(const net::ClusterFile& file, recording::Settings& of_copy) {
  const Moment copy{of_copy.since, of_copy.lineage};
  std::optional<fs::path> best;
  std::pair best_rank(Answer::kPerhaps, recording::Position{});
  for (const fs::directory_entry& entry : fs::directory_iterator(shelf_of(file))) {
    const std::optional<Kept> kept = kept_in(entry.path(), of_copy.cluster);
    if (!kept || kept->revision.number < of_copy.network.revision) {
      continue;
    }
    const std::pair rank(
        kept->revision.in_force_at ? leads_to(copy, kept->moment) : Answer::kPerhaps,
        kept->moment.at);
    // A change of maintenance alone makes no new revision.
    const bool is_newer =
        kept->revision.number > of_copy.network.revision || rank.first == Answer::kYes;
    if (is_newer && rank >= best_rank) {
      best = entry.path();
      best_rank = rank;
    }
  }
  if (best) {
    require_as_noted(*best, of_copy.cluster);
    const std::optional<Geodetic> point = recording::reference_point(of_copy);
    read_revision(*best, of_copy);
    of_copy.reference_point = point;
  }
}

}  // namespace wam::admin
