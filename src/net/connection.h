// A mutual-TLS connection that carries whole envelopes (base/envelope.h). A Dialler or a Listener
// makes it.
//
// Handlers run on the loop, never from inside a call to the connection, and never after it has been
// closed or destroyed. A handler may destroy the connection.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "geo/time.h"
#include "net/credentials.h"
#include "net/loop.h"

namespace wam::net {

// The reason with which a connection ends when the peer refuses it so.
constexpr std::string_view kWeAreRevoked = "our certificate has been revoked";

struct ConnectionOptions {
  std::size_t max_message_bytes = 16 << 20;  // A longer one from the peer closes the connection.
  std::size_t max_unsent_bytes = 16 << 20;   // send() refuses once this much is waiting.
  // A zero turns each of these off.
  Duration idle_timeout{};    // Closes when nothing has arrived for this long, unless paused.
  Duration max_queue_wait{};  // Drops messages that have waited this long to be sent.
  // Sends an empty envelope about this often while it has nothing else to send.
  // Any Connection swallows it.
  Duration keep_alive{};
};

struct ConnectionHandlers {
  // One whole envelope, with its checksum not yet checked. The view ends with the call.
  std::function<void(ByteView)> on_message;
  // The peer closed, or the connection failed.
  std::function<void(const std::string& reason)> on_closed;
  // Optional: all that was queued has been handed to the kernel.
  std::function<void()> on_drained;
};

struct SecureSocket;

class Connection {
 public:
  Connection(Loop& loop, std::unique_ptr<SecureSocket> socket, const ConnectionOptions& options,
             ConnectionHandlers handlers);
  ~Connection();  // Resets the connection at once, unless close() came first.
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // Queues an envelope. Those of one turn of the loop go out in one write. False if it was not
  // queued, because the connection is closed or too much is waiting.
  bool send(SharedBytes message);
  [[nodiscard]] std::size_t unsent_bytes() const;
  // Those, and what TCP has taken but the peer has not acknowledged.
  [[nodiscard]] std::size_t undelivered_bytes() const;

  void set_options(const ConnectionOptions& options);

  // Stops or resumes reading, which slows the sender. Messages already read still arrive.
  void pause(bool paused);

  // Tries for a second to send what is queued, even if this object is destroyed meanwhile.
  void close();

  [[nodiscard]] const Holder& peer() const;
  [[nodiscard]] Duration least_round_trip() const;

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace wam::net
