#include "engine/mode_ac/tracking/corroboration.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdlib>
#include <utility>
#include <vector>

#include "engine/mode_ac/degarbling/search_gate.h"
#include "engine/mode_ac/tracking/altitude_bounds.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Two aircraft whose replies merge answer alone only now and then.
constexpr Duration kPartLasts = 20s;
// Those that add up to an emergency are remembered for longer.
constexpr Duration kLoneSquawkLasts = 1min;
// One that climbs or descends leaves its neighbour's level sooner.
constexpr Duration kOtherLevelLasts = 10s;

// Approach radars, the quickest, turn in 4 to 5 s. Two passes closer than this are of two radars.
constexpr Duration kQuickestTurn = 3500ms;

// An aircraft a whole level away is ordinary traffic, and a sum lies nearer to one of its parts.
constexpr std::int32_t kStepsBetweenLevels = 10;

// A lane needs so many to believe a code.
constexpr int kCleanStations = 5;

// A code that is read so many times as often as another makes that one an accident.
constexpr double kOutweighing = 4;

float faded_over(Duration age) {
  constexpr double kFadesInS = 10;
  return static_cast<float>(maths::exp(-std::clamp(to_seconds(age) / kFadesInS, 0.0, 100.0)));
}

// Empty unless both are altitudes.
std::optional<std::int32_t> steps_apart(Code code, std::optional<Code> altitude) {
  const std::optional<std::int32_t> feet = gillham_altitude_ft(code);
  const std::optional<std::int32_t> own_ft =
      altitude ? gillham_altitude_ft(*altitude) : std::nullopt;
  return feet && own_ft ? std::optional(std::abs(*feet - *own_ft) / gillham::kStepFt)
                        : std::nullopt;
}

// Such a reply says nothing of the squawk.
bool is_own_level(Code code, const OwnCodes& own) {
  return own.altitude ? steps_apart(code, own.altitude).value_or(2) < 2
                      : gillham_altitude_ft(code).has_value();
}

bool may_be_garbled_level(Code code, const OwnCodes& own) {
  const std::optional<std::int32_t> feet = gillham_altitude_ft(own.altitude.value_or(0));
  return feet && std::ranges::any_of(std::array{-1, 0, 1}, [&](int steps) {
           return holds(code,
                        gillham_code(*feet + steps * gillham::kStepFt).value_or(kCodeCount - 1));
         });
}

// No altitude has both outer pulses of the hundreds, so a sum that has passes for a squawk.
bool may_be_two_levels(Code squawk, std::optional<Code> altitude) {
  constexpr Code kOuterPulses = 00050;
  constexpr Code kMiddlePulse = 00020;
  const auto level = static_cast<Code>((squawk & ~kOuterPulses) | kMiddlePulse);
  return holds(squawk, kOuterPulses) &&
         steps_apart(level, altitude.value_or(level)).value_or(kStepsBetweenLevels) <
             kStepsBetweenLevels;
}

}  // namespace

double Corroboration::Read::receptions_at(WallTime now) const {
  return receptions * faded_over(now - time);
}

