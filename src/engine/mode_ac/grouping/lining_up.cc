// Highway compiles the middle of this file once for each kind of register.
#include "engine/mode_ac/grouping/lining_up.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "engine/prefetch.h"
#include "engine/solving/quad.h"

#define HWY_TARGET_INCLUDE "engine/mode_ac/grouping/lining_up.cc"
#include "engine/each_target.h"

#include "engine/mode_ac/grouping/scans-inl.h"

HWY_BEFORE_NAMESPACE();
namespace wam::engine::HWY_NAMESPACE {

constexpr hn::CappedTag<SortKey, 8> kKeys;
constexpr hn::Rebind<std::uint32_t, decltype(kKeys)> kHalves;
using Words = hn::Vec<decltype(kPlaces)>;
using FourWords = std::array<std::uint32_t, 4>;

HWY_INLINE Words every(std::uint32_t word) { return hn::Set(kPlaces, word); }
HWY_INLINE auto as_signed(Words words) { return hn::BitCast(kWholes, words); }

// Numbers of 64 bits, in halves.
struct Long {
  Words low;
  Words high;

  // An implicit constructor would not be compiled for the target's registers.
  [[nodiscard]] static HWY_INLINE Long zero() { return {every(0), every(0)}; }
  [[nodiscard]] HWY_INLINE Long less(const Long& other) const {
    return {hn::Sub(low, other.low),
            hn::Add(hn::Sub(high, other.high), hn::VecFromMask(kPlaces, hn::Lt(low, other.low)))};
  }
  [[nodiscard]] HWY_INLINE Long plus(Words more) const {
    const Words sum = hn::Add(low, more);
    return {sum, hn::Sub(high, hn::VecFromMask(kPlaces, hn::Lt(sum, more)))};
  }
};

// Some receptions, and the two halves of each one's ClockRow.
struct Intake {
  static constexpr std::uint32_t kMost = 4 * kWidestScan;
  static_assert(sizeof(ModeAcReception) == sizeof(FourWords) &&
                sizeof(ClockRow) == 2 * sizeof(FourWords));

