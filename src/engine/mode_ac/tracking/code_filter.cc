#include "engine/mode_ac/tracking/code_filter.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "engine/mode_ac/tracking/corroboration.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kSquawkChangesPerS = 1.0 / 600;
// A pilot who changes squawk sets each emergency code so much more often than any one discrete
// code.
constexpr double kEmergencyFactor = 30;
// That a reply which was given to the track is another aircraft's.
constexpr double kForeignChance = 2e-3;

// That the squawk which is believed is garbled: the rate of wrong ones that is aimed at.
constexpr double kMistakenChance = 1e-4;

// Before anything is heard, an aircraft may be anywhere in so deep a layer.
constexpr double kAnyAltitudeM = 6000;
constexpr double kLowFt = 10'000;
constexpr double kNoAltitudeChance = 0.02;
// A faulty encoder sends an altitude that is not its own. Site monitors often do, on purpose.
constexpr Code kSiteMonitor = 07777;
constexpr double kFalseAltitudeChance = 2e-4;
// Near the stations' plane a wrong altitude often fits some replies, and a true one seldom fails a
// reply. So a failure takes this many fits to live down, each of which is worth so much.
constexpr int kRefutation = 3;
constexpr double kFitFactor = 20;
// An altitude that fits is placed to about a tenth of the layer that it might be in.
constexpr double kMirrorFactor = 10;
constexpr std::int8_t kSteadyTrend = 2;
// A climb or a descent that has ended since its last altitude.
constexpr double kLevelsOffPerS = 0.05;
constexpr double kMostLevellingOff = 0.3;
// An encoder that leaps, fails or comes back.
constexpr double kLeapChance = 1e-6;

// An encoder with a broken wire, at a level where that leaves no legal code.
constexpr double kBrokenWireChance = 1e-3;

// Hypotheses below the first are not worth asking, and below the second not worth keeping.
constexpr double kNegligible = 1e-4;
constexpr double kLeastWeight = 1e-12;

// The density of Student's t with five degrees of freedom.
double long_tailed(double miss, double sigma) {
  const double fall = 1 + square(miss / sigma) / 5;
  return 0.38 / (sigma * fall * fall * fall);
}

std::optional<std::int32_t> feet_of(const std::optional<CodeFilter::Heard>& altitude) {
  return altitude ? gillham_altitude_ft(altitude->code) : std::nullopt;
}

bool same(const std::optional<CodeFilter::Heard>& a, const std::optional<CodeFilter::Heard>& b) {
  return a ? b && a->code == b->code : !b;
}

bool may_be_altitude(const CodeFilter::Heard& heard) {
  return heard.timing != TimingSays::kNoAltitude && gillham_altitude_ft(heard.code);
}

// A leap may be to the squawk's code, so a climb before it says nothing of the code after it.
std::int8_t trend_after(const CodeFilter::Heard& last, const CodeFilter::Heard& heard) {
  if (heard.code == last.code) {
    return last.trend;
  }
  const std::int32_t from_ft = gillham_altitude_ft(last.code).value_or(0);
  const std::optional<std::int32_t> to_ft = gillham_altitude_ft(heard.code);
  if (!to_ft || is_leap(from_ft, *to_ft, to_seconds(heard.time - last.time))) {
    return 0;
  }
  const std::int8_t way = *to_ft > from_ft ? 1 : -1;
  return last.trend == way || last.trend == kSteadyTrend ? kSteadyTrend : way;
}

// The altitude `heard`, with what is known of those before it.
CodeFilter::Heard carried_on(const CodeFilter::Heard& last, CodeFilter::Heard heard,
                             const CodeReading& reading) {
  heard.trend = trend_after(last, heard);
  if (!reading.legible()) {  // It was not put to the timing, and garbling can feign a step.
    return {heard.code, heard.time, last.timing, last.refuted,
            heard.trend == kSteadyTrend ? last.trend : heard.trend};
  }
  const int refuted = last.refuted + (heard.refuted > 0 ? heard.refuted : -1);
  heard.refuted = static_cast<std::uint8_t>(std::clamp(refuted, 0, 2 * kRefutation));
  return heard;
}

