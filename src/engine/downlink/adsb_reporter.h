// Passes on what one address broadcasts in ADS-B, once in each of the slots that our own reports
// have. It needs no fix. Only a position that is due is decoded; all else stays as it was sent. A
// plain value that serial.h can encode.
#pragma once

#include <array>
#include <tuple>
#include <vector>

#include "engine/cadence.h"
#include "engine/calibration/context.h"
#include "radio/adsb.h"

namespace wam::engine {

class alignas(kCacheLineBytes) AdsbReporter {
 public:
  AdsbReporter() = default;  // Only to be loaded into.
  explicit AdsbReporter(Address address) : cadence_(address) {}

  // A DF17 or 18 with sound parity. False if the frame's further receptions in this tick can add
  // nothing.
  bool hear(const Context& context, const Reception& reception, std::vector<AdsbReport>& reports);
  // The one cache line that this usually needs.
  [[nodiscard]] const void* memory_for(const Frame& frame) const;
  // Our own report, against which the next positions are checked.
  void note(const Report& report);
  // A track decodes a claim in the zone nearest itself, so it misjudges one from further away.
  void correct_distance(Report& report) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.last_, self.alarms_, self.in_step_, self.airspace_, self.cadence_,
                    self.leapt_, self.last_place_, self.ours_);
  }

 private:
  enum Kind : std::uint8_t {
    kEven,
    kOdd,
    kVelocity,
    kIdentification,
    kStatus,
    kSquawk,
    kAdvisory,
    kTargetState,
    kOperationalStatus,
    kOther,
  };
  struct Heard {
    WallTime time;
    RegisterBits bits{};
  };
  // The last of a kind that may raise an alarm, believed or not.
  struct Alarm {
    Heard heard;
    StationId station = 0;
  };
  struct Ours {
    WallTime time;
    std::int32_t lat_e6 = 0;
    std::int32_t lon_e6 = 0;
    Velocity velocity;
    AdsbVerdict verdict = AdsbVerdict::kNotHeard;
    bool shared_address = false;
  };

  [[nodiscard]] static Kind kind_of(const Frame& frame);
  [[nodiscard]] bool is_believed(Kind kind, const Heard& heard, StationId station);
  void take_position(const Context& context, const Reception& reception, WallTime time,
                     std::vector<AdsbReport>& reports);
  void follow(Kind parity, const Heard& heard, const Geodetic& station);
  [[nodiscard]] std::optional<Geodetic> place_of_pair(Kind parity) const;
  [[nodiscard]] std::optional<Geodetic> place(Kind parity) const;
  [[nodiscard]] AdsbReport report(const Frame& frame, WallTime time, const Geodetic& place) const;
  [[nodiscard]] AdsbVerdict check(const AdsbReport& report) const;

  // Whether the last position of each parity lay within reach of the one before it.
  std::array<bool, 2> in_step_{};
  Airspace airspace_ = Airspace::kTerminal;
  Cadence cadence_;
  WallTime leapt_;  // When one last did not.
  std::array<Heard, kOther> last_;
  std::array<Alarm, kAdvisory - kStatus + 1> alarms_;
  std::optional<Geodetic> last_place_;
  Ours ours_;
};

}  // namespace wam::engine
