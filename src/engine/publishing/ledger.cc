#include "engine/publishing/ledger.h"

#include <algorithm>
#include <functional>

#include "engine/cadence.h"
#include "engine/calibration/clock_table.h"

namespace wam::engine {
namespace {

// Tick time and the stations' UTC differ by milliseconds. A report from further ahead would silence
// its target until then.
constexpr Duration kFurthestAhead = 250ms;

// An ended target may be forgotten after this, because any report that is then fresh enough is also
// later than its last. The margin lets another version of the engine allow older reports.
constexpr Duration kRemembered = 3s;
static_assert(kRemembered > kOldestReport + kLeastSpacing);

std::optional<Refusal> fault_of(const Report& report) {
  const auto& stations = report.stations;
  if (stations.size() < kFewestArrivals ||
      std::ranges::adjacent_find(stations, std::greater_equal{}) != stations.end()) {
    return Refusal::kTooFewStations;
  }
  if (report.calibration_age_ms >= to_ms(kMaxCalibrationAge)) {
    return Refusal::kStaleCalibration;
  }
  if (report.time < report.published - kOldestReport) {
    return Refusal::kTooLate;
  }
  if (report.time > report.published + kFurthestAhead) {
    return Refusal::kImplausible;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Refusal> Ledger::admit(Report& report) {
  if (const auto fault = fault_of(report)) {
    return fault;
  }
  Entry& entry = entries_.find_or_add(report.target);
  if (report.time - entry.last_time < kLeastSpacing) {
    return Refusal::kTooLate;
  }
  note(entry, report);
  if (entry.track == 0) {
    entry.track = take_number();
  }
  report.track = entry.track;
  report.seq = next_seq_++;
  return std::nullopt;
}

void Ledger::follow(const Report& report) {
  Entry& entry = entries_.find_or_add(report.target);
  note(entry, report);
  if (entry.track != report.track) {
    std::vector<TrackEnd> missed;
    end(entry, report.published, missed);
    while (highest_number_ < report.track) {
      free_numbers_.insert(++highest_number_);
    }
    free_numbers_.erase(report.track);
    std::erase_if(resting_numbers_, [&](const auto& rest) { return rest.number == report.track; });
    entry.track = report.track;
  }
  if (report.target.kind == TargetKind::kModeAc) {
    next_mode_ac_id_ = std::max(next_mode_ac_id_, report.target.id + 1);
  }
  next_seq_ = report.seq + 1;
}

void Ledger::note(Entry& entry, const Report& report) {
  entry.last_time = report.time;
  if (report.target.kind == TargetKind::kModeAc) {
    entry.last_seen = {report.lat_e6, report.lon_e6, report.squawk, report.pressure_alt_ft};
  }
}

void Ledger::end(const Target& target, WallTime now, std::vector<TrackEnd>& ended) {
  if (Entry* entry = entries_.find(target)) {
    end(*entry, now, ended);
  }
}

void Ledger::sweep(WallTime now, std::vector<TrackEnd>& ended) {
  entries_.erase_if([&](Entry& entry) {
    if (now - entry.last_time > kLongestSilence) {
      end(entry, now, ended);
    }
    return entry.track == 0 && now - entry.last_time > kRemembered;
  });
  for (RestingNumber& resting : resting_numbers_) {
    resting.since = std::min(resting.since, now);  // Tick time may have been set back.
  }
  while (!resting_numbers_.empty() && now - resting_numbers_.front().since >= kNumberRest) {
    free_numbers_.insert(resting_numbers_.front().number);
    resting_numbers_.pop_front();
  }
}

void Ledger::rest_numbers_afresh(WallTime now) {
  for (RestingNumber& resting : resting_numbers_) {
    resting.since = now;
  }
}

void Ledger::leap(std::uint64_t first_seq, WallTime now) {
  // In the half second for which reports wait to be stored, `peak` starts about three tracks.
  constexpr int kNumbersPassedOver = 64;
  raise_seq_to(first_seq);
  rest_numbers_afresh(now);
  for (int i = 0; i < kNumbersPassedOver; ++i) {
    resting_numbers_.push_back({take_number(), now});
  }
}

std::uint32_t Ledger::take_number() {
  return free_numbers_.empty() ? ++highest_number_
                               : free_numbers_.extract(free_numbers_.begin()).value();
}

void Ledger::end(Entry& entry, WallTime now, std::vector<TrackEnd>& ended) {
  if (entry.track != 0) {
    ended.push_back({entry.target, entry.track});
    resting_numbers_.push_back({entry.track, now});
    entry.track = 0;
  }
}

}  // namespace wam::engine
