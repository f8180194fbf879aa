#include "engine/mode_ac/tracking/code_history.h"

#include <algorithm>
#include <cmath>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// Two turns of a slow radar.
constexpr Duration kVoiceLasts = 25s;
constexpr Duration kAltitudeLasts = 13s;
constexpr Duration kSquawkOutlived = 4s;
constexpr Duration kSquawkLasts = 13s;

// One plot whose timing contradicts a height outweighs several that merely allow it.
constexpr std::uint8_t kDoubtPerMisfit = 4;
constexpr std::uint8_t kMostDoubt = 16;
constexpr std::uint8_t kMostCount = 20;

// The scale of a change of altitude: a step of the encoder, and 1,800 ft a minute.
constexpr double kStepFt = 100;
constexpr double kUsualClimbFtPerS = 30;

constexpr double kUsualStepCost = 4;
constexpr double kWorstStepCost = 11;

// A neighbour can garble several replies in a row the same way.
constexpr std::uint8_t kFewestBeyondGarble = 5;
// A track in a crowd takes a neighbour's reply now and then, but not one time in four.
constexpr int kClearMajority = 3;

void count_up(std::uint8_t& count, int by, std::uint8_t most) {
  count = static_cast<std::uint8_t>(std::clamp<int>(count + by, 0, most));
}

// How much a plot adds to the doubt that its code is an altitude.
int doubt_from(const Plot& plot) {
  if (!gillham_altitude_ft(plot.code)) {
    return kDoubtPerMisfit;
  }
  if (plot.sought) {
    return 0;
  }
  if (plot.may_be_altitude) {
    return -1;
  }
  return plot.in_crowd() ? 1 : kDoubtPerMisfit;  // A mixed group says little about height.
}

bool is_leap(Code from, Code to) {
  return std::abs(gillham_altitude_ft(to).value_or(0) - gillham_altitude_ft(from).value_or(0)) >
         kStepFt;
}

// A step of 100 ft changes one pulse. A longer one that only adds pulses is what garbling does.
bool looks_garbled(Code from, Code to) { return holds(to, from) && is_leap(from, to); }

}  // namespace

double climb_cost(const Plot& plot, std::int32_t was_ft, Duration before) {
  const std::optional<std::int32_t> altitude_ft = gillham_altitude_ft(plot.code);
  if (!altitude_ft) {
    return kOtherCodeCost;
  }
  const double usual_ft = kStepFt + kUsualClimbFtPerS * std::abs(to_seconds(before));
  // Rates of climb have a long tail, so the cost rises in proportion and not as the square.
  return std::min(kOtherCodeCost, kUsualStepCost * std::abs(*altitude_ft - was_ft) / usual_ft);
}

bool CodeHistory::Voice::may_be_altitude() const {
  return doubt < (is_altitude ? kMostDoubt : kDoubtPerMisfit - 1) && gillham_altitude_ft(code);
}

double CodeHistory::Voice::step_cost(const Plot& plot) const {
  return may_be_altitude() && (plot.may_be_altitude || is_altitude)
             ? climb_cost(plot, *gillham_altitude_ft(code), plot.time - last)
             : kOtherCodeCost;
}

void CodeHistory::Voice::step_to(Code next, WallTime time) {
  if (next != code) {
    count_up(steps, 1, kMostCount);
    stepped = time;
    code_before = std::exchange(code, next);
  }
  last = time;
}

// A squawk does not step, although an altitude that passes through its code may leave it a past of
// steps. An altitude does not fall silent while another goes on, unless that one is the squawk.
bool CodeHistory::Voice::displaces(const Voice& altitude, bool may_be_squawk) const {
  const bool was_beside = may_be_squawk && steps == 0 && altitude.last - first > kSquawkOutlived;
  const bool outsteps = stepped - altitude.stepped > kSquawkOutlived && !leapt;
  return (steps > 1 && (altitude.steps == 0 || outsteps)) ||
         (count > 2 && last - altitude.last > kSquawkOutlived && !was_beside);
}

