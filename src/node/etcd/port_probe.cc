#include "node/etcd/port_probe.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <chrono>

#include "geo/time.h"
#include "node/etcd/client.h"

namespace wam::node::etcd {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

constexpr Duration kTryLimit = 500ms;  // Twice the longest round trip between nodes.
constexpr Duration kGapAfterSuccess = 1s;
constexpr Duration kGapAfterFailure = 200ms;
constexpr Duration kSuccessLasts = 2500ms;  // So that one lost packet changes nothing.

asio::awaitable<void> connect_once(std::string host, std::uint16_t port) {
  const asio::any_io_executor executor = co_await asio::this_coro::executor;
  const auto endpoints = co_await endpoints_of(std::move(host), port);
  boost::beast::tcp_stream stream(executor);
  stream.expires_after(kTryLimit);
  co_await stream.async_connect(endpoints, asio::use_awaitable);
}

}  // namespace

struct PortProbe::Target {
  Clock::time_point next_try;
  Clock::time_point good_until;
};

bool PortProbe::reaches(const std::string& host, std::uint16_t port) {
  std::shared_ptr<Target>& target = targets_[{host, port}];
  if (!target) {
    target = std::make_shared<Target>();
  }
  if (Clock::now() >= target->next_try) {
    target->next_try = Clock::time_point::max();
    asio::co_spawn(
        executor_, connect_once(host, port), [target](const std::exception_ptr& failure) {
          target->next_try = Clock::now() + (failure ? kGapAfterFailure : kGapAfterSuccess);
          if (!failure) {
            target->good_until = Clock::now() + kSuccessLasts;
          }
        });
  }
  return Clock::now() < target->good_until;
}

}  // namespace wam::node::etcd
