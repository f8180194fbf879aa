// Whether a track is sure enough of a reply to report it, and what the report says.
#include <algorithm>
#include <bit>
#include <cmath>

#include "engine/calibration/sources/clock_errors.h"
#include "engine/estimation/describe.h"
#include "engine/mode_ac/degarbling/overlap.h"
#include "engine/mode_ac/tracking/sure_receptions.h"
#include "engine/mode_ac/tracking/track.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A climb of 6,000 ft a minute that begins unseen makes 90 m in this time.
constexpr Duration kAltitudeGivesHeightFor = 3s;
constexpr double kKnownVelocityMPerS = 12;
constexpr double kEllipseSigmas = 2.448;

std::int32_t centimetres(double metres) {
  return static_cast<std::int32_t>(std::lround(100 * metres));
}

// `fix` was solved from `members`.
MemberMask used_members(MemberMask members, const Fix& fix) {
  MemberMask used = 0;
  for (std::uint32_t left = fix.used; left != 0; left >>= 1, members &= members - 1) {
    used |= (left & 1U) != 0 ? MemberMask{1} << std::countr_zero(members) : 0;
  }
  return used;
}

// An encoder may stick long after the timing has borne it out. AltitudeWatch widens the error once
// the timing is one standard deviation away, which must be well within the promise.
bool can_show_a_false_altitude(const std::optional<Height>& timed) {
  constexpr double kVaguestM = 125;
  return timed && timed->sigma_m < kVaguestM;
}

}  // namespace

// Of a tick's replies the one with the surest stations is reported. Among equals that is the last,
// since a radar asks for the altitude just after the code.
void Track::draft(const Assignment& reply, const Fix& fix, Height offset, const Context& context) {
  // Aircraft take seconds to teach clocks. And a track with no velocity yet rests on its last
  // fixes, so it has their lasting error, however good its first ones were.
  if (const ClockErrors* const errors = context.clock_errors();
      errors != nullptr && !errors->homes.empty() &&
      is_premature(time() - began_, motion_.overall().covariance.topLeftCorner<2, 2>(),
                   major_sigma_m(fix.risk.value().lasting_m2))) {
    return;
  }
  const Detection& detection = *reply.detection;
  Cues cues = detection.cues_at(motion_.position(), context);
  // A plot's worths allow for echoes too, but a station that had an echo did hear the reply. What
  // counts is other replies with its code, and a wingman's, which falls within a pulse's spacing.
  if (detection.plot != nullptr) {
    for (Cue& cue : cues.all) {
      cue.worth_m = 1 / (1.0 / (detection.plot->spacing_m + 1) + wingman_chance() / kPulseSpacingM);
    }
  }
  const std::optional<SureReceptions> sure = sure_receptions(
      cues, used_members(reply.members, fix), motion_.overall().covariance.topLeftCorner<3, 3>());
  const bool is_wingmans = corroboration_.is_wingmans(reply.reading.code, time(), own_codes());
  if (!sure || (draft_ && std::pair(is_wingmans, sure->doubt) >
                              std::pair(draft_is_wingmans_, draft_doubt_))) {
    return;
  }
  if (std::optional<Draft> draft =
          describe(detection.group(sure->members), offset, context.sites());
      draft && !course_.may_be_dragged(draft->report.stations, context)) {
    draft_ = std::move(draft);
    draft_doubt_ = sure->doubt;
    draft_is_wingmans_ = is_wingmans;
  }
}

// Amid clutter or beside another aircraft, the odds flatter a track that is vaguely placed, and a
// reply that hangs on one station, so those need more (journal/one-model.md).
bool Track::is_sure_of(const Assignment& reply, const Fix& fix, const Context& context) const {
  constexpr double kUsualSigmaM = 7;
  constexpr double kCrowdPerS = 240;
  constexpr double kUsualFragilityM = 25;
  constexpr double kFragilityGain = 1.5;

  const Detection& detection = *reply.detection;
  const Kinematics::Square& covariance = motion_.overall().covariance;
  const double fragile_m =
      fragility_m(timings_of(detection.group(reply.members), detection.sent, std::nullopt, context),
                  fix, Height{fix.height.value_m, std::sqrt(covariance(2, 2))});
  const double place_doubt = (covariance(0, 0) + covariance(1, 1)) / square(kUsualSigmaM);
  const double reply_doubt =
      kFragilityGain * maths::log(std::clamp(fragile_m / kUsualFragilityM, 1.0, 40.0));
  constexpr double kClose = 0.7;
  const double thickness = square(detection.clutter.per_s / kCrowdPerS) +
                           (reply.has_close_neighbour ? kClose : wingman_chance());
  const double weight = thickness / (1 + thickness);
  // Added pulses show that a second transponder replied just then. That one may have sent the whole
  // reply, after this aircraft had gone.
  constexpr double kGarbledDoubt = 2.5;
  const bool own_code = is_own(reply.reading.code, own_codes());
  return score_.at(time()) >= TrackScore::kConfirming + (own_code ? 0 : kGarbledDoubt) &&
         reply.gain >= kSureGain + weight * reply_doubt &&
         score_.gain_of_pass() >= kSureGain + weight * place_doubt;
}

