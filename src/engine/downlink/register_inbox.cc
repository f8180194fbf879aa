#include "engine/downlink/register_inbox.h"

#include <algorithm>
#include <ranges>

#include "engine/downlink/heard.h"
#include "engine/downlink/register_choice.h"
#include "engine/mode_s/mode_s_track.h"
#include "radio/registers.h"

namespace wam::engine {
namespace {

constexpr std::uint8_t kCallsignRegister = 0x20;
constexpr Duration kOldestRegister = slot_length(Airspace::kEnRoute);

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

}  // namespace

void RegisterInbox::hear(const Context& context, const Reception& reception) {
  const Frame& frame = reception.frame;
  const bool is_comm_b = may_have_data_parity(frame);
  const bool is_squitter = !is_comm_b && downlink_format(frame) != 16;
  if (frame.bytes[4] == (is_squitter ? kAdsbAdvisory : kAdvisoryRegister)) {
    keep(context, reception, advisories_);
  } else if (is_comm_b && frame.bytes[4] != kCallsignRegister) {
    keep(context, reception, replies_);
  }
}

void RegisterInbox::keep(const Context& context, const Reception& reception,
                         std::span<Reply> among) const {
  Reply reply{.only_from = reception.station, .frame = reception.frame};
  auto place = std::ranges::find(among, reception.frame, &Reply::frame);
  if (place == among.end()) {
    place = std::ranges::min_element(among, {}, &Reply::heard);
  } else {
    reply.only_from = place->only_from =
        place->only_from == reception.station ? reception.station : 0;
    if (std::chrono::abs(context.tick().time - place->heard) < kCopiesComeWithin) {
      return;
    }
  }
  if (const auto heard = time_heard(context, reception);
      heard > place->heard && (heard > taken_ + kSameReply || context.tick().time < taken_)) {
    reply.heard = *heard;
    *place = reply;
  }
}

void RegisterInbox::empty_into(Report& report) {
  Registers found;
  const auto is_usable = [&](const Reply& reply) {
    const Duration age = report.time - reply.heard;
    return reply.only_from == 0 && std::chrono::abs(age) <= kOldestRegister &&
           !is_anothers(reply.frame, report, age);
  };
  std::ranges::sort(replies_);
  std::ranges::sort(advisories_);
  for (const Reply& reply : replies_ | std::views::filter(is_usable)) {
    const Register heard = aged(register_of(reply.frame), report.time - reply.heard);
    if (const RegisterPlace place = choose_register(heard, report)) {
      found.*place = heard;
    }
  }
  for (const Reply& reply : advisories_ | std::views::filter(is_usable)) {
    Register heard = aged(register_of(reply.frame), report.time - reply.heard);
    heard.bits[0] = kAdvisoryRegister;
    found.advisory = advisory(heard.bits) ? std::optional(heard) : std::nullopt;
  }
  if (found != Registers{}) {
    report.registers = found;
  }
  taken_ = std::max(replies_.back().heard, advisories_.back().heard);
  replies_ = {};
  advisories_ = {};
}

}  // namespace wam::engine
