// The radar beams that are passing over a tile's crowds. Each is fitted afresh, so any number of
// radars may come and go. A plain value that serial.h can encode. Start
// another when the network description changes.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/mode_ac/interrogations/pulse_train.h"
#include "engine/mode_ac/interrogations/radar_fit.h"

namespace wam::engine {

constexpr Duration kUsualTurn = 5s;  // Of an approach radar.
// An aircraft must be placed so well to help in dating a sweep.
constexpr double kWellPlacedM = 50;

struct Pulse {
  NetworkTime time;   // Right only relative to the others of its sweep.
  NetworkTime heard;  // As in Volley.
  std::optional<Interrogation> interrogation;
  NetworkTime known_since;  // The tick in which it got that.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.time, self.heard, self.interrogation, self.known_since);
  }
};

// From when until when the replies to these dated pulses were sent, at the most.
[[nodiscard]] std::pair<NetworkTime, NetworkTime> replies_to(std::span<const Pulse> pulses);

// One pass of a radar's beam over a crowd.
struct Sweep {
  static constexpr std::size_t kMostStations = 32;

  Ecef station = Ecef::Zero();         // Where it was first heard.
  std::vector<StationIndex> stations;  // The busiest near there.
  std::vector<Pulse> pulses;           // Of the last second, by rising time.
  std::uint32_t first_number = 0;      // Of those, counted from the sweep's first.
  NetworkTime began;
  Volley last;
  bool ended = false;
  std::optional<RadarFit> radar;

  [[nodiscard]] std::size_t count() const { return first_number + pulses.size(); }
  [[nodiscard]] bool covers(const Ecef& position) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.station, self.stations, self.pulses, self.first_number, self.began,
                    self.last, self.ended, self.radar);
  }
};

// Where aircraft that would date a sweep are to be looked for, without its help.
struct ScoutingArea {
  const Sweep* sweep = nullptr;
  std::optional<Beam> beam;  // Empty if it may be anywhere.

  [[nodiscard]] bool holds(const Ecef& position) const {
    return sweep->covers(position) && (!beam || beam->may_light(position));
  }
};

class Sweeps {
 public:
  // These stations hear a crowd that is hidden from the lanes. Sweeps are followed only from those
  // that have lately been named, or were quiet until lately.
  void want(std::span<const StationIndex> stations, NetworkTime now);
  [[nodiscard]] bool wanted(StationIndex station, NetworkTime now) const;

  // Finds the pulses that were answered from `from` until `to`, and dates those that it can.
  void follow(NetworkTime from, NetworkTime to, std::span<const StationIndex> stations,
              const Pool& pool, const Context& context);
  // Of a reply that is surely this aircraft's, which was placed to `sigma_m`.
  void on_reply(Target aircraft, const Ecef& position, double sigma_m, NetworkTime sent);

  [[nodiscard]] std::span<const Sweep> all() const { return sweeps_; }
  // When the replies to the dated pulses were heard, rising.
  [[nodiscard]] std::vector<NetworkTime> dated_volleys() const;
  // For the pulses from `from` until `to` that are not dated.
  [[nodiscard]] std::vector<ScoutingArea> scouting_areas(NetworkTime from, NetworkTime to) const;
  // Whether dated sweeps have lately passed over the crowd that the station hears.
  [[nodiscard]] bool serve(StationIndex station, NetworkTime now) const;
  // The one that a reply from there best answers, if it came amid the replies to any.
  [[nodiscard]] const Interrogation* behind(NetworkTime sent, const Ecef& position) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.sweeps_, self.visits_, self.wanted_, self.served_);
  }

 private:
  // A radar's beam reaches a crowd at much the same place in each turn.
  struct Visit {
    Ecef station = Ecef::Zero();
    NetworkTime began;
    Duration gap{};  // The last between its pulses.
    Beam beam;       // As it began.
  };

  void remember(const Sweep& sweep);
  void add_areas(const Sweep& sweep, NetworkTime from, NetworkTime to,
                 std::vector<ScoutingArea>& areas) const;
  void extend(Sweep& sweep, NetworkTime to, const Pool& pool);
  void begin_new(NetworkTime from, NetworkTime to, std::span<const StationIndex> stations,
                 const Pool& pool, const Context& context);

  std::vector<Sweep> sweeps_;
  std::vector<Visit> visits_;
  // When each last was.
  boost::container::flat_map<StationIndex, NetworkTime> wanted_;
  boost::container::flat_map<StationIndex, NetworkTime> served_;
};

}  // namespace wam::engine
