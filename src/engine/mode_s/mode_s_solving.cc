#include "engine/mode_s/mode_s_solving.h"

#include <algorithm>

namespace wam::engine {
namespace {

// The sender of a Mode S reply is known, so a poor fit widens the ellipse rather than lose the fix.
constexpr double kWorstMisfit = 20;
// A track can use fixes that are too coarse to report alone: a long ellipse is still narrow.
constexpr double kWorstFirstSigmaM = 150;
constexpr double kWorstFixSigmaM = 400;

// Where a balloon is looked for, and with how many stations: some place always fits a few.
constexpr Height kStratosphere{30'000, 5000};
constexpr std::size_t kFewestForABalloon = 7;

// A false height also fits, once the stations that show it are left out. One may have had an echo.
bool blames_stations(const Fix& at_altitude, int left_out_unaided) {
  return at_altitude.left_out > left_out_unaided + 1;
}

// Until aircraft have borne the surveys out, a poor fit may be all that shows of a wrong one, which
// moves the fix by several times the residuals. Among few stations, some always fit without one.
void be_wary(const Witnesses& witnesses, SolveOptions& options) {
  constexpr std::size_t kFewestToLeaveOneOut = 6;
  constexpr double kWorstUntestedMisfit = 0.6;  // One sound fix in a hundred is worse.
  if (witnesses.are_mostly_untested()) {
    options.worst_misfit = kWorstUntestedMisfit;
    options.most_exclusions = witnesses.timings().size() >= kFewestToLeaveOneOut ? 1 : 0;
  }
}

}  // namespace

std::variant<Fix, NoFix> solve_on_track(const ModeSTrack& track, const Frame& frame, WallTime heard,
                                        Witnesses& witnesses) {
  SolveOptions options{.worst_sigma_m = kWorstFixSigmaM, .worst_misfit = kWorstMisfit};
  be_wary(witnesses, options);
  track.prepare(frame, heard, options);
  witnesses.face(options.prior->position_ecef_m);
  auto result = solve(witnesses.timings(), options);
  // A wrong height passes for noise in the timing, which would then seem too vague to expose it.
  Fix* fix = std::get_if<Fix>(&result);
  if (fix == nullptr || !options.height) {
    return result;
  }
  fix->altitude_doubt_m = track.heights().believed(heard).altitude_doubt_m(heard);
  const bool strained = is_tested(*fix) && is_strained(*fix);
  // And one that came from the timing would hide that it is a mirror image's.
  const bool own_guide = fix->timed_height && track.heights().last_altitude().ns == 0;
  if (strained || own_guide || blames_stations(*fix, 0)) {
    options.height.reset();
    const auto unaided = solve(witnesses.timings(), options);
    const Fix* own = std::get_if<Fix>(&unaided);
    if (own != nullptr && own->timed_height &&
        (strained || (blames_stations(*fix, own->left_out) && !is_strained(*own)))) {
      fix->timed_height = own->timed_height;
    }
    if (own_guide && (own == nullptr || !own->timed_height)) {
      fix->timed_height.reset();
    }
  }
  return result;
}

std::optional<Height> try_claim(const ModeSTrack& track, const Witnesses& witnesses, Fix& fix) {
  const std::optional<Height> doubted = track.doubted_height(witnesses.sent(fix));
  if (!doubted) {
    return std::nullopt;
  }
  const auto result = solve(witnesses.timings(), {.height = doubted,
                                                  .prior = Prior{fix.position_ecef_m},
                                                  .worst_sigma_m = kWorstFixSigmaM,
                                                  .worst_misfit = kWorstMisfit});
  const Fix* claimed = std::get_if<Fix>(&result);
  if (claimed == nullptr ||
      (fix.timed_height && (is_strained(*claimed) || blames_stations(*claimed, fix.left_out)))) {
    return std::nullopt;
  }
  if (!fix.rival && claimed->left_out <= fix.left_out && !is_strained(*claimed) &&
      claimed->chi_square < fix.chi_square + kDecisiveChiSquare) {
    const Eigen::Vector3d offset_m =
        rough_axes(fix.position_ecef_m) * (claimed->position_ecef_m - fix.position_ecef_m);
    fix.rival = {offset_m.cast<float>(), true};
  }
  return claimed->timed_height;
}

std::variant<Fix, NoFix> solve_alone(const Context& context,
                                     std::optional<PressureAltitude> altitude,
                                     const Witnesses& witnesses) {
  const std::span<const Timing> timings = witnesses.timings();
  SolveOptions options{.worst_sigma_m = kWorstFirstSigmaM, .worst_misfit = 2};
  be_wary(witnesses, options);
  if (altitude) {
    const double altitude_m = altitude->ft * kMetresPerFoot;
    const Timing& nearest = *std::ranges::min_element(timings, {}, &Timing::time_ns);
    const Height offset = regional_offset(context, nearest.station_ecef_m, altitude_m);
    options.height = {altitude_m + offset.value_m, 1.5 * offset.sigma_m};
  }
  auto result = solve(timings, options);
  options.most_exclusions = 0;  // Hardly a station too, and some place always fits the rest.
  if (altitude && !std::holds_alternative<Fix>(result) && timings.size() > kFewestArrivals) {
    options.height.reset();  // The altimeter may be what is wrong.
    result = solve(timings, options);
  }
  if (!std::holds_alternative<Fix>(result) && timings.size() >= kFewestForABalloon) {
    options.height = kStratosphere;
    if (auto aloft = solve(timings, options); std::holds_alternative<Fix>(aloft)) {
      return aloft;
    }
  }
  return result;
}

}  // namespace wam::engine
