// The pool as one aircraft sees it: the send time that each free reception implies, and what it is
// worth as a sign of a reply, given its code and the clutter at its station.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/mode_ac/degarbling/agreement.h"
#include "engine/mode_ac/degarbling/detection_rates.h"
#include "engine/mode_ac/degarbling/gated.h"
#include "engine/mode_ac/degarbling/pool.h"
#include "engine/mode_ac/degarbling/search_gate.h"

namespace wam::engine {

static_assert(Pool::kMostKept <= UINT16_MAX);

// A code that a reply may have, and the shares of the clutter that would pass for it.
struct Reading {
  std::optional<ExpectedCode> code;  // Empty for any other.
  double share = 0;                  // Of the aircraft's replies.
  double intact_share = 0;
  double garbled_share = 0;

  [[nodiscard]] bool allows(Code heard) const { return !code || holds(heard, code->code); }
};

class GatedReceptions {
 public:
  // Nothing may be added to `pool` while it lives.
  GatedReceptions(const Pool& pool, const Context& context) : pool_(pool), context_(context) {}

  // Forgets the last gate. False if too few stations have heard anything.
  bool list(const SearchGate& gate, const DetectionRates& rates);

  [[nodiscard]] std::size_t count() const { return count_; }
  // A sorted part of them that holds every four within a window.
  [[nodiscard]] std::span<const Gated> clustered() const { return clustered_; }
  [[nodiscard]] boost::container::static_vector<Gated, 2 * kMostCues> near(double sent_m,
                                                                           double within_m) const;
  // The implied send times of one reply seldom lie farther apart than this.
  [[nodiscard]] double window_m() const { return window_m_; }
  [[nodiscard]] std::span<const Reading> readings(const SearchGate& gate);

  [[nodiscard]] Pool::Place place_of(const Gated& one) const {
    return {views_[one.view].station, one.row};
  }
  [[nodiscard]] Cue cue_of(const Gated& one, const Reading& reading) const;
  // That it is of this aircraft and that no other station heard it, before any other is seen.
  [[nodiscard]] double first_odds(const Gated& one, const Reading& reading) const;
  [[nodiscard]] const Eigen::Matrix3d& axes() const { return axes_; }  // East, north and up.

 private:
  // How one station sees the aircraft.
  struct View {
    StationIndex station = 0;
    IslandId island = 0;
    std::uint32_t first_row = 0;
    std::uint32_t end_row = 0;
    double share = 0;  // Of the replies, those that it hears.
    Eigen::Vector3d direction = Eigen::Vector3d::Zero();
    double variance_m2 = 0;  // Besides that of a reception.
    double path_m = 0;
    double doppler = 1;
    std::size_t end = 0;  // Of its receptions in `marks_`.
  };

  // A station, and the rows that the last gate there could use. The next gate is mostly of the same
  // span, or of the one before or after.
  struct Ear {
    StationId id = 0;
    bool usable = false;
    IslandId island = 0;
    StationIndex station = 0;
    std::uint32_t first_row = 0;
    std::uint32_t end_row = 0;
    NetworkTime from;
    NetworkTime to;
  };

  // All that is kept of most receptions, since nine in ten agree with no others.
  struct Mark {
    std::uint16_t bin;  // Of its send time: half a window wide, and counted round and round.
    std::uint16_t row;
  };

  [[nodiscard]] const Ear& ear_for(StationId id, NetworkTime from, NetworkTime to);
  void move_to(NetworkTime from, NetworkTime to, Ear& ear) const;
  void prefetch_new_ears(const DetectionRates& rates) const;
  void list_views(const SearchGate& gate, const DetectionRates& rates);
  void face(const SearchGate& gate);
  [[nodiscard]] double window_for(const SearchGate& gate) const;
  void mark(const SearchGate& gate, std::size_t bin_count, std::uint8_t* bins);
  void list_timely(const SearchGate& gate);
  void list_clustered(const std::uint8_t* bins);
  [[nodiscard]] Gated gated_at(std::size_t view, std::uint16_t row) const;
  [[nodiscard]] int overlaps(const Gated& one) const;
  [[nodiscard]] double worth(const Gated& one, const Reading& reading, int overlaps) const;

  const Pool& pool_;
  const Context& context_;
  boost::container::static_vector<View, DetectionRates::kMost> views_;
  boost::container::static_vector<Reading, ExpectedCodes::static_capacity + 1> readings_;
  std::array<Ear, 256> ears_;  // By the low bits of the id.
  double unheard_ = 1;         // The chance that no station hears a reply.
  Eigen::Matrix3d axes_ = Eigen::Matrix3d::Identity();
  double window_m_ = 0;
  NetworkTime middle_;
  // The first `count_` of each are the gate's, by view and then by time. Neither ever shrinks.
  std::vector<Mark> marks_;
  std::vector<Code> codes_;
  std::vector<Gated> clustered_;
  std::size_t count_ = 0;
  std::size_t free_count_ = 0;  // With those whose codes rule them out.
};

}  // namespace wam::engine