void Corroboration::note(const CodeReading& reading, WallTime time, bool stands_alone,
                         const OwnCodes& own) {
  // Thick garbling may leave only the squawk legible. If that reads as a near level, the timing
  // bears it out as the altitude, and only the pulses that the other replies share say otherwise.
  if (!own.squawk && !may_be_garbled_level(reading.code, own) &&
      steps_apart(reading.code, own.altitude).value_or(kStepsBetweenLevels) < kStepsBetweenLevels) {
    level_doubted_until_ = std::max(level_doubted_until_, time + kOtherLevelLasts);
  }
  if (reading.intact == 0) {
    return;
  }
  auto* read = std::ranges::find(read_, reading.code, &Read::code);
  if (read == read_.end()) {
    read = std::ranges::min_element(read_, {}, [&](const Read& one) {
      return std::pair(one.code == own.squawk, one.receptions_at(time));
    });
    *read = {reading.code, time};
  }
  const Duration gap = time - read->time;
  read->since = read->since.ns == 0 || gap > kLoneSquawkLasts ? time : read->since;
  read->stood_alone = read->stood_alone || stands_alone;
  read->two_radars = read->two_radars || (gap > kBeamPass && gap < kQuickestTurn);
  read->receptions = static_cast<float>(read->receptions_at(time) + reading.intact);
  read->time = time;
  const bool is_no_level = !own.altitude && reading.timing == TimingSays::kNoAltitude;
  const bool may_be_squawk = reading.legible() ? is_no_level || !is_own_level(reading.code, own)
                                               : !gillham_altitude_ft(reading.code);
  for (Read& other : read_) {
    if (may_be_squawk && is_part_of(other.code, read->code)) {
      other.disputed = true;
      other.doubted_until = time + kPartLasts;
    }
    read->disputed =
        read->disputed || (is_part_of(read->code, other.code) && !gillham_altitude_ft(other.code));
  }
  if (reading.is_fragment && is_garbled_copy(reading.code, read->receptions, time)) {
    return;
  }
  note_emergency(reading.code, reading.intact, time);
  if (reading.legible()) {
    note_level(reading.code, true, time, own);
  }
  if (own.squawk && !holds(reading.code, *own.squawk) && !may_be_garbled_level(reading.code, own)) {
    note(Aside{reading.code, reading.intact, true}, time, own);
  }
  if (reading.intact >= kCleanStations && reading.variants == 1) {
    note_clean(reading, time, own, *read);
  }
}

// An aircraft kilometres away can add the same pulses at a few stations, now and then. A wingman
// adds them to most replies.
bool Corroboration::is_garbled_copy(Code code, double receptions, WallTime now) const {
  return std::ranges::any_of(read_, [&](const Read& own) {
    return is_part_of(code, own.code) && own.receptions_at(now) >= kOutweighing * receptions;
  });
}

void Corroboration::note_clean(const CodeReading& reading, WallTime time, const OwnCodes& own,
                               Read& read) {
  if (const std::optional<std::int32_t> feet = gillham_altitude_ft(reading.code);
      feet && reading.code != own.squawk && is_own_level(reading.code, own)) {
    note_step(*feet, time);
  }
  // By its second pass, one aircraft would have sent an altitude too.
  const bool is_first_pass = read.clean.ns == 0 || time - read.clean < kBeamPass;
  if (reading.code == own.squawk && (own.altitude || !is_first_pass) &&
      may_be_two_levels(reading.code, own.altitude)) {
    note_misfit(time);
  }
  if ((reading.timing == TimingSays::kNoAltitude || !is_own_level(reading.code, own))) {
    const Duration since = time - std::exchange(read.clean, time);
    read.clean_again = since > kBeamPass && since < kQuickestTurn ? time : read.clean_again;
    // What it takes for its altitude may be a wingman's squawk, and this the true one.
    const bool is_second_level = reading.timing != TimingSays::kNoAltitude &&
                                 steps_apart(reading.code, own.altitude) &&
                                 is_part_of(own.squawk.value_or(0), own.altitude.value_or(0));
    const bool is_part = steps_apart(reading.code, own.altitude) &&
                         is_part_of(own.altitude.value_or(0), reading.code);
    if (reading.code != own.squawk &&
        (is_second_level || is_part || is_sum_of_levels(reading.code, own.altitude.value_or(0)))) {
      level_doubted_until_ = time + kPartLasts;
    }
  }
}

// Altitudes two steps apart may add up to the one between, so a pair can read as single steps. But
// one aircraft seldom steps within a pass, and then does not also turn back.
void Corroboration::note_step(std::int32_t feet, WallTime time) {
  if (feet == level_.feet) {
    level_.time = time;
    return;
  }
  const int steps = (feet - level_.feet) / gillham::kStepFt;
  const int way = std::abs(steps) <= 2 ? steps : 0;
  const Level last = std::exchange(
      level_, {feet, time, time, static_cast<std::int8_t>(way), time - level_.time < kBeamPass});
  if (way * last.way < 0 && (level_.within_a_pass || last.within_a_pass) &&
      time - last.since < kOtherLevelLasts) {
    level_doubted_until_ = time + kPartLasts;
    note_misfit(time);
  }
}