  std::array<FourWords, kMost> receptions;
  std::array<FourWords, kMost> times;
  std::array<FourWords, kMost> rests;
};

// As Waiting::of(). Returns which of them are appended.
HWY_INLINE auto append(const Intake& some, std::uint32_t first, std::uint32_t end,
                       const Long& oldest, std::uint32_t span_ns, WaitingColumns& waiting) {
  Long arrival = Long::zero();
  Words id;
  Words signal_and_pulses;
  hn::LoadInterleaved4(kPlaces, some.receptions[first].data(), arrival.low, arrival.high, id,
                       signal_and_pulses);
  Long row_first = Long::zero();
  Long network = Long::zero();
  hn::LoadInterleaved4(kPlaces, some.times[first].data(), row_first.low, row_first.high,
                       network.low, network.high);
  Words length_ns;
  Words rate;
  Words row_id;
  Words station_and_late;
  hn::LoadInterleaved4(kPlaces, some.rests[first].data(), length_ns, rate, row_id,
                       station_and_late);

  const Long since = arrival.less(row_first);
  const Floats half_ns = hn::ConvertTo(kFloats, as_signed(hn::ShiftRight<1>(since.low)));
  const Floats drift_ns = hn::Mul(hn::Add(half_ns, half_ns), hn::BitCast(kFloats, rate));
  const Long age = network.less(oldest).plus(since.low);
  const Words age_ns = hn::Add(age.low, hn::BitCast(kPlaces, hn::ConvertTo(kWholes, drift_ns)));
  const auto is_covered =
      hn::And(hn::And(hn::Eq(hn::Or(hn::Or(since.high, age.high), hn::Xor(id, row_id)), every(0)),
                      hn::FirstN(kPlaces, end - first)),
              hn::And(hn::Lt(since.low, length_ns), hn::Lt(age_ns, every(span_ns))));

  constexpr std::uint32_t kPerBand = (1 << 24) / Waiting::kBandCentiDb + 1;
  const auto signal = hn::ShiftRight<16>(as_signed(hn::ShiftLeft<16>(signal_and_pulses)));
  const Words weakness = hn::BitCast(kPlaces, hn::Max(hn::Neg(signal), hn::Zero(kWholes)));
  const Words band = hn::Min(hn::ShiftRight<24>(hn::Mul(weakness, every(kPerBand))),
                             every(NoiseBySignal::kBands - 1));
  const Words pulses = hn::ShiftRight<16>(signal_and_pulses);
  const Words late_ns = hn::BitCast(kPlaces, hn::ShiftRight<16>(as_signed(station_and_late)));
  const std::size_t size = waiting.size;
  put(hn::Add(age_ns, oldest.low), is_covered, &waiting.at_ns[size]);
  put(hn::Or(hn::Or(hn::ShiftLeft<Waiting::kCodeAt>(pulses), hn::ShiftLeft<16>(band)),
             hn::And(station_and_late, every(UINT16_MAX))),
      is_covered, &waiting.tag[size]);
  waiting.size +=
      put(hn::Or(hn::ShiftLeft<1>(hn::Sub(arrival.low, late_ns)), hn::ShiftRight<12>(pulses)),
          is_covered, &waiting.stamp[size]);
  return is_covered;
}

std::size_t by_rows(std::span<const ModeAcReception> receptions, std::span<const ClockRow> rows,
                    NetworkTime oldest, std::uint32_t span_ns, WaitingColumns& waiting,
                    std::uint32_t* others) {
  thread_local Intake kept;
  Intake& some = kept;
  const Long from{every(static_cast<std::uint32_t>(oldest.ns)),
                  every(static_cast<std::uint32_t>(oldest.ns >> 32))};
  const std::size_t expected = waiting.size + receptions.size();
  std::size_t fetched = 0;
  std::size_t count = 0;
  for (std::uint32_t first = 0; first < receptions.size(); first += Intake::kMost) {
    const auto size = std::min<std::uint32_t>(Intake::kMost, receptions.size() - first);
    for (std::uint32_t one = 0; one < size; ++one) {
      const ModeAcReception& reception = receptions[first + one];
      const ClockRow& row = rows[reception.station & (rows.size() - 1)];
      std::memcpy(&some.receptions[one], &reception, sizeof(FourWords));
      std::memcpy(&some.times[one], &row, sizeof(FourWords));
      std::memcpy(&some.rests[one], reinterpret_cast<const char*>(&row) + sizeof(FourWords),
                  sizeof(FourWords));
    }
    for (std::uint32_t one = 0; one < size; one += width()) {
      // Meanwhile those that wait come from memory, of which there are about twice as many.
      for (const std::size_t end = std::min<std::size_t>(expected, 4 * (first + one + width()));
           fetched < end; fetched += kCacheLineBytes / sizeof(std::uint32_t)) {
        prefetch_line(&waiting.at_ns[fetched]);
        prefetch_line(&waiting.tag[fetched]);
        prefetch_line(&waiting.stamp[fetched]);
      }
      const auto is_in = append(some, one, size, from, span_ns, waiting);
      count += put(places_from(first + one), hn::AndNot(is_in, hn::FirstN(kPlaces, size - one)),
                   others + count);
    }
  }
  return count;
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

void fill_in(Columns& columns, Stretch places, const SortKey* keys, const std::uint32_t* tags,
             const PlaceRow* stations) {
  std::uint32_t* const at_ns = columns.at_ns.data();
  for (std::uint32_t place = places.first; place < places.end; place += hn::Lanes(kKeys)) {
    hn::StoreU(hn::TruncateTo(kHalves, hn::ShiftRight<kRowBits>(hn::LoadU(kKeys, keys + place))),
               kHalves, at_ns + place);
  }
  const std::array<void*, 4> to{columns.x_m.data(), columns.y_m.data(), columns.z_m.data(),
                                columns.station.data()};
  const auto row_at = [&](std::uint32_t place) HWY_ATTR {
    const SortKey key = keys[std::min(place, places.end - 1)];
    Quad row;
    std::memcpy(&row, &stations[Waiting{.tag = tags[key % (1U << kRowBits)]}.station()],
                sizeof row);
    return row;
  };
  for (std::uint32_t place = places.first; place < places.end; place += kQuadWidth) {
    const std::array<Quad, 4> sides =
        transposed(row_at(place), row_at(place + 1), row_at(place + 2), row_at(place + 3));
#pragma GCC unroll 4
    for (std::size_t column = 0; column < to.size(); ++column) {
      std::memcpy(static_cast<float*>(to[column]) + place, &sides[column], sizeof(Quad));
    }
  }
}

Gaps gaps(const SortKey* keys, Stretch places, std::uint32_t* short_ones,
          std::uint32_t* long_ones) {
  // The gaps are first written where the short ones will be listed.
  for (std::uint32_t place = places.first + 1; place < places.end; place += hn::Lanes(kKeys)) {
    const auto gap_ns = hn::Sub(hn::ShiftRight<kRowBits>(hn::LoadU(kKeys, keys + place)),
                                hn::ShiftRight<kRowBits>(hn::LoadU(kKeys, keys + place - 1)));
    hn::StoreU(hn::TruncateTo(kHalves, hn::Min(gap_ns, hn::Set(kKeys, kLongestFlightNs))), kHalves,
               short_ones + (place - places.first));
  }
  Gaps counts;
  for (std::uint32_t place = places.first + 1; place < places.end; place += width()) {
    const auto gap_ns = hn::LoadU(kPlaces, short_ones + (place - places.first));
    const auto is_one = hn::FirstN(kPlaces, places.end - place);
    const auto is_short = hn::Lt(gap_ns, hn::Set(kPlaces, kSameReception.count()));
    const auto is_long = hn::Eq(gap_ns, hn::Set(kPlaces, kLongestFlightNs));
    counts.short_count +=
        put(places_from(place), hn::And(is_one, is_short), short_ones + counts.short_count);
    counts.long_count +=
        put(places_from(place), hn::And(is_one, is_long), long_ones + counts.long_count);
  }
  return counts;
}

}  // namespace wam::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace wam::engine {

HWY_EXPORT(by_rows);
HWY_EXPORT(earliest);
HWY_EXPORT(fill_in);
HWY_EXPORT(gaps);

std::size_t calibrate_by_rows(std::span<const ModeAcReception> receptions,
                              std::span<const ClockRow> rows, NetworkTime oldest,
                              std::uint32_t span_ns, WaitingColumns& waiting,
                              std::uint32_t* others) {
  return WAM_WIDEST(by_rows)(receptions, rows, oldest, span_ns, waiting, others);
}

void take_earliest(WaitingColumns& all, Ages ages, WaitingColumns& early, SortKey* keys) {
  WAM_WIDEST(earliest)(all, ages, early, keys);
}

void fill(Columns& columns, Stretch places, const SortKey* keys, const std::uint32_t* tags,
          const PlaceRow* stations) {
  WAM_WIDEST(fill_in)(columns, places, keys, tags, stations);
}

Gaps list_gaps(const SortKey* keys, Stretch places, std::uint32_t* short_ones,
               std::uint32_t* long_ones) {
  return WAM_WIDEST(gaps)(keys, places, short_ones, long_ones);
}

}  // namespace wam::engine
#endif
