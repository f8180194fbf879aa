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
#include "engine/mode_ac/degarbling/free_receptions.h"
#include "engine/mode_ac/degarbling/gated.h"
#include "engine/mode_ac/degarbling/search_gate.h"

namespace wam::engine {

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
  using Readings = boost::container::static_vector<Reading, ExpectedCodes::static_capacity + 1>;

  // Nothing may be added to `pool` or claimed while it lives.
  GatedReceptions(const Pool& pool, const Context& context)
      : pool_(pool), context_(context), free_(pool, context) {}

  // Forgets the last gate. False if too few stations have heard anything. Send times are then
  // reckoned from the gate's middle. The rest needs `gate` to last.
  bool aim(const SearchGate& gate, const DetectionRates& rates);
  // Of the receptions of replies sent from `from` until `to`, within the gate's span, gives those
  // that may be among the gate's fewest within a window. Returns how many it went through.
  std::size_t list(NetworkTime from, NetworkTime to, std::vector<Gated>& clustered);

  [[nodiscard]] boost::container::static_vector<Gated, 2 * kMostCues> near(double sent_m,
                                                                           double within_m) const;
  // The implied send times of one reply seldom lie farther apart than this.
  [[nodiscard]] double window_m() const { return window_m_; }
  [[nodiscard]] Readings readings(NetworkTime from, NetworkTime to) const;

  [[nodiscard]] Pool::Place place_of(const Gated& one) const {
    return {stations_[one.view], free_.rows()[one.place]};
  }
  [[nodiscard]] Cue cue_of(const Gated& one, const Reading& reading) const;
  // That it is of this aircraft and that no other station heard it, before any other is seen.
  [[nodiscard]] double first_odds(const Gated& one, const Reading& reading) const;
  [[nodiscard]] const Eigen::Matrix3d& axes() const { return axes_; }  // East, north and up.

 private:
  template <class Value>
  using ByView = std::array<Value, DetectionRates::kMost>;
  using Places = ByView<std::uint32_t>;

  void list_views(const DetectionRates& rates);
  void prefetch_stations(const DetectionRates& rates) const;
  void face();
  void set_window();
  [[nodiscard]] Places first_from(NetworkTime heard) const;
  [[nodiscard]] std::int32_t bound_ns(double sent_m, int side) const;
  [[nodiscard]] Places first_sent_from(std::int32_t sent_ns) const;
  template <class Test>
  std::size_t list_clustered(const Places& firsts, const Places& ends,
                             std::vector<Gated>& clustered, Test may_be_sent) const;
  [[nodiscard]] Gated gated_at(std::size_t view, std::uint32_t place) const;
  [[nodiscard]] int overlaps(const Gated& one) const;
  [[nodiscard]] double worth(const Gated& one, const Reading& reading, int overlaps) const;

  const Pool& pool_;
  const Context& context_;
  FreeReceptions free_;
  const SearchGate* gate_ = nullptr;

  // A view is how one station sees the aircraft.
  std::size_t view_count_ = 0;
  ByView<CellIndex::List> lists_;
  ByView<StationIndex> stations_{};
  ByView<std::uint32_t> site_bits_{};          // As in Cue. Receivers at one site have the same.
  ByView<float> shares_{};                     // Of the replies, those that it hears.
  std::array<ByView<float>, 3> directions_{};  // As in Cue.
  ByView<float> variances_m2_{};               // Besides that of a reception.
  ByView<float> paths_m_{};
  ByView<std::int32_t> flights_ns_{};
  ByView<float> dopplers_{};  // Less 1.
  double unheard_ = 1;        // The chance that no station hears a reply.
  Eigen::Matrix3d axes_ = Eigen::Matrix3d::Identity();
  double most_doppler_ = 0;
  double window_m_ = 0;
  double epoch_m_ = 0;  // From the gate's middle to the epoch of the free receptions.
};

}  // namespace wam::engine
