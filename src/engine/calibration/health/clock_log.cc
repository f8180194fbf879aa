#include "engine/calibration/health/clock_log.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <limits>
#include <span>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A pair joins the last entry if it is this near to its mean, so an entry spans under a second.
constexpr Duration kEntryReach = 400ms;
constexpr std::size_t kMostEntries = 32;
// Nothing is left to compare after a longer gap, or a larger step.
constexpr Duration kLongestGap = 100s;
constexpr Duration kLargestGain = 100ms;

// Grades of oscillator: from a disciplined one, through a hobby receiver's crystal, to a bare one
// in a draught.
constexpr std::array kWandersNs2PerS3{1.0, 10.0, 70.0, 250.0, 1500.0, 10'000.0, 100'000.0};
// The odds against a grade that is worse than usual go with this power of its wander.
constexpr double kRarityPower = 5;

// What would be under three standard deviations for a hobby receiver is not weighed at all.
constexpr double kLeastGainToWeigh = 8;

// Entries on each side of a jump. Echoes in one or two at either end of the log can mimic it.
constexpr std::size_t kFewestBefore = 3;
constexpr std::size_t kFewestAfter = 3;

// The prior for a jump has this spread, or that of the jump itself if it is larger.
constexpr double kUsualStepNs = 200;
constexpr double kUsualRateStepNsPerS = 100;

// The noise is taken as known as well as this many entries would tell it. That gives the likelihood
// the long tails of Student's t, which echoes need.
constexpr double kNoiseKnownBy = 15;

// While a beacon is not heard, its scale coasts too, at worst as a hobby receiver's clock does.
constexpr double kLongestUnbrokenS = 2.5;

// What the forward pass leaves of one entry for the backward pass.
struct Update {
  double after_s = 0;
  double innovation_ns = 0;
  double weight = 0;  // The inverse of its variance.
  double offset_gain = 0;
  double rate_gain = 0;
};
using Updates = boost::container::static_vector<Update, kMostEntries>;

double seconds_of(const ClockLog::Entry& entry) { return entry.after_us * 1e-6; }

// A covariance of offset and rate, or its inverse.
struct Symmetric {
  double offset = 0;
  double cross = 0;
  double rate = 0;

  [[nodiscard]] double along(double by_offset, double by_rate) const {
    return by_offset * (by_offset * offset + 2 * by_rate * cross) + square(by_rate) * rate;
  }
};

// How well one account of the entries fits them.
struct Story {
  double chi_square = 0;
  double log_spread = 0;  // The logarithm of the determinant of their covariance.

  [[nodiscard]] double log_likelihood(std::size_t count) const {
    const double freedom = kNoiseKnownBy + static_cast<double>(count);
    return -(log_spread + freedom * maths::log(kNoiseKnownBy + std::max(chi_square, 0.0))) / 2;
  }
};

// Runs a Kalman filter from the line through the first two entries.
Story follow(std::span<const ClockLog::Entry> entries, double noise_ns2, double wander,
             Updates& updates) {
  const double first_s = seconds_of(entries[1]);
  const double second_ns2 = noise_ns2 / entries[1].pairs;
  const double both_ns2 = noise_ns2 / entries[0].pairs + second_ns2;
  double offset_ns = 0;  // Less the last entry's.
  double ns_per_s = entries[1].gained_ns / first_s;
  Symmetric spread{second_ns2, second_ns2 / first_s,
                   both_ns2 / square(first_s) + wander * first_s / 3};
  double chi_square = 0;
  double product = 1;
  for (const ClockLog::Entry& entry : entries.subspan(2)) {
    const double s = seconds_of(entry);
    const double walk =
        s * (wander + (s > kLongestUnbrokenS ? ClockFilter::kFirstWanderNs2PerS3 : 0));
    spread = {spread.along(1, s) + walk * s * s / 3, spread.cross + s * (spread.rate + walk / 2),
              spread.rate + walk};
    const double innovation_ns = entry.gained_ns - offset_ns - s * ns_per_s;
    const double weight = 1 / (spread.offset + noise_ns2 / entry.pairs);
    const Update update{s, innovation_ns, weight, spread.offset * weight, spread.cross * weight};
    updates.push_back(update);
    offset_ns = (update.offset_gain - 1) * innovation_ns;
    ns_per_s += update.rate_gain * innovation_ns;
    spread = {spread.offset * (1 - update.offset_gain), spread.cross * (1 - update.offset_gain),
              spread.rate - update.rate_gain * spread.cross};
    chi_square += square(innovation_ns) * weight;
    product *= weight * noise_ns2;
  }
  return {chi_square, -maths::log(product)};
}

// The best of the jumps that it has been shown.
struct Jump {
  double gain = 0;  // What it takes off the chi-square.
  double spread = 0;

