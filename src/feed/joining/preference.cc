#include "feed/joining/preference.h"

#include <algorithm>
#include <array>

namespace wam::feed::joining {
namespace {

// So that a centre which is late now and then is not taken back between those times.
constexpr Duration kSteadyAfter = 2s;

struct Flaw {
  std::string_view text;
  bool stops_reports = false;  // If not, the lead goes only to a centre that is steady and fit.
  Duration borne_for{};
};

// The worst first. Two centres that start together become fit at different looks.
constexpr std::array kFlaws{Flaw{"is silent or late", true},
                            Flaw{"has no reports", true},
                            Flaw{"has the picture that is not borne out", true},
                            Flaw{"is silent or late", true},
                            Flaw{"is unfit", false, 3s},
                            Flaw{"alone has moved a station or a beacon"},
                            Flaw{"alone contradicts ADS-B"}};

using Flaws = std::array<bool, kFlaws.size()>;

Flaws flaws_of(CentreIndex centre, const Centres& centres, const Arbiter& arbiter) {
  const Centre& own = centres[centre];
  return {own.is_gone(),
          own.is_mute(),
          arbiter.is_wrong(centre),
          own.is_behind(centres[other_than(centre)]),
          own.is_unfit(),
          arbiter.is_suspect(centre),
          own.is_contradicted_by_adsb()};
}

}  // namespace

std::optional<std::string_view> Preference::review(const Centres& centres, const Arbiter& arbiter,
                                                   SteadyTime now) {
  const auto lasted = [now](bool holds, std::optional<SteadyTime>& since) {
    since = holds ? since.value_or(now) : std::optional<SteadyTime>();
    return now - since.value_or(now);
  };
  const Centre& other = centres[other_than(centre_)];
  const Flaws ours = flaws_of(centre_, centres, arbiter);
  const Flaws theirs = flaws_of(other_than(centre_), centres, arbiter);
  const bool is_sound = other.verdict() && !other.is_unfit() && !other.is_behind(centres[centre_]);
  const Duration as_good_for = lasted(is_sound && theirs <= ours, as_good_since_);
  const Duration better_for = lasted(other.is_heard() && theirs < ours, better_since_);
  if (better_since_) {
    const Flaw& flaw = kFlaws.at(std::ranges::mismatch(ours, theirs).in1 - ours.begin());
    if (flaw.stops_reports || (as_good_for >= kSteadyAfter && better_for >= flaw.borne_for)) {
      change(now);
      return flaw.text;
    }
  }
  if (centre_ == 1 && as_good_for >= probation_) {
    change(now);
    return "is no longer needed";
  }
  return std::nullopt;
}

void Preference::change(SteadyTime now) {
  if (centre_ == 0) {
    probation_ = now - since_ > kLongestProbation ? kFirstProbation
                                                  : std::min(2 * probation_, kLongestProbation);
  }
  centre_ = other_than(centre_);
  since_ = now;
  as_good_since_.reset();
  better_since_.reset();
}

}  // namespace wam::feed::joining
