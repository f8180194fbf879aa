// One sampled reply: calibrated, solved, and each of its stations compared with the others.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>

#include "engine/calibration/atmosphere/height_map.h"
#include "engine/calibration/errors/cross_check.h"
#include "engine/calibration/errors/reply_sampler.h"
#include "engine/calibration/integrity/fault_isolation.h"
#include "engine/calibration/records.h"

namespace wam::engine {

// Each list has an entry for each station. The first `reference_count` make the fix, and the rest,
// which are excluded stations, are only compared with it.
struct SampledReply {
  template <class Entry>
  using List = boost::container::static_vector<Entry, kMostArrivals>;

  SourceId source = 0;
  FrameKind kind = FrameKind::kShort;
  double pressure_alt_m = 0;
  List<StationIndex> stations;
  List<StationTime> stamps;
  List<std::int16_t> signals_centi_dbfs;
  List<Timing> timings;
  List<double> tolerances_ns2;  // The variance that still counts as agreeing.
  List<float> air_paths_m;      // As in AdjustedClock.
  std::size_t reference_count = 0;

  // Set by locate(), if there is a fix.
  std::optional<Fix> fix;
  HeightOffset offset;
  List<Echo> echoes;  // Taken off the timings.
  CrossCheck check;

  // Takes those of `samples` that are of the largest island, and none if a station has
  // heard the frame twice.
  //
  // The timings come from the records, which the last reply may have changed, and not from the
  // clock table, which is up to 200 ms behind. Against that, each reply would correct the same
  // error again.
  SampledReply(std::span<const ReplySample> samples, const Records& records, const Sites& sites,
               const NoiseBySignal& noise, Air air);

  // A search for the stations at fault is costly, and takes one from `searches_left`.
  [[nodiscard]] Consistency locate(const Records& records, const ClockTable& table,
                                   const HeightMap& heights, std::size_t& searches_left);

  [[nodiscard]] std::span<const Timing> span() const { return {timings.data(), timings.size()}; }
  [[nodiscard]] bool uses(std::size_t timing) const { return (fix->used >> timing & 1U) != 0; }

 private:
  void fit(std::uint32_t chosen, const Height& height, const Records& records,
           const ClockTable& table, const HeightMap& heights);
  [[nodiscard]] bool references_agree() const;
};

}  // namespace wam::engine
