#include "console/http_server.h"

#include <spdlog/spdlog.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <optional>
#include <type_traits>

#include "base/error.h"
#include "net/socket.h"

namespace wam::console {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
namespace ssl = boost::asio::ssl;
using boost::asio::ip::tcp;
using boost::system::error_code;
using TlsStream = beast::ssl_stream<beast::tcp_stream>;

constexpr std::uint32_t kMostHeaderBytes = 16 * 1024;
constexpr Duration kPatience = 10s;  // For each handshake, request and response.
constexpr Duration kTryAgainAfter = 1s;

using SharedHandler = std::shared_ptr<const HttpServer::Handler>;

template <class Stream>
class Session : public std::enable_shared_from_this<Session<Stream>> {
 public:
  Session(Stream stream, SharedHandler handler)
      : stream_(std::move(stream)), handler_(std::move(handler)) {}

  void start() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      stream_.async_handshake(ssl::stream_base::server, next(&Session::on_ready));
    } else {
      on_ready({});
    }
  }

 private:
  // One type of completion handler for every step keeps Beast's templates small.
  struct Next {
    std::shared_ptr<Session> self;
    void (Session::*step)(error_code);

    void operator()(error_code error, std::size_t /*bytes*/ = 0) const { ((*self).*step)(error); }
  };

  Next next(void (Session::*step)(error_code)) {
    beast::get_lowest_layer(stream_).expires_after(kPatience);
    return {this->shared_from_this(), step};
  }

  void on_ready(error_code error) {
    body_.reset();
    if (!error && response_.keep_alive()) {
      parser_.emplace();
      parser_->header_limit(kMostHeaderBytes);
      http::async_read_header(stream_, buffer_, *parser_, next(&Session::on_request));
    }
  }

  void on_request(error_code error) {
    if (error == http::error::header_limit) {
      send(text_response(431, "The request's header is too long."), false);
    } else if (!error) {
      send(answer(), parser_->is_done() && parser_->keep_alive());
    }
  }

  Response answer() {
    const auto& request = parser_->get();
    const std::string_view target = request.target();
    try {
      error_code gone;
      const std::string peer =
          beast::get_lowest_layer(stream_).socket().remote_endpoint(gone).address().to_string();
      return (*handler_)({request.method_string(), target.substr(0, target.find('?')),
                          request[http::field::host], request[http::field::origin],
                          request[http::field::authorization], peer});
    } catch (const std::exception& failure) {
      spdlog::error("the console could not answer: {}", failure.what());
      return text_response(500, "The node's log has the cause.");
    }
  }

  void send(const Response& response, bool keep_alive) {
    body_ = response.body;
    response_ = {};
    response_.result(response.status);
    response_.keep_alive(keep_alive);
    response_.set(http::field::content_type, response.content_type);
    for (const auto& [name, value] : response.headers) {
      response_.set(name, value);
    }
    response_.content_length(body_->size());
    if (parser_->get().method() != http::verb::head) {
      response_.body() = {body_->data(), body_->size()};
    }
    http::async_write(stream_, response_, next(&Session::on_ready));
  }

  Stream stream_;
  SharedHandler handler_;
  beast::flat_buffer buffer_;
  std::optional<http::request_parser<http::empty_body>> parser_;
  http::response<http::span_body<const char>> response_;
  SharedText body_;
};

ssl::context tls_context(const Options& options) {
  ssl::context context(ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  error_code error;
  if (context.use_certificate_chain_file(options.certificate, error)) {
    throw Error("{}: not a usable certificate: {}", options.certificate.string(), error.message());
  }
  if (context.use_private_key_file(options.key, ssl::context::pem, error) ||
      SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw Error("{}: not a readable key for {}", options.key.string(),
                options.certificate.string());
  }
  return context;
}

}  // namespace

class HttpServer::Door {
 public:
  Door(net::Loop& loop, std::string host, std::uint16_t port, const Options& options,
       Handler handler)
      : host_(std::move(host)),
        port_(port),
        max_connections_(options.max_connections),
        handler_(std::make_shared<const Handler>(std::move(handler))),
        acceptor_(loop.context()),
        timer_(loop) {
    if (!options.certificate.empty()) {
      tls_ = tls_context(options);
    }
    listen();
  }

 private:
  void listen() {
    try {
      const auto address = boost::asio::ip::make_address(net::resolve(host_));  // As the node's.
      acceptor_ = tcp::acceptor(acceptor_.get_executor(), {address, port_});
      accept();
    } catch (const std::exception& error) {
      if (!std::exchange(complained_, true)) {
        spdlog::warn("no console or metrics until {} port {} can be used: {}", host_, port_,
                     error.what());
      }
      timer_.after(kTryAgainAfter, [this] { listen(); });
    }
  }

  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) {
        timer_.after(kTryAgainAfter, [this] { accept(); });
        return;
      }
      if (std::cmp_less_equal(handler_.use_count(), max_connections_)) {  // Each session holds one.
        serve(std::move(socket));
      }
      accept();
    });
  }

  void serve(tcp::socket socket) {
    error_code ignored;
    socket.set_option(tcp::no_delay(true), ignored);
    beast::tcp_stream stream(std::move(socket));
    if (tls_) {
      std::make_shared<Session<TlsStream>>(TlsStream(std::move(stream), *tls_), handler_)->start();
    } else {
      std::make_shared<Session<beast::tcp_stream>>(std::move(stream), handler_)->start();
    }
  }

  std::string host_;
  std::uint16_t port_;
  std::size_t max_connections_;
  SharedHandler handler_;
  std::optional<ssl::context> tls_;
  tcp::acceptor acceptor_;
  net::Timer timer_;
  bool complained_ = false;
};

HttpServer::HttpServer(net::Loop& loop, const std::string& host, std::uint16_t port,
                       const Options& options, Handler handler)
    : door_(std::make_unique<Door>(loop, host, port, options, std::move(handler))) {}

HttpServer::~HttpServer() = default;

}  // namespace wam::console
