#include "station/sender.h"

#include <fmt/core.h>
#include <algorithm>
#include <array>
#include <utility>

#include "base/contains.h"
#include "protocol/upload_pace.h"

namespace wam::station {
namespace {

using cluster::Refusal;

// At most 38 bytes a reception and 30 a run, so an upload stays under kMaxUploadBytes.
constexpr std::size_t kUploadReceptions = 8192;
// About 300 kB: 200,000 receptions/s at the usual time for a receipt.
constexpr std::size_t kBacklogWindow = 12'288;
// For all of a gateway's stations together, so that it has room to hold what they send, also
// with a lost neighbour's. Their receipts take about 300 ms.
constexpr std::size_t kCrowdsBacklogWindow = 750'000;
// About 50 kB an upload, so that a gateway can pace them finely.
constexpr std::size_t kBacklogStep = 2048;
constexpr Duration kBacklogPause = 250ms;
constexpr Duration kLongestBacklogPause = 4s;  // It doubles while a gateway only refuses.
constexpr Duration kBacklogPatience = 30s;     // A gateway slows a backlog by not reading it.
// After a move, for what is under way. Hanging up at once would send it all again.
constexpr Duration kLastBacklogReceipts = 5s;
constexpr Duration kBacklogLinger = 5s;
constexpr Duration kBacklogLingerWhilePaused = 25s;  // A node hangs up after 30 s of silence.
constexpr Duration kCalmBeforeBacklog = 2s;          // After fresh receptions were refused.
// Stations return together, and the last 1.5 s of them all would fill the nodes' links.
constexpr Duration kFreshWhileOutOfTouch = 100ms;
constexpr Duration kBetweenComplaints = 1s;
constexpr Duration kAskNodesEvery = 5s;
constexpr Duration kLeaverKeptFor = 500ms;
// Hundreds of stations lose a line together, just when the other nodes have most to do.
// Two lines a station, dealt to four nodes at 5 ms a handshake, then take a tenth of a core on
// each.
constexpr Duration kStandInSpreadEach = 30ms;
constexpr Duration kLeastStandInSpread = 2500ms;

constexpr std::array kOffers{cluster::kOfferToThin, cluster::kOfferToKeepPace};

Duration dialling_spread(const SenderOptions& options) {
  return std::max(kLeastStandInSpread, kStandInSpreadEach * static_cast<int>(options.crowd));
}

// Encodes as a cluster::Upload, with no copy of its runs.
struct BorrowedUpload {
  struct BorrowedRun {
    const Run* run = nullptr;
    void write(serial::Writer& writer) const { writer.put(*run); }
  };

