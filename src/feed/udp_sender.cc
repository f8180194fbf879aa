#include "feed/udp_sender.h"

#include <spdlog/spdlog.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/multicast.hpp>
#include <boost/asio/ip/udp.hpp>
#include <optional>

#include "net/socket.h"

namespace wam::feed {

namespace ip = boost::asio::ip;

struct UdpSender::State {
  ip::udp::socket socket;
  ip::udp::endpoint to;
  boost::system::error_code last_error;
  std::optional<ip::multicast::outbound_interface> interface;
};

UdpSender::UdpSender(net::Loop& loop, const net::Endpoint& to, const MulticastOptions& multicast) {
  try {
    const ip::udp::endpoint address(ip::make_address(net::resolve(to.host)), to.port);
    state_ = std::make_unique<State>(State{{loop.context(), address.protocol()}, address});
    // A host that is off fills the buffer while its address is sought, and must hold up no other.
    state_->socket.non_blocking(true);
    state_->socket.set_option(boost::asio::socket_base::send_buffer_size(4 << 20));
    state_->socket.set_option(ip::multicast::hops(multicast.hops));
    if (!multicast.interface.empty()) {
      state_->socket.set_option(
          state_->interface.emplace(ip::make_address_v4(multicast.interface)));
    }
  } catch (const boost::system::system_error& error) {
    throw Error("cannot send to {} port {}: {}", to.host, to.port, error.what());
  }
}

UdpSender::~UdpSender() = default;

void UdpSender::send(std::string_view datagram) {
  boost::system::error_code error;
  state_->socket.send_to(boost::asio::buffer(datagram), state_->to, 0, error);
  // The kernel keeps the interface's index, and one that is made again has another.
  if (boost::system::error_code still_away; error && state_->interface) {
    state_->socket.set_option(*state_->interface, still_away);
  }
  if (error && error != state_->last_error) {
    spdlog::warn("cannot send to {} port {}: {}", state_->to.address().to_string(),
                 state_->to.port(), error.message());
  }
  state_->last_error = error;
}

}  // namespace wam::feed
