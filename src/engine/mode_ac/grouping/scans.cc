// Highway compiles the middle of this file once for each kind of register.
#include "engine/mode_ac/grouping/scans.h"

#include <algorithm>
#include <array>
#include <bit>

#include "geo/geodesy.h"

#define HWY_TARGET_INCLUDE "engine/mode_ac/grouping/scans.cc"
#include "engine/each_target.h"

#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace wam::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kWidestScan> kFloats;
constexpr hn::RebindToSigned<decltype(kFloats)> kWholes;
constexpr hn::RebindToUnsigned<decltype(kFloats)> kPlaces;
using Floats = hn::Vec<decltype(kFloats)>;

constexpr auto kLightM = static_cast<float>(kLightMetresPerNs);
constexpr auto kLongestFlightNs = static_cast<std::int32_t>(kLongestFlight.count());

HWY_INLINE std::uint32_t width() { return static_cast<std::uint32_t>(hn::Lanes(kFloats)); }
HWY_INLINE Floats all(float value) { return hn::Set(kFloats, value); }
HWY_INLINE Floats square(Floats values) { return hn::Mul(values, values); }

template <class Mask>
HWY_INLINE std::uint32_t bits_of(Mask passed) {
  std::uint64_t bits = 0;
  hn::StoreMaskBits(kFloats, passed, reinterpret_cast<std::uint8_t*>(&bits));
  return static_cast<std::uint32_t>(bits);
}

template <class Places, class Mask>
HWY_INLINE std::uint32_t put(Places places, Mask passed, std::uint32_t* to) {
  hn::StoreU(hn::Compress(places, hn::RebindMask(kPlaces, passed)), kPlaces, to);
  return static_cast<std::uint32_t>(hn::CountTrue(kPlaces, hn::RebindMask(kPlaces, passed)));
}

HWY_INLINE auto places_from(std::uint32_t place) {
  return hn::Add(hn::Iota(kPlaces, 0), hn::Set(kPlaces, place));
}

void earliest(WaitingColumns& all, Ages ages, WaitingColumns& early, SortKey* keys) {
  const std::array from{all.at_ns.data(), all.tag.data(), all.stamp.data()};
  const std::array to{early.at_ns.data(), early.tag.data(), early.stamp.data()};
  const std::size_t size = all.size;
  std::size_t taken = 0;
  std::size_t kept = 0;
  for (std::size_t row = 0; row < size; row += width()) {
    const auto since_ns =
        hn::Sub(hn::LoadU(kPlaces, from[0] + row), hn::Set(kPlaces, ages.oldest_ns));
    const auto is_held = hn::And(hn::FirstN(kPlaces, size - row),
                                 hn::Lt(since_ns, hn::Set(kPlaces, ages.latest_ns)));
    const auto is_early = hn::And(is_held, hn::Lt(since_ns, hn::Set(kPlaces, ages.early_ns)));
    const auto stays = hn::AndNot(is_early, is_held);
#pragma GCC unroll 3
    for (std::size_t column = 0; column < from.size(); ++column) {
      const auto values = hn::LoadU(kPlaces, from[column] + row);
      put(values, is_early, to[column] + taken);
      put(values, stays, from[column] + kept);
    }
    taken += hn::CountTrue(kPlaces, is_early);
    kept += hn::CountTrue(kPlaces, stays);
  }
  all.size = kept;
  early.size = taken;

  constexpr hn::CappedTag<SortKey, 8> kKeys;
  constexpr hn::Rebind<std::uint32_t, decltype(kKeys)> kHalves;
  auto rows = hn::Iota(kKeys, 0);
  for (std::size_t row = 0; row < taken; row += hn::Lanes(kKeys)) {
    const auto since_ns =
        hn::Sub(hn::LoadU(kHalves, to[0] + row), hn::Set(kHalves, ages.oldest_ns));
    const auto code = hn::ShiftRight<Waiting::kCodeAt>(hn::LoadU(kHalves, to[1] + row));
    hn::StoreU(hn::Or(hn::Or(hn::ShiftLeft<32 + kRowBits>(hn::PromoteTo(kKeys, code)),
                             hn::ShiftLeft<kRowBits>(hn::PromoteTo(kKeys, since_ns))),
                      rows),
               kKeys, keys + row);
    rows = hn::Add(rows, hn::Set(kKeys, hn::Lanes(kKeys)));
  }
}

// The rows as they are seen from one place and time.
class View {
 public:
  HWY_INLINE View(const Columns& columns, const Sending& from)
      : at_ns_(columns.at_ns.data()),
        x_m_(columns.x_m.data()),
        y_m_(columns.y_m.data()),
        z_m_(columns.z_m.data()),
        from_(from) {}
  HWY_INLINE View(const Columns& columns, std::uint32_t seed)
      : View(columns,
             {columns.at_ns[seed], columns.x_m[seed], columns.y_m[seed], columns.z_m[seed]}) {}

