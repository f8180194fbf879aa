#include "node/etcd/member.h"

#include <sys/wait.h>
#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <csignal>

#include "base/error.h"
#include "node/etcd/program.h"

namespace wam::node::etcd {

namespace asio = boost::asio;
namespace json = boost::json;
using cluster::Severity;
using State = cluster::Register::State;

namespace {

constexpr Duration kRetryGap = 25ms;
constexpr Duration kRequestLimit = 500ms;  // Longer than an election.
constexpr Duration kSwapLimit = 1s;
// A large cut that was sent again would only queue behind itself.
constexpr Duration kSwapLimitPerByte = 3us;
// etcd takes one learner at a time. A sound one is promoted in under a second.
constexpr Duration kLearnerPatience = 5s;
constexpr Duration kWatchGap = 1s;
constexpr int kMostSilentChecks = 5;  // Counted, not timed: a paused node must forgive its member.
constexpr std::size_t kLongestOutputLine = 1 << 16;
constexpr std::size_t kLongestCause = 400;

constexpr const char* kSocketsLost = "its sockets were deleted, as when /tmp or $TMPDIR is emptied";
constexpr const char* kList = "/v3/cluster/member/list";
constexpr const char* kStatus = "/v3/maintenance/status";

recording::Member find_self(const std::vector<recording::Member>& voters, recording::NodeId self) {
  const auto found = std::ranges::find(voters, self, &recording::Member::id);
  if (found == voters.end()) {
    throw Error("this node is not a voter");
  }
  return *found;
}

std::string naming(const std::string& id) { return fmt::format(R"({{"ID":"{}"}})", id); }

std::string learner_at(const std::string& url) {
  return fmt::format(R"({{"peerURLs":["{}"],"isLearner":true}})", url);
}

// The key holds the token too, so that no mistake can mix the cuts of two epochs.
std::string swap_request(std::uint64_t token, const Bytes& expected, const Bytes& desired) {
  const std::string name = fmt::format("cut/{:016x}", token);
  const std::string key = to_base64(Bytes(name.begin(), name.end()));
  if (expected == desired) {
    return fmt::format(R"({{"success":[{{"request_range":{{"key":"{}"}}}}]}})", key);
  }
  const std::string test = expected.empty()
                               ? R"("target":"VERSION","version":"0")"
                               : R"("target":"VALUE","value":")" + to_base64(expected) + '"';
  return fmt::format(R"({{"compare":[{{"key":"{0}","result":"EQUAL",{1}}}],)"
                     R"("success":[{{"request_put":{{"key":"{0}","value":"{2}"}}}}],)"
                     R"("failure":[{{"request_range":{{"key":"{0}"}}}}]}})",
                     key, test, to_base64(desired));
}

// Deleting a large file can wait for the disk, so it is kept off the node's thread.
std::shared_future<void> clear_away(std::shared_future<void> earlier, pid_t pid,
                                    std::shared_ptr<Tunnel> tunnel, std::filesystem::path folder) {
  auto clear = [earlier = std::move(earlier), pid, tunnel = std::move(tunnel),
                folder = std::move(folder)]() mutable {
    if (earlier.valid()) {
      std::exchange(earlier, {}).wait();
    }
    while (pid != 0 && waitpid(pid, nullptr, 0) < 0 && errno == EINTR) {
    }
    tunnel.reset();
    std::filesystem::remove_all(folder);
  };
  return std::async(std::launch::async, std::move(clear)).share();
}

}  // namespace

Member::Member(asio::any_io_executor executor, EtcdOptions options, recording::Settings settings,
               std::uint64_t token, std::vector<recording::Member> voters,
               std::shared_future<void> cleared)
    : executor_(std::move(executor)),
      options_(std::move(options)),
      settings_(std::move(settings)),
      token_(token),
      voters_(std::move(voters)),
      self_(find_self(voters_, options_.self)),
      program_(find_etcd()),
      own_(sockets_, own_socket(client_port(self_))),
      cleared_(clear_away(std::move(cleared), 0, nullptr, options_.folder)) {
  for (const recording::Member& voter : voters_) {
    if (voter.id != self_.id) {
      peers_.push_back(std::make_unique<Client>(sockets_, socket_to(voter, client_port(voter))));
    }
  }
}

void Member::begin(Entry entry, Duration delay) {
  state_ = entry == Entry::kFound ? State::kMember : State::kJoining;
  run(live(entry, delay));
}

void Member::apply(const recording::Settings& settings) {
  settings_ = settings;
  if (tunnel_) {
    tunnel_->apply(settings);
  }
}

