#include "net/tls_switchboard.h"

#include <spdlog/spdlog.h>
#include <mutex>
#include <set>
#include <utility>

#include "base/contains.h"

namespace wam::net {
namespace {

// One program may run thousands of callers, which all see the same failure.
bool is_news(const std::string& message) {
  constexpr Duration kRepeatAfter = 10s;
  static std::mutex mutex;
  static std::map<std::string, SteadyTime> said;
  const std::scoped_lock lock(mutex);
  const SteadyTime now = steady_now();
  std::erase_if(said, [&](const auto& entry) { return now - entry.second > kRepeatAfter; });
  return said.try_emplace(message, now).second;
}

}  // namespace

TlsSwitchboard::TlsSwitchboard(Loop& loop, Credentials credentials, DiallerOptions options)
    : loop_(loop),
      credentials_(std::move(credentials)),
      options_(std::move(options)),
      timer_(loop) {}

void TlsSwitchboard::serve(Caller& caller) {
  caller_ = &caller;
  poll_at(now());
}

void TlsSwitchboard::poll() {
  poll_at(caller_->poll());
  for (const auto& [line, reason] : std::exchange(to_close_, {})) {
    if (diallers_.erase(line) > 0) {
      caller_->on_closed(line, reason);
      poll_at(now());
    }
  }
}

void TlsSwitchboard::set_revoked(std::vector<std::string> serials) {
  options_.revoked = std::move(serials);
  for (const auto& [line, dialler] : diallers_) {
    if (const auto* peer = dialler->peer();
        peer != nullptr && contains(options_.revoked, peer->serial)) {
      to_close_[line] = "its certificate has been revoked";
    }
  }
}

void TlsSwitchboard::revoke(const std::vector<std::string>& serials) {
  std::set<std::string> all(serials.begin(), serials.end());
  all.insert(options_.revoked.begin(), options_.revoked.end());
  set_revoked({all.begin(), all.end()});
}

// An early poll does no harm, and costs less than moving the timer after every message.
void TlsSwitchboard::poll_at(SteadyTime due) {
  if (!timer_due_ || due < *timer_due_) {
    timer_due_ = due;
    timer_.at(due, [this] {
      timer_due_.reset();
      poll();
    });
  }
}

void TlsSwitchboard::warn(const std::string& message) {
  if (is_news(message)) {
    spdlog::warn("{}", message);
  }
}

void TlsSwitchboard::dial(const recording::Member& node, bool bulk) {
  const Line line{node.id, bulk};
  DiallerHandlers handlers;
  handlers.on_open = [this, line] {
    set_revoked(options_.revoked);  // There may be more than when it was dialled.
    caller_->on_open(line);
    poll();
  };
  handlers.on_message = [this, line](ByteView message) {
    caller_->on_message(line, message);
    poll();
  };
  handlers.on_closed = [this, line](const std::string& reason) {
    const auto finished = diallers_.extract(line);
    caller_->on_closed(line, reason);
    poll();
  };
  diallers_[line] =
      std::make_unique<Dialler>(loop_, credentials_, node, options_, std::move(handlers));
}

void TlsSwitchboard::hang_up(Line line) { diallers_.erase(line); }

void TlsSwitchboard::send(Line line, Bytes message) {
  if (!diallers_.at(line)->send(share(std::move(message)))) {
    to_close_[line] = "it has stopped reading";
  }
}

}  // namespace wam::net
