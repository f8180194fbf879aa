// Which of an aircraft's codes is its squawk and which its altitude: a few weighted hypotheses, by
// Bayes's rule. Each reply may repeat a code, bring a new squawk or a new altitude, or be garbled.
// A plain value that serial.h can encode.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <tuple>

#include "engine/mode_ac/degarbling/code_reading.h"
#include "engine/mode_ac/degarbling/search_gate.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// The chance that an aircraft which was at `from_ft` is at `to_ft` so many seconds later.
[[nodiscard]] double level_change_chance(double from_ft, std::int32_t to_ft, double seconds);
// Whether that is too unlikely to have been flown.
[[nodiscard]] bool is_leap(std::int32_t from_ft, std::int32_t to_ft, double seconds);

class CodeFilter {
 public:
  struct Heard {
    Code code = 0;
    WallTime time;  // When it last was.
    TimingSays timing = TimingSays::kNothing;
    // Rises when the timing rules it out as an altitude, and falls by one when it does not.
    std::uint8_t refuted = 0;
    // Of an altitude: 1 or -1 if it last went up or down, and 2 for good once it has gone the same
    // way twice running.
    std::int8_t trend = 0;
  };
  // Of the likeliest hypothesis, with the share of all that agree with it.
  struct Estimate {
    Heard heard;
    double probability = 0;
  };

  // The chance that the aircraft's reply at `time` would read so.
  [[nodiscard]] double chance_of(const CodeReading& reading, WallTime time) const;
  // `foreign_chance` is that the reply is another aircraft's after all.
  void update(const CodeReading& reading, WallTime time, double foreign_chance = 0);

  // With this chance the track has passed to an aircraft with another squawk.
  void doubt_squawk(double chance);

  // The pressure altitude that the arrival times alone imply. Its error lasts, so it replaces the
  // last and is not counted again.
  void set_timed_altitude(Height altitude);
  // Of the likeliest altitude. It says nothing of a hypothesis at another level.
  void set_climb(double ft_per_s) { climb_ft_per_s_ = static_cast<float>(ft_per_s); }

  [[nodiscard]] std::optional<Estimate> squawk() const;
  // Hypotheses within one step agree. An altitude that the timing rules out has no probability.
  [[nodiscard]] std::optional<Estimate> altitude() const;
  // Whether the likeliest squawk may be the altitude instead. Only the timing, or a climb or a
  // descent, tells the two apart. The hypotheses' weights also take sides on garbled replies.
  [[nodiscard]] bool may_be_swapped() const;
  // Whether the likeliest altitude is shown to be one: by the timing, by a climb or a descent, or
  // by a squawk that no altitude could be garbled to.
  [[nodiscard]] bool shows_altitude() const;

  [[nodiscard]] std::optional<Code> likeliest_squawk() const {
    return code_of(hypotheses_.front().squawk);
  }
  [[nodiscard]] std::optional<Code> likeliest_altitude() const {
    return code_of(hypotheses_.front().altitude);
  }

  // Sets the codes to search for.
  void aim(SearchGate& gate, WallTime time) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.hypotheses_, self.timed_altitude_m_, self.timed_sigma_m_,
                    self.climb_ft_per_s_, self.recent_, self.passes_);
  }

 private:
  static constexpr std::size_t kMostHypotheses = 8;

  struct Hypothesis {
    double weight = 1;  // Without the timing.
    std::optional<Heard> squawk;
    std::optional<Heard> altitude;  // The code 0000 says that it has none to give.
  };

  using Candidates = boost::container::static_vector<Hypothesis, 5 * kMostHypotheses>;
  static void add(Candidates& candidates, const Hypothesis& hypothesis);

  // Chances of a reading that hold whatever the codes are, and if it holds one of them.
  struct Doubts {
    double foreign = 0;
    double garbled_again = 0;
    bool repeated = false;     // The code came at a recent pass too.
    double second_squawk = 0;  // If it is neither, and yet has come before.
  };

  [[nodiscard]] static std::optional<Code> code_of(const std::optional<Heard>& heard) {
    return heard ? std::optional(heard->code) : std::nullopt;
  }
  template <class Visit>
  void branch(const Hypothesis& from, const CodeReading& reading, WallTime time, Doubts doubts,
              Visit visit) const;
  // These offer what `from` may become by a reply in that mode, and return the chance of the
  // reading if it was garbled and changes nothing.
  template <class Offer>
  double as_mode_a(const Hypothesis& from, const CodeReading& reading, const Heard& heard,
                   Offer offer) const;
  template <class Offer>
  double as_mode_c(const Hypothesis& from, const CodeReading& reading, const Heard& heard,
                   Offer offer) const;
  // Of its altitude being true, and of that or false, as against any altitude.
  [[nodiscard]] double true_altitude_factor(const Hypothesis& hypothesis) const;
  [[nodiscard]] double timing_factor(const Hypothesis& hypothesis) const;
  [[nodiscard]] double posterior(const Hypothesis& hypothesis) const {
    return hypothesis.weight * timing_factor(hypothesis);
  }
  void keep_likeliest(const Candidates& next);
  void note_mirror();
  void normalize();

  // The likeliest first. Their posteriors sum to 1.
  boost::container::static_vector<Hypothesis, kMostHypotheses> hypotheses_{Hypothesis{}};
  float timed_altitude_m_ = 0;
  float timed_sigma_m_ = 0;  // 0 if the timing says nothing.
  float climb_ft_per_s_ = 0;
  std::array<Heard, 5> recent_{};     // The last different codes, newest first.
  std::array<WallTime, 3> passes_{};  // When the last ones began, oldest first.
};

}  // namespace wam::engine