  [[nodiscard]] HWY_INLINE auto later_ns(std::uint32_t place) const {
    return hn::BitCast(kWholes,
                       hn::Sub(hn::LoadU(kPlaces, at_ns_ + place), hn::Set(kPlaces, from_.at_ns)));
  }
  [[nodiscard]] HWY_INLINE Floats later_m(std::uint32_t place) const {
    return hn::Mul(hn::ConvertTo(kFloats, later_ns(place)), all(kLightM));
  }
  [[nodiscard]] HWY_INLINE Floats range_m2(std::uint32_t place) const {
    const Floats x_m = hn::Sub(hn::LoadU(kFloats, x_m_ + place), all(from_.x_m));
    const Floats y_m = hn::Sub(hn::LoadU(kFloats, y_m_ + place), all(from_.y_m));
    const Floats z_m = hn::Sub(hn::LoadU(kFloats, z_m_ + place), all(from_.z_m));
    return hn::Add(hn::Add(square(x_m), square(y_m)), square(z_m));
  }

  // `test` is given the light's way since that time, and the square of the range.
  template <class Test>
  HWY_INLINE Scanned list(std::uint32_t first, const Test& test, std::uint32_t* found) const {
    Scanned scanned{0, first};
    for (std::uint32_t place = first; scanned.end == place; place += width()) {
      const auto in_time =
          hn::RebindMask(kFloats, hn::Lt(later_ns(place), hn::Set(kWholes, kLongestFlightNs)));
      scanned.found +=
          put(places_from(place), hn::And(in_time, test(later_m(place), range_m2(place))),
              found + scanned.found);
      scanned.end += static_cast<std::uint32_t>(hn::CountTrue(kFloats, in_time));
    }
    return scanned;
  }

 private:
  const std::uint32_t* at_ns_;
  const float* x_m_;
  const float* y_m_;
  const float* z_m_;
  Sending from_;
};

struct Fits {
  float slowness2;
  float tolerance_m;

  HWY_INLINE auto operator()(Floats later_m, Floats range_m2) const {
    const Floats least_m = hn::Max(hn::Sub(later_m, all(tolerance_m)), all(0));
    const Floats most_m = hn::Max(hn::Add(later_m, all(tolerance_m)), all(0));
    const Floats path_m2 = hn::Mul(range_m2, all(slowness2));
    return hn::And(hn::Ge(path_m2, square(least_m)), hn::Lt(path_m2, square(most_m)));
  }
};

Scanned fitting(const Columns& columns, std::uint32_t first, const Sending& sending,
                std::uint32_t* found) {
  return View(columns, sending)
      .list(first, Fits{sending.slowness * sending.slowness, sending.tolerance_m}, found);
}

struct IsCompany {
  // For noise and multipath, when the aircraft is in line with two stations.
  static constexpr float kSlackM = 150;
  static constexpr float kPerSlowness = 0.9997F;
  static constexpr auto kFarthestM2 = static_cast<float>(kFarthestHearingM * kFarthestHearingM);

  HWY_INLINE auto operator()(Floats later_m, Floats baseline_m2) const {
    const Floats least_m =
        hn::Max(hn::Sub(hn::Mul(hn::Abs(later_m), all(kPerSlowness)), all(kSlackM)), all(0));
    return hn::And(hn::Le(square(least_m), baseline_m2), hn::Lt(baseline_m2, all(kFarthestM2)));
  }
};

Scanned company(const Columns& columns, std::uint32_t first, std::uint32_t seed,
                std::uint32_t* found) {
  return View(columns, seed).list(first, IsCompany(), found);
}

Opening opening(const Columns& columns, std::uint32_t first, std::uint32_t end,
                std::uint32_t others) {
  // A reply's first arrivals are sought among so many receptions, and at stations so near the
  // first. Among more, or farther away, some would be another aircraft's.
  constexpr std::uint32_t kSoughtAmong = 64;
  constexpr float kFarthestM = 200'000;
  static_assert(kSoughtAmong + hn::MaxLanes(kFloats) <= kScanOverrun);

  for (std::uint32_t place = first; place < end; place += width()) {
    const auto span_ns =
        hn::BitCast(kWholes, hn::Sub(hn::LoadU(kPlaces, &columns.at_ns[place + others]),
                                     hn::LoadU(kPlaces, &columns.at_ns[place])));
    const auto is_close =
        hn::Lt(span_ns, hn::Set(kWholes, static_cast<std::int32_t>(kFarthestM / kLightM)));
    const auto is_free =
        hn::Lt(hn::LoadU(kFloats, &columns.x_m[place]), all(Columns::kOutInSpaceM));
    for (std::uint32_t seeds = bits_of(hn::And(hn::And(is_free, hn::FirstN(kFloats, end - place)),
                                               hn::RebindMask(kFloats, is_close)));
         seeds != 0; seeds &= seeds - 1) {
      Opening found{place + static_cast<std::uint32_t>(std::countr_zero(seeds))};
      const View view(columns, found.seed);
      for (std::uint32_t next = 0; next < kSoughtAmong; next += width()) {
        if (next == kSoughtAmong / 2 && hwy::PopCount(found.others) >= 2 * others) {
          break;
        }
        const Floats baseline_m2 = view.range_m2(found.seed + 1 + next);
        const auto can_be =
            hn::And(hn::Lt(square(view.later_m(found.seed + 1 + next)), baseline_m2),
                    hn::Lt(baseline_m2, all(kFarthestM * kFarthestM)));
        found.others |= std::uint64_t{bits_of(can_be)} << next;
      }
      if (hwy::PopCount(found.others) >= others) {
        return found;
      }
    }
  }
  return {end};
}