  bool backlog = false;
  WallTime sent;
  std::vector<BorrowedRun> runs;
};

std::string explain(const cluster::RefusedRange& refusal) {
  const StationId station = refusal.range.station;
  switch (refusal.reason) {
    case Refusal::kBusy:
      return "it cannot save receptions at present";
    case Refusal::kTooFast:
      // It names no station, or an overload would give a concentrator a warning for each.
      return "a station is over its rate or the cluster is overloaded, so receptions go later";
    case Refusal::kUnknownStation:
      return fmt::format("station {} is not in the network description", station);
    case Refusal::kNotYourStation:
      return fmt::format("this certificate does not speak for station {}", station);
    case Refusal::kAbsurd:
      return fmt::format("station {} sent an absurd time, and that run is dropped", station);
  }
  return "it refused receptions for a reason that this version does not know";
}

}  // namespace

Sender::Sender(net::Switchboard& switchboard, const SenderOptions& options,
               Outbox::OnSettled on_settled)
    : switchboard_(switchboard),
      options_(options),
      shortlist_(switchboard, options.gateways, options.seed, dialling_spread(options)),
      steering_(switchboard, shortlist_),
      outbox_(std::move(on_settled)),
      last_heard_(switchboard.now()),
      mark_(options.mark) {}

void Sender::add(std::vector<Run> runs) {
  const SteadyTime now = switchboard_.now();
  const WallTime wall = wall_clock();
  for (Run& run : runs) {
    const SteadyTime born = now - (wall - last_delivered(run));
    outbox_.add(std::move(run), born, now);
  }
}

void Sender::add_backlog(std::vector<Run> runs) {
  const SteadyTime now = switchboard_.now();
  for (Run& run : runs) {
    outbox_.add(std::move(run), now - Outbox::kFreshFor, now);
  }
}

void Sender::tell(const cluster::AgentCondition& condition) {
  if (const auto node = gateway();
      node && takes_conditions_.contains(*node) && takes_conditions_.at(*node)) {
    switchboard_.send({*node}, pack(cluster::kAgentConditionFormat, condition));
  }
}

WallTime Sender::wall_clock() const { return nearest_sendable(switchboard_.wall_clock()); }

bool Sender::is_connected() const { return gateway() && shortlist_.is_sound(*gateway()); }

void Sender::on_open(net::Line line) {
  if (line.bulk) {
    backlog_->open = true;
  } else {
    shortlist_.opened(line.node);
    steering_.opened(line.node);
    shown_.erase(line.node);
    takes_conditions_.erase(line.node);
    paces_[line.node] = engine::kTickLength;
    ask_nodes(line.node);
  }
}

// The mark and the offers go before anything else in a line's first upload.
std::vector<Run> Sender::greeting(net::Line line) {
  if (line.bulk || !shown_.try_emplace(line.node, mark_).second) {
    return {};
  }
  std::vector<Run> runs{{cluster::kMarkStation, mark_.branch, mark_.tick}};
  for (const cluster::ReceptionRange& offer : kOffers) {
    runs.push_back({offer.station, offer.stream, offer.first_number});
  }
  return runs;
}

// A gateway gives marks only once its history has taken account of the one that it was shown.
void Sender::on_mark(NodeId node, const cluster::HistoryMark& mark) {
  if (mark > mark_ || (shown_.contains(node) && shown_.at(node) == mark_)) {
    mark_ = mark;
  }
}

void Sender::ask_nodes(NodeId node) {
  if (options_.on_nodes) {
    ask_nodes_at_ = switchboard_.now() + kAskNodesEvery;
    switchboard_.send({node}, pack(cluster::kAskNodesFormat, cluster::AskNodes{}));
  }
}

// To hang up on a sound gateway that is leaving would send all that it has taken again.
void Sender::follow(const cluster::NodeList& nodes, std::vector<recording::Member> gateways) {
  leaver_kept_until_.reset();
  if (gateway() && std::ranges::count(gateways, *gateway(), &recording::Member::id) == 0 &&
      std::ranges::count(nodes.members, *gateway(), &recording::Member::id) > 0) {
    gateways.push_back(shortlist_.member(*gateway()));
    leaver_kept_until_ = switchboard_.now() + kLeaverKeptFor;
  }
  set_gateways(gateways);
}

void Sender::let_leaver_go() {
  if (leaver_kept_until_ && (switchboard_.now() >= *leaver_kept_until_ ||
                             !steering_.needs(options_.gateways.back().id))) {
    leaver_kept_until_.reset();
    set_gateways({options_.gateways.begin(), options_.gateways.end() - 1});
  }
}

void Sender::set_gateways(const std::vector<recording::Member>& gateways) {
  for (const recording::Member& old : std::exchange(options_.gateways, gateways)) {
    if (std::ranges::count(gateways, old.id, &recording::Member::id) == 0) {
      if (backlog_ && backlog_->line.node == old.id) {
        on_closed(backlog_->line, {});
      }
      forget({old.id});
    }
  }
  shortlist_.set_nodes(gateways);
}

void Sender::on_message(net::Line line, ByteView message) {
  last_heard_ = switchboard_.now();
  auto receipt = unpack<cluster::Receipt>(cluster::kReceiptFormat, message);
  if (!receipt) {
    if (auto order = unpack<cluster::Thinning>(cluster::kThinningFormat, message)) {
      thinner_.follow(*std::move(order), switchboard_.now());
      return;
    }
    if (const auto pace = unpack<cluster::UploadPace>(cluster::kUploadPaceFormat, message)) {
      paces_[line.node] = pace->period;
      shortlist_.set_burdened(line.node, pace->prefer_another);
      return;
    }
    const auto nodes = unpack<cluster::NodeList>(cluster::kNodeListFormat, message);
    if (!nodes || !options_.on_nodes) {
      on_closed(line, "its receipt is damaged, or of another version");
    } else if (const auto gateways = options_.on_nodes(*nodes)) {
      follow(*nodes, *gateways);
    }
    return;
  }
  const auto is_mark = [](const cluster::RefusedRange& refusal) {
    return refusal.range.station == cluster::kMarkStation;
  };
  if (!line.bulk && shown_.contains(line.node)) {
    takes_conditions_.try_emplace(line.node,
                                  std::ranges::count(receipt->refused, cluster::kOfferToKeepPace,
                                                     &cluster::RefusedRange::range) == 0);
  }
  std::erase_if(receipt->refused, [](const cluster::RefusedRange& refusal) {
    return contains(kOffers, refusal.range);
  });
  if (std::erase_if(receipt->refused, is_mark) > 0) {
    mark_ = std::max(mark_, cluster::kNoMarksKnown);
  }
  std::uint64_t saved = 0;
  for (const cluster::ReceptionRange& range : receipt->saved) {
    if (range.station == cluster::kMarkStation) {
      on_mark(line.node, {range.stream, range.first_number});
    } else {
      saved += range.count;
      outbox_.settle(range, Outcome::kSaved);
    }
  }
  std::uint64_t refused = 0;
  bool busy = false;
  for (const cluster::RefusedRange& refusal : receipt->refused) {
    refused += refusal.range.count;
    busy |= refusal.reason == Refusal::kBusy;
    if (refusal.reason == Refusal::kTooFast && !line.bulk) {
      steering_.put_off(line.node);
    }
    on_refusal(line, refusal);
  }
  if (!receipt->refused.empty()) {
    complain(line.node, receipt->refused.front());
  }
  if (line.bulk) {
    backlog_pause_ = saved > 0 ? Duration{} : backlog_pause_;
    backlog_->window.on_answered(saved, refused, backlog_->gauge.unanswered());
    backlog_->gauge.answered(saved + refused, switchboard_.now());
    backlog_->last_used = switchboard_.now();
  } else {
    set_upload_clock(line);
    shortlist_.answered(line.node);
    steering_.answered(line.node, saved, refused, busy);
  }
}

// Receipts that come together say the same.
void Sender::set_upload_clock(net::Line line) {
  const SteadyTime now = switchboard_.now();
  if (line.node == gateway() && now - std::exchange(clocked_, now) > engine::kTickLength / 2) {
    upload_clock_.set_period(paces_[line.node]);
    steering_.set_tick_length(upload_clock_.period());
    upload_clock_.on_receipt(now, switchboard_.least_round_trip(line));
  }
}

// An overloaded gateway refuses forty times a second.
void Sender::complain(NodeId node, const cluster::RefusedRange& refusal) {
  const SteadyTime now = switchboard_.now();
  if (std::exchange(last_refusal_, refusal.reason) != refusal.reason || now >= next_complaint_) {
    next_complaint_ = now + kBetweenComplaints;
    trouble_ = fmt::format("node {}: {}", shortlist_.member(node).name, explain(refusal));
    switchboard_.warn(trouble_);
  }
}

void Sender::on_refusal(net::Line line, const cluster::RefusedRange& refusal) {
  const SteadyTime now = switchboard_.now();
  barred_ =
      refusal.reason == Refusal::kUnknownStation || refusal.reason == Refusal::kNotYourStation;
  if (refusal.reason == Refusal::kAbsurd) {
    outbox_.settle(refusal.range, Outcome::kRejected);
    return;
  }
  outbox_.refused(line, refusal.range, refusal.reason, now);
  if (refusal.reason != Refusal::kBusy && refusal.reason != Refusal::kTooFast) {
    return;
  }
  if (!line.bulk) {
    // The whole crowd has been refused, and would otherwise dial and send together.
    const Duration spread = dialling_spread(options_) * static_cast<int>(options_.seed % 101) / 100;
    if (line.node == gateway()) {
      backlog_resumes_ = std::max(backlog_resumes_, now + kCalmBeforeBacklog + spread);
    }
  } else if (now >= backlog_resumes_) {
    backlog_pause_ = std::clamp<Duration>(2 * backlog_pause_, kBacklogPause, kLongestBacklogPause);
    backlog_resumes_ = now + backlog_pause_;
  }
}

void Sender::on_closed(net::Line line, const std::string& reason) {
  if (line.bulk) {
    switchboard_.hang_up(line);
    backlog_resumes_ = std::max(backlog_resumes_, switchboard_.now() + kBacklogPause);
  } else {
    shortlist_.drop(line.node, reason);
    trouble_ = shortlist_.last_failure();
  }
  forget(line);
}

void Sender::forget(net::Line line) {
  outbox_.closed(line);
  if (line.bulk) {
    backlog_.reset();
  } else {
    steering_.closed(line.node);
    takes_conditions_.erase(line.node);
  }
}

SteadyTime Sender::poll() {
  let_leaver_go();
  while (const auto node = steering_.unresponsive()) {
    on_closed({*node}, "it does not answer");
  }
  if (steering_.is_stuck()) {
    steering_.make_way();
    shortlist_.hurry();
  }
  for (const NodeId spare :
       shortlist_.tend([this](NodeId node) { return steering_.needs(node); })) {
    forget({spare});
  }
  const SteadyTime next = steering_.decide();
  const bool is_in_touch = switchboard_.now() - last_heard_ < Outbox::kFreshFor;
  outbox_.age(switchboard_.now(), is_in_touch ? Outbox::kFreshFor : kFreshWhileOutOfTouch,
              options_.most_backlog);
  send_fresh(steering_.gateway());
  send_fresh(steering_.rival());
  while (const auto node = steering_.due_for_keep_alive()) {
    const cluster::Upload keep_alive{.sent = wall_clock(), .runs = greeting({*node})};
    switchboard_.send({*node}, pack(cluster::kUploadFormat, keep_alive));
    steering_.sent(*node, 0);
  }
  if (const auto node = gateway(); node && switchboard_.now() >= ask_nodes_at_) {
    ask_nodes(*node);
  }
  tend_backlog_line();
  send_backlog();
  return next;
}

void Sender::send_fresh(std::optional<NodeId> node) {
  if (!node) {
    return;
  }
  const SteadyTime now = switchboard_.now();
  Outbox::Taken runs = outbox_.take_fresh({*node}, now, steering_.repeat_within(*node));
  std::vector<Run> pieces;
  if (thinner_.has_orders(now)) {
    for (const Run* run : runs) {
      if (!thinner_.keeps_whole(*run, now, pieces)) {
        on_refusal({*node}, {range_of(*run), Refusal::kTooFast});
      }
    }
    runs.resize(pieces.size());
    std::ranges::transform(pieces, runs.begin(), [](const Run& piece) { return &piece; });
  }
  const std::uint64_t count = upload({*node}, runs);
  if (count > 0) {
    steering_.sent(*node, count);
  }
}

bool Sender::holds_other_up() const {
  return other_ != nullptr && other_->steering_.is_queueing() && steering_.may_be_queueing();
}

void Sender::tend_backlog_line() {
  const SteadyTime now = switchboard_.now();
  if (backlog_) {
    if (steering_.is_queueing() || holds_other_up()) {
      backlog_->window.on_queueing(backlog_->gauge.unanswered());
    }
    const bool waiting = backlog_->gauge.unanswered() > 0 || !backlog_->open;
    const Duration linger = outbox_.has_backlog() ? kBacklogLingerWhilePaused : kBacklogLinger;
    Duration limit = waiting ? kBacklogPatience : linger;
    if (backlog_->line.node != gateway()) {
      limit = backlog_->gauge.unanswered() > 0 ? kLastBacklogReceipts : -1ns;
    }
    if (now - backlog_->last_used > limit) {
      on_closed(backlog_->line, {});
    }
  }
}

void Sender::send_backlog() {
  const SteadyTime now = switchboard_.now();
  if (!outbox_.has_backlog() || now < backlog_resumes_ || !gateway() ||
      (backlog_ && backlog_->line.node != gateway())) {
    return;
  }
  if (!backlog_) {
    const std::size_t widest =
        std::clamp<std::size_t>(kCrowdsBacklogWindow / (options_.crowd + 1), 1, kBacklogWindow);
    backlog_ = {.line = {*gateway(), true}, .last_used = now, .window = BacklogWindow(widest)};
    switchboard_.dial(shortlist_.member(*gateway()), true);
  }
  // The window opens only as far as fresh receptions keep up beside it.
  const std::size_t window = steering_.is_prompt() ? backlog_->window.size() : 1;
  while (!holds_other_up() && backlog_->open && outbox_.has_backlog() &&
         backlog_->gauge.unanswered() < window) {
    const std::uint64_t count =
        upload(backlog_->line,
               outbox_.take_backlog(backlog_->line,
                                    std::min(window - backlog_->gauge.unanswered(), kBacklogStep)));
    if (count > 0) {
      backlog_->gauge.sent(count, now);
      backlog_->last_used = now;
    }
  }
}

std::uint64_t Sender::upload(net::Line line, const Outbox::Taken& runs) {
  std::uint64_t total = 0;
  for (auto run = runs.begin(); run != runs.end();) {
    BorrowedUpload message{.backlog = line.bulk, .sent = wall_clock()};
    const std::vector<Run> marks = greeting(line);
    for (const Run& mark : marks) {
      message.runs.push_back({&mark});
    }
    std::size_t count = 0;
    for (; run != runs.end() && count < kUploadReceptions; ++run) {
      count += (*run)->receptions.size();
      message.runs.push_back({*run});
    }
    switchboard_.send(line, pack(cluster::kUploadFormat, message));
    total += count;
  }
  sent_ += total;
  return total;
}

}  // namespace wam::station
