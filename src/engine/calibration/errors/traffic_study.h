// Learns from a sample of Mode S replies what beacons cannot tell: each station's bias, noise and
// true position, how noise depends on signal level, and the offset from pressure altitude to
// height.
//
// It solves each sampled reply from timing and altitude alone, and never reads an ADS-B position.
// It changes no clock's calibration age: only beacons do that.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/atmosphere/air_study.h"
#include "engine/calibration/atmosphere/height_map.h"
#include "engine/calibration/clock_table.h"
#include "engine/calibration/errors/bias_fit.h"
#include "engine/calibration/errors/cell_study.h"
#include "engine/calibration/errors/regional_bias.h"
#include "engine/calibration/errors/reply_sampler.h"
#include "engine/calibration/errors/sampled_reply.h"
#include "engine/calibration/errors/source_log.h"
#include "engine/calibration/records.h"

namespace wam::engine {

class TrafficStudy {
 public:
  // `samples` are from ReplySampler, and `table` is the last one made from `records`.
  void study(std::span<const ReplySample> samples, Records& records, const ClockTable& table,
             WallTime tick_time);

  // As CellStudy::judge.
  [[nodiscard]] bool judge_cells(Records& records, WallTime now);

  // Moves the biases of whole regions, if the latest replies show them far off.
  void fit_regions(Records& records);

  // The replies that it holds name stations by index, so an edit voids them.
  void note_edit() {
    regions_ = {};
    cells_ = {};
  }
  void note_moved(StationIndex station) { regions_.forget(station); }

  // Once a second. It changes nothing but `errors.bias_ns`.
  void fit_biases(Records& records);

  // Forgets the replies that it holds, and what they have told of biases.
  void restart(const Records& records);

  // Makes the air and the height map anew from what has been learned since `elapsed` ago.
  void update_heights(Duration elapsed);

  [[nodiscard]] const std::shared_ptr<const HeightMap>& heights();
  [[nodiscard]] Air air() const { return air_.air(); }
  [[nodiscard]] const NoiseBySignal& noise_by_signal() const { return noise_by_signal_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.sources_, self.cells_, self.regions_, self.bias_fit_,
                    self.noise_by_signal_, self.height_samples_, self.evidence_, self.air_,
                    self.seconds_, self.unmapped_);
  }

 private:
  // What one call of study() works with.
  struct Round {
    Records& records;
    const ClockTable& table;
    WallTime now;
    std::size_t searches_left = 0;
  };

  void study_reply(std::span<const ReplySample> samples, Round& round);
  void learn_station(const SampledReply& reply, std::size_t timing, Novelty novelty,
                     const Round& round);
  void learn_atmosphere(const SampledReply& reply, WallTime now);

  SourceLog sources_;
  CellStudy cells_;
  RegionalBias regions_;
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
