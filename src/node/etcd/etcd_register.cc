#include "node/etcd/etcd_register.h"

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <set>

#include "base/error.h"
#include "net/members.h"
#include "node/etcd/member.h"
#include "node/etcd/port_probe.h"

namespace wam::node {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

namespace {

constexpr Duration kSwapPatience = 100ms;  // From the contract of Register::swap.
constexpr Duration kLeastGapBetweenStarts = 500ms;
constexpr Duration kGapBetweenComplaints = 10s;

// A swap's caller hears once: the answer or the deadline, whichever comes first.
struct PendingSwap {
  asio::steady_timer deadline;
  std::function<void(std::optional<Bytes>)> done;

  void finish(std::optional<Bytes> value) {
    if (done) {
      deadline.cancel();
      std::exchange(done, nullptr)(std::move(value));
    }
  }
};

}  // namespace

struct EtcdRegister::Parts {
  net::Loop& loop;
  EtcdOptions options;
  asio::any_io_executor executor = loop.context().get_executor();
  recording::Settings settings;
  std::shared_ptr<etcd::Member> member;
  std::shared_future<void> cleared;
  std::set<std::uint64_t> used_tokens;
  Clock::time_point next_start;
  Clock::time_point next_complaint;
  Duration recent_swap{};
  etcd::PortProbe probe{loop};

  void stop() {
    if (member) {
      cleared = std::exchange(member, nullptr)->end();
    }
  }

  void start(etcd::Entry entry, std::uint64_t token, const std::vector<recording::Member>& voters) {
    stop();
    const bool is_new = used_tokens.insert(token).second;
    const Clock::time_point now = Clock::now();
    const Duration delay = is_new ? 0s : std::clamp(next_start - now, {}, kLeastGapBetweenStarts);
    next_start = now + delay + kLeastGapBetweenStarts;
    try {
      member = std::make_shared<etcd::Member>(executor, options, settings, token, voters, cleared);
      member->begin(is_new ? entry : etcd::Entry::kJoin, delay);
    } catch (const Error& error) {
      if (now >= next_complaint) {
        next_complaint = now + kGapBetweenComplaints;
        options.log(cluster::Severity::kError, fmt::format("cannot start etcd: {}", error.what()));
      }
    }
  }
};

EtcdRegister::EtcdRegister(net::Loop& loop, EtcdOptions options)
    : parts_(new Parts{loop, std::move(options)}) {}

EtcdRegister::~EtcdRegister() {
  parts_->stop();
  if (parts_->cleared.valid()) {
    parts_->cleared.wait();
  }
}

void EtcdRegister::apply(const recording::Settings& settings) {
  parts_->settings = net::keys_only(settings);
  if (parts_->member) {
    parts_->member->apply(parts_->settings);
  }
}

void EtcdRegister::found(std::uint64_t token, const std::vector<recording::Member>& voters) {
  parts_->start(etcd::Entry::kFound, token, voters);
}

void EtcdRegister::join(std::uint64_t token, const std::vector<recording::Member>& voters) {
  parts_->start(etcd::Entry::kJoin, token, voters);
}

void EtcdRegister::stop() { parts_->stop(); }

EtcdRegister::State EtcdRegister::state() const {
  return parts_->member ? parts_->member->state() : State::kStopped;
}

bool EtcdRegister::serves() const { return parts_->member && parts_->member->serves(); }

bool EtcdRegister::is_sealed() const { return parts_->member && parts_->member->is_sealed(); }

bool EtcdRegister::leads() const { return parts_->member && parts_->member->leads(); }

void EtcdRegister::dismiss(const recording::Member& former) {
  if (voting()) {
    parts_->member->dismiss(former);
  }
}

bool EtcdRegister::is_dismissing() const {
  return parts_->member && parts_->member->is_dismissing();
}

bool EtcdRegister::reaches(const recording::Member& voter) {
  const bool for_peers = parts_->probe.reaches(voter.host, etcd::peer_port(voter));
  const bool for_clients = parts_->probe.reaches(voter.host, etcd::client_port(voter));
  return for_peers && for_clients;
}

bool EtcdRegister::voting() const { return parts_->member && parts_->member->voting(); }

// NOLINTNEXTLINE(bugprone-exception-escape): not the swap of the standard library.
void EtcdRegister::swap(const Bytes& expected, const Bytes& desired,
                        std::function<void(std::optional<Bytes>)> done) {
  const std::weak_ptr<Parts> alive = parts_;
  const auto pending = std::make_shared<PendingSwap>(
      PendingSwap{asio::steady_timer(parts_->executor, kSwapPatience + 2 * parts_->recent_swap),
                  std::move(done)});
  pending->deadline.async_wait([alive, pending](const boost::system::error_code&) {
    if (!alive.expired()) {
      pending->finish(std::nullopt);
    }
  });
  if (!voting()) {
    return;
  }

  // The request outlives its deadline, so that a slow etcd teaches us a longer one.
  auto answered = [alive, pending, member = parts_->member, sent = Clock::now()](
                      const std::exception_ptr&, std::optional<Bytes> value) {
    if (!value || alive.expired() || !member->voting()) {
      return;
    }
    Duration& recent = alive.lock()->recent_swap;
    recent = cluster::recent_swap_after(recent, Clock::now() - sent);
    pending->finish(std::move(value));
  };
  asio::co_spawn(parts_->executor, parts_->member->exchange(expected, desired),
                 std::move(answered));
}

}  // namespace wam::node