double CodeHistory::cost(const Plot& plot) const {
  double least = kOtherCodeCost;
  bool kind_known = false;
  for (const Voice& voice : voices_) {
    if (voice.code == plot.code) {
      return voice.count > 1 || voices_.size() <= 2 ? kKnownCodeCost : kFirstCodeCost;
    }
    least = std::min(least, voice.step_cost(plot));
    kind_known = kind_known || voice.may_be_altitude() == plot.may_be_altitude;
  }
  return kind_known ? least : std::min(least, kFirstCodeCost);
}

CodeHistory::Lesson CodeHistory::on_plot(const Plot& plot, bool height_is_sharp) {
  const bool had_altitude = altitude_voice() != nullptr;
  voices_.erase(
      std::remove_if(voices_.begin(), voices_.end(),
                     [&](const Voice& voice) { return plot.time - voice.last > kVoiceLasts; }),
      voices_.end());
  Voice& heard = voice_of(plot);
  count_up(heard.count, 1, kMostCount);
  count_up(heard.doubt, doubt_from(plot), kMostDoubt);
  heard.leapt = heard.code == plot.code ? heard.leapt && plot.time - heard.last < kBeamPass
                                        : looks_garbled(heard.code, plot.code);
  heard.step_to(plot.code, plot.time);
  heard.first = heard.first.ns == 0 ? plot.time : heard.first;
  heard.last_read = plot.sought ? heard.last_read : plot.time;

  const Voice* before = altitude_voice();
  const Voice* chosen = choose_altitude(height_is_sharp);
  chosen = chosen != nullptr && has_rival(*chosen) ? nullptr : chosen;
  for (Voice& voice : voices_) {
    voice.is_altitude = &voice == chosen;
  }
  if (chosen == nullptr) {
    return had_altitude ? Lesson::kLostAltitude : Lesson::kNothing;
  }
  if (chosen != before) {
    return Lesson::kNewAltitude;
  }
  return chosen == &heard && !heard.leapt ? Lesson::kAltitude : Lesson::kNothing;
}

// Stations are garbled differently, so the pulses that all of them heard are mostly those that were
// sent. A pulse too many seldom gives another legal altitude that is near.
bool CodeHistory::on_garbled_reply(WallTime time, Code common) {
  const auto voice = std::ranges::find_if(voices_, &Voice::is_altitude);
  if (voice == voices_.end() || voice->count < 2 || voice->leapt ||
      altitude_grounds() != Grounds::kCodes || looks_garbled(voice->code, common) ||
      climb_cost({.code = common}, *altitude_ft(), time - voice->last) > kUsualStepCost) {
    return false;
  }
  voice->step_to(common, time);
  return true;
}

CodeHistory::Voice& CodeHistory::voice_of(const Plot& plot) {
  Voice* nearest = nullptr;
  double least = kWorstStepCost;
  for (Voice& voice : voices_) {
    // A code heard once may be garbled, and must not draw the altitude's next step to itself.
    const double same = voice.count > 1 || voice.is_altitude ? -1 : kWorstStepCost - 1;
    const double cost = voice.code == plot.code ? same : voice.step_cost(plot);
    if (cost < least) {
      least = cost;
      nearest = &voice;
    }
  }
  // With no other squawk, a leap there and back is between the squawk and the altitude.
  const bool flaps = nearest != nullptr && nearest->code_before == plot.code &&
                     nearest->steps > 0 && plot.time - nearest->stepped < kSquawkOutlived &&
                     is_leap(nearest->code, plot.code) &&
                     !has_plain_squawk(*nearest, kFewestBeyondGarble);
  if (nearest != nullptr && !flaps) {
    return *nearest;
  }
  // A step that is taken back at once was none: the two codes are a squawk and an altitude.
  const auto stepped = std::ranges::find_if(voices_, [&](const Voice& voice) {
    return voice.steps > 0 && voice.code_before == plot.code;
  });
  if (stepped == voices_.end()) {
    return add_voice(plot.code);
  }
  const Voice other{
      .code = std::exchange(stepped->code, plot.code), .last = stepped->last, .count = 2};
  stepped->steps = flaps ? 0 : stepped->steps - 1;
  stepped->last = plot.time;
  add_voice(other.code) = other;
  return *std::ranges::find(voices_, plot.code, &Voice::code);
}

CodeHistory::Voice& CodeHistory::add_voice(Code code) {
  if (voices_.size() == decltype(voices_)::static_capacity) {
    voices_.erase(std::ranges::min_element(
        voices_, {}, [](const Voice& voice) { return std::pair(voice.count > 1, voice.last); }));
  }
  return voices_.emplace_back(Voice{code});
}

