// Where a receiver's bytes come from: its TCP port, a serial port, a file, or standard input.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "net/endpoint.h"
#include "net/loop.h"
#include "station/beast/serial_port.h"

namespace wam::station::beast {

class Input {
 public:
  struct Read {
    std::size_t bytes = 0;
    bool broke = false;  // What follows does not continue what came before.
    bool ended = false;
  };

  virtual ~Input() = default;

  // Takes what is there, and never waits.
  [[nodiscard]] virtual Read read(std::span<std::uint8_t> into) = 0;
  // False for a recording, which is of the past and can wait.
  [[nodiscard]] virtual bool is_live() const = 0;
  [[nodiscard]] virtual bool is_connected() const { return true; }
};

// `settings` are the letters of the Beast's commands to send on connecting. C is the binary format,
// d passes more than DF11 and DF17, E adds time stamps, g passes DF0, DF4 and DF5, and J Mode A/C.

// It reconnects for ever.
[[nodiscard]] std::unique_ptr<Input> tcp_input(net::Loop& loop, const net::Endpoint& receiver,
                                               std::string_view settings);

// "-" is standard input. Anything but a regular file counts as live. Only a serial port is sent
// `settings`. Throws Error, as read() may.
[[nodiscard]] std::unique_ptr<Input> file_input(const std::filesystem::path& path,
                                                std::string_view settings,
                                                const SerialOptions& serial = {});

}  // namespace wam::station::beast
