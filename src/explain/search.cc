#include "explain/search.h"

#include <algorithm>

#include "base/contains.h"
#include "base/error.h"
#include "engine/cadence.h"
#include "radio/mode_s.h"
#include "recording/history/release.h"
#include "recording/history/replay.h"
#include "recording/history/stretch.h"
#include "recording/history/time_text.h"
#include "recording/overdue.h"
#include "recording/sorted_block.h"

namespace wam::explain {
namespace {

using recording::Cut;
using recording::History;
using recording::stretch_at;
using recording::TickRange;
using recording::time_text;

constexpr Duration kLookBack = 60s;
constexpr Duration kStall = 1s;
// A running node has yet to store these.
constexpr engine::TickNumber kUnstoredTicks = 2s / engine::kTickLength;
constexpr Duration kReportFollowsWithin = 4s;  // Three quarters of a slot, and its way to a tick.
constexpr std::size_t kMostSubjects = 5;
// A bit error in an unguarded frame makes a new address, so one frame names nobody.
constexpr int kFramesToName = 3;

// Whatever of the period lies outside the recording, or before time was last set back, is left out.
TickRange ticks_in(History& history, const Period& period) {
  const engine::TickNumber floor = history.floors().receptions;
  const engine::TickNumber last =
      history.last_tick_before(std::min(period.to, history.head().tick.time));
  if (last < floor) {
    return {};
  }
  return {
      std::max({history.last_tick_before(period.from) + 1, floor, history.cut(last).rising_since}),
      last};
}

std::vector<Cut> cuts_in(History& history, const Period& period) {
  const TickRange range = ticks_in(history, period);
  std::vector<Cut> cuts;
  for (const TickRange kept : history.kept()) {
    const TickRange part{std::max(range.first, kept.first), std::min(range.last, kept.last)};
    if (!part.empty()) {
      std::ranges::move(history.available_cuts(part.first, part.last), std::back_inserter(cuts));
    }
  }
  return cuts;
}

// Once retention has cut in, that is from the oldest checkpoint on.
engine::TickNumber first_replayable(History& history, TickRange kept) {
  static_cast<void>(recording::starting_point(history, kept, true));
  return std::min(kept.first, kept.last);
}

// As far back from `at` as time rises. The oldest tick's time need not be the earliest.
Period replayable(History& history, WallTime at) {
  const engine::TickNumber tick = history.last_tick_before(at + 1ns);
  const TickRange kept = stretch_at(history, tick);
  const engine::TickNumber first = first_replayable(history, kept);
  const engine::TickNumber rising_since = history.cut(tick < first ? kept.last : tick).rising_since;
  const WallTime from = history.cut(std::max(first, rising_since)).tick.time;
  // A range that starts at that very time would take in the ticks that were ahead.
  return {rising_since >= first ? from + 1ns : from, history.cut(kept.last).tick.time};
}

// With full disks ticks go on, and bring no receptions. They name that fault only off and on, since
// the nodes keep trying.
std::vector<Period> stalls_in(std::span<const Cut> cuts) {
  std::vector<Period> stalls;
  std::optional<WallTime> empty_since;
  bool saving = true;
  for (std::size_t i = 1; i < cuts.size(); ++i) {
    const Cut& cut = cuts[i - 1];
    Period step{cut.tick.time, cuts[i].tick.time};
    const bool is_empty = cut.blocks().empty();
    empty_since = is_empty ? std::optional(empty_since.value_or(step.from)) : std::nullopt;
    saving = (saving || !is_empty) &&
             !contains(cut.tick.faults, engine::ClusterFault{engine::Cause::kNotSaving});
    if (!saving || step.to - step.from > kStall) {
      step.from = saving ? step.from : empty_since.value_or(step.from);
      for (; !stalls.empty() && stalls.back().to >= step.from; stalls.pop_back()) {
        step.from = std::min(step.from, stalls.back().from);
      }
      stalls.push_back(step);
    }
  }
  return stalls;
}

// With one more at each end.
std::vector<Cut> cuts_around(History& history, const Period& period) {
  const TickRange range = ticks_in(history, period);
  return history.available_cuts(std::max(range.first - 1, history.floors().receptions),
                                std::min(range.last + 1, history.head().tick.number));
}

// A stall may be a chain of slow ticks, which began well before the period.
void find_troubles(History& history, Evidence& evidence) {
  const std::vector<Cut> cuts =
      cuts_around(history, {evidence.period.from - kLookBack, evidence.period.to + kLookBack});
  evidence.stalls = stalls_in(cuts);
  for (std::size_t i = 1; i < cuts.size(); ++i) {
    if (const int share = cuts[i - 1].tick.put_off_pct; share > 0) {
      evidence.overloads.push_back({{cuts[i - 1].tick.time, cuts[i].tick.time}, share});
    }
    for (const recording::Skip& skip : cuts[i].skips) {
      const auto skipped =
          std::ranges::lower_bound(cuts, skip.tick, {}, [](auto& cut) { return cut.tick.number; });
      if (recording::is_overdue(skip.stage) && skipped != cuts.end() &&
          skipped->tick.number == skip.tick) {
        evidence.overdue.push_back(skipped->tick.time);
      }
    }
  }
}

void find_times(History& history, Duration around, Evidence& evidence) {
  const WallTime at = evidence.at;
  const Period all = replayable(history, at);
  if (!all.contains(at)) {
    throw Error("{} is not in the recording, {} runs from {} to {}", time_text(at),
                history.kept().size() > 1 ? "of which one stretch" : "which", time_text(all.from),
                time_text(all.to));
  }
  Period& period = evidence.period;
  period = {std::max(at - around, all.from), std::min(at + around, all.to)};
  const std::vector<Cut> cuts = cuts_around(history, period);
  for (std::size_t i = 1; i < cuts.size(); ++i) {
    const Period step{cuts[i - 1].tick.time, cuts[i].tick.time};
    if (step.contains(at) && cuts[i - 1].engine_version != engine::kEngineVersion) {
      throw Error("this program has engine version {}, and only what ran then can explain it: {}",
                  engine::kEngineVersion, recording::release_of_engine(cuts[i - 1].engine_version));
    }
    if (cuts[i - 1].engine_version != cuts[i].engine_version && step.to <= at) {
      period.from = std::max(period.from, step.to);
    } else if (cuts[i - 1].engine_version != cuts[i].engine_version) {
      period.to = std::min(period.to, step.to);
    }
  }
}

// Those that have expired, or are lost, are computed. So are those that a running node has yet to
// store, if one of them could be for the moment `at`.
void each_report(History& history, const Period& period, WallTime at,
                 const std::function<void(const engine::Report&)>& visit) {
  constexpr engine::TickNumber kBatchTicks = 256;
  const auto visit_all = [&](const engine::Publication& publication) {
    std::ranges::for_each(publication.reports, visit);
  };
  const TickRange range = ticks_in(history, period);
  const auto compute_within = [&](TickRange kept, TickRange lacking) {
    lacking = {std::max(lacking.first, first_replayable(history, kept)),
               std::min(lacking.last, kept.last)};
    for (const Cut& cut : history.available_cuts(lacking.first, lacking.last)) {
      if (cut.engine_version != engine::kEngineVersion) {
        lacking.first = cut.tick.number + 1;
      }
    }
    if (!lacking.empty()) {
      recording::replay_ticks(history, lacking, visit_all);
    }
  };
  const auto compute = [&](TickRange lacking) {
    for (const TickRange kept : history.kept()) {
      if (kept.first <= lacking.last && lacking.first <= kept.last) {
        compute_within(kept, lacking);
      }
    }
  };
  engine::TickNumber next = range.first;
  for (engine::TickNumber tick = range.first; tick <= range.last; tick += kBatchTicks) {
    for (const engine::Publication& publication :
         history.available_publications(tick, std::min(range.last, tick + kBatchTicks - 1))) {
      if (publication.tick.number > next) {
        compute({next, publication.tick.number - 1});
      }
      visit_all(publication);
      next = publication.tick.number + 1;
    }
  }
  if (next <= range.last && (next + kUnstoredTicks < history.head().tick.number ||
                             history.cut(next).tick.time < at + kReportFollowsWithin)) {
    compute({next, range.last});
  }
}

// By the Mode S replies that carry the squawk or the callsign.
void add_senders(History& history, const Query& query, const Period& period,
                 std::set<engine::Target>& targets) {
  std::map<Address, int> namings;
  const auto note = [&](const auto&, std::span<const Reception> receptions, const auto&) {
    for (const Reception& heard : receptions) {
      const auto sender = !heard.frame.is_mode_ac() && query.is_named_in(heard.frame)
                              ? mode_s_sender(heard.frame)
                              : std::nullopt;
      if (sender && (sender->verified || ++namings[sender->address] >= kFramesToName)) {
        targets.insert({engine::TargetKind::kModeS, sender->address});
      }
    }
  };
  each_batch(
      history, period, [](const auto&) { return true; }, note);
}

std::set<engine::Target> find_targets(History& history, const Query& query,
                                      const Evidence& evidence) {
  const Period& period = evidence.period;
  std::set<engine::Target> targets;
  each_report(history, {period.from - kLookBack, period.to}, evidence.at,
              [&](const engine::Report& report) {
                if (query.matches(report)) {
                  targets.insert(without_twin(report.target));
                }
              });
  // The address of an aircraft that was reported is taken for that, though it could be a callsign.
  if ((query.squawk || !query.callsign.empty()) &&
      !(query.target && targets.contains(*query.target))) {
    add_senders(history, query, period, targets);
  }
  if (targets.empty() && query.target) {
    targets.insert(*query.target);
  }
  return targets;
}

void leave_out_other_twins(const Query& query, Subject& subject) {
  std::set<std::uint8_t> named;
  for (const engine::Report& report : subject.reports) {
    if (query.matches(report)) {
      named.insert(report.target.twin);
    }
  }
  for (const engine::Report& report : subject.reports) {
    if (!named.empty() && !named.contains(report.target.twin)) {
      subject.other_twins.insert(report.target.twin);
    }
  }
  std::erase_if(subject.reports, [&](const auto& each) { return !subject.is(each.target); });
}

void add_reports(History& history, const Query& query, Evidence& evidence) {
  const Period& period = evidence.period;
  const auto add = [&](const engine::Report& report) {
    for (Subject& subject : evidence.subjects) {
      if (subject.is(report.target)) {
        subject.reports.push_back(report);
      }
    }
  };
  each_report(history, {period.from - kLookBack, period.to}, evidence.at, add);
  for (Subject& subject : evidence.subjects) {
    leave_out_other_twins(query, subject);
    for (const engine::Report& report : subject.reports) {
      subject.callsign = report.callsign.empty() ? subject.callsign : report.callsign;
      if (report.squawk) {
        subject.squawks.insert(*report.squawk);
      }
    }
  }
  const WallTime end = ticks_to_replay(history, period).to.value();
  each_report(history, {period.to, end}, evidence.at, add);
}

}  // namespace

Evidence search(History& history, const Query& query, WallTime at, Duration around) {
  Evidence evidence{.at = at};
  find_times(history, around, evidence);
  find_troubles(history, evidence);
  for (const engine::Target& target : find_targets(history, query, evidence)) {
    if (evidence.subjects.size() < kMostSubjects) {
      evidence.subjects.push_back({.target = target});
    } else {
      evidence.left_out.push_back(target);
    }
  }
  add_reports(history, query, evidence);
  if (evidence.subjects.empty() && query.squawk) {
    evidence.subjects.push_back({.squawks = {*query.squawk}});
  }
  return evidence;
}

recording::TimeRange ticks_to_replay(History& history, const Period& period) {
  const TickRange kept = stretch_at(history, history.last_tick_before(period.to));
  const WallTime end = std::min(
      history.cut(kept.last).tick.time,
      period.to + engine::slot_length(engine::Airspace::kEnRoute) + 2 * engine::kOldestReport);
  for (const Cut& cut : cuts_in(history, {period.to, end})) {
    if (cut.engine_version != engine::kEngineVersion) {
      return {period.from, cut.tick.time};
    }
  }
  return {period.from, end};
}

void each_batch(History& history, const Period& period,
                const std::function<bool(const engine::Batch&)>& wanted, const VisitBatch& visit) {
  for (const Cut& cut : cuts_in(history, period)) {
    for (const recording::BlockId id : cut.blocks()) {
      const SharedBytes block = history.undecoded_block(id, cut);
      const recording::BlockDealer dealer(*block);
      if (!dealer.batches().empty() && std::ranges::none_of(dealer.batches(), wanted)) {
        for (const engine::Batch& batch : dealer.batches()) {
          visit(batch, {}, cut.tick);
        }
        continue;
      }
      std::optional<engine::Traffic> decoded = recording::decode_traffic(*block);
      const engine::Traffic traffic = decoded ? std::move(*decoded) : history.traffic(id, cut);
      std::span<const Reception> rest = traffic.receptions;
      for (const engine::Batch& batch : traffic.batches) {
        const auto own = rest.first(std::min<std::size_t>(batch.count, rest.size()));
        rest = rest.subspan(own.size());
        visit(batch, own, cut.tick);
      }
    }
  }
}

}  // namespace wam::explain
