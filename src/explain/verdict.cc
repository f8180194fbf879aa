#include "explain/verdict.h"

#include <fmt/format.h>
#include <algorithm>
#include <array>

#include "engine/solving/solver.h"
#include "recording/history/time_text.h"

namespace wam::explain {
namespace {

using engine::kFewestArrivals;
using engine::Refusal;

// A reply crosses 600 km in this time.
constexpr Duration kOneReply = 2ms;
// A cluster that is short tries again, with nothing put off, for about so long.
constexpr Duration kOverloadLasts = 3s;

void count_reply(std::span<const Hearing> from, Tally& tally) {
  std::map<engine::IslandId, std::set<StationId>> by_island;
  for (const Hearing& hearing : from) {
    if (hearing.time - from.front().time > kOneReply) {
      break;
    }
    if (hearing.fate == Fate::kUsable && hearing.frame == from.front().frame) {
      by_island[hearing.island].insert(hearing.station);
    }
  }
  std::size_t all = 0;
  for (const auto& [island, stations] : by_island) {
    tally.best_reply = std::max(tally.best_reply, stations.size());
    all += stations.size();
  }
  tally.best_reply_on_any_scale = std::max(tally.best_reply_on_any_scale, all);
}

std::string text_of(const engine::Fault& fault) {
  using enum engine::FaultKind;
  switch (fault.kind) {
    case kStationPlace:
      return fmt::format("station {} may not be where its survey says", fault.subject);
    case kBeaconPlace:
      return fmt::format("beacon {:06X} may not be where its survey says", fault.subject);
    case kPathEcho:
      return fmt::format("station {} may hear beacon {:06X} by an echo", fault.subject,
                         fault.detail);
    case kSectorEcho:
      return fmt::format("station {} may hear aircraft from there by an echo", fault.subject);
    case kAltitudeOffset:
    case kAltitude:
      return "an aircraft's altitude may be false";
    default:
      return fmt::format("station {} may stamp replies early or late", fault.subject);
  }
}

std::string refusal_text(Refusal reason, const std::optional<engine::Fault>& doubted) {
  return fmt::format("{} ({}){}", meaning_of(reason), name_of(reason),
                     doubted ? ": " + text_of(*doubted) : "");
}

Verdict verdict_on_unheard(const Subject& subject, const Evidence& evidence) {
  Verdict verdict{nullptr, std::string(meaning_of(Refusal::kNotHeard))};
  if (!subject.is_mode_s() && subject.codes().empty()) {
    verdict.reason = "its code is not known, and no reply was placed near its track";
  } else if (!subject.unsaved.empty()) {
    verdict.reason = "none of its receptions was saved, and some of that time are missing";
  } else if (!evidence.silent.empty()) {
    verdict.reason += ", unless a silent one did";
  }
  if (!evidence.silent.empty()) {
    verdict.details.push_back(
        fmt::format("Station{} {}: silent then; `wam export` has any backlog that came much later",
                    evidence.silent.size() > 1 ? "s" : "", fmt::join(evidence.silent, ", ")));
  }
  return verdict;
}

// The engine's own word comes last, because it knows only of the receptions that it could use.
std::string reason_from(const Subject& subject, const Tally& heard, const Period& slot) {
  if (heard.refused.contains(Fate::kShed)) {
    return "the cluster was overloaded, and dropped all receptions";
  }
  if (heard.usable_stations.size() < kFewestArrivals) {
    return fmt::format("too few stations: {} heard it, {} could be used, and four are needed",
                       heard.stations.size(), heard.usable_stations.size());
  }
  if (heard.best_reply_on_any_scale < kFewestArrivals) {
    return fmt::format("no single reply reached four usable stations; the best reached {}",
                       heard.best_reply_on_any_scale);
  }
  if (heard.best_reply < kFewestArrivals) {
    return "no beacon tied together the clocks of four of the stations that heard it";
  }
  const auto distance = [&](const engine::Withheld& withheld) {
    return std::chrono::abs(withheld.due - slot.from);
  };
  const auto withheld = std::ranges::min_element(subject.withheld, {}, distance);
  if (withheld != subject.withheld.end() && distance(*withheld) <= 2 * subject.slot &&
      withheld->reason != Refusal::kNotHeard) {
    return refusal_text(withheld->reason, withheld->doubted);
  }
  if (!subject.other_twins.empty()) {
    return "another aircraft sends its address, and the replies that were heard may all be that "
           "one's";
  }
  if (subject.is_mode_s()) {
    return subject.reports.empty() || subject.reports.front().time > slot.from
               ? std::string(meaning_of(Refusal::kUnconfirmed))
               : "enough stations heard it, and the engine noted no missed report";
  }
  const auto placed =
      std::ranges::count_if(subject.placed, [&](WallTime time) { return slot.contains(time); });
  if (placed == 0) {
    return "no reply with this code could be placed: garbling, or poor geometry";
  }
  const auto in_slot = [&](const auto& doubted) { return slot.contains(doubted.first); };
  if (2 * std::ranges::count_if(subject.doubted, in_slot) > placed) {
    return refusal_text(Refusal::kSiteInDoubt,
                        std::ranges::find_if(subject.doubted, in_slot)->second);
  }
  return fmt::format(
      "{} replies were placed, and the tracker held them back; it does so for a new track, for "
      "replies that two aircraft could have sent, and for those of a Mode S aircraft",
      placed);
}

int most_put_off_pct(const Evidence& evidence, const Period& period) {
  int most = 0;
  for (const Overload& overload : evidence.overloads) {
    most = std::max(most, overload.period.overlaps(period) ? overload.put_off_pct : 0);
  }
  return most;
}

// What kept the cluster itself from using the aircraft's receptions, if anything did.
std::optional<std::string> fault_of_cluster(const Subject& subject, const Evidence& evidence,
                                            const Tally& heard) {
  const Period slot = subject.slot_around(evidence.at);
  const bool was_held_back =
      !subject.unsaved.empty() || std::ranges::any_of(subject.hearings, [&](const Hearing& each) {
        return (each.fate == Fate::kBacklog || each.fate == Fate::kLate) &&
               slot.contains(each.time);
      });
  for (const Period& stall : evidence.stalls) {
    if (stall.contains(evidence.at) || (was_held_back && stall.overlaps(slot))) {
      // Any stop is followed by a surge, so only an overload up to the moment counts.
      const bool overloaded =
          most_put_off_pct(evidence, {stall.from - kOverloadLasts, evidence.at + 1ns}) > 0;
      return fmt::format("the cluster was not serving from {} to {}{}",
                         recording::time_text(stall.from), recording::time_text(stall.to),
                         overloaded ? ", in an overload" : "");
    }
  }
  if (const int share = most_put_off_pct(evidence, slot); share > 0 && was_held_back) {
    return fmt::format("the cluster was overloaded, and put off up to {}% of the receptions",
                       share);
  }
  if (heard.best_reply >= kFewestArrivals &&
      std::ranges::any_of(evidence.overdue, [&](WallTime tick) { return slot.contains(tick); })) {
    return "the cluster fell behind, and withheld reports that would have been late";
  }
  return std::nullopt;
}

void add_neighbouring_reports(const Subject& subject, WallTime at, Verdict& verdict) {
  const auto next =
      std::ranges::find_if(subject.reports, [&](const auto& r) { return r.time > at; });
  if (next != subject.reports.begin()) {
    verdict.details.push_back("The last report was " + offset_text(std::prev(next)->time - at));
  }
  if (next != subject.reports.end()) {
    verdict.details.push_back("The next report was " + offset_text(next->time - at));
  }
}

}  // namespace

Tally tally(const Subject& subject, const Period& period) {
  Tally tally;
  const std::span<const Hearing> all = subject.hearings;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (!period.contains(all[i].time)) {
      continue;
    }
    ++tally.receptions;
    tally.stations.insert(all[i].station);
    if (all[i].fate == Fate::kUsable) {
      tally.usable_stations.insert(all[i].station);
      count_reply(all.subspan(i), tally);
    }
  }
  for (const Hearing& hearing : all) {
    if (period.contains(hearing.time) && !tally.usable_stations.contains(hearing.station)) {
      tally.refused[hearing.fate].insert(hearing.station);
    }
  }
  return tally;
}

