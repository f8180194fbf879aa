#include "net/openssl.h"

#include <openssl/err.h>
#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <ctime>

#include "base/error.h"

namespace wam::net {
namespace {

Owned<BIO, BIO_free> open_file(const std::filesystem::path& path) {
  Owned<BIO, BIO_free> file(BIO_new_file(path.c_str(), "re"));
  if (!file) {
    const int cause = errno;
    ERR_clear_error();
    throw Error("{}: {}", path.string(), std::strerror(cause));
  }
  return file;
}

std::string subject_field(const X509& certificate, int field) {
  std::array<char, 128> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field, text.data(), text.size());
  return text.data();
}

}  // namespace

std::string openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown TLS error";
}

Certificate read_certificate(const std::filesystem::path& path) {
  Certificate certificate(PEM_read_bio_X509(open_file(path).get(), nullptr, nullptr, nullptr));
  if (!certificate) {
    throw Error("{}: not a PEM certificate: {}", path.string(), openssl_error());
  }
  return certificate;
}

PrivateKey read_private_key(const std::filesystem::path& path) {
  const auto no_password = [](char*, int, int, void*) { return -1; };
  PrivateKey key(PEM_read_bio_PrivateKey(open_file(path).get(), nullptr, no_password, nullptr));
  if (!key) {
    throw Error("{}: not a PEM private key: {}", path.string(), openssl_error());
  }
  using std::filesystem::perms;
  if ((std::filesystem::status(path).permissions() & (perms::group_all | perms::others_all)) !=
      perms::none) {
    throw Error("{0}: others can read this key; run: chmod 600 {0}", path.string());
  }
  return key;
}

std::string serial_of(const X509& certificate) {
  const ASN1_INTEGER* number = X509_get0_serialNumber(&certificate);
  std::string text;
  for (int i = 0; i < ASN1_STRING_length(number); ++i) {
    text += fmt::format("{:02x}", ASN1_STRING_get0_data(number)[i]);
  }
  return text;
}

std::optional<Holder> holder_of(const X509& certificate) {
  const auto role = role_named(subject_field(certificate, NID_organizationalUnitName));
  const std::string digits = subject_field(certificate, NID_serialNumber);
  std::uint32_t number = 0;
  std::tm start{};
  std::tm expiry{};
  if (!role ||
      std::from_chars(digits.data(), digits.data() + digits.size(), number).ec != std::errc{} ||
      ASN1_TIME_to_tm(X509_get0_notBefore(&certificate), &start) != 1 ||
      ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) != 1) {
    return std::nullopt;
  }
  const auto time_of = [](std::tm& parts) {
    return WallTime{} + std::chrono::seconds(std::clamp<std::int64_t>(
                            ::timegm(&parts), 0, kLatestTimeNs / 1'000'000'000));
  };
  return Holder{.role = *role,
                .number = number,
                .name = subject_field(certificate, NID_commonName),
                .serial = serial_of(certificate),
                .expires = time_of(expiry),
                .issued = time_of(start) + kBackdating};
}

}  // namespace wam::net
