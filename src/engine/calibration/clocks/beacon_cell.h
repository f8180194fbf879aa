// One beacon and the stations that hear it, which together keep a time scale of their own.
//
// Nobody knows when the beacon sends. Each station's filter predicts the send time from its own
// arrival; their robust weighted mean is taken as the truth, and each filter learns from the mean
// of the others. A cell knows no geometry: the constant flight time is part of each filter's
// offset, and clock_adjustment.h takes it out again.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/calibration/clocks/path.h"
#include "engine/calibration/clocks/second_sender.h"

namespace wam::engine {

class BeaconCell {
 public:
  [[nodiscard]] Path* find_path(StationId station);
  [[nodiscard]] Path& add_path(StationId station);
  [[nodiscard]] std::vector<Path>& paths() { return paths_; }
  [[nodiscard]] const std::vector<Path>& paths() const { return paths_; }

  // Starts to fetch from memory what find_path() and hear() will need.
  void prefetch_for_hearing() const;

  // Sightings may come late, twice and out of order.
  void hear(Path& path, const BeaconSighting& sighting, WallTime now, ClockEvents& events);

  // Judges the transmissions that have waited long enough for their hearers, and looks for clocks.
  void settle(WallTime now, ClockEvents& events);

  [[nodiscard]] bool has_second_sender(WallTime now) const {
    return second_sender_.is_present(now);
  }
  [[nodiscard]] bool may_change_sender(WallTime now) const { return second_sender_.may_try(now); }
  // For when aircraft or other beacons contradict this one. Returns whether it has started a scale
  // on the other sender's replies.
  bool follow_second_sender(WallTime now, ClockEvents& events);

  // Whether its recent transmissions would also fit a clock that is whole periods off.
  [[nodiscard]] bool keeps_a_period() const;
  // Whether the station has heard a transmission before `due` of it, which another has confirmed
  // since. Then it is `due` that is late, and not the station's clock that has leapt.
  [[nodiscard]] bool confirms_early(StationId station,
                                    const std::function<WallTime(CellTime)>& due) const;

  // Rises whenever the time scale starts anew.
  [[nodiscard]] std::uint32_t generation() const { return generation_; }
  // When two stations last agreed on a transmission.
  [[nodiscard]] std::optional<WallTime> agreed_at() const { return agreed_at_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.paths_, self.transmissions_, self.agreed_at_, self.second_sender_,
                    self.started_at_, self.founder_, self.generation_, self.usual_hearers_,
                    self.live_paths_);
  }

 private:
  struct Witness {
    StationId station = 0;
    BeaconSighting sighting;
  };
  struct Transmission {
    CellTime sent;
    float variance_ns2 = 0;
    WallTime opened;
    WallTime last_agreed;
    Witness first;
    std::vector<Witness> waiting;  // Not yet judged. Empty once it has `hearers`.
    std::uint8_t hearers = 0;      // How many stations agree on it: none, or two or more.
    bool judged = false;           // Since the last witness came.
    bool foreign = false;          // Set aside as a second sender's.
    std::uint64_t agreeing = 0;    // A bit for each of `hearers`, by its id modulo 64.
  };
  struct Vote {
    Path* path = nullptr;
    const BeaconSighting* sighting = nullptr;
    double sent_ns = 0;
    double variance_ns2 = 0;
    double weight = 0;  // 0 for an outlier.

    // The square of its distance from the median of so many votes, in standard deviations.
    [[nodiscard]] double sigmas2_from(const Vote& middle, std::size_t votes) const;
  };
  struct Tally {
    std::ptrdiff_t agreeing = 0;
    std::ptrdiff_t dissenting = 0;
  };
  using Votes = boost::container::small_vector<Vote, 16>;

  [[nodiscard]] Transmission* find_transmission(CellTime sent, const Frame& frame);
  void open(const Path& path, const BeaconSighting& sighting, WallTime now);
  void hear_late(Path& path, const BeaconSighting& sighting, Transmission& transmission,
                 WallTime now, ClockEvents& events);
  void add_votes(const Transmission& transmission, CellTime origin, Votes& votes);
  [[nodiscard]] Tally tally(const Transmission& transmission);
  void note_agreement(const Transmission& transmission);
  void judge(Transmission& transmission, WallTime now, ClockEvents& events);
  static void dispute(Transmission& transmission, std::span<const Vote> votes, WallTime now,
                      ClockEvents& events);
  void report_lonely(std::span<const Witness> lonely, WallTime now, ClockEvents& events);
  [[nodiscard]] std::vector<Landmark> landmarks_for(const Path& path) const;
  void search_patterns(bool news, WallTime now, ClockEvents& events);
  [[nodiscard]] bool is_minority(std::size_t hearers) const { return 2 * hearers <= live_paths_; }
  void start_scale_if_lost(WallTime now, ClockEvents& events);

  std::vector<Path> paths_;                  // By rising station id.
  std::vector<Transmission> transmissions_;  // By rising time.
  std::optional<WallTime> agreed_at_;
  SecondSender second_sender_;
  std::optional<WallTime> started_at_;
  StationId founder_ = 0;
  std::uint32_t generation_ = 0;
  float usual_hearers_ = 0;
  std::uint32_t live_paths_ = 0;
};

}  // namespace wam::engine
