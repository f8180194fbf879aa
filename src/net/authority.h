// A certificate authority: ECDSA keys on P-256, and certificates that name a role.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "net/credentials.h"

namespace wam::net {

constexpr Duration kCertificateLifetime = 5 * 365 * 24h;

struct Application {
  Role role = Role::kConsumer;
  std::uint32_t number = 0;
  std::string name;
  std::vector<std::string> hosts;  // Names or addresses, for peers that check them, as etcd does.
  std::string serial;              // Empty: a random one.
  Duration lifetime = kCertificateLifetime;
  WallTime earliest_date;  // In case the clock is behind a revocation of this holder.
};

// Everything here throws Error.
class Authority {
 public:
  // Writes authority.crt and private.key to `folder`.
  static Authority create(const std::filesystem::path& folder, const std::string& name);
  explicit Authority(const std::filesystem::path& folder);

  // Makes a key and its certificate, and writes all of `files`.
  Holder issue(const Application& application, const KeyFiles& files) const;

 private:
  struct Keys;
  std::shared_ptr<const Keys> keys_;
};

}  // namespace wam::net
