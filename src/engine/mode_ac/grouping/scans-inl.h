// What the scans of scans.cc and lining_up.cc share. It is compiled once for each of Highway's
// targets: see each_target.h.
#if defined(WAM_ENGINE_SCANS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef WAM_ENGINE_SCANS_INL_H
#undef WAM_ENGINE_SCANS_INL_H
#else
#define WAM_ENGINE_SCANS_INL_H
#endif

#include <hwy/highway.h>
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

template <class Places, class Mask>
HWY_INLINE std::uint32_t put(Places places, Mask passed, std::uint32_t* to) {
  hn::StoreU(hn::Compress(places, hn::RebindMask(kPlaces, passed)), kPlaces, to);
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