  // Both are for a jump of the usual size.
  void consider(double score, double known) {
    if (const double own = square(score) / known; own > gain) {
      *this = {own, std::max(known, own)};
    }
  }
  [[nodiscard]] Story added_to(const Story& story) const {
    return {story.chi_square - gain, story.log_spread + maths::log(1 + spread)};
  }
};

// The best jump in time and the best in rate, before any of `updates` but the last few.
std::pair<Jump, Jump> best_jumps(std::span<const Update> updates) {
  double offset_score = 0;
  double rate_score = 0;
  Symmetric known;
  Jump in_time;
  Jump in_rate;
  for (std::size_t after = 1; after <= updates.size(); ++after) {
    const Update& update = updates[updates.size() - after];
    const double kept = 1 - update.offset_gain;
    offset_score =
        kept * offset_score - update.rate_gain * rate_score + update.innovation_ns * update.weight;
    known = {known.along(kept, -update.rate_gain) + update.weight,
             kept * known.cross - update.rate_gain * known.rate, known.rate};
    if (after >= kFewestAfter) {
      in_time.consider(kUsualStepNs * offset_score, square(kUsualStepNs) * known.offset);
      for (const double since_s : {update.after_s / 4, update.after_s * 3 / 4}) {
        in_rate.consider(kUsualRateStepNsPerS * (since_s * offset_score + rate_score),
                         square(kUsualRateStepNsPerS) * known.along(since_s, 1));
      }
    }
    rate_score += update.after_s * offset_score;
    known = {known.offset, known.cross + update.after_s * known.offset,
             known.along(update.after_s, 1)};
  }
  return {in_time, in_rate};
}

}  // namespace

void ClockLog::add(const TimePair& pair) {
  const Duration after = pair.arrival - newest_.arrival;
  const Duration gained = pair.sent - newest_.sent - after;
  if (entries_.empty() || std::chrono::abs(after) > kLongestGap ||
      std::chrono::abs(gained) > kLargestGain) {
    *this = {};
    entries_.emplace_back();
    newest_ = pair;
    return;
  }
  if (after <= 0ns) {
    return;
  }
  if (after < kEntryReach && entries_.back().pairs < std::numeric_limits<std::uint8_t>::max()) {
    ++entries_.back().pairs;
  } else {
    if (entries_.size() == kMostEntries) {
      entries_.erase(entries_.begin());
      excused_ -= excused_ > 0 ? 1 : 0;
    }
    entries_.emplace_back();
  }
  // A microsecond is a tenth of a nanosecond even at 100 ppm.
  Entry& entry = entries_.back();
  const Duration moved = after / entry.pairs;
  const Duration moved_gain = round_ns(to_ns(gained) / entry.pairs);
  entry.after_us +=
      static_cast<std::int32_t>(std::chrono::round<std::chrono::microseconds>(moved).count());
  entry.gained_ns += static_cast<std::int32_t>(moved_gain.count());
  newest_ = {newest_.arrival + moved, newest_.sent + moved + moved_gain};
}

bool ClockLog::has_watched(StationTime time) const {
  constexpr std::size_t kEntries = 8;
  constexpr Duration kLongestSilence = 1s;
  return entries_.size() >= std::max<std::size_t>(excused_, kFewestBefore) + kEntries &&
         time - newest_.arrival < kLongestSilence &&
         std::ranges::all_of(std::span(entries_).last(kEntries), [](const Entry& entry) {
           return seconds_of(entry) < kLongestUnbrokenS;
         });
}

JumpEvidence ClockLog::jump_evidence(double noise_ns2, double usual_wander_ns2_per_s3) const {
  const std::size_t first = std::max<std::size_t>(excused_, kFewestBefore);
  if (entries_.size() < first + kFewestAfter) {
    return {};
  }
  const auto tell = [&](double wander) {
    Updates updates;
    const Story steady = follow(entries_, noise_ns2, wander, updates);
    return std::pair(steady,
                     best_jumps(std::span(updates.data(), updates.size()).subspan(first - 2)));
  };
  const auto [step, turn] = tell(ClockFilter::kFirstWanderNs2PerS3).second;
  if (std::max(step.gain, turn.gain) < kLeastGainToWeigh) {
    return {};
  }
  double without = std::numeric_limits<double>::lowest();
  JumpEvidence with{without, without};
  const double usual = std::max<double>(usual_wander_ns2_per_s3, ClockFilter::kFirstWanderNs2PerS3);
  for (const double wander : kWandersNs2PerS3) {
    const double rarity = wander > usual ? kRarityPower * maths::log(wander / usual) : 0;
    const auto [steady, jumps] = tell(wander);
    const auto& [in_time, in_rate] = jumps;
    const auto raise = [&](double& best, const Story& story) {
      best = std::max(best, story.log_likelihood(entries_.size() - 2) - rarity);
    };
    raise(without, steady);
    raise(with.in_time, in_time.added_to(steady));
    raise(with.in_rate, in_rate.added_to(steady));
  }
  return {with.in_time - without, with.in_rate - without};
}

}  // namespace wam::engine
