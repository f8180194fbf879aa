#include "net/listener.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <list>
#include <map>
#include <optional>
#include <thread>
#include <tuple>
#include <utility>

#include "net/handshake.h"

namespace wam::net {
namespace {

constexpr Duration kBetweenComplaints = 10s;
// On a full machine handshakes get about a tenth of a core, and so cannot keep it full.
constexpr int kNiceness = 10;
// For a turn. A caller may allow a handshake as little as 5 s.
constexpr Duration kLongestWait = 3300ms;
// More unfinished handshakes than one node or station has.
constexpr std::size_t kCrowd = 16;

}  // namespace

// Lives on the door's thread, but for the constructor, stop() and what is marked.
class Listener::Door : public std::enable_shared_from_this<Door> {
 public:
  Door(Loop& owner, Credentials credentials, const ListenerOptions& options, OnAccepted on_accepted)
      : owner_(owner),
        on_accepted_(std::move(on_accepted)),
        credentials_(std::move(credentials)),
        options_(options),
        acceptor_(loop_, options.host, options.port,
                  [this](Descriptor socket, const std::string& address) {
                    greet(std::move(socket), address);
                  }),
        port_(acceptor_.port()) {}

  void start() {
    thread_ = std::thread([this] {
      ::pthread_setname_np(::pthread_self(), "wam-door");
      [[maybe_unused]] const int priority = ::nice(kNiceness);  // On Linux, of this thread alone.
      loop_.run();
    });
  }

  void stop() {
    stopped_ = true;
    loop_.stop();
    thread_.join();
  }

  // From any thread.
  void set_revoked(IsRevoked is_revoked) {
    loop_.post([this, is_revoked = std::move(is_revoked)] { options_.is_revoked = is_revoked; });
  }
  void set_members(std::vector<recording::Member> members) {
    loop_.post([this, members = std::move(members)] { members_ = members; });
  }
  [[nodiscard]] std::uint16_t port() const { return port_; }
  [[nodiscard]] std::uint64_t failures() const { return failures_; }

 private:
  using Turn = std::pair<bool, std::uint64_t>;  // Whether it is a station's, and a rising number.

  struct Caller {
    Turn turn;
    SteadyTime came;
    std::optional<Handshake> handshake;
  };
  using Callers = std::list<Caller>;

  // The unfinished handshakes from one address.
  struct Origin {
    Callers callers;  // Oldest first.
    std::map<Turn, Callers::iterator> held;
    std::uint64_t last_served = 1;
    bool is_a_nodes = false;

    [[nodiscard]] bool is_crowd() const { return callers.size() > kCrowd; }
    [[nodiscard]] bool is_favoured() const { return is_a_nodes && !is_crowd(); }
    // Who is served first. Urgency is only a claim, so it takes nobody past another address's turn.
    [[nodiscard]] auto rank() const {
      return std::tuple(held.empty(), !is_favoured(), is_crowd() ? last_served : 0,
                        held.empty() ? Turn{} : held.begin()->first);
    }
  };
  using Origins = std::map<std::string, Origin>;

  [[nodiscard]] bool is_a_nodes(const std::string& address) const {
    return std::ranges::any_of(members_, [&](const recording::Member& member) {
      const auto last = last_addresses_.find(member.id);
      return member.host == address || (last != last_addresses_.end() && last->second == address);
    });
  }

  void greet(Descriptor socket, const std::string& address) {
    if (waiting_count_ >= options_.max_handshakes) {
      make_room();
    }
    auto tls = std::make_unique<TlsSession>(
        credentials_, TlsSession::Side::kServer, [this](const Holder& peer) {
          return options_.is_revoked && options_.is_revoked(peer) ? TlsSession::Verdict::kRevoked
                                                                  : TlsSession::Verdict::kWelcome;
        });
    const auto origin = origins_.try_emplace(address).first;
    origin->second.is_a_nodes = is_a_nodes(address);
    const auto caller = origin->second.callers.emplace(origin->second.callers.end());
    caller->turn = {true, ++callers_};
    caller->came = steady_now();
    ++waiting_count_;
    caller->handshake.emplace(
        loop_, std::move(socket), std::move(tls), options_.handshake_timeout,
        [this, origin, caller](std::unique_ptr<SecureSocket> secured, const std::string& failure) {
          if (secured) {
            if (const Holder& peer = secured->tls->peer(); peer.role == Role::kNode) {
              last_addresses_[peer.number] = origin->first;
            }
            forget(origin, caller);
            hand_over(std::move(secured));
          } else {
            turn_away(origin, caller, failure);
          }
        },
        [this, origin, caller](bool urgent) {
          caller->turn.first = !urgent;
          origin->second.held[caller->turn] = caller;
          plan_a_turn();
        });
  }

