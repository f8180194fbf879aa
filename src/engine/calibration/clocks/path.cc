#include "engine/calibration/clocks/path.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace wam::engine {
namespace {

using Kind = ClockEvent::Kind;

constexpr std::size_t kMostKept = 8;
// The 2 s by which a backlogged link may lag, and a little more.
constexpr Duration kBacklogPatience = 2200ms;

// When a cell is founded by a station with two clocks, its hearers start in two camps, blamelessly.
constexpr Duration kCampsFormWithin = 4s;

// Of two clocks that part, nobody can say which has moved.
constexpr std::uint8_t kFewestToBlame = 3;
constexpr std::uint8_t kVouchedToProve = 2;
constexpr double kLoosestFilter = 3;
// Two and a half standard deviations of ClockFilter::trend.
constexpr float kTrendOfARun = 0.95F;
// A sighting that is this late, out of the blue, is taken for an echo.
constexpr double kEchoSigmas = 2.5;
// A filter that is found this far off had not merely coasted.
constexpr double kPlainJumpNs = 500;
constexpr double kPlainJumpSigmas = 6;

void keep(std::vector<BeaconSighting>& sightings, const BeaconSighting& sighting) {
  if (sightings.size() >= kMostKept) {
    sightings.erase(sightings.begin());
  }
  sightings.push_back(sighting);
}

// The clock is sound up to `accepted`, so what came before it is no sign of a jump.
void accept(Path& path, const BeaconSighting& accepted, WallTime now) {
  path.accepted_arrival = std::max(path.accepted_arrival, accepted.arrival);
  path.accepted_order = std::max(path.accepted_order, accepted.order);
  path.accepted_at = now;
  path.sought_since.reset();
  for (const BeaconSighting& sighting : path.unexplained) {
    if (sighting.order < accepted.order) {
      keep(path.strays, sighting);
      path.has_news = true;
    }
  }
  std::erase_if(path.unexplained,
                [&](const BeaconSighting& sighting) { return sighting.order <= accepted.order; });
}

// An echo can be told only where the filter is surer than the receiver is noisy.
bool may_be_echo(const ClockFilter& filter, StationTime arrival, const Measurement& measurement) {
  const double filter_ns2 = filter.variance_ns2(arrival);
  const double sigma_ns = std::sqrt(filter_ns2 + filter.noise_ns2 + measurement.others_ns2);
  return filter_ns2 > kLoosestFilter * filter.noise_ns2 ||
         (-measurement.innovation_ns > kEchoSigmas * sigma_ns && -filter.trend < kTrendOfARun / 2);
}

void note_vouched(Path& path, StationTime arrival, const Measurement& measurement) {
  path.vouched = std::min<std::uint8_t>(path.vouched + 1, kVouchedToProve);
  if (!may_be_echo(path.filter, arrival, measurement)) {
    path.log.add({arrival, path.filter.map(arrival) + round_ns(measurement.innovation_ns)});
  }
}

// How much later the newest pair's stamp is than the filter expects.
double step_ns(const Path& path, std::span<const TimePair> pairs) {
  return path.filter.map.ns_after(pairs.front().sent, pairs.front().arrival);
}

// A pattern that says where the clock is all by itself, and far from where the filter has it.
bool is_another_clock(const Path& path, std::span<const TimePair> pairs) {
  return !is_periodic(pairs) && std::abs(step_ns(path, pairs)) > kLongestEchoNs;
}

// `pairs` are of `sightings`.
ClockEvent lock(Path& path, std::span<const BeaconSighting> sightings,
                std::span<const TimePair> pairs, Kind kind, WallTime now) {
  const auto oldest = std::ranges::find(sightings, pairs.back().arrival, &BeaconSighting::arrival);
  ClockEvent event{kind, path.index, pairs.front().arrival, oldest->order, step_ns(path, pairs)};
  event.hand_over =
      std::ranges::find(sightings, event.arrival, &BeaconSighting::arrival)->hand_over;
  const double coasted_ns = std::sqrt(path.filter.variance_ns2(event.arrival));
  if (std::abs(event.late_ns) > kPlainJumpNs + kPlainJumpSigmas * coasted_ns) {
    event.kind = kind == Kind::kRefound && path.vouched == kVouchedToProve ? Kind::kJumped : kind;
    path.log = {};
  }
  path.filter.restart(pairs);
  path.vouched = 0;
  path.locked = true;
  path.locked_at = now;
  path.sought_since.reset();
  path.accepted_arrival = pairs.front().arrival;
  path.accepted_order = sightings.back().order;
  path.accepted_at = now;
  path.unexplained.clear();
  path.strays.clear();
  path.in_minority.clear();
  return event;
}

}  // namespace

