// wam issue, wam revoke and wam certificates: who may connect to a cluster.
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <memory>

#include "admin/administration.h"
#include "admin/set_up.h"
#include "base/error.h"
#include "base/table_text.h"
#include "cli/centre_options.h"
#include "cli/operator_options.h"
#include "commands.h"
#include "net/keys.h"
#include "net/loop.h"
#include "net/members.h"
#include "net/operator_client.h"

namespace wam::cli {
namespace {

constexpr const char* kRoles =
    "node, station, concentrator, consumer, viewer, archivist, maintainer or operator";
constexpr const char* kNames = "A node's name, a station's id, or a label for the others";

struct KeyOptions {
  std::vector<std::filesystem::path> clusters;
  std::string role;
  std::string name;
  std::string out;
  std::string serial;
  std::optional<Duration> lifetime;
  bool unlisted = false;

  [[nodiscard]] net::Role parsed_role() const {
    const auto parsed = net::role_named(role);
    if (!parsed || parsed == net::Role::kAuthority) {
      throw Error("'{}' is not a role: use {}", role, kRoles);
    }
    return *parsed;
  }

  [[nodiscard]] std::vector<net::ClusterFile> centres() const {
    std::vector<net::ClusterFile> files = net::read_centres(clusters);
    if (files.size() > 1 && !role.empty() && parsed_role() == net::Role::kNode) {
      throw Error("a node belongs to one centre, so give --cluster once");
    }
    return files;
  }
};

std::string date_text(WallTime time) {
  return fmt::format("{:%F}", fmt::gmtime(static_cast<std::time_t>(time.ns / 1'000'000'000)));
}

// An operator's bundle may have changed the members and revocations.
net::ClusterFile up_to_date(const net::ClusterFile& file) {
  admin::Administration cluster(file.path);
  try {
    cluster.refresh();
  } catch (const Error&) {
    spdlog::info("no node answers, so this goes by the settings that were last seen from here");
  }
  return cluster.file();
}

void issue_at(const net::ClusterFile& file, const KeyOptions& options,
              const std::filesystem::path& out) {
  const net::Holder holder =
      admin::issue_bundle(up_to_date(file), options.parsed_role(), options.name, out,
                          options.lifetime.value_or(net::kCertificateLifetime));
  fmt::print("Wrote the bundle of {} {} to {}: certificate {}, valid until {}\n", options.role,
             holder.name, out.string(), holder.serial, date_text(holder.expires));
}

void issue(const KeyOptions& options) {
  const std::vector<net::ClusterFile> centres = options.centres();
  // Or centres that are given in the wrong order would both end up in one place.
  for (std::size_t index = 0; index < centres.size(); ++index) {
    admin::check_bundle_folder(centres[index], options.parsed_role(), options.name,
                               net::bundle_of_centre(options.out, index));
  }
  at_each_centre(centres, [&](std::size_t index, const net::ClusterFile& file) {
    issue_at(file, options, net::bundle_of_centre(options.out, index));
  });
}

[[noreturn]] void refuse_unlisted() {
  throw Error(
      "no such certificate was issued, as far as this copy of the authority knows; `wam "
      "certificates` lists those that were, and --unlisted revokes one that it lacks");
}

// It is revoked where it was issued.
void revoke_serial(const KeyOptions& options) {
  const std::string serial = CLI::detail::to_lower(options.serial);
  if (serial.size() != 16 || serial.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw Error("a serial number is 16 hex digits, and '{}' is not", options.serial);
  }
  const auto has_it = [&](const net::ClusterFile& file) {
    return options.unlisted ||
           std::ranges::count(net::issued_keys(file), serial, &net::Holder::serial) > 0;
  };
  const std::vector<net::ClusterFile> centres = options.centres();
  if (std::ranges::none_of(centres, has_it)) {
    refuse_unlisted();
  }
  at_each_centre(centres, [&](std::size_t index, const net::ClusterFile& file) {
    if (has_it(file)) {
      admin::Administration(file.path).revoke_certificates({serial});
      fmt::print("{}Revoked {}\n", centre_prefix(centres, index), serial);
    }
  });
}

bool is_a_station(const net::ClusterFile& file, const std::string& name) {
  return std::ranges::any_of(net::current_settings(file).network.stations,
                             [&](const Station& one) { return std::to_string(one.id) == name; });
}

// A name that nobody knows is more likely a slip than a holder.
void revoke_holder(const KeyOptions& options) {
  const net::Role role = options.parsed_role();
  if (!net::is_plain_name(options.name)) {
    throw Error("'{}' is nobody's name: {}", options.name, net::kPlainNameRule);
  }
  if (role == net::Role::kStation) {
    net::station_named(options.name);
  }
  const std::vector<net::ClusterFile> centres = options.centres();
  bool is_known = std::ranges::any_of(centres, [&](const net::ClusterFile& file) {
    return !admin::Administration(file.path).serials_of(role, options.name).empty();
  });
  Duration uncovered{};
  at_each_centre(centres, [&](std::size_t index, const net::ClusterFile& file) {
    is_known = is_known || (role == net::Role::kStation && is_a_station(file, options.name));
    if (!is_known && (!options.unlisted || role == net::Role::kNode)) {
      if (!net::has_authority(file)) {
        throw Error("only the authority's folder lists the holders; use that, or add --unlisted");
      }
      refuse_unlisted();
    }
    const WallTime began = net::wall_now();
    const Duration behind =
        began - admin::Administration(file.path).revoke_holder(role, options.name);
    if (behind > 0s && !net::has_authority(file)) {
      uncovered = std::max(uncovered, behind);
      return;
    }
    fmt::print("{}Revoked every certificate of {} {}\n", centre_prefix(centres, index),
               options.role, options.name);
  });
  if (uncovered > 0s) {
    throw Error(
        "the cluster's time is {} s behind this machine's, so keys that were issued in that time "
        "may still work; the others are revoked. Correct the wrong clock and run this again, or "
        "run it beside the authority",
        uncovered / 1s + 2);
  }
}

void revoke(const KeyOptions& options) {
  if (options.serial.empty() == options.name.empty()) {
    throw Error("name either a role and a holder, as in `wam revoke station 12`, or a --serial");
  }
  (options.serial.empty() ? revoke_holder : revoke_serial)(options);
}

void list(const net::ClusterFile& stored) {
  net::require_authority(stored);
  const net::ClusterFile file = up_to_date(stored);
  std::vector<std::vector<std::string>> rows{{"role", "name", "serial", "valid until"}};
  for (const net::Holder& holder : net::issued_keys(file)) {
    const bool revoked = net::is_shut_out(file.settings, holder);
    rows.push_back({std::string(net::role_name(holder.role)), holder.name, holder.serial,
                    revoked ? "revoked" : date_text(holder.expires)});
  }
  fmt::print("{}", table_text(rows));
}

}  // namespace

void add_keys_command(CLI::App& app) {
  const auto options = std::make_shared<KeyOptions>();

  CLI::App* command = app.add_subcommand("issue", "Make a bundle: a cluster file and new keys");
  command->add_option("ROLE", options->role, kRoles)->required();
  command->add_option("NAME", options->name, kNames)->required();
  add_centres_option(*command, options->clusters)->required();
  command->add_option("--out", options->out, "The folder to write")->required();
  add_duration_option(*command, "--valid-for", options->lifetime, "Default: 1825d");
  command->callback([options] { issue(*options); });

  command = app.add_subcommand("revoke", "Shut a holder's certificates out of the running cluster");
  command->add_option("ROLE", options->role, kRoles);
  command->add_option("NAME", options->name, kNames);
  command->add_option("--serial", options->serial, "One certificate, in place of ROLE and NAME");
  command->add_flag("--unlisted", options->unlisted, "Even if the authority has no record of it");
  add_centres_option(*command, options->clusters)->required();
  command->callback([options] { revoke(*options); });

  command = app.add_subcommand("certificates", "List the certificates that have been issued");
  add_centres_option(*command, options->clusters)->required();
  command->callback([options] {
    const std::vector<net::ClusterFile> centres = options->centres();
    at_each_centre(centres, [&](std::size_t index, const net::ClusterFile& file) {
      if (centres.size() > 1) {
        fmt::print("centre {}:\n", index + 1);
      }
      list(file);
    });
  });
}

}  // namespace wam::cli
