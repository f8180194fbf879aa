// Keeps the clocks of up to 64 neighbouring stations in one filter, which three sources measure.
//
// - A reply with stations to spare measures their clocks against each other.
// - Beacons do so too, once aircraft have tested their surveys.
// - GNSS says that clocks run at one rate. It is believed only where aircraft are too few to follow
//   a clock by, and only until they speak against it.
//
// A region reads nothing of any other, so each may run anywhere.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstddef>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/sources/clock_finder.h"
#include "engine/calibration/sources/reply_trial.h"

namespace wam::engine {

class ClockRegion {
 public:
  struct Input {
    std::span<const Bundle> replies;  // Their stamps name members.
    const Records& records;
    const ClockTable& table;
    Air air;
    WallTime now;
  };

  // Makes `stations`, which rise, the members. It keeps what it knows of any of them.
  void adopt(std::span<const StationIndex> stations, const Sites& surveyed);

  // Returns the stamps that were borne out.
  [[nodiscard]] std::vector<Stamp> step(const Input& input);

  [[nodiscard]] const std::vector<ClockMember>& members() const { return belief_.members; }
  [[nodiscard]] RegionTime epoch() const { return belief_.epoch; }
  // When it last had to measure all its clocks anew.
  [[nodiscard]] WallTime upheaval_at() const { return upheaval_at_; }
  [[nodiscard]] bool is_recovering() const;
  // The factor by which the filter's variances are too small just now.
  [[nodiscard]] double roughness() const;
  // Clocks here have just stepped, and that one has not been measured since.
  [[nodiscard]] bool may_have_stepped(std::size_t member) const;
  [[nodiscard]] double apart_ns2(std::size_t one, std::size_t other) const {
    return belief_.apart_ns2(one, other);
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.belief_, self.finder_, self.stepped_at_, self.behind_, self.aircraft_,
                    self.upheaval_at_, self.failures_, self.misfit_share_, self.unrest_);
  }

 private:
  struct Seen {
    WallTime fitted_at;
    WallTime counted_at;       // When it last went into the filter.
    std::uint8_t misfits = 0;  // Its replies since, that fitted no place on GNSS clocks.
  };

  [[nodiscard]] bool has_a_runaway() const;
  void follow_records(const Input& input);
  void advance(WallTime now);
  void start_by_gnss(WallTime now);
  void find_clocks();
  void choose_held(WallTime now);

  [[nodiscard]] std::vector<Stamp> wanted_stamps(const Bundle& reply, Address aircraft);
  void measure(const Bundle& reply, const Input& input, std::vector<Stamp>& borne_out);
  [[nodiscard]] bool is_news(std::span<const Stamp> stamps, Address aircraft, WallTime came);
  void watch(std::size_t member, const Innovation& innovation, int row);
  void strike(std::size_t member, std::span<const Stamp> among, Address aircraft, float weight);
  void upset(std::size_t member, const JointFilter::Spread& by);
  void note_jolts(std::span<const Stamp> stamps, const Trial& trial, Address aircraft);
  void note_no_place(std::span<const Stamp> stamps, NoTrial reason, Address aircraft,
                     WallTime came);
  void note_unrest(double mean_square);
  void count_jolts();
  void measure_all_anew();

  ClockBelief belief_;
  ClockFinder finder_;
  WallTime stepped_at_;
  Duration behind_{};  // The epoch, behind the last reply.
  boost::container::flat_map<Address, Seen> aircraft_;
  WallTime upheaval_at_;
  float misfit_share_ = 0;  // Of recent replies.
  float unrest_ = 0;        // The mean square of the last few's misfits, in standard deviations.
  std::uint32_t failures_ = 0;  // Replies that fitted nothing, less those that did.
};

}  // namespace wam::engine
