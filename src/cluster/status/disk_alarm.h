// Remembers that writing one kind of thing fails, and logs only the changes.
#pragma once

#include <fmt/core.h>
#include <string>
#include <utility>
#include <vector>

#include "cluster/peers/mesh.h"

namespace wam::cluster {

class DiskAlarm {
 public:
  DiskAlarm(Mesh& mesh, std::string what) : mesh_(mesh), what_(std::move(what)) {}

  // Takes the outcome of a write: its error, or an empty string. Returns whether it succeeded.
  bool note(const std::string& error) {
    const bool was_raised = !error_.empty();
    error_ = error;
    if (error.empty()) {
      if (was_raised) {
        mesh_.shell().log(Severity::kInfo, fmt::format("saving {} works again", what_));
      }
      return true;
    }
    failed_ = mesh_.now();
    mesh_.count("disk_writes_failed");
    if (!was_raised) {
      mesh_.shell().log(Severity::kError, sentence());
    }
    return false;
  }

  [[nodiscard]] bool failed_within(Duration span) const {
    return !error_.empty() && mesh_.now() - failed_ < span;
  }

  void add_problem(std::vector<std::string>& problems) const {
    if (!error_.empty()) {
      problems.push_back(sentence());
    }
  }

 private:
  [[nodiscard]] std::string sentence() const {
    return fmt::format("{} cannot save {}: {}", mesh_.name_of(mesh_.self()), what_, error_);
  }

  Mesh& mesh_;
  std::string what_;
  std::string error_;
  SteadyTime failed_;
};

}  // namespace wam::cluster
