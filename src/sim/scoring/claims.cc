#include "sim/scoring/claims.h"

#include <algorithm>
#include <cmath>

#include "sim/traffic/frames.h"

namespace wam::sim {
namespace {

constexpr double kAltitudeToleranceFt = 200;  // Two steps of Mode C.
constexpr Duration kNotice = 5s;              // One turn of a radar.
constexpr Duration kGrace = 10s;
constexpr Duration kCallsignGrace = 15s;  // Three times its broadcast's period.
// Network time is tied to UTC only through the stations' own clocks.
constexpr Duration kTimeScaleError = 50ms;

class ClaimJudge {
 public:
  ClaimJudge(const SeenReport& report, const TrueFlight& flight)
      : report_(report),
        flight_(flight),
        sample_(flight.nearest_sample(report.time)),
        now_(flight.samples[sample_]) {}

  [[nodiscard]] ClaimFindings judge() const {
    ClaimFindings findings{.deaf_station = lists_deaf_station()};
    judge_altitude(findings);
    judge_squawk(findings);
    if (now_.state) {
      judge_state(findings);
    }
    return findings;
  }

 private:
  template <class Test>
  [[nodiscard]] bool sometime_in(Duration past, Test test) const {
    for (std::size_t i = sample_ + 1; i-- > 0 && flight_.samples[i].time >= report_.time - past;) {
      if (test(flight_.samples[i])) {
        return true;
      }
    }
    return false;
  }

  // Whether it has held since a reply that is at least that old.
  template <class Test>
  [[nodiscard]] bool throughout(Duration past, Test test) const {
    for (std::size_t i = sample_ + 1; i-- > 0 && test(flight_.samples[i]);) {
      if (flight_.samples[i].time <= report_.time - past) {
        return true;
      }
    }
    return false;
  }

  void judge_altitude(ClaimFindings& findings) const {
    if (!report_.pressure_alt_ft) {
      return;
    }
    const auto says = [said_ft = *report_.pressure_alt_ft](double altitude_ft) {
      return std::abs(said_ft - altitude_ft) <= kAltitudeToleranceFt;
    };
    const bool right = says(now_.pressure_alt_ft);
    const bool repeated = !right && sometime_in(kNotice, [&](const Sample& sample) {
      const auto false_ft = sample.false_alt_ft();
      return false_ft && says(*false_ft);
    });
    findings.repeated_altitude = repeated;
    findings.wrong_altitude = !right && !repeated;
  }

  void judge_squawk(ClaimFindings& findings) const {
    if (report_.squawk) {
      const bool lately = sometime_in(
          kGrace, [&](const Sample& sample) { return sample.squawk == report_.squawk; });
      findings.wrong_squawk = !lately;
      findings.outdated_squawk = lately && report_.squawk != now_.squawk;
    }
    if (is_emergency(now_.squawk) &&
        throughout(kNotice, [&](const Sample& sample) { return sample.squawk == now_.squawk; })) {
      findings.emergency_shown = report_.squawk == now_.squawk;
    }
  }

  void judge_state(ClaimFindings& findings) const {
    const auto ident = [](const Sample& sample) { return sample.state && sample.state->ident; };
    const auto landed = [](const Sample& sample) {
      return sample.state && sample.state->on_ground;
    };
    const auto nameless = [](const Sample& sample) {
      return sample.state && sample.state->no_callsign;
    };
    if (throughout(kNotice, ident)) {
      findings.ident_shown = report_.ident;
    }
    if (flight_.address && throughout(kNotice, landed)) {
      findings.on_ground_shown = report_.on_ground;
    }
    if (report_.ident || report_.on_ground) {
      findings.wrong_flag = (report_.ident && !sometime_in(kGrace, ident)) ||
                            (report_.on_ground && !sometime_in(kGrace, landed));
    }
    if (throughout(kCallsignGrace, nameless)) {
      findings.withdrawn_callsign = report_.has_callsign;
    }
  }

  // Any reply near the report's time may be the one meant.
  [[nodiscard]] std::optional<bool> lists_deaf_station() const {
    std::optional<bool> deaf;
    for (auto hearing = std::ranges::lower_bound(flight_.hearings, report_.time - kTimeScaleError,
                                                 {}, &Hearing::time);
         hearing != flight_.hearings.end() && hearing->time <= report_.time + kTimeScaleError;
         ++hearing) {
      deaf = deaf.value_or(true) && !std::ranges::includes(hearing->stations, report_.stations);
    }
    return deaf;
  }

  const SeenReport& report_;
  const TrueFlight& flight_;
  std::size_t sample_;
  const Sample& now_;
};

}  // namespace

ClaimFindings judge_claims(const SeenReport& report, const TrueFlight& flight) {
  return ClaimJudge(report, flight).judge();
}

}  // namespace wam::sim
