// Highway compiles the middle of this file once for each kind of register.
#include "engine/mode_ac/grouping/scans.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "geo/geodesy.h"

#define HWY_TARGET_INCLUDE "engine/mode_ac/grouping/scans.cc"
#include "engine/each_target.h"

#include "engine/mode_ac/grouping/scans-inl.h"

HWY_BEFORE_NAMESPACE();
namespace wam::engine::HWY_NAMESPACE {

constexpr auto kLightM = static_cast<float>(kLightMetresPerNs);

using Passed = hn::Mask<decltype(kFloats)>;

HWY_INLINE Passed are_free(const Columns& columns, std::uint32_t place, std::uint32_t end) {
  return hn::And(hn::Lt(hn::LoadU(kFloats, &columns.x_m[place]), all(Columns::kTakenM)),
                 hn::FirstN(kFloats, end - place));
}

std::size_t free_places(const Columns& columns, Stretch places, std::uint32_t* found) {
  std::size_t count = 0;
  for (std::uint32_t place = places.first; place < places.end; place += width()) {
    count += put(places_from(place), are_free(columns, place, places.end), found + count);
  }
  return count;
}

// The rows as they are seen from one place and time.
class View {
 public:
  HWY_INLINE View(const Columns& columns, Sending from)
      : at_ns_(columns.at_ns.data()),
        x_m_(columns.x_m.data()),
        y_m_(columns.y_m.data()),
        z_m_(columns.z_m.data()),
        from_(std::move(from)) {}
  HWY_INLINE View(const Columns& columns, std::uint32_t seed)
      : View(columns,
             {columns.at_ns[seed], {columns.x_m[seed], columns.y_m[seed], columns.z_m[seed]}}) {}

  [[nodiscard]] HWY_INLINE auto later_ns(std::uint32_t place) const {
    return hn::BitCast(kWholes,
                       hn::Sub(hn::LoadU(kPlaces, at_ns_ + place), hn::Set(kPlaces, from_.at_ns)));
  }
  [[nodiscard]] HWY_INLINE Floats later_m(std::uint32_t place) const {
    return hn::Mul(hn::ConvertTo(kFloats, later_ns(place)), all(kLightM));
  }
  [[nodiscard]] HWY_INLINE Floats range_m2(std::uint32_t place) const {
    const Floats x_m = hn::Sub(hn::LoadU(kFloats, x_m_ + place), all(from_.place_m.x()));
    const Floats y_m = hn::Sub(hn::LoadU(kFloats, y_m_ + place), all(from_.place_m.y()));
    const Floats z_m = hn::Sub(hn::LoadU(kFloats, z_m_ + place), all(from_.place_m.z()));
    return hn::Add(hn::Add(square(x_m), square(y_m)), square(z_m));
  }

  [[nodiscard]] HWY_INLINE Floats miss_m(std::uint32_t place) const {
    return hn::Abs(
        hn::Sub(later_m(place), hn::Mul(hn::Sqrt(range_m2(place)), all(from_.slowness))));
  }

  // Gives `visit` each register's first place, and which of its rows came in time.
  // Returns the first place that did not.
  template <class Visit>
  HWY_INLINE std::uint32_t each(Stretch places, Visit&& visit,
                                std::int32_t within_ns = kLongestFlightNs) const {
    for (std::uint32_t place = places.first;; place += width()) {
      const auto in_time =
          hn::And(hn::RebindMask(kFloats, hn::Lt(later_ns(place), hn::Set(kWholes, within_ns))),
                  hn::FirstN(kFloats, places.end - place));
      visit(place, in_time);
      if (const std::uint32_t count = count_of(in_time); count < width()) {
        return place + count;
      }
    }
  }

