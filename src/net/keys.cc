#include "net/keys.h"

#include <algorithm>
#include <charconv>
#include <tuple>

#include "base/error.h"
#include "base/folder_lock.h"
#include "net/members.h"
#include "recording/whole_file.h"

namespace wam::net {
namespace {

namespace fs = std::filesystem;

fs::path authority_folder(const ClusterFile& file) { return file.keys_folder / "authority"; }
fs::path etcd_authority_folder(const ClusterFile& file) { return authority_folder(file) / "etcd"; }
fs::path issued_folder(const ClusterFile& file) { return authority_folder(file) / "issued"; }

// The way back from an upgrade is a restore by the earlier release. Up to 0.4.0, that fails at a
// listed ".crt" whose role it does not know, and up to 0.6.0 at such a ".pem".
const char* listed_suffix(Role role) {
  if (role == Role::kArchivist) {
    return ".cer";
  }
  return role == Role::kViewer || role == Role::kMaintainer ? ".pem" : ".crt";
}

}  // namespace

StationId station_named(const std::string& text) {
  StationId id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id);
  if (id == 0 || std::to_string(id) != text) {
    throw Error("a station is named by its id in stations.csv, and '{}' is not one", text);
  }
  return id;
}

void make_keys(const ClusterFile& file) {
  const std::string name = fmt::format("wam {:016x}", file.settings.cluster);
  Authority::create(authority_folder(file), name);
  Authority::create(etcd_authority_folder(file), name + " etcd");
  fs::permissions(authority_folder(file), fs::perms::owner_all);
  recording::real_file_system().make_folder(issued_folder(file));
  for (const recording::Member& member : file.settings.members) {
    issue_keys(file, file, Role::kNode, member.name);
  }
  for (const Role role : {Role::kOperator, Role::kConsumer, Role::kConcentrator}) {
    issue_keys(file, file, role, "first");
  }
}

bool has_authority(const ClusterFile& file) {
  std::error_code unused;
  return fs::exists(issued_folder(file), unused);
}

void require_authority(const ClusterFile& file) {
  if (!has_authority(file)) {
    throw Error(
        "{}: the cluster's authority is not here; use the cluster file that `wam init` made",
        authority_folder(file).string());
  }
}

Holder issue_keys(const ClusterFile& issuer, const ClusterFile& bundle, Role role,
                  const std::string& name, Duration lifetime) {
  require_authority(issuer);
  Application application{.role = role, .name = name, .lifetime = lifetime};
  if (role == Role::kNode) {
    application.number = bundle.member_named(name).id;
  } else if (role == Role::kStation) {
    application.number = station_named(name);
  } else if (!is_plain_name(name)) {
    throw Error("'{}' will not do as a name: {}", name, kPlainNameRule);
  }
  for (const recording::RevokedHolder& revoked : issuer.settings.revoked_holders) {
    if (revoked.role == role_name(role) && revoked.name == name) {
      application.earliest_date = std::max(application.earliest_date, revoked.before);
    }
  }
  const KeyFiles files = KeyFiles::in(bundle.folder_of(role, name));
  Holder holder = Authority(authority_folder(issuer)).issue(application, files);
  // A certificate that is missing from this list could not be revoked by its holder's name.
  const fs::path listed = issued_folder(issuer) / (holder.serial + listed_suffix(role));
  recording::FileSystem& disk = recording::real_file_system();
  recording::replace_file(disk, listed,
                          disk.open(files.certificate)->read(0, fs::file_size(files.certificate)),
                          recording::Readers::kAnyone);
  if (role == Role::kNode) {
    application.serial = holder.serial;  // So that one entry revokes both.
    application.hosts = {bundle.member_named(name).host, "127.0.0.1", "localhost"};
    Authority(etcd_authority_folder(issuer)).issue(application, bundle.etcd_keys(name));
  }
  return holder;
}

void as_authority(const ClusterFile& file, const std::function<void(const ClusterFile&)>& act) {
  require_authority(file);
  const FolderLock lock(authority_folder(file));
  ClusterFile own = file;
  own.keys_folder = authority_folder(file) / "own";
  Authority(authority_folder(file))
      .issue({.role = Role::kAuthority, .name = "itself", .lifetime = 10min},
             KeyFiles::in(own.folder_of(Role::kOperator)));
  act(own);
}

std::vector<Holder> issued_keys(const ClusterFile& issuer) {
  require_authority(issuer);
  std::vector<Holder> holders;
  for (const fs::directory_entry& entry : fs::directory_iterator(issued_folder(issuer))) {
    const fs::path suffix = entry.path().extension();
    if ((suffix == ".crt" || suffix == ".pem" || suffix == ".cer") &&
        entry.file_size() > 0) {  // Not of a failed write.
      holders.push_back(read_holder(entry.path()));
    }
  }
  std::ranges::sort(holders, {}, [](const Holder& holder) {
    return std::tie(holder.role, holder.number, holder.name, holder.expires.ns, holder.serial);
  });
  return holders;
}

}  // namespace wam::net
