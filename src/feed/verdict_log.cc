#include "feed/verdict_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <utility>

#include "protocol/reason_text.h"

namespace wam::feed {

void VerdictLog::on_welcome(const cluster::Welcome& welcome) {
  names_.members = welcome.members;
  names_.network = welcome.network;
}

void VerdictLog::on_publication(const engine::Publication& publication) {
  constexpr int kEmptySkyAfterSeconds = 10;
  note_unchecked_time(publication);
  if (!publication.reports.empty()) {
    empty_seconds_ = 0;
  }
  if (!publication.verdict) {
    return;
  }
  note(*publication.verdict);
  if (publication.verdict->fitness != engine::Fitness::kUnfit &&
      ++empty_seconds_ == kEmptySkyAfterSeconds) {
    spdlog::info("{}no reports: the cluster serves, and has no aircraft that it can place",
                 prefix_);
  }
}

void VerdictLog::note_unchecked_time(const engine::Publication& publication) {
  unchecked_time_.on_publication(publication);
  const bool is_unchecked = unchecked_time_.seen_lately(publication.tick.time);
  if (std::exchange(warned_of_time_, is_unchecked) == is_unchecked) {
    return;
  }
  if (is_unchecked) {
    spdlog::warn("{}{}", prefix_, cluster::kTimeUncheckedText);
  } else {
    spdlog::info("{}no report has had an unchecked time for a minute", prefix_);
  }
}

void VerdictLog::note(const engine::Verdict& verdict) {
  std::vector<engine::Cause> causes;
  std::vector<std::string> reasons;
  for (const engine::Verdict::Reason& reason : verdict.reasons) {
    causes.push_back(reason.cause);
    reasons.push_back(cluster::reason_text(reason, names_));
  }
  if (std::exchange(causes_, causes) == causes) {
    return;
  }
  if (causes.empty()) {
    spdlog::info("{}the service is fit", prefix_);
  } else {
    spdlog::warn("{}the service is {}: {}", prefix_, name(verdict.fitness),
                 fmt::join(reasons, "; "));
  }
}

}  // namespace wam::feed
