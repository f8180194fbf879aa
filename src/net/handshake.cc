#include "net/handshake.h"

#include <array>

namespace wam::net {
namespace {

// Ours take under 2 KB. The limit bounds what a stranger can make a node hold.
constexpr std::size_t kMaxHandshakeBytes = 32 << 10;

}  // namespace

Handshake::Handshake(Loop& loop, Descriptor connected, std::unique_ptr<TlsSession> tls,
                     Duration timeout, Done done, OnHeld on_held)
    : socket_(loop, std::move(connected)),
      deadline_(loop),
      tls_(std::move(tls)),
      done_(std::move(done)),
      on_held_(std::move(on_held)) {
  if (on_held_) {
    tls_->hold();
  }
  deadline_.after(timeout, [this] {
    socket_.reset_on_close();
    finish("no answer to the TLS handshake");
  });
  socket_.when_writable([this] { advance(); });
}

void Handshake::let_in() {
  tls_->let_in();
  advance();
}

void Handshake::advance() {
  std::array<std::uint8_t, 4096> buffer{};
  const Transfer input = socket_.read(buffer);
  received_bytes_ += input.bytes;
  Failure failure = input.failure;
  if (!failure) {
    failure = tls_->receive(ByteView(buffer).first(input.bytes), plaintext_);
  }
  // A flight of the handshake, or an alert, always fits in a new socket's buffer.
  if (Bytes& output = tls_->outgoing(); !output.empty()) {
    if (socket_.write(output).bytes != output.size() && !failure) {
      failure = "closed during the TLS handshake";
    }
    output.clear();
  }
  if (failure || tls_->established()) {
    finish(failure);
  } else if (received_bytes_ > kMaxHandshakeBytes) {
    finish("the TLS handshake is too long");
  } else if (tls_->is_held()) {
    on_held_(tls_->claims());
  } else {
    socket_.when_readable([this] { advance(); });
  }
}

void Handshake::finish(const Failure& failure) {
  deadline_.cancel();
  auto secured = std::make_unique<SecureSocket>(
      SecureSocket{socket_.release(), std::move(tls_), std::move(plaintext_)});
  if (failure) {
    secured.reset();
  }
  std::exchange(done_, nullptr)(std::move(secured), failure.value_or(""));
}

}  // namespace wam::net
