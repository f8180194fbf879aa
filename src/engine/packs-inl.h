// As many doubles or floats as a register holds, worked on side by side and written as one number
// is. Each goes through the same roundings on every processor. Nothing here looks across a pack but
// any_less(), so results that do not hang on that do not hang on the width.
//
// It is compiled once for each of Highway's targets: see each_target.h.
#if defined(WAM_ENGINE_PACKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef WAM_ENGINE_PACKS_INL_H
#undef WAM_ENGINE_PACKS_INL_H
#else
#define WAM_ENGINE_PACKS_INL_H
#endif

#include <hwy/highway.h>
#include <array>
#include <cstddef>
#include <cstdint>
#include <numbers>
#include <utility>

HWY_BEFORE_NAMESPACE();
namespace wam::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

template <class Number>
struct Pack {
  using Tag = hn::CappedTag<Number, 64 / sizeof(Number)>;
  using FloatTag = hn::Rebind<float, Tag>;
  using BitsTag = hn::RebindToUnsigned<Tag>;
  static constexpr std::size_t kSize = hn::MaxLanes(Tag());

  hn::Vec<Tag> all;

  Pack() : Pack(Number{0}) {}
  Pack(Number each) : all(hn::Set(Tag(), each)) {}
  explicit Pack(hn::Vec<Tag> values) : all(values) {}

  static Pack at(const Number* from) { return Pack(hn::LoadU(Tag(), from)); }
  void store(Number* to) const { hn::StoreU(all, Tag(), to); }
  [[nodiscard]] Number first() const { return hn::GetLane(all); }

  [[nodiscard]] hn::Vec<BitsTag> bits() const { return hn::BitCast(BitsTag(), all); }
  static Pack of_bits(hn::Vec<BitsTag> bits) { return Pack(hn::BitCast(Tag(), bits)); }

  friend HWY_ATTR Pack operator+(const Pack& a, const Pack& b) { return Pack(a.all + b.all); }
  friend HWY_ATTR Pack operator-(const Pack& a, const Pack& b) { return Pack(a.all - b.all); }
  friend HWY_ATTR Pack operator*(const Pack& a, const Pack& b) { return Pack(a.all * b.all); }
  friend HWY_ATTR Pack operator/(const Pack& a, const Pack& b) { return Pack(a.all / b.all); }
  Pack& operator+=(const Pack& other) { return *this = *this + other; }
  Pack& operator-=(const Pack& other) { return *this = *this - other; }

  // `then` where `a` is less than `b`, and `otherwise` elsewhere.
  friend HWY_ATTR Pack if_less(const Pack& a, const Pack& b, const Pack& then,
                               const Pack& otherwise) {
    return Pack(hn::IfThenElse(hn::Lt(a.all, b.all), then.all, otherwise.all));
  }
  friend HWY_ATTR bool any_less(const Pack& a, const Pack& b) {
    return !hn::AllFalse(Tag(), hn::Lt(a.all, b.all));
  }
  // Processors disagree on what their own instructions for these make of a NaN.
  friend HWY_ATTR Pack min(const Pack& a, const Pack& b) { return if_less(b, a, b, a); }
  friend HWY_ATTR Pack max(const Pack& a, const Pack& b) { return if_less(a, b, b, a); }
  friend HWY_ATTR Pack square(const Pack& a) { return a * a; }
  friend HWY_ATTR Pack sqrt(const Pack& a) { return Pack(hn::Sqrt(a.all)); }
};

using Doubles = Pack<double>;
using Floats = Pack<float>;

inline Doubles widened(hn::Vec<Doubles::FloatTag> floats) {
  return Doubles(hn::PromoteTo(Doubles::Tag(), floats));
}
inline void store_narrowed(const Doubles& values, float* to) {
  hn::StoreU(hn::DemoteTo(Doubles::FloatTag(), values.all), Doubles::FloatTag(), to);
}

// Of `term(0)`, `term(1)` and so on, with no loop.
template <int Count>
auto sum_of(const auto& term) {
  if constexpr (Count == 1) {
    return term(0);
  } else {
    return sum_of<Count - 1>(term) + term(Count - 1);
  }
}

template <int... Each>
auto each_of(const auto& value_at, std::integer_sequence<int, Each...> /*all*/) {
  return std::array<decltype(value_at(0)), sizeof...(Each)>{value_at(Each)...};
}
template <int Count>
auto each_of(const auto& value_at) {
  return each_of(value_at, std::make_integer_sequence<int, Count>());
}

// Within 1e-6, for positive normal numbers: the series for 2 artanh((m - 1) / (m + 1)), of a
// mantissa m within a factor of root 2 of one.
inline Doubles quick_log(const Doubles& x) {
  const auto bits = (x * std::numbers::sqrt2).bits();
  const Doubles exponent =
      Doubles::of_bits(hn::ShiftRight<52>(bits) | Doubles(0x1p52).bits()) - (0x1p52 + 1023);
  const Doubles scaled =
      Doubles::of_bits(hn::ShiftRight<12>(hn::ShiftLeft<12>(bits)) | Doubles(1).bits());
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
  const Floats power = Floats::of_bits(hn::ShiftLeft<23>(rounded.bits()));
  return power * (1 + t * (1 + t * (1.0F / 2 + t * (1.0F / 6 + t * (1.0F / 24)))));
}

}  // namespace wam::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
