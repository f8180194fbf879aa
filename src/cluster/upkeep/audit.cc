#include "cluster/upkeep/audit.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/error.h"
#include "recording/past_settings.h"
#include "recording/report_log.h"
#include "recording/seq_leap.h"

namespace wam::cluster::upkeep {
namespace {

using recording::Cut;
using recording::Recording;

// An answer may pass this by one block.
constexpr std::size_t kAnswerBytes = 4 << 20;
// Of a span's start. A voter saves one each 640 ticks.
constexpr TickNumber kFirstCheckpointWithin = 6 * kChunkTicks;

// The settled cuts of the chunk, rising. Those that come from `supplied` are stored.
std::vector<Cut> settled_cuts(Recording& recording, const Stretch& chunk,
                              const std::vector<Cut>& supplied, Findings& findings) {
  const std::vector<Cut> local =
      recording.read_cuts(chunk.first, chunk.anchor.tick, &findings.read_failure);
  std::multimap<TickNumber, std::pair<const Cut*, bool>> candidates;
  for (const auto* cuts : {&local, &supplied}) {
    for (const Cut& cut : *cuts) {
      candidates.emplace(cut.tick.number, std::pair(&cut, cuts == &supplied));
    }
  }

  std::vector<Cut> settled;
  std::vector<Cut> fresh;
  Anchor& at = findings.below = chunk.anchor;
  while (at.tick >= chunk.first) {
    const auto [from, to] = candidates.equal_range(at.tick);
    auto found = to;
    for (auto next = from; next != to; ++next) {
      const Cut& cut = *next->second.first;
      const bool fits = at.hash ? cut.hash() == *at.hash : cut.epoch <= at.epoch;
      if (fits && (found == to || cut.epoch > found->second.first->epoch)) {
        found = next;
      }
    }
    if (found == to) {
      ++findings.wants.cuts;
      at = {at.tick - 1, at.epoch};
      continue;
    }
    const auto [cut, is_new] = found->second;
    if (at.tick <= chunk.last) {
      settled.push_back(*cut);
    }
    if (is_new) {
      fresh.push_back(*cut);
    }
    at = {at.tick - 1, cut->epoch, cut->parent};
  }
  recording.append_cuts(fresh);
  findings.restored.cuts = fresh.size();
  std::ranges::reverse(settled);
  return settled;
}

void audit_blocks(Recording& recording, const Duties& duties, std::span<const Cut> cuts,
                  const Supply& supply, Findings& findings) {
  const std::vector<BlockId> absent =
      recording.pack_blocks(cuts, supply.blocks, &findings.read_failure);
  std::set<BlockId> missing(absent.begin(), absent.end());
  for (const Cut& cut : cuts) {
    for (const recording::GatewayReach& gateway : cut.gateways) {
      const auto from = missing.upper_bound({gateway.source, gateway.reach - gateway.count});
      const auto to = missing.upper_bound({gateway.source, gateway.reach});
      if (gateway.count <= gateway.reach && from != to &&
          duties.should_hold(gateway, cut.tick.number)) {
        std::for_each(from, to, [&](BlockId id) {
          findings.wants.blocks.push_back({id, cut.tick.number});
        });
        findings.holders.insert(gateway.holders.begin(), gateway.holders.end());
      }
    }
  }
}

// A node that has returned on a lost history's disk may not have set that aside yet.
Supply without_foreign_publications(const Recording& recording, const Stretch& chunk,
                                    Supply supply) {
  if (supply.publications.empty()) {
    return supply;
  }
  std::string failure;  // The audit of receptions tells of it.
  for (const Cut& cut : recording.read_cuts(chunk.first, chunk.last, &failure)) {
    const auto is_foreign = [&](const engine::Publication& each) {
      return each.tick.number == cut.tick.number && each.tick.time != cut.tick.time;
    };
    supply.no_read_failed =
        std::erase_if(supply.publications, is_foreign) == 0 && supply.no_read_failed;
  }
  return supply;
}

std::vector<TickNumber> missing_publications(Recording& recording, TickNumber first,
                                             TickNumber last, const Supply& supply,
                                             std::string& failure) {
  if (!supply.publications.empty()) {
    recording.restore_publications(supply.publications);
  }
  std::vector<TickNumber> missing;
  std::ranges::set_difference(std::views::iota(first, last + 1),
                              recording.published_ticks(first, last, &failure),
                              std::back_inserter(missing));
  return missing;
}

// Not if the gap is of an earlier upgrade, or is only the tick of a restore.
bool can_be_prepared(const Recording& recording, TickNumber gap, const Cut& at_switch,
                     std::string& failure) {
  const std::vector<Cut> first = recording.read_cuts(gap, gap, &failure);
  return at_switch.upgrade->to_version >= engine::kEngineVersion && !first.empty() &&
         recording::least_seq(first.front(), {}) == 0;
}

// Counts the wanted publications that are in a gap which ends where an engine takes over.
void count_passed_over(const Recording& recording, Findings& findings) {
  const std::vector<TickNumber>& missing = findings.wants.publications;
  std::string& failure = findings.read_failure;
  for (auto gap = missing.begin(); gap != missing.end();) {
    const auto last = std::adjacent_find(
        gap, missing.end(), [](TickNumber tick, TickNumber next) { return next != tick + 1; });
    const auto end = last == missing.end() ? last : last + 1;
    const TickNumber limit = *gap + recording::kMostUnstoredTicks;
    for (TickNumber from = *(end - 1) + 1; from <= limit; from += kChunkTicks) {
      const std::vector<TickNumber> after =
          recording.published_ticks(from, from + kChunkTicks - 1, &failure);
      if (!after.empty()) {
        const std::vector<Cut> cuts = recording.read_cuts(after.front(), after.front(), &failure);
        if (cuts.empty()) {
          findings.perhaps_passed_over += end - gap;
        } else if (cuts.front().switches_engine()) {
          findings.passed_over += end - gap;
          findings.to_prepare +=
              can_be_prepared(recording, *gap, cuts.front(), failure) ? end - gap : 0;
        }
        break;
      }
    }
    gap = end;
  }
}

std::optional<recording::Checkpoint> checkpoint_by(const Recording& recording, TickNumber last,
                                                   std::string& failure) {
  return recording.checkpoint_between(recording::first_tick_of(recording::span_of(last)), last,
                                      &failure);
}

// The first of each span, since retention may come to rest on it, and failing that any. That of the
// floor's span cannot wait for the span's end, since no earlier one is kept. A history that was
// restored from an archive begins with one.
std::optional<TickNumber> wanted_checkpoint(const Recording& recording, TickNumber floor,
                                            const Stretch& chunk, std::string& failure) {
  const auto in_chunk = [&](TickNumber tick) { return chunk.first <= tick && tick <= chunk.last; };
  const recording::Span span = recording::span_of(chunk.last);
  const TickNumber start = recording::first_tick_of(span);
  const TickNumber end = recording::last_tick_of(span);
  const bool begins_here = floor > 1 && in_chunk(floor);
  if (begins_here && floor != start) {
    return recording.checkpoint_between(floor, floor, &failure) ? std::nullopt : std::optional(end);
  }
  const bool any_is_due = begins_here || (in_chunk(end) && end >= floor);
  const bool first_is_due = in_chunk(start + kFirstCheckpointWithin + kChunkTicks) &&
                            floor <= std::max<TickNumber>(start, 1);
  const TickNumber last = any_is_due ? end : start + kFirstCheckpointWithin;
  return (any_is_due || first_is_due) && !checkpoint_by(recording, last, failure)
             ? std::optional(last)
             : std::nullopt;
}

// No cut that is kept has the settings of the oldest ticks. They pass to each later floor through
// the cuts, so only a node whose cuts reach its floor takes them. It looks again once in a span,
// since a floor that rises over cuts which it lacks makes it forget them.
void audit_settings(Recording& recording, TickNumber floor, const Stretch& chunk,
                    const Supply& supply, Findings& findings) try {
  const bool is_due = (chunk.first <= floor && floor <= chunk.last) ||
                      chunk.last == recording::last_tick_of(recording::span_of(chunk.last));
  const TickNumber first = is_due && !findings.disk_full ? recording.first_tick() : 0;
  if (first <= 1 || first > floor || recording.kept_settings_by(first)) {
    return;
  }
  if (supply.settings && supply.settings->first == first) {
    recording.keep_settings(supply.settings->second);
  } else {
    findings.wants.settings = first;
  }
} catch (const Error&) {
  // That file must not hold up the repair of history. The next span tries again.
}

// A node that has earlier cuts may lack one since then that changed them.
void gather_settings(const Recording& recording, TickNumber tick, Supply& supply) try {
  auto settings =
      recording.first_tick() >= tick ? recording::settings_at(recording, tick) : std::nullopt;
  if (settings && settings->since.tick <= tick) {
    supply.settings.emplace(tick, std::move(*settings));
  }
} catch (const Error&) {
  // Another node is asked.
}

}  // namespace

Findings audit_receptions(Recording& recording, const Duties& duties, Floors floors,
                          const Stretch& chunk, const Supply& supply) {
  Findings findings{{chunk.first, chunk.anchor.tick}};
  std::vector<Cut> cuts = settled_cuts(recording, chunk, supply.cuts, findings);
  std::erase_if(cuts, [&](const Cut& cut) { return cut.tick.number < floors.receptions; });
  audit_blocks(recording, duties, cuts, supply, findings);
  findings.restored.blocks = supply.blocks.size();
  findings.rest_is_absent = supply.no_read_failed;
  findings.disk_full = recording.disk_use().free_bytes == 0;
  audit_settings(recording, floors.cuts(), chunk, supply, findings);
  return findings;
}

Findings audit_reports(Recording& recording, Floors floors, const Stretch& chunk,
                       const Supply& offered) {
  const Supply supply = without_foreign_publications(recording, chunk, offered);
  Findings findings{.wants = {chunk.first, chunk.last}, .below = {chunk.first - 1}};
  if (supply.checkpoint) {
    recording.save_checkpoint(*supply.checkpoint);
  }
  findings.wants.checkpoint =
      wanted_checkpoint(recording, floors.receptions, chunk, findings.read_failure);
  if (chunk.last >= floors.reports) {
    findings.wants.publications =
        missing_publications(recording, std::max(chunk.first, floors.reports), chunk.last, supply,
                             findings.read_failure);
    count_passed_over(recording, findings);
  }
  findings.restored = {.publications = supply.publications.size(),
                       .checkpoints = supply.checkpoint ? 1U : 0U};
  findings.rest_is_absent = supply.no_read_failed;
  findings.disk_full = recording.disk_use().free_bytes == 0;
  return findings;
}

Supply gather(const Recording& recording, const Wants& wants, std::string& failure) {
  Supply supply;
  if (wants.last < wants.first || wants.last - wants.first > recording::kSpanTicks) {
    return supply;
  }
  if (wants.cuts != 0) {
    supply.cuts = recording.read_cuts(wants.first, wants.last, &failure);
  }
  std::size_t bytes = 0;
  for (auto next = wants.blocks.begin(); next != wants.blocks.end() && bytes < kAnswerBytes;
       ++next) {
    if (auto block = recording.read_block(next->id, next->tick, &failure)) {
      bytes += block->traffic->size();
      supply.blocks.push_back(std::move(*block));
    }
  }
  if (!wants.publications.empty()) {
    supply.publications = recording.publications_between(wants.first, wants.last, &failure);
    std::erase_if(supply.publications, [&](const engine::Publication& publication) {
      return !std::ranges::binary_search(wants.publications, publication.tick.number);
    });
  }
  if (wants.checkpoint) {
    supply.checkpoint = checkpoint_by(recording, *wants.checkpoint, failure);
  }
  if (wants.settings) {
    gather_settings(recording, *wants.settings, supply);
  }
  supply.no_read_failed = failure.empty();
  return supply;
}

}  // namespace wam::cluster::upkeep
