#include "explain/search.h"

#include <algorithm>

#include "base/error.h"
#include "engine/cadence.h"
#include "radio/mode_s.h"
#include "recording/history/release.h"
#include "recording/history/replay.h"
#include "recording/history/time_text.h"

namespace wam::explain {
namespace {

using recording::Cut;
using recording::History;
using recording::TickRange;
using recording::time_text;

constexpr Duration kLookBack = 60s;
constexpr Duration kStall = 1s;
constexpr std::size_t kMostSubjects = 5;
// A bit error in an unguarded frame makes a new address, so one frame names nobody.
constexpr int kFramesToName = 3;

// Whatever of the period lies outside the recording is left out.
TickRange ticks_in(History& history, const Period& period) {
  const WallTime from = std::max(period.from, history.cut(history.floors().receptions).tick.time);
  const WallTime to = std::min(period.to, history.head().tick.time);
  return from < to ? history.ticks_of({from, to}, history.floors().receptions) : TickRange{};
}

std::vector<Cut> cuts_in(History& history, const Period& period) {
  const TickRange range = ticks_in(history, period);
  return range.empty() ? std::vector<Cut>{} : history.available_cuts(range.first, range.last);
}

// Once retention has cut in, that is from the oldest checkpoint on.
Period replayable(History& history) {
  TickRange all{history.floors().receptions, history.head().tick.number};
  static_cast<void>(recording::starting_point(history, all, true));
  return {history.cut(std::min(all.first, all.last)).tick.time, history.head().tick.time};
}

void find_times(History& history, Duration around, Evidence& evidence) {
  const WallTime at = evidence.at;
  const Period all = replayable(history);
  if (!all.contains(at)) {
    throw Error("{} is not in the recording, which runs from {} to {}", time_text(at),
                time_text(all.from), time_text(all.to));
  }
  Period& period = evidence.period;
  period = {std::max(at - around, all.from), std::min(at + around, all.to)};
  TickRange range = ticks_in(history, period);
  range = {std::max(range.first - 1, history.floors().receptions),
           std::min(range.last + 1, history.head().tick.number)};
  const std::vector<Cut> cuts = history.available_cuts(range.first, range.last);
  for (std::size_t i = 1; i < cuts.size(); ++i) {
    const Period step{cuts[i - 1].tick.time, cuts[i].tick.time};
    if (step.to - step.from > kStall) {
      evidence.stalls.push_back(step);
    }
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

void each_stored_report(History& history, const Period& period,
                        const std::function<void(const engine::Report&)>& visit) {
  constexpr engine::TickNumber kBatchTicks = 256;
  const TickRange range = ticks_in(history, period);
  for (engine::TickNumber tick = range.first; tick <= range.last; tick += kBatchTicks) {
    for (const engine::Publication& publication :
         history.available_publications(tick, std::min(range.last, tick + kBatchTicks - 1))) {
      std::ranges::for_each(publication.reports, visit);
    }
  }
}

std::set<engine::Target> find_targets(History& history, const Query& query, const Period& period) {
  std::set<engine::Target> targets;
  each_stored_report(history, {period.from - kLookBack, period.to},
                     [&](const engine::Report& report) {
                       if (query.matches(report)) {
                         targets.insert(without_twin(report.target));
                       }
                     });
  std::map<Address, int> namings;
  each_reception(history, period, [&](const Reception& heard, bool, WallTime) {
    const auto sender = heard.frame.is_mode_ac() ? std::nullopt : mode_s_sender(heard.frame);
    if (sender && query.is_named_in(heard.frame) &&
        (sender->verified || ++namings[sender->address] >= kFramesToName)) {
      targets.insert({engine::TargetKind::kModeS, sender->address});
    }
  });
  if (targets.empty() && query.target) {
    targets.insert(*query.target);
  }
  return targets;
}

void add_stored_reports(History& history, Evidence& evidence) {
  const Period& period = evidence.period;
  each_stored_report(history, {period.from - kLookBack, period.to},
                     [&](const engine::Report& report) {
                       for (Subject& subject : evidence.subjects) {
                         if (subject.target == without_twin(report.target)) {
                           subject.reports.push_back(report);
                         }
                       }
                     });
  for (Subject& subject : evidence.subjects) {
    for (const engine::Report& report : subject.reports) {
      subject.callsign = report.callsign.empty() ? subject.callsign : report.callsign;
      if (report.squawk) {
        subject.squawks.insert(*report.squawk);
      }
    }
    std::erase_if(subject.reports, [&](const auto& each) { return each.published >= period.from; });
  }
}

}  // namespace

Evidence search(History& history, const Query& query, WallTime at, Duration around) {
  Evidence evidence{.at = at};
  find_times(history, around, evidence);
  for (const engine::Target& target : find_targets(history, query, evidence.period)) {
    if (evidence.subjects.size() < kMostSubjects) {
      evidence.subjects.push_back({.target = target});
    } else {
      evidence.left_out.push_back(target);
    }
  }
  add_stored_reports(history, evidence);
  if (evidence.subjects.empty() && query.squawk) {
    evidence.subjects.push_back({.squawks = {*query.squawk}});
  }
  return evidence;
}

recording::TimeRange ticks_to_replay(History& history, const Period& period) {
  const WallTime end =
      period.to + engine::slot_length(engine::Airspace::kEnRoute) + 2 * engine::kOldestReport;
  for (const Cut& cut : cuts_in(history, {period.to, end})) {
    if (cut.engine_version != engine::kEngineVersion) {
      return {period.from, cut.tick.time};
    }
  }
  return {period.from, std::min(end, history.head().tick.time)};
}

void each_reception(History& history, const Period& period,
                    const std::function<void(const Reception&, bool, WallTime)>& visit) {
  for (const Cut& cut : cuts_in(history, period)) {
    history.each_block(cut, [&](const engine::Traffic& traffic) {
      std::span<const Reception> rest = traffic.receptions;
      for (const engine::Batch& batch : traffic.batches) {
        const auto own = rest.first(std::min<std::size_t>(batch.count, rest.size()));
        rest = rest.subspan(own.size());
        for (const Reception& reception : own) {
          visit(reception, batch.backlog, cut.tick.time);
        }
      }
    });
  }
}

}  // namespace wam::explain