// Garbling only adds pulses.
bool CodeHistory::may_be_garbled(const Voice& voice) const {
  return std::ranges::any_of(voices_, [&](const Voice& other) {
    const bool likelier = voice.count < kFewestBeyondGarble
                              ? other.count >= voice.count
                              : other.last > voice.first &&
                                    voice.last - other.last < kSquawkOutlived && !other.is_altitude;
    return &other != &voice && likelier && holds(voice.code, other.code);
  });
}

const CodeHistory::Voice* CodeHistory::altitude_voice() const {
  const auto found = std::ranges::find_if(voices_, &Voice::is_altitude);
  return found == voices_.end() ? nullptr : &*found;
}

// One that cannot be an altitude, nor that one garbled.
bool CodeHistory::has_plain_squawk(const Voice& altitude, int fewest_heard) const {
  return std::ranges::any_of(voices_, [&](const Voice& other) {
    return other.count >= fewest_heard && !other.may_be_altitude() &&
           !holds(other.code, altitude.code);
  });
}

// The weather moves heights by up to 750 m, so the timing cannot always tell two such codes apart.
// Nor can it where the stations lie in a plane, and one code gives the other's mirror image.
bool CodeHistory::has_rival(const Voice& altitude) const {
  constexpr std::int32_t kAlikeFt = 2500;
  const std::int32_t own_ft = *gillham_altitude_ft(altitude.code);
  return altitude.steps < 2 && std::ranges::any_of(voices_, [&](const Voice& other) {
           const std::optional<std::int32_t> other_ft = gillham_altitude_ft(other.code);
           const bool ruled_out =
               other.doubt == kMostDoubt && altitude.doubt == 0 && altitude.count == kMostCount;
           const bool fits_as_well = other.may_be_altitude() && other.doubt <= altitude.doubt;
           return &other != &altitude && other.count > 2 && other.steps <= altitude.steps &&
                  !ruled_out && other_ft &&
                  (std::abs(*other_ft - own_ft) < kAlikeFt || fits_as_well) &&
                  altitude.last - other.last < kSquawkOutlived && !may_be_garbled(other);
         });
}

const CodeHistory::Voice* CodeHistory::choose_altitude(bool height_is_sharp) const {
  const Voice* present = altitude_voice();
  present = present != nullptr && present->may_be_altitude() ? present : nullptr;
  const Voice* candidate = nullptr;
  int candidates = 0;
  for (const Voice& voice : voices_) {
    if (!voice.may_be_altitude() || &voice == present) {
      continue;
    }
    if (present == nullptr
            ? voice.steps > 0
            : voice.displaces(*present, !has_plain_squawk(*present, kFewestBeyondGarble))) {
      return &voice;
    }
    if (voice.count > 1 || voices_.size() <= 2) {
      candidate = &voice;
      ++candidates;
    }
  }
  if (present != nullptr || candidates != 1) {
    return present;
  }
  const bool squawk_is_other = !std::ranges::all_of(voices_, &Voice::may_be_altitude);
  return squawk_is_other || (height_is_sharp && candidate->count > 2) ? candidate : nullptr;
}

std::optional<Code> CodeHistory::squawk(WallTime time) const {
  const Voice* newest = nullptr;
  for (const Voice& voice : voices_) {
    if (!voice.is_altitude && !may_be_garbled(voice) &&
        (newest == nullptr || voice.last > newest->last)) {
      newest = &voice;
    }
  }
  if (newest == nullptr || newest->count < 2 || time - newest->last > kSquawkLasts) {
    return std::nullopt;
  }
  const Voice* altitude = altitude_voice();
  const Duration outlived_by = altitude != nullptr ? altitude->last - newest->last : Duration{};
  if (outlived_by > kSquawkOutlived) {
    return std::nullopt;  // It may have changed to one that we have yet to hear.
  }
  const std::optional<std::int32_t> as_ft = gillham_altitude_ft(newest->code);
  if (!as_ft) {
    return newest->code;
  }
  // While the altitude goes on being heard, another steady code cannot be one, unless it is a step.
  const bool beside_altitude =
      altitude != nullptr && outlived_by > -2s && newest->steps == 0 &&
      (std::abs(*as_ft - *altitude_ft()) > 500 || newest->count == kMostCount);
  const bool no_altitude = newest->doubt >= (altitude != nullptr ? 2 : 3) * kDoubtPerMisfit;
  return no_altitude || beside_altitude ? std::optional(newest->code) : std::nullopt;
}

