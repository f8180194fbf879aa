#include "outsiders.h"

#include <algorithm>

#include "base/error.h"
#include "nation_costs.h"
#include "process.h"
#include "sky.h"
#include "station/gateway_plan.h"

namespace wam::simulation {
namespace {

using Role = cluster::Identity::Role;

constexpr Duration kBatchLength = 50ms;
constexpr Duration kOldestLiveReport = 1500ms;

std::vector<recording::Member> in_some_order(World& world) {
  std::vector<recording::Member> members = world.first_settings.members;
  for (std::size_t left = members.size(); left > 1; --left) {
    std::swap(members[left - 1], members[world.timeline.chance.below(left)]);
  }
  return members;
}

// Until then a loss of power may undo them, and a real command would not have returned.
bool are_settled(World& world, const recording::Settings& settings) {
  return std::ranges::any_of(world.members(), [&](NodeId member) {
    const Process* process = world.process(member);
    if (process == nullptr || process->node().settings().since != settings.since) {
      return false;
    }
    const recording::Position settled = process->node().status().settled;
    return settled.epoch == settings.since.epoch && settled.tick >= settings.since.tick;
  });
}

}  // namespace

void drop_mark(Bytes& message) {
  if (auto upload = unpack<cluster::Upload>(cluster::kUploadFormat, message)) {
    std::erase_if(upload->runs, [](const auto& run) { return run.receptions.empty(); });
    message = pack(cluster::kUploadFormat, *upload);
  }
}

Agent::Agent(World& world, std::set<StationId> stations, cluster::HistoryMark mark)
    : world_(world),
      stations_(std::move(stations)),
      client_(world, fmt::format("agent{}", *stations_.begin()), Role::kStation),
      nodes_{world.first_settings.since, world.first_settings.members},
      sender_(client_,
              {.gateways = in_some_order(world),
               .seed = world.timeline.chance.bits(),
               .on_nodes = std::bind_front(&Agent::follow, this),
               .mark = mark},
              [this](const station::Run& run, station::Outcome outcome) { settled(run, outcome); }),
      maker_(world.timeline.chance.bits()),
      heard_through_(world.timeline.true_time()) {
  client_.serve(sender_);
  client_.life().after(world.timeline.chance.between(1ms, kBatchLength), [this] { listen(); });
}

// As station::Link does for every real sender.
std::optional<std::vector<recording::Member>> Agent::follow(const cluster::NodeList& nodes) {
  const station::GatewayPlan plan(world_.first_settings.members, {});
  auto gateways = plan.preferences_among(nodes.members, *stations_.begin());
  if (!replaces(nodes, nodes_, sender_.mark()) || gateways.empty()) {
    return std::nullopt;
  }
  const cluster::NodeList before = std::exchange(nodes_, nodes);
  return nodes.members == before.members ? std::nullopt : std::optional(std::move(gateways));
}

std::vector<station::Run> Agent::runs_between(station::RunMaker& maker, WallTime from,
                                              WallTime to) {
  const bool is_crowd = stations_.contains(kFirstCrowdStation);
  for (const Reception& reception :
       is_crowd ? hear_in_crowd(from, to, !std::exchange(has_listened_, true)) : hear(from, to)) {
    if (is_crowd || stations_.contains(reception.station)) {
      maker.add(reception);
    }
  }
  std::vector<station::Run> runs = maker.take();
  for (const station::Run& run : runs) {
    unsaved_.insert(station::last_delivered(run));
  }
  client_.poll_soon();
  return runs;
}

void Agent::listen() {
  const WallTime now = world_.timeline.true_time();
  sender_.add(runs_between(maker_, std::exchange(heard_through_, now), now));
  client_.life().after(kBatchLength, [this] { listen(); });
}

void Agent::add_backlog(Duration age, Duration length) {
  station::RunMaker earlier_start(world_.timeline.chance.bits());
  backlog_from_ = std::min(backlog_from_ - length, world_.timeline.true_time() - age);
  sender_.add_backlog(runs_between(earlier_start, backlog_from_, backlog_from_ + length));
}

void Agent::settled(const station::Run& run, station::Outcome outcome) {
  if (outcome != station::Outcome::kSaved) {
    throw Violation("{}: sound receptions were refused for good: {}", client_.name(),
                    sender_.trouble());
  }
  const WallTime heard = station::last_delivered(run);
  unsaved_.erase(unsaved_.find(heard));
  if (heard > Timeline::kStart) {
    longest_wait_ = std::max(longest_wait_, world_.timeline.true_time() - heard);
  }
  for (const Reception& reception : station::receptions_of(run)) {
    world_.witness.acknowledged(reception);
  }
}

bool Agent::is_saved_through(Duration time) const {
  return unsaved_.empty() || *unsaved_.begin() > Timeline::kStart + time;
}

Consumer::Consumer(World& world, const std::string& name, std::optional<std::uint64_t> from_seq)
    : world_(world), client_(world, name, Role::kConsumer), rules_(name, from_seq) {
  start(from_seq);
  client_.serve(*this);
}

void Consumer::start(std::optional<std::uint64_t> from_seq) {
  from_seq_ = from_seq;
  live_from_ = from_seq ? std::nullopt : std::optional(world_.timeline.now());
  client_.hang_up_all();
  merger_.emplace(
      client_,
      feed::MergerOptions{world_.settings().members, from_seq, world_.timeline.chance.bits()},
      static_cast<feed::Consumer&>(*this));
}

bool Consumer::allows_one_more_break() {
  return world_.witness.seq_may_leap || ++breaks_ <= world_.witness.may_leap_at.size();
}

void Consumer::on_gap(feed::Gap /*gap*/) {
  if (!allows_one_more_break()) {
    throw Violation("seq leaps, so no publisher has report {}", next_seq());
  }
  rules_.allow_gap();
}

// The feed client ends with an error where its next tick is lost, and its user starts it again.
void Consumer::on_message(net::Line line, ByteView message) {
  try {
    merger_->on_message(line, message);
  } catch (const Error& error) {
    if (!allows_one_more_break()) {
      throw;
    }
    client_.warn(error.what());
    rules_.allow_gap();
    start(std::nullopt);
  }
}

void Consumer::on_publication(const engine::Publication& publication) {
  const Duration now = world_.timeline.now();
  longest_silence_ = std::max(longest_silence_, now - std::exchange(last_heard_, now));
  rules_.check(publication);
  if (merger_->disagreements() > 0) {
    throw Violation("{}: two publishers differ near tick {}", client_.name(),
                    publication.tick.number);
  }
  // The first publication of a resumed feed is trimmed to the report that was asked for.
  if (!live_from_ && publication.first_seq == from_seq_) {
    return;
  }
  world_.witness.published(client_.name(), publication);
  const Duration first_seen = world_.witness.ticks().at(publication.tick.number).at;
  if (live_from_ && !publication.reports.empty() && first_seen < *live_from_ - kOldestLiveReport) {
    throw Violation("{} asked for the present, and got tick {} from {:.1f} s before",
                    client_.name(), publication.tick.number, to_seconds(*live_from_ - first_seen));
  }
}

Duration Consumer::take_longest_silence() {
  return std::max(std::exchange(longest_silence_, {}), world_.timeline.now() - last_heard_);
}

Operator::Operator(World& world, Edit edit, Action done)
    : world_(world),
      client_(world, "operator", Role::kOperator),
      edit_(std::move(edit)),
      done_(std::move(done)) {
  client_.serve(*this);
}

SteadyTime Operator::poll() {
  if (client_.now() < next_try_) {
    return next_try_;
  }
  if (line_) {
    client_.hang_up(*std::exchange(line_, std::nullopt));
  }
  const recording::Settings present = world_.settings();
  recording::Settings edited = present;
  edit_(edited);
  if (done_ && edited == present) {
    if (are_settled(world_, present)) {
      std::exchange(done_, nullptr)();
    }
  } else if (done_) {
    const recording::Member node = world_.timeline.chance.one_of(present.members);
    line_ = {node.id, false};
    client_.dial(node, false);
  }
  next_try_ = client_.now() + 500ms;
  return next_try_;
}

void Operator::on_open(net::Line line) {
  const cluster::OperatorRequest request = cluster::AskSettings{};
  client_.send(line, pack(cluster::kOperatorRequestFormat, request));
}

void Operator::on_message(net::Line line, ByteView message) {
  auto reply = unpack<cluster::OperatorReply>(cluster::kOperatorReplyFormat, message);
  if (!reply) {
    throw Violation("n{} gave the operator a reply that cannot be read", line.node);
  }
  if (auto* settings = std::get_if<recording::Settings>(&*reply)) {
    edit_(*settings);
    const cluster::OperatorRequest request = cluster::ChangeSettings{*settings};
    client_.send(line, pack(cluster::kOperatorRequestFormat, request));
  } else if (const auto* outcome = std::get_if<cluster::Outcome>(&*reply)) {
    client_.warn(fmt::format("n{}: {}", line.node, outcome->done ? "done" : outcome->reason));
  }
}

Order::Order(World& world, NodeId node, cluster::OperatorRequest request)
    : client_(world, "operator", Role::kOperator), request_(std::move(request)) {
  client_.serve(*this);
  client_.dial({.id = node}, false);
}

void Order::on_open(net::Line line) {
  client_.send(line, pack(cluster::kOperatorRequestFormat, request_));
}

Outsiders::Outsiders(World& world, cluster::HistoryMark mark) {
  agents.emplace_back(world, std::set<StationId>{1, 3, 5}, mark);
  agents.emplace_back(world, std::set<StationId>{2, 4, 6}, mark);
  consumers.emplace_back(world, "screen", 1);
  consumers.emplace_back(world, "logger", 1);
}

}  // namespace wam::simulation
