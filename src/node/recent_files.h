// Syncs what a data folder has lately been given.
#pragma once

#include <filesystem>

namespace wam::node {

// Whoever copied or moved the folder may not have synced it, and audits would vouch for what only
// memory holds. Nothing tells every copy from the original, so each start does this.
void sync_recent_files(const std::filesystem::path& folder);

}  // namespace wam::node
