#include "sim/traffic/aircraft.h"

#include <fmt/format.h>
#include <algorithm>

namespace wam::sim {
namespace {

constexpr std::size_t kRadarsInRange = 7;
constexpr double kRadarSearchGapS = 60;
constexpr double kAnswerChance = 0.92;   // A transponder is sometimes busy or suppressed.
constexpr double kAllCallChance = 0.08;  // Of a pass. Otherwise the radar has locked it out.
constexpr double kTurnaroundS = 3e-6;
constexpr double kRecoveryS = 50e-6;
constexpr double kMeanSquawkLifeS = 900;
constexpr Address kFactoryAddress = 0x000001;
constexpr Code kVisualFlightCode = 07000;

// A permutation, so that no two aircraft get one address by accident.
Address address_of(std::uint64_t seed, std::uint32_t number) {
  constexpr std::uint64_t kRange = 0xE00000;
  constexpr std::uint64_t kCoprime = 9'071'369;
  return static_cast<Address>(0x10000 + (seed % kRange * 7919 + number * kCoprime) % kRange);
}

}  // namespace

Aircraft::Role Aircraft::role_of(const World& world, std::uint32_t slot) {
  const Scenario& scenario = world.scenario;
  const auto picked = [slot](double share) {
    return std::floor((slot + 1) * share) > std::floor(slot * share);
  };
  if (std::cmp_less(slot, scenario.corridor_aircraft)) {
    return {FlightKind::kCorridor, picked(scenario.corridor_mode_ac_share)};
  }
  const bool shares =
      std::cmp_less(slot, scenario.corridor_aircraft + scenario.shared_address_aircraft);
  const bool mode_ac_only = !shares && picked(scenario.mode_ac_share);
  Random random(world.seed, Stream::kRoutes, slot + 1);
  return {draw_flight_kind(mode_ac_only, random), mode_ac_only, shares};
}

Aircraft::Aircraft(const World& world, const RoutePlanner& routes, std::uint32_t slot,
                   std::uint32_t generation, double now_s)
    : world_(&world),
      number_(generation * world.scenario.aircraft + slot + 1),
      random_(world.seed, Stream::kAircraft, number_),
      role_(role_of(world, slot)),
      flight_([&] {
        const double flown = generation == 0 ? random_.unit() : 0;
        return Flight(routes.plan(role_.kind, slot, random_), flown);
      }()),
      gillham_(random_.chance(0.12)),
      adsb_(random_.chance(0.75)),
      altimeter_error_m_(random_.normal(role_.mode_ac_only ? 20 : 12)),
      next_squawk_s_(now_s + random_.exponential(kMeanSquawkLifeS)) {
  squawk_ = draw_squawk();
  if (role_.mode_ac_only) {
    return;
  }
  address_ = role_.shares_address ? kFactoryAddress : address_of(world.seed, number_);
  next_mode_s_s_ = now_s + random_.unit() / world.scenario.mode_s_per_s;
  std::ranges::generate_n(callsign_.begin(), 3,
                          [&] { return static_cast<char>('A' + random_.below(26)); });
  fmt::format_to(&callsign_[3], "{:<5}", 1 + random_.below(9999));
  if (random_.chance(world.scenario.false_adsb_share)) {
    adsb_error_m_ = heading(random_.angle());
    adsb_error_m_ *= random_.log_uniform(500, 50'000);
  }
}

Code Aircraft::draw_squawk() {
  constexpr std::array<Code, 5> kCommon{kVisualFlightCode, kVisualFlightCode, 01200, 02000, 01000};
  if (role_.kind == FlightKind::kCorridor && role_.mode_ac_only && random_.chance(0.7)) {
    return kVisualFlightCode;
  }
  if (random_.chance(role_.mode_ac_only ? 0.5 : 0.15)) {
    return random_.pick(kCommon);
  }
  return static_cast<Code>(1 + random_.below(07477));  // Below the emergency codes.
}

// Finds the first pass of the beam that is centred later than `after_s`.
void Aircraft::aim(Sweep& sweep, double after_s) {
  const Radar& radar = *sweep.radar;
  const double bearing = angle_of(flight_.at(0).point - radar.place.point);
  const double pass_s = radar.first_turn_s + radar.turn_s * bearing / (2 * kPi);
  sweep.centre_s = pass_s + radar.turn_s * std::ceil((after_s - pass_s) / radar.turn_s);
  double pulses = world_->scenario.mode_ac_per_s * radar.turn_s / (kRadarsInRange * kAnswerChance);
  if (address_ && !radar.classic) {
    pulses = random_.chance(kAllCallChance) ? 3 : 0;
  }
  sweep.half_dwell_s = pulses * radar.pulse_gap_s / 2;
}

void Aircraft::find_radars(double now_s) {
  sweeps_.clear();
  for (const std::size_t radar : nearest(world_->radars, flight_.at(0).point, kRadarsInRange)) {
    aim(sweeps_.emplace_back(Sweep{&world_->radars[radar]}), now_s);
  }
  next_radar_search_s_ = now_s + kRadarSearchGapS * random_.uniform(0.5, 1.5);
}

// Every aircraft in the beam answers the same pulses, which ask for code and altitude in turn.
void Aircraft::answer(const Sweep& sweep, double start_s) {
  const Radar& radar = *sweep.radar;
  const double from_s = std::max(start_s, sweep.centre_s - sweep.half_dwell_s);
  const double to_s = std::min(start_s + kSliceS, sweep.centre_s + sweep.half_dwell_s);
  auto pulse = static_cast<std::int64_t>(std::ceil(from_s / radar.pulse_gap_s));
  for (; static_cast<double>(pulse) * radar.pulse_gap_s < to_s; ++pulse) {
    if (!random_.chance(kAnswerChance)) {
      continue;
    }
    const double pulse_s = static_cast<double>(pulse) * radar.pulse_gap_s;
    const Motion motion = flight_.at(pulse_s - start_s);
    const double range_m = std::hypot((motion.point - radar.place.point).norm(),
                                      motion.pressure_alt_m - radar.place.geodetic.height_m);
    const Trigger classic = pulse % 2 == 0 ? Trigger::kModeA : Trigger::kModeC;
    pending_.push_back({pulse_s + range_m / kLightMPerS + kTurnaroundS + random_.normal(50e-9),
                        address_ && !radar.classic ? Trigger::kAllCall : classic,
                        radar.interrogator});
  }
}

void Aircraft::fly(double start_s, std::vector<Reply>& replies) {
  const double end_s = start_s + kSliceS;
  flight_.advance(kSliceS);
  if (start_s >= next_radar_search_s_) {
    find_radars(start_s);
  }
  if (start_s >= next_squawk_s_) {
    squawk_ = draw_squawk();
    next_squawk_s_ += random_.exponential(kMeanSquawkLifeS);
  }

  pending_.clear();
  for (Sweep& sweep : sweeps_) {
    if (sweep.centre_s - sweep.half_dwell_s < end_s) {
      answer(sweep, start_s);
    }
    if (sweep.centre_s + sweep.half_dwell_s < end_s) {
      aim(sweep, end_s + sweep.radar->turn_s / 2);
    }
  }
  while (next_mode_s_s_ < end_s) {
    pending_.push_back({next_mode_s_s_});
    next_mode_s_s_ += random_.uniform(0.05, 1.95) / world_->scenario.mode_s_per_s;
  }
  std::ranges::sort(pending_, {}, &Pending::sent_s);
  for (const Pending& pending : pending_) {
    if (pending.sent_s >= busy_until_s_) {
      replies.push_back(reply_to(pending, start_s));
      busy_until_s_ = pending.sent_s + air_time_s(replies.back().frame) + kRecoveryS;
    }
  }
}

Reply Aircraft::reply_to(const Pending& pending, double start_s) {
  const Motion motion = flight_.at(pending.sent_s - start_s);
  const double height_m =
      world_->weather.height_m(motion.point, motion.pressure_alt_m) + altimeter_error_m_;
  Reply reply{.sent_s = pending.sent_s,
              .place = world_->map.place(motion.point, height_m),
              .aircraft = number_,
              .address = address_,
              .squawk = squawk_,
              .pressure_alt_ft =
                  static_cast<std::int32_t>(std::lround(motion.pressure_alt_m / kMetresPerFoot))};
  switch (pending.trigger) {
    case Trigger::kModeA:
      reply.frame = mode_ac_frame(squawk_);
      break;
    case Trigger::kModeC:
      reply.frame = mode_ac_frame(gillham_code(reply.pressure_alt_ft).value_or(0));
      break;
    case Trigger::kAllCall:
      reply.frame = all_call_reply(*address_, pending.interrogator);
      break;
    case Trigger::kOtherModeS:
      reply.frame = mode_s_frame(reply, motion);
      break;
  }
  return reply;
}

Frame Aircraft::mode_s_frame(const Reply& reply, const Motion& motion) {
  if (adsb_ && random_.chance(0.45)) {
    return extended_squitter(Squitter::kTransponder, *address_, adsb_message(reply, motion));
  }
  constexpr std::array kFormats{0, 0, 0, 4, 4, 4, 5, 11, 11, 11, 20, 20, 21};
  const int format = random_.pick(kFormats);
  if (format == 11) {
    return all_call_reply(*address_, 0);
  }
  const std::uint32_t field = format == 5 || format == 21
                                  ? identity_field(squawk_)
                                  : altitude_field(reply.pressure_alt_ft, gillham_);
  // Registers other than the callsign stand in as random bits after a set status bit.
  const std::uint64_t message =
      random_.chance(0.25) ? callsign_message(callsign_) : (random_() >> 8 | 1ULL << 55);
  return addressed_reply(format, *address_, field, message);
}

std::uint64_t Aircraft::adsb_message(const Reply& reply, const Motion& motion) {
  const double choice = random_.unit();
  if (choice < 0.08) {
    return callsign_message(callsign_);
  }
  if (choice < 0.54) {
    const Point velocity = world_->map.to_east_north(motion.velocity);
    return velocity_message(velocity.x(), velocity.y(), motion.climb_m_per_s);
  }
  // Even an honest position is a little old by the time that it is sent.
  const Point claimed = motion.point - motion.velocity * random_.uniform(0, 0.2) + adsb_error_m_;
  return position_message(world_->map.place(claimed, 0).geodetic,
                          altitude_field(reply.pressure_alt_ft, gillham_), random_.chance(0.5));
}

}  // namespace wam::sim