bool is_garbled_from(Code heard, const std::optional<CodeFilter::Heard>& own) {
  return own && own->code != heard && own->code != 0 && holds(heard, own->code);
}

// That `altitude` was garbled all along, and `reading` is the true one. A search takes only
// receptions that hold the code which it seeks, so one that was garbled once is found again.
double sought_chance(const CodeFilter::Heard& altitude, const CodeReading& reading,
                     bool is_squawk) {
  constexpr double kChance = 1e-2;
  return !is_squawk && reading.intact > kFewestArrivals && is_part_of(altitude.code, reading.code)
             ? kChance
             : 0;
}

// Whether it is no altitude, and would be with one more pulse: one that is near `altitude`, if that
// is known.
bool is_broken_altitude(Code code, const std::optional<CodeFilter::Heard>& altitude) {
  constexpr std::int32_t kNearFt = 3 * gillham::kStepFt;
  if (code == 0 || gillham_altitude_ft(code)) {
    return false;
  }
  const std::optional<std::int32_t> last_ft = feet_of(altitude);
  for (unsigned pulse = 1; pulse < kCodeCount; pulse <<= 1) {
    const std::optional<std::int32_t> feet = gillham_altitude_ft(static_cast<Code>(code | pulse));
    if (feet && (!last_ft || std::abs(*feet - *last_ft) <= kNearFt)) {
      return true;
    }
  }
  return false;
}

// Whether `code` is a part of the squawk, and may be such an altitude. A sound aircraft explains
// the two better if what is taken for the squawk may be its altitude.
bool is_broken_beside(const CodeFilter::Heard& squawk,
                      const std::optional<CodeFilter::Heard>& altitude, Code code) {
  return holds(squawk.code, code) && !is_emergency(code) &&
         (altitude || !gillham_altitude_ft(squawk.code)) && is_broken_altitude(code, altitude);
}

// Of aircraft without Mode S, those that send this code in Mode C. They seldom fly high.
double altitude_share(Code code) {
  constexpr std::int32_t kLowestUsualFt = -500;
  constexpr double kUnusualShare = 0.02;

  const std::optional<std::int32_t> feet = gillham_altitude_ft(code);
  if (!feet) {
    return code == 0 ? kNoAltitudeChance : 0;
  }
  return gillham::kStepFt * kMetresPerFoot / kAnyAltitudeM *
         (*feet < kLowestUsualFt ? kUnusualShare : 0.1 + 2 / (1 + square(*feet / kLowFt)));
}

}  // namespace

double level_change_chance(double from_ft, std::int32_t to_ft, double seconds) {
  constexpr double kRoundingFt = 45;
  constexpr double kUsualFtPerS = 8;
  constexpr double kSteepFtPerS = 60;
  constexpr double kSteepShare = 0.03;

  const auto chance = [&](double ft_per_s) {
    return gillham::kStepFt *
           long_tailed(to_ft - from_ft, kRoundingFt + ft_per_s * std::abs(seconds));
  };
  return chance(kUsualFtPerS) + kSteepShare * chance(kSteepFtPerS) + kLeapChance;
}

bool is_leap(std::int32_t from_ft, std::int32_t to_ft, double seconds) {
  constexpr double kLeastFlownChance = 1e-4;
  return level_change_chance(from_ft, to_ft, seconds) < kLeastFlownChance;
}

