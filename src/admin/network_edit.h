// Puts an edited network description in force, without undoing anybody's newer edit. A folder
// remembers, in a small file, which revision it was saved from or last applied as. Everything
// throws Error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "net/cluster_file.h"

namespace wam::admin {

// Numbers are used again after a break in history, so the rest tells revisions apart. 0.3.0 noted
// only the number.
struct Revision {
  std::uint32_t number = 0;
  std::optional<Digest> contents;
  std::optional<recording::Position> in_force_at;
  bool is_of_another_cluster = false;

  [[nodiscard]] bool is_of(const Network& network) const;  // Surely.
};

// None if the folder does not say, or speaks of another cluster.
[[nodiscard]] std::optional<Revision> revision_of(const std::filesystem::path& folder,
                                                  std::uint64_t cluster);
// As that. Where the folder speaks only of other clusters, as it does of one that has been rebuilt,
// only its contents can show that it began with the description in force.
[[nodiscard]] std::optional<Revision> edited_from(const std::filesystem::path& folder,
                                                  const recording::Settings& settings);
void note_revision(const std::filesystem::path& folder, const recording::Settings& settings);
// The folder has been taken as an edit of `network`, so a centre that still has that may follow.
// Unless the folder `is_known` to be one, that centre still asks whether it would undo its own
// edits.
void note_ancestor(const std::filesystem::path& folder, const Network& network, bool is_known);
// The description, its reference point, the maintenance of its stations, and that note.
void write_revision(const std::filesystem::path& folder, const recording::Settings& settings);

void write_reference_point(const std::filesystem::path& folder,
                           const recording::Settings& settings);
void write_maintenance(const std::filesystem::path& folder, const recording::Settings& settings);
// None if the folder does not say.
[[nodiscard]] std::optional<std::vector<recording::Maintenance>> maintenance_in(
    const std::filesystem::path& folder);

// Gives `settings` the folder's description, at the revision that it has noted, and its reference
// point and maintenance if it has them.
void read_revision(const std::filesystem::path& folder, recording::Settings& settings);

struct Consent {
  bool remove = false;
  bool undo = false;
};

// `edited_from` is that of the folder that `wanted` came from.
void edit_network(recording::Settings& settings, Network wanted,
                  const std::optional<Revision>& edited_from, Consent consent);

void disable_station(recording::Settings& settings, const recording::Maintenance& work);
void enable_station(recording::Settings& settings, StationId station);
// Also of those that were removed.
void end_maintenance_of_enabled(recording::Settings& settings);

}  // namespace wam::admin
