// A client of one etcd member's JSON gateway, over mutual TLS, on connections that it keeps alive.
#pragma once

#include <utility>  // Boost 1.81's awaitable.hpp uses it without saying so.

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/json/value.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "geo/time.h"

namespace wam::node::etcd {

template <class T>
using Task = boost::asio::awaitable<T>;

// By a net::Lookup. Throws boost::system::system_error if there are none.
Task<std::vector<boost::asio::ip::tcp::endpoint>> endpoints_of(std::string host,
                                                               std::uint16_t port);

class Client {
 public:
  // `tls` must outlive this, and this must outlive its calls.
  Client(boost::asio::ssl::context& tls, std::string host, std::uint16_t port);
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // The answer, or nothing if etcd refused or did not answer in time. Calls may overlap.
  Task<std::optional<boost::json::value>> call(std::string path, std::string body, Duration limit);

  [[nodiscard]] const std::string& last_failure() const { return last_failure_; }

 private:
  struct Connection;
  Task<void> connect(Connection& connection);

  boost::asio::ssl::context& tls_;
  std::string host_;
  std::uint16_t port_;
  std::vector<std::unique_ptr<Connection>> idle_;
  std::string last_failure_;
};

// The gateway leaves out fields that are empty or false, and sends 64-bit numbers as strings.
// `pointer` is a JSON pointer such as "/header/member_id".
[[nodiscard]] std::string text_at(const boost::json::value& answer, std::string_view pointer);
[[nodiscard]] bool flag_at(const boost::json::value& answer, std::string_view pointer);

// Keys and values travel in base 64.
[[nodiscard]] std::string to_base64(ByteView bytes);
[[nodiscard]] std::optional<Bytes> from_base64(const std::string& text);

}  // namespace wam::node::etcd
