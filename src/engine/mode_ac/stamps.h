// How far each station's Mode A/C stamps may be off its Mode S stamps.
//
// A receiver may stamp another point of a Mode A/C reply than of Mode S. Calibration takes that out
// once Mode S aircraft have shown it (calibration/mode_ac_offsets.h), which may be never. Where
// other stations test it, its receptions then join no group. But where it alone gives the range,
// its error moves the fix and leaves no residual. So each tile measures the offset from its plots,
// and hands what those have not ruled out to the gate on risk.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/dissent.h"
#include "engine/mode_ac/makes.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/mode_ac/tracking/kinematics.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class ModeAcStamps {
 public:
  // At the start of each tick.
  void prepare(const Context& context);

  // With the place of its sender, a plot tests even a station that alone gives its range.
  void learn(const Plot& plot, const std::optional<Forecast>& sender, const Context& context);
  // A reception that is far off is left over from its reply's plot, and always by the same time.
  void learn(const Leftover& leftover, std::span<const Plot> plots, const Context& context);
  // Receivers that were changed may go on fitting some others. What is left over then ends the
  // proof.
  void hear_dissent(std::span<const Plot> plots, std::span<const Leftover> leftovers,
                    const Context& context);

  // `exposure` has a row for each of `stations`.
  void add_threats(std::span<const StationId> stations, WallTime now, Exposure& exposure) const;
  // The same for several that are off together. `fix` was solved from `timings`.
  void add_shared_threats(std::span<const StationId> stations, const Timings& timings,
                          const Fix& fix, WallTime now, Exposure& exposure) const;

  // Whether plots tell against any station of the island that Mode S replies have yet to test. The
  // fault may be a beacon's, and so spoil fixes that leave that station out.
  [[nodiscard]] bool contest(IslandId island, const Context& context) const;

  // Rising. The stations that have gone on missing plots by the same time, in more than one place,
  // and fitted none since.
  [[nodiscard]] std::vector<StationId> misstamping(WallTime now) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.records_, self.makes_, self.dissent_, self.taken_out_);
  }

 private:
  // A weighted mean of what the plots that a station was in say of its offset. It never lapses.
  struct Offset {
    float mean_m = 0;
    float weight = 0;  // Per square metre.

    void update(double measured_m, double measured_weight);
    [[nodiscard]] bool is_off() const;
  };
  // The plots that it has missed by the same time. They outweigh an earlier proof.
  struct Misses {
    std::uint8_t count = 0;  // Up to the number that is needed.
    float miss_m = 0;
    Eigen::Vector3f place_ecef_m = Eigen::Vector3f::Zero();
    WallTime first;
    WallTime last;
    std::uint8_t repeats = 0;  // Further seconds with one, away from there, likewise.
    WallTime last_repeat;
    std::uint8_t fits = 0;  // Since the last, likewise.

    [[nodiscard]] bool expose(WallTime now) const;
    void add(double by_m, WallTime heard, const Ecef& place, const Ecef& station);
  };
  struct Record {
    Offset offset;
    WallTime fitted;  // When it last fitted a plot that could have exposed it.
    Misses misses;

    [[nodiscard]] bool is_settled(WallTime now) const;
  };

  [[nodiscard]] bool is_known_settled(StationIndex station, WallTime now) const {
    return now <= known_until_ && station < known_settled_.size() && known_settled_[station];
  }
  [[nodiscard]] bool is_settled(StationIndex station, WallTime now, const Context& context) const;
  void follow_corrections(const Context& context);
  [[nodiscard]] Makes::Off how_many_off(WallTime now) const;

  boost::container::flat_map<StationId, Record> records_;
  Makes makes_;
  Dissent dissent_;
  // What lanes took off each station's stamps while the rest was learned, unless that was nothing.
  boost::container::flat_map<StationId, Duration> taken_out_;
  // By StationIndex, some of those that are settled up to `known_until_`. Nearly every reception
  // asks that, and a record is seldom still in the cache.
  std::vector<bool> known_settled_;
  WallTime known_until_;
  std::uint32_t known_revision_ = 0;
};

}  // namespace wam::engine
