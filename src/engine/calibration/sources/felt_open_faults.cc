#include "engine/calibration/sources/felt_open_faults.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <boost/container/small_vector.hpp>

#include "engine/wide.h"

namespace wam::engine {
namespace {

using Eigen::RowVector3f;
using Eigen::Vector3f;

// No geometry that gives a report makes a miss of so little in the arrivals.
constexpr float kHarmlessM = 3;
// Less than this is harmless, even if a gross fault's slopes have it in the wrong clocks.
constexpr float kMisleadingM = 20;

// What a metre of one fault does to a fix.
struct Slopes {
  // Arrivals are late by way of the clocks, and those of one site perhaps by the fault itself.
  boost::container::static_vector<RowVector3f, kMostArrivals> learned;
  std::bitset<kMostArrivals> is_direct;
  RowVector3f direct = RowVector3f::Zero();
  RowVector3f map = RowVector3f::Zero();

  Slopes(const FeltOpenFaults& fix, const OpenFault& open) {
    for (int term = 0; term < HeightEvidence::kTerms; ++term) {
      map += static_cast<float>(fix.weather[term]) *
             OpenFaults::slopes_in(fix.all.weather_row(term), open);
    }
    RowVector3f sum = RowVector3f::Zero();
    float count = 0;
    for (const auto& [sight, effects] : fix.rows) {
      if (sight.station == open.fault.subject && open.fault.is_of_a_station()) {
        is_direct.set(learned.size());
        direct = slope_of(open.fault, sight).cast<float>();
      }
      sum += learned.emplace_back(effects != nullptr ? OpenFaults::slopes_in(effects, open)
                                                     : RowVector3f::Zero());
      count += effects != nullptr ? 1 : 0;
    }
    const RowVector3f mean = sum / count;
    for (std::size_t row = 0; row < learned.size(); ++row) {
      learned[row] -= fix.rows[row].effects != nullptr ? mean : RowVector3f::Zero();
    }
  }

