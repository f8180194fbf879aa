#include "engine/mode_s/mode_s_claims.h"

#include <algorithm>
#include <utility>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// A transponder keeps up an ident, or the alert for a new squawk, for this long.
constexpr Duration kAlertLasts = 18s;

// Two slots en route. An aircraft that is reported in each is never unheard for longer.
constexpr Duration kLongestUnheard = 10s;

constexpr Duration kRadarTurn = 13s;  // The slowest.

// A squawk and a callsign are renewed without solving the reply. Flags take a solve.
constexpr Duration kSquawkRenewedEvery = 1s;
constexpr Duration kFlagRenewedEvery = 2s;
constexpr Duration kCallsignRenewedEvery = 20s;

// The highest airport is at 4,411 m, and tyres are rated to 105 m/s.
constexpr int kHighestGroundDm = 46'000;
constexpr double kFastestOnGroundCmPerS = 11'000;

constexpr std::uint8_t kLastOldVersion = 2;  // Of ADS-B.

// A source that cannot tell says no, so a yes counts for more.
template <class Value, std::size_t kSources>
Value flag(const FieldClaim<Value, kSources>& claim, WallTime now) {
  if (claim.is_blank()) {
    return {};
  }
  const auto* best =
      claim.best(now, kFlagLasts, [](Value value, std::size_t /*source*/) { return value; });
  return best != nullptr ? best->value : Value{};
}

template <class Value, std::size_t kSources>
bool wants_renewal(const FieldClaim<Value, kSources>& claim, std::size_t source, WallTime now) {
  return source < kSources && claim.of(source).value != Value{} &&
         now - claim.of(source).heard > kFlagRenewedEvery;
}

bool must_be_flying(const Report& report) {
  const Velocity velocity = report.velocity.value_or(Velocity{});
  return report.height_dm > kHighestGroundDm ||
         maths::hypot(velocity.east_cm_per_s, velocity.north_cm_per_s) > kFastestOnGroundCmPerS;
}

// Version 3 gave two states new meanings: a lost control link, which the notes to ASTERIX's
// I021/200 map to lost communications, and distress. Version 0 reserved the second. A state that
// has no name here, or whose name is not certain, is still an emergency.
Emergency emergency_of(int state, std::optional<std::uint8_t> version) {
  const auto named = static_cast<Emergency>(state);
  const bool is_old = version && *version <= kLastOldVersion;
  if (named == Emergency::kMedical && !is_old) {
    return version == kLastOldVersion + 1 ? Emergency::kNoCommunications : Emergency::kGeneral;
  }
  const bool unnamed = named > Emergency::kDownedAircraft ||
                       (named == Emergency::kDownedAircraft && (!is_old || version == 0));
  return unnamed ? Emergency::kGeneral : named;
}

}  // namespace

AddressType address_type_of(const Frame& squitter) {
  if (downlink_format(squitter) == 17) {
    return AddressType::kIcao;
  }
  return has_non_icao_address(squitter) ? AddressType::kNonIcao : AddressType::kIcaoNonTransponder;
}

void ModeSClaims::hear(const Frame& frame, WallTime time) {
  const raw::Source source = raw::source(frame);
  const bool has_callsign = has_callsign_field(frame);
  const bool has_new_callsign = has_callsign && raw::callsign(frame) != words_.callsign[source];
  words_.note(frame);
  if (time - std::exchange(heard_, time) > kLongestUnheard) {
    change_missed_ = time;
  }
  if (source == raw::kSquitter) {
    address_type_ = address_type_of(frame);
  }
  const FlightStatus status = mode_s_status(frame);
  if (const std::optional<Code> code = mode_s_squawk(frame)) {
    hear_squawk(source, *code, status.alert.value_or(false), time);
  }
  if (const std::optional<int> state = adsb_emergency(frame)) {
    emergency_.hear(0, static_cast<std::uint8_t>(*state), time);
  }
  if (const std::optional<int> version = adsb_version(frame)) {
    adsb_version_ = static_cast<std::uint8_t>(*version);
  }
  if (has_new_callsign) {
    callsign_.hear(source, mode_s_callsign(frame).value_or(""), time);
  } else if (has_callsign) {
    callsign_.hear(source, callsign_.of(source).value, time);
  }
  hear_status(source, status, time);
}

void ModeSClaims::forget() { address_type_ = std::exchange(*this, {}).address_type_; }

void ModeSClaims::note_partial_hearing(WallTime now) {
  if (now - squawk_time() > kLongestUnheard) {
    change_missed_ = now;
  }
}

