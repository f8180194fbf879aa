// Stations' connections to a node, on a thread of their own. It serves them in one round
// before each seal: it writes their receipts, and then reads those that have sent something. No
// station wakes a thread, because waking costs several times what reading does, and an upload only
// waits for the next block anyway. journal/station-connections.md has the measurements.
//
// Call it from one thread. No call waits for a socket.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <mutex>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "cluster/shell.h"
#include "net/secure_socket.h"

namespace wam::node {

class StationLines {
 public:
  using ClientId = cluster::ClientId;

  // Read and not yet collected. TCP holds back the rest. It is 8M receptions/s, and a few
  // milliseconds of decoding.
  static constexpr std::size_t kMostBytesRead = 4 << 20;
  // Unfinished uploads and unread receipts, on the lines that hold much of either. Beyond this,
  // such lines are closed.
  static constexpr std::size_t kMostBytesHeld = 64 << 20;

  struct Handlers {
    std::function<void(ClientId, ByteView)> on_message;  // The view ends with the call.
    std::function<void(ClientId, std::string_view reason)> on_closed;
  };

  explicit StationLines(Handlers handlers);  // Throws Error.
  ~StationLines();
  StationLines(const StationLines&) = delete;
  StationLines& operator=(const StationLines&) = delete;

  // Asks for one round that ends just before this time. Saying the same again does nothing.
  void serve_by(SteadyTime seal);
  [[nodiscard]] bool has_served();  // That round is over.
  void fetch_news();  // What has happened since the last time. All earlier must be collected.
  void collect(std::size_t enough_bytes);  // Calls the handlers with it, or with its next part.
  [[nodiscard]] bool has_uncollected() const { return !collected_.items.empty(); }

  // These take effect as the next round begins. An unknown client is ignored.
  void add(ClientId client, std::unique_ptr<net::SecureSocket> socket);
  void send(ClientId client, ByteView message) { order(client, Kind::kMessage, message); }
  void pause(ClientId client, bool paused) { order(client, paused ? Kind::kPause : Kind::kResume); }
  void close(ClientId client) { order(client, Kind::kClose); }

 private:
  enum class Kind : std::uint8_t { kMessage, kClose, kPause, kResume };

  // What one thread has for the other. Its memory goes back and forth.
  struct Mail {
    struct Item {
      ClientId client = 0;
      std::uint32_t size = 0;
      Kind kind = Kind::kMessage;
    };

    void add(ClientId client, Kind kind, ByteView content = {});
    template <class Take>
    void drain(Take take, std::size_t enough_bytes = std::numeric_limits<std::size_t>::max());

    std::vector<Item> items;
    Bytes contents;
    std::size_t items_taken = 0;
    std::size_t bytes_taken = 0;
  };

  class Server;
  using Newcomers = std::vector<std::pair<ClientId, std::unique_ptr<net::SecureSocket>>>;

  void order(ClientId client, Kind kind, ByteView content = {});

  Handlers handlers_;
  Mail collected_;

  std::mutex mutex_;
  std::condition_variable wake_;
  Newcomers newcomers_;
  Mail orders_;
  Mail news_;
  SteadyTime seal_;
  SteadyTime served_;         // The seal of the last round that is over.
  SteadyTime expected_seal_;  // The server will wake by itself in time for this one.
  bool stopping_ = false;

  std::unique_ptr<Server> server_;
  std::thread thread_;
};

}  // namespace wam::node
