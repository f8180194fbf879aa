#include "engine/downlink/register_inbox.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "engine/downlink/heard.h"
#include "engine/downlink/register_choice.h"
#include "engine/mode_s/mode_s_track.h"
#include "radio/registers.h"

namespace wam::engine {
namespace {

constexpr std::uint8_t kCallsignRegister = 0x20;
constexpr Duration kOldestRegister = slot_length(Airspace::kEnRoute);
// Real aircraft under many radars have sent up to 33 different frames in that time.
constexpr std::size_t kMostReplies = 128;
constexpr std::array kPlaces{&Registers::advisory, &Registers::vertical_intention,
                             &Registers::track_and_turn, &Registers::heading_and_speed};

bool is_advisory(const Frame& frame) {
  const bool is_squitter = downlink_format(frame) == 17 || downlink_format(frame) == 18;
  return frame.bytes[4] == (is_squitter ? kAdsbAdvisory : kAdvisoryRegister);
}

// Data parity can put another aircraft's reply under this address.
bool is_anothers(const Frame& frame, const Report& report, Duration age) {
  constexpr double kSlackFt = 300;
  constexpr double kSteepClimbFtPerS = 100;
  if (const auto altitude = mode_s_altitude(frame); altitude && report.pressure_alt_ft) {
    return std::abs(altitude->ft - *report.pressure_alt_ft) >
           kSlackFt + kSteepClimbFtPerS * std::abs(to_seconds(age));
  }
  const std::optional<Code> squawk = mode_s_squawk(frame);
  return squawk && report.squawk && squawk != report.squawk;
}

// A coordination reply ends before the fields that name the threat. Each format has its own layout
// for them.
void keep_threat(const RegisterBits& earlier, RegisterBits& coordination) {
  const std::optional<Advisory> before = advisory(earlier);
  const std::optional<Advisory> now = advisory(coordination);
  const bool same_encounter = before && now && now->several_threats == before->several_threats &&
                              (now->terminated || !before->terminated);
  const bool same_format = register_field(earlier, 21, 2) == register_field(coordination, 21, 2);
  if (same_encounter && same_format && register_field(coordination, 29, 28) == 0) {
    coordination[3] |= earlier[3] & 0x0F;
    std::copy(earlier.begin() + 4, earlier.end(), coordination.begin() + 4);
  }
}

}  // namespace

bool RegisterInbox::keeps(const Frame& frame) {
  return is_advisory(frame) ? advisory(register_of(frame)).has_value()
                            : may_have_data_parity(frame) && frame.bytes[4] != kCallsignRegister;
}

bool RegisterInbox::hear(const Context& context, const Reception& reception) {
  return keep(context, reception, is_advisory(reception.frame) ? advisories_ : replies_);
}

void RegisterInbox::add_copy(const Context& context, const Reception& reception, Reply& reply) {
  if (reply.copies.size() == kCopiesTimed) {
    return;
  }
  const auto calibrated = context.clocks().calibrate(reception);
  if (const auto* arrival = std::get_if<Arrival>(&calibrated)) {
    const Copy copy{arrival->time(), reception.station, arrival->island()};
    if (reply.copies.empty() ||
        (copy.island == reply.copies[0].island &&
         std::ranges::count(reply.copies, copy.station, &Copy::station) == 0 &&
         std::chrono::abs(copy.arrived - reply.copies[0].arrived) < kSameReply)) {
      reply.copies.push_back(copy);
    }
  }
}

// Another aircraft on the address may be heard by too few stations to have a track.
bool RegisterInbox::is_from_elsewhere(const Sites& sites, const Reply& reply, const Report& report,
                                      const Ecef& ours) {
  constexpr double kFastMPerS = 350;
  const double doubt_m = report.pressure_alt_ft ? 1000 : 7000;
  const double slack_m =
      2 * (doubt_m + kFastMPerS * std::abs(to_seconds(report.time - reply.first_heard)));
  std::array<Ecef, kCopiesTimed> site;
  std::array<double, kCopiesTimed> range_m{};
  int against = 0;
  for (std::size_t one = 0; one < reply.copies.size(); ++one) {
    const std::optional<StationIndex> index = sites.index_of(reply.copies[one].station);
    site[one] = index ? sites[*index].position_ecef_m : ours;
    range_m[one] = (site[one] - ours).norm();
    for (std::size_t other = 0; other < one; ++other) {
      const Duration lag = reply.copies[one].arrived - reply.copies[other].arrived;
      const double lag_m = static_cast<double>(lag / 1ns) * kLightMetresPerNs;
      // No place gives a longer lag, so those are two replies, as when a radar asks again.
      if (std::abs(lag_m) < (site[one] - site[other]).norm() + slack_m) {
        against += std::abs(range_m[one] - range_m[other] - lag_m) > slack_m ? 1 : -1;
      }
    }
  }
  return against > 0;
}

bool RegisterInbox::keep(const Context& context, const Reception& reception,
                         std::vector<Reply>& among) {
  const auto same = std::ranges::find_if(among, [&](const Reply& reply) {
    return std::memcmp(&reply.frame, &reception.frame, sizeof(Frame)) == 0;
  });
  if (same != among.end()) {
    add_copy(context, reception, *same);
    if (same->first_from != reception.station) {
      same->confirmed = same->heard;
    }
    if (std::chrono::abs(context.tick().time - same->heard) < kCopiesComeWithin) {
      return same->copies.size() < kCopiesTimed || same->confirmed != same->heard;
    }
  }
  const std::optional<WallTime> heard = time_heard(context, reception);
  if (!heard) {
    return true;
  }
  const auto is_outdated = [&](const Reply& reply) {
    return std::chrono::abs(*heard - reply.heard) > kOldestRegister + kOldestReport;
  };
  if (same != among.end() && !is_outdated(*same)) {
    if (*heard > same->heard + kSameReply) {
      same->heard = *heard;
      same->first_from = reception.station;
    }
    return true;
  }
  std::erase_if(among, is_outdated);
  if (among.size() >= kMostReplies) {
    among.erase(std::ranges::min_element(among, {}, &Reply::heard));
  }
  among.push_back({.heard = *heard,
                   .first_from = reception.station,
                   .frame = reception.frame,
                   .first_heard = *heard});
  add_copy(context, reception, among.back());
  return true;
}

void RegisterInbox::empty_into(const Sites& sites, Report& report) {
  if (replies_.empty() && advisories_.empty()) {
    return;
  }
  const double height_m = report.pressure_alt_ft.value_or(20'000) * kMetresPerFoot;
  const Ecef ours = to_ecef({report.lat_e6 * 1e-6, report.lon_e6 * 1e-6, height_m});
  Registers found;
  const auto is_usable = [&](const Reply& reply) {
    const Duration age = report.time - reply.confirmed;
    return std::chrono::abs(age) <= kOldestRegister && !is_anothers(reply.frame, report, age) &&
           !is_from_elsewhere(sites, reply, report, ours);
  };
  const auto take = [&](RegisterPlace place, const Register& heard, WallTime time) {
    WallTime& last = reported_.at(std::ranges::find(kPlaces, place) - kPlaces.begin());
    const bool time_was_set_back = last - time > kOldestRegister;
    if (time > last + kSameReply || found.*place || time_was_set_back) {
      found.*place = heard;
      last = time;
    }
  };
  const auto by_time = [](const Reply& reply) {
    return std::tie(reply.confirmed, reply.heard, reply.first_from, reply.frame);
  };
  std::ranges::sort(replies_, {}, by_time);
  std::ranges::sort(advisories_, {}, by_time);
  for (const Reply& reply : replies_ | std::views::filter(is_usable)) {
    const Register heard = aged(register_of(reply.frame), report.time - reply.confirmed);
    if (const RegisterPlace place = choose_register(heard, report, intention_)) {
      take(place, heard, reply.confirmed);
    }
  }
  for (const Reply& reply : advisories_ | std::views::filter(is_usable)) {
    // ACAS gives no advisory on the ground, where a surface position may begin with the same byte.
    if (report.on_ground && may_have_data_parity(reply.frame)) {
      continue;
    }
    Register heard = aged(register_of(reply.frame), report.time - reply.confirmed);
    heard.bits[0] = kAdvisoryRegister;
    if (found.advisory && downlink_format(reply.frame) == 16) {
      keep_threat(found.advisory->bits, heard.bits);
    }
    take(&Registers::advisory, heard, reply.confirmed);
  }
  if (found.vertical_intention) {
    intention_ = found.vertical_intention->bits;
  }
  if (found != Registers{}) {
    report.registers = found;
  }
  const auto is_settled = [](const Reply& reply) { return reply.confirmed == reply.heard; };
  std::erase_if(replies_, is_settled);
  std::erase_if(advisories_, is_settled);
}

}  // namespace wam::engine
