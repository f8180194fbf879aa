#include "sim/traffic/quirks.h"

#include <algorithm>
#include <array>

namespace wam::sim {
namespace {

using enum Quirk;

constexpr double kIdentS = 18;  // ICAO Annex 10, volume IV.

bool needs_mode_s(Quirk quirk) { return quirk >= kAdsbEmergency; }

std::optional<Quirk> draw_quirk(const Scenario& scenario, const Role& role, Random& random) {
  if (role.special == Special::kSiteMonitor || role.special == Special::kVehicle) {
    return std::nullopt;
  }
  double draw = random.unit();
  for (std::size_t i = 0; i < kQuirkNames.size(); ++i) {
    draw -= scenario.quirks.at(i);
    if (draw < 0) {
      const auto quirk = static_cast<Quirk>(i);
      return role.mode_ac_only && needs_mode_s(quirk) ? std::nullopt : std::optional(quirk);
    }
  }
  return std::nullopt;
}

}  // namespace

// A quarter of the quirks show from the first reply on.
Quirks::Quirks(const Scenario& scenario, const Role& role, Random random, double now_s)
    : random_(random),
      quirk_(draw_quirk(scenario, role, random_)),
      interrogations_per_s_(random_.log_uniform(100, 600)),
      next_change_s_(now_s + random_.uniform(-15, 45)) {
  if (!role.mode_ac_only && random_.chance(0.5)) {
    source_ = random_.pick(std::array{Source::kModeC, Source::kModeS, Source::kAdsb});
  }
}

bool Quirks::needs_adsb() const {
  return has(kAdsbEmergency) || has(kLostPosition) || has(kAnonymous);
}

void Quirks::begin_spell(double now_s) {
  next_change_s_ =
      now_s + (has(kIdent) ? kIdentS : random_.log_uniform(has(kSwitchedOff) ? 3 : 20, 180));
  emergency_ = random_.pick(std::array<Code, 4>{07500, 07600, 07700, 07700});
  error_ft_ = static_cast<std::int32_t>(random_.log_uniform(300, 12'000));
  error_ft_ *= random_.chance(0.5) ? 1 : -1;
  wild_share_ = random_.log_uniform(0.02, 0.3);
  blank_ = random_.chance(0.5) ? ' ' : '\0';
  stuck_ft_.reset();
}

void Quirks::advance(double now_s) {
  if (!quirk_ || now_s < next_change_s_) {
    return;
  }
  in_spell_ = !in_spell_;
  if (in_spell_) {
    begin_spell(now_s);
  } else {
    next_change_s_ = now_s + random_.uniform(20, 120);
  }
}

void Quirks::claim_altitude(Claims& claims, std::optional<std::int32_t> altitude_ft) const {
  claims.false_ft = altitude_ft;
  for (const auto& [source, claim] :
       {std::pair{Source::kModeC, &claims.mode_c_ft}, std::pair{Source::kModeS, &claims.mode_s_ft},
        std::pair{Source::kAdsb, &claims.adsb_ft}}) {
    if (source_ == Source::kAll || source_ == source) {
      *claim = altitude_ft;
    }
  }
}

void Quirks::distort(Claims& claims) {
  if (!quirk_ || !in_spell_) {
    return;
  }
  const std::int32_t true_ft = claims.mode_c_ft.value_or(0);
  switch (*quirk_) {
    case kAdsbEmergency:
      claims.asked_for_code = false;
      [[fallthrough]];
    case kEmergency:
      claims.squawk = emergency_;
      claims.status.alert = true;
      break;
    case kIdent:
      claims.status.ident = true;
      break;
    case kWrongAltitude:
      claim_altitude(claims, true_ft + (true_ft + error_ft_ < 0 ? std::abs(error_ft_) : error_ft_));
      break;
    case kStuckAltitude:
      stuck_ft_ = stuck_ft_.value_or(true_ft);
      claim_altitude(claims, stuck_ft_);
      break;
    case kWildAltitude:
      if (random_.chance(wild_share_)) {
        claim_altitude(claims, static_cast<std::int32_t>(random_.uniform(-1000, 50'000)));
      }
      break;
    case kWithdrawnAltitude:
      claim_altitude(claims, std::nullopt);
      break;
    case kWithdrawnCallsign:
      claims.callsign.fill(blank_);
      claims.callsign_withdrawn = true;
      break;
    case kLostPosition:
      claims.has_position = false;
      break;
    default:  // The rest change when it replies, not what it says.
      break;
  }
}

}  // namespace wam::sim
