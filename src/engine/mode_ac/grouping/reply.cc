#include "engine/mode_ac/grouping/reply.h"

#include <algorithm>
#include <cmath>

namespace wam::engine {
namespace {

constexpr double kBalloonSigmaM = 1000;
// A true altitude that is refused becomes a squawk, so a poor altimeter gets this much room.
constexpr double kAltitudeAllowanceM = 60;
constexpr double kOtherHeightSigmas = 5;

// Between receptions of other replies at one station.
constexpr double kThrongSpacingM = 3000;
constexpr int kFewestThrongChecks = 8;

// The height that `code` stands for, unless it cannot be the altitude of this sender.
std::optional<Height> height_by_code(Code code, const Timings& timings, const Hint& hint,
                                     const Context& context) {
  const std::optional<std::int32_t> altitude_ft = altitude_in_use_ft(code);
  if (!altitude_ft) {
    return std::nullopt;
  }
  const double altitude_m = *altitude_ft * kMetresPerFoot;
  const HeightOffset offset = context.heights().at(
      hint.prior ? hint.prior->position_ecef_m : timings[0].station_ecef_m, altitude_m);
  const Height height{altitude_m + offset.offset_m, offset.sigma_m + kAltitudeAllowanceM};
  const double lowest_station_m =
      std::ranges::min(timings, {}, &Timing::station_height_m).station_height_m;
  const bool underground = height.value_m + height.sigma_m <= std::min(lowest_station_m, 0.0);
  const bool elsewhere =
      hint.height && std::abs(hint.height->value_m - height.value_m) >=
                         kOtherHeightSigmas * (hint.height->sigma_m + height.sigma_m);
  return underground || elsewhere ? std::nullopt : std::optional(height);
}

}  // namespace

double agreement_chance(std::size_t size, std::size_t stations, double spacing_m) {
  return chance_of(size - kFewestArrivals, stations - kFewestArrivals,
                   spacing_m / kResidualWindowM);
}

Reply::Reply() = default;

bool Reply::beyond_doubt() const {
  return members.size() >= kWellHeard && spacing_m > kThrongSpacingM;
}

bool Reply::stands_in_crowd() const {
  const int checks = static_cast<int>(members.size()) + static_cast<int>(may_be_altitude);
  return (checks >= kFewestThrongChecks || spacing_m > kThrongSpacingM) &&
         firm_in_crowd(timings, fix, height, checks);
}

[[gnu::flatten]] std::variant<Reply, NoFix> solve_reply(const Burst& burst, const Members& members,
                                                        const Hint& hint, const Context& context,
                                                        int& solves) {
  std::variant<Reply, NoFix> result;
  auto& reply = std::get<Reply>(result);
  for (const std::uint32_t member : members) {
    context.clocks().prefetch_for_timing(burst.station(member));
  }
  for (const std::uint32_t member : members) {
    if (append_calibrated(burst.ripe()[member], context, reply.group)) {
      reply.members.push_back(member);
    }
  }
  if (reply.group.size() < kFewestMembers) {
    result = NoFix::kTooFewStations;
    return result;
  }
  reply.timings = timings_of(reply.group, burst.epoch(), hint.prior, context);
  const auto solve_at = [&](std::optional<Height> height) {
    ++solves;
    reply.height = height;
    return solve_roughly(reply.timings, height, hint.prior);
  };
  const std::optional<Height> coded = height_by_code(burst.code(), reply.timings, hint, context);
  std::variant<Fix, NoFix> solved = solve_at(coded ? coded : hint.height);
  reply.may_be_altitude = coded && std::holds_alternative<Fix>(solved);
  if (coded && !reply.may_be_altitude) {
    solved = solve_at(hint.height);
  }
  // A balloon. Twice as many squawks read as such altitudes, so they are tried last.
  if (const auto feet = gillham_altitude_ft(burst.code()); feet > kHighestAltitudeFt &&
                                                           std::holds_alternative<NoFix>(solved) &&
                                                           reply.group.size() > kFewestMembers) {
    solved = solve_at(Height{*feet * kMetresPerFoot, kBalloonSigmaM});
    reply.may_be_altitude = true;
  }
  if (const auto* reason = std::get_if<NoFix>(&solved)) {
    result = *reason;
    return result;
  }
  reply.fix = std::get<Fix>(solved);
  if (reply.fix.left_out > 0) {
    reply.members = those_used(reply.members, reply.fix);
    reply.group = those_used(reply.group, reply.fix);
  }
  reply.spacing_m = burst.spacing_m(places_of(reply.members));
  return result;
}

}  // namespace wam::engine
