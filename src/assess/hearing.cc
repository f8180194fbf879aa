#include "assess/hearing.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <limits>

#include "base/contains.h"
#include "radio/adsb.h"
#include "radio/mode_s.h"
#include "sim/scoring/usability.h"

namespace wam::assess {
namespace {

template <class Item>
using Few = boost::container::small_vector<Item, 64>;

constexpr std::size_t kFewestToPlace = 4;
constexpr std::size_t kFewestToDate = 3;  // Fewer may have clocks that are seconds off.
// How far apart the times of one reply's receptions may be: by stamps, and by hand-overs.
constexpr Duration kStampsDiffer = 20ms;
constexpr Duration kHandOversDiffer = 150ms;

Duration light_time(double metres) { return Duration{std::lround(metres / kLightMetresPerNs)}; }

bool is_by_stamp(const Heard& heard) { return heard.time.ns == heard.stamp.ns; }

Duration slack_of(std::span<const Heard> receptions) {
  return std::ranges::all_of(receptions, is_by_stamp) ? kStampsDiffer : kHandOversDiffer;
}

Duration way_to(const StationWatch& station, const Ecef& from) {
  return light_time((station.position_ecef_m - from).norm());
}

// When each station says that it was sent, if from `place`, all by one of their clocks.
Few<StationTime> times_sent(HeardReply receptions, const Heard& anchor, const Ecef& place,
                            const StationWatches& stations) {
  Few<StationTime> sent;
  for (const Heard& heard : receptions) {
    const ClockGap& gap = stations.at(anchor.station).gap_to(heard.station);
    if (gap.is_sure(anchor.stamp.ns)) {
      const auto by_anchor = [&](StationTime about) {
        return heard.stamp - Duration{gap.ahead_ns(about.ns).value_or(0)};
      };
      // The anchor's own reception may be the odd one, and counters drift far in a few
      // milliseconds.
      const StationTime time = by_anchor(by_anchor(anchor.stamp));
      sent.push_back(time - way_to(stations.at(heard.station), place));
    }
  }
  std::ranges::sort(sent);
  // Hand-overs cannot part two sendings of one frame. No false place puts one's times so far apart.
  constexpr Duration kOneSending = 5ms;
  const StationTime middle = sent.empty() ? StationTime{} : sent[sent.size() / 2];
  sent.erase(std::ranges::upper_bound(sent, middle + kOneSending), sent.end());
  sent.erase(sent.begin(), std::ranges::lower_bound(sent, middle - kOneSending));
  return sent;
}

const Heard& best_timed(HeardReply receptions, const StationWatches& stations) {
  return *std::ranges::max_element(
      receptions, {}, [&](const Heard& one) { return stations.at(one.station).readings(); });
}

// Of the three quarters that agree best. There must be kFewestToPlace.
Duration spread_of(const Few<StationTime>& sent) {
  const std::size_t needed = std::max(kFewestToPlace, sent.size() - sent.size() / 4);
  Duration spread = Duration::max();
  for (std::size_t i = needed; i <= sent.size(); ++i) {
    spread = std::min(spread, sent[i - 1] - sent[i - needed]);
  }
  return spread;
}

void count(const StationWatch& station, bool prompt, bool backlog, const ServiceLog::Second& second,
           Reply& reply) {
  ++reply.heard;
  reply.amid_ecef_m += (station.position_ecef_m.cast<float>() - reply.amid_ecef_m) / reply.heard;
  if (prompt && station.site.enabled && station.is_timed_at(reply.time)) {
    ++reply.usable;
    reply.fresh += backlog ? 0 : 1;
    reply.accepted +=
        backlog || std::ranges::binary_search(second.unusable, station.site.id) ? 0 : 1;
  }
}

void append(const sim::Sample& sample, sim::TrueFlight& path) {
  if (path.samples.empty() || sample.time > path.samples.back().time) {
    path.samples.push_back(sample);
  }
}

// The place that a frame claims is held against the stamps of that same frame, and not against our
// reports. Otherwise our own worst errors would pass for the aircraft's.
void hear_position(HeardReply receptions, const Reply& reply, const StationWatches& stations,
                   Flight& flight) {
  // An honest claim may be 300 m behind, which is nearer to one station and farther from another.
  constexpr double kWidestSpreadM = 600;
  constexpr int kVaguestType = 13;  // It is within 0.6 NM. Types 20 and 21 are closer still.

  const Frame& frame = receptions.front().frame;
  const std::optional<CompactPosition> compact = adsb_position(frame);
  std::optional<Geodetic> place =
      compact ? locate(*compact, flight.rough_place(reply)) : std::nullopt;
  if (!place) {
    return;
  }
  place->height_m = sample_near(flight.track, reply.time, 5s) != nullptr
                        ? flight.track.position_at(reply.time).height_m
                        : flight.level_ft_at(reply.time).value_or(0) * kMetresPerFoot;
  const Heard& anchor = best_timed(receptions, stations);
  const Few<StationTime> sent = times_sent(receptions, anchor, to_ecef(*place), stations);
  sim::Sample sample{reply.time};
  sample.set_position(*place);
  if (sent.size() >= kFewestToPlace) {
    if (spread_of(sent) > light_time(kWidestSpreadM)) {
      flight.refuted.push_back(reply.time);
      return;
    }
    const int type = adsb_type_code(frame).value_or(0);
    const auto ahead_ns = stations.at(anchor.station).gap_to(kUtc).ahead_ns(reply.time.ns);
    sample.time = WallTime{sent[sent.size() / 2].ns - ahead_ns.value_or(0)};
    if (std::chrono::abs(sample.time - reply.time) > sim::kLatestUsableLink) {
      return;
    }
    if (type <= kVaguestType || type == 20 || type == 21) {
      append(sample, flight.sound_adsb);
    }
  }
  append(sample, flight.adsb);
}

// A wild report would spoil the clocks just when they are needed to show that it is wild.
bool suits_clocks(std::span<const sim::SeenReport, 3> reports) {
  constexpr double kFarthestM = 150;

  const Eigen::Vector2d flown_m = sim::offset_m(reports[0].position, reports[1].position);
  const double share =
      to_seconds(reports[1].time - reports[0].time) / to_seconds(reports[2].time - reports[0].time);
  return (reports[1].has_height || reports[1].pressure_alt_ft) &&
         (flown_m - share * sim::offset_m(reports[0].position, reports[2].position)).norm() <
             kFarthestM;
}

// Where and what to listen for, on the line through two of a Mode A/C target's reports.
struct Gap {
  Gap(std::span<const sim::SeenReport> reports, std::size_t before, std::size_t next)
      : span{reports[before].time, reports[next].time},
        from_ecef_m(to_ecef(reports[before].position)),
        to_ecef_m(to_ecef(reports[next].position)) {
    constexpr std::size_t kAround = 3;
    std::int32_t lowest_ft = std::numeric_limits<std::int32_t>::max();
    std::int32_t highest_ft = gillham::kLowestFt;
    for (std::size_t i = next - std::min(next, kAround);
         i < std::min(next + kAround, reports.size()); ++i) {
      const sim::SeenReport& report = reports[i];
      std::ranges::copy_if(report.stations, std::back_inserter(stations),
                           [&](StationId id) { return !contains(stations, id); });
      if (report.squawk) {
        codes.set(*report.squawk % kCodeCount);
      }
      if (report.pressure_alt_ft) {
        const auto feet = static_cast<std::int32_t>(*report.pressure_alt_ft);
        lowest_ft = std::min(lowest_ft, feet - gillham::kStepFt);
        highest_ft = std::max(highest_ft, feet + gillham::kStepFt);
      }
    }
    if (codes.none()) {
      codes.set();
    }
    for (std::int32_t feet = lowest_ft; feet <= highest_ft; feet += gillham::kStepFt) {
      codes.set(gillham_code(feet).value_or(0));
    }
  }

