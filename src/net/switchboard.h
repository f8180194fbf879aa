// What a client's logic (a station's sender, a consumer's merger) needs from the world, and what it
// hears back. The real switchboard has TLS behind it; a test's has a script or a seed.
#pragma once

#include <compare>
#include <string>

#include "base/bytes.h"
#include "geo/time.h"
#include "recording/settings.h"

namespace wam::net {

// One connection. A client has at most two to a node.
struct Line {
  recording::NodeId node = 0;
  bool bulk = false;

  // NOLINTNEXTLINE(readability-implicit-bool-conversion): in code that the compiler writes.
  auto operator<=>(const Line&) const = default;
};

// Never calls back from inside one of these.
class Switchboard {
 public:
  virtual ~Switchboard() = default;

  [[nodiscard]] virtual SteadyTime now() const = 0;
  [[nodiscard]] virtual WallTime wall_clock() const = 0;
  virtual void warn(const std::string& message) = 0;

  [[nodiscard]] virtual Duration least_round_trip(Line /*line*/) const { return {}; }

  // Closes the lines to nodes with these certificates, and refuses them from now on.
  virtual void revoke(const std::vector<std::string>& /*serials*/) {}

  // One attempt, which ends in on_open() or on_closed().
  virtual void dial(const recording::Member& node, bool bulk) = 0;
  virtual void hang_up(Line line) = 0;  // Nothing more is heard of it.
  // A whole envelope, on an open line. It arrives in order, or the line closes.
  virtual void send(Line line, Bytes message) = 0;
};

class Caller {
 public:
  virtual ~Caller() = default;

  virtual void on_open(Line line) = 0;
  virtual void on_message(Line line, ByteView message) = 0;  // Not yet checked.
  virtual void on_closed(Line line, const std::string& reason) = 0;

  // Does what is due, and returns when to call it next. Call it after each of the others too.
  virtual SteadyTime poll() = 0;
};

}  // namespace wam::net
