// Who a program is, and whom it trusts: a certificate with its key, and the cluster's authority.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "geo/time.h"

struct ssl_ctx_st;

namespace wam::net {

enum class Role : std::uint8_t {
  kNode,
  kStation,
  kConcentrator,  // Speaks for any station.
  kConsumer,
  kOperator,
  kMaintainer,
  kViewer,
  kAuthority,  // Never in a bundle: a command that has the authority's key makes one for itself.
  kArchivist,  // A viewer who may also read history.
};

[[nodiscard]] constexpr bool may_read_history(Role role) {
  return role == Role::kArchivist || role == Role::kOperator || role == Role::kNode;
}

[[nodiscard]] std::string_view role_name(Role role);
[[nodiscard]] std::optional<Role> role_named(std::string_view name);

// A new certificate must work on a machine whose clock is behind, even by a time zone.
constexpr Duration kBackdating = 48h;

// What a certificate says of its holder.
struct Holder {
  Role role = Role::kConsumer;
  std::uint32_t number = 0;  // A node's or station's id.
  std::string name;
  std::string serial;  // Lower-case hex.
  WallTime expires;
  WallTime issued;
};

// Throws Error.
[[nodiscard]] Holder read_holder(const std::filesystem::path& certificate);

// The three PEM files of one holder.
struct KeyFiles {
  std::filesystem::path authority;    // authority.crt
  std::filesystem::path certificate;  // certificate.crt
  std::filesystem::path key;          // private.key

  [[nodiscard]] static KeyFiles in(const std::filesystem::path& folder);
};

// Cheap to copy, and safe to share between threads.
class Credentials {
 public:
  // Throws Error if a file is missing, does not match the others, or has expired.
  explicit Credentials(const KeyFiles& files);

  [[nodiscard]] const Holder& holder() const { return holder_; }
  // A digest of the authority's certificate, which is in every bundle and in no handshake.
  [[nodiscard]] const std::string& watchword() const { return watchword_; }
  [[nodiscard]] ssl_ctx_st* context() const { return context_.get(); }

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  Holder holder_;
  std::string watchword_;
};

}  // namespace wam::net