void Corroboration::note_fit(double chi_square, int spare, WallTime time) {
  constexpr float kStandingEchoes = 1.3F;
  constexpr float kKept = 0.95F;
  chi_square_ = kKept * chi_square_ + static_cast<float>(chi_square);
  spare_ = kKept * spare_ + static_cast<float>(spare);
  if (spare > 0 && chi_square_ > kStandingEchoes * spare_ + 2 * std::sqrt(2 * spare_)) {
    note_misfit(time);
  }
}

void Corroboration::note_misfit(WallTime time) { misfits_until_ = time + kPartLasts; }

// A stranger's reception among them mostly lacks several of the squawk's pulses.
void Corroboration::note_pulses(std::span<const Code> receptions, WallTime time,
                                const OwnCodes& own) {
  Code common = kCodeCount - 1;
  for (const Code one : receptions) {
    common &= one;
  }
  const auto lacked = static_cast<Code>(own.squawk.value_or(0) & ~common);
  if (!own.squawk || std::popcount(lacked) > 1 || is_own_level(common, own) ||
      (may_be_garbled_level(common, own) && !may_be_garbled_level(*own.squawk, own))) {
    return;
  }
  const float kept = census_.squawk == own.squawk ? faded_over(time - census_.time) : 0;
  census_.squawk = *own.squawk;
  census_.time = time;
  census_.receptions = kept * census_.receptions + static_cast<float>(receptions.size());
  for (float& lacking : census_.lacking) {
    lacking *= kept;
  }
  for (const Code one : receptions) {
    if (!holds(one, lacked)) {
      ++census_.lacking.at(std::countr_zero(lacked));
    }
  }
}

void Corroboration::note(const Aside& reply, WallTime time, const OwnCodes& own) {
  if (reply.code == 0 || is_own_level(reply.code, own) ||
      (reply.is_fragment &&
       is_garbled_copy(reply.code, static_cast<double>(reply.stations), time))) {
    return;
  }
  if (!reply.has_a_target || (reply.code == emergency_ && lives_on_its_sum(time, own))) {
    note_emergency(reply.code, reply.stations, time);
  } else if (reply.code == emergency_) {
    emergency_at_ = {};
  }
  for (Read& read : read_) {
    read.disputed = read.disputed || is_part_of(read.code, reply.code);
  }
  auto* stranger = std::ranges::find(strangers_, reply.code, &Stranger::code);
  if (stranger == strangers_.end()) {
    stranger = std::ranges::min_element(strangers_, {}, [time](const Stranger& one) {
      return std::pair(time - one.time < kPartLasts && one.receptions == Aside::kTellingStations,
                       one.time);
    });
    *stranger = {reply.code};
  }
  const std::size_t earlier = time - stranger->time < kPartLasts ? stranger->receptions : 0;
  stranger->receptions = static_cast<std::uint8_t>(
      std::min<std::size_t>(earlier + reply.stations, Aside::kTellingStations));
  stranger->since = time - stranger->time > kLoneSquawkLasts ? time : stranger->since;
  stranger->has_a_target = stranger->has_a_target || reply.has_a_target;
  stranger->time = std::max(stranger->time, time);
  stranger->at_its_place = reply.at_its_place ? time : stranger->at_its_place;
  if (stranger->receptions == Aside::kTellingStations) {
    note_level(reply.code, reply.at_its_place, time, own);
  }
}

// Altimeters that fly side by side differ by a few steps, and so does their sum from either.
void Corroboration::note_level(Code code, bool at_its_place, WallTime time, const OwnCodes& own) {
  constexpr std::int32_t kMostStepsInFormation = 5;

  const std::int32_t steps = steps_apart(code, own.altitude).value_or(0);
  if (steps < 2 || steps >= kStepsBetweenLevels || code == own.squawk) {
    return;
  }
  if (is_part_of(own.altitude.value_or(0), code)) {
    level_doubted_until_ = time + kPartLasts;
  } else if (at_its_place && steps <= kMostStepsInFormation) {
    level_doubted_until_ = std::max(level_doubted_until_, time + kOtherLevelLasts);
  }
}

