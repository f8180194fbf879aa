#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"
#include "net/connection.h"
#include "net/openssl.h"

namespace wam::net {
namespace {

// Claims are offered as protocols, in ALPN (RFC 7301). No server ever selects one.
constexpr std::string_view kUrgent = "wam-urgent";
constexpr std::string_view kHistory = "wam-history";

void offer(Bytes& protocols, std::string_view name) {
  protocols.push_back(static_cast<std::uint8_t>(name.size()));
  protocols.insert(protocols.end(), name.begin(), name.end());
}

}  // namespace

// OpenSSL reads straight from incoming_, and writes straight to outgoing_.
struct TlsSession::Callbacks {
  static int read(BIO* bio, char* into, std::size_t size, std::size_t* done) {
    ByteView& incoming = static_cast<TlsSession*>(BIO_get_data(bio))->incoming_;
    BIO_clear_retry_flags(bio);
    *done = std::min(size, incoming.size());
    if (*done == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    std::memcpy(into, incoming.data(), *done);
    incoming = incoming.subspan(*done);
    return 1;
  }

  static int write(BIO* bio, const char* from, std::size_t size, std::size_t* done) {
    Bytes& outgoing = static_cast<TlsSession*>(BIO_get_data(bio))->outgoing_;
    const auto* first = reinterpret_cast<const std::uint8_t*>(from);
    outgoing.insert(outgoing.end(), first, first + size);
    *done = size;
    return 1;
  }

  static long control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "wam");
      BIO_meth_set_read_ex(made, read);
      BIO_meth_set_write_ex(made, write);
      BIO_meth_set_ctrl(made, control);
      return made;
    }();
    return method;
  }

  static int greet(SSL* ssl, int* /*alert*/, void* /*unused*/) {
    const std::uint8_t* offered = nullptr;
    std::size_t size = 0;
    SSL_client_hello_get0_ext(ssl, TLSEXT_TYPE_application_layer_protocol_negotiation, &offered,
                              &size);
    auto& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
    const auto has = [&](std::string_view name) {
      return !std::ranges::search(ByteView(offered, size), name).empty();
    };
    session.claims_ = {.is_urgent = has(kUrgent),
                       .is_insider = has(session.watchword_),
                       .reads_history = has(kHistory)};
    return session.holds_ ? SSL_CLIENT_HELLO_RETRY : SSL_CLIENT_HELLO_SUCCESS;
  }

  static int verify(int signed_by_authority, X509_STORE_CTX* store) {
    auto* ssl =
        static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
    // What the authority has signed has been made, so this shows only that our clock is slow.
    if (signed_by_authority != 1 && SSL_is_server(ssl) == 0 &&
        X509_STORE_CTX_get_error(store) == X509_V_ERR_CERT_NOT_YET_VALID) {
      X509_STORE_CTX_set_error(store, X509_V_OK);
      return 1;
    }
    if (signed_by_authority != 1 || X509_STORE_CTX_get_error_depth(store) != 0) {
      return signed_by_authority;
    }
    auto& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
    const auto holder = holder_of(*X509_STORE_CTX_get_current_cert(store));
    const Verdict verdict = holder ? session.admit_(*holder) : Verdict::kWrongHolder;
    if (verdict != Verdict::kWelcome) {
      X509_STORE_CTX_set_error(store, verdict == Verdict::kRevoked ? X509_V_ERR_CERT_REVOKED
                                                                   : X509_V_ERR_HOSTNAME_MISMATCH);
      return 0;
    }
    session.peer_ = *holder;
    return 1;
  }
};

TlsSession::TlsSession(const Credentials& credentials, Side side, Admit admit, bool reads_history)
    : ssl_(SSL_new(credentials.context()), SSL_free),
      watchword_(credentials.watchword()),
      admit_(std::move(admit)) {
  BIO* bio = BIO_new(Callbacks::method());
  ensure(ssl_ != nullptr && bio != nullptr, "OpenSSL can make a session");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, Callbacks::verify);
  if (side == Side::kClient) {
    SSL_set_connect_state(ssl_.get());
    Bytes protocols;
    offer(protocols, watchword_);
    if (const Role role = credentials.holder().role;
        role != Role::kStation && role != Role::kConcentrator) {
      offer(protocols, kUrgent);
    }
    if (reads_history) {
      offer(protocols, kHistory);
    }
    SSL_set_alpn_protos(ssl_.get(), protocols.data(), static_cast<unsigned>(protocols.size()));
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

TlsSession::~TlsSession() = default;

void TlsSession::prepare(SSL_CTX* context) {
  SSL_CTX_set_client_hello_cb(context, Callbacks::greet, nullptr);
}

bool TlsSession::is_held() const { return SSL_want_client_hello_cb(ssl_.get()); }

std::optional<std::string> TlsSession::receive(ByteView ciphertext, Bytes& plaintext) {
  incoming_ = ciphertext;
  if (ERR_peek_error() != 0) {  // Looking costs a tenth of clearing.
    ERR_clear_error();  // The queue is the thread's, and failure() must see only this session's.
  }
  // Room for a whole record, so that none is left half-read inside OpenSSL.
  thread_local std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  do {
    std::size_t size = 0;
    if (SSL_read_ex(ssl_.get(), record.data(), record.size(), &size) != 1) {
      incoming_ = {};
      return SSL_want_read(ssl_.get()) || is_held() ? std::nullopt : std::optional(failure());
    }
    plaintext.insert(plaintext.end(), record.begin(), record.begin() + size);
  } while (!incoming_.empty());
  return std::nullopt;
}

void TlsSession::send(ByteView plaintext) {
  records_on_key_ += 1 + plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH;
  if (records_on_key_ > kRecordsPerKey) {
    records_on_key_ = 0;
    SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);  // It goes out with this write.
  }
  std::size_t written = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written) != 1) {
    ERR_clear_error();
  }
}

bool TlsSession::established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

std::string TlsSession::failure() const {
  const bool orderly = ERR_peek_last_error() == 0;
  const int reason = ERR_GET_REASON(ERR_peek_last_error());
  std::string text = openssl_error();
  const long verdict = SSL_get_verify_result(ssl_.get());
  if (verdict == X509_V_ERR_HOSTNAME_MISMATCH) {
    return "its certificate is that of another holder";
  }
  if (verdict != X509_V_OK) {
    return fmt::format("its certificate was refused: {}", X509_verify_cert_error_string(verdict));
  }
  switch (reason) {
    case SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED:
      return std::string(kWeAreRevoked);
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
      return "our certificate has expired";
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
      return "our certificate is from another authority";
    default:
      return orderly ? "closed by the peer" : text;
  }
}

}  // namespace wam::net
