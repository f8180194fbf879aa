#include "node/etcd/tunnel.h"

#include <utility>  // Boost 1.81's awaitable.hpp uses it without saying so.

#include <atomic>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <map>
#include <thread>

#include "base/error.h"
#include "net/members.h"
#include "net/openssl.h"
#include "net/socket.h"
#include "node/etcd/roster.h"
#include "node/etcd/socket_folder.h"

namespace wam::node::etcd {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using boost::system::error_code;
using Local = asio::local::stream_protocol;

// The first two are etcd's own limits, which it does not apply to Unix sockets.
constexpr Duration kLongestHandshake = 1250ms;
constexpr Duration kLongestSilence = 5s;
constexpr Duration kBetweenReviews = 250ms;
constexpr std::size_t kMostHandshakes = 64;
constexpr std::size_t kRecordBytes = 16384;

asio::ssl::context make_tls(const net::KeyFiles& keys) {
  asio::ssl::context tls(asio::ssl::context::tlsv13);
  tls.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_num_tickets(tls.native_handle(), 0);
  try {
    tls.load_verify_file(keys.authority);
    tls.use_certificate_chain_file(keys.certificate);
  } catch (const boost::system::system_error& error) {
    throw Error("cannot use {} and {}: {}", keys.authority.string(), keys.certificate.string(),
                error.what());
  }
  if (SSL_CTX_use_PrivateKey(tls.native_handle(), net::read_private_key(keys.key).get()) != 1) {
    throw Error("{} is not the key of {}", keys.key.string(), keys.certificate.string());
  }
  return tls;
}

// One of etcd's connections, in either direction.
struct Link {
  Link(asio::io_context& context, asio::ssl::context& tls) : far(context, tls), near(context) {}

  [[nodiscard]] bool is_open() const { return dialling || far.next_layer().is_open(); }

  // The family matters only for calls that take an address, and none follow.
  void take(net::Descriptor socket) {
    error_code ignored;
    far.next_layer().assign(tcp::v4(), socket.release(), ignored);
    far.next_layer().set_option(tcp::no_delay(true), ignored);
  }

  void close() {
    error_code ignored;
    dialling.reset();
    far.next_layer().close(ignored);
    near.close(ignored);
  }

  asio::ssl::stream<tcp::socket> far;
  Local::socket near;
  std::optional<net::Socket> dialling;
  std::string caller;                 // Its address, if it came from outside.
  std::optional<net::Holder> holder;  // Once it is admitted.
  SteadyTime active = net::steady_now();
};
using SharedLink = std::shared_ptr<Link>;

// Either direction's end is the other's too.
void run_for(const SharedLink& link, asio::awaitable<void> task) {
  asio::co_spawn(link->near.get_executor(), std::move(task),
                 [link](const std::exception_ptr&) { link->close(); });
}

template <class From, class To>
asio::awaitable<void> pump(From* from, To* to, SteadyTime* active) {
  std::array<char, kRecordBytes> bytes{};
  for (;;) {
    const std::size_t size = co_await from->async_read_some(asio::buffer(bytes), use_awaitable);
    co_await asio::async_write(*to, asio::buffer(bytes, size), use_awaitable);
    *active = net::steady_now();
  }
}

}  // namespace

// Lives on its own thread, but for the constructor, the destructor and the first two calls.
class Tunnel::Parts {
 public:
  Parts(EtcdOptions options, recording::Member self, Entry entry)
      : options_(std::move(options)), self_(std::move(self)), entry_(entry) {}

  ~Parts() {
    loop_.post([this] { loop_.stop(); });
    thread_.join();
    for (const SharedLink& link : links_) {
      link->close();
    }
  }
  Parts(const Parts&) = delete;
  Parts& operator=(const Parts&) = delete;

  void post(std::function<void()> handler) { loop_.post(std::move(handler)); }
  [[nodiscard]] bool has_lost_sockets() const { return lost_sockets_; }

  std::future<std::filesystem::path> start(recording::Settings settings) {
    std::packaged_task<std::filesystem::path()> opening(
        [this, settings = std::move(settings)] { return open(settings); });
    auto folder = opening.get_future();
    thread_ = std::thread([this, opening = std::move(opening)]() mutable {
      opening();
      loop_.run();
    });
    return folder;
  }

  void apply(const recording::Settings& settings) {
    settings_ = settings;
    review();
  }

 private:
  std::filesystem::path open(const recording::Settings& settings) {
    tls_.emplace(make_tls(options_.keys));
    folder_.emplace(options_.folder.parent_path());
    for (const std::string& address : options_.listen_addresses) {
      for (const std::uint16_t port : {peer_port(self_), client_port(self_)}) {
        ports_.emplace_back(loop_, address, port,
                            [this, port](net::Descriptor socket, const std::string& caller) {
                              on_caller(std::move(socket), caller, port);
                            });
      }
    }
    apply(settings);
    return folder_->path();
  }