void Corroboration::take_parts(const Corroboration& other, WallTime now, const OwnCodes& own) {
  const auto take = [&](Code code, std::size_t receptions, WallTime time) {
    if (now - time < kPartLasts && is_part_of(own.squawk.value_or(0), code)) {
      note(Aside{code, receptions}, time, own);
    }
  };
  for (const Read& read : other.read_) {
    take(read.code, static_cast<std::size_t>(read.receptions), read.time);
  }
  for (const Stranger& stranger : other.strangers_) {
    take(stranger.code, stranger.receptions, stranger.time);
  }
}

// Either may be a phantom of the other's garbled replies.
void Corroboration::note_merged_level(Code altitude, WallTime now, const OwnCodes& own) {
  constexpr std::int32_t kMostStepsOfOne = 2;
  if (steps_apart(altitude, own.altitude) > kMostStepsOfOne) {
    level_doubted_until_ = now + kPartLasts;
  }
}

void Corroboration::note_emergency(Code code, std::size_t stations, WallTime time) {
  if (is_emergency(code) && stations >= kCleanStations) {
    emergency_ = code;
    emergency_at_ = time;
  }
}

// By the parts of `sum` that have come alone. One must be the wingman's, which would otherwise pass
// for the sum itself. And its sender may have changed to another that makes the same sum.
bool Corroboration::needs_the_emergency(Code sum, WallTime now) const {
  bool has_complement = false;
  Code others = 0;
  const auto take = [&](Code part, WallTime time) {
    if (now - time < kPartLasts && part != emergency_ && is_part_of(sum, part)) {
      has_complement = has_complement || (part | emergency_) == sum;
      others |= part;
    }
  };
  for (const Read& read : read_) {
    take(read.code, read.time);
  }
  for (const Stranger& stranger : strangers_) {
    take(stranger.code, stranger.time);
  }
  return has_complement && others != sum;
}

// The sender then seldom answers alone, so a target that it has is seldom reported.
bool Corroboration::lives_on_its_sum(WallTime now, const OwnCodes& own) const {
  const Read& commonest = *std::ranges::max_element(read_, {}, [&](const Read& read) {
    return is_own_level(read.code, own) ? 0 : read.receptions_at(now);
  });
  return is_part_of(commonest.code, emergency_) && needs_the_emergency(commonest.code, now);
}

// As 7500 is of 7000 and 4500. A faint reply loses pulses too, but not at several stations alike.
// A knob passes 7300 and 7400 on its way to 7700, so of the codes that ended before the pass in
// which that began, no two are added together.
bool Corroboration::is_sum_of_lone_squawks(Code code, WallTime now) const {
  WallTime began = now;
  const auto note_start = [&](const auto& one) {
    if (one.code == code && now - one.time < kLoneSquawkLasts) {
      began = std::min(began, one.since);
    }
  };
  std::ranges::for_each(read_, note_start);
  std::ranges::for_each(strangers_, note_start);

  Code beside = 0;
  Code in_first_pass = 0;
  std::vector<Code> former;
  const auto take = [&](Code part, WallTime time, bool is_anothers) {
    if (!is_part_of(code, part) || now - time >= kLoneSquawkLasts) {
      return;
    }
    if (is_anothers || time > began) {
      beside |= part;
    } else {
      former.push_back(part);
      in_first_pass |= began - time < kBeamPass ? part : 0;
    }
  };
  for (const Read& read : read_) {
    take(read.code, read.clean, false);
  }
  for (const Stranger& one : strangers_) {
    if (one.receptions == Aside::kTellingStations) {
      take(one.code, one.time, one.has_a_target);
    }
  }
  former.push_back(in_first_pass);
  return std::ranges::any_of(former, [&](Code part) { return (part | beside) == code; });
}

