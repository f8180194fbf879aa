#include "node/history_server.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>
#include <atomic>
#include <deque>
#include <list>
#include <thread>

#include "cluster/publish/catch_up_pace.h"
#include "node/served_folder.h"
#include "recording/history/backup_note.h"

namespace wam::node {
namespace {

using cluster::HistoryReply;
using cluster::HistoryRequest;

constexpr std::size_t kMostReaders = 16;
// Enough for the oldest files, which a reader holds against retention, and those that it is at.
constexpr std::size_t kFilesOfAReader = 96;
constexpr std::size_t kMostWaitingRequests = 64;
constexpr std::size_t kFragmentBytes = 16 << 10;
constexpr Duration kBetweenRounds = 1ms;
constexpr Duration kBetweenTrickles = 50ms;  // For all readers together: 330 kB a second.
constexpr Duration kBetweenReviews = 2s;
constexpr net::ConnectionOptions kConnection{.max_message_bytes = 64 << 10,
                                             .max_unsent_bytes = 2 * cluster::kMostReadBytes,
                                             .idle_timeout = 1min,
                                             .keep_alive = 1s};

struct Reader {
  explicit Reader(ServedFolder served) : folder(std::move(served)) {}

  ServedFolder folder;
  std::optional<net::Connection> connection;
  std::optional<std::string> refusal;
  SteadyTime valid_until;  // By the wall clock that let it in.
  std::deque<HistoryRequest> requests;
  Bytes reply;
  std::size_t sent = 0;  // Of `reply`.
  cluster::CatchUpPace pace;
  SteadyTime pace_clock;
  std::optional<SteadyTime> busy_at;  // When it was last observed, unless it was idle then.

  [[nodiscard]] bool waits() const { return sent < reply.size() || !requests.empty(); }

  // A reader turns to other nodes between requests. The pace's clock stands meanwhile, or it would
  // take that for a link that delivers nothing, and start each reply slowly.
  void observe(SteadyTime now) {
    const cluster::Transit transit{connection->undelivered_bytes(), connection->least_round_trip()};
    if (busy_at || waits()) {
      pace_clock = pace_clock + (now - busy_at.value_or(now));
      pace.observe(pace_clock, transit);
      busy_at = waits() || transit.bytes > 0 ? std::optional(now) : std::nullopt;
    }
  }
};

}  // namespace

class HistoryServer::State {
 public:
  State(recording::FileSystem& files, recording::Path folder, std::size_t descriptors)
      : files_(files),
        folder_(std::move(folder)),
        most_readers_(std::clamp<std::size_t>(descriptors / kFilesOfAReader, 2, kMostReaders)),
        most_open_(std::clamp<std::size_t>(descriptors / most_readers_, 2, kFilesOfAReader) - 1),
        thread_([this] { run(); }) {}

  ~State() {
    loop.post([this] { loop.stop(); });
    thread_.join();
  }

  State(const State&) = delete;
  State& operator=(const State&) = delete;

  void accept(std::unique_ptr<net::SecureSocket> socket) {
    const net::Holder holder = socket->tls->peer();
    const auto served = std::ranges::count_if(readers_, [](auto& one) { return !one.refusal; });
    if (readers_.size() >= 2 * most_readers_) {
      // The oldest that was refused has had its answer, or wants none.
      readers_.erase(std::ranges::find_if(readers_, [](auto& one) { return !!one.refusal; }));
    }
    const auto reader = readers_.emplace(readers_.end(), ServedFolder(files_, folder_, most_open_));
    reader->valid_until = net::steady_now() + (holder.expires - net::wall_now());
    if (!net::may_read_history(holder.role)) {
      reader->refusal = fmt::format("a {}'s keys may not read history", role_name(holder.role));
    } else if (std::cmp_greater_equal(served, most_readers_)) {
      reader->refusal = fmt::format("{} commands are reading history already", served);
    }
    reader->connection.emplace(
        loop, std::move(socket), kConnection,
        net::ConnectionHandlers{
            .on_message = [this, reader](ByteView message) { on_message(reader, message); },
            .on_closed = [this, reader](const auto&) { readers_.erase(reader); }});
  }

  void set_barred(net::IsRevoked is_barred) {
    is_barred_ = std::move(is_barred);
    drop_those_shut_out();
  }

  net::Loop loop;
  std::atomic<bool> overloaded = false;
  std::atomic<std::int64_t> backed_up_until_ns = 0;

