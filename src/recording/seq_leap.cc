#include "recording/seq_leap.h"

#include <algorithm>

#include "base/contains.h"

namespace wam::recording {
namespace {

// Over a year of the peak's reports, for those that followed the last one that anybody saw.
constexpr std::uint64_t kStride = 24h / 1us;

void advance_seq_clock(Cut& cut, std::uint64_t reading) {
  if (const std::uint64_t now = seq_at_break(cut.tick.time + cut.seq_lead); now < reading) {
    cut.seq_lead += static_cast<std::int64_t>(reading - now) * 1us;
  }
}

}  // namespace

std::uint64_t seq_at_break(WallTime time) {
  return static_cast<std::uint64_t>(Duration{time.ns} / 1us);
}

std::uint64_t seq_clock(const Cut& cut) {
  return std::max(seq_at_break(cut.tick.time + cut.seq_lead), least_seq(cut, {}));
}

void carry_seq_clock_on(const Cut& last, Cut& cut) {
  cut.seq_lead = last.seq_lead;
  advance_seq_clock(cut, seq_clock(last));
}

void pass_earlier_breaks(const Lineage& lineage, Cut& cut) {
  for (const Branch& branch : lineage) {
    if (is_break(branch) && seq_at_break(branch.began) > seq_clock(cut)) {
      advance_seq_clock(cut, seq_at_break(branch.began) + kStride);
    }
  }
}

std::uint64_t landing_by_clock(const Cut& cut, const Branch& branch) {
  // What the branch's time was ahead by is in the lead, once tick time has been set back.
  const WallTime time =
      cut.rising_since > branch.first_tick ? cut.tick.time : std::max(branch.began, branch.after);
  return seq_at_break(time + cut.seq_lead);
}

// A branch's id is random. That keeps apart two histories which go on from one copy, and know
// nothing of each other.
void leap_past(std::uint64_t seen, Cut& cut, const Branch& branch) {
  const std::uint64_t by_clock = landing_by_clock(cut, branch);
  cut.leap_to = by_clock;
  if (seen >= by_clock) {
    cut.leap_to = seen + kStride + digest(serial::encode(branch.id)) % kStride;
    cut.seq_lead += static_cast<std::int64_t>(cut.leap_to - by_clock) * 1us;
  }
}

std::uint64_t seq_clock_before_last(const Lineage& lineage) {
  WallTime reached = lineage.back().after;
  for (const Branch& branch : std::span(lineage).first(lineage.size() - 1)) {
    reached = is_break(branch) ? std::max(reached, branch.began) : reached;
  }
  return seq_at_break(reached);
}

std::uint64_t least_seq(const Cut& cut, std::span<const StageId> skipped) {
  std::uint64_t least = cut.leap_to;
  if (contains(skipped, kTrafficStage) || contains(skipped, kNumberingStage)) {
    least = std::max(least, seq_at_break(cut.tick.time + cut.seq_lead));
  }
  // Cuts up to 0.5.0 have no `leap_to`. A leap that is repeated does nothing.
  if (cut.settings && !cut.settings->lineage.empty() && is_break(cut.settings->lineage.back())) {
    least = std::max(least, seq_at_break(cut.settings->lineage.back().began));
  }
  return least;
}

}  // namespace wam::recording
