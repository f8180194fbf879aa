// What a node's logic is told of a certificate.
#pragma once

#include <string>

#include "cluster/identity.h"
#include "net/credentials.h"

namespace wam::node {

[[nodiscard]] inline cluster::Certificate certificate_of(const net::Holder& holder) {
  return {std::string(net::role_name(holder.role)), holder.name, holder.serial, holder.expires};
}

}  // namespace wam::node
