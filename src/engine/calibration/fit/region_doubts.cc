#include "engine/calibration/fit/region_doubts.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <limits>
#include <utility>

#include "engine/search.h"

namespace wam::engine {
namespace {

constexpr float kEndless = std::numeric_limits<float>::infinity();
constexpr std::uint32_t kAllSectors = (1U << kSectorCount) - 1;
constexpr int kSightBits = kSectorCount + 3;
constexpr std::size_t kSlotsForEach = 3;

// How many steps of a float with its last bits dropped lead from `least` to `length` or beyond.
std::uint32_t steps_up_to(float length, std::uint32_t least, int dropped_bits, std::uint32_t most) {
  const auto bits = std::bit_cast<std::uint32_t>(length);
  return bits <= least ? 0 : std::min(((bits - least - 1) >> dropped_bits) + 1, most);
}

bool is_likely(const RegionDoubts::Size& size) { return size.chance > RegionDoubts::kLikely; }

// The most of the mean plus two deviations, over all sizes.
template <int Rows>
float reach_of(const Eigen::Matrix<float, Rows, 4, Eigen::RowMajor>& effect,
               const RegionDoubts::Live& live) {
  const auto slopes = effect.template leftCols<3>();
  float most = 0;
  for (const RegionDoubts::Size& size : live.sizes) {
    most = std::max(
        most, (effect.col(3) + slopes * size.mean_m).norm() + 2 * (slopes * size.spread_m).norm());
  }
  return most;
}

std::uint32_t bit_of(SignalKind kind) { return 1U << (kSectorCount + static_cast<int>(kind)); }

// A bit for each group of so many sectors.
std::uint32_t sectors_of(const Fault& fault, std::size_t in_a_group = 1) {
  if (fault.kind != FaultKind::kSectorEcho) {
    return kAllSectors;
  }
  const auto [first, width, ceiling, takes_beacons] = Arc::of(fault.detail);
  std::uint32_t sectors = 0;
  for (std::size_t sector = first / kBearingsInASector; sector * kBearingsInASector < first + width;
       ++sector) {
    sectors |= 1U << sector % kSectorCount / in_a_group;
  }
  return sectors;
}

// Each size goes in once for the arrivals that it delays, and once for the others if it has moved
// the station's bias.
void add_local(const RegionDoubts::Live& live, const RegionDoubts::Effect& effect, bool is_direct,
               std::vector<RegionDoubts::Local>& all) {
  const bool is_by_kind = live.fault.kind == FaultKind::kFrameOffset;
  const std::uint32_t any = is_by_kind ? (1U << kSightBits) - 1 - kAllSectors : kAllSectors;
  const std::uint32_t own =
      is_by_kind ? bit_of(static_cast<SignalKind>(live.fault.detail)) : sectors_of(live.fault);
  const std::uint32_t delayed = is_direct ? own : 0;
  for (const RegionDoubts::Size& size : live.sizes) {
    for (const auto& [sights, slope] :
         {std::pair(delayed, effect.slope.x() + 1), std::pair(any & ~delayed, effect.slope.x())}) {
      const float mean_m = effect.offset + slope * size.mean_m.x();
      const float sigma_m = std::abs(slope) * size.spread_m.row(0).norm();
      if (sights != 0 &&
          std::abs(mean_m) + sigma_m > (is_likely(size) ? 0 : RegionDoubts::kNegligibleM)) {
        const float reach_m = is_likely(size) ? kEndless : std::abs(mean_m) + 2 * sigma_m;
        all.push_back({sights | RegionDoubts::Local::key_of(reach_m), mean_m, sigma_m, size.chance,
                       live.fault, size.untested});
      }
    }
  }
}

// Gives the place of the first.
template <class T>
std::uint32_t append(const std::vector<T>& some, std::vector<T>& all) {
  all.insert(all.end(), some.begin(), some.end());
  return static_cast<std::uint32_t>(all.size() - some.size());
}

}  // namespace

RegionDoubts::Bound RegionDoubts::Bound::of(float length_m) {
  return {static_cast<std::uint8_t>(steps_up_to(length_m, kLeast, kDroppedBits, 255))};
}

std::uint32_t RegionDoubts::Local::key_of(std::size_t sector, SignalKind kind) {
  return 1U << sector | bit_of(kind);
}

// Two ranks for each doubling, from a metre on.
std::uint32_t RegionDoubts::Local::key_of(float reach_m) {
  return steps_up_to(reach_m, std::bit_cast<std::uint32_t>(1.0F), 22, ~0U >> kSightBits)
         << kSightBits;
}

void RegionDoubts::add(const Live& fault, std::span<const std::uint32_t> columns,
                       std::span<const Effect> all) {
  const auto is_direct = [&](std::size_t column) {
    return fault.is_direct && column < stations.size() &&
           fault.fault.strikes(stations[column], sites[column]);
  };
  float weather_reach = fault.weather.isZero(0) ? 0 : reach_of(fault.weather, fault);
  weather_reach = weather_reach < 2 * kNegligibleM ? 0 : weather_reach;
  const bool moves_map = weather_reach != 0;
  const bool goes_by_level =
      fault.fault.kind == FaultKind::kSectorEcho && Arc::of(fault.fault.detail).is_low();
  if (!goes_by_level && columns.size() == 1 && columns[0] < stations.size() &&
      fault.fault.dimensions() < 3 && !moves_map) {
    add_local(fault, all[0], is_direct(columns[0]), unknowns[columns[0]].local);
    return;
  }
  if (fault.sizes.empty()) {
    return;
  }
  weather_reach = std::ranges::any_of(fault.sizes, is_likely) ? kEndless : weather_reach;
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const auto& [offset, slope] = all[i];
    Reach reach{{slope.x(), slope.y(), slope.z(), offset},
                static_cast<std::uint32_t>(listed.size()),
                Bound::of(reach_of<1>({slope.x(), slope.y(), slope.z(), offset}, fault)),
                Bound::of(weather_reach)};
    if (is_direct(columns[i])) {
      reach.of_delay = Bound::of(reach_of<3>(Eigen::Matrix<float, 3, 4>::Identity(), fault));
      reach.octants = static_cast<std::uint8_t>(sectors_of(fault.fault, Reach::kSectorsInAnOctant));
    }
    unknowns[columns[i]].reaches.push_back(reach);
  }
  listed.push_back(
      {fault.fault, append(fault.sizes, sizes), static_cast<std::uint32_t>(fault.sizes.size())});
  if (moves_map) {
    listed.back().weather = static_cast<std::uint32_t>(weathers.size());
    weathers.push_back(fault.weather);
  }
}