 private:
  const std::uint32_t* at_ns_;
  const float* x_m_;
  const float* y_m_;
  const float* z_m_;
  Sending from_;
};

Scanned fitting(const Columns& columns, Stretch places, const Sending& sending,
                std::uint32_t* found) {
  const View view(columns, sending);
  const Floats tolerance_m = all(sending.tolerance_m);
  std::uint32_t count = 0;
  const std::uint32_t end = view.each(places, [&](std::uint32_t place, Passed in_time) HWY_ATTR {
    count += put(places_from(place), hn::And(in_time, hn::Lt(view.miss_m(place), tolerance_m)),
                 found + count);
  });
  return {count, end};
}

std::uint32_t take(Columns& columns, Stretch places, const Sending& sending) {
  const View view(columns, sending);
  const Floats tolerance_m = all(sending.tolerance_m);
  float* const x_m = columns.x_m.data();
  std::uint32_t count = 0;
  view.each(places, [&](std::uint32_t place, Passed in_time) HWY_ATTR {
    const auto fits = hn::And(in_time, hn::Lt(view.miss_m(place), tolerance_m));
    hn::StoreU(hn::IfThenElse(fits, all(Columns::kTakenM), hn::LoadU(kFloats, x_m + place)),
               kFloats, x_m + place);
    count += count_of(fits);
  });
  return count;
}

Turnout tally(const Columns& columns, Stretch places, const Sending& sending,
              std::int32_t within_ns) {
  const View view(columns, sending);
  const Floats tolerance_m = all(sending.tolerance_m);
  Turnout counts;
  const std::uint32_t end = view.each(
      places,
      [&](std::uint32_t place, Passed in_time) HWY_ATTR {
        const Floats miss_m = hn::IfThenElse(in_time, view.miss_m(place), all(Columns::kTakenM));
        counts.exact += count_of(hn::Lt(miss_m, all(Turnout::kExactM)));
        counts.fitting += count_of(hn::Lt(miss_m, tolerance_m));
        counts.near += count_of(hn::Lt(miss_m, all(Turnout::kNearM)));
      },
      within_ns);
  counts.scanned = end - places.first;
  return counts;
}

std::uint32_t close_ones(const Columns& columns, Stretch places,
                         std::span<const std::uint32_t> group, std::int32_t within_ns) {
  const std::uint32_t end_ns = columns.at_ns[group.back()] + within_ns;
  std::uint32_t count = 0;
  for (std::uint32_t place = places.first;
       place < places.end && columns.ns_after(end_ns, place) < 0; place += width()) {
    const auto at_ns = hn::LoadU(kPlaces, &columns.at_ns[place]);
    const auto stations = hn::LoadU(kPlaces, &columns.station[place]);
    const auto is_free = hn::RebindMask(kPlaces, are_free(columns, place, places.end));
    for (const std::uint32_t member : group) {
      const auto since_ns = hn::Sub(at_ns, hn::Set(kPlaces, columns.at_ns[member] - within_ns));
      const auto is_close = hn::And(hn::Lt(since_ns, hn::Set(kPlaces, 2 * within_ns)),
                                    hn::Eq(stations, hn::Set(kPlaces, columns.station[member])));
      count += count_of(hn::RebindMask(kFloats, hn::And(is_free, is_close)));
    }
  }
  return count;
}

Scanned company(const Columns& columns, Stretch places, std::uint32_t seed, float farthest_m,
                std::uint32_t* found) {
  // For noise and multipath, when the aircraft is in line with two stations.
  constexpr float kSlackM = 150;
  constexpr float kPerSlowness = 0.9997F;

  const View view(columns, seed);
  std::uint32_t count = 0;
  const std::uint32_t end = view.each(
      places,
      [&](std::uint32_t place, Passed in_time) HWY_ATTR {
        const Floats baseline_m2 = view.range_m2(place);
        const Floats least_m =
            hn::Max(hn::Sub(hn::Mul(hn::Abs(view.later_m(place)), all(kPerSlowness)), all(kSlackM)),
                    all(0));
        const auto can_be = hn::And(hn::Le(square(least_m), baseline_m2),
                                    hn::Lt(baseline_m2, all(farthest_m * farthest_m)));
        count += put(places_from(place), hn::And(in_time, can_be), found + count);
      },
      static_cast<std::int32_t>((farthest_m + 2 * kSlackM) / kLightM));
  return {count, end};
}

constexpr hn::CappedTag<std::int16_t, EarBlock::kRows> kStations;
constexpr std::uint32_t kFollowers = 3;

// Which of a register's rows, from `row` on, have that ear at `station`.
HWY_INLINE auto are_at(const EarBlock& block, std::size_t ear, std::size_t row,
                       std::uint32_t station) {
  return hn::Eq(hn::Load(kStations, reinterpret_cast<const std::int16_t*>(&block.by_ear[ear][row])),
                hn::Set(kStations, static_cast<std::int16_t>(station)));
}

// Lists the rows that have an ear at `station`.
HWY_INLINE std::uint32_t rows_at(std::span<const EarBlock> ears, std::uint32_t station,
                                 std::uint32_t* found) {
  constexpr std::size_t kBlocksInAWord = 64 / EarBlock::kRows;

  std::uint32_t count = 0;
  for (std::size_t first = 0; first < ears.size(); first += kBlocksInAWord) {
    std::uint64_t bits = 0;
    for (std::size_t block = 0; block < std::min(kBlocksInAWord, ears.size() - first); ++block) {
      for (std::size_t row = 0; row < EarBlock::kRows; row += hn::Lanes(kStations)) {
        auto any = hn::FirstN(kStations, 0);
#pragma GCC unroll 4
        for (std::size_t ear = 0; ear < kNoEars.size(); ++ear) {
          any = hn::Or(any, are_at(ears[first + block], ear, row, station));
        }
        std::uint64_t some = 0;
        hn::StoreMaskBits(kStations, any, reinterpret_cast<std::uint8_t*>(&some));
        bits |= some << (block * EarBlock::kRows + row);
      }
    }
    // Most words have one bit or none, and a branch between those would be mispredicted.
    do {
      found[count] = static_cast<std::uint32_t>(first * EarBlock::kRows + std::countr_zero(bits));
      count += static_cast<std::uint32_t>(bits != 0);
      bits &= bits - 1;
    } while (bits != 0);
  }
  return count;
}

// In a long run most receptions that are left are strays, with few near them in space and time.
HWY_INLINE bool is_stray(const Columns& columns, std::uint32_t seed, std::uint32_t end) {
  constexpr std::uint32_t kSoughtAmong = 32;
  constexpr float kNearM = 250'000;
  constexpr auto kSoonNs = static_cast<std::int32_t>(kNearM / kLightM / 4);

  if (seed + kSoughtAmong >= end) {
    return false;
  }
  const View view(columns, seed);
  std::uint32_t count = 0;
  for (std::uint32_t place = seed + 1; place <= seed + kSoughtAmong; place += width()) {
    const Floats baseline_m2 = view.range_m2(place);
    count += count_of(hn::And(hn::Lt(square(view.later_m(place)), baseline_m2),
                              hn::Lt(baseline_m2, all(kNearM * kNearM))));
  }
  const bool is_in_throng = columns.ns_after(columns.at_ns[seed], seed + kSoughtAmong) < kSoonNs;
  return count + (is_in_throng ? 2 : 0) < kFollowers;
}

Scanned at_an_ear(const Columns& columns, Stretch places, std::span<const EarBlock> ears,
                  std::uint32_t* found) {
  const std::uint32_t end = std::max(places.end, kFollowers) - kFollowers;
  for (std::uint32_t place = places.first; place < end; place += width()) {
    for (std::uint32_t seeds = bits_of(are_free(columns, place, end)); seeds != 0;
         seeds &= seeds - 1) {
      const std::uint32_t seed = place + std::countr_zero(seeds);
      if (is_stray(columns, seed, places.end)) {
        continue;
      }
      if (const std::uint32_t count = rows_at(ears, columns.station[seed], found); count > 0) {
        return {count, seed};
      }
    }
  }
  return {0, places.end};
}

std::size_t with_ears(const Columns& columns, std::span<const std::uint32_t> group,
                      std::span<const EarBlock> ears, int fewest) {
  std::size_t count = 0;
  for (const EarBlock& block : ears) {
    for (std::size_t row = 0; row < EarBlock::kRows; row += hn::Lanes(kStations)) {
      const auto none = hn::FirstN(kStations, 0);
      std::array are_heard{none, none, none, none};
      static_assert(are_heard.size() == kNoEars.size());
      for (const std::uint32_t place : group) {
#pragma GCC unroll 4
        for (std::size_t ear = 0; ear < are_heard.size(); ++ear) {
          are_heard[ear] = hn::Or(are_heard[ear], are_at(block, ear, row, columns.station[place]));
        }
      }
      auto lacking = hn::Set(kStations, static_cast<std::int16_t>(fewest));
#pragma GCC unroll 4
      for (const auto& some : are_heard) {
        lacking = hn::Add(lacking, hn::VecFromMask(kStations, some));
      }
      count += hn::CountTrue(kStations, hn::Lt(lacking, hn::Set(kStations, 1)));
    }
  }
  return count;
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

// How many of `keys` are greater than each of a register's.
HWY_INLINE auto count_greater(std::span<const std::int32_t> keys, std::uint32_t row) {
  const auto own = hn::LoadU(kWholes, keys.data() + row);
  auto count = hn::Zero(kWholes);
  for (const std::int32_t other : keys) {
    count = hn::Sub(count, hn::VecFromMask(kWholes, hn::Lt(own, hn::Set(kWholes, other))));
  }
  return count;
}

void ranks(std::span<const std::int32_t> keys, std::int32_t* greater) {
  for (std::uint32_t row = 0; row < keys.size(); row += width()) {
    hn::StoreU(count_greater(keys, row), kWholes, greater + row);
  }
}

std::size_t greatest(std::span<const std::int32_t> keys, std::int32_t count,
                     std::uint32_t* places) {
  std::size_t kept = 0;
  for (std::uint32_t row = 0; row < keys.size(); row += width()) {
    kept += put(hn::LoadU(kPlaces, places + row),
                hn::And(hn::Lt(count_greater(keys, row), hn::Set(kWholes, count)),
                        hn::FirstN(kWholes, keys.size() - row)),
                places + kept);
  }
  return kept;
}

}  // namespace wam::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace wam::engine {

HWY_EXPORT(fitting);
HWY_EXPORT(company);
HWY_EXPORT(free_places);
HWY_EXPORT(take);
HWY_EXPORT(tally);
HWY_EXPORT(close_ones);
HWY_EXPORT(at_an_ear);
HWY_EXPORT(with_ears);
HWY_EXPORT(near);
HWY_EXPORT(ranks);
HWY_EXPORT(greatest);

void Columns::resize(std::size_t rows) {
  const auto grow = [rows](auto&... lists) { (lists.resize(rows + 2 * kWidestScan), ...); };
  grow(at_ns, x_m, y_m, z_m, station);
}

std::size_t list_free(const Columns& columns, Stretch places, std::uint32_t* found) {
  return WAM_WIDEST(free_places)(columns, places, found);
}

std::uint32_t take_fitting(Columns& columns, Stretch places, const Sending& sending) {
  return WAM_WIDEST(take)(columns, places, sending);
}

Turnout tally_of(const Columns& columns, Stretch places, const Sending& sending,
                 std::int32_t within_ns) {
  return WAM_WIDEST(tally)(columns, places, sending, within_ns);
}

std::uint32_t count_close(const Columns& columns, Stretch places,
                          std::span<const std::uint32_t> group, std::int32_t within_ns) {
  return WAM_WIDEST(close_ones)(columns, places, group, within_ns);
}

Scanned list_fitting(const Columns& columns, Stretch places, const Sending& sending,
                     std::uint32_t* found) {
  return WAM_WIDEST(fitting)(columns, places, sending, found);
}

Scanned list_company(const Columns& columns, Stretch places, std::uint32_t seed, float farthest_m,
                     std::uint32_t* found) {
  return WAM_WIDEST(company)(columns, places, seed, farthest_m, found);
}

Ears ears_of(std::span<const EarBlock> blocks, std::size_t row) {
  Ears ears;
  std::ranges::transform(blocks[row / EarBlock::kRows].by_ear, ears.begin(),
                         [row](const auto& stations) { return stations[row % EarBlock::kRows]; });
  return ears;
}

void set_ears(std::span<EarBlock> blocks, std::size_t row, const Ears& ears) {
  for (std::size_t ear = 0; ear < ears.size(); ++ear) {
    blocks[row / EarBlock::kRows].by_ear[ear][row % EarBlock::kRows] = ears[ear];
  }
}

Scanned next_at_an_ear(const Columns& columns, Stretch places, std::span<const EarBlock> ears,
                       std::uint32_t* found) {
  return WAM_WIDEST(at_an_ear)(columns, places, ears, found);
}

std::size_t count_with_ears(const Columns& columns, std::span<const std::uint32_t> group,
                            std::span<const EarBlock> ears, int fewest) {
  return WAM_WIDEST(with_ears)(columns, group, ears, fewest);
}

Cell cell_of(const Eigen::Vector3f& place_m) {
  const auto steps = [](float along_m) -> Cell {
    constexpr float kFarthestM = 1 << 24;
    const float from_end_m = std::abs(along_m) < kFarthestM ? along_m + kFarthestM : 0;
    return static_cast<Cell>(from_end_m * (kNearSteps / kNearCellM)) % (1 << (kCellBits - 1));
  };
  return steps(place_m.x()) | steps(place_m.y()) << kCellBits | steps(place_m.z()) << 2 * kCellBits;
}

std::size_t list_near(std::span<const Cell> cells, Cell cell, std::uint32_t* found) {
  return WAM_WIDEST(near)(cells.data(), static_cast<std::uint32_t>(cells.size()), cell, found);
}

void rank(std::span<const std::int32_t> keys, std::int32_t* greater) {
  WAM_WIDEST(ranks)(keys, greater);
}

std::size_t keep_greatest(std::span<const std::int32_t> keys, std::size_t count,
                          std::uint32_t* places) {
  return WAM_WIDEST(greatest)(keys, static_cast<std::int32_t>(count), places);
}

}  // namespace wam::engine
#endif
