#include "engine/downlink/adsb_reporter.h"

#include <cmath>
#include <cstring>
#include <utility>

#include "engine/claim_lifetimes.h"
#include "engine/downlink/heard.h"
#include "engine/mode_s/mode_s_claims.h"
#include "engine/mode_s/mode_s_track.h"
#include "engine/report_place.h"
#include "geo/maths.h"
#include "radio/registers.h"

namespace wam::engine {
namespace {

constexpr double kFastestMPerS = 700;
constexpr double kLagSlackM = 500;
constexpr Duration kLongestPair = 7s;  // In which the fastest flies the 5 km that a pair allows.
// Two senders on one address leap all the time, and so are not reported.
constexpr Duration kSettledAfter = 3s;
constexpr double kFarthestHeardM = 600'000;  // Less than a zone.
constexpr double kMetresPerDegree = 111'200;

// Our report of the slot before will do. A claim this far from where it leads is no longer sound.
constexpr Duration kCheckLasts = slot_length(Airspace::kEnRoute) + 2s;
constexpr double kStillSoundM = 300;
constexpr Duration kHarmlessDoubt = 100ms;

// Each outlasts two or more of the message's usual intervals.
constexpr Duration kMotionLasts = 5s;
constexpr Duration kQualityLasts = 24s;

CompactPosition compact(const RegisterBits& bits) {
  const std::uint32_t high = (bits[2] << 8 | bits[3]) << 8 | bits[4];  // Bits 17 to 40.
  return {(high >> 18 & 1U) != 0, high >> 1 & 0x1FFFFU,
          ((high & 1U) << 8 | bits[5]) << 8 | bits[6]};
}

// Of two of one parity. A step is 5.1 m or somewhat more.
double least_distance_m(const CompactPosition& a, const CompactPosition& b) {
  const auto steps = [](std::uint32_t difference) {
    return std::abs(static_cast<std::int32_t>(difference << 15) >> 15);
  };
  return 5.0 * std::max(steps(a.lat - b.lat), steps(a.lon - b.lon));
}

// Version 1 sends its squawk in a message of its own. Later ones have it in the emergency status.
std::optional<Register> with_squawk(const std::optional<Register>& status,
                                    const std::optional<Register>& squawk) {
  if (!squawk || (status && mode_s_squawk(as_squitter(status->bits)))) {
    return status;
  }
  Register both = status.value_or(Register{{kAdsbEmergencyStatus}});
  const int pulses = register_field(squawk->bits, 9, 13);
  both.bits[1] |= static_cast<std::uint8_t>(pulses >> 8);
  both.bits[2] = static_cast<std::uint8_t>(pulses);
  both.age_ds = std::max(both.age_ds, squawk->age_ds);
  return both;
}

}  // namespace

AdsbReporter::Kind AdsbReporter::kind_of(const Frame& frame) {
  static constexpr auto kByFirstByte = [] {
    std::array<Kind, 256> kinds{};
    kinds.fill(kOther);
    const auto of_types = [&](std::ptrdiff_t first, std::ptrdiff_t last, Kind kind) {
      std::fill(kinds.begin() + 8 * first, kinds.begin() + 8 * (last + 1), kind);
    };
    of_types(1, 4, kIdentification);
    of_types(9, 22, kEven);
    of_types(19, 19, kVelocity);
    of_types(29, 29, kTargetState);
    kinds[kAdsbEmergencyStatus] = kStatus;
    kinds[kAdsbSquawkTest] = kSquawk;
    kinds[kAdsbAdvisory] = kAdvisory;
    kinds[31 << 3] = kOperationalStatus;
    return kinds;
  }();
  const Kind kind = kByFirstByte[frame.bytes[4]];
  return kind == kEven ? static_cast<Kind>(frame_bits(frame, 54, 1)) : kind;
}

const void* AdsbReporter::memory_for(const Frame& frame) const {
  return last_.data() + kind_of(frame);
}

bool AdsbReporter::hear(const Context& context, const Reception& reception,
                        std::vector<AdsbReport>& reports) {
  const Frame& frame = reception.frame;
  const Kind kind = kind_of(frame);
  if (kind == kOther) {
    return false;
  }
  const Duration since = context.tick().time - last_[kind].time;
  if (since < -kOldestReport) {  // Time has been set back.
    *this = AdsbReporter(frame_bits(frame, 9, 24));
  } else if (since < kCopiesComeWithin &&
             std::memcmp(last_[kind].bits.data(), &frame.bytes[4], sizeof(RegisterBits)) == 0) {
    return false;  // Compared in place, since a copy of seven bytes stalls the processor.
  }
  const std::optional<WallTime> time = time_heard(context, reception);
  if (!time || *time <= last_[kind].time + kSameReply) {
    return true;
  }
  if (kind <= kOdd) {
    take_position(context, reception, *time, reports);
  } else if (const Heard heard{*time, register_of(frame)};
             is_believed(kind, heard, reception.station)) {
    last_[kind] = heard;
  }
  return true;
}

void AdsbReporter::take_position(const Context& context, const Reception& reception, WallTime time,
                                 std::vector<AdsbReport>& reports) {
  const Frame& frame = reception.frame;
  const Kind kind = kind_of(frame);
  if (!adsb_position(frame)) {
    return;
  }
  const StationIndex station = context.sites().index_of(reception.station).value();
  follow(kind, {time, register_of(frame)}, context.network().stations[station].position);
  const std::optional<Geodetic> claimed =
      cadence_.due(time, airspace_) ? place(kind) : std::nullopt;
  if (!claimed) {
    return;
  }
  const Ecef position = to_ecef(*claimed);
  if ((position - context.sites()[station].position_ecef_m).norm() < kFarthestHeardM) {
    reports.push_back(report(frame, time, *claimed));
    reports.back().time_unchecked = context.clocks().is_utc_unchecked(station) ||
                                    context.clocks().utc_doubt(station) > kHarmlessDoubt;
    last_place_ = *claimed;
    airspace_ = airspace_at(position, context.sites());
    cadence_.reported(time);
  }
}

// A decoder that repairs a frame wrongly gives it sound parity, but not the same bits twice. So a
// new status or advisory needs another station's copy, or its next broadcast.
bool AdsbReporter::is_believed(Kind kind, const Heard& heard, StationId station) {
  if (kind < kStatus || kind > kAdvisory) {
    return true;
  }
  const auto repeats = [&](const Heard& before) {
    return heard.bits == before.bits && heard.time - before.time < kQualityLasts;
  };
  const Alarm last = std::exchange(alarms_[kind - kStatus], {heard, station});
  return repeats(last_[kind]) ||
         (repeats(last.heard) &&
          (station != last.station || heard.time > last.heard.time + kSameReply));
}

void AdsbReporter::follow(Kind parity, const Heard& heard, const Geodetic& station) {
  const Heard before = std::exchange(last_[parity], heard);
  const Duration gap = heard.time - before.time;
  in_step_[parity] = gap < kIdentityLasts;
  const double reach_m = kLagSlackM + kFastestMPerS * to_seconds(gap);
  if (!in_step_[parity] || least_distance_m(compact(heard.bits), compact(before.bits)) < reach_m) {
    return;
  }
  // The steps of longitude begin afresh where the number of zones changes.
  if (const auto now = locate(compact(heard.bits), last_place_.value_or(station)),
      then = locate(compact(before.bits), last_place_.value_or(station));
      !now || !then || (to_ecef(*now) - to_ecef(*then)).norm() > reach_m) {
    last_ = {};
    last_[parity] = heard;
    in_step_ = {};
    leapt_ = heard.time;
  }
}

// It is wrong if two senders made the pair.
std::optional<Geodetic> AdsbReporter::place_of_pair(Kind parity) const {
  const Heard& own = last_[parity];
  const Heard& other = last_[parity ^ 1];
  if (std::chrono::abs(own.time - other.time) > kLongestPair) {
    return std::nullopt;
  }
  return locate_pair(compact(own.bits), compact(other.bits));
}

std::optional<Geodetic> AdsbReporter::place(Kind parity) const {
  const bool is_settled =
      in_step_[kEven] && in_step_[kOdd] && last_[parity].time - leapt_ >= kSettledAfter;
  return is_settled ? place_of_pair(parity) : std::nullopt;
}

AdsbReport AdsbReporter::report(const Frame& frame, WallTime time, const Geodetic& place) const {
  const auto within = [&](Kind kind, Duration lasts) {
    const Duration age = time - last_[kind].time;
    return age < lasts ? std::optional(aged(last_[kind].bits, age)) : std::nullopt;
  };
  AdsbReport report{
      .address = frame_bits(frame, 9, 24),
      .address_type = address_type_of(frame),
      .time = time,
      .lat_e6 = static_cast<std::int32_t>(std::lround(place.lat_deg * 1e6)),
      .lon_e6 = static_cast<std::int32_t>(std::lround(place.lon_deg * 1e6)),
      .position = register_of(frame),
      .velocity = within(kVelocity, kMotionLasts),
      .identification = within(kIdentification, kIdentityLasts),
      .status = with_squawk(within(kStatus, kFlagLasts), within(kSquawk, kQualityLasts)),
      .advisory = within(kAdvisory, kMotionLasts),
      .target_state = within(kTargetState, kMotionLasts),
      .operational_status = within(kOperationalStatus, kQualityLasts)};
  if (std::chrono::abs(time - ours_.time) < kCheckLasts) {
    report.check = check(report);
    report.shared_address = ours_.shared_address;
  }
  return report;
}

AdsbVerdict AdsbReporter::check(const AdsbReport& report) const {
  const double flown_s = to_seconds(report.time - ours_.time);
  const double north_m = (report.lat_e6 - ours_.lat_e6) * 1e-6 * kMetresPerDegree -
                         flown_s * ours_.velocity.north_cm_per_s / 100;
  const double east_m = std::remainder((report.lon_e6 - ours_.lon_e6) * 1e-6, 360) *
                            kMetresPerDegree *
                            maths::cos(report.lat_e6 * 1e-6 * maths::kRadiansPerDegree) -
                        flown_s * ours_.velocity.east_cm_per_s / 100;
  return ours_.verdict == AdsbVerdict::kSound && maths::hypot(east_m, north_m) > kStillSoundM
             ? AdsbVerdict::kNotHeard
             : ours_.verdict;
}

void AdsbReporter::correct_distance(Report& report) const {
  constexpr double kHalfAZoneM = 300'000;
  const std::optional<Geodetic> claimed =
      report.adsb == AdsbVerdict::kFalse ? place_of_pair(kEven) : std::nullopt;
  const double distance_m = claimed ? (to_ecef(*claimed) - ground_of(report)).norm() : 0;
  if (distance_m > kHalfAZoneM) {
    report.adsb_distance_dm =
        place(kEven) ? std::optional(static_cast<std::uint32_t>(10 * distance_m)) : std::nullopt;
  }
}

void AdsbReporter::note(const Report& report) {
  // Of several on one address, it is the one that broadcasts whose verdict counts.
  if (report.adsb != AdsbVerdict::kNotHeard || !report.shared_address) {
    ours_ = {report.time, report.lat_e6,        report.lon_e6, report.velocity.value_or(Velocity{}),
             report.adsb, report.shared_address};
  }
}

}  // namespace wam::engine
