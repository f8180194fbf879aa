// What one region's fit hands to the gate: how far the corrections in force may be off if the fit's
// best story is true, and each other story that the evidence has not ruled out.
//
// Each fix is somewhere else, so little of what it reads here is in the cache. The layout counts
// cache lines, and how many must be fetched one after another.
#pragma once

#include <Eigen/Core>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/atmosphere/height_map.h"
#include "engine/calibration/fit/fault.h"
#include "engine/calibration/fit/tested_paths.h"
#include "engine/prefetch.h"

namespace wam::engine {

// That the whole picture is off by so much. No fix's residuals can tell.
struct RivalDatum {
  Fault fault;
  float chance = 0;
  float off_m = 0;
};

// The unknowns are the stations' biases, the two parts of the air, and the values of `adopted`.
struct RegionDoubts {
  // Of a mean plus one deviation. So much is left out of a fault's effects.
  static constexpr float kNegligibleM = 1.5;
  // A fault that is less likely than this belongs to the share that a 95% ellipse leaves out.
  static constexpr double kLikely = 0.05;

  struct Size {
    float chance = 0;
    bool untested = false;
    Eigen::Vector3f mean_m;
    Eigen::Matrix3f spread_m;
  };
  // A fault's effect on the weather's terms: the slopes, and then the offset.
  using Weather = Eigen::Matrix<float, HeightEvidence::kTerms, 4, Eigen::RowMajor>;
  struct Live {
    Fault fault;
    bool is_direct = false;  // It delays arrivals by itself, besides having misled the fit.
    std::vector<Size> sizes;
    Weather weather = Weather::Zero();
  };
  // If that live fault is true, the unknown exceeds its estimate by offset + slope * value.
  struct Effect {
    float offset = 0;
    Eigen::Vector3f slope;
  };
  // On any path but those tested, the station may be off by about so much.
  struct Reflection {
    float chance = 0;
    float size_m = 0;
    TestedPaths tested;
  };
  struct Standing {
    float own_m2 = 0;
    bool is_heard = false;  // It has a path or a reply in the evidence.
    bool is_tested = false;
    std::optional<std::uint32_t> component;  // Of the stations that beacons join, if it hears one.
  };

  // A length rounded up to a short float, from 4 mm to 15,000 km.
  struct Bound {
    static constexpr int kDroppedBits = 20;
    static constexpr std::uint32_t kLeast = std::bit_cast<std::uint32_t>(0x1p-8F);

    std::uint8_t code = 0;

    [[nodiscard]] static Bound of(float length_m);
    [[nodiscard]] float m() const {
      return std::bit_cast<float>(kLeast + (std::uint32_t{code} << kDroppedBits));
    }
  };
  // An effect, and bounds on the mean plus two deviations over all the sizes of its fault.
  struct Reach {
    static constexpr std::size_t kSectorsInAnOctant = kSectorCount / 8;

    std::array<float, 4> terms{};  // The slope, and then the offset.
    std::uint32_t listed = 0;
    Bound of_effect;
    Bound of_weather;          // Of its terms together. The longest if a size is kLikely.
    Bound of_delay;            // Of the delay of this unknown's station by the fault itself.
    std::uint8_t octants = 0;  // A bit for each from which there may be such a delay.
  };
  // A fault that is not local.
  struct alignas(kCacheLineBytes / 2) Listed {
    Fault fault;
    std::uint32_t first_size = 0;
    std::uint32_t size_count = 0;
    std::optional<std::uint32_t> weather;  // If it moves the map by more than is negligible.
  };
  // One size of a fault that makes only one station late, which nine in ten do.
  // It has no wider alignment, which the buffer of a stable sort would not keep.
  struct Local {
    // A bit for each sector, or each kind of signal, that it holds for. Above those is the rank of
    // its mean plus two deviations, or the highest if it is kLikely.
    std::uint32_t key = 0;
    float mean_m = 0;
    float sigma_m = 0;
    float chance = 0;
    [[no_unique_address]] Fault fault;
    bool untested = false;

