#include "cluster/upkeep/repairer.h"

#include <fmt/format.h>
#include <algorithm>
#include <utility>

namespace wam::cluster::upkeep {
namespace {

constexpr Duration kRetryGap = 5s;
constexpr Duration kRestAfterFutileWrite = 15s;
constexpr Duration kLongestWork = 4s;  // That earns a rest. Any more was a stall.
// The scrub takes a hundredth of the time, but goes one to eight times as fast as history is
// written, and faster if a pass would otherwise end too late.
constexpr int kScrubRestFactor = 100;
constexpr Duration kShortestScrubGap = 400ms;
constexpr Duration kLongestScrubGap = 3s;
constexpr Duration kGapBetweenScrubs = 20s;
constexpr Duration kFirstScrubAfter = 5s;
constexpr TickNumber kStoringTicks = 80;  // 2 s, by when what is published is on disk.

// Whether what was fetched between two audits has gone again, or cannot be read.
bool was_futile(const Findings& before, const Findings& after) {
  const bool unread = !after.read_failure.empty() && after.restored != Findings::Restored{};
  return unread ? after.wants.size() >= before.wants.size()
                : after.wants.size() > before.wants.size();
}

}  // namespace

Duration longest_unread(const recording::Retention& retention) {
  return std::max<Duration>(14 * 24h, std::max(retention.receptions, retention.reports) / 8);
}

std::string loss_text(Matter matter, const Agenda::Loss& loss) {
  return fmt::format(
      "No node has a sound copy of {} between ticks {} and {}.{}",
      matter == Matter::kReceptions ? fmt::format("{} blocks or cuts", loss.parts)
                                    : fmt::format("the reports of {} ticks", loss.parts),
      loss.first, loss.last,
      loss.to_prepare ? " The release before the upgrade can still compute them: stop a voter, "
                        "run `wam prepare-upgrade` on its folder, and start it again."
                      : "");
}

Repairer::Repairer(Matter matter, Shell& shell, Jobs& jobs, Roster& roster, Budget& budget)
    : matter_(matter),
      shell_(shell),
      jobs_(jobs),
      roster_(roster),
      fetcher_(matter, shell, budget),
      scrub_at_(shell.now() + kFirstScrubAfter) {}

void Repairer::restart(const Progress& progress, const std::optional<Stretch>& scrub,
                       ScrubTimes times) {
  fetcher_.cancel();
  task_.reset();
  agenda_.restart(progress, scrub, times);
}

void Repairer::poll(const UpkeepInput& input, Floors floors, Effort effort) {
  effort_ = effort;
  agenda_.follow(*input.settled, floors.cuts());
  // A copy is known to be read only once in two passes, and those leave a third to spare.
  const Duration limit = longest_unread(input.settings.retention);
  const Duration unread = input.settled->tick.time - agenda_.scrub_times().all_read_since;
  pass_within_ = unread < limit * 5 / 6 ? limit / 3 : 0s;
  fetcher_.poll();
  if (const auto peer = fetcher_.peer(); peer && (fetcher_.is_stuck() || !roster_.is_live(*peer))) {
    fetcher_.cancel();
    roster_.note_silence(*peer);
    ask_next_peer();
  }
  if (task_ || auditing_) {
    return;
  }
  floors_ = floors;
  task_ = next_task();
  if (task_) {
    task_->may_come = may_come(task_->chunk, input);
    run_audit({});
  }
}

std::optional<Repairer::Task> Repairer::next_task() {
  const SteadyTime now = shell_.now();
  const bool rested = now >= backlog_at_;
  if (const std::optional<Stretch> chunk = agenda_.next(now)) {
    const bool due = agenda_.is_recent(*chunk) || (rested && effort_ != Effort::kOnlyThePresent);
    return due ? std::optional(Task{*chunk}) : std::nullopt;
  }
  const bool scrub = rested && effort_ == Effort::kUsual && now >= scrub_at_;
  const std::optional<Stretch> chunk = scrub ? agenda_.next_to_scrub() : std::nullopt;
  return chunk ? std::optional(Task{*chunk, true}) : std::nullopt;
}

void Repairer::run_audit(Fetcher::Fetched fetched) {
  const auto findings = std::make_shared<Findings>();
  const bool from_disk = task_->scrub && (agenda_.is_recent(task_->chunk) ||
                                          (task_->chunk.last + 1) % recording::kSpanTicks == 0);
  task_->worked += fetched.gathering;
  auditing_ = true;
  jobs_.write(
      Queue::kUpkeep,
      [findings, from_disk, scrub = task_->scrub, matter = matter_, duties = roster_.duties(),
       floors = floors_, chunk = task_->chunk,
       fetched = std::move(fetched)](recording::Recording& recording) {
        if (scrub) {
          recording.uncache(chunk.last);
        }
        if (from_disk) {
          recording.drop_caches();
        }
        *findings = matter == Matter::kReceptions
                        ? audit_receptions(recording, duties, floors, chunk, fetched.decode())
                        : audit_reports(recording, floors, chunk, fetched.decode());
      },
      [this, findings, started = shell_.now()](const std::string& error) {
        auditing_ = false;
        if (!task_) {
          return;
        }
        task_->worked += shell_.now() - started;
        if (error.empty()) {
          on_audited(std::move(*findings));
        } else {
          blame_disk(error);
        }
      });
}

void Repairer::count(const Findings& findings) {
  if (task_->scrub && !task_->findings && findings.wants.any_history()) {
    ++counters_["scrub_faults_found"];
  }
  counters_["cuts_repaired"] += findings.restored.cuts;
  counters_["blocks_repaired"] += findings.restored.blocks;
  counters_["publications_repaired"] += findings.restored.publications;
  counters_["checkpoints_repaired"] += findings.restored.checkpoints;
}

void Repairer::on_audited(Findings findings) {
  count(findings);
  const std::optional<Findings> before = std::exchange(task_->findings, std::move(findings));
  const Findings& found = *task_->findings;
  task_->read_failed = task_->read_failed || !found.read_failure.empty();
  if (before && was_futile(*before, found)) {
    fetch_at_ = shell_.now() + kRestAfterFutileWrite;
    why_not_fetch_ =
        found.read_failure.empty() ? "what was written cannot be read back" : found.read_failure;
  }

  if (!found.wants.any() && task_->read_failed && task_->peer) {
    task_->peer.reset();
    run_audit({});
  } else if (!found.wants.any()) {
    finish({});
  } else if (shell_.now() < fetch_at_) {
    task_->findings.reset();  // So that the ticks below wait too.
    blame_disk(why_not_fetch_);
  } else if (found.disk_full) {
    retry_later();
  } else if (before && found.wants.size() < before->wants.size() && task_->peer) {
    // It may have more than one answer could hold, or the blocks of the cuts that it gave.
    fetcher_.ask(*task_->peer, found.wants);
  } else {
    if (task_->peer && found.rest_is_absent) {
      task_->answered.insert(*task_->peer);
    }
    ask_next_peer();
  }
}

void Repairer::ask_next_peer() {
  task_->peer =
      roster_.whom_to_ask(task_->findings->holders, task_->asked, task_->chunk.first / kChunkTicks);
  if (task_->peer) {
    task_->asked.insert(*task_->peer);
    fetcher_.ask(*task_->peer, task_->findings->wants);
  } else {
    give_up();
  }
}

void Repairer::on_slice(NodeId from, Slice slice) {
  if (auto fetched = fetcher_.on_slice(from, std::move(slice))) {
    run_audit(std::move(*fetched));
  }
}

void Repairer::seek_lost_again() {
  agenda_.seek_lost_again();
  if (task_) {
    task_->asked.clear();
    task_->answered.clear();
  }
}

// A node that is behind may yet store, or compute, what none has now.
bool Repairer::may_come(const Stretch& chunk, const UpkeepInput& input) const {
  const bool of_late = chunk.last + recording::kSpanTicks > agenda_.followed();
  if (matter_ == Matter::kReceptions) {
    return of_late;
  }
  return chunk.last > input.checkpointed ||
         (of_late && chunk.last + kStoringTicks >= input.published);
}

// No live node has more. That is a loss only if every member has said so.
void Repairer::give_up() {
  const Wants& wants = task_->findings->wants;
  const std::uint64_t parts = wants.cuts + wants.blocks.size() + wants.publications.size();
  const std::vector<std::string> awaited = roster_.names_of_all_but(task_->answered);
  if (!task_->findings->read_failure.empty()) {
    blame_disk(task_->findings->read_failure);
  } else if (parts != 0 && task_->may_come) {
    retry_later();
  } else if (awaited.empty() || wants.may_never_have_been_stored() ||
             (parts != 0 && parts == task_->findings->passed_over)) {
    const Findings& found = *task_->findings;
    finish({.lost = parts - found.passed_over - found.perhaps_passed_over + found.to_prepare,
            .to_prepare = found.to_prepare != 0});
  } else {
    retry_later(fmt::format(
        "Repair waits for an answer from {}, since no other node has some of the history. If a "
        "disk is lost, start its node on an empty folder.",
        fmt::join(awaited, " and ")));
  }
}

void Repairer::blame_disk(const std::string& error) {
  ++counters_["upkeep_disk_errors"];
  retry_later(fmt::format("Repair cannot use the disk: {}.", error));
}

void Repairer::retry_later(std::string hindrance) {
  finish({.retry_at = shell_.now() + kRetryGap, .hindrance = std::move(hindrance)});
}

void Repairer::finish(Outcome outcome) {
  const Task task = task_.value();
  task_.reset();
  const SteadyTime now = shell_.now();
  if (task.findings && (task.findings->wants.cuts == 0 || outcome.lost)) {
    outcome.below = task.findings->below;
  }
  if (outcome.lost.value_or(0) != 0 && !agenda_.loss()) {
    shell_.log(Severity::kError, loss_text(matter_, {task.chunk.first, task.chunk.last,
                                                     *outcome.lost, outcome.to_prepare}));
  }

  if (task.scrub || !agenda_.is_recent(task.chunk)) {
    backlog_at_ = now + std::min(task.worked, kLongestWork);
  }
  if (!task.scrub) {
    counters_[matter_ == Matter::kReceptions ? "ticks_audited" : "report_ticks_audited"] +=
        task.chunk.last - task.chunk.first + 1;
    agenda_.finish(task.chunk, outcome);
    return;
  }
  agenda_.finish_scrub(task.chunk, outcome);
  const Duration rest =
      std::min(std::clamp(kScrubRestFactor * task.worked, kShortestScrubGap, kLongestScrubGap),
               pass_within_ / static_cast<std::int64_t>(agenda_.chunks()) - task.worked);
  scrub_at_ = now + (agenda_.left_to_scrub() ? rest : kGapBetweenScrubs);
  counters_["scrubs_finished"] +=
      !agenda_.left_to_scrub() && matter_ == Matter::kReceptions ? 1 : 0;
}

}  // namespace wam::cluster::upkeep