  // A former member's socket stays, and leads to keys that are shut out.
  void lead_to_members() {
    for (const recording::Member& member : settings_.members) {
      for (const std::uint16_t port : {peer_port(member), client_port(member)}) {
        const std::string name = socket_to(member, port);
        if (member.id == self_.id || !folder_ || exits_.contains(name)) {
          continue;
        }
        try {
          Local::acceptor exit(loop_.context(), Local::endpoint(folder_->path() / name));
          asio::co_spawn(loop_.context(),
                         serve_exit(&exits_.emplace(name, std::move(exit)).first->second,
                                    member.host, port, port == peer_port(member)),
                         [](const std::exception_ptr&) {});
        } catch (const boost::system::system_error&) {
          return;  // Until the next review.
        }
      }
    }
  }

  void review() {
    review_.after(kBetweenReviews, [this] { review(); });
    lead_to_members();
    lost_sockets_ = folder_ && folder_->has_lost_any();
    const SteadyTime now = net::steady_now();
    for (const SharedLink& link : links_) {
      if (link->holder
              ? now - link->active > kLongestSilence || net::is_shut_out(settings_, *link->holder)
              : now - link->active > kLongestHandshake) {
        link->close();
      }
    }
    std::erase_if(links_, [](const SharedLink& link) { return !link->is_open(); });
  }

  SharedLink add_link() {
    return links_.emplace_back(std::make_shared<Link>(loop_.context(), tls_.value()));
  }

  asio::awaitable<void> serve_exit(Local::acceptor* exit, std::string host, std::uint16_t port,
                                   bool is_for_peers) {
    // A founder first asks each peer whether it has been founded before, which a new token rules
    // out. Founders that start together would each wait a second for the other's answer.
    bool turns_away = entry_ == Entry::kFound && is_for_peers;
    for (error_code error;;) {
      Local::socket near = co_await exit->async_accept(asio::redirect_error(use_awaitable, error));
      if (error) {  // Out of descriptors, most likely.
        asio::steady_timer rest(loop_.context(), kBetweenReviews);
        co_await rest.async_wait(use_awaitable);
        continue;
      }
      if (std::exchange(turns_away, false)) {
        continue;
      }
      const SharedLink link = add_link();
      link->near = std::move(near);
      link->dialling.emplace(loop_).connect(host, port, [this, link](const net::Failure& failure) {
        if (failure) {
          link->close();
          return;
        }
        link->take(link->dialling.value().release());
        link->dialling.reset();
        run_for(link, carry(link, asio::ssl::stream_base::client, 0));
      });
    }
  }

  void on_caller(net::Descriptor socket, const std::string& caller, std::uint16_t port) {
    make_room();
    const SharedLink link = add_link();
    link->caller = caller;
    link->take(std::move(socket));
    run_for(link, carry(link, asio::ssl::stream_base::server, port));
  }

  // By ending the oldest handshake of the address that has the most.
  void make_room() {
    std::erase_if(links_, [](const SharedLink& link) { return !link->is_open(); });
    std::map<std::string, std::vector<Link*>> by_caller;
    std::size_t handshakes = 0;
    for (const SharedLink& link : links_) {
      if (!link->holder && !link->caller.empty()) {
        by_caller[link->caller].push_back(link.get());
        ++handshakes;
      }
    }
    if (handshakes >= kMostHandshakes) {
      std::ranges::max_element(by_caller, {}, [](const auto& one) { return one.second.size(); })
          ->second.front()
          ->close();
    }
  }

  asio::awaitable<void> carry(SharedLink link, asio::ssl::stream_base::handshake_type side,
                              std::uint16_t own_port) {
    co_await link->far.async_handshake(side, use_awaitable);
    link->holder = net::holder_of(*SSL_get0_peer_certificate(link->far.native_handle()));
    if (!link->holder || net::is_shut_out(settings_, *link->holder)) {
      co_return;
    }
    if (side == asio::ssl::stream_base::server) {
      const Local::endpoint own(folder_.value().path() / own_socket(own_port));
      co_await link->near.async_connect(own, use_awaitable);
    }
    run_for(link, pump(&link->near, &link->far, &link->active));
    co_await pump(&link->far, &link->near, &link->active);
  }

  EtcdOptions options_;
  recording::Member self_;
  Entry entry_;
  recording::Settings settings_;
  std::optional<asio::ssl::context> tls_;
  std::optional<SocketFolder> folder_;
  std::atomic<bool> lost_sockets_ = false;
  net::Loop loop_;
  net::Timer review_{loop_};
  std::list<net::Acceptor> ports_;
  std::map<std::string, Local::acceptor> exits_;
  std::list<SharedLink> links_;
  std::thread thread_;
};

Tunnel::Tunnel(EtcdOptions options, const recording::Member& self,
               const recording::Settings& settings, Entry entry)
    : parts_(std::make_unique<Parts>(std::move(options), self, entry)) {
  folder_ = parts_->start(settings);
}

Tunnel::~Tunnel() = default;

bool Tunnel::has_lost_sockets() const { return parts_->has_lost_sockets(); }

void Tunnel::apply(const recording::Settings& settings) {
  parts_->post([parts = parts_.get(), settings] { parts->apply(settings); });
}

}  // namespace wam::node::etcd
