#include "net/cluster_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <algorithm>
#include <charconv>
#include <limits>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/toml_depth.h"
#include "geo/durations.h"
#include "net/members.h"
#include "recording/whole_file.h"

namespace wam::net {
namespace {

namespace fs = std::filesystem;
using recording::Member;

constexpr std::int64_t kVersion = 1;
constexpr std::int64_t kHighestId = std::numeric_limits<recording::NodeId>::max();

// Reads one TOML table, and complains with the line.
class Fields {
 public:
  Fields(const fs::path& path, const toml::node& table, const std::set<std::string_view>& known)
      : path_(path), table_(table.as_table()) {
    if (table_ == nullptr) {
      fail(table, "a table was expected here");
    }
    for (const auto& [key, value] : *table_) {
      if (!known.contains(key.str())) {
        fail(value, fmt::format("'{}' is not one of: {}", key.str(), fmt::join(known, ", ")));
      }
    }
  }

  [[noreturn]] void fail(const toml::node& at, const std::string& cause) const {
    throw Error("{}:{}: {}", path_.string(), at.source().begin.line, cause);
  }

  [[nodiscard]] const toml::node* find(std::string_view key) const { return table_->get(key); }

  [[nodiscard]] const toml::node& need(std::string_view key) const {
    if (find(key) == nullptr) {
      fail(*table_, fmt::format("'{}' is missing", key));
    }
    return *find(key);
  }

  template <class T>
  [[nodiscard]] T get(std::string_view key, const char* kind, std::optional<T> fallback) const {
    if (fallback && find(key) == nullptr) {
      return *fallback;
    }
    const auto value = need(key).value_exact<T>();
    if (!value) {
      fail(need(key), fmt::format("'{}' must be {}", key, kind));
    }
    return *value;
  }

  [[nodiscard]] std::string text(std::string_view key,
                                 std::optional<std::string> fallback = {}) const {
    return get(key, "text in quotes", std::move(fallback));
  }

  template <class T>
  [[nodiscard]] T number(std::string_view key, std::int64_t least, std::int64_t most,
                         std::optional<std::int64_t> fallback = {}) const {
    const std::int64_t value = get(key, "a whole number", fallback);
    if (value < least || value > most) {
      fail(need(key), fmt::format("'{}' must be from {} to {}", key, least, most));
    }
    return static_cast<T>(value);
  }

  [[nodiscard]] Duration duration(std::string_view key, Duration fallback) const {
    const auto value = find(key) != nullptr ? parse_duration(text(key, "")) : fallback;
    if (!value) {
      fail(need(key), fmt::format("'{}' is not a duration: {}", key, kDurationRule));
    }
    return *value;
  }

  [[nodiscard]] const toml::array& list(std::string_view key) const {
    if (!need(key).is_array()) {
      fail(need(key), fmt::format("'{}' must be a list", key));
    }
    return *need(key).as_array();
  }

