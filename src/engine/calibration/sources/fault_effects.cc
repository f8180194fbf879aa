#include "engine/calibration/sources/fault_effects.h"

#include <algorithm>
#include <array>
#include <utility>

#include "engine/solving/propagation.h"
#include "engine/wide.h"

namespace wam::engine {
namespace {

// So many parts of an update go through a block at once.
constexpr int kPartsAtOnce = 3;

// An update, in the order in which a block reads it.
struct Lesson {
  struct Term {
    int row = 0;
    int state = 0;
    float factor = 0;
  };

  int rows = 0;
  int states = 0;
  int passes = 0;
  boost::container::static_vector<Term, decltype(Equations::terms)::static_capacity> terms;
  std::vector<float> mixes;  // By pass, row and part.
  std::vector<float> gains;  // By pass, state and part.
  std::vector<float> measured;
  float kept = 0;
  float weight = 0;
};

// Of each of the first `rows`, the parts of one pass follow each other.
void interleave(const auto& by_part, int rows, int parts, std::vector<float>& all) {
  all.assign(
      static_cast<std::size_t>((parts + kPartsAtOnce - 1) / kPartsAtOnce) * rows * kPartsAtOnce, 0);
  for (int part = 0; part < parts; ++part) {
    float* const first = &all[part / kPartsAtOnce * rows * kPartsAtOnce + part % kPartsAtOnce];
    for (int row = 0; row < rows; ++row) {
      first[row * kPartsAtOnce] = static_cast<float>(by_part(row, part));
    }
  }
}

// For as many columns as one register holds. `responses` come with their direct shares.
template <class Lanes>
void teach(const Lesson& lesson, float* effects, float* responses) {
  std::array<Lanes, kMostRows> learned{};
  for (const auto& [row, state, factor] : lesson.terms) {
    learned[row].add_times(factor, effects + state * kSideBySide);
  }
  float* const evidence = effects + lesson.states * kSideBySide;
  Lanes information;
  Lanes pull;
  information.add_times(lesson.kept, evidence);
  pull.add_times(lesson.kept, evidence + kSideBySide);
  const float* mix = lesson.mixes.data();
  const float* gain = lesson.gains.data();
  for (int pass = 0; pass < lesson.passes; ++pass, responses += kPartsAtOnce * kSideBySide) {
    std::array<Lanes, kPartsAtOnce> parts;
    unrolled<kPartsAtOnce>([&](int i) { parts[i].load(responses + i * kSideBySide); });
    for (int row = 0; row < lesson.rows; ++row, mix += kPartsAtOnce) {
      unrolled<kPartsAtOnce>([&](int i) { parts[i].add_times(mix[i], learned[row]); });
    }
    unrolled<kPartsAtOnce>([&](int i) {
      parts[i].store(responses + i * kSideBySide);
      information.all += lesson.weight * parts[i].all * parts[i].all;
      pull.add_times(lesson.weight * lesson.measured[pass * kPartsAtOnce + i], parts[i]);
    });
    for (float* state = effects; state != evidence; state += kSideBySide, gain += kPartsAtOnce) {
      Lanes own;
      own.load(state);
      unrolled<kPartsAtOnce>([&](int i) { own.all -= gain[i] * parts[i].all; });
      own.store(state);
    }
  }
  information.store(evidence);
  pull.store(evidence + kSideBySide);
}

// Only differences count, and single precision would lose them beside what all clocks share.
template <class Lanes>
void advance_clocks(float seconds, std::size_t reference, int states, float* effects) {
  // An effect that dies away would become a subnormal number, which is slow.
  constexpr float kRoundsToZero = 0x1p-20F;
  Lanes common_offset;
  Lanes common_rate;
  common_offset.load(effects + JointFilter::offset_of(reference) * kSideBySide);
  common_rate.load(effects + JointFilter::rate_of(reference) * kSideBySide);
  for (int state = JointFilter::offset_of(0); state < states; state += 2) {
    Lanes offset;
    Lanes rate;
    offset.load(effects + state * kSideBySide);
    rate.load(effects + (state + 1) * kSideBySide);
    rate.all = rate.all - common_rate.all + kRoundsToZero - kRoundsToZero;
    offset.all =
        offset.all - common_offset.all + seconds * rate.all + kRoundsToZero - kRoundsToZero;
    offset.store(effects + state * kSideBySide);
    rate.store(effects + (state + 1) * kSideBySide);
  }
}

}  // namespace

FaultEffects::Column FaultEffects::add() {
  ++count_;
  all_.resize(blocks() * rows() * kSideBySide);
  return count_ - 1;
}

void FaultEffects::clear(Column column) {
  for (int row = 0; row < rows(); ++row) {
    all_[at(row, column)] = 0;
  }
}

void FaultEffects::keep(std::span<Column* const> kept) {
  std::vector<bool> is_taken(count_);
  for (const Column* const column : kept) {
    is_taken[*column] = true;
  }
  count_ = static_cast<Column>(kept.size());
  Column gap = 0;
  for (Column* const column : kept) {
    if (*column < count_) {
      continue;
    }
    while (is_taken[gap]) {
      ++gap;
    }
    for (int row = 0; row < rows(); ++row) {
      all_[at(row, gap)] = all_[at(row, *column)];
    }
    *column = gap++;
  }
  all_.resize(blocks() * rows() * kSideBySide);
  for (Column spare = count_; spare % kSideBySide != 0; ++spare) {
    clear(spare);
  }
  if (2 * all_.size() < all_.capacity()) {
    all_.shrink_to_fit();
  }
}

void FaultEffects::clear_row(int row) {
  for (Column first = 0; first < count_; first += kSideBySide) {
    std::fill_n(&all_[at(row, first)], kSideBySide, 0.0F);
  }
}

void FaultEffects::reset(std::size_t clock) {
  clear_row(JointFilter::offset_of(clock));
  clear_row(JointFilter::rate_of(clock));
}

void FaultEffects::drop_evidence() {
  clear_row(states_);
  clear_row(states_ + 1);
}

void FaultEffects::rearrange(std::span<const std::optional<std::size_t>> from) {
  const FaultEffects old = *this;
  states_ = JointFilter::offset_of(from.size());
  reference_ = 0;
  all_.assign(blocks() * rows() * kSideBySide, 0);
  for (Column first = 0; first < count_; first += kSideBySide) {
    const auto copy = [&](int old_row, int rows, int row) {
      std::copy_n(&old.all_[old.at(old_row, first)], rows * kSideBySide, &all_[at(row, first)]);
    };
    copy(0, JointFilter::kWeatherTerms, 0);
    copy(old.states_, 2, states_);
    for (std::size_t clock = 0; clock < from.size(); ++clock) {
      if (const std::optional<std::size_t> was = from[clock]) {
        copy(JointFilter::offset_of(*was), 2, JointFilter::offset_of(clock));
      }
    }
  }
}

void FaultEffects::catch_up() {
  const auto seconds = static_cast<float>(std::exchange(behind_s_, 0));
  if (seconds == 0) {
    return;
  }
  run_widest([&](auto bytes) {
    using Lanes = Wide<float, bytes>;
    for (Column first = 0; first < blocks() * kSideBySide; first += Lanes::kSize) {
      advance_clocks<Lanes>(seconds, reference_, states_, &all_[at(0, first)]);
    }
  });
}

const FaultEffects::Responses& FaultEffects::learn(const Equations& equations,
                                                   const FilterUpdate& update,
                                                   std::span<const Direct> directs,
                                                   const Rows<1>& measured, double kept,
                                                   double weight) {
  thread_local Lesson lesson;
  thread_local Responses responses;
  const auto parts = static_cast<int>(measured.size());
  lesson.rows = static_cast<int>(equations.residuals.size());
  lesson.states = states_;
  lesson.passes = (parts + kPartsAtOnce - 1) / kPartsAtOnce;
  lesson.terms.clear();
  for (const auto& [row, state, factor] : equations.terms) {
    lesson.terms.push_back({row, state, static_cast<float>(factor)});
  }
  interleave(update.mixes, lesson.rows, parts, lesson.mixes);
  interleave(update.gains, states_, parts, lesson.gains);
  interleave(measured.transpose(), 1, parts, lesson.measured);
  lesson.kept = static_cast<float>(kept);
  lesson.weight = static_cast<float>(weight);

  responses.parts_ = parts;
  responses.padded_parts_ = std::max(lesson.passes, 1) * kPartsAtOnce;
  responses.all_.assign(blocks() * responses.padded_parts_ * kSideBySide, 0);
  for (const auto& [column, row, slope] : directs) {
    for (int part = 0; part < parts; ++part) {
      responses.all_[responses.at(part, column)] +=
          static_cast<float>(slope * update.mixes(row, part));
    }
  }
  catch_up();
  run_widest([this, &lesson = lesson, &responses = responses](auto bytes) {
    using Lanes = Wide<float, bytes>;
    for (Column first = 0; first < blocks() * kSideBySide; first += Lanes::kSize) {
      teach<Lanes>(lesson, &all_[at(0, first)], &responses.all_[responses.at(0, first)]);
    }
  });
  return responses;
}

void FaultEffects::add_effects(Column column, float* to, std::size_t stride) const {
  const auto seconds = static_cast<float>(behind_s_);
  const float* from = &all_[at(0, column)];
  for (int term = 0; term < JointFilter::kWeatherTerms; ++term, from += kSideBySide, to += stride) {
    *to += *from;
  }
  for (int state = JointFilter::offset_of(0); state < states_;
       state += 2, from += 2 * kSideBySide, to += stride) {
    *to += static_cast<float>(kLightMetresPerNs) * (*from + seconds * from[kSideBySide]);
  }
}

}  // namespace wam::engine