void RegionDoubts::add_direct(const Live& fault) {
  boost::container::small_vector<std::uint32_t, 4> columns{
      static_cast<std::uint32_t>(place_in(stations, fault.fault.subject).value())};
  for (std::uint32_t mate = columns[0] + 1; fault.fault.of_site && mate < sites.size(); ++mate) {
    if (sites[mate] == fault.fault.subject) {
      columns.push_back(mate);
    }
  }
  const boost::container::small_vector<Effect, 4> none(columns.size(),
                                                       {0, Eigen::Vector3f::Zero()});
  add(fault, {columns.data(), columns.size()}, {none.data(), none.size()});
}

void RegionDoubts::seal() {
  const std::size_t air = stations.size();
  by_station.resize(kSlotsForEach * stations.size());
  for (std::size_t column = 0; column < unknowns.size(); ++column) {
    Unknown own = std::exchange(unknowns[column], {});
    std::ranges::stable_sort(own.local, std::greater{}, &Local::key);
    Record record{.column = static_cast<std::uint16_t>(column),
                  .has_reflections = !own.reflections.empty(),
                  .variance = covariance_of(column, column),
                  .with_air = {covariance_of(column, air), covariance_of(column, air + 1)},
                  .first_local = append(own.local, local),
                  .local_count = static_cast<std::uint32_t>(own.local.size()),
                  .first_reach = append(own.reaches, reaches),
                  .reach_count = static_cast<std::uint32_t>(own.reaches.size())};
    unknowns[column].reflections = std::move(own.reflections);
    if (column >= air) {
      others.push_back(record);
      continue;
    }
    record.station = stations[column];
    record.standing = standings[column];
    record.has_adopted = std::ranges::any_of(adopted, [&](const Fault& fault) {
      return fault.strikes(stations[column], sites[column]);
    });
    by_station[slot_of(record.station)] = record;
  }
  keys.resize(local.size());
  std::ranges::transform(local, keys.begin(), &Local::key);
  [](auto&... lists) { (lists.shrink_to_fit(), ...); }(listed, sizes, weathers, local, reaches);
}

}  // namespace wam::engine