void ModeSClaims::hear_squawk(raw::Source source, Code code, bool alert, WallTime time) {
  if (const auto* former = best_squawk(time); former != nullptr && former->value != code) {
    squawk_changed_ = time;
  }
  if (const Squawk::Statement& last = squawk_.of(source);
      source == raw::kReply && last.value != code) {
    const bool returns = code == left_squawk_.value && time - left_squawk_.heard < kRadarTurn;
    // A pilot may undo a change, and the transponder then alerts.
    if (const bool again = std::exchange(last_change_returned_, returns);
        returns && (again || !alert)) {
      squawk_returned_ = time;
    }
    left_squawk_ = last;
  }
  squawk_.hear(source, code, time);
}

void ModeSClaims::hear_status(raw::Source source, const FlightStatus& status, WallTime time) {
  if (status.alert) {
    if (*status.alert && !flag(alert_, time) && time - squawk_changed_ > kAlertLasts) {
      change_missed_ = time;
    }
    if (!*status.alert && alert_.of(source).value) {
      alert_ended_ = time;
    }
    alert_.hear(source, *status.alert, time);
  }
  if (status.ident) {
    ident_.hear(source, *status.ident, time);
  }
  if (status.on_ground) {
    on_ground_.hear(source, *status.on_ground, time);
  }
}

// An ADS-B set may have a code of its own. What radars see is the surer, but for a call for help.
const ModeSClaims::Squawk::Statement* ModeSClaims::best_squawk(WallTime now) const {
  return squawk_.best(now, kIdentityLasts, [](Code code, std::size_t source) {
    return std::pair(is_emergency(code), source == raw::kReply);
  });
}

std::optional<Code> ModeSClaims::squawk(WallTime now) const {
  const auto* best = best_squawk(now);
  if (best == nullptr || (now - squawk_returned_ < kRadarTurn && !is_emergency(best->value))) {
    return std::nullopt;
  }
  // An emergency code keeps up an alert of its own, so only the end of that outdates it.
  const WallTime outdated = is_emergency(best->value) ? alert_ended_ : change_missed_;
  const auto& broadcast = squawk_.of(raw::kSquitter);
  const bool repeated =
      is_emergency(best->value) && broadcast.value == best->value && broadcast.heard >= outdated;
  return best->heard >= outdated || repeated ? std::optional(best->value) : std::nullopt;
}

bool ModeSClaims::on_ground(WallTime now) const { return flag(on_ground_, now); }

bool ModeSClaims::wants_version(WallTime now) const {
  const int state = flag(emergency_, now);
  return !adsb_version_ &&
         emergency_of(state, std::nullopt) != emergency_of(state, kLastOldVersion);
}

WallTime ModeSClaims::squawk_wanted_from() const {
  const WallTime heard = squawk_time();
  const WallTime outdated = std::max(change_missed_, alert_ended_);
  return heard < outdated ? outdated : heard + kSquawkRenewedEvery;
}

raw::Words ModeSClaims::known(WallTime now) const {
  const raw::Words unknown;
  raw::Words words = words_;
  for (const raw::Source source : {raw::kReply, raw::kSquitter}) {
    if (now - callsign_.of(source).heard > kCallsignRenewedEvery ||
        callsign_.is_contested(source, now, kIdentityLasts)) {
      words.callsign[source] = unknown.callsign[source];
    }
    if (squawk_.is_contested(source, now) ||
        (source == raw::kSquitter && wants_renewal(emergency_, 0, now))) {
      words.squawk[source] = unknown.squawk[source];
    }
  }
  if (alert_.is_blank() && ident_.is_blank() && on_ground_.is_blank()) {
    return words;
  }
  for (std::size_t source = 0; source < raw::kSourceCount; ++source) {
    if (wants_renewal(alert_, source, now) || wants_renewal(ident_, source, now) ||
        wants_renewal(on_ground_, source, now)) {
      words.status[source] = unknown.status[source];
    }
  }
  return words;
}

bool ModeSClaims::only_renews(const Frame& frame, WallTime now, raw::Words known) const {
  known.callsign = words_.callsign;
  return has_callsign_field(frame) && known.news(frame) == 0 &&
         !callsign_.is_contested(raw::source(frame), now, kIdentityLasts);
}

void ModeSClaims::describe(Duration period, Report& report) const {
  const WallTime now = report.time;
  report.squawk = squawk(now);
  if (const auto* best = best_squawk(now); report.squawk) {
    report.squawk_stale = now - best->heard > period + kSquawkRenewedEvery;
  } else if (best != nullptr && now - squawk_returned_ >= kRadarTurn) {
    report.former_squawk = best->value;
  }
  // A reply does not name its register, so there another may pass for a callsign.
  if (const auto* callsign = callsign_.best_trusting(raw::kSquitter, now, kIdentityLasts)) {
    report.callsign = callsign->value;
  }
  report.emergency_state = flag(emergency_, now);
  report.adsb_version = adsb_version_;
  report.emergency = emergency_of(report.emergency_state, adsb_version_);
  report.alert = flag(alert_, now);
  report.ident = flag(ident_, now);
  report.on_ground = on_ground(now) && !must_be_flying(report);
  report.address_type = address_type_;
}

}  // namespace wam::engine
