#include "engine/calibration/integrity/integrity.h"

#include <algorithm>
#include <utility>

namespace wam::engine {
namespace {

// A bad sample adds 1. Heavy multipath makes 1% of them bad, and fails one test in 100,000.
constexpr float kFailingSum = 3;
constexpr float kCreditOfAFit = 0.5;
// So ten good samples in a row end a short trouble, and thirty a long one.
constexpr float kMostSum = 5;
constexpr float kMostSumIfFaulty = 15;
constexpr float kSumAfterCorrection = 3;

// An aircraft is sampled about once a minute.
constexpr Duration kWitnessStays = 2min;

constexpr Duration kFaultyAfter = 8s;
constexpr std::uint16_t kRepliesToProveFault = 12;
constexpr Duration kRestartAfter = 5s;
constexpr std::uint16_t kRepliesToRestart = 20;
// Time to find a bad bridge among cells that stand alone. A cell may be too small to clear itself.
constexpr Duration kBridgesCutFor = 4s;
constexpr std::uint8_t kFitsToOverruleBeacons = 20;
// As many as fail an area by themselves, and two transmissions of the slowest beacon.
constexpr std::uint16_t kRepliesToConfirmDispute = 3;
constexpr Duration kAgreementEndsDispute = 2s;

void count_reply(std::optional<Integrity::Spell>& spell) {
  if (spell && spell->replies < 1000) {
    ++spell->replies;
  }
}

bool has_lasted(const std::optional<Integrity::Spell>& spell, Duration time, std::uint16_t replies,
                WallTime now) {
  return spell && now - spell->since >= time && spell->replies >= replies;
}

void follow(std::optional<Integrity::Spell>& spell, bool failed, WallTime now) {
  spell = failed ? std::optional(spell.value_or(Integrity::Spell{now})) : std::nullopt;
}

}  // namespace

void Cusum::count_against(float most) {
  sum = std::min(sum + 1, most);
  failed = failed || sum >= kFailingSum;
}

void Cusum::count_for() {
  sum = std::max(sum - kCreditOfAFit, 0.0F);
  failed = failed && sum > 0;
}

void Integrity::note_witness(SourceId source, WallTime now) {
  auto& [last, last_at, other_at, repeating] = witnesses;
  const bool same = std::exchange(last, source) == source;
  other_at = same ? other_at : last_at;
  last_at = now;
  repeating = same && other_at && now - *other_at < kWitnessStays;
}

// The trouble may be the aircraft's own: reflections around it, or a place that is hard to solve.
bool Integrity::needs_second_witness(const Cusum& test) const {
  return witnesses.repeating && !test.failed && test.sum + 1 >= kFailingSum;
}

void Integrity::conclude(WallTime now) {
  follow(exclusion,
         std::ranges::any_of(own, &Cusum::failed) || far_away ||
             (contradicted && fits < kFitsToOverruleBeacons),
         now);
  faulty = faulty && exclusion;
}

void Integrity::note_fit(FrameKind kind, WallTime now) {
  own[static_cast<std::size_t>(kind)].count_for();
  fits = std::min<std::uint8_t>(fits + 1, kFitsToOverruleBeacons);
  conclude(now);
}

void Integrity::note_outlier(FrameKind kind, WallTime now) {
  Cusum& test = own[static_cast<std::size_t>(kind)];
  if (needs_second_witness(test)) {
    return;
  }
  test.count_against(faulty ? kMostSumIfFaulty : kMostSum);
  conclude(now);
  count_reply(exclusion);
  faulty =
      faulty || (has_lasted(exclusion, kFaultyAfter, kRepliesToProveFault, now) && !area_failure);
}

void Integrity::note_explained() {
  // One aircraft may absorb all that a wrong beacon does to the clocks, by moving.
  if (witnesses.repeating && disputed && area.failed && area.sum <= kFailingSum) {
    return;
  }
  area.count_for();
  if (!area.failed) {
    area_failure.reset();
    restarted = false;
  }
}

void Integrity::note_unexplained(WallTime now) {
  if (needs_second_witness(area)) {
    return;
  }
  area.count_against(kMostSum);
  follow(area_failure, area.failed, now);
  count_reply(area_failure);
}

void Integrity::note_place(bool is_contradicted, bool is_far_away, WallTime now) {
  contradicted = is_contradicted;
  far_away = is_far_away;
  restarted = restarted && !has_lasted(area_failure, kBridgesCutFor, 0, now);
  conclude(now);
  faulty = far_away || faulty ||
           (contradicted && fits == 0 && has_lasted(exclusion, kFaultyAfter, 0, now));
}

void Integrity::note_beacons(Beacons beacons, WallTime now) {
  const bool is_disputed = beacons == Beacons::kDisagree;
  if (!std::exchange(disputed, is_disputed) && is_disputed) {
    presumed_unsound_at = area_failure ? presumed_unsound_at : now;
    area = {kMostSum, true};
    follow(area_failure, true, now);
  }
  if (!presumed_unsound_at) {
    return;
  }
  if (!area_failure || area_failure->replies >= kRepliesToConfirmDispute) {
    presumed_unsound_at.reset();
  } else if (beacons != Beacons::kAgree) {
    presumed_unsound_at = now;
  } else if (now - *presumed_unsound_at >= kAgreementEndsDispute) {
    area = {};
    area_failure.reset();
    presumed_unsound_at.reset();
  }
}

void Integrity::note_correction() {
  if (exclusion) {
    exclusion->replies = 0;
  }
  for (Cusum& test : own) {
    test.sum = std::min(test.sum, kSumAfterCorrection);
  }
}

void Integrity::note_settled() {
  // After a restart, this explanation may be the very one that aircraft have just refuted.
  if (!restarted && !faulty) {
    *this = {.contradicted = contradicted, .exclusion = contradicted ? exclusion : std::nullopt};
  }
}

void Integrity::note_restart(WallTime now) {
  if (area_failure) {
    area_failure = {now};
    area.sum = std::min(area.sum, kSumAfterCorrection);
    restarted = true;
  }
  if (!faulty) {
    note_correction();
  }
}

bool Integrity::is_suspect() const {
  return exclusion || area.is_raised() || std::ranges::any_of(own, &Cusum::is_raised);
}

bool Integrity::wants_restart(WallTime now) const {
  return has_lasted(area_failure, kRestartAfter, kRepliesToRestart, now);
}

}  // namespace wam::engine