std::optional<std::int32_t> CodeHistory::sure_altitude_ft(WallTime time) const {
  const Voice* voice = altitude_voice();
  return voice != nullptr && voice->count > 1 && time - voice->last < kAltitudeLasts ? altitude_ft()
                                                                                     : std::nullopt;
}

CodeHistory::Grounds CodeHistory::altitude_grounds() const {
  const Voice* altitude = altitude_voice();
  if (altitude == nullptr || altitude->count < 2 || altitude->leapt) {
    return Grounds::kTooWeak;
  }
  // Any other code that could be the altitude may be, garbled or not, unless this one outsteps it.
  const auto is_rival = [&](const Voice& other) {
    return &other != altitude && other.may_be_altitude() && other.count > 1 &&
           altitude->last - other.last < kSquawkOutlived &&
           (altitude->steps < 2 || other.stepped > altitude->stepped);
  };
  if (std::ranges::any_of(voices_, is_rival)) {
    return Grounds::kRivalled;
  }
  return altitude->steps > 1 || has_plain_squawk(*altitude, 1) ? Grounds::kCodes
                                                               : Grounds::kTimingAlone;
}

// Two codes that take turns are no change of squawk. One is the altitude, or is a neighbour's.
std::optional<Code> CodeHistory::unrivalled_squawk(WallTime time) const {
  const std::optional<Code> code = squawk(time);
  if (!code) {
    return std::nullopt;
  }
  const Voice& own = *std::ranges::find(voices_, *code, &Voice::code);
  const bool may_be_the_altitude = gillham_altitude_ft(*code) && altitude_voice() == nullptr;
  const auto is_rival = [&](const Voice& other) {
    if (&other == &own || other.is_altitude || other.last <= own.first ||
        own.last - other.last >= kSquawkLasts) {
      return false;
    }
    return may_be_the_altitude ? !holds(other.code, own.code)
                               : kClearMajority * other.count > own.count &&
                                     !other.may_be_altitude() && !may_be_garbled(other);
  };
  return std::ranges::any_of(voices_, is_rival) ? std::nullopt : code;
}

ExpectedCodes CodeHistory::expected() const {
  ExpectedCodes codes;
  if (const Voice* altitude = altitude_voice()) {
    for (const int step_ft : {0, -100, 100}) {
      const std::optional<Code> code = gillham_code(*altitude_ft() + step_ft);
      if (code && (step_ft == 0 || altitude->steps > 0)) {
        codes.push_back({*code, true});
      }
    }
  }
  for (const Voice& voice : voices_) {
    if (!voice.is_altitude && !may_be_garbled(voice) &&
        codes.size() < ExpectedCodes::static_capacity) {
      codes.push_back({voice.code, voice.may_be_altitude()});
    }
  }
  return codes;
}

bool CodeHistory::complete() const {
  const Voice* altitude = altitude_voice();
  return altitude != nullptr && altitude->count >= 2 && squawk(altitude->last);
}

bool CodeHistory::is_passing(Code code, const Plot& next) const {
  const auto odd = std::ranges::find(voices_, code, &Voice::code);
  return odd != voices_.end() && std::ranges::any_of(voices_, [&](const Voice& own) {
           const bool is_next = own.code == next.code && !next.sought && !next.garbled;
           return !own.may_be_altitude() && !holds(own.code, code) &&
                  own.count > kClearMajority * odd->count && (is_next || own.last_read > odd->last);
         });
}

WallTime CodeHistory::first_heard(Code code) const {
  const auto found = std::ranges::find(voices_, code, &Voice::code);
  return found == voices_.end() ? WallTime{} : found->first;
}

WallTime CodeHistory::last_heard(Code code) const {
  const auto found = std::ranges::find(voices_, code, &Voice::code);
  return found == voices_.end() ? WallTime{} : found->last;
}

}  // namespace wam::engine
