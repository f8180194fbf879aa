// Runs a TLS handshake over a connected socket.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/secure_socket.h"
#include "net/socket.h"

namespace wam::net {

class Handshake {
 public:
  // Gets the socket, or null and the reason. It may destroy the handshake.
  using Done = std::function<void(std::unique_ptr<SecureSocket>, const std::string& failure)>;

  using OnHeld = std::function<void(TlsSession::Claims)>;

  // With `on_held`, a server calls that and waits before its first costly step (see TlsSession).
  Handshake(Loop& loop, Descriptor connected, std::unique_ptr<TlsSession> tls, Duration timeout,
            Done done, OnHeld on_held = {});

  void let_in();  // After `on_held`. It may call `done`.

 private:
  void advance();
  void finish(const Failure& failure);

  Socket socket_;
  Timer deadline_;
  std::unique_ptr<TlsSession> tls_;
  Bytes plaintext_;
  std::size_t received_bytes_ = 0;
  Done done_;
  OnHeld on_held_;
};

}  // namespace wam::net
