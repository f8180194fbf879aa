#include "net/dialler.h"

#include <algorithm>
#include <list>
#include <optional>
#include <random>

#include "base/contains.h"
#include "net/handshake.h"

namespace wam::net {
namespace {

// A connection that ends sooner was probably refused, so the wait goes on growing.
constexpr Duration kProvenAfter = 1s;
constexpr Duration kAnotherAttemptAfter = 2s;

}  // namespace

class Dialler::State : public std::enable_shared_from_this<State> {
 public:
  State(Loop& loop, Credentials credentials, recording::Member node, DiallerOptions options,
        DiallerHandlers handlers)
      : loop_(loop),
        credentials_(std::move(credentials)),
        node_(std::move(node)),
        options_(std::move(options)),
        handlers_(std::move(handlers)),
        timer_(loop),
        wait_(options_.first_retry) {}

  void dial(Duration waited = {}) {
    const Duration wait = std::min(kAnotherAttemptAfter, options_.connect_timeout - waited);
    timer_.after(wait, [this, waited = waited + wait] {
      waited < options_.connect_timeout ? dial(waited) : fail("no answer");
    });
    Socket& socket = attempts_.emplace_back(loop_);
    socket.connect(node_.host, node_.port, [this, &socket](const Failure& failure) {
      if (failure) {
        fail(*failure);
      } else {
        shake_hands(socket.release());
      }
    });
  }

  void hang_up() {
    timer_.cancel();
    attempts_.clear();
    handshake_.reset();
    connection_.reset();
  }

  void redial() {
    if (connection_ && steady_now() - opened_ >= kProvenAfter) {
      wait_ = options_.first_retry;
    }
    hang_up();
    thread_local std::minstd_rand random{std::random_device{}()};
    const Duration wait{std::uniform_int_distribution(wait_.count() / 2, wait_.count())(random)};
    wait_ = std::min(2 * wait_, options_.longest_retry);
    timer_.after(wait, [this] { dial(); });
  }

  void set_revoked(std::vector<std::string> serials) {
    options_.revoked = std::move(serials);
    if (connection_ && admit(connection_->peer()) != TlsSession::Verdict::kWelcome) {
      redial();
    }
  }

  [[nodiscard]] Connection* connection() const { return connection_.get(); }
  [[nodiscard]] const recording::Member& node() const { return node_; }

 private:
  void shake_hands(Descriptor connected) {
    timer_.cancel();
    attempts_.clear();
    auto tls = std::make_unique<TlsSession>(
        credentials_, TlsSession::Side::kClient, [this](const Holder& peer) { return admit(peer); },
        options_.reads_history);
    handshake_.emplace(loop_, std::move(connected), std::move(tls), options_.handshake_timeout,
                       [this](std::unique_ptr<SecureSocket> socket, const std::string& failure) {
                         if (socket) {
                           open(std::move(socket));
                         } else {
                           fail(failure);
                         }
                       });
  }

  [[nodiscard]] TlsSession::Verdict admit(const Holder& peer) const {
    if (contains(options_.revoked, peer.serial)) {
      return TlsSession::Verdict::kRevoked;
    }
    return peer.role == Role::kNode && peer.number == node_.id ? TlsSession::Verdict::kWelcome
                                                               : TlsSession::Verdict::kWrongHolder;
  }

  void open(std::unique_ptr<SecureSocket> socket) {
    opened_ = steady_now();
    connection_ = std::make_unique<Connection>(
        loop_, std::move(socket), options_.connection,
        ConnectionHandlers{
            .on_message = [this](ByteView message) { tell(handlers_.on_message, message); },
            .on_closed = [this](const std::string& reason) { fail(reason); },
            .on_drained = [this] { tell(handlers_.on_drained); }});
    tell(handlers_.on_open);
  }

  void fail(const std::string& reason) {
    redial();
    tell(handlers_.on_closed, reason);
  }

  template <class Handler, class... Args>
  void tell(const Handler& handler, const Args&... args) {
    if (handler) {
      const auto self = shared_from_this();  // The handler may destroy the Dialler.
      handler(args...);
    }
  }

  Loop& loop_;
  Credentials credentials_;
  recording::Member node_;
  DiallerOptions options_;
  DiallerHandlers handlers_;
  Timer timer_;
  Duration wait_;
  SteadyTime opened_;
  std::list<Socket> attempts_;
  std::optional<Handshake> handshake_;
  std::unique_ptr<Connection> connection_;
};

Dialler::Dialler(Loop& loop, Credentials credentials, recording::Member node,
                 DiallerOptions options, DiallerHandlers handlers)
    : state_(std::make_shared<State>(loop, std::move(credentials), std::move(node),
                                     std::move(options), std::move(handlers))) {
  state_->dial();
}

Dialler::~Dialler() { state_->hang_up(); }

bool Dialler::is_open() const { return state_->connection() != nullptr; }

const recording::Member& Dialler::node() const { return state_->node(); }

const Holder* Dialler::peer() const { return is_open() ? &state_->connection()->peer() : nullptr; }

Duration Dialler::least_round_trip() const {
  return is_open() ? state_->connection()->least_round_trip() : Duration{};
}

bool Dialler::send(SharedBytes message) {
  return is_open() && state_->connection()->send(std::move(message));
}

std::size_t Dialler::unsent_bytes() const {
  return is_open() ? state_->connection()->unsent_bytes() : 0;
}

void Dialler::pause(bool paused) {
  if (is_open()) {
    state_->connection()->pause(paused);
  }
}

void Dialler::set_revoked(std::vector<std::string> serials) {
  state_->set_revoked(std::move(serials));
}

void Dialler::redial() { state_->redial(); }

}  // namespace wam::net
