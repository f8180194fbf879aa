#include "engine/mode_ac/degarbling/code_reading.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/contains.h"

namespace wam::engine {
namespace {

// Conspicuity codes.
constexpr std::array<Code, 4> kSharedSquawks{07000, 01200, 02000, 01000};
constexpr double kSharedShare = 0.1;
constexpr double kDiscreteShare = 0.5 / kCodeCount;

// Of aircraft near one place, those at a given 100 ft, and those whose Mode C replies are empty.
constexpr double kLevelShare = 0.02;

// That five stations gain the same pulses: on a quiet channel, and as clutter grows.
constexpr double kLeastGarbling = 1e-3;
constexpr double kGarblingClutterPerS = 3000;

constexpr int kPulses = 12;

// That `gained` given pulses of `free` were added, if any were. Each further pulse is less likely,
// but a thick overlap fills every place.
constexpr auto kPatternChances = [] {
  constexpr double kFurtherPulse = 0.7;
  constexpr double kFilledChance = 0.1;
  std::array<std::array<double, kPulses + 1>, kPulses + 1> chances{};
  for (int free = 1; free <= kPulses; ++free) {
    double count_chance = 1 - kFurtherPulse;
    double patterns = 1;
    for (int gained = 1; gained <= free; ++gained) {
      patterns *= static_cast<double>(free - gained + 1) / gained;
      chances[free][gained] = count_chance / patterns + (gained == free ? kFilledChance : 0);
      count_chance *= kFurtherPulse;
    }
  }
  return chances;
}();

// The code that most receptions have, if all but one hold it. That one may be another reply's.
std::optional<Code> majority_code(std::span<const Leftover> receptions) {
  std::optional<Code> best;
  std::ptrdiff_t most = 1;
  for (const Leftover& one : receptions) {
    const auto alike = std::ranges::count(receptions, one.code, &Leftover::code);
    const auto lacks = [&](const Leftover& other) { return !holds(other.code, one.code); };
    if (alike > most && std::ranges::count_if(receptions, lacks) <= 1) {
      best = one.code;
      most = alike;
    }
  }
  return best;
}

}  // namespace

double squawk_share(Code code) {
  if (code == 0) {
    return kDiscreteShare / 100;  // It is never assigned.
  }
  return is_discrete(code) ? kDiscreteShare : kSharedShare;
}

double hidden_squawk_share(Code read, Code pulses) {
  double share = kDiscreteShare * ((1 << std::popcount(pulses)) - 1);
  for (const Code shared : kSharedSquawks) {
    share += shared != read && (shared | pulses) == read ? kSharedShare : 0;
  }
  return share;
}

bool is_discrete(Code squawk) { return !contains(kSharedSquawks, squawk); }

double CodeReading::chance_if(Code sent, std::optional<Mode> mode) const {
  if (sent == code || !holds(code, sent)) {
    return sent == code ? 1 : 0;
  }
  return std::max(
      overlap_chance(sent, mode),
      garbling_chance *
          kPatternChances[kPulses - std::popcount(sent)][std::popcount<Code>(code ^ sent)]);
}

double CodeReading::overlap_chance(Code sent, std::optional<Mode> mode) const {
  double chance = 0;
  for (const Overlap& one : overlaps) {
    chance += one.mode == mode.value_or(one.mode) && sent != code && (sent | one.pulses) == code
                  ? one.chance
                  : 0;
  }
  return std::min(chance, 1.0);
}

double CodeReading::overlap_chance(Mode mode) const {
  double chance = 0;
  for (const Overlap& one : overlaps) {
    chance += one.mode == mode ? one.chance : 0;
  }
  return std::min(chance, 1.0);
}

double CodeReading::chance_as_squawk() const {
  double chance = is_discrete(code) ? squawk_share(code) : 0;
  for (const Code shared : kSharedSquawks) {
    chance += kSharedShare * chance_if(shared, Mode::kA);
  }
  return chance;
}

double CodeReading::chance_as_altitude() const {
  return (code == 0 || gillham_altitude_ft(code) ? kLevelShare : 0) + garbling_chance / kCodeCount;
}

CodeReading read_code(std::span<const Leftover> receptions, double clutter_per_s) {
  // Stations that stand together often garble alike.
  constexpr double kFurtherVariant = 0.3;
  constexpr double kFurtherStation = 0.6;
  constexpr int kUsualStations = 5;

  Code common = kCodeCount - 1;
  Code all_but_one = 0;
  for (const Leftover& one : receptions) {
    all_but_one = static_cast<Code>((all_but_one & one.code) | (common & ~one.code));
    common &= one.code;
  }
  if (std::ranges::count(receptions, common, &Leftover::code) < 2) {
    common = majority_code(receptions).value_or(common);
  }
  CodeReading reading{.code = common, .variants = 0, .all_but_one = all_but_one};
  double chance =
      std::min<double>(kLeastGarbling + clutter_per_s / kGarblingClutterPerS, kMostGarbling);
  std::size_t idents = 0;
  for (auto one = receptions.begin(); one != receptions.end(); ++one) {
    idents += one->ident ? 1 : 0;
    if (one->code == common && ++reading.intact > kUsualStations) {
      chance *= kFurtherStation;
    }
    if (std::ranges::find(receptions.begin(), one, one->code, &Leftover::code) == one) {
      ++reading.variants;
    }
  }
  chance = reading.legible() ? chance : 1;
  for (int more = reading.legible() ? 2 : 1; more < std::min<int>(reading.variants, 4); ++more) {
    chance *= kFurtherVariant;
  }
  reading.ident = 2 * idents > receptions.size();
  reading.garbling_chance = static_cast<float>(chance);
  return reading;
}

}  // namespace wam::engine
