#include "node/real_shell.h"

#include <spdlog/spdlog.h>
#include <boost/asio/io_context.hpp>

#include "base/contains.h"
#include "base/error.h"
#include "net/authority.h"
#include "net/members.h"
#include "net/socket.h"
#include "node/etcd/etcd_register.h"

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
      listen_address_(net::resolve(options_.listen.empty() ? self_.host : options_.listen)),
      credentials_(own_credentials(options_.file, self_)),
      random_(seeded_at_random()),
      revoked_(options_.file.settings.revoked),
      listed_(revoked_),
      list_again_(loop),
      port_(loop, credentials_,
            {.listener = {.host = listen_address_,
                          .port = self_.port,
                          .max_handshakes = options_.max_handshakes,
                          .is_revoked = barred_by(options_.file.settings)},
             .max_clients = options_.max_clients,
             .most_station_threads = usable_processors()},
            std::move(handlers)),
      links_(loop, credentials_, [this] { dismiss(); }),
      jobs_(loop) {
  const net::KeyFiles keys = options_.file.etcd_keys(self_.name);
  net::keep_revocation_list(revocation_list(), keys, revoked_);
  list_again_.after(1s, [this] { list_revoked(); });
  register_ = std::make_unique<EtcdRegister>(
      loop.context().get_executor(), EtcdOptions{.self = self_.id,
                                                 .listen_address = listen_address_,
                                                 .folder = options_.data / "etcd",
                                                 .authority = keys.authority,
                                                 .certificate = keys.certificate,
                                                 .key = keys.key,
                                                 .revoked = revocation_list(),
                                                 .log = std::bind_front(&RealShell::log, this)});
}

void RealShell::stop() {
  register_->stop();
  jobs_.stop();
}

cluster::ThreadTime RealShell::thread_time() const { return {now(), net::thread_cpu_time()}; }

void RealShell::log(cluster::Severity severity, const std::string& message) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  spdlog::log(kLevels.at(static_cast<std::size_t>(severity)), message);
}

void RealShell::apply(const recording::Settings& settings) {
  port_.apply(settings);
  links_.apply(settings);
  if (std::exchange(revoked_, settings.revoked) != settings.revoked) {
    list_revoked();
  }
  if (net::is_shut_out(settings, credentials_.holder())) {
    dismiss();
  }
}

// etcd reads the list for each connection, and accepts none while that is missing or damaged.
void RealShell::list_revoked() {
  const auto written = std::make_shared<bool>();
  jobs_.run(
      cluster::Queue::kUpkeep,
      [path = revocation_list(), keys = options_.file.etcd_keys(self_.name), serials = revoked_,
       written] {
        try {
          net::keep_revocation_list(path, keys, serials);
          *written = true;
        } catch (const Error& error) {
          spdlog::error("etcd's list of revocations cannot be kept up: {}", error.what());
        }
      },
      [this, serials = revoked_, written] {
        if (*written) {
          listed_ = serials;
        }
        list_again_.after(listed_ == revoked_ ? 3s : 1s, [this] { list_revoked(); });
      });
}

void RealShell::dismiss() {
  if (options_.on_dismissed) {
    std::exchange(options_.on_dismissed, nullptr)();
  }
}

std::filesystem::path RealShell::revocation_list() const { return options_.data / "revoked.crl"; }

}  // namespace wam::node