// What it takes for its altitude may be its squawk, and what for its squawk a garbled altitude.
// A formation's squawks often run in a row, so one of them and their sum can pass for a climb.
bool Track::may_be_squawk(const Draft& draft) const {
  const OwnCodes own = own_codes();
  const bool has_squawk = draft.report.squawk && !draft.squawk_in_doubt;
  const bool is_part = clutter_.per_s < Clutter::kThickPerS &&
                       is_part_of(own.squawk.value_or(0), own.altitude.value_or(0));
  // Under the sea, what the timing fits is the mirror image of an aircraft above the stations.
  const bool is_shown = codes_.shows_altitude() && draft.solved_at_m > kLowestSeaM;
  return is_part ? !has_squawk || !is_shown : !has_squawk && !is_shown;
}

// A code that reads as an altitude puts the track at that height. Unless it has stepped, or the
// track has a second code, it may be the squawk of an aircraft at any height.
bool Track::may_stand_on_squawk() const {
  const Code squawk = codes_.likeliest_squawk().value_or(0);
  const auto altitude = codes_.altitude();
  if (!altitude) {
    return gillham_altitude_ft(squawk).has_value();
  }
  if (altitude->heard.trend > 1) {
    return false;
  }
  // Of two such codes, the true altitude's replies may have left for a track at their own height.
  return squawk == 0 || squawk == altitude->heard.code ||
         (gillham_altitude_ft(squawk) &&
          time() - std::min(altitude->heard.time, codes_.squawk().value().heard.time) >=
              kSquawkLasts);
}

// How far the timing alone lets the track's height be off, beyond the track's own error.
double Track::untimed_height_m2(Height offset) const {
  const double height_m = vertical_at(motion_.position()).height_m;
  const Height timed =
      timed_heights_.height(time(), offset).value_or(Height{height_m, kLooseHeightSigmaM});
  return std::max(0.0, square(timed.sigma_m) + square(timed.value_m - height_m) -
                           motion_.overall().covariance(2, 2));
}

void Track::describe_codes(Draft& draft) const {
  Report& report = draft.report;
  report.ident = ident_at_.ns != 0 && time() - ident_at_ < kSquawkLasts;
  if (codes_.may_be_swapped()) {
    return;
  }
  // Thick garbling fills every place of a reply, time after time.
  const bool filled = codes_.likeliest_squawk() == kCodeCount - 1 && clutter_.per_s > kFillingPerS;
  if (const auto squawk = codes_.squawk();
      squawk && !filled && squawk->probability > kStated &&
      corroboration_.bears_out(squawk->heard.code, time() - kSquawkLasts) &&
      time() - squawk->heard.time < kSquawkLasts) {
    report.squawk = squawk->heard.code;
    report.squawk_stale = squawk->heard.time <= cadence_.last_report();
    draft.squawk_in_doubt = corroboration_.has_rival(squawk->heard.code, time());
  }
  const auto altitude = codes_.altitude();
  if (altitude && altitude->probability > kStated) {
    report.pressure_alt_ft = heights_.pressure_alt_ft(time());
  }
  if (report.pressure_alt_ft) {
    const auto safe_ft =
        altitude_bounds_.safe_ft(*report.pressure_alt_ft, time(), steepest_ft_per_s());
    report.pressure_alt_ft = safe_ft.value_or(*report.pressure_alt_ft);
    draft.altitude_in_doubt =
        !safe_ft || corroboration_.has_rival_level(own_codes(), time()) || may_be_squawk(draft);
  }
}

