#include "cluster/upkeep/transfer.h"

#include <algorithm>
#include <utility>

#include "cluster/upkeep/audit.h"

namespace wam::cluster::upkeep {
namespace {

constexpr Duration kAnswerWait = 4s;  // Ten syncs of a slow disk.
constexpr Duration kAskAgainAfter = 1s;
constexpr Duration kErrorLasts = 10s;  // Until a fetcher that gave up has asked again.
// The most by which a slice should hold up live traffic. Slices take at most half of a link's time.
constexpr Duration kTargetDelay = 10ms;
constexpr Duration kTimePerByte = 32ns;  // A quarter of a gigabit link, however fast it is.
constexpr double kSharpestCut = 0.25;    // Several slow round trips may still be a stall.
// A slow link delays every slice, and a busy node only some. So the best of these counts.
constexpr std::size_t kSlicesJudged = 6;
constexpr std::size_t kSmallestSlice = 16 << 10;
constexpr std::size_t kLargestSlice = 512 << 10;

struct Gathered {
  Bytes supply = serial::encode(Supply{});
  std::string failure;
};

void send_message(Shell& shell, NodeId peer, const Message& message) {
  shell.send_to_node(peer, Channel::kBulk, share(pack(kUpkeepFormat, message)));
}

}  // namespace

std::size_t Budget::slice_bytes(NodeId peer) const {
  const auto link = links_.find(peer);
  return link != links_.end() ? link->second.slice_bytes : kSmallestSlice;
}

void Budget::on_slice(NodeId peer, std::size_t bytes, Duration round_trip, SteadyTime now) {
  Link& link = links_.try_emplace(peer, Link{round_trip, kSmallestSlice}).first->second;
  link.quickest = std::min(link.quickest, round_trip);
  const Duration delay = round_trip - link.quickest;
  if (link.slice_bytes == kSmallestSlice) {
    link.quickest += delay / 8;  // The delay is not of our making: the path has become longer.
  }
  link.delays_s_per_byte.push_back(to_seconds(delay) /
                                   static_cast<double>(std::max<std::size_t>(bytes, 1)));
  if (link.delays_s_per_byte.size() > kSlicesJudged) {
    link.delays_s_per_byte.pop_front();
  }
  const double hold_s =
      std::ranges::min(link.delays_s_per_byte) * static_cast<double>(link.slice_bytes);
  if (hold_s > to_seconds(kTargetDelay)) {
    const double shrunk = static_cast<double>(link.slice_bytes) *
                          std::max(kSharpestCut, to_seconds(kTargetDelay) / hold_s);
    link.slice_bytes = std::max(kSmallestSlice, static_cast<std::size_t>(shrunk));
  } else if (bytes == link.slice_bytes) {
    link.slice_bytes = std::min(kLargestSlice, bytes + bytes / 4);
  }
  // The node polls once a tick, so that much of the budget may be saved up.
  paid_at_ = std::max(paid_at_, now - round_trip - engine::kTickLength) +
             std::max(kTimePerByte * static_cast<Duration::rep>(bytes), 2 * delay);
}

Supply Fetcher::Fetched::decode() const {
  Bytes whole;
  for (const Bytes& slice : slices) {
    whole.insert(whole.end(), slice.begin(), slice.end());
  }
  return serial::decode<Supply>(whole).value_or(Supply{});
}

void Fetcher::ask(NodeId peer, const Wants& wants) {
  ++id_;
  transfer_ = {peer, wants};
  poll();
}

void Fetcher::poll() {
  if (!transfer_ || !budget_.allows(shell_.now())) {
    return;
  }
  transfer_->asked_at = transfer_->asked_at.value_or(shell_.now());
  if (shell_.now() < *transfer_->asked_at + transfer_->times_asked * kAskAgainAfter) {
    return;
  }
  // The slice may be lost, or only stuck behind a slow link.
  const bool again = transfer_->times_asked++ > 0;
  const NextSlice next{matter_, id_, transfer_->bytes,
                       again ? kSmallestSlice : budget_.slice_bytes(transfer_->peer)};
  send_message(shell_, transfer_->peer,
               next.offset == 0 ? Message{Request{next, transfer_->wants}} : Message{next});
}

std::optional<Fetcher::Fetched> Fetcher::on_slice(NodeId from, Slice slice) {
  if (peer() != from || !transfer_->asked_at || slice.id != id_ ||
      slice.offset != transfer_->bytes) {
    return std::nullopt;
  }
  const Duration took = shell_.now() - *std::exchange(transfer_->asked_at, std::nullopt);
  const Duration gathering = std::clamp(slice.gathering, Duration{}, took);
  transfer_->times_asked = 0;
  budget_.on_slice(from, slice.bytes.size(), std::min(took - gathering, kAskAgainAfter / 4),
                   shell_.now());
  transfer_->bytes += slice.bytes.size();
  transfer_->fetched.gathering += gathering;
  transfer_->fetched.slices.push_back(std::move(slice.bytes));
  if (slice.last) {
    return std::move(std::exchange(transfer_, std::nullopt)->fetched);
  }
  poll();
  return std::nullopt;
}

std::optional<NodeId> Fetcher::peer() const {
  return transfer_ ? std::optional(transfer_->peer) : std::nullopt;
}

bool Fetcher::is_stuck() const {
  return transfer_ && transfer_->asked_at && shell_.now() - *transfer_->asked_at >= kAnswerWait;
}

void Supplier::on_request(NodeId peer, Request request) {
  const std::pair asker(peer, request.first.matter);
  const auto [answer, is_new] = answers_.try_emplace(asker);
  if (!is_new && (!answer->second.supply || answer->second.id == request.first.id)) {
    send(peer, request.first, {});  // If it is ready. Otherwise the fetcher will ask again.
    return;
  }
  answer->second = {request.first.id};
  const auto gathered = std::make_shared<Gathered>();
  jobs_.write(
      Queue::kSupply,
      [gathered, wants = std::move(request.wants)](const recording::Recording& recording) {
        gathered->supply = serial::encode(gather(recording, wants, gathered->failure));
      },
      [this, gathered, asker, first = request.first,
       asked_at = shell_.now()](const std::string& error) {
        if (!error.empty() || !gathered->failure.empty()) {
          disk_error_ = error.empty() ? gathered->failure : error;
          failed_at_ = shell_.now();
        }
        answers_.at(asker).supply = share(std::move(gathered->supply));
        send(asker.first, first, shell_.now() - asked_at);
      });
}

void Supplier::send(NodeId peer, const NextSlice& next, Duration gathering) {
  const auto answer = answers_.find({peer, next.matter});
  if (answer == answers_.end() || answer->second.id != next.id || !answer->second.supply) {
    return;
  }
  const ByteView whole = *answer->second.supply;
  const ByteView rest = whole.subspan(std::min<std::size_t>(next.offset, whole.size()));
  const ByteView part = rest.first(std::min<std::size_t>({rest.size(), next.bytes, kLargestSlice}));
  const bool last = part.size() == rest.size();
  send_message(
      shell_, peer,
      Slice{next.matter, next.id, next.offset, last, gathering, {part.begin(), part.end()}});
  answer->second.used_at = shell_.now();
}

void Supplier::poll() {
  if (shell_.now() - failed_at_ > kErrorLasts) {
    disk_error_.clear();
  }
  std::erase_if(answers_, [&](const auto& entry) {
    return entry.second.supply && shell_.now() - entry.second.used_at > 2 * kAnswerWait;
  });
}

}  // namespace wam::cluster::upkeep
