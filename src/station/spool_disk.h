// Which disk is a spool's own. Its folder cannot say, since an absent disk leaves an empty one in
// its place. So a refuge outside it notes the disk, and takes the files while that is away.
// Not thread-safe.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "net/mounts.h"
#include "station/held_folder.h"

namespace wam::station {

class SpoolDisk {
 public:
  // The refuge is the folder of the `noted` table.
  explicit SpoolDisk(net::MountTables tables) : tables_(std::move(tables)) {}

  [[nodiscard]] std::filesystem::path refuge() const { return tables_.noted.parent_path(); }

  // False while a disk that is noted or planned is absent, since that would later hide any file.
  [[nodiscard]] bool look_under(const std::filesystem::path& spool);
  // Notes the disk that the last look found. `folder` is held until its last file has left.
  void note(const std::shared_ptr<const HeldFolder>& folder);

  [[nodiscard]] const std::string& trouble() const { return trouble_; }  // For the operator.
  [[nodiscard]] bool may_hide_files() const { return found_.empty() || covers_; }
  [[nodiscard]] bool is_the_refuges() const;  // By the last look.

 private:
  net::MountTables tables_;
  std::filesystem::path found_;
  std::map<std::filesystem::path, std::weak_ptr<const HeldFolder>> used_;  // By mount point.
  bool covers_ = false;  // An earlier agent's spool.
  std::string trouble_;
};

}  // namespace wam::station