// A wingman's squawk, or a military code of its own, leaves the filter undecided. In a crowd,
// garbling makes 7700 of 7000 at several stations now and then.
std::optional<Draft> Track::take_draft() {
  // A sharp track states more while its height or its fixes are in doubt, and may then lie far
  // aside.
  constexpr std::uint32_t kEvidentCm = 2000;
  if (draft_ && draft_->report.accuracy.major_cm >= kEvidentCm) {
    evident_at_ = {};
  }
  if (draft_ && !draft_is_wingmans_ && !is_in_crowd() &&
      (!draft_->report.squawk || draft_->squawk_in_doubt)) {
    if (const std::optional<Code> emergency = corroboration_.emergency(time(), own_codes())) {
      draft_->report.squawk = emergency;
      draft_->report.squawk_stale = corroboration_.emergency_at() <= cadence_.last_report();
      draft_->squawk_in_doubt = false;
    }
  }
  return std::exchange(draft_, std::nullopt);
}

std::optional<Draft> Track::describe(const Group& used, Height offset, const Sites& sites) const {
  const Kinematics& motion = motion_.overall();
  Draft draft{{.target = target(), .time = time()}};
  Report& report = draft.report;
  draft.solved_at_m = static_cast<float>(vertical_at(motion_.position()).height_m);
  describe_codes(draft);
  const bool believed = report.pressure_alt_ft && !may_be_squawk(draft);
  Eigen::Matrix2d covariance_m2 =
      lasting_.whole_m2(motion.covariance.topLeftCorner<2, 2>()) + roots_.doubt_m2();
  // Until it is known which code is an altitude, the ellipse holds the place at either height.
  if ((!believed || may_stand_on_squawk()) && time() - other_level_.time < kSquawkLasts) {
    const Eigen::Vector2d sigma_m = other_level_.shift_m.cast<double>() / kEllipseSigmas;
    covariance_m2 += sigma_m * sigma_m.transpose();
  }
  const Eigen::Vector2d aside = motion.covariance.col(2).head<2>() / motion.covariance(2, 2);
  covariance_m2 += altitude_watch_.drift_m2(time()) * aside * aside.transpose();
  if (may_stand_on_squawk()) {
    covariance_m2 += untimed_height_m2(offset) * aside * aside.transpose();
  }
  const HeightFilter& heights = believed ? heights_ : timed_heights_;
  std::optional<Height> height =
      believed ? altitude_watch_.height(time(), heights_, timed_heights_, offset)
               : timed_heights_.height(time(), offset);
  if (believed && height) {
    const double doubt_ft = altitude_bounds_.doubt_ft(time(), steepest_ft_per_s());
    height->sigma_m = maths::hypot(height->sigma_m, doubt_ft * kMetresPerFoot / 4);
  }
  if (believed && time() - heights_.last_altitude() > kAltitudeGivesHeightFor) {
    height.reset();
  }
  // Each fix is solved at the track's own height, and so stays on the side where the track began.
  if (!believed && height && (roots_.doubts(*height, level_m_) || heights.may_be_an_echo(time()))) {
    height.reset();
  }
  if (!describe_place({motion_.position(), covariance_m2}, height, report)) {
    return std::nullopt;
  }
  report.height_unchecked =
      report.height_dm && !(heights.is_checked(time(), offset) &&
                            can_show_a_false_altitude(timed_heights_.height(time(), offset)));
  if (motion.covariance(3, 3) + motion.covariance(4, 4) < 2 * square(kKnownVelocityMPerS)) {
    report.velocity = {centimetres(motion.mean[3]), centimetres(motion.mean[4]), std::nullopt};
    if (const std::optional<double> climb = heights.climb_m_per_s(); climb && height) {
      report.velocity->up_cm_per_s = centimetres(*climb);
    }
  }
  // With no altitude to say so, a track under the sea is a mirror image, and may lie far aside.
  if (!report.pressure_alt_ft &&
      vertical_at(motion_.position()).height_m + 2 * std::sqrt(motion.covariance(2, 2)) <
          kLowestSeaM) {
    return std::nullopt;
  }
  for (const Leftover& heard : used) {
    report.stations.push_back(sites[heard.station].id);
    report.calibration_age_ms = std::max(report.calibration_age_ms, heard.calibration_age_ms);
  }
  std::ranges::sort(report.stations);
  return draft;
}

}  // namespace wam::engine
