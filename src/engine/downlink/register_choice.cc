#include "engine/downlink/register_choice.h"

#include <cmath>

#include "geo/geodesy.h"
#include "geo/maths.h"
#include "radio/registers.h"

namespace wam::engine {
namespace {

// Each covers our own error, and what an airliner can change in a second.
constexpr double kTrackSlackDeg = 15;
constexpr double kTurnDegPerS = 4;
constexpr double kSpeedSlackKt = 25;
constexpr double kAccelerationKtPerS = 3;
constexpr double kDriftAndVariationDeg = 45;
constexpr int kStrongestWindKt = 200;
constexpr double kSteepestBankDeg = 50;
// Of two instruments on board.
constexpr double kAirspeedSlackKt = 12;
constexpr double kTurnSlackDegPerS = 1.5;
constexpr int kClimbSlackFtPerMin = 1500;
constexpr int kSteepestClimbFtPerMin = 8000;

// Whether bits that obey a register's rules are that register.
enum class Fit : std::uint8_t { kNo, kUnknown, kYes };

Fit fit_if(bool holds) { return holds ? Fit::kYes : Fit::kNo; }

double off_track_deg(double direction_deg, const Velocity& ours) {
  const double track = maths::atan2(ours.east_cm_per_s, ours.north_cm_per_s);
  return std::abs(std::remainder(direction_deg - track * maths::kDegreesPerRadian, 360));
}

double power(double base, double exponent) { return maths::exp(exponent * maths::log(base)); }

// The pitot law below Mach 1, in ICAO's standard atmosphere. Temperature does not enter it.
double calibrated_airspeed_kt(const HeadingAndSpeed& values, double altitude_ft) {
  constexpr double kTropopauseFt = 36'089;
  const double pressure_ratio =
      power(1 - 6.8756e-6 * std::min(altitude_ft, kTropopauseFt), 5.2559) *
      maths::exp(-std::max(altitude_ft - kTropopauseFt, 0.0) / 20'806);
  const double impact = power(1 + 0.2 * maths::square(values.mach.value()), 3.5) - 1;
  return 661.48 * std::sqrt(5 * (power(pressure_ratio * impact + 1, 1 / 3.5) - 1));
}

// Crews select hundreds of feet.
Fit fit(const VerticalIntention& values) {
  const auto altitude_ft = values.selected_alt_ft ? values.selected_alt_ft : values.fms_alt_ft;
  if (!altitude_ft || !values.pressure_setting_hpa) {
    return Fit::kUnknown;
  }
  return fit_if(*altitude_ft <= 51'100 && std::abs(std::remainder(*altitude_ft, 100)) <= 16 &&
                std::abs(*values.pressure_setting_hpa - 1000) < 70);
}

// The flight does not bear out 4,0. Its own two altitudes do, if they agree. So does the last, if
// only the panel has changed since.
bool is_borne_out(const VerticalIntention& values, const RegisterBits& last_bits) {
  const VerticalIntention last = vertical_intention(last_bits).value_or(VerticalIntention{});
  return values.selected_alt_ft == values.fms_alt_ft ||
         (last.fms_alt_ft && last.fms_alt_ft == values.fms_alt_ft &&
          last.pressure_setting_hpa == values.pressure_setting_hpa);
}

Fit fit(const TrackAndTurn& values, const Report& report, double age_s) {
  constexpr double kLevelTurnKtPerS = 20;  // Speed times rate of turn, over bank: about g.
  if (std::abs(values.roll_deg.value_or(0)) > kSteepestBankDeg) {
    return Fit::kNo;
  }
  if (!report.velocity || !values.track_deg || !values.ground_speed_kt) {
    return Fit::kUnknown;
  }
  const Velocity& ours = *report.velocity;
  const double speed_kt = maths::hypot(ours.east_cm_per_s, ours.north_cm_per_s) / kCmPerSPerKnot;
  const int airspeed_kt = values.true_airspeed_kt.value_or(*values.ground_speed_kt);
  const bool turns_as_it_banks =
      !values.turn_deg_per_s ||
      std::abs(*values.turn_deg_per_s * airspeed_kt -
               kLevelTurnKtPerS * values.roll_deg.value_or(0)) <= kTurnSlackDegPerS * airspeed_kt;
  return fit_if(
      std::abs(*values.ground_speed_kt - speed_kt) < kSpeedSlackKt + kAccelerationKtPerS * age_s &&
      std::abs(airspeed_kt - *values.ground_speed_kt) < kStrongestWindKt && turns_as_it_banks &&
      off_track_deg(*values.track_deg, ours) < kTrackSlackDeg + kTurnDegPerS * age_s);
}

Fit fit(const HeadingAndSpeed& values, const Report& report, double age_s) {
  const auto& inertial = values.inertial_climb_ft_per_min;
  const int climb = values.pressure_climb_ft_per_min.value_or(inertial.value_or(0));
  if (std::abs(climb) > kSteepestClimbFtPerMin ||
      std::abs(climb - inertial.value_or(climb)) > kClimbSlackFtPerMin || values.mach > 1) {
    return Fit::kNo;
  }
  const bool has_heading = report.velocity && values.magnetic_heading_deg;
  if (has_heading && off_track_deg(*values.magnetic_heading_deg, *report.velocity) >
                         kDriftAndVariationDeg + kTurnDegPerS * age_s) {
    return Fit::kNo;
  }
  if (!report.pressure_alt_ft || !values.mach || !values.indicated_airspeed_kt) {
    return Fit::kUnknown;
  }
  if (std::abs(calibrated_airspeed_kt(values, *report.pressure_alt_ft) -
               *values.indicated_airspeed_kt) > kAirspeedSlackKt) {
    return Fit::kNo;
  }
  return has_heading ? Fit::kYes : Fit::kUnknown;
}

}  // namespace

RegisterPlace choose_register(const Register& heard, const Report& report,
                              const RegisterBits& last_intention) {
  const double age_s = heard.age_ds / 10.0;
  const auto intention = vertical_intention(heard.bits);
  const auto turn = track_and_turn(heard.bits);
  const auto heading = heading_and_speed(heard.bits);
  RegisterPlace chosen = nullptr;
  int possible = 0;
  for (const auto& [place, fits] :
       {std::pair(&Registers::vertical_intention, intention ? fit(*intention) : Fit::kNo),
        std::pair(&Registers::track_and_turn, turn ? fit(*turn, report, age_s) : Fit::kNo),
        std::pair(&Registers::heading_and_speed,
                  heading ? fit(*heading, report, age_s) : Fit::kNo)}) {
    possible += fits == Fit::kNo ? 0 : 1;
    chosen = fits == Fit::kYes ? place : chosen;
  }
  const bool in_doubt = chosen == &Registers::vertical_intention &&
                        !is_borne_out(intention.value(), last_intention) &&
                        may_be_registration(heard.bits);
  return possible == 1 && !in_doubt ? chosen : nullptr;
}

}  // namespace wam::engine