 private:
  const fs::path& path_;
  const toml::table* table_;
};

std::uint64_t hex_number(const Fields& fields, const toml::node& node) {
  const std::string text = node.value_exact<std::string>().value_or("");
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, 16);
  if (fmt::format("{:016x}", number) != text) {
    fields.fail(node, "16 lower-case hex digits in quotes were expected here");
  }
  return number;
}

std::vector<Member> read_members(const fs::path& path, const Fields& top) {
  std::vector<Member> members;
  for (const toml::node& table : top.list("node")) {
    const Fields node(path, table, {"id", "name", "host", "port", "zone", "voter", "leaving"});
    const Member member{.id = node.number<recording::NodeId>("id", 1, kHighestId - 1),
                        .name = node.text("name"),
                        .host = node.text("host"),
                        .port = node.number<std::uint16_t>("port", 1, 65535, kDefaultPort),
                        .zone = node.text("zone", node.text("name")),
                        .voter = node.get<bool>("voter", "true or false", false),
                        .leaving = node.get<bool>("leaving", "true or false", false)};
    if (const auto fault = fault_of_member(member, members)) {
      node.fail(table, *fault);
    }
    members.push_back(member);
  }
  if (const auto fault = fault_of_cluster(members)) {
    top.fail(top.need("node"), *fault);
  }
  std::set<std::string> zones;
  for (const Member& member : members) {
    zones.insert(member.zone);
  }
  if (members.size() > 1 && zones.size() < recording::kVoters) {
    top.fail(top.need("node"), "the nodes must lie in three zones or more");
  }
  std::ranges::sort(members, {}, &Member::id);
  return members;
}

recording::Settings read_settings(const fs::path& path, const Fields& top) {
  recording::Settings settings;
  settings.cluster = hex_number(top, top.need("cluster"));
  settings.members = read_members(path, top);
  const std::int64_t unused_id = settings.members.back().id + 1;
  settings.next_node_id =
      top.number<recording::NodeId>("next_node_id", unused_id, kHighestId, unused_id);
  // Nodes may have been retired since it was set.
  const auto most_copies =
      std::clamp<std::int64_t>(settings.next_node_id - 1, recording::kVoters, kMaxNodes);
  settings.lane_copies =
      top.number<std::uint8_t>("lane_copies", 1, most_copies, settings.lane_copies);
  for (const auto& [key, kept] : {std::pair("retention", &settings.retention),
                                  std::pair("least_retention", &settings.least_retention)}) {
    if (const toml::node* table = top.find(key)) {
      const Fields retention(path, *table, {"receptions", "reports"});
      *kept = {retention.duration("receptions", kept->receptions),
               retention.duration("reports", kept->reports)};
    }
  }
  if (top.find("revoked") != nullptr) {
    for (const toml::node& serial : top.list("revoked")) {
      settings.revoked.push_back(fmt::format("{:016x}", hex_number(top, serial)));
    }
  }
  if (top.find("revoked_holder") != nullptr) {
    for (const toml::node& table : top.list("revoked_holder")) {
      const Fields holder(path, table, {"role", "name", "before_ns"});
      if (!role_named(holder.text("role"))) {
        holder.fail(holder.need("role"), fmt::format("'{}' is not a role", holder.text("role")));
      }
      settings.revoked_holders.push_back(
          {holder.text("role"),
           holder.text("name"),
           {holder.number<std::int64_t>("before_ns", 0, kLatestTimeNs)}});
    }
  }
  return settings;
}

toml::table parse(const fs::path& path) {
  if (std::error_code failure; !fs::is_regular_file(path, failure)) {
    throw Error("{}: {}", path.string(), failure ? failure.message() : "not a cluster file");
  }
  const auto file = recording::real_file_system().open(path);
  const Bytes bytes = file ? file->read(0, file->size()) : Bytes{};
  const std::string text(bytes.begin(), bytes.end());
  refuse_deep_toml(text, path.string());
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

// A folder inside the file's own is written relative to it, so that they can move together.
std::string path_text(const ClusterFile& file, const fs::path& folder) {
  const fs::path relative = folder.lexically_relative(file.path.parent_path());
  const bool inside = !relative.empty() && *relative.begin() != "..";
  std::ostringstream text;
  text << toml::toml_formatter(toml::value((inside ? relative : folder).string()),
                               toml::format_flags::allow_unicode_strings);
  return text.str();
}

// A file names three, though a cluster has four while a vote passes. Its readers soon learn which.
std::vector<Member> with_three_voters(std::vector<Member> members) {
  std::vector<Member*> likeliest(members.size());
  std::ranges::transform(members, likeliest.begin(), [](Member& member) { return &member; });
  std::ranges::stable_sort(likeliest, {}, [](const Member* member) {
    return std::pair(!member->voter, member->leaving);
  });
  for (std::size_t rank = 0; rank < likeliest.size(); ++rank) {
    likeliest[rank]->voter = rank < recording::kVoters;
  }
  return members;
}

std::string retention_table(std::string_view name, const recording::Retention& retention) {
  std::string rows;
  for (const auto& [key, kept] :
       {std::pair("receptions", retention.receptions), std::pair("reports", retention.reports)}) {
    rows += kept > 0s ? fmt::format("{} = \"{}\"\n", key, duration_text(kept)) : "";
  }
  return rows.empty() ? "" : fmt::format("\n[{}]\n{}", name, rows);
}

}  // namespace

const Member& ClusterFile::member_named(std::string_view name) const {
  const Member* member = find_member(settings, name);
  if (member == nullptr) {
    throw Error("{}: no node is named '{}'", path.string(), name);
  }
  return *member;
}

fs::path ClusterFile::folder_of(Role role, std::string_view name) const {
  return role == Role::kNode || role == Role::kStation
             ? keys_folder / fmt::format("{}-{}", role_name(role), name)
             : keys_folder / role_name(role);
}

KeyFiles ClusterFile::etcd_keys(std::string_view node_name) const {
  return KeyFiles::in(folder_of(Role::kNode, node_name) / "etcd");
}

Credentials ClusterFile::credentials(Role role, std::string_view name) const {
  const fs::path folder = folder_of(role, name);
  if (std::error_code failure; !fs::exists(folder, failure) && !failure) {
    for (const Role lesser : {Role::kMaintainer, Role::kArchivist, Role::kViewer}) {
      if (role == Role::kOperator && fs::exists(folder_of(lesser))) {
        return credentials(lesser);
      }
    }
    for (const Role greater :
         {Role::kViewer, Role::kArchivist, Role::kMaintainer, Role::kOperator}) {
      if (role == Role::kConsumer && fs::exists(folder_of(greater))) {
        return credentials(greater);
      }
    }
    throw Error("{}: these keys are missing; `wam issue {} {}` makes a bundle that holds them",
                folder.string(), role_name(role), name.empty() ? "NAME" : name);
  }
  return Credentials(KeyFiles::in(folder));
}

Credentials ClusterFile::station_credentials(StationId station) const {
  const std::string name = std::to_string(station);
  if (!fs::exists(folder_of(Role::kStation, name)) && fs::exists(folder_of(Role::kConcentrator))) {
    return credentials(Role::kConcentrator);
  }
  return credentials(Role::kStation, name);
}

Credentials ClusterFile::history_credentials() const {
  std::vector<fs::path> folders{folder_of(Role::kArchivist), folder_of(Role::kOperator)};
  for (const recording::Member& member : settings.members) {
    folders.push_back(folder_of(Role::kNode, member.name));
  }
  for (const fs::path& folder : folders) {
    if (std::error_code failure; fs::exists(folder, failure) || failure) {
      return Credentials(KeyFiles::in(folder));
    }
  }
  throw Error(
      "{}: none of these keys may read history; `wam issue archivist NAME` makes a bundle that may",
      keys_folder.string());
}

ClusterFile ClusterFile::in(const fs::path& folder, recording::Settings settings) {
  const fs::path whole = fs::absolute(folder);
  return {.path = (whole / "cluster.toml").lexically_normal(),
          .settings = std::move(settings),
          .network_folder = (whole / "network").lexically_normal(),
          .keys_folder = (whole / "keys").lexically_normal()};
}

ClusterFile read_cluster_file(const fs::path& path) {
  const toml::table table = parse(path);
  const Fields top(path, table,
                   {"version", "cluster", "network", "keys", "lane_copies", "next_node_id",
                    "revoked", "revoked_holder", "retention", "least_retention", "node"});
  if (top.get<std::int64_t>("version", "a whole number", {}) != kVersion) {
    top.fail(top.need("version"), fmt::format("this program reads only version {}", kVersion));
  }
  const fs::path whole = fs::absolute(path).lexically_normal();
  const auto folder = [&](const char* key) {
    return (whole.parent_path() / top.text(key, key)).lexically_normal();
  };
  return {.path = whole,
          .settings = read_settings(path, top),
          .network_folder = folder("network"),
          .keys_folder = folder("keys")};
}

void write_cluster_file(const ClusterFile& file) {
  const recording::Settings& settings = file.settings;
  std::string text = fmt::format(
      "# A wam cluster. Once it has run, change it with wam's commands, which rewrite this file.\n"
      "version = {}\ncluster = \"{:016x}\"\nnetwork = {}\nkeys = {}\nlane_copies = {}\n"
      "next_node_id = {}\n",
      kVersion, settings.cluster, path_text(file, file.network_folder),
      path_text(file, file.keys_folder), settings.lane_copies, settings.next_node_id);
  if (!settings.revoked.empty()) {
    text += fmt::format("revoked = [\"{}\"]\n", fmt::join(settings.revoked, "\", \""));
  }
  text += retention_table("retention", settings.retention);
  text += retention_table("least_retention", settings.least_retention);
  for (const Member& member : with_three_voters(settings.members)) {
    text += fmt::format(
        "\n[[node]]\nid = {}\nname = \"{}\"\nhost = \"{}\"\nport = {}\nzone = \"{}\"\nvoter = "
        "{}\n{}",
        member.id, member.name, member.host, member.port, member.zone, member.voter,
        member.leaving ? "leaving = true\n" : "");
  }
  for (const recording::RevokedHolder& holder : settings.revoked_holders) {
    text += fmt::format("\n[[revoked_holder]]\nrole = \"{}\"\nname = \"{}\"\nbefore_ns = {}\n",
                        holder.role, holder.name, holder.before.ns);
  }
  recording::replace_file(file.path, text);
}

}  // namespace wam::net
