#include "admin/history_links.h"

#include <deque>
#include <thread>

#include "net/dialler.h"
#include "net/members.h"

namespace wam::admin {
namespace {

using cluster::HistoryReply;

constexpr Duration kBetweenProgress = 5s;
// A listing of a year's files, or a read, with room to spare.
constexpr std::size_t kLongestReply = 4 * cluster::kMostReadBytes;

net::DiallerOptions dialler_options(std::vector<std::string> revoked) {
  return {.connection = {.idle_timeout = 10s, .keep_alive = 5s},
          .connect_timeout = 3s,
          .handshake_timeout = 5s,
          .revoked = std::move(revoked),
          .reads_history = true};
}

struct Request {
  SharedBytes message;
  std::promise<HistoryReply> reply;
};

struct Link {
  std::optional<net::Dialler> dialler;
  std::optional<std::string> failure;  // Until it is open again.
  std::deque<std::shared_ptr<Request>> waiting;
  Bytes reply;               // To the first of those, so far.
  bool has_replied = false;  // On this connection.
};

}  // namespace

class HistoryLinks::State {
 public:
  State(const net::Credentials& credentials, const std::vector<recording::Member>& nodes,
        const std::vector<std::string>& revoked, recording::Notify progress)
      : progress_(std::move(progress)), links_(nodes.size()) {
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      Link& link = links_[i];
      link.dialler.emplace(
          loop, credentials, nodes[i], dialler_options(revoked),
          net::DiallerHandlers{
              .on_open = [&link] { on_open(link); },
              .on_message = [this, &link](ByteView message) { on_message(link, message); },
              .on_closed = [&link](const std::string& reason) { on_closed(link, reason); }});
    }
    progress_timer_.after(kBetweenProgress, [this] { tell_progress(); });
    thread_ = std::thread([this] { loop.run(); });
  }

  ~State() {
    loop.post([this] { loop.stop(); });
    thread_.join();
  }

  State(const State&) = delete;
  State& operator=(const State&) = delete;

  void send(std::size_t node, const std::shared_ptr<Request>& request) {
    Link& link = links_.at(node);
    if (link.failure) {
      request->reply.set_value(cluster::HistoryFailure{*link.failure});
      return;
    }
    link.waiting.push_back(request);
    link.dialler->send(request->message);
  }

  net::Loop loop;

 private:
  static void on_open(Link& link) {
    link.failure.reset();
    for (const std::shared_ptr<Request>& request : link.waiting) {
      link.dialler->send(request->message);
    }
  }

  // A connection that worked gets another try, with the same requests.
  static void on_closed(Link& link, const std::string& reason) {
    link.reply.clear();
    if (!std::exchange(link.has_replied, false)) {
      fail(link, reason);
    }
  }

  static void fail(Link& link, const std::string& reason) {
    link.failure =
        fmt::format("no answer at {}: {}", net::address_text(link.dialler->node()), reason);
    link.reply.clear();
    for (const std::shared_ptr<Request>& request : std::exchange(link.waiting, {})) {
      request->reply.set_value(cluster::HistoryFailure{*link.failure});
    }
  }

  void on_message(Link& link, ByteView message) {
    if (link.waiting.empty() || !take(link, message)) {
      link.dialler->redial();
      fail(link, "its reply is not in this version's format");
    }
  }

  bool take(Link& link, ByteView message) {
    const auto fragment =
        unpack<cluster::HistoryFragment>(cluster::kHistoryFragmentFormat, message);
    if (!fragment || link.reply.size() > kLongestReply) {
      return false;
    }
    link.reply.insert(link.reply.end(), fragment->bytes.begin(), fragment->bytes.end());
    bytes_ += fragment->bytes.size();
    was_held_back_ = was_held_back_ || fragment->is_held_back;
    if (fragment->is_last) {
      std::optional<HistoryReply> reply = serial::decode<HistoryReply>(link.reply);
      if (!reply) {
        return false;
      }
      link.waiting.front()->reply.set_value(std::move(*reply));
      link.waiting.pop_front();
      link.has_replied = true;
      link.reply.clear();
    }
    return true;
  }

  void tell_progress() {
    progress_timer_.after(kBetweenProgress, [this] { tell_progress(); });
    if (std::exchange(bytes_told_, bytes_) != bytes_) {
      progress_(fmt::format(
          "{:.1f} MB read from the nodes{}", static_cast<double>(bytes_) / 1e6,
          std::exchange(was_held_back_, false) ? ", slowly, as the cluster is overloaded" : ""));
    }
  }

  recording::Notify progress_;
  std::deque<Link> links_;
  std::uint64_t bytes_ = 0;
  std::uint64_t bytes_told_ = 0;
  bool was_held_back_ = false;
  net::Timer progress_timer_{loop};
  std::thread thread_;
};

HistoryLinks::HistoryLinks(const net::Credentials& credentials,
                           const std::vector<recording::Member>& nodes,
                           const std::vector<std::string>& revoked, recording::Notify progress)
    : state_(std::make_unique<State>(credentials, nodes, revoked, std::move(progress))) {}

HistoryLinks::~HistoryLinks() = default;

std::future<HistoryReply> HistoryLinks::ask(std::size_t node,
                                            const cluster::HistoryRequest& request) {
  const auto sent = std::make_shared<Request>();
  sent->message = share(pack(cluster::kHistoryRequestFormat, request));
  std::future<HistoryReply> reply = sent->reply.get_future();
  state_->loop.post([state = state_.get(), node, sent] { state->send(node, sent); });
  return reply;
}

}  // namespace wam::admin
