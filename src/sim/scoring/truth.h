// What really flew, held aircraft by aircraft for scoring.
#pragma once

#include <Eigen/Core>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "geo/network.h"
#include "geo/time.h"
#include "sim/traffic/reply.h"

namespace wam::sim {

// One row of truth.csv, in 32 bytes: a long run has hundreds of millions.
struct Sample {
  static constexpr std::int16_t kNoClaim = -32768;

  WallTime time;
  std::int32_t lat_e7 = 0;
  std::int32_t lon_e7 = 0;
  float height_m = 0;
  std::int32_t pressure_alt_ft = 0;
  std::uint16_t squawk = 0;
  std::uint16_t heard_by = 0;
  std::int16_t false_alt_steps = kNoClaim;
  std::optional<TransponderState> state;

  // What the transponder claims instead of `pressure_alt_ft`, to within 10 ft.
  [[nodiscard]] std::optional<double> false_alt_ft() const;
  void set_false_alt_ft(std::optional<double> altitude_ft);

  [[nodiscard]] Geodetic position() const { return {lat_e7 * 1e-7, lon_e7 * 1e-7, height_m}; }
  void set_position(const Geodetic& position);
};

static_assert(sizeof(Sample) == 32);

// The stations that made a frame of one reply, intact or not.
struct Hearing {
  WallTime time;
  std::vector<StationId> stations;  // Sorted.
};

// A transponder that sends nothing for longer than this was switched off.
constexpr Duration kLongestSilence = 10s;

struct TrueFlight {
  std::string name;
  std::optional<Address> address;
  WallTime first_seen;
  std::vector<Sample> samples;    // By time, and never empty.
  std::vector<Hearing> hearings;  // By time. Empty unless the truth lists stations.

  // Between replies it is interpolated, and outside them it is the nearest.
  [[nodiscard]] Geodetic position_at(WallTime time) const;
  [[nodiscard]] std::size_t nearest_sample(WallTime time) const;
  [[nodiscard]] bool switched_off_between(WallTime from, WallTime to) const;
};

class Truth {
 public:
  // Each aircraft's samples may come in any order, but rising time is quickest.
  void add(const std::string& aircraft, std::optional<Address> address, const Sample& sample,
           std::vector<StationId> stations = {});
  void forget_before(WallTime time);

  [[nodiscard]] const std::vector<TrueFlight>& flights() const { return flights_; }
  [[nodiscard]] WallTime start() const { return start_; }
  [[nodiscard]] WallTime end() const { return end_; }

 private:
  std::vector<TrueFlight> flights_;
  boost::unordered_flat_map<std::string, std::size_t> index_of_;
  WallTime start_{kLatestTimeNs};
  WallTime end_;
};

// Reads `folder`/truth.csv. `heard_by` is either the number of usable stations, or a list of all
// that heard; then `folder`'s receptions decide which were usable. Throws Error.
[[nodiscard]] Truth read_truth(const std::filesystem::path& folder, const Network& network);

// East and north from `from` to `to`, good to a part in a thousand within a few kilometres.
[[nodiscard]] Eigen::Vector2d offset_m(const Geodetic& from, const Geodetic& to);

}  // namespace wam::sim
