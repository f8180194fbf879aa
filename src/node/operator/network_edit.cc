#include "node/operator/network_edit.h"

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "geo/network_csv.h"
#include "geo/network_review.h"
#include "recording/settings_log.h"
#include "recording/whole_file.h"

namespace wam::node {
namespace {

constexpr const char* kRevisionFile = "revision.txt";

// A file saved with a filter on, or cut short, looks just like a wish to remove the rest.
void refuse_removals(const std::vector<std::string>& changes) {
  if (const auto count = std::ranges::count_if(changes, is_removal); count > 0) {
    throw Error(
        "this would {}, and make {} removals in all; add --remove if that is meant, or keep "
        "the row with \"no\" in a column \"enabled\"",
        *std::ranges::find_if(changes, is_removal), count);
  }
}

// A folder that does not know its revision may only add what is new.
void refuse_undoing(const recording::Settings& settings, const Network& wanted,
                    std::optional<std::uint32_t> edited_from) {
  constexpr const char* kRemedy =
      "`wam changes` lists the edits; make yours again in a copy from `wam network save`, or add "
      "--undo if this is meant";
  if (edited_from && *edited_from < settings.network.revision) {
    throw Error("this is an edit of revision {}, and revision {} is in force; {}", *edited_from,
                settings.network.revision, kRemedy);
  }
  if (const auto undone = recording::reversals(settings, wanted); !edited_from && !undone.empty()) {
    throw Error("this would {}, which may undo an edit that this folder has not seen; {}",
                undone.front(), kRemedy);
  }
}

}  // namespace

std::optional<std::uint32_t> revision_of(const std::filesystem::path& folder,
                                         std::uint64_t cluster) {
  std::ifstream file(folder / kRevisionFile);
  std::uint32_t revision = 0;
  std::uint64_t of_cluster = 0;
  file >> revision >> std::hex >> of_cluster;
  return file && of_cluster == cluster ? std::optional(revision) : std::nullopt;
}

void note_revision(const std::filesystem::path& folder, const recording::Settings& settings) {
  recording::replace_file(folder / kRevisionFile,
                          fmt::format("{} {:016x}\n", settings.network.revision, settings.cluster));
}

Network read_revision(const std::filesystem::path& folder, std::uint64_t cluster) {
  Network network = read_network(folder);
  network.revision = revision_of(folder, cluster).value_or(network.revision);
  return network;
}

void edit_network(recording::Settings& settings, Network wanted,
                  std::optional<std::uint32_t> edited_from, Consent consent) {
  const std::vector<std::string> changes = network_changes(settings.network, wanted);
  if (changes.empty()) {
    return;
  }
  if (!consent.undo) {
    refuse_undoing(settings, wanted, edited_from);
  }
  if (!consent.remove) {
    refuse_removals(changes);
  }
  wanted.revision = settings.network.revision + 1;
  settings.network = std::move(wanted);
}

}  // namespace wam::node
