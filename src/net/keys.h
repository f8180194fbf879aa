// The keys folder of a cluster: its two authorities, and the record of what they have issued.
// Everything here throws Error.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/authority.h"
#include "net/cluster_file.h"

namespace wam::net {

// Only the name that its certificates have will do, so not "03".
StationId station_named(const std::string& text);

// Makes the authorities, and keys for each node, an operator, a consumer and a concentrator.
void make_keys(const ClusterFile& file);

// Whether the authorities' keys are on this machine.
[[nodiscard]] bool has_authority(const ClusterFile& file);
void require_authority(const ClusterFile& file);

// Issues keys from the authorities of `issuer`, to where `bundle` says they are. A node must be
// among the bundle's members, and gets keys for etcd too. A station's name is its id. The other
// roles' names are labels, by which to revoke them.
Holder issue_keys(const ClusterFile& issuer, const ClusterFile& bundle, Role role,
                  const std::string& name, Duration lifetime = kCertificateLifetime);

// Runs `act` with a copy of the file whose operator is the authority itself. Those keys last ten
// minutes, and never leave the authority's folder.
void as_authority(const ClusterFile& file, const std::function<void(const ClusterFile&)>& act);

// Every certificate issued so far, by role, name and then age.
[[nodiscard]] std::vector<Holder> issued_keys(const ClusterFile& issuer);

}  // namespace wam::net
