// One end of a TLS 1.3 session, with no I/O of its own: bytes go in, and bytes come out.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "net/credentials.h"

struct ssl_st;

namespace wam::net {

class TlsSession {
 public:
  enum class Side : std::uint8_t { kClient, kServer };
  enum class Verdict : std::uint8_t { kWelcome, kRevoked, kWrongHolder };

  // What a caller's first message says. Nothing has proved it yet.
  struct Claims {
    bool is_urgent = false;   // All but stations are.
    bool is_insider = false;  // It has the cluster's watchword.
    bool reads_history = false;
  };

  // TLS 1.3 allows AES-GCM about 24 million records on one key. OpenSSL leaves the counting to us,
  // and a link between nodes stays open for months.
  static constexpr std::size_t kRecordsPerKey = 1 << 16;

  // Judges a peer whose certificate the authority has signed. Called only during the handshake.
  using Admit = std::function<Verdict(const Holder&)>;

  // Only a client can claim that it `reads_history`.
  TlsSession(const Credentials& credentials, Side side, Admit admit, bool reads_history = false);
  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Takes all of `ciphertext`, which may be empty, and appends what it held to `plaintext`. Returns
  // the reason if the session is over.
  [[nodiscard]] std::optional<std::string> receive(ByteView ciphertext, Bytes& plaintext);

  // Only once established. Does nothing if the session is over.
  void send(ByteView plaintext);

  // Ciphertext for the peer. The caller removes what it has sent.
  [[nodiscard]] Bytes& outgoing() { return outgoing_; }

  // After this, a server stops at the caller's first message, before any costly step.
  void hold() { holds_ = true; }
  [[nodiscard]] bool is_held() const;
  [[nodiscard]] Claims claims() const { return claims_; }  // Once it is held.
  void let_in() { holds_ = false; }                        // The next receive() goes on.

  [[nodiscard]] bool established() const;
  [[nodiscard]] const Holder& peer() const { return peer_; }  // Only once established.

  // Once for each context, before its first session.
  static void prepare(ssl_ctx_st* context);

 private:
  struct Callbacks;

  [[nodiscard]] std::string failure() const;

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  std::string watchword_;
  Admit admit_;
  Holder peer_;
  ByteView incoming_;
  Bytes outgoing_;
  std::size_t records_on_key_ = 0;
  bool holds_ = false;
  Claims claims_;
};

}  // namespace wam::net
