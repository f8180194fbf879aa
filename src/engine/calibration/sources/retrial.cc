#include "engine/calibration/sources/retrial.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "radio/mode_s.h"

namespace wam::engine {

bool Retrial::follow(const ClockBelief& in_force) {
  const auto site_of = [](const ClockMember& each) { return std::pair(each.id, each.position); };
  if (!std::ranges::equal(belief.members, in_force.members, {}, site_of, site_of)) {
    return false;
  }
  for (std::size_t index = 0; index < belief.members.size(); ++index) {
    ClockMember::unsaved(belief.members[index]) = ClockMember::unsaved(in_force.members[index]);
  }
  belief.advance(in_force.epoch - belief.epoch);
  return true;
}

void Retrial::hear(const Bundle& reply, const ClockTable& table, Air air) {
  std::vector<Stamp> stamps = reply.stamps;
  std::erase_if(stamps, [&](const Stamp& stamp) { return !belief.members[stamp.station].piece; });
  stamps.resize(std::min<std::size_t>(stamps.size(), kMostRows - 1));
  if (stamps.size() < kFewestArrivals) {
    return;
  }
  const Address aircraft = mode_s_sender(reply.frame).value().address;
  const double altitude_m = mode_s_altitude(reply.frame).value().ft * kMetresPerFoot;
  const auto tried = try_reply(stamps, altitude_m, belief, table, air);
  const Trial* const trial = std::get_if<Trial>(&tried);
  if (trial == nullptr) {
    if (std::get<NoTrial>(tried) != NoTrial::kSaysNothing) {
      misfits.insert({aircraft, std::nullopt});
    }
    return;
  }
  bool fits = trial->jolted.none() && trial->plain.spare() > 1;
  for (int row = 0; row < std::ssize(stamps); ++row) {
    fits = fits && std::abs(trial->plain.sigmas(row)) < kMostFittingSigmas;
  }
  for (std::size_t row = 0; row <= stamps.size(); ++row) {
    const Misfit misfit{aircraft,
                        row < stamps.size() ? std::optional(stamps[row].station) : std::nullopt};
    if (trial->jolted[row]) {
      misfits.insert(misfit);
    } else if (fits) {
      misfits.erase(misfit);
    }
  }
}

}  // namespace wam::engine