std::optional<Code> Corroboration::emergency(WallTime now, const OwnCodes& own) const {
  if (is_sum_of_lone_squawks(emergency_, now)) {
    return std::nullopt;
  }
  const auto is_sum = [&](const Read& read) {
    return now - read.time <= kBeamPass && is_part_of(read.code, emergency_) &&
           read.code != kCodeCount - 1 && !is_own_level(read.code, own) &&
           needs_the_emergency(read.code, now);
  };
  const Duration age = now - emergency_at_;
  return age <= kBeamPass || (age < kPartLasts && std::ranges::any_of(read_, is_sum))
             ? std::optional(emergency_)
             : std::nullopt;
}

// One transponder may send a military code too, but never the sum.
bool Corroboration::is_wingmans(Code code, WallTime now, const OwnCodes& own) const {
  const auto is_sum = [&](const Read& read) {
    return read.code == (code | emergency_) && now - read.time < kPartLasts;
  };
  return !holds(code, emergency_) && !holds(emergency_, code) && !is_own_level(code, own) &&
         std::ranges::any_of(read_, is_sum);
}

// A search takes only the receptions that hold the code which it seeks, so the pulses that they
// have in common soon add up to an old squawk again. Only a station's exact reading renews it.
bool Corroboration::bears_out(Code squawk, WallTime since) const {
  const auto* const read = std::ranges::find(read_, squawk, &Read::code);
  return read != read_.end() && read->time >= since &&
         (read->time > read->doubted_until || is_emergency(squawk)) &&
         (read->stood_alone || (read->two_radars && !read->disputed));
}

bool Corroboration::has_wingman(Code squawk, WallTime now) const {
  constexpr Duration kSumLasts = 10s;

  int parts = 0;
  for (const Stranger& one : strangers_) {
    parts += is_part_of(squawk, one.code) && now - one.time < kPartLasts ? one.receptions : 0;
  }
  const auto contradicts = [&](const Stranger& stranger) {
    return stranger.code != squawk && stranger.receptions == Aside::kTellingStations &&
           now - stranger.at_its_place < kPartLasts;
  };
  // Only a wingman adds the same pulses at every station, from wherever the two are asked.
  const auto is_sum = [&](const Read& other) {
    return is_part_of(other.code, squawk) && now - other.clean_again < kSumLasts;
  };
  return parts >= Aside::kTellingStations || std::ranges::any_of(read_, is_sum) ||
         std::ranges::any_of(strangers_, contradicts);
}

bool Corroboration::has_rival(Code squawk, WallTime now) const {
  // In a crowd, some stranger's reception with a common squawk now and then fits a reply. The true
  // squawk, if it holds those pulses, then passes for that one garbled.
  const auto* const read = std::ranges::find(read_, squawk, &Read::code);
  const auto outweighs = [&](const Read& other) {
    return is_part_of(other.code, squawk) && other.code != kCodeCount - 1 && other.two_radars &&
           other.receptions_at(now) > kOutweighing * (1 + read->receptions_at(now));
  };
  if (read == read_.end()) {
    return true;
  }
  // An emergency must be shown, but by the next pass the track may have gone over to the wingman.
  if (is_emergency(squawk) && now - read->time <= kBeamPass) {
    return is_sum_of_lone_squawks(squawk, now);
  }
  return std::ranges::any_of(read_, outweighs) || has_wingman(squawk, now) ||
         has_doubtful_pulse(squawk, now) ||
         ((is_discrete(squawk) || is_emergency(squawk)) && now < misfits_until_);
}

// Beside a wingman, what looks like a step may be its altitude, or the sum of both.
bool Corroboration::has_rival_level(const OwnCodes& own, WallTime now) const {
  return now < level_doubted_until_ ||
         (own.squawk && now - level_.since < kOtherLevelLasts && has_wingman(*own.squawk, now));
}

// One that was sent is in every reception. A neighbour's is missing from a few.
bool Corroboration::has_doubtful_pulse(Code squawk, WallTime now) const {
  constexpr float kStrayShare = 0.02F;
  const float lacking = std::ranges::max(census_.lacking);
  return census_.squawk == squawk && lacking > kStrayShare * census_.receptions &&
         lacking * faded_over(now - census_.time) > 1;
}

}  // namespace wam::engine
