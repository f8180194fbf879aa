// Learns from a sample of Mode S replies what beacons cannot tell: each station's bias, noise and
// true position, how noise depends on signal level, and the offset from pressure altitude to
// height.
//
// It solves each sampled reply from timing and altitude alone, and never reads an ADS-B position.
// It changes no clock's calibration age: only beacons do that.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/atmosphere/air_study.h"
#include "engine/calibration/atmosphere/height_map.h"
#include "engine/calibration/clock_table.h"
#include "engine/calibration/errors/bias_fit.h"
#include "engine/calibration/errors/reply_sampler.h"
#include "engine/calibration/errors/seams.h"
#include "engine/calibration/records.h"

namespace wam::engine {

// One reply under study. Each list has an entry for each station.
struct SampledReply {
  template <class Entry>
  using List = boost::container::static_vector<Entry, kMostArrivals>;

  double pressure_alt_m = 0;
  List<StationIndex> stations;
  List<std::int16_t> signals_centi_dbfs;
  List<Timing> timings;

  // Once it has been located.
  Fix fix;
  HeightOffset offset;
  List<Echo> echoes;

  [[nodiscard]] std::span<const Timing> span() const { return {timings.data(), timings.size()}; }
};

class TrafficStudy {
 public:
  // `samples` are from ReplySampler, and `table` is the one made from `records`.
  void study(std::span<const ReplySample> samples, Records& records, const ClockTable& table,
             WallTime tick_time);

  // Moves the biases of whole regions, if the replies since the last call show a seam.
  void close_seams(Records& records);

  void note_moved(StationIndex station) { seams_.forget(station); }

  // Once a second. It changes nothing but `errors.bias_ns`.
  void fit_biases(Records& records);

  // Makes the air and the height map anew from what has been learned since `elapsed` ago.
  void update_heights(Duration elapsed);

  [[nodiscard]] const std::shared_ptr<const HeightMap>& heights();
  [[nodiscard]] Air air() const { return air_.air(); }
  [[nodiscard]] const NoiseBySignal& noise_by_signal() const { return noise_by_signal_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.seams_, self.bias_fit_, self.noise_by_signal_, self.height_samples_,
                    self.evidence_, self.air_, self.seconds_, self.unmapped_);
  }

 private:
  void study_reply(std::span<const ReplySample> samples, Records& records, const ClockTable& table,
                   WallTime tick_time);
  [[nodiscard]] SampledReply calibrate(std::span<const ReplySample> samples, const Records& records,
                                       const Sites& sites) const;
  bool locate(SampledReply& reply, const ClockTable& table);
  void learn_stations(const SampledReply& reply, const CrossCheck& check, Records& records,
                      const ClockTable& table, WallTime tick_time);
  void learn_height(const SampledReply& reply, const Discrepancy& found,
                    const Eigen::Vector2d& per_air_m);

  Seams seams_;
  BiasFit bias_fit_;
  NoiseBySignal noise_by_signal_;
  std::vector<HeightSample> height_samples_;
  HeightEvidence evidence_;
  AirStudy air_;
  std::uint64_t seconds_ = 0;
  Duration unmapped_{};                       // Since the heights were last made anew.
  std::shared_ptr<const HeightMap> heights_;  // Made from `evidence_` when it is asked for.
};

}  // namespace wam::engine
