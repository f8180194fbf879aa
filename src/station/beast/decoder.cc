#include "station/beast/decoder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "radio/lost_lock.h"
#include "station/run.h"

namespace wam::station::beast {
namespace {

constexpr StampPoints kBeastPoints{64us, 64us, 20'300ns};
constexpr Duration kStatusWithin = 1500ms;  // One comes each second.
constexpr std::size_t kMostAwaiting = 50'000;

// All zeros and all ones stand for no time. Decoders' other marks are 0xFF00, "MLA" and any byte.
bool is_synthetic(std::uint64_t stamp) {
  return stamp == 0 || stamp == 0xFFFFFFFFFFFF || stamp >> 8 == 0xFF004D4C41;
}

// In tenths of a decibel, which is as fine as the byte resolves.
std::int16_t centi_dbfs(std::uint8_t signal) {
  const double amplitude = std::max(0.5, static_cast<double>(signal)) / 255;
  return static_cast<std::int16_t>(10 * std::lround(200 * std::log10(amplitude)));
}

}  // namespace

const std::map<std::string, Receiver>& known_receivers() {
  // Decoders and beast-splitter pass Mode A/C only while a client asks. To a Radarcape, g means
  // "no GPS time", for all its clients, so it is sent only to what is surely a Beast.
  static const std::map<std::string, Receiver> kReceivers{
      {"beast", {StampKind::kCounter, kBeastPoints, "dJ"}},
      {"readsb", {StampKind::kCounter, kBeastPoints, "J"}},
      {"dump1090-fa", {StampKind::kCounter, kBeastPoints, "J"}},
      {"dump1090-mutability", {StampKind::kCounter, {}}},
      {"radarcape", {StampKind::kGps, {64us, 120us, 20'300ns}, "dJ", "CdEJ"}},
  };
  return kReceivers;
}

Decoder::Decoder(StationId station, const Receiver& receiver, Pace pace)
    : station_(station), receiver_(receiver), pace_(pace), clock_(receiver.stamps, pace) {}

void Decoder::decode(ByteView bytes, SteadyTime now, WallTime wall,
                     std::vector<Reception>& receptions) {
  counters_.bytes += bytes.size();
  messages_.clear();
  parser_.parse(bytes, messages_);
  for (const Message& message : messages_) {
    counters_.near_garbage += message.is_near_garbage ? 1 : 0;
    if (message.is_status) {
      if (!message.is_near_garbage) {
        on_status(message.frame, now, wall);
      }
    } else if (is_synthetic(message.stamp)) {
      const bool keep_alive = message.stamp == 0 && message.frame == Frame{};
      counters_.synthetic += keep_alive ? 0 : 1;
    } else {
      ++stamps_;
      clock_.read(message, now, wall, timed_);
      first_frame_at_ = first_frame_at_.value_or(now);
    }
    if (!awaits_status(now)) {
      pass_on(wall, receptions);
    }
  }
  if (!awaits_status(now)) {
    pass_on(wall, receptions);
  }
}

// Only a status says what GPS stamps mean. A relay may pass none on.
bool Decoder::awaits_status(SteadyTime now) const {
  return receiver_.stamps == StampKind::kGps && !has_status_ && counters_.receptions == 0 &&
         !timed_.empty() && now - *first_frame_at_ < kStatusWithin &&
         timed_.back().stamped - timed_.front().stamped < kStatusWithin &&
         timed_.size() < kMostAwaiting;
}

void Decoder::finish(WallTime wall, std::vector<Reception>& receptions) {
  clock_.finish(wall, timed_);
  pass_on(wall, receptions);
}

void Decoder::pass_on(WallTime wall, std::vector<Reception>& receptions) {
  for (auto& [message, stamped] : timed_) {
    Frame& frame = message.frame;
    const StationTime arrival = stamped - stamped_after(frame);
    if (arrival.ns < 0 || arrival.ns >= kLatestTimeNs) {
      continue;
    }
    if (frame.is_mode_ac()) {  // These three bits stand for no pulse.
      frame.bytes[0] &= 0x77;
      frame.bytes[1] &= 0xF7;
    }
    receptions.push_back(
        {arrival, nearest_sendable(wall), station_, centi_dbfs(message.signal), frame});
    ++counters_.receptions;
    if (std::exchange(lost_lock_is_news_, false)) {  // A status has no stamp of its own.
      receptions.push_back({arrival, nearest_sendable(wall), station_, 0, kLostLock});
    }
  }
  timed_.clear();
}

// Only a Radarcape sends these, once a second. Garbage that looks like one must not change the
// clock of another receiver, which would never put it right.
void Decoder::on_status(const Frame& status, SteadyTime now, WallTime wall) {
  const bool gps = (status.bytes[0] & 0x10) != 0;
  const bool true_utc = (status.bytes[2] & 0x80) != 0;
  if (receiver_.stamps != StampKind::kGps) {
    counters_.statuses_at_odds += gps ? 1 : 0;
    return;
  }
  if (const StampKind kind = gps ? StampKind::kGps : StampKind::kCounter; kind != clock_.kind()) {
    clock_ = StampClock(kind, pace_);
    for (const TimedMessage& misread : std::exchange(timed_, {})) {
      clock_.read(misread.message, now, wall, timed_);
    }
  }
  has_status_ = true;
  gps_ahead_ = gps && !true_utc ? 1s : 0s;
  // It tracks satellites, has enough of them, and is in step. Two more bits are of the antenna and
  // UTC.
  constexpr std::uint8_t kLocked = 0x16;
  const std::uint8_t bits = status.bytes[2];
  // It stamps by its own counter until it knows UTC. Some firmware always sets the counter's bit.
  const bool awaits_utc = (bits & 0x20) != 0 && (bits & 0x08) == 0;
  tells_of_lock_ = tells_of_lock_ || (true_utc && (bits & 0x7F) != 0);
  lost_lock_is_news_ = gps && tells_of_lock_ && ((bits & kLocked) != kLocked || awaits_utc);
}

Duration Decoder::stamped_after(const Frame& frame) const {
  const StampPoints& points = clock_.kind() == receiver_.stamps ? receiver_.points : kBeastPoints;
  if (frame.is_mode_ac()) {
    return gps_ahead_ + points.mode_ac;
  }
  return gps_ahead_ + (frame.size == 7 ? points.short_frame : points.long_frame);
}

void Decoder::restart_stream() {
  counters_.garbage_bytes += parser_.garbage_bytes();
  parser_ = {};
}

Decoder::Counters Decoder::counters() const {
  Counters counters = counters_;
  counters.bad_stamps = stamps_ - counters_.receptions - timed_.size();
  counters.garbage_bytes += parser_.garbage_bytes();
  return counters;
}

}  // namespace wam::station::beast
