// Whether the settings revoke a certificate, by its serial number or by its holder's name.
#pragma once

#include <algorithm>

#include "base/contains.h"
#include "protocol/identity.h"
#include "recording/settings.h"

namespace wam::cluster {

[[nodiscard]] inline bool is_revoked(const recording::Settings& settings, const Certificate& keys) {
  return contains(settings.revoked, keys.serial) ||
         std::ranges::any_of(settings.revoked_holders, [&](const recording::RevokedHolder& named) {
           return named.role == keys.role && named.name == keys.name && keys.issued < named.before;
         });
}

}  // namespace wam::cluster