bool Path::has_coasted_to(const BeaconSighting& sighting) const {
  return sighting.arrival - filter.map.from > kLockLifetime;
}

void Path::keep_unexplained(const BeaconSighting& sighting) {
  keep(unexplained, sighting);
  has_news = true;
}

void Path::set_aside(const BeaconSighting& sighting, ClockEvents& events) {
  keep_unexplained(sighting);
  events.push_back(event_of(Kind::kUnmatched, sighting));
}

void Path::note_repeat(const BeaconSighting& sighting, CellTime sent, ClockEvents& events) {
  events.push_back(event_of(Kind::kRepeated, sighting));
  if (std::abs(filter.map.ns_after(sent, sighting.arrival)) > kLongestEchoNs) {
    keep(strays, sighting);
  }
}

void Path::measure(const BeaconSighting& sighting, const Measurement& measurement, WallTime now,
                   ClockEvents& events) {
  ClockEvent& event = events.emplace_back(event_of(Kind::kAccepted, sighting));
  event.late_ns = -measurement.innovation_ns;
  if (!measurement.fits) {
    event.kind = measurement.blames ? Kind::kOutlier : Kind::kUnmatched;
    if (std::abs(event.late_ns) < kLongestEchoNs) {
      filter.note_outlier(measurement.innovation_ns);
    }
    keep_unexplained(sighting);
    return;
  }
  if (measurement.blames && !measurement.minority && measurement.hearers >= kFewestToBlame) {
    note_vouched(*this, sighting.arrival, measurement);
  }
  filter.update(sighting.arrival, measurement.innovation_ns, measurement.others_ns2);
  event.in_a_run = std::abs(filter.trend) > kTrendOfARun;
  accept(*this, sighting, now);
  if (measurement.minority) {
    keep(in_minority, sighting);
    minority_size = measurement.hearers;
    has_news = true;
  } else {
    in_minority.clear();
  }
}

bool Path::find_clock(std::span<const Landmark> landmarks, bool contradicted, WallTime now,
                      ClockEvents& events) {
  std::vector<TimePair> pairs;
  if (unexplained.size() >= kFewestToAcquire) {
    sought_since = sought_since.value_or(now);
    pairs = acquire(unexplained, landmarks, now - *sought_since > kBacklogPatience);
  } else {
    pairs = acquire_on_utc(unexplained, landmarks);
  }
  if (pairs.empty()) {
    return false;
  }
  const double off_ns = std::abs(step_ns(*this, pairs));
  if (locked && off_ns < kLongestEchoNs) {
    if (pairs.size() < kFewestToDoubt) {
      return false;
    }

    filter.wander_ns2_per_s3 *= 4;  // In case it was no step, but a poorer oscillator.
  }
  events.push_back(
      lock(*this, unexplained, pairs, locked && contradicted ? Kind::kRefound : Kind::kFound, now));
  return true;
}

void Path::find_second_clock(std::vector<Landmark> landmarks, ClockEvents& events) {
  // Two receivers hear one reply twice. A reply that is heard once, off its time, is another
  // sender's.
  std::erase_if(landmarks, [](const Landmark& landmark) { return !landmark.heard_too; });
  const std::vector<TimePair> pairs = acquire(strays, landmarks);
  if (pairs.size() >= kFewestToDoubt - 1 && is_another_clock(*this, pairs)) {
    events.push_back(event_of(Kind::kSecondClock, strays.back()));
  }
  strays.erase(strays.begin(), strays.end() - (kFewestToDoubt - 2));
}

bool Path::join_majority(std::vector<Landmark> landmarks, WallTime now, ClockEvents& events) {
  std::erase_if(landmarks, [&](const Landmark& landmark) {
    return landmark.hearers < minority_size ||
           std::ranges::any_of(in_minority, [&](const BeaconSighting& own) {
             return std::chrono::abs(filter.map(own.arrival) - landmark.sent) < kSameTransmission;
           });
  });
  const std::vector<TimePair> pairs = acquire(in_minority, landmarks);
  if (!is_another_clock(*this, pairs)) {
    in_minority.erase(in_minority.begin(), in_minority.end() - (kFewestToAcquire - 1));
    return false;
  }
  events.push_back(lock(*this, in_minority, pairs,
                        now - locked_at < kCampsFormWithin ? Kind::kFound : Kind::kRefound, now));
  return true;
}

}  // namespace wam::engine
