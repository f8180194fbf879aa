#include "node/real_shell.h"

#include <spdlog/spdlog.h>

#include "admin/changes.h"
#include "base/contains.h"
#include "base/error.h"
#include "net/members.h"
#include "net/socket.h"

namespace wam::node {
namespace {

std::mt19937_64 seeded_at_random() {
  std::random_device entropy;
  std::seed_seq seed{entropy(), entropy(), entropy(), entropy()};
  return std::mt19937_64(seed);
}

}  // namespace

net::Credentials own_credentials(const net::ClusterFile& file, const recording::Member& self) {
  net::Credentials credentials = file.credentials(net::Role::kNode, self.name);
  const net::Holder& holder = credentials.holder();
  if (holder.role != net::Role::kNode || holder.number != self.id) {
    throw Error("{}: these keys are for {} {} (id {}), not for node {} (id {})",
                file.folder_of(net::Role::kNode, self.name).string(), net::role_name(holder.role),
                holder.name, holder.number, self.name, self.id);
  }
  if (contains(file.settings.revoked, holder.serial)) {
    throw Error("{}: this certificate has been revoked; `wam replace-node {}` makes a new bundle",
                file.folder_of(net::Role::kNode, self.name).string(), self.name);
  }
  return credentials;
}

RealShell::RealShell(net::Loop& loop, ShellOptions options, PortHandlers handlers)
    : options_(std::move(options)),
      self_(options_.file.member_named(options_.name)),
      listen_addresses_(
          net::addresses_to_listen_on(options_.listen.empty() ? self_.host : options_.listen)),
      credentials_(own_credentials(options_.file, self_)),
      random_(seeded_at_random()),
      port_(loop, credentials_,
            {.listener = {.hosts = listen_addresses_,
                          .port = self_.port,
                          .max_handshakes = options_.max_handshakes,
                          .is_revoked = barred_by(options_.file.settings)},
             .max_clients = options_.max_clients,
             .most_station_threads = usable_processors()},
            std::move(handlers)),
      links_(loop, credentials_, [this] { dismiss(); }),
      register_(loop, {.self = self_.id,
                       .listen_addresses = listen_addresses_,
                       .folder = options_.data / "etcd",
                       .keys = options_.file.etcd_keys(self_.name),
                       .log = std::bind_front(&RealShell::log, this)}),
      jobs_(loop) {}

void RealShell::stop() {
  register_.stop();
  jobs_.stop();
}

// The thread's clock takes a system call. Most units' steps are too short to have waited.
cluster::ThreadTime RealShell::thread_time() const {
  constexpr Duration kUnbroken = 100us;
  thread_local cluster::ThreadTime last;
  const Duration since = now() - last.now;
  return last = {last.now + since, since < kUnbroken ? last.used + since
                                                     : std::max(last.used, net::thread_cpu_time())};
}

void RealShell::log(cluster::Severity severity, const std::string& message) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  spdlog::log(kLevels.at(static_cast<std::size_t>(severity)), message);
}

void RealShell::apply(const recording::Settings& settings) {
  const recording::Settings before = revocations_;
  admin::keep_revocations(revocations_, settings);
  if (revocations_ != before) {
    run(cluster::Queue::kUpkeep, std::bind_front(write_revocations, options_.file, revocations_),
        [] {});
  }
  port_.apply(settings, revocations_);
  links_.apply(settings);
  register_.apply(settings);
  if (net::is_shut_out(settings, credentials_.holder())) {
    dismiss();
  }
}

void RealShell::dismiss() {
  if (options_.on_dismissed) {
    std::exchange(options_.on_dismissed, nullptr)();
  }
}

}  // namespace wam::node