// A code that it has not been heard to send is believed only if it is legible.
template <class Offer>
double CodeFilter::as_mode_a(const Hypothesis& from, const CodeReading& reading, const Heard& heard,
                             Offer offer) const {
  const bool is_altitude = same(from.altitude, heard);
  if (same(from.squawk, heard)) {
    offer(is_altitude ? 0.5 : 1, heard, from.altitude);
    return 0;
  }
  double changed = 1;
  double garbled = 0;
  double as_new = reading.legible() ? squawk_share(heard.code) : 0;
  double as_unknown =
      reading.chance_as_squawk() - as_new + reading.garbling_chance * (1.0 / kCodeCount);
  for (const Overlap& one : reading.overlaps) {
    as_unknown +=
        one.mode == Mode::kA ? one.chance * hidden_squawk_share(heard.code, one.pulses) : 0;
  }
  if (from.squawk) {
    changed = kSquawkChangesPerS * (1 + std::abs(to_seconds(heard.time - from.squawk->time)));
    garbled = reading.chance_if(from.squawk->code, Mode::kA);
    // What was taken for its squawk may have been garbled all along, and this the true one.
    const bool is_part = heard.code != 0 && holds(from.squawk->code, heard.code);
    if (is_part && reading.legible() && !is_altitude && !may_be_altitude(heard)) {
      offer(kMistakenChance, heard, from.altitude);
    }
    as_new *= is_emergency(heard.code) ? kEmergencyFactor : 1;
  }
  offer(is_altitude ? 0 : changed * as_new, heard, from.altitude);
  return changed * as_unknown + garbled;
}

template <class Offer>
double CodeFilter::as_mode_c(const Hypothesis& from, const CodeReading& reading, const Heard& heard,
                             Offer offer) const {
  const bool is_squawk = same(from.squawk, heard);
  const std::optional<std::int32_t> last_ft = feet_of(from.altitude);
  if (!last_ft && same(from.altitude, heard)) {
    offer(1, from.squawk, heard);
    return 0;
  }
  if (!last_ft || !from.altitude) {
    const double first = from.altitude ? kSquawkChangesPerS : 1;
    const double share = altitude_share(heard.code);
    offer(reading.legible() && !is_squawk ? first * share : 0, from.squawk, heard);
    return first * (reading.legible() ? reading.garbling_chance : 1) * (share + 1.0 / kCodeCount);
  }

  const double seconds = std::abs(to_seconds(heard.time - from.altitude->time));
  const std::optional<std::int32_t> likeliest_ft = feet_of(hypotheses_.front().altitude);
  const bool climbs = likeliest_ft && std::abs(*last_ft - *likeliest_ft) <= gillham::kStepFt;
  const double expected_ft = *last_ft + (climbs ? climb_ft_per_s_ * seconds : 0);
  double chance = heard.code == 0 && reading.legible() ? kLeapChance : 0;
  if (const std::optional<std::int32_t> read_ft = gillham_altitude_ft(heard.code)) {
    // Level flight is no evidence against an altitude, however long it lasts.
    const bool level = read_ft == last_ft && std::abs(expected_ft - *last_ft) < gillham::kStepFt;
    const double levelled_off = std::min(kMostLevellingOff, kLevelsOffPerS * seconds) *
                                level_change_chance(*last_ft, *read_ft, 0);
    chance = level ? 1 : level_change_chance(expected_ft, *read_ft, seconds) + levelled_off;
    chance = std::max(chance, sought_chance(*from.altitude, reading, is_squawk));
  }
  offer(is_squawk ? chance / 2 : chance, from.squawk, carried_on(*from.altitude, heard, reading));
  double garbled = 0;
  for (const int step_ft : {-gillham::kStepFt, 0, gillham::kStepFt}) {
    const std::optional<Code> sent = gillham_code(*last_ft + step_ft);
    if (sent && *sent != heard.code && holds(heard.code, *sent)) {
      garbled += reading.chance_if(*sent, Mode::kC) *
                 level_change_chance(expected_ft, *last_ft + step_ft, seconds);
    }
  }
  return garbled;
}