std::string_view phrase_for(Fate fate) {
  constexpr std::array<std::string_view, 9> kPhrases{"usable",
                                                     "delivered too late",
                                                     "delivered much later, as backlog",
                                                     "dropped under overload",
                                                     "not in the network description",
                                                     "disabled",
                                                     "not calibrated by any beacon",
                                                     "no beacon measurement in the last 2 s",
                                                     "left out for a faulty clock or survey"};
  return kPhrases.at(static_cast<std::size_t>(fate));
}

std::string offset_text(Duration offset) {
  return fmt::format("{:.1f} s {}", std::abs(to_seconds(offset)),
                     offset > Duration{} ? "after" : "before");
}

Verdict verdict_on(const Subject& subject, const Evidence& evidence) {
  const WallTime at = evidence.at;
  const auto missed = std::ranges::find_if(subject.withheld, [&](const engine::Withheld& each) {
    return each.target.twin == 0 && Period{each.due, each.due + subject.slot}.contains(at);
  });
  const engine::Report* nearest = subject.report_nearest(at);
  // Reports jitter within their slots, so a gap of up to a slot and a half is no miss.
  const Duration tolerance = subject.slot * (missed != subject.withheld.end() ? 2 : 3) / 4;
  if (nearest != nullptr && std::chrono::abs(nearest->time - at) <= tolerance) {
    return {nearest};
  }

  const Period slot = subject.slot_around(at);
  const Tally heard = tally(subject, slot);
  Verdict verdict = heard.stations.empty() ? verdict_on_unheard(subject, evidence)
                                           : Verdict{nullptr, reason_from(subject, heard, slot)};
  if (std::optional<std::string> fault = fault_of_cluster(subject, evidence, heard)) {
    if (heard.best_reply >= kFewestArrivals) {
      verdict.details.push_back("Of what could be used: " + verdict.reason);
    }
    verdict.reason = std::move(*fault);
  }
  for (const Beacon& beacon : evidence.network.beacons) {
    if (subject.target == engine::Target{engine::TargetKind::kModeS, beacon.address}) {
      verdict.reason = "this is the address of a beacon, which is never reported";
    }
  }
  for (const auto& [fate, stations] : heard.refused) {
    verdict.details.push_back(fmt::format("Station{} {}: {}", stations.size() > 1 ? "s" : "",
                                          fmt::join(stations, ", "), phrase_for(fate)));
  }
  if (!subject.unsaved.empty()) {
    verdict.details.push_back(fmt::format(
        "Station{} {}: some receptions of that time were lost, or are still with the agent",
        subject.unsaved.size() > 1 ? "s" : "", fmt::join(subject.unsaved, ", ")));
  }
  add_neighbouring_reports(subject, at, verdict);
  return verdict;
}

}  // namespace wam::explain
