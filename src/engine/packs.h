// Four doubles or eight floats that are worked on side by side, written as one number is. Each goes
// through the same roundings on every processor. Under run_widest<kPackBytes>() a pack fills one
// register of AVX2, and elsewhere two smaller ones. The two would disagree on how a pack is
// returned, so a function that returns one must be defined where that can inline it.
#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>
#include <type_traits>

#include "engine/wide.h"

namespace wam::engine {

constexpr int kPackBytes = 32;

template <class Number>
struct Pack {
  using Vector [[gnu::vector_size(kPackBytes)]] = Number;
  using Unaligned [[gnu::vector_size(kPackBytes), gnu::aligned(1), gnu::may_alias]] = Number;
  using Integer = std::conditional_t<sizeof(Number) == 8, std::int64_t, std::int32_t>;
  using Bits [[gnu::vector_size(kPackBytes)]] = std::make_unsigned_t<Integer>;
  static constexpr int kSize = kPackBytes / sizeof(Number);

  Vector all;

  Pack() = default;
  Pack(Number each) : all(each - Vector{}) {}
  explicit Pack(const Vector& values) : all(values) {}

  // Of `value_at(0)`, `value_at(1)` and so on.
  static Pack of(const auto& value_at) {
    const auto at = [&](int lane) { return static_cast<Number>(value_at(lane)); };
    if constexpr (kSize == 4) {
      const Vector values{at(0), at(1), at(2), at(3)};
      return Pack(values);
    } else {
      const Vector values{at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)};
      return Pack(values);
    }
  }
  static Pack at(const Number* from) {
    const Vector values = *reinterpret_cast<const Unaligned*>(from);
    return Pack(values);
  }
  void store(Number* to) const { *reinterpret_cast<Unaligned*>(to) = all; }
  Number operator[](int i) const { return all[i]; }

  friend Pack operator+(const Pack& a, const Pack& b) { return Pack(a.all + b.all); }
  friend Pack operator-(const Pack& a, const Pack& b) { return Pack(a.all - b.all); }
  friend Pack operator*(const Pack& a, const Pack& b) { return Pack(a.all * b.all); }
  friend Pack operator/(const Pack& a, const Pack& b) { return Pack(a.all / b.all); }
  Pack& operator+=(const Pack& other) { return *this = *this + other; }
  Pack& operator-=(const Pack& other) { return *this = *this - other; }

  // `then` where `a` is less than `b`, and `otherwise` elsewhere.
  friend Pack if_less(const Pack& a, const Pack& b, const Pack& then, const Pack& otherwise) {
    return Pack(a.all < b.all ? then.all : otherwise.all);
  }
  friend bool any_less(const Pack& a, const Pack& b) {
    using Words [[gnu::vector_size(kPackBytes)]] = std::uint64_t;
    const auto is_less = reinterpret_cast<Words>(a.all < b.all);
    const auto half = __builtin_shufflevector(is_less, is_less, 0, 1) |
                      __builtin_shufflevector(is_less, is_less, 2, 3);
    return (half[0] | half[1]) != 0;
  }
  friend Pack min(const Pack& a, const Pack& b) { return if_less(b, a, b, a); }
  friend Pack max(const Pack& a, const Pack& b) { return if_less(a, b, b, a); }
  friend Pack square(const Pack& a) { return a * a; }
  friend Pack sqrt(const Pack& a) {
    return of([&](int i) { return std::sqrt(a.all[i]); });
  }

  // In a fixed order.
  [[nodiscard]] Number sum() const {
    Number total = 0;
    unrolled<kSize>([&](int i) { total += all[i]; });
    return total;
  }
};

using Doubles = Pack<double>;
using Floats = Pack<float>;

// Within 1e-6, for positive normal numbers: the series for 2 artanh((m - 1) / (m + 1)), of a
// mantissa m within a factor of root 2 of one.
inline Doubles quick_log(const Doubles& x) {
  using Bits = Doubles::Bits;
  constexpr std::uint64_t kOne = 1023ULL << 52;
  const Bits bits = reinterpret_cast<Bits>((x * std::numbers::sqrt2).all);
  const Doubles exponent =
      Doubles(reinterpret_cast<Doubles::Vector>(bits >> 52 | (kOne + (52ULL << 52)))) -
      (0x1p52 + 1023);
  const Doubles scaled(reinterpret_cast<Doubles::Vector>((bits << 12 >> 12) | kOne));
  const Doubles t = (scaled - std::numbers::sqrt2) / (scaled + std::numbers::sqrt2);
  const Doubles t2 = t * t;
  return exponent * std::numbers::ln2 + t * (2 + t2 * (2.0 / 3 + t2 * (2.0 / 5 + t2 * (2.0 / 7))));
}

// Within one part in 10,000, from -60 to 60. Beyond those it is as there.
inline Floats quick_exp(const Floats& x) {
  constexpr float kMost = 60;
  constexpr float kRounder = 0x1.8p23F + 127;  // Leaves the biased exponent in the lowest bits.
  const Floats within = min(kMost, max(-kMost, x));
  const Floats rounded = within * std::numbers::log2e_v<float> + kRounder;
  const Floats t = within - (rounded - kRounder) * std::numbers::ln2_v<float>;
  const Floats power(
      reinterpret_cast<Floats::Vector>(reinterpret_cast<Floats::Bits>(rounded.all) << 23));
  return power * (1 + t * (1 + t * (1.0F / 2 + t * (1.0F / 6 + t * (1.0F / 24)))));
}

}  // namespace wam::engine
