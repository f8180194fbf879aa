// What a node's logic is told of a certificate.
#pragma once

#include <string>

#include "net/credentials.h"
#include "protocol/identity.h"

namespace wam::net {

[[nodiscard]] inline cluster::Certificate certificate_of(const Holder& holder) {
  return {std::string(role_name(holder.role)), holder.name, holder.serial, holder.expires,
          holder.issued};
}

}  // namespace wam::net
