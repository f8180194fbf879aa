#include "sim/traffic/aircraft.h"

#include <fmt/format.h>
#include <algorithm>

namespace wam::sim {
namespace {

constexpr double kMeanSquawkLifeS = 900;
constexpr double kAlertS = 18;  // After a change of squawk: ICAO Annex 10, volume IV.
constexpr Address kFactoryAddress = 0x000001;

// A permutation, so that no two aircraft get one address by accident.
Address address_of(const World& world, std::uint32_t number) {
  constexpr std::uint64_t kRange = 0xE00000;
  constexpr std::uint64_t kCoprime = 9'071'369;
  const auto address =
      static_cast<Address>(0x10000 + (world.seed % kRange * 7919 + number * kCoprime) % kRange);
  // A user's beacon may have any address.
  return std::ranges::count(world.masts, address, &Mast::address) > 0 ? 2 + address % 0xFFFE
                                                                      : address;
}

}  // namespace

Aircraft::Aircraft(const World& world, Dispatcher& dispatcher, std::uint32_t slot,
                   std::uint32_t generation, double now_s)
    : world_(&world),
      number_(generation * world.scenario.aircraft + slot + 1),
      random_(world.seed, Stream::kAircraft, number_),
      sortie_(dispatcher.dispatch(slot, generation, now_s, random_)),
      quirks_(world.scenario, sortie_.role, {world.seed, Stream::kQuirk, number_}, now_s),
      interrogations_(world, !sortie_.role.mode_ac_only, sortie_.role.under_one_radar),
      born_s_(now_s),
      busy_until_s_(sortie_.role.silent_for_s > 0 ? now_s + sortie_.role.silent_for_s : 0) {
  const Role& role = sortie_.role;
  const bool gillham = random_.chance(0.12);
  const bool adsb = random_.chance(world.scenario.adsb_share);
  altimeter_error_m_ = random_.normal(role.mode_ac_only ? 20 : 12);
  next_squawk_s_ = role.code ? kForever : now_s + random_.exponential(kMeanSquawkLifeS);
  squawk_ = role.code ? *role.code : draw_squawk();
  if (!role.mode_ac_only) {
    fit_mode_s(gillham, adsb, now_s);
  }
}

void Aircraft::fit_mode_s(bool gillham, bool adsb, double now_s) {
  const Scenario& scenario = world_->scenario;
  ModeSTransponder& fitted = mode_s_.emplace(ModeSTransponder{
      .address = sortie_.role.shares_address ? kFactoryAddress : address_of(*world_, number_),
      .gillham = gillham,
      .adsb = adsb || quirks_.needs_adsb(),
      .vehicle = sortie_.role.special == Special::kVehicle,
      .adsb_lag_s = scenario.most_adsb_lag_s *
                    Random(world_->seed, Stream::kSatellites, ~std::uint64_t{number_}).unit()});
  // Some sets give their height above the geoid, and not the ellipsoid.
  Random receiver(world_->seed, Stream::kSatellites, ~(std::uint64_t{number_} | 1ULL << 32));
  satellite_height_error_m_ = receiver.normal(15);
  satellite_height_error_m_ -= receiver.chance(0.25) ? world_->map.sea_level_m() : 0;
  fitted.adsb = fitted.adsb || sortie_.role.special == Special::kImpostor;
  next_mode_s_s_ = now_s + random_.unit() / scenario.mode_s_per_s;
  std::ranges::generate_n(callsign_.begin(), 3,
                          [&] { return static_cast<char>('A' + random_.below(26)); });
  fmt::format_to(&callsign_[3], "{:<5}", 1 + random_.below(9999));
  if (random_.chance(scenario.false_adsb_share)) {
    fitted.adsb_error_m = heading(random_.angle());
    fitted.adsb_error_m *= random_.log_uniform(500, 50'000);
  }
  if (quirks_.has(Quirk::kAnonymous) || (fitted.vehicle && random_.chance(0.5))) {
    // Nobody hands these out, so one may well be another aircraft's ICAO address.
    fitted.squitter = Squitter::kAnonymous;
    fitted.address = random_.chance(0.3) ? address_of(*world_, number_ + 1) : fitted.address;
  } else if (fitted.vehicle) {
    fitted.squitter = Squitter::kOtherDevice;
  }
  fitted.adsb_code = scenario.eventful() && fitted.answers() && random_.chance(0.5);
  fitted.registers = scenario.register_share > 0 && random_.chance(scenario.register_share);
}

Code Aircraft::draw_squawk() {
  constexpr std::array<Code, 5> kCommon{kVisualFlightCode, kVisualFlightCode, 01200, 02000, 01000};
  const Role& role = sortie_.role;
  if (role.in_corridor && role.mode_ac_only && random_.chance(0.7)) {
    return kVisualFlightCode;
  }
  if (random_.chance(role.mode_ac_only ? 0.5 : 0.15)) {
    return random_.pick(kCommon);
  }
  return static_cast<Code>(1 + random_.below(07477));  // Below the emergency codes.
}

void Aircraft::gather_prompts(double start_s) {
  const double end_s = start_s + kSliceS;
  prompts_.clear();
  if (!mode_s_ || mode_s_->answers()) {
    interrogations_.answer(start_s, sortie_.flight, random_, prompts_);
  }
  while (next_mode_s_s_ < end_s) {
    prompts_.push_back({next_mode_s_s_});
    next_mode_s_s_ += random_.uniform(0.05, 1.95) / world_->scenario.mode_s_per_s;
  }
  if (quirks_.shows(Quirk::kOverInterrogated)) {
    // Mostly by collision avoidance systems, which ask for the altitude.
    constexpr std::array kAsked{Trigger::kModeA, Trigger::kModeC, Trigger::kModeC,
                                Trigger::kOtherModeS};
    const double mean_gap_s = 1 / quirks_.interrogations_per_s();
    double sent_s = start_s + random_.exponential(mean_gap_s);
    while (sent_s < end_s) {
      prompts_.push_back({sent_s, kAsked.at(random_.below(mode_s_ ? 4 : 3))});
      sent_s += random_.exponential(mean_gap_s);
    }
  }
  std::ranges::sort(prompts_, {}, &Prompt::sent_s);
}

void Aircraft::fly(double start_s, std::vector<Reply>& replies) {
  sortie_.flight.advance(kSliceS);
  quirks_.advance(start_s);
  interrogations_.look_for_radars(start_s, sortie_.flight, random_);
  if (start_s >= next_squawk_s_) {
    squawk_ = draw_squawk();
    next_squawk_s_ += random_.exponential(kMeanSquawkLifeS);
    alert_until_s_ = world_->scenario.eventful() ? start_s + kAlertS : 0;
  }
  gather_prompts(start_s);
  for (const Prompt& prompt : prompts_) {
    const bool unasked = prompt.trigger == Trigger::kModeA && quirks_.shows(Quirk::kAdsbEmergency);
    if (prompt.sent_s >= busy_until_s_ && !unasked && !quirks_.shows(Quirk::kSwitchedOff)) {
      replies.push_back(reply_to(prompt, start_s));
      busy_until_s_ = ready_again_s(replies.back());
    }
  }
}

Claims Aircraft::claims_at(double time_s, std::int32_t pressure_alt_ft) {
  const Role& role = sortie_.role;
  const std::int32_t altitude_ft = role.preset_ft.value_or(pressure_alt_ft);
  Claims claims{.squawk = squawk_,
                .mode_c_ft = altitude_ft,
                .mode_s_ft = altitude_ft,
                .adsb_ft = altitude_ft,
                .false_ft = role.preset_ft,
                .callsign = callsign_,
                .status = {.alert = time_s < alert_until_s_, .on_ground = role.on_ground}};
  quirks_.distort(claims);
  return claims;
}

void Aircraft::mislead_adsb(double time_s, const Point& point, Claims& claims) const {
  constexpr double kCruiseMPerS = 230;
  const Interference& interference = world_->scenario.interference;
  if (sortie_.role.special == Special::kImpostor) {
    claims.spoofed_m_per_s = heading(number_) * kCruiseMPerS;
    claims.spoofed_m = claims.spoofed_m_per_s * (time_s - born_s_);
  } else if (world_->interfered.holds(point)) {
    claims.has_position = claims.has_position && !interference.jams(time_s);
    if (interference.spoofs(time_s)) {
      claims.spoofed_m_per_s = world_->interfered.drag * interference.adsb_drag_m_per_s;
      claims.spoofed_m = world_->interfered.drag * interference.adsb_step_m +
                         claims.spoofed_m_per_s * (time_s - interference.spoof_from_s);
    }
  }
}

Reply Aircraft::reply_to(const Prompt& prompt, double start_s) {
  const Motion motion = sortie_.flight.at(prompt.sent_s - start_s);
  const double misread_m = sortie_.role.by_sight ? altimeter_error_m_ : 0;
  const double height_m = world_->weather.height_m(motion.point, motion.pressure_alt_m) +
                          (altimeter_error_m_ - misread_m);
  const auto pressure_alt_ft =
      static_cast<std::int32_t>(std::lround((motion.pressure_alt_m - misread_m) / kMetresPerFoot));
  Claims claims = claims_at(prompt.sent_s, pressure_alt_ft);
  // An impostor makes up a height to suit its altitude.
  const std::optional<std::int32_t> preset_ft = sortie_.role.preset_ft;
  claims.height_m =
      satellite_height_error_m_ +
      (preset_ft ? world_->weather.height_m(motion.point, *preset_ft * kMetresPerFoot) : height_m);
  mislead_adsb(prompt.sent_s, motion.point, claims);
  Reply reply{.sent_s = prompt.sent_s,
              .place = world_->map.place(motion.point, height_m),
              .aircraft = number_,
              .squawk = claims.squawk,
              .pressure_alt_ft = pressure_alt_ft,
              .false_alt_ft = claims.false_ft,
              .state = {.ident = claims.status.ident,
                        .on_ground = claims.status.on_ground,
                        .no_callsign = claims.callsign_withdrawn}};
  if (prompt.trigger == Trigger::kModeA) {
    reply.frame = mode_a_reply(claims.squawk, claims.status.ident);
  } else if (prompt.trigger == Trigger::kModeC) {
    reply.frame = mode_c_reply(claims.mode_c_ft);
  } else if (mode_s_) {
    reply.frame = prompt.trigger == Trigger::kAllCall
                      ? all_call_reply(mode_s_->address, prompt.interrogator, claims.status)
                      : mode_s_->next_frame(claims, motion, world_->map, random_);
  }
  reply.address = mode_s_ ? std::optional(mode_s_->address) : std::nullopt;
  return reply;
}

}  // namespace wam::sim
