// Turns one receiver's Beast stream into receptions, timed at the start of each reply.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "station/beast/parser.h"
#include "station/beast/stamp_clock.h"

namespace wam::station::beast {

// How long after the start of a reply a receiver stamps it. A microsecond is 300 m.
struct StampPoints {
  Duration short_frame{};
  Duration long_frame{};
  Duration mode_ac{};
};

struct Receiver {
  StampKind stamps = StampKind::kCounter;
  StampPoints points;
  // The Beast's settings, as input.h names them, to ask for by each way of connecting.
  std::string_view tcp_settings;
  std::string_view serial_settings = "CdEgJ";
};

// By the names that users give.
[[nodiscard]] const std::map<std::string, Receiver>& known_receivers();

class Decoder {
 public:
  struct Counters {
    std::uint64_t receptions = 0;
    std::uint64_t synthetic = 0;  // Results of multilateration, and frames with no time.
    std::uint64_t bad_stamps = 0;
    std::uint64_t bytes = 0;
    std::uint64_t garbage_bytes = 0;
    std::uint64_t near_garbage = 0;      // Messages.
    std::uint64_t statuses_at_odds = 0;  // They say GPS time, of a receiver said to have none.

    // Whether over 1 / `divisor` of the bytes since `before` are garbage, beyond the part of a
    // message with which any capture may begin.
    [[nodiscard]] bool has_garbage_over(unsigned divisor, const Counters& before) const {
      constexpr std::uint64_t kLongestMessage = 44;
      return garbage_bytes - before.garbage_bytes >
             kLongestMessage + (bytes - before.bytes) / divisor;
    }
    // Over 1% of the bytes are garbage, or of the messages have some after them. A copy in text
    // mode adds few bytes, and spoils a message with each.
    [[nodiscard]] bool shows_damage() const {
      return has_garbage_over(100, {}) || near_garbage / 2 > 1 + receptions / 100;
    }
  };

  Decoder(StationId station, const Receiver& receiver, Pace pace = Pace::kLive);

  // Appends the receptions that `bytes` complete, which arrived at this time. Safe on any bytes.
  void decode(ByteView bytes, SteadyTime now, WallTime wall, std::vector<Reception>& receptions);

  // At the end of the stream: appends the receptions that were waiting for a stamp or a status.
  void finish(WallTime wall, std::vector<Reception>& receptions);

  // Drops a message that was cut short by the end of a connection.
  void restart_stream();

  [[nodiscard]] Counters counters() const;
  [[nodiscard]] std::size_t withheld() const { return timed_.size(); }  // They await a status.

 private:
  void on_status(const Frame& status, SteadyTime now, WallTime wall);
  [[nodiscard]] bool awaits_status(SteadyTime now) const;
  void pass_on(WallTime wall, std::vector<Reception>& receptions);
  [[nodiscard]] Duration stamped_after(const Frame& frame) const;

  StationId station_;
  Receiver receiver_;
  Pace pace_;
  Parser parser_;
  StampClock clock_;
  std::optional<SteadyTime> first_frame_at_;
  bool has_status_ = false;
  Duration gps_ahead_{};
  bool tells_of_lock_ = false;  // Some firmware leaves those bits clear.
  bool lost_lock_is_news_ = false;
  std::vector<Message> messages_;
  std::vector<TimedMessage> timed_;
  std::uint64_t stamps_ = 0;
  Counters counters_;
};

}  // namespace wam::station::beast