// Calls `visit` with each hypothesis that `from` may become, weighted by the reading's chance.
template <class Visit>
void CodeFilter::branch(const Hypothesis& from, const CodeReading& reading, WallTime time,
                        Doubts doubts, Visit visit) const {
  const Heard heard{
      reading.code, time, reading.timing,
      static_cast<std::uint8_t>(reading.timing == TimingSays::kNoAltitude ? kRefutation : 0)};
  const auto offer = [&](double chance, const auto& squawk, const auto& altitude) {
    if (chance > 0) {
      visit(Hypothesis{from.weight * kModeShare * chance, squawk, altitude});
    }
  };
  const bool is_new = !same(from.squawk, heard) && !same(from.altitude, heard);
  const bool garbled =
      is_garbled_from(heard.code, from.squawk) || is_garbled_from(heard.code, from.altitude);
  const bool complete = from.squawk && from.altitude;
  double unchanged = doubts.foreign + (garbled || (is_new && !complete) ? doubts.garbled_again : 0);
  // A neighbour that hid an unknown code at one pass hides it alike at the next.
  if (is_new && doubts.repeated) {
    const double hidden = std::max(from.squawk ? 0 : reading.overlap_chance(Mode::kA),
                                   from.altitude ? 0 : reading.overlap_chance(Mode::kC));
    unchanged = std::max(unchanged, kAnswerChance * hidden);
  }
  // Once the squawk has missed two passes, a change explains a new code better than these two do,
  // unless a neighbour may have sent it.
  const bool besides = is_new && from.squawk && from.squawk->time >= passes_.front();
  const bool crowded = reading.garbling_chance > kUsualGarbling;
  if (is_new && from.squawk && (besides || crowded) && !holds(from.squawk->code, heard.code)) {
    unchanged += doubts.second_squawk;
    if (complete && !garbled && reading.legible() && !may_be_altitude(heard)) {
      offer(doubts.second_squawk / 2, heard, from.altitude);
    }
  }
  const double broken_wire = doubts.repeated ? 1 : kBrokenWireChance;
  if (besides && is_broken_beside(*from.squawk, from.altitude, heard.code)) {
    unchanged += broken_wire;
  }
  unchanged += as_mode_a(from, reading, heard, offer);
  unchanged += as_mode_c(from, reading, heard, offer);
  offer(unchanged, from.squawk, from.altitude);
}

double CodeFilter::true_altitude_factor(const Hypothesis& hypothesis) const {
  const std::optional<std::int32_t> feet = feet_of(hypothesis.altitude);
  if (!feet || !hypothesis.altitude) {
    return 1;
  }
  double doubt = 1;
  for (int left = hypothesis.altitude->refuted; left > 0; --left) {
    doubt /= kFitFactor;
  }
  const TimingSays says = hypothesis.altitude->timing;
  if (says == TimingSays::kNoAltitude) {
    return 0;
  }
  // Where either code fits as the altitude, the timing must favour neither.
  if (says == TimingSays::kMirror ||
      (hypothesis.squawk && hypothesis.squawk->timing == TimingSays::kMirror)) {
    return doubt * kMirrorFactor;
  }
  if (timed_sigma_m_ == 0) {
    return doubt;
  }
  const double sigma_m = timed_sigma_m_;
  return doubt * std::max(kAnyAltitudeM, 2.5 * sigma_m) *
         long_tailed(*feet * kMetresPerFoot - timed_altitude_m_, sigma_m);
}

double CodeFilter::timing_factor(const Hypothesis& hypothesis) const {
  const bool monitor = hypothesis.altitude && code_of(hypothesis.squawk) == kSiteMonitor;
  return true_altitude_factor(hypothesis) + (monitor ? 1 : kFalseAltitudeChance);
}

double CodeFilter::chance_of(const CodeReading& reading, WallTime time) const {
  const Doubts doubts{kForeignChance * reading.chance()};
  double chance = 0;
  for (const Hypothesis& from : hypotheses_) {
    if (posterior(from) < kNegligible) {
      break;
    }
    branch(from, reading, time, doubts, [&](const Hypothesis& to) { chance += posterior(to); });
  }
  return chance;
}

