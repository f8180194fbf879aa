#include "net/credentials.h"

#include <fmt/format.h>
#include <openssl/ssl.h>
#include <algorithm>
#include <array>
#include <span>

#include "base/error.h"
#include "net/loop.h"
#include "net/openssl.h"
#include "net/tls_session.h"

namespace wam::net {
namespace {

constexpr std::array<std::string_view, 9> kRoleNames{"node",     "station",   "concentrator",
                                                     "consumer", "operator",  "maintainer",
                                                     "viewer",   "authority", "archivist"};

std::string watchword_of(const X509& authority) {
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> sum{};
  ensure(X509_digest(&authority, EVP_sha256(), sum.data(), nullptr) == 1, "OpenSSL has SHA-256");
  return fmt::format("wam-{:02x}", fmt::join(std::span(sum).first(8), ""));
}

}  // namespace

std::string_view role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

std::optional<Role> role_named(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) {
    return std::nullopt;
  }
  return static_cast<Role>(found - kRoleNames.begin());
}

KeyFiles KeyFiles::in(const std::filesystem::path& folder) {
  return {folder / "authority.crt", folder / "certificate.crt", folder / "private.key"};
}

Holder read_holder(const std::filesystem::path& certificate) {
  auto holder = holder_of(*read_certificate(certificate));
  if (!holder) {
    throw Error("{}: this certificate names no role; `wam issue` did not make it",
                certificate.string());
  }
  return std::move(*holder);
}

Credentials::Credentials(const KeyFiles& files)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free), holder_(read_holder(files.certificate)) {
  if (holder_.expires < wall_now()) {
    throw Error("{}: this certificate has expired; get a new one with `wam issue`",
                files.certificate.string());
  }
  SSL_CTX* context = context_.get();
  ensure(context != nullptr, "OpenSSL can make a context");
  const Certificate authority = read_certificate(files.authority);
  const Certificate certificate = read_certificate(files.certificate);
  const PrivateKey key = read_private_key(files.key);
  if (X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) != 1) {
    throw Error("{}: not signed by the authority in {}: {}", files.certificate.string(),
                files.authority.string(), openssl_error());
  }
  if (SSL_CTX_use_certificate(context, certificate.get()) != 1 ||
      SSL_CTX_use_PrivateKey(context, key.get()) != 1) {
    throw Error("{}: not the key of {}: {}", files.key.string(), files.certificate.string(),
                openssl_error());
  }
  X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get());
  watchword_ = watchword_of(*authority);

  // Ciphers and key exchange are left to the machine's OpenSSL configuration.
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  // A resumed session would skip the check for revocation.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  TlsSession::prepare(context);
}

}  // namespace wam::net
