#include "station/beast/input.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>
#include <cerrno>
#include <optional>
#include <system_error>
#include <utility>

#include "net/socket.h"

namespace wam::station::beast {
namespace {

constexpr std::string_view kEnd = "closed by the peer";
constexpr Duration kReconnectAfter = 500ms;
constexpr Duration kConnectPatience = 5s;
constexpr Duration kSilencePatience = 90s;  // Idle receivers send a keep-alive every 60 s.

Bytes commands_for(std::string_view settings) {
  Bytes commands;
  for (const char letter : settings) {
    commands.insert(commands.end(), {0x1A, '1', static_cast<std::uint8_t>(letter)});
  }
  return commands;
}

// Bytes that are there now. A failure is returned, and so is the end of the stream.
net::Transfer read_some(int descriptor, std::span<std::uint8_t> into) {
  const ssize_t bytes = ::read(descriptor, into.data(), into.size());
  if (bytes < 0 && errno != EINTR && errno != EAGAIN) {
    return {.failure = std::generic_category().message(errno)};
  }
  return {static_cast<std::size_t>(std::max<ssize_t>(bytes, 0)),
          bytes == 0 ? net::Failure(kEnd) : std::nullopt};
}

// The connection is the loop's only while it is being made. Otherwise each packet would wake the
// loop, although nobody is going to read it yet.
class TcpInput final : public Input {
 public:
  TcpInput(net::Loop& loop, net::Endpoint receiver, std::string_view settings)
      : loop_(loop), receiver_(std::move(receiver)), commands_(commands_for(settings)) {}

  Read read(std::span<std::uint8_t> into) override {
    const SteadyTime now = net::steady_now();
    if (connected_) {
      const net::Transfer got = read_some(unwatched_.get(), into);
      if (got.failure || (got.bytes == 0 && now > deadline_)) {
        fail(got.failure.value_or("it has gone silent"));
        return {.broke = true};
      }
      if (got.bytes > 0) {
        deadline_ = now + kSilencePatience;
        note("receiving");
      }
      return {got.bytes};
    }
    if (now > deadline_) {
      socket_ ? fail("it does not answer") : connect(now);
    }
    return {};
  }

  [[nodiscard]] bool is_live() const override { return true; }
  [[nodiscard]] bool is_connected() const override { return connected_; }

 private:
  // A receiver shows no certificate, and the address that it last had may now be another's.
  void connect(SteadyTime now) {
    if (!lookup_) {
      lookup_.emplace(receiver_.host);
    }
    const std::optional<net::Addresses> addresses = lookup_->answer();
    if (!addresses) {
      return;
    }
    lookup_.reset();
    deadline_ = now + kConnectPatience;
    socket_.emplace(loop_);
    auto done = [this](const net::Failure& failure) {
      if (failure) {
        fail(*failure);
      } else {
        connected_ = true;
        if (!commands_.empty()) {
          static_cast<void>(socket_->write(commands_));  // A failure shows in the next read.
        }
        unwatched_ = socket_->release();
        socket_.reset();
        deadline_ = net::steady_now() + kSilencePatience;
      }
    };
    socket_->connect_to(*addresses, receiver_.port, std::move(done));
  }

  void fail(const std::string& reason) {
    note(reason + "; trying again");
    connected_ = false;
    unwatched_ = net::Descriptor();
    socket_.reset();
    deadline_ = net::steady_now() + kReconnectAfter;
  }

  void note(std::string_view state) {
    if (state != state_) {
      state_ = state;
      spdlog::info("receiver at {}:{}: {}", receiver_.host, receiver_.port, state);
    }
  }

  net::Loop& loop_;
  net::Endpoint receiver_;
  Bytes commands_;
  std::optional<net::Lookup> lookup_;
  std::optional<net::Socket> socket_;
  net::Descriptor unwatched_;
  bool connected_ = false;
  SteadyTime deadline_;
  std::string state_;
};

int open_file(const std::filesystem::path& path) {
  if (path == "-") {
    return ::dup(STDIN_FILENO);
  }
  std::error_code told_by_open;
  const int access = is_character_file(path, told_by_open) ? O_RDWR : O_RDONLY;
  return ::open(path.c_str(), access | O_NONBLOCK | O_NOCTTY);
}

class FileInput final : public Input {
 public:
  FileInput(const std::filesystem::path& path, std::string_view settings,
            const SerialOptions& serial)
      : name_(path == "-" ? "standard input" : path.string()), descriptor_(open_file(path)) {
    struct stat status {};
    if (descriptor_.get() < 0 || ::fstat(descriptor_.get(), &status) != 0) {
      fail(std::generic_category().message(errno));
    }
    live_ = !S_ISREG(status.st_mode);
    serial_ = ::isatty(descriptor_.get()) != 0;
    if (serial_) {
      set_up_serial_port(descriptor_.get(), name_, serial);
      const Bytes commands = commands_for(std::string(settings) + (serial.rts_cts ? 'H' : 'h'));
      if (::write(descriptor_.get(), commands.data(), commands.size()) < 0) {
        spdlog::warn("{}: cannot ask the receiver for time stamps and Mode A/C: {}", name_,
                     std::generic_category().message(errno));
      }
    }
  }

  Read read(std::span<std::uint8_t> into) override {
    pollfd watched{.fd = descriptor_.get(), .events = POLLIN};
    if (::poll(&watched, 1, 0) <= 0) {
      return {};
    }
    const net::Transfer got = read_some(descriptor_.get(), into);
    if (got.failure && got.failure != kEnd) {
      fail(*got.failure);
    }
    if (got.failure && serial_) {
      fail("the receiver has been unplugged");
    }
    return {.bytes = got.bytes, .ended = got.failure.has_value()};
  }

  [[nodiscard]] bool is_live() const override { return live_; }

 private:
  [[noreturn]] void fail(const std::string& cause) const {
    throw Error("{}: cannot read: {}", name_, cause);
  }

  std::string name_;
  net::Descriptor descriptor_;
  bool live_ = false;
  bool serial_ = false;
};

}  // namespace

std::unique_ptr<Input> tcp_input(net::Loop& loop, const net::Endpoint& receiver,
                                 std::string_view settings) {
  return std::make_unique<TcpInput>(loop, receiver, settings);
}

std::unique_ptr<Input> file_input(const std::filesystem::path& path, std::string_view settings,
                                  const SerialOptions& serial) {
  return std::make_unique<FileInput>(path, settings, serial);
}

}  // namespace wam::station::beast