void CodeFilter::update(const CodeReading& reading, WallTime time, double foreign_chance) {
  // What garbled one reply of a pass garbles the next alike, and may well do so at a later pass.
  constexpr double kAgainChance = 0.3;
  constexpr double kUsualStations = 5;
  constexpr double kSecondSquawkShare = 0.1;
  constexpr Duration kNeighboursStay = 15s;
  // A search finds receptions that hold the code which it seeks, so one that none of them reads
  // says little.
  constexpr double kIllegibleChance = 0.3;

  auto* const last =
      std::ranges::find(recent_.begin(), recent_.end() - 1, reading.code, &Heard::code);
  const Duration since = last->code == reading.code ? time - last->time : kNeighboursStay;
  if (since < kBeamPass) {
    return;
  }
  if (time - passes_.back() > kBeamPass) {
    passes_ = {passes_[1], passes_[2], time};
  }
  const double again = since < kNeighboursStay ? kAgainChance : 0;
  Doubts doubts{(kForeignChance + foreign_chance) * (reading.chance() + again),
                again * std::min(1.0, reading.garbling_chance / kUsualGarbling) /
                    std::max(1.0, reading.intact - kUsualStations + 1),
                again > 0, again * kSecondSquawkShare};
  if (reading.legible()) {
    *last = {reading.code, time};
    std::rotate(recent_.begin(), last, last + 1);
  } else {
    doubts.foreign += kIllegibleChance / square(std::max(1, reading.variants - 2));
  }
  if (reading.timing == TimingSays::kMirror) {
    note_mirror();
  }
  Candidates next;
  for (const Hypothesis& from : hypotheses_) {
    branch(from, reading, time, doubts, [&](const Hypothesis& to) { add(next, to); });
  }
  keep_likeliest(next);
}

// The altitude that fits now is the mirror image of the other, should the track move to that.
void CodeFilter::note_mirror() {
  for (Hypothesis& one : hypotheses_) {
    if (one.altitude && one.altitude->timing == TimingSays::kNothing &&
        true_altitude_factor(one) > 1) {
      one.altitude->timing = TimingSays::kMirror;
    }
  }
}

void CodeFilter::doubt_squawk(double chance) {
  if (chance < kNegligible / 10) {
    return;
  }
  Candidates next;
  for (const Hypothesis& from : hypotheses_) {
    add(next, from);
    add(next, {from.weight * chance, std::nullopt, from.altitude});
  }
  keep_likeliest(next);
}

void CodeFilter::add(Candidates& candidates, const Hypothesis& hypothesis) {
  const auto twin = std::ranges::find_if(candidates, [&](const Hypothesis& other) {
    return same(hypothesis.squawk, other.squawk) && same(hypothesis.altitude, other.altitude);
  });
  if (twin == candidates.end()) {
    candidates.push_back(hypothesis);
  } else {
    const double weight = twin->weight + hypothesis.weight;
    *twin = hypothesis.weight > twin->weight ? hypothesis : *twin;
    twin->weight = weight;
  }
}

void CodeFilter::keep_likeliest(const Candidates& next) {
  boost::container::static_vector<std::pair<double, std::size_t>, Candidates::static_capacity>
      ranked;
  for (const Hypothesis& one : next) {
    ranked.emplace_back(-posterior(one), ranked.size());
  }
  std::ranges::sort(ranked);
  hypotheses_.clear();
  for (const auto& [less_posterior, row] : ranked) {
    if (hypotheses_.size() == kMostHypotheses ||
        less_posterior > kLeastWeight * ranked.front().first) {
      break;
    }
    hypotheses_.push_back(next[row]);
  }
  normalize();
}

void CodeFilter::set_timed_altitude(Height altitude) {
  timed_altitude_m_ = static_cast<float>(altitude.value_m);
  timed_sigma_m_ = static_cast<float>(altitude.sigma_m);
  normalize();
}

void CodeFilter::normalize() {
  double sum = 0;
  double last = 0;
  bool sorted = true;
  for (const Hypothesis& one : hypotheses_) {
    const double own = posterior(one);
    sorted = sorted && (sum == 0 || own <= last);
    sum += own;
    last = own;
  }
  for (Hypothesis& one : hypotheses_) {
    one.weight /= sum;
  }
  if (!sorted) {
    std::ranges::stable_sort(hypotheses_, std::greater{},
                             [&](const Hypothesis& one) { return posterior(one); });
  }
}