// The spare bits keep each axis from borrowing from the next.
std::size_t near(const Cell* cells, std::uint32_t count, Cell cell, std::uint32_t* found) {
  constexpr Cell kOnes = 1 | 1 << kCellBits | 1 << 2 * kCellBits;
  constexpr Cell kSpare = kOnes << (kCellBits - 1);
  const Cell lowest = ((cell | kSpare) - kNearSteps * kOnes) & ~kSpare;
  const auto too_far = hn::Set(kPlaces, kSpare - std::bit_ceil(2 * kNearSteps + 1) * kOnes);
  std::size_t size = 0;
  for (std::uint32_t row = 0; row < count; row += width()) {
    const auto above = hn::Add(hn::LoadU(kPlaces, cells + row), hn::Set(kPlaces, kSpare - lowest));
    const auto is_near = hn::Eq(hn::And(above, too_far), hn::Zero(kPlaces));
    size += put(places_from(row), hn::And(is_near, hn::FirstN(kPlaces, count - row)), found + size);
  }
  return size;
}

std::size_t greatest(const std::int32_t* keys, std::uint32_t size, std::int32_t count,
                     std::uint32_t* places) {
  std::size_t kept = 0;
  for (std::uint32_t row = 0; row < size; row += width()) {
    const auto own = hn::LoadU(kWholes, keys + row);
    auto room = hn::Set(kWholes, count);
    for (const std::int32_t other : std::span(keys, size)) {
      room = hn::Add(room, hn::VecFromMask(kWholes, hn::Lt(own, hn::Set(kWholes, other))));
    }
    kept += put(hn::LoadU(kPlaces, places + row),
                hn::And(hn::Gt(room, hn::Zero(kWholes)), hn::FirstN(kWholes, size - row)),
                places + kept);
  }
  return kept;
}

}  // namespace wam::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace wam::engine {

HWY_EXPORT(earliest);
HWY_EXPORT(fitting);
HWY_EXPORT(company);
HWY_EXPORT(opening);
HWY_EXPORT(near);
HWY_EXPORT(greatest);

void take_earliest(WaitingColumns& all, Ages ages, WaitingColumns& early, SortKey* keys) {
  WAM_WIDEST(earliest)(all, ages, early, keys);
}

void Columns::make_room(std::size_t rows) {
  if (const std::size_t room = rows + kScanOverrun; at_ns.size() < room) {
    const auto grow = [room](auto&... lists) { (lists.resize(room), ...); };
    grow(at_ns, x_m, y_m, z_m);
  }
}

Scanned list_fitting(const Columns& columns, std::uint32_t first, const Sending& sending,
                     std::uint32_t* found) {
  return WAM_WIDEST(fitting)(columns, first, sending, found);
}

Scanned list_company(const Columns& columns, std::uint32_t first, std::uint32_t seed,
                     std::uint32_t* found) {
  return WAM_WIDEST(company)(columns, first, seed, found);
}

Opening next_opening(const Columns& columns, std::uint32_t first, std::uint32_t end,
                     std::uint32_t others) {
  return WAM_WIDEST(opening)(columns, first, end, others);
}

Cell cell_of(float x_m, float y_m, float z_m) {
  const auto steps = [](float along_m) -> Cell {
    constexpr float kFarthestM = 1 << 24;
    const float from_end_m = std::abs(along_m) < kFarthestM ? along_m + kFarthestM : 0;
    return static_cast<Cell>(from_end_m * (kNearSteps / kNearCellM)) % (1 << (kCellBits - 1));
  };
  return steps(x_m) | steps(y_m) << kCellBits | steps(z_m) << 2 * kCellBits;
}

std::size_t list_near(std::span<const Cell> cells, Cell cell, std::uint32_t* found) {
  return WAM_WIDEST(near)(cells.data(), static_cast<std::uint32_t>(cells.size()), cell, found);
}

std::size_t keep_greatest(std::span<const std::int32_t> keys, std::size_t count,
                          std::uint32_t* places) {
  return WAM_WIDEST(greatest)(keys.data(), static_cast<std::uint32_t>(keys.size()),
                              static_cast<std::int32_t>(count), places);
}

}  // namespace wam::engine
#endif