std::shared_future<void> Member::end() {
  state_ = State::kStopped;
  voting_ = false;
  if (pid_ != 0) {
    kill(pid_, SIGKILL);
  }
  if (tunnel_) {
    sockets_.clear();
    cleared_ = clear_away(cleared_, std::exchange(pid_, 0), std::move(tunnel_), options_.folder);
  }
  return cleared_;
}

// A member that caught up by snapshot votes at once, but serves no client for another 5 s. Until it
// does, swaps go to a peer, and to the next one while that has not answered.
Task<std::optional<Bytes>> Member::exchange(Bytes expected, Bytes desired) {
  const std::size_t turn = peer_turn_;
  Client& client = own_answers_ ? own_ : peer();
  ++peer_turn_;
  const Duration limit =
      kSwapLimit + kSwapLimitPerByte * (std::ssize(expected) + std::ssize(desired));
  const auto answer =
      co_await client.call("/v3/kv/txn", swap_request(token_, expected, desired), limit);
  if (!answer || text_at(*answer, "/header/cluster_id") != cluster_id_) {
    co_return std::nullopt;
  }
  peer_turn_ = turn;
  silent_checks_ = 0;
  if (const std::string term = text_at(*answer, "/header/raft_term");
      own_answers_ && leader_known_in_ != term) {
    run(ask_status());
  }
  if (expected != desired && flag_at(*answer, "/succeeded")) {
    co_return desired;
  }
  co_return from_base64(text_at(*answer, "/responses/0/response_range/kvs/0/value"));
}

void Member::run(Task<void> task) {
  const auto finished = [self = shared_from_this()](const std::exception_ptr& failure) {
    if (!failure || self->state_ == State::kStopped) {
      return;
    }
    self->end();
    try {
      std::rethrow_exception(failure);
    } catch (const std::runtime_error& error) {
      self->options_.log(Severity::kWarning, fmt::format("etcd member stopped: {}", error.what()));
    }
  };
  asio::co_spawn(executor_, std::move(task), finished);
}

Task<void> Member::rest(Duration duration) {
  asio::steady_timer timer(executor_, duration);
  co_await timer.async_wait(asio::use_awaitable);
  if (state_ == State::kStopped) {
    throw Error("ended");
  }
  if (tunnel_ && tunnel_->has_lost_sockets()) {
    if (!voting_) {
      throw Error("{}", kSocketsLost);
    }
    // A restart would give up its vote, which may be the one that the quorum needs.
    if (!std::exchange(lost_sockets_, true)) {
      options_.log(Severity::kWarning,
                   fmt::format("etcd member can make no new connection: {}", kSocketsLost));
    }
  }
}

Task<std::optional<json::value>> Member::ask(Client& client, std::string path, std::string body) {
  auto answer = co_await client.call(std::move(path), std::move(body), kRequestLimit);
  co_await rest(0s);
  co_return answer;
}

Task<void> Member::live(Entry entry, Duration delay) {
  co_await rest(delay);
  while (cleared_.wait_for(0s) != std::future_status::ready) {
    co_await rest(2ms);
  }
  cleared_.get();  // Throws if old data is still there.
  tunnel_ = std::make_shared<Tunnel>(options_, self_, settings_, entry);
  while (tunnel_->folder().wait_for(0s) != std::future_status::ready) {
    co_await rest(1ms);
  }
  sockets_ = tunnel_->folder().get();

  if (entry == Entry::kFound) {
    start_process(Roster::founders(token_, voters_), entry);
    const Roster roster = Roster::parse(co_await first_answer(kList));
    cluster_id_ = roster.cluster_id;
    begin_voting();
  } else {
    const Roster admitted = co_await seek_admission();
    const std::string id = admitted.seat_at(peer_url(self_))->id;
    cluster_id_ = admitted.cluster_id;
    state_ = State::kMember;
    start_process(admitted, entry);
    run(get_promoted(id));
    // A starting member takes whichever seat has its address, in whichever etcd answers first.
    const Roster own = Roster::parse(co_await first_answer(kStatus));
    if (own.cluster_id != cluster_id_ || own.answering_id != id) {
      throw Error("it took another seat than the one it was given");
    }
  }
  own_answers_ = true;
  co_await watch();
}

void Member::begin_voting() {
  voting_ = true;
  options_.log(Severity::kInfo, "etcd member is voting");
}

// Stays with a peer for as long as that is of help.
Task<Roster> Member::ask_peer(std::string action, std::string body) {
  if (peers_.empty()) {
    throw Error("there is no other voter to join");
  }
  Client& client = peer();
  const auto answer = co_await ask(client, "/v3/cluster/member/" + action, std::move(body));
  if (!answer && client.last_failure().find("in sync with leader") == std::string::npos) {
    ++peer_turn_;
  }
  co_return answer ? Roster::parse(*answer) : Roster();
}