  [[nodiscard]] Ecef place_at(WallTime time) const {
    return from_ecef_m + (to_ecef_m - from_ecef_m) *
                             (to_seconds(time - span.from) / to_seconds(span.to - span.from));
  }

  // It may have turned. Beyond the reports, so wide a search would find its neighbours.
  [[nodiscard]] Duration spread_at(WallTime time) const {
    constexpr double kLeastSpreadM = 200;
    const double turn_m_per_s2 = span.holds(time) ? 5 : 1;
    return light_time(kLeastSpreadM + turn_m_per_s2 * std::abs(to_seconds(time - span.from) *
                                                               to_seconds(span.to - time)));
  }

  Span span;
  Ecef from_ecef_m;
  Ecef to_ecef_m;
  Few<StationId> stations;
  std::bitset<kCodeCount> codes;  // That it may send. With no squawk, that is any.
};

struct Candidate {
  Code code = 0;
  WallTime sent;
  const StationWatch* station = nullptr;
  const ModeAcReception* reception = nullptr;
};

// The receptions that the target may have sent during `step`. Valid until this thread's next call.
std::span<const Candidate> candidates_in(Span step, const Gap& gap, const Ecef& place,
                                         const StationWatches& stations) {
  thread_local std::vector<Candidate> found;
  found.clear();
  const StationWatch& anchor = stations.at(*std::ranges::max_element(
      gap.stations, {}, [&](StationId id) { return stations.at(id).readings(); }));
  const StationTime start{step.from.ns + anchor.gap_to(kUtc).ahead_ns(step.from.ns).value_or(0)};
  const Duration length = step.to - step.from;
  for (const StationId id : gap.stations) {
    const StationWatch& station = stations.at(id);
    const ClockGap& clock = anchor.gap_to(id);
    const auto stamp_of = [&](StationTime sent) {
      return sent + Duration{clock.ahead_ns(sent.ns).value_or(0)} + way_to(station, place);
    };
    const StationTime from = stamp_of(start);
    const StationTime to = stamp_of(start + length);
    for (auto one = std::ranges::lower_bound(station.mode_ac, from, {}, &ModeAcReception::stamp);
         one != station.mode_ac.end() && one->stamp < to; ++one) {
      if (gap.codes[one->code]) {
        const double share = to_seconds(one->stamp - from) / to_seconds(to - from);
        found.push_back(
            {one->code, step.from + std::chrono::round<Duration>(share * length), &station, &*one});
      }
    }
  }
  return found;
}

// By code and then by time, and without most of those that have too little company within `spread`
// to be placed. Nearly all are other aircraft's, and counting them is far cheaper than sorting.
Few<Candidate> those_in_company(std::span<const Candidate> all, Duration spread) {
  constexpr std::size_t kCellsForEach = 8;
  constexpr std::uint64_t kScatter = 0x9E3779B1;
  const auto width_bits = std::bit_width(static_cast<std::uint64_t>(spread.count()));
  std::vector<std::uint8_t> counts(std::bit_ceil(kCellsForEach * all.size()));
  const auto count_at = [&](const Candidate& one, int offset) -> std::uint8_t& {
    const auto cell = static_cast<std::uint64_t>((one.sent.ns >> width_bits) + offset);
    return counts[(one.code * kScatter + cell) & (counts.size() - 1)];
  };
  for (const Candidate& one : all) {
    count_at(one, 0) += count_at(one, 0) < kFewestToPlace ? 1 : 0;
  }
  Few<Candidate> kept;
  std::ranges::copy_if(all, std::back_inserter(kept), [&](const Candidate& one) {
    const std::size_t beside = std::max(count_at(one, -1), count_at(one, 1));
    return count_at(one, 0) + beside >= kFewestToPlace;
  });
  std::ranges::stable_sort(kept, {},
                           [](const Candidate& one) { return std::pair(one.code, one.sent); });
  return kept;
}

void hear_step(Span step, const Gap& gap, const Witnesses& witnesses, Flight& flight) {
  const WallTime middle = step.from + (step.to - step.from) / 2;
  const Duration spread = gap.spread_at(middle);
  const Few<Candidate> found =
      those_in_company(candidates_in(step, gap, gap.place_at(middle), witnesses.stations), spread);
  for (std::size_t first = 0; first + kFewestToPlace <= found.size();) {
    Reply reply{found[first].sent};
    const auto is_of_it = [&, code = found[first].code](const Candidate& one) {
      return one.code == code && one.sent - reply.time <= spread;
    };
    if (!is_of_it(found[first + kFewestToPlace - 1])) {
      ++first;
      continue;
    }
    Few<const StationWatch*> counted;
    for (; first < found.size() && is_of_it(found[first]); ++first) {
      const auto& [code, sent, station, reception] = found[first];
      if (!contains(counted, station)) {
        counted.push_back(station);
        count(*station, reception->prompt, reception->backlog, witnesses.service.second_at(sent),
              reply);
      }
    }
    flight.replies.insert(std::ranges::upper_bound(flight.replies, reply.time, {}, &Reply::time),
                          reply);
    flight.first_seen = std::min(flight.first_seen, reply.time);
  }
}

}  // namespace

void split_into_replies(std::span<Heard> receptions, std::vector<HeardReply>& replies) {
  const Duration slack = slack_of(receptions);
  while (!receptions.empty()) {
    std::size_t taken = 1;
    const Heard first = receptions.front();
    for (std::size_t i = 1; i < receptions.size() && receptions[i].time - first.time < slack; ++i) {
      if (receptions[i].frame == first.frame &&
          std::ranges::count(receptions.first(taken), receptions[i].station, &Heard::station) ==
              0) {
        const std::span passed = receptions.first(i + 1).subspan(taken++);
        std::ranges::rotate(passed, passed.end() - 1);
      }
    }
    replies.emplace_back(receptions.first(taken));
    receptions = receptions.subspan(taken);
  }
}

void read_clocks(const Flight& flight, std::span<const HeardReply> replies,
                 const StationWatches& stations,
                 const std::function<std::vector<ClockReading>&(StationId)>& readings_of) {
  constexpr Duration kLeastBetween = 2500ms;

  WallTime last;
  for (std::size_t i = 1; i + 1 < flight.reports.size(); ++i) {
    const sim::SeenReport& report = flight.reports[i];
    const auto time_of = [](HeardReply reply) { return reply.front().time; };
    const auto off = [&](HeardReply reply) {
      return std::chrono::abs(time_of(reply) - report.time);
    };
    const std::span near(
        std::ranges::lower_bound(replies, report.time - kHandOversDiffer, {}, time_of),
        std::ranges::lower_bound(replies, report.time + kHandOversDiffer, {}, time_of));
    if (near.empty() || report.time - last < kLeastBetween ||
        !suits_clocks(std::span(flight.reports).subspan(i - 1).first<3>())) {
      continue;
    }
    last = report.time;
    const Ecef place = to_ecef(report.position);
    Few<std::pair<StationId, StationTime>> sent;
    for (const Heard& heard : std::ranges::min(near, {}, off)) {
      if (contains(report.stations, heard.station)) {
        sent.emplace_back(heard.station, heard.stamp - way_to(stations.at(heard.station), place));
      }
    }
    for (const auto& [station, own] : sent) {
      std::vector<ClockReading>& readings = readings_of(station);
      readings.push_back({kUtc, report.time.ns, own.ns - report.time.ns});
      for (const auto& [other, theirs] : sent) {
        readings.push_back({other, own.ns, theirs.ns - own.ns});
      }
    }
  }
}

std::optional<double> misfit_with_track_m(HeardReply receptions, const Flight& flight,
                                          const StationWatches& stations) {
  constexpr Duration kReportedWithin = 5s;
  constexpr double kLeastSpreadM = 600;
  constexpr double kSpreadMPerS = 600;  // Towards one station, and away from another.

  const WallTime time = receptions.front().time;
  const sim::Sample* nearest = sample_near(flight.track, time, kReportedWithin);
  if (nearest == nullptr) {
    return std::nullopt;
  }
  const Few<StationTime> sent = times_sent(receptions, best_timed(receptions, stations),
                                           to_ecef(nearest->position()), stations);
  if (sent.size() < kFewestToPlace) {
    return 0;
  }
  return std::max(0.0, static_cast<double>(spread_of(sent) / 1ns) * kLightMetresPerNs -
                           kLeastSpreadM -
                           kSpreadMPerS * std::abs(to_seconds(time - nearest->time)));
}

void hear_mode_s(HeardReply receptions, const Witnesses& witnesses, Flight& flight) {
  Reply reply{receptions[receptions.size() / 2].time};
  reply.time =
      flight.replies.empty() ? reply.time : std::max(reply.time, flight.replies.back().time);
  const ServiceLog::Second& second = witnesses.service.second_at(reply.time);
  for (const Heard& heard : receptions) {
    count(witnesses.stations.at(heard.station), heard.prompt, heard.backlog, second, reply);
  }
  flight.replies.push_back(reply);
  flight.first_seen = std::min(flight.first_seen, reply.time);

  const Frame& frame = receptions.front().frame;
  if (receptions.size() == 1 && !mode_s_sender(frame).value_or(Sender{}).verified) {
    return;
  }
  const std::optional<PressureAltitude> altitude = mode_s_altitude(frame);
  if (mode_s_status(frame).on_ground == true) {
    append({.time = reply.time}, flight.levels);
  } else if (altitude) {
    append({.time = reply.time, .pressure_alt_ft = altitude->ft}, flight.levels);
  }
  if (altitude && receptions.size() >= kFewestToDate) {
    flight.altitudes.samples.push_back({.time = reply.time, .pressure_alt_ft = altitude->ft});
  }
  if (const std::optional<Code> squawk = mode_s_squawk(frame);
      squawk && receptions.size() >= kFewestToDate) {
    flight.squawks.samples.push_back({.time = reply.time, .squawk = *squawk});
  }
  hear_position(receptions, reply, witnesses.stations, flight);
}

void hear_mode_ac(Span slice, const Witnesses& witnesses, Flight& flight) {
  constexpr Duration kStep = 500ms;
  // A track may begin late or end early. Much further out, its line no longer says where it is.
  constexpr Duration kBeyondTheEnds = 30s;
  constexpr Duration kBaseline = 3s;

  const std::span<const sim::SeenReport> reports = flight.reports;
  const auto listen = [&](Span during, std::size_t before, std::size_t next) {
    const WallTime from = std::max(during.from, slice.from);
    const WallTime to = std::min(during.to, slice.to);
    if (from < to && reports[before].time < reports[next].time) {
      const Gap gap(reports, before, next);
      for (WallTime time = from; time < to && !gap.stations.empty(); time = time + kStep) {
        hear_step({time, std::min(time + kStep, to)}, gap, witnesses, flight);
      }
    }
  };
  const auto is_bridged = [&](std::size_t next) {
    return next > 0 && next < reports.size() &&
           reports[next].time - reports[next - 1].time <= kLongestBridge;
  };
  for (std::size_t i = 0; i < reports.size(); ++i) {
    const WallTime time = reports[i].time;
    if (std::size_t next = i; !is_bridged(i)) {
      while (is_bridged(next + 1) && reports[next].time - time < kBaseline) {
        ++next;
      }
      listen({time - kBeyondTheEnds, time}, i, next);
    }
    if (std::size_t before = i; !is_bridged(i + 1)) {
      while (is_bridged(before) && time - reports[before].time < kBaseline) {
        --before;
      }
      listen({time, time + kBeyondTheEnds}, before, i);
    } else {
      listen({time, reports[i + 1].time}, i, i + 1);
    }
  }
}

}  // namespace wam::assess
