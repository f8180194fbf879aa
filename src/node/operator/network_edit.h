// Puts an edited network description in force, without undoing anybody's newer edit. A folder
// remembers, in a small file, which revision it was saved from or last applied as. Everything
// throws Error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "net/cluster_file.h"

namespace wam::node {

// None if the folder does not say, or speaks of another cluster.
[[nodiscard]] std::optional<std::uint32_t> revision_of(const std::filesystem::path& folder,
                                                       std::uint64_t cluster);
void note_revision(const std::filesystem::path& folder, const recording::Settings& settings);

// The folder's description, at the revision that it has noted.
[[nodiscard]] Network read_revision(const std::filesystem::path& folder, std::uint64_t cluster);

struct Consent {
  bool remove = false;
  bool undo = false;
};

// `edited_from` is revision_of() the folder that `wanted` came from.
void edit_network(recording::Settings& settings, Network wanted,
                  std::optional<std::uint32_t> edited_from, Consent consent);

}  // namespace wam::node