std::optional<CodeFilter::Estimate> CodeFilter::squawk() const {
  const std::optional<Heard>& best = hypotheses_.front().squawk;
  if (!best) {
    return std::nullopt;
  }
  Estimate estimate{*best};
  for (const Hypothesis& one : hypotheses_) {
    estimate.probability += same(one.squawk, best) ? posterior(one) : 0;
  }
  return estimate;
}

std::optional<CodeFilter::Estimate> CodeFilter::altitude() const {
  const std::optional<std::int32_t> best_ft = feet_of(hypotheses_.front().altitude);
  if (!best_ft) {
    return std::nullopt;
  }
  Estimate estimate{*hypotheses_.front().altitude};
  for (const Hypothesis& one : hypotheses_) {
    if (const auto feet = feet_of(one.altitude);
        feet && std::abs(*feet - *best_ft) <= gillham::kStepFt) {
      estimate.probability += one.weight * true_altitude_factor(one);
    }
  }
  return estimate;
}

bool CodeFilter::may_be_swapped() const {
  // Range is curved in height, so a timed height that is vaguer than this leans towards the height
  // that the track stands at. A reply that is solved again at the other still rules that out.
  constexpr double kLinearSigmaM = 500;
  constexpr double kTellingOdds = 100;
  const double telling_odds = timed_sigma_m_ > kLinearSigmaM ? square(kTellingOdds) : kTellingOdds;

  const Hypothesis& best = hypotheses_.front();
  if (!best.altitude || !feet_of(best.squawk)) {
    return false;
  }
  // A timed height under the sea is a mirror image, and says nothing against the level above.
  if (timed_sigma_m_ > 0 && timed_altitude_m_ + 2 * timed_sigma_m_ < kLowestSeaM &&
      feet_of(best.squawk) < kLowFt && best.altitude->trend != kSteadyTrend) {
    return true;
  }
  const double own = true_altitude_factor(best);
  const double swapped = true_altitude_factor({.squawk = best.altitude, .altitude = best.squawk});
  if (best.altitude->trend == kSteadyTrend) {
    return own < kFalseAltitudeChance && swapped > 1;
  }
  // However badly the squawk fits as an altitude, it may be a false one.
  return own < telling_odds * swapped + kTellingOdds * kFalseAltitudeChance;
}

bool CodeFilter::shows_altitude() const {
  constexpr double kShowingOdds = 5;
  constexpr Code kHundredsPulses = 00070;  // Every altitude has one.

  const Hypothesis& best = hypotheses_.front();
  return (best.squawk && (best.squawk->code & kHundredsPulses) == 0) ||
         (best.altitude && best.altitude->trend == kSteadyTrend) ||
         true_altitude_factor(best) > kShowingOdds;
}

void CodeFilter::aim(SearchGate& gate, WallTime time) const {
  constexpr double kLikely = 0.9;
  constexpr Duration kFreshCode = 3s;
  constexpr double kStaleCodeShare = 0.1;

  gate.codes.clear();
  gate.other_share = 0;
  const Hypothesis& best = hypotheses_.front();
  for (const bool is_altitude : {false, true}) {
    const std::optional<Heard>& known = is_altitude ? best.altitude : best.squawk;
    if (known) {
      gate.codes.push_back({known->code, is_altitude});
    }
    const std::optional<Estimate> estimate = is_altitude ? altitude() : squawk();
    const bool unknown = !known || (estimate && estimate->probability < kLikely);
    if (unknown || time - known->time > kFreshCode) {
      gate.other_share += unknown ? kModeShare : kStaleCodeShare;
    }
  }
  if (const std::optional<std::int32_t> feet = feet_of(best.altitude);
      feet && std::abs(climb_ft_per_s_) > 1) {
    if (const auto next = gillham_code(*feet + (climb_ft_per_s_ > 0 ? 1 : -1) * gillham::kStepFt)) {
      gate.codes.push_back({*next, true});
    }
  }
}

}  // namespace wam::engine