  [[nodiscard]] RowVector3f in_all(std::size_t row) const {
    return is_direct[row] ? learned[row] + direct : learned[row];
  }
};

// What has been taken off for one fault is an error if another is true. Only the offsets are set.
Lateness lateness_if_sound(const FeltOpenFaults& fix) {
  Lateness lateness{.map_m = Eigen::RowVector4d::Zero()};
  for (int row = 0; row < std::ssize(fix.rows); ++row) {
    lateness.rows.push_back({row, Eigen::RowVector4d::Zero()});
  }
  for (const auto& [place, allowance] : fix.all.allowances) {
    const Slopes slopes(fix, fix.all.faults[place]);
    for (auto& [row, late_m] : lateness.rows) {
      late_m[3] -= slopes.learned[row].cast<double>().dot(allowance.allowed_m);
      late_m[3] -= slopes.is_direct[row] ? slopes.direct.cast<double>().dot(allowance.moved_m) : 0;
    }
    lateness.map_m[3] -= slopes.map.cast<double>().dot(allowance.allowed_m);
  }
  return lateness;
}

// A bit for each column.
using Marks = boost::container::small_vector<std::uint64_t, 32>;
constexpr std::size_t kMarksInAWord = 64;

void mark(std::size_t column, Marks& marks) {
  marks[column / kMarksInAWord] |= std::uint64_t{1} << column % kMarksInAWord;
}

// Those that may delay one arrival against the first by `least_late_m` by way of the clocks, and
// whose mean plus two deviations may so move the fix by `least_moved_m`.
void mark_learned(const FeltOpenFaults& fix, const ByStation<3>& gain, const Vector3f& height_gain,
                  float least_late_m, float least_moved_m, Marks& marks) {
  boost::container::static_vector<std::pair<const float*, Vector3f>, kMostArrivals> clocks;
  Vector3f sum = Vector3f::Zero();
  for (int row = 0; row < std::ssize(fix.rows); ++row) {
    if (const float* const effects = fix.rows[row].effects) {
      sum += clocks.emplace_back(effects, gain.row(row).cast<float>()).second;
    }
  }
  for (auto& [effects, own] : clocks) {
    own -= sum / static_cast<float>(clocks.size());
  }
  const OpenFaults& all = fix.all;
  const auto weather = fix.weather.cast<float>().eval();
  run_widest([&](auto bytes) {
    using Lanes = Wide<float, bytes>;
    for (std::size_t first = 0; first < all.owners.size(); first += Lanes::kSize) {
      Lanes map;
      for (int term = 0; term < HeightEvidence::kTerms; ++term) {
        map.add_times(weather[term], all.weather_row(term) + first);
      }
      std::array<Lanes, 3> moved;
      unrolled<3>([&](int axis) { moved[axis].add_times(height_gain[axis], map); });
      Lanes base;
      Lanes late2;
      base.load(clocks.front().first + first);
      for (const auto& clock : clocks) {
        Lanes own;
        own.load(clock.first + first);
        own.all -= base.all;
        unrolled<3>([&](int axis) { moved[axis].add_times(clock.second[axis], own); });
        own.all *= own.all;
        late2.all = own.all > late2.all ? own.all : late2.all;
      }
      map.all *= map.all;
      unrolled<3>([&](int axis) { map.all += moved[axis].all * moved[axis].all; });
      Lanes largest;
      largest.load(&all.largest_m[first]);
      largest.all *= largest.all;
      const auto late = late2.all * largest.all - least_late_m * least_late_m;
      const auto far = 4 * map.all * largest.all - least_moved_m * least_moved_m;
      Lanes room{late < far ? late : far};
      std::array<float, Lanes::kSize> rooms{};
      room.store(rooms.data());
      std::uint64_t passes = 0;
      unrolled<Lanes::kSize>([&](int lane) { passes |= std::uint64_t{rooms[lane] >= 0} << lane; });
      marks[first / kMarksInAWord] |= passes << first % kMarksInAWord;
    }
  });
}

void mark_direct(const Sight& sight, const OpenFaults& all, Marks& marks) {
  if (const OpenFault* const place = all.find({FaultKind::kStationPlace, sight.station})) {
    mark(place->column, marks);
  }
  for (auto echo = std::ranges::lower_bound(
           all.faults, Fault{FaultKind::kSectorEcho, sight.station}, {}, &OpenFault::fault);
       echo != all.faults.end() && echo->fault.kind == FaultKind::kSectorEcho &&
       echo->fault.subject == sight.station;
       ++echo) {
    if (Arc::of(echo->fault.detail).covers(sight.bearing)) {
      mark(echo->column, marks);
    }
  }
}

// Two places together are one fault of three standard normal numbers.
void visit_pair(const FeltOpenFaults& fix, const OpenFault& open, const Slopes& own,
                const OpenFault::Size& size, Lateness lateness, const FaultVisitor& visit) {
  const OpenFault::Second& second = fix.all.seconds[size.pairing - 1];
  const OpenFault* const other = fix.all.find(second.fault);
  if (other == nullptr) {
    return;
  }
  const Slopes theirs(fix, *other);
  const auto add = [&](const RowVector3f& by_own, const RowVector3f& by_theirs, auto& late_m) {
    late_m.template head<3>() =
        (by_own * size.spread_m + by_theirs * second.spread_m).cast<double>();
    late_m[3] += by_own.dot(size.mean_m) + by_theirs.dot(second.mean_m);
  };
  double sum_m2 = 0;
  for (auto& [row, late_m] : lateness.rows) {
    add(own.in_all(row), theirs.in_all(row), late_m);
    sum_m2 += late_m.squaredNorm();
  }
  add(own.map, theirs.map, lateness.map_m);
  // The other has the same pair.
  const RegionDoubts::Size both{size.chance / 2, true, Vector3f::Zero(),
                                Eigen::Matrix3f::Identity()};
  if (2 * sum_m2 > kHarmlessM * kHarmlessM) {
    visit(open.fault, {&both, 1}, lateness);
  }
}

// As in the fit: until the replies have narrowed it to this.
bool is_untested(const Fault& fault, const OpenFault::Size& size) {
  constexpr float kUntestedM = 40;
  constexpr float kUntestedEchoM = 25;
  return size.spread_m.norm() >
         (fault.kind == FaultKind::kSectorEcho ? kUntestedEchoM : kUntestedM);
}

// `taken_m` is the length of the offsets in `if_sound`.
void visit_fault(const FeltOpenFaults& fix, const OpenFault& open, const Lateness& if_sound,
                 float taken_m, const FaultVisitor& visit) {
  const Slopes slopes(fix, open);
  Lateness lateness = if_sound;
  float slope2 = 0;
  for (auto& [row, late_m] : lateness.rows) {
    const RowVector3f own = slopes.in_all(row);
    late_m.head<3>() = own.cast<double>();
    slope2 += own.squaredNorm();
  }
  lateness.map_m.head<3>() = slopes.map.cast<double>();
  const float slope = std::sqrt(slope2);
  boost::container::small_vector<RegionDoubts::Size, 20> sizes;
  fix.all.each_size(open, [&](const OpenFault::Size& size) {
    if (size.pairing > 0) {
      visit_pair(fix, open, slopes, size, if_sound, visit);
    } else if (taken_m + slope * (size.mean_m.norm() + size.spread_m.norm()) > kHarmlessM) {
      sizes.push_back({size.chance, is_untested(open.fault, size), size.mean_m, size.spread_m});
    }
  });
  if (!sizes.empty()) {
    visit(open.fault, {sizes.data(), sizes.size()}, lateness);
  }
}

}  // namespace

bool FeltOpenFaults::are_grossly_misled() const {
  const float* const first = std::ranges::find_if(rows, &Row::effects)->effects;
  return std::ranges::any_of(all.gross, [&](std::uint16_t place) {
    const OpenFault& open = all.faults[place];
    return std::ranges::any_of(rows, [&](const Row& row) {
      return row.effects != nullptr && open.largest_m * (OpenFaults::slopes_in(row.effects, open) -
                                                         OpenFaults::slopes_in(first, open))
                                                            .norm() >
                                           kMisleadingM;
    });
  });
}

void FeltOpenFaults::operator()(const ByStation<3>& gain, const Eigen::Vector3d& height_gain,
                                double least_m, const FaultVisitor& visit) const {
  const Lateness if_sound = lateness_if_sound(*this);
  double taken_m2 = 0;
  Eigen::Vector4d moved_m;
  moved_m << if_sound.map_m[3] * height_gain, if_sound.map_m[3];
  for (const auto& [row, late_m] : if_sound.rows) {
    taken_m2 += late_m[3] * late_m[3];
    moved_m.head<3>() += late_m[3] * gain.row(row);
  }
  const auto taken_m = static_cast<float>(std::sqrt(taken_m2));

  Marks marks(all.largest_m.size() / kMarksInAWord + 1);
  mark_learned(*this, gain, height_gain.cast<float>(), taken_m < kHarmlessM ? kHarmlessM : 0,
               static_cast<float>(std::max(least_m - moved_m.norm(), 0.0)), marks);
  for (const Row& row : rows) {
    mark_direct(row.sight, all, marks);
  }
  for (const std::uint16_t place : all.likely) {
    mark(all.faults[place].column, marks);
  }
  // No bound covers a pair. Only a few stations have any, and theirs are the first faults.
  for (std::size_t place = 0; !all.seconds.empty() && place < all.faults.size() &&
                              all.faults[place].fault.dimensions() == 3;
       ++place) {
    mark(all.faults[place].column, marks);
  }
  std::size_t next = 0;  // No fault before it is left.
  for (std::size_t word = 0; word < marks.size(); ++word) {
    for (std::uint64_t left = marks[word]; left != 0; left &= left - 1) {
      const std::size_t column = word * kMarksInAWord + std::countr_zero(left);
      if (column < all.owners.size() && all.owners[column] >= next) {
        next = all.owners[column] + 1;
        visit_fault(*this, all.faults[next - 1], if_sound, taken_m, visit);
      }
    }
  }
}

}  // namespace wam::engine