 private:
  void run() {
    constexpr int kLowestPriority = 19;
    ::pthread_setname_np(::pthread_self(), "wam-history");
    ::setpriority(PRIO_PROCESS, ::gettid(), kLowestPriority);
    review();
    loop.run();
  }

  // A backup that reads the folder itself leaves its note there without a word.
  void review() {
    review_timer_.after(kBetweenReviews, [this] { review(); });
    drop_those_shut_out();
    read_backup_note();
  }

  void read_backup_note() {
    try {
      backed_up_until_ns = recording::read_backup_note(files_, folder_).value_or(WallTime{}).ns;
    } catch (const Error&) {
      // A later release wrote it.
    }
  }

  void drop_those_shut_out() {
    readers_.remove_if([&](const Reader& reader) {
      const net::Holder& holder = reader.connection->peer();
      return (holder.expires < net::wall_now() && reader.valid_until < net::steady_now()) ||
             (is_barred_ && is_barred_(holder));
    });
  }

  void on_message(std::list<Reader>::iterator reader, ByteView message) {
    auto request = unpack<HistoryRequest>(cluster::kHistoryRequestFormat, message);
    if (!request || reader->requests.size() >= kMostWaitingRequests) {
      readers_.erase(reader);
      return;
    }
    reader->requests.push_back(std::move(*request));
    serve();
  }

  void serve() {
    const SteadyTime now = net::steady_now();
    for (Reader& reader : readers_) {
      reader.observe(now);
      while (!overloaded && reader.waits() && send_fragment(reader, false)) {
      }
    }
    const auto first = std::ranges::find_if(readers_, &Reader::waits);
    if (overloaded && first != readers_.end() && now >= next_trickle_) {
      next_trickle_ = now + kBetweenTrickles;
      send_fragment(*first, true);
      readers_.splice(readers_.end(), readers_, first);
    }
    if (std::ranges::any_of(readers_, [](const Reader& one) { return one.busy_at.has_value(); })) {
      round_timer_.at(std::max(now + kBetweenRounds, next_trickle_), [this] { serve(); });
    }
  }

  bool send_fragment(Reader& reader, bool is_held_back) {
    if (reader.sent == reader.reply.size()) {
      begin_reply(reader);
    }
    const std::size_t size = std::min(kFragmentBytes, reader.reply.size() - reader.sent);
    if (reader.connection->unsent_bytes() >= cluster::kMostReadBytes || !reader.pace.admits(size)) {
      return false;
    }
    const ByteView part = ByteView(reader.reply).subspan(reader.sent, size);
    reader.sent += size;
    const cluster::HistoryFragment fragment{reader.sent == reader.reply.size(), is_held_back,
                                            Bytes(part.begin(), part.end())};
    return reader.connection->send(share(pack(cluster::kHistoryFragmentFormat, fragment)));
  }

  void begin_reply(Reader& reader) {
    const HistoryReply reply = reader.refusal ? cluster::HistoryFailure{*reader.refusal}
                                              : reader.folder.answer(reader.requests.front());
    reader.requests.pop_front();
    reader.reply = serial::encode(reply);
    reader.sent = 0;
    if (std::holds_alternative<cluster::Noted>(reply)) {
      read_backup_note();
    }
  }

  recording::FileSystem& files_;
  recording::Path folder_;
  std::size_t most_readers_;
  std::size_t most_open_;
  net::IsRevoked is_barred_;
  std::list<Reader> readers_;
  SteadyTime next_trickle_;
  net::Timer round_timer_{loop};
  net::Timer review_timer_{loop};
  std::thread thread_;
};

HistoryServer::HistoryServer(recording::FileSystem& files, recording::Path folder,
                             std::size_t descriptors)
    : state_(std::make_unique<State>(files, std::move(folder), descriptors)) {}

HistoryServer::~HistoryServer() = default;

void HistoryServer::accept(std::unique_ptr<net::SecureSocket> socket) {
  state_->loop.post([state = state_.get(), held = std::make_shared<decltype(socket)>(std::move(
                                               socket))] { state->accept(std::move(*held)); });
}

void HistoryServer::set_barred(net::IsRevoked is_barred) {
  state_->loop.post(
      [state = state_.get(), is_barred = std::move(is_barred)] { state->set_barred(is_barred); });
}

void HistoryServer::set_overloaded(bool overloaded) { state_->overloaded = overloaded; }

std::optional<WallTime> HistoryServer::backed_up_until() const {
  const WallTime until{state_->backed_up_until_ns};
  return until != WallTime{} ? std::optional(until) : std::nullopt;
}

}  // namespace wam::node
