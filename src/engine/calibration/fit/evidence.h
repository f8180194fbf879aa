// The observations that one region's fit is made from. Times are by beacons and the surveys alone,
// and altitudes are as sent, so nothing that has been learned can hide a fault. All are in metres.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/fit/fault.h"
#include "engine/calibration/noise_by_signal.h"
#include "geo/geodesy.h"
#include "geo/time.h"

namespace wam::engine {

constexpr std::size_t kMostHearings = 16;

// Evidence is thinned, and tested for a change, by bands of age that end at 4, 16, 64 and 256 s.
constexpr std::size_t kAgeBands = 5;
[[nodiscard]] constexpr Duration end_of_band(std::size_t band) { return 4s * (1 << (2 * band)); }

struct StoredHearing {
  StationId station = 0;
  float late_m = 0;    // After the first of the reply.
  float clock_m2 = 0;  // The variance of the clock then.
  std::int16_t signal_centi_dbfs = 0;
  std::uint8_t part = 0;  // Hearings of different parts were tied only by aircraft.

  // Set by Evidence, and not saved.
  std::uint8_t bearing = 0;
  std::uint8_t level = 0;
  std::uint16_t index = 0;  // In Evidence::stations.
  std::uint16_t alike = 0;  // Of that station, sector and band of age. They share an error.

  [[nodiscard]] std::uint8_t sector() const { return bearing / kBearingsInASector; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.station, self.late_m, self.clock_m2, self.signal_centi_dbfs, self.part);
  }
};

// With the altitude.
[[nodiscard]] bool has_one_to_spare(std::span<const StoredHearing> hearings);

struct StoredReply {
  WallTime time;
  Address aircraft = 0;
  SignalKind kind = SignalKind::kShort;
  float altitude_m = 0;
  NetworkTime heard;  // Roughly. It comes again if a slow link adds to it.
  std::vector<StoredHearing> hearings;
  Ecef position = Ecef::Zero();  // Where the last fit put it. Zero until it is first placed.
  std::uint16_t alike = 0;       // Replies of that aircraft, which share its altimeter.
  bool has_altitude = true;      // Else `altitude_m` is by its own timing, and only a seed.
};

struct SurveyedSite {
  std::uint32_t id = 0;  // Or a beacon's address.
  Ecef position;
  double height_m = 0;
  // The rest is of stations only.
  float beacon_noise_m2 = 0;
  WallTime steady_since;  // Earlier replies were timed by another clock, or from another place.
  bool own = false;       // Else it is on the region's rim.
  bool is_far = false;    // Its beacons contradict its survey, so only replies tell its bias.
  bool is_out = false;  // It is left out of reports, so a change of it spoils no other's evidence.
  StationId site = 0;   // As in Sites::shared_site(). A reply has one hearing for a site.
  float usual_centi_dbfs = 0;

  [[nodiscard]] bool leads_its_site() const { return site == 0 || site == id; }
};

// Places in Evidence::stations, rising.
using StationSet = boost::container::small_vector<int, 4>;

// The station's clock less what that path says of it, but for a constant of the beacon's.
struct PathError {
  Address beacon = 0;
  StationId station = 0;
  double late_m = 0;
  float variance_m2 = 0;
  SignalKind kind = SignalKind::kShort;
  float signal_centi_dbfs = 0;
  bool drifts = false;  // Its latest readings are leaving that mean.
  // Of the beacon, from the station. Set by Evidence.
  std::uint8_t bearing = 0;
  std::uint8_t level = 0;
};

struct Evidence {
  WallTime time;
  std::vector<SurveyedSite> stations;  // Both by rising id.
  std::vector<SurveyedSite> beacons;
  std::vector<PathError> paths;
  std::vector<StoredReply> replies;  // Oldest first.
  std::size_t work = 0;              // What the search has spent on it, in hearings gone through.
  bool is_unfinished = false;        // It has found a change, or has run out of work.
  bool has_gross_news = false;       // It has found a fault or a change that could spoil a fix.

  // Its stations are so many that some always show a faint fault, and its fit is dear.
  [[nodiscard]] bool is_large() const { return stations.size() > 80; }

  // The place of `id` in `sites`.
  [[nodiscard]] static std::optional<std::size_t> find(const std::vector<SurveyedSite>& sites,
                                                       std::uint32_t id);
  [[nodiscard]] const SurveyedSite* site_of(const Fault& fault) const;
  [[nodiscard]] StationSet struck_by(const Fault& fault) const;
  [[nodiscard]] std::size_t site_count() const;
  [[nodiscard]] std::size_t band_of(const StoredReply& reply) const;
  [[nodiscard]] std::size_t hearing_count() const;

  // Drops the replies that are too old, are from before a change or have come again, and sets
  // StoredHearing::index.
  void drop_outdated();
  // For replies that have all been placed. Keeps those that tell most: one for each place that an
  // aircraft has been, and a few of each age from each direction of each station.
  void thin();
};

}  // namespace wam::engine
