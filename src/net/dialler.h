// Keeps one connection to a node open: dials, and dials again whenever it fails.
//
// Handlers run on the loop, never from inside a call to the dialler, and never after it has been
// destroyed. A handler may destroy the dialler.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/connection.h"
#include "recording/settings.h"

namespace wam::net {

struct DiallerOptions {
  ConnectionOptions connection;
  // A link may be 2 s late each way, and a node may keep a caller waiting for its turn.
  // TCP repeats its first packet ever more rarely, so within a longer one another attempt joins
  // every 2 s, and the first to connect is used.
  Duration connect_timeout = 6s;
  Duration handshake_timeout = 9s;
  // The wait between attempts doubles from the first to the longest, and varies at random so that
  // many clients do not return together.
  Duration first_retry = 50ms;
  Duration longest_retry = 1s;
  std::vector<std::string> revoked;  // Serial numbers of nodes' certificates to refuse.
  bool reads_history = false;        // The connection is for protocol/history_protocol.h alone.
};

// Each is optional.
struct DiallerHandlers {
  // The node may yet refuse our certificate: TLS 1.3 tells a client so only afterwards.
  std::function<void()> on_open;
  std::function<void(ByteView)> on_message;
  // An open connection has ended, or an attempt has failed. What was queued is gone.
  std::function<void(const std::string& reason)> on_closed;
  std::function<void()> on_drained;
};

class Dialler {
 public:
  // Accepts only a peer that holds the certificate of `node`.
  Dialler(Loop& loop, Credentials credentials, recording::Member node, DiallerOptions options,
          DiallerHandlers handlers);
  ~Dialler();
  Dialler(const Dialler&) = delete;
  Dialler& operator=(const Dialler&) = delete;

  [[nodiscard]] bool is_open() const;
  [[nodiscard]] const recording::Member& node() const;
  [[nodiscard]] const Holder* peer() const;  // Null unless open.
  [[nodiscard]] Duration least_round_trip() const;

  // As for Connection. Nothing is queued while no connection is open.
  bool send(SharedBytes message);
  [[nodiscard]] std::size_t unsent_bytes() const;
  void pause(bool paused);

  // Replaces those of the options, and redials if the peer's is among them.
  void set_revoked(std::vector<std::string> serials);

  // Drops the connection, without on_closed, and dials again after the usual wait.
  void redial();

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace wam::net
