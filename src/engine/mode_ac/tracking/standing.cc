#include "engine/mode_ac/tracking/standing.h"

#include <algorithm>

#include "engine/mode_ac/degarbling/quest.h"

namespace wam::engine {
namespace {

// journal/track-standing.md has the trials of these limits.
constexpr float kWorstAstrayOdds = 2e-3F;
constexpr float kMostAstrayOdds = 10;
constexpr double kLostRisk = 0.9;
constexpr Duration kLongSilence = 7s;
constexpr float kWorstCreditedRisk = 0.5;
// A track that strays onto a neighbour is soon steady there, and its plots then merely unclear.
constexpr float kSuspectOdds = 0.01F;
constexpr Duration kSuspicionLasts = 4s;

// In passes. A copy has one that looks like its own now and then, but seldom two in a row.
constexpr float kCreditNeeded = 2;
constexpr float kTrustedCredit = 4;  // To be reported on a plot that may be partly a neighbour's.
constexpr float kMostCredit = 5;
constexpr float kLeastCredit = -3;
constexpr float kMixedDebit = 0.5;

}  // namespace

void Standing::weigh(WallTime time, const Testimony& testimony) {
  const bool new_pass = time - pass_ > kBeamPass;
  if (pass_.ns != 0 && time - pass_ > kLongSilence && testimony.risk > kLostRisk) {
    credit_ = std::min(credit_, 0.0F);
  }
  if (new_pass) {
    pass_ = time;
    pass_credited_ = false;
    pass_debited_ = false;
  }
  if (new_pass && astray_odds_ > kSuspectOdds) {
    suspected_until_ = time + kSuspicionLasts;
  }
  weigh_place(testimony, new_pass);
  weigh_origin(testimony.origin);
  const std::optional<Suspect>& suspect = testimony.suspect;
  const bool goes_on = suspect && suspect->target == shadowed_ && testimony.risk < kLostRisk;
  shadowed_ = goes_on || (suspect && suspect->sure) ? std::optional(suspect->target) : std::nullopt;
}

void Standing::weigh_place(const Testimony& testimony, bool new_pass) {
  if (testimony.risk > kLostRisk) {
    // It may have come upon any aircraft.
    credit_ = std::min(credit_, distinct_ ? kCreditNeeded - 1 : 0);
    distinct_ = false;
  }
  if (new_pass) {
    pass_risk_ = static_cast<float>(testimony.risk);
    pass_odds_ = astray_odds_ + pass_risk_;
    astray_odds_ = kMostAstrayOdds;
  }
  // A later plot of a pass finds the track narrowed by the first, which is no merit of its own.
  const double support = testimony.support * std::min(1.0, testimony.risk / pass_risk_);
  astray_odds_ = std::min(astray_odds_, static_cast<float>(pass_odds_ / support));
}

void Standing::weigh_origin(Origin origin) {
  origin_ = origin;
  was_alone_ = origin == Origin::kUnrivalled || (was_alone_ && distinct_);
  if (origin <= Origin::kOwn) {
    suspected_until_ = {};
  } else if (origin >= Origin::kShared) {
    suspected_until_ = pass_ + kSuspicionLasts;
  }
  if (origin == Origin::kUnrivalled && credit_ >= 0) {
    credit_ = std::max(credit_ + 1, kCreditNeeded);
  } else if (origin <= Origin::kOwn && !pass_credited_ && on_its_aircraft() &&
             pass_risk_ < kWorstCreditedRisk) {
    credit_ += 1;
    pass_credited_ = true;
  } else if (origin == Origin::kBorrowed && distinct_) {
    credit_ -= 1;
  } else if (origin >= Origin::kMixed && !distinct_ && !pass_debited_) {
    // It is not reported meanwhile, and a neighbour's next squawk may yet clear it.
    credit_ -= origin == Origin::kBorrowed ? 1 : kMixedDebit;
    pass_debited_ = true;
  }
  credit_ = std::min(credit_, kMostCredit);
  distinct_ = credit_ >= kCreditNeeded || (distinct_ && credit_ > 0);
}

void Standing::start_again() {
  credit_ = std::min(credit_, 0.0F);
  distinct_ = false;
  pass_credited_ = true;
}

bool Standing::reportable() const {
  const bool trusted = (was_alone_ || credit_ >= kTrustedCredit) && pass_ > suspected_until_;
  return distinct_ && on_its_aircraft() && origin_ <= (trusted ? Origin::kMixed : Origin::kOwn);
}

bool Standing::on_its_aircraft() const { return astray_odds_ < kWorstAstrayOdds; }

bool Standing::discredited() const { return credit_ <= kLeastCredit; }

}  // namespace wam::engine
