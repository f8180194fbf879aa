#include "engine/calibration/fit/candidate.h"

namespace wam::engine {
namespace {

// Whether it is of the size that a few metres a second give in its span.
bool is_a_creep(const Candidate& onset, const Branch& branch) {
  if (onset.fault.dimensions() < 3) {
    return false;
  }
  const double sigma_m = sizes_of(onset.fault.kind)[*branch.size].sigma_m;
  return (sigma_m == 100 && *onset.began_in >= kShortestCreep &&
          *onset.began_in <= kLongestCreep / 2) ||
         (sigma_m == 300 && *onset.began_in >= 4 * kShortestCreep);
}

}  // namespace

Story Candidate::applied_to(Story story) const {
  const AdoptedFault* const before = story.find(fault);
  const Eigen::Vector3d value_m = before != nullptr ? before->value_m : Eigen::Vector3d::Zero();
  story.drop(fault);
  story.drop(instead_of.value_or(fault));
  if (const auto size = branches.front().size) {
    story.faults.push_back({fault, *size, value_m});
  }
  return story;
}

bool prune(Candidate& candidate) {
  std::erase_if(candidate.branches, [&](const Branch& branch) {
    return !(branch.log_odds > candidate.least_log_odds()) ||
           (candidate.began_in && branch.size &&
            sizes_of(candidate.fault.kind)[*branch.size].in_feet) ||
           (candidate.began_in && branch.log_ratio < kLeastOnsetLogRatio &&
            !is_a_creep(candidate, branch));
  });
  return !candidate.branches.empty();
}

}  // namespace wam::engine
