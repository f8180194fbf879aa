#include "cluster/upkeep/repairs.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>

namespace wam::cluster::upkeep {
namespace {

// Longer than any catching up. A node that stays busy, or is so on and off, must still get its
// copies, so it has to earn its next pause.
constexpr Duration kLongestPause = 30s;
constexpr int kCalmPerPause = 10;

}  // namespace

Repairs::Repairs(Shell& shell, Jobs& jobs, Roster& roster, AuditLog log)
    : shell_(shell),
      roster_(roster),
      receptions_(Matter::kReceptions, shell, jobs, roster, budget_),
      reports_(Matter::kReports, shell, jobs, roster, budget_),
      log_(std::move(log)),
      polled_at_(shell.now()) {}

Effort Repairs::next_effort(bool busy) {
  const SteadyTime now = shell_.now();
  const Duration passed = now - std::exchange(polled_at_, now);
  paused_ =
      std::clamp<Duration>(paused_ + (busy ? passed : -passed / kCalmPerPause), 0s, kLongestPause);
  if (!busy) {
    return Effort::kUsual;
  }
  return paused_ < kLongestPause ? Effort::kOnlyThePresent : Effort::kNoScrub;
}

void Repairs::poll(const UpkeepInput& input, Floors floors) {
  if (floors.at_least(log_.floors) != floors) {  // They were wrong, and have been put right.
    start_afresh();
  }
  log_.floors = floors;
  if (roster_.duties() != duties_ || input.settings.lineage != log_.lineage) {
    log_ = log();
    log_.keep_to(input.settings.lineage, input.settled_tick());
    duties_ = roster_.duties();
    receptions_.restart(log_.progress_of(duties_->share()), log_.receptions_scrub,
                        log_.receptions_read);
    reports_.restart(duties_->voter ? log_.reports : Progress{}, log_.reports_scrub,
                     log_.reports_read);
  }
  const Effort effort = next_effort(input.busy);
  receptions_.poll(input, floors, effort);
  if (duties_->voter) {
    reports_.poll(input, floors, effort);
  }
}

void Repairs::on_slice(NodeId from, Slice slice) {
  Repairer& repairer = slice.matter == Matter::kReceptions ? receptions_ : reports_;
  repairer.on_slice(from, std::move(slice));
}

void Repairs::seek_lost_again() {
  receptions_.seek_lost_again();
  reports_.seek_lost_again();
}

void Repairs::retry_now() {
  receptions_.retry_now();
  reports_.retry_now();
}

void Repairs::start_afresh() {
  log_ = {};
  duties_.reset();
  receptions_.restart({}, {}, {});
  reports_.restart({}, {}, {});
}

WallTime Repairs::all_read_since() const {
  const WallTime since = receptions().scrub_times().all_read_since;
  return duties_ && duties_->voter ? std::min(since, reports().scrub_times().all_read_since)
                                   : since;
}

AuditLog Repairs::log() const {
  AuditLog log = log_;
  if (duties_) {
    log.note(duties_->share(), receptions().progress());
    log.reports = duties_->voter ? reports().progress() : log.reports;
    log.receptions_scrub = receptions().left_to_scrub();
    log.reports_scrub = reports().left_to_scrub();
    log.receptions_read = receptions().scrub_times();
    log.reports_read = reports().scrub_times();
  }
  return log;
}

void Repairs::add_to(UpkeepSummary& summary) const {
  for (const Repairer* repairer : {&receptions_, &reports_}) {
    for (const auto& [name, count] : repairer->counters()) {
      summary.counters[name] += count;
    }
  }
  summary.counters["ticks_to_audit"] = receptions().ticks_left();
  summary.counters["report_ticks_to_audit"] = reports().ticks_left();
  summary.counters["publications_lost"] = reports().loss().value_or(Agenda::Loss{}).parts;
  for (const Stretch& stretch : reports().backlog()) {
    summary.reports_sought.emplace_back(stretch.first, stretch.last);
  }
  std::set<std::string> problems{receptions().hindrance(), reports().hindrance()};
  problems.erase("");
  if (const auto loss = receptions().loss()) {
    problems.insert(loss_text(Matter::kReceptions, *loss));
  }
  if (const auto loss = reports().loss()) {
    problems.insert(loss_text(Matter::kReports, *loss));
  }
  summary.problems.insert(summary.problems.end(), problems.begin(), problems.end());
}

}  // namespace wam::cluster::upkeep