// Each step starts from a fresh list, because a request that got no answer may have been applied.
Task<Roster> Member::seek_admission() {
  const std::string url = peer_url(self_);
  for (;; co_await rest(kRetryGap)) {
    const Roster roster = co_await ask_peer("list", "{}");
    if (!roster.has_token(token_)) {
      peer_turn_ += roster.seats.empty() ? 0 : 1;
      continue;
    }
    const Seat* unwanted = roster.seat_to_remove(self_, voters_);
    unwanted = unwanted != nullptr ? unwanted : stuck_learner(roster);
    if (unwanted != nullptr) {
      co_await ask_peer("remove", naming(unwanted->id));
    } else if (roster.learner() == nullptr) {
      Roster admitted = co_await ask_peer("add", learner_at(url));
      if (admitted.cluster_id == roster.cluster_id && admitted.seat_at(url) != nullptr) {
        co_return admitted;
      }
    }
  }
}

const Seat* Member::stuck_learner(const Roster& roster) {
  const Seat* learner = roster.learner();
  if (learner != nullptr && learner->id != learner_id_) {
    learner_id_ = learner->id;
    learner_since_ = Clock::now();
  }
  return Clock::now() - learner_since_ > kLearnerPatience ? learner : nullptr;
}

// etcd refuses until the learner has caught up.
Task<void> Member::get_promoted(std::string id) {
  for (;; co_await rest(kRetryGap)) {
    co_await ask_peer("promote", naming(id));
    const Roster roster = co_await ask_peer("list", "{}");
    const Seat* seat = roster.seat_at(peer_url(self_));
    if (seat != nullptr && seat->id == id && !seat->learner) {
      begin_voting();
      co_return;
    }
  }
}

void Member::dismiss(const recording::Member& former) {
  ++dismissals_;
  run(remove_seat_at(peer_url(former)));
}

// A seat with another id is a new one, given to a node that has become a voter again.
Task<void> Member::remove_seat_at(std::string url) {
  for (std::string id;; co_await rest(kRetryGap)) {
    Client& client = own_answers_ ? own_ : peer();
    const auto list = co_await ask(client, kList, "{}");
    const Roster roster = list ? Roster::parse(*list) : Roster();
    if (roster.cluster_id != cluster_id_) {
      continue;
    }
    const Seat* seat = roster.seat_at(url);
    if (seat == nullptr || (!id.empty() && seat->id != id)) {
      --dismissals_;
      co_return;
    }
    id = seat->id;
    co_await ask(client, "/v3/cluster/member/remove", naming(id));
  }
}

// A member answers only once it has a quorum and has caught up.
Task<json::value> Member::first_answer(std::string path) {
  for (;;) {
    const auto answer = co_await ask(own_, path, "{}");
    if (answer) {
      co_return *answer;
    }
    co_await rest(kRetryGap);
  }
}

// Status needs no quorum, so silence means that the process itself hangs.
Task<void> Member::watch() {
  while (silent_checks_ < kMostSilentChecks) {
    co_await rest(kWatchGap);
    if (++silent_checks_ > 1) {  // An answer to a swap will do as well.
      co_await ask_status();
    }
  }
  throw Error("it does not answer: {}", own_.last_failure());
}

Task<void> Member::ask_status() {
  if (const auto status = co_await ask(own_, kStatus, "{}")) {
    const std::string leader = text_at(*status, "/leader");
    leads_ = leader == text_at(*status, "/header/member_id");
    leader_known_in_ = leader.empty() ? "" : text_at(*status, "/raftTerm");
    silent_checks_ = 0;
  }
}

void Member::start_process(const Roster& roster, Entry entry) {
  const net::ChildProcess child =
      net::start_child(program_, member_arguments(options_, self_, token_, roster, entry),
                       member_environment(), sockets_);
  pid_ = child.pid;
  run(follow_output(child.output));
}

Task<void> Member::follow_output(int output) {
  asio::posix::stream_descriptor pipe(executor_, output);
  std::string text;
  std::string cause = "it was killed, or removed by the others";
  boost::system::error_code error;
  while (!error || error == asio::error::not_found) {
    const std::size_t size =
        co_await asio::async_read_until(pipe, asio::dynamic_buffer(text, kLongestOutputLine), '\n',
                                        asio::redirect_error(asio::use_awaitable, error));
    const std::string line = text.substr(0, std::min(size - 1, kLongestCause));
    if (std::ranges::any_of(
            std::array{"fatal", "panic:", "not defined", "verifying flags"},
            [&](const char* word) { return line.find(word) != std::string::npos; })) {
      cause = line;
    }
    text.erase(0, error ? text.size() : size);
  }
  throw Error("{}", cause);
}

}  // namespace wam::node::etcd
