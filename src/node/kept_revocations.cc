#include "node/kept_revocations.h"

#include <spdlog/spdlog.h>

#include "admin/changes.h"
#include "base/error.h"
#include "recording/whole_file.h"

namespace wam::node {
namespace {

constexpr Format kNoteFormat{{'W', 'R', 'V'}, 1};

struct Note {
  std::uint64_t cluster = 0;
  std::vector<std::string> serials;
  std::vector<recording::RevokedHolder> holders;
};

std::filesystem::path path_of(const net::ClusterFile& file) {
  return file.path.parent_path() / "revocations-seen";
}

}  // namespace

recording::Settings kept_revocations(const net::ClusterFile& file) {
  recording::Settings known;
  admin::keep_revocations(known, file.settings);
  try {
    const auto note =
        recording::read_value<Note>(recording::real_file_system(), path_of(file), kNoteFormat);
    if (note && note->cluster == file.settings.cluster) {
      admin::keep_revocations(known, {.revoked = note->serials, .revoked_holders = note->holders});
    }
  } catch (const Error& error) {
    spdlog::warn("cannot read the revocations that this node knew: {}", error.what());
  }
  return known;
}

void write_revocations(const net::ClusterFile& file, const recording::Settings& known) {
  try {
    recording::replace_file(
        recording::real_file_system(), path_of(file), kNoteFormat,
        serial::encode(Note{file.settings.cluster, known.revoked, known.revoked_holders}));
  } catch (const Error& error) {
    spdlog::warn("cannot keep the revocations beside the cluster file: {}", error.what());
  }
}

}  // namespace wam::node
