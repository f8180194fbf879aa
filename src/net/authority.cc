#include "net/authority.h"

#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/error.h"
#include "net/loop.h"
#include "net/openssl.h"
#include "recording/whole_file.h"

namespace wam::net {
namespace {

constexpr Duration kAuthorityLifetime = 30 * 365 * 24h;

void check(bool succeeded) {
  if (!succeeded) {
    throw Error("cannot make a certificate: {}", openssl_error());
  }
}

template <class Write>
std::string written(Write write) {
  const Owned<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  check(write(memory.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

void save(const std::filesystem::path& path, const X509& certificate) {
  recording::replace_file(path,
                          written([&](BIO* to) { return PEM_write_bio_X509(to, &certificate); }));
}

void save(const std::filesystem::path& path, const EVP_PKEY& key) {
  const auto write = [&](BIO* to) {
    return PEM_write_bio_PrivateKey(to, &key, nullptr, nullptr, 0, nullptr, nullptr);
  };
  recording::replace_file(path, written(write), recording::Readers::kOwner);
}

PrivateKey new_key() {
  PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  check(key != nullptr);
  return key;
}

std::string random_serial() {
  std::uint64_t number = 0;
  check(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof number) == 1);
  return fmt::format("{:016x}", number >> 2 | std::uint64_t{1} << 62);  // Positive, and 16 digits.
}

// Null if `hex` is not a number.
Owned<ASN1_INTEGER, ASN1_INTEGER_free> serial_number(const std::string& hex) {
  BIGNUM* parsed = nullptr;
  BN_hex2bn(&parsed, hex.c_str());
  const Owned<BIGNUM, BN_free> number(parsed);
  return Owned<ASN1_INTEGER, ASN1_INTEGER_free>(number ? BN_to_ASN1_INTEGER(parsed, nullptr)
                                                       : nullptr);
}

Owned<ASN1_TIME, ASN1_TIME_free> asn1_time(WallTime time) {
  return Owned<ASN1_TIME, ASN1_TIME_free>(ASN1_TIME_set(nullptr, Duration{time.ns} / 1s));
}

Certificate draft(EVP_PKEY& key, const std::string& serial, WallTime date, Duration lifetime) {
  Certificate certificate(X509_new());
  X509* made = certificate.get();
  check(made != nullptr && X509_set_version(made, X509_VERSION_3) == 1 &&
        X509_set_serialNumber(made, serial_number(serial).get()) == 1 &&
        X509_set1_notBefore(made, asn1_time(date - kBackdating).get()) == 1 &&
        X509_set1_notAfter(made, asn1_time(wall_now() + lifetime).get()) == 1 &&
        X509_set_pubkey(made, &key) == 1);
  return certificate;
}

void add_to_subject(X509& certificate, int field, const std::string& text) {
  check(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field, MBSTRING_UTF8,
                                   reinterpret_cast<const unsigned char*>(text.c_str()), -1, -1,
                                   0) == 1);
}

void extend(X509& certificate, X509& issuer, int kind, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
  check(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

void sign(X509& certificate, X509& issuer, EVP_PKEY& key) {
  check(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1);
  extend(certificate, issuer, NID_subject_key_identifier, "hash");
  extend(certificate, issuer, NID_authority_key_identifier, "keyid");
  check(X509_sign(&certificate, &key, EVP_sha256()) > 0);
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", address ? "IP" : "DNS", host);
  }
  return names;
}

}  // namespace

struct Authority::Keys {
  Certificate certificate;
  PrivateKey key;
};

Authority Authority::create(const std::filesystem::path& folder, const std::string& name) {
  const PrivateKey key = new_key();
  const Certificate certificate = draft(*key, random_serial(), wall_now(), kAuthorityLifetime);
  add_to_subject(*certificate, NID_commonName, name);
  extend(*certificate, *certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  extend(*certificate, *certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign(*certificate, *certificate, *key);
  save(KeyFiles::in(folder).key, *key);
  save(KeyFiles::in(folder).authority, *certificate);
  return Authority(folder);
}

Authority::Authority(const std::filesystem::path& folder)
    : keys_(std::make_shared<Keys>(Keys{read_certificate(KeyFiles::in(folder).authority),
                                        read_private_key(KeyFiles::in(folder).key)})) {}

Holder Authority::issue(const Application& application, const KeyFiles& files) const {
  const PrivateKey key = new_key();
  const std::string serial = application.serial.empty() ? random_serial() : application.serial;
  const Certificate certificate =
      draft(*key, serial, std::max(wall_now(), application.earliest_date), application.lifetime);
  add_to_subject(*certificate, NID_organizationalUnitName,
                 std::string(role_name(application.role)));
  add_to_subject(*certificate, NID_serialNumber, std::to_string(application.number));
  add_to_subject(*certificate, NID_commonName, application.name);

  X509& issuer = *keys_->certificate;
  extend(*certificate, issuer, NID_basic_constraints, "critical,CA:FALSE");
  extend(*certificate, issuer, NID_key_usage, "critical,digitalSignature");
  extend(*certificate, issuer, NID_ext_key_usage,
         application.role == Role::kNode ? "serverAuth,clientAuth" : "clientAuth");
  if (!application.hosts.empty()) {
    extend(*certificate, issuer, NID_subject_alt_name, alternative_names(application.hosts));
  }
  sign(*certificate, issuer, *keys_->key);

  save(files.authority, issuer);
  save(files.key, *key);
  save(files.certificate, *certificate);
  return read_holder(files.certificate);
}

}  // namespace wam::net
