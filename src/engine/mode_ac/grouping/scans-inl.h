// What the scans of scans.cc and lining_up.cc share. It is compiled once for each of Highway's
// targets: see each_target.h.
#if defined(WAM_ENGINE_SCANS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef WAM_ENGINE_SCANS_INL_H
#undef WAM_ENGINE_SCANS_INL_H
#else
#define WAM_ENGINE_SCANS_INL_H
#endif

#include <hwy/highway.h>
#include <array>
#include <bit>
#include <cstdint>

#include "engine/mode_ac/grouping/scans.h"

HWY_BEFORE_NAMESPACE();
namespace wam::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kWidestScan> kFloats;
constexpr hn::RebindToSigned<decltype(kFloats)> kWholes;
constexpr hn::RebindToUnsigned<decltype(kFloats)> kPlaces;
using Floats = hn::Vec<decltype(kFloats)>;

constexpr auto kLongestFlightNs = static_cast<std::int32_t>(kLongestFlight.count());

HWY_INLINE std::uint32_t width() { return static_cast<std::uint32_t>(hn::Lanes(kFloats)); }
HWY_INLINE Floats all(float value) { return hn::Set(kFloats, value); }
HWY_INLINE Floats square(Floats values) { return hn::Mul(values, values); }

template <class Mask>
HWY_INLINE std::uint32_t bits_of(Mask passed) {
  std::uint64_t bits = 0;
  hn::StoreMaskBits(kFloats, hn::RebindMask(kFloats, passed),
                    reinterpret_cast<std::uint8_t*>(&bits));
  return static_cast<std::uint32_t>(bits);
}

// Writes those of `places` that passed, in order, and returns how many they are.
template <class Places, class Mask>
HWY_INLINE std::uint32_t put(Places places, Mask passed, std::uint32_t* to) {
#if HWY_TARGET <= HWY_AVX3 && HWY_ARCH_X86
  hn::StoreU(hn::Compress(places, hn::RebindMask(kPlaces, passed)), kPlaces, to);
#else
  // Here Highway 1.0's Compress() has a table like this, which GCC copies to the stack at each
  // call. That made the lanes twice as dear (journal/lanes-on-avx2.md).
  constexpr std::size_t kWidth = hn::MaxLanes(kPlaces);
  static constexpr auto kSetBits = [] {
    std::array<std::array<std::uint8_t, kWidth>, 1 << kWidth> lists{};
    for (std::size_t bits = 0; bits < lists.size(); ++bits) {
      for (std::size_t rest = bits, count = 0; rest != 0; rest &= rest - 1) {
        lists[bits][count++] = static_cast<std::uint8_t>(std::countr_zero(rest));
      }
    }
    return lists;
  }();
  const auto sides =
      hn::LoadU(hn::Rebind<std::uint8_t, decltype(kPlaces)>(), kSetBits[bits_of(passed)].data());
  hn::StoreU(
      hn::TableLookupLanes(places, hn::IndicesFromVec(kPlaces, hn::PromoteTo(kWholes, sides))),
      kPlaces, to);
#endif
  return static_cast<std::uint32_t>(hn::CountTrue(kPlaces, hn::RebindMask(kPlaces, passed)));
}

template <class Mask>
HWY_INLINE std::uint32_t count_of(Mask passed) {
  return static_cast<std::uint32_t>(hn::CountTrue(kFloats, passed));
}

HWY_INLINE auto places_from(std::uint32_t place) {
  return hn::Add(hn::Iota(kPlaces, 0), hn::Set(kPlaces, place));
}

}  // namespace wam::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
