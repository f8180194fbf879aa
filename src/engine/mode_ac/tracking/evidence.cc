#include "engine/mode_ac/tracking/evidence.h"

#include <algorithm>
#include <cmath>

#include "engine/mode_ac/degarbling/quest.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// All are from journal/garbled-replies.md. A track on no aircraft finds passes as good as the
// first, and a neighbour's reply can give any odds.
constexpr double kChancePass = 6;
constexpr double kBestPass = 15;
// The more stations agree, the less a neighbour can account for. An aircraft that only one slow
// radar lets be heard must gain more at each turn than time wears away.
constexpr double kBestPerStation = 3;  // Beyond kBroadStations.
constexpr double kWearPerS = 2.5;
constexpr double kMost = 40;
constexpr double kConvincing = 28;
constexpr double kHolding = 18;
constexpr double kGone = -2;

// Where one radar asks all the time, receptions of aircraft that fly in step agree for many
// seconds. They do so at four or five stations and under one code.
constexpr std::size_t kBroadStations = 6;
constexpr std::uint8_t kFewestBroadPasses = 2;

}  // namespace

void Evidence::on_reply(WallTime time, double odds, std::size_t stations) {
  if (stations >= kBroadStations && time - broad_at_ > kBeamPass) {
    broad_at_ = time;
    broad_passes_ = std::min<std::uint8_t>(broad_passes_ + 1, kFewestBroadPasses);
  }
  if (time - pass_began_ > kBeamPass) {
    before_pass_ = static_cast<float>(std::max(at(time), 0.0));
    pass_began_ = time;
    of_pass_ = 0;
  }
  const double best =
      kBestPass + kBestPerStation * std::fdim(static_cast<double>(stations), kBroadStations);
  of_pass_ = std::max(of_pass_, static_cast<float>(std::min(maths::log(odds) - kChancePass, best)));
}

bool Evidence::convinces(bool has_two_codes) const {
  return at(pass_began_) >= kConvincing && (has_two_codes || broad_passes_ == kFewestBroadPasses);
}

bool Evidence::holds() const { return at(pass_began_) >= kHolding; }

bool Evidence::is_gone(WallTime now) const { return at(now) < kGone; }

double Evidence::at(WallTime time) const {
  return std::min<double>(before_pass_ + of_pass_, kMost) -
         kWearPerS * to_seconds(time - pass_began_);
}

}  // namespace wam::engine