  void plan_a_turn() {
    if (!std::exchange(turn_planned_, true)) {
      turn_.at({}, [this] { let_one_in(); });
    }
  }

  // One in each turn of the loop, so that an urgent caller waits for no more than that. They go in
  // order, because a station that waits dials other nodes too, and hangs up on those for nothing
  // once it is in. But whoever would give up before it was done is passed over.
  void let_one_in() {
    turn_planned_ = false;
    const auto origin =
        std::ranges::min_element(origins_, {}, [](const auto& one) { return one.second.rank(); });
    if (origin == origins_.end() || origin->second.held.empty()) {
      return;
    }
    plan_a_turn();
    const auto caller = origin->second.held.extract(origin->second.held.begin()).mapped();
    if (steady_now() - caller->came > kLongestWait) {
      turn_away(origin, caller, "too many are connecting at once");
    } else {
      origin->second.last_served = ++turns_;
      caller->handshake->let_in();
    }
  }

  // The address with most callers loses one. If no address has a crowd, a station that is held
  // does. Nothing has been spent yet on such a one.
  void make_room() {
    const auto origin = std::ranges::max_element(origins_, {}, [](const auto& one) {
      const Origin& each = one.second;
      const bool holds_station = !each.held.empty() && each.held.rbegin()->first.first;
      return std::tuple(!each.is_favoured(), each.is_crowd() ? each.callers.size() : 0,
                        holds_station, each.callers.size(), ~each.callers.front().turn.second);
    });
    Origin& most = origin->second;
    const auto station = most.held.lower_bound({true, 0});
    const bool most_are_held = 2 * most.held.size() > most.callers.size();
    turn_away(origin,
              most_are_held && station != most.held.end() ? station->second : most.callers.begin(),
              "too many unfinished handshakes");
  }

  void turn_away(Origins::iterator origin, Callers::iterator caller, const std::string& reason) {
    complain(origin->first, reason);
    forget(origin, caller);
  }

  void forget(Origins::iterator origin, Callers::iterator caller) {
    origin->second.held.erase(caller->turn);
    origin->second.callers.erase(caller);
    --waiting_count_;
    if (origin->second.callers.empty()) {
      origins_.erase(origin);
    }
  }

  void hand_over(std::unique_ptr<SecureSocket> secured) {
    auto held = std::make_shared<std::unique_ptr<SecureSocket>>(std::move(secured));
    owner_.post([weak = weak_from_this(), held] {
      if (const auto door = weak.lock(); door && !door->stopped_) {
        const Holder peer = (*held)->tls->peer();
        door->on_accepted_(std::move(*held), peer);
      }
    });
  }

  void complain(const std::string& address, const std::string& reason) {
    ++failures_;
    if (const SteadyTime now = steady_now(); now >= next_complaint_) {
      next_complaint_ = now + kBetweenComplaints;
      spdlog::warn("a handshake from {} failed: {} ({} so far)", address, reason, failures());
    }
  }

  Loop& owner_;
  OnAccepted on_accepted_;  // On the owner's thread.
  bool stopped_ = false;    // On the owner's thread.
  Credentials credentials_;
  ListenerOptions options_;
  Loop loop_;
  Acceptor acceptor_;
  std::uint16_t port_;
  Origins origins_;  // By address.
  std::vector<recording::Member> members_;
  std::map<std::uint32_t, std::string> last_addresses_;  // By node.
  std::size_t waiting_count_ = 0;
  std::uint64_t callers_ = 0;
  std::uint64_t turns_ = 1;
  bool turn_planned_ = false;
  Timer turn_{loop_};
  std::atomic<std::uint64_t> failures_ = 0;
  SteadyTime next_complaint_;
  std::thread thread_;
};

Listener::Listener(Loop& loop, Credentials credentials, const ListenerOptions& options,
                   OnAccepted on_accepted)
    : door_(std::make_shared<Door>(loop, std::move(credentials), options, std::move(on_accepted))) {
  door_->start();
}

Listener::~Listener() { door_->stop(); }

std::uint16_t Listener::port() const { return door_->port(); }

void Listener::set_revoked(IsRevoked is_revoked) { door_->set_revoked(std::move(is_revoked)); }

void Listener::set_members(std::vector<recording::Member> members) {
  door_->set_members(std::move(members));
}

std::uint64_t Listener::failed_handshakes() const { return door_->failures(); }

}  // namespace wam::net