    [[nodiscard]] static std::uint32_t key_of(std::size_t sector, SignalKind kind);
    [[nodiscard]] static std::uint32_t key_of(float reach_m);
  };
  struct Unknown {
    std::vector<Local> local;  // seal() takes these two away.
    std::vector<Reach> reaches;
    std::vector<Reflection> reflections;
  };
  // All that every fix needs of one unknown.
  struct alignas(kCacheLineBytes) Record {
    StationId station = 0;
    std::uint16_t column = 0;
    bool has_reflections = false;
    bool has_adopted = false;
    Standing standing;
    double variance = 0;
    std::array<double, 2> with_air{};  // Its covariance with the two parts.
    std::uint32_t first_local = 0;
    std::uint32_t local_count = 0;
    std::uint32_t first_reach = 0;
    std::uint32_t reach_count = 0;
  };
  static_assert(sizeof(Record) == kCacheLineBytes && sizeof(Local) <= kCacheLineBytes / 2);

  std::vector<StationId> stations;  // Rising.
  std::vector<Standing> standings;  // By station.
  std::vector<StationId> sites;     // By station, as in Sight.
  std::vector<Unknown> unknowns;
  std::vector<Address> false_altitudes;
  std::vector<Fault> adopted;
  std::vector<double> covariance;  // The lower triangle, by rows.
  Ecef centre = Ecef::Zero();      // Of the weather's terms.
  Eigen::Matrix<double, HeightEvidence::kTerms, HeightEvidence::kTerms> weather_m2 =
      decltype(weather_m2)::Zero();
  std::vector<RivalDatum> datums;

  // These are filled by the functions below.
  std::vector<Listed> listed;
  std::vector<Size> sizes;
  std::vector<Weather> weathers;
  std::vector<Record> by_station;   // A hash table, with open addressing.
  std::vector<Record> others;       // Of the unknowns after the stations.
  std::vector<Local> local;         // Each station's by falling key.
  std::vector<std::uint32_t> keys;  // Of those, since a fix passes over nine in ten.
  std::vector<Reach> reaches;

  // `all` has an effect for each of `columns`, which include the fault's own stations if it is
  // direct.
  void add(const Live& fault, std::span<const std::uint32_t> columns, std::span<const Effect> all);
  // For a fault that has misled the fit in nothing.
  void add_direct(const Live& fault);
  // After the last of those, and once the covariance, the standings and the reflections are set.
  void seal();

  [[nodiscard]] const double& covariance_of(std::size_t one, std::size_t other) const {
    const std::size_t high = std::max(one, other);
    return covariance[high * (high + 1) / 2 + std::min(one, other)];
  }
  // Where the search for that station's record begins.
  [[nodiscard]] std::size_t first_slot(StationId station) const {
    return std::uint64_t{station * 0x9E3779B1U} * by_station.size() >> 32;
  }
  // The place of its record, or else of an empty one. There must be stations.
  [[nodiscard]] std::size_t slot_of(StationId station) const {
    std::size_t slot = first_slot(station);
    while (by_station[slot].station != station && by_station[slot].station != 0) {
      slot = slot + 1 < by_station.size() ? slot + 1 : 0;
    }
    return slot;
  }
  [[nodiscard]] std::span<const std::uint32_t> keys_of(const Record& record) const {
    return std::span(keys).subspan(record.first_local, record.local_count);
  }
  [[nodiscard]] std::span<const Reach> reaches_of(const Record& record) const {
    return std::span(reaches).subspan(record.first_reach, record.reach_count);
  }
  [[nodiscard]] std::span<const Size> sizes_of(const Listed& fault) const {
    return std::span(sizes).subspan(fault.first_size, fault.size_count);
  }
};

}  // namespace wam::engine
