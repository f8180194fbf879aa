// One voter's share of the protocol, with a disk, an etcd and other nodes that a test plays by
// hand.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/consensus/epoch_keeper.h"
#include "cluster/consensus/tenure.h"
#include "cluster/peers/test_mesh.h"
#include "recording/memory_file_system.h"

namespace wam::cluster {

class TestRegister final : public Register {
 public:
  void found(std::uint64_t /*token*/, const std::vector<recording::Member>& voters) override {
    founded_with = ids_of(voters);
    present = State::kMember;
  }
  void join(std::uint64_t /*token*/, const std::vector<recording::Member>& voters) override {
    joined_with = ids_of(voters);
    present = State::kMember;
  }
  void stop() override { present = State::kStopped; }
  [[nodiscard]] State state() const override { return present; }
  [[nodiscard]] bool serves() const override { return port_is_open; }
  [[nodiscard]] bool is_sealed() const override { return sealed; }
  [[nodiscard]] bool leads() const override { return is_leader; }
  void dismiss(const recording::Member& former) override { dismissed.push_back(former.id); }
  [[nodiscard]] bool is_dismissing() const override { return !dismissed.empty(); }
  [[nodiscard]] bool reaches(const recording::Member& /*voter*/) override { return true; }
  // NOLINTNEXTLINE(bugprone-exception-escape): not the swap of the standard library.
  void swap(const Bytes& expected, const Bytes& desired,
            std::function<void(std::optional<Bytes>)> done) override {
    value = value == expected ? desired : value;
    answers.emplace_back([found = value, done = std::move(done)] { done(found); });
  }

  State present = State::kStopped;
  bool port_is_open = true;
  bool sealed = false;
  bool is_leader = false;
  Bytes value;
  std::deque<std::function<void()>> answers;
  std::vector<NodeId> founded_with;
  std::vector<NodeId> joined_with;
  std::vector<NodeId> dismissed;

 private:
  static std::vector<NodeId> ids_of(const std::vector<recording::Member>& members) {
    std::vector<NodeId> ids(members.size());
    std::ranges::transform(members, ids.begin(), &recording::Member::id);
    return ids;
  }
};

class VoterShell final : public TestShell {
 public:
  void send_to_node(NodeId node, Channel /*channel*/, SharedBytes message) override {
    bytes_sent[node] += message->size();
    const NodeMessage sent = unpack<FromNode>(kNodeFormat, *message).value().message;
    if (const auto* head = std::get_if<Head>(&sent)) {
      heads[node] = head->cut->position();
    } else if (const auto* proposal = std::get_if<Proposal>(&sent)) {
      proposals.emplace_back(node, *proposal);
    }
  }
  void run(Queue /*queue*/, std::function<void()> work, std::function<void()> done) override {
    disk_jobs.emplace_back([work = std::move(work), done = std::move(done)] {
      work();
      done();
    });
  }
  Register& cut_register() override { return etcd; }

  std::deque<std::function<void()>> disk_jobs;
  std::map<NodeId, Position> heads;  // The last that was sent to each.
  std::map<NodeId, std::size_t> bytes_sent;
  std::vector<std::pair<NodeId, Proposal>> proposals;
  TestRegister etcd;
};

// Node 1 of five. At first nodes 1 to 3 are the voters.
struct TestVoter {
  static constexpr NodeId kSelf = 1;

  static recording::Settings first_settings() {
    recording::Settings settings = TestMesh::settings_of(5);
    for (recording::Member& member : settings.members) {
      member.name = member.zone = "n" + std::to_string(member.id);
    }
    return settings;
  }

  explicit TestVoter(std::uint32_t promised = 0) : keeper(mesh, jobs, log, promised) {
    for (const NodeId other : mesh.others()) {
      others[other] = {.hears = {kSelf}, .engine = {.computed = 1}, .feed = {.live = true}};
    }
    mesh.claim(&Heartbeat::feed).live = true;
  }

  [[nodiscard]] const recording::Cut& top() const { return *log.chain().top()->cut; }
  [[nodiscard]] const VoterNews& news() const { return mesh.mine().voter; }

  // Learns of a cut that follows the top.
  SharedCut decide(Electorate electorate, std::uint32_t epoch = 1) {
    const Chain::Link* last = log.chain().top();
    recording::Cut cut{.tick = {.number = log.chain().top_position().tick + 1},
                       .epoch = epoch,
                       .parent = last != nullptr ? last->hash : 0,
                       .engine_version = engine::kEngineVersion,
                       .electorate = std::move(electorate)};
    if (last == nullptr || last->cut->epoch != epoch) {
      cut.settings = mesh.settings();
      cut.settings->since = cut.position();
    }
    auto shared = std::make_shared<const recording::Cut>(std::move(cut));
    log.learn(shared, mesh.now());
    shell.etcd.value = pack_decision(mesh, {shared});
    return shared;
  }

  void hear_from(const std::vector<NodeId>& nodes, Head::Standing standing) {
    for (const NodeId node : nodes) {
      log.on_head(node, {log.chain().top()->cut, standing, 0});
    }
  }

  void set_working(NodeId node) {
    others.at(node).voter = {.phase = VoterNews::Phase::kMember,
                             .epoch = {.number = 1, .token = 77},
                             .working = true,
                             .dependable = true,
                             .promised = 1};
  }

  // As a member of the first epoch, which has settled one cut.
  void join() {
    decide({{1, 2, 3}});
    set_working(2);
    set_working(3);
    pass(100ms);
    hear_from({2, 3}, Head::Standing::kVoted);
    pass(100ms);
  }

  // The others repeat their heartbeats, and this node does a round of its work.
  void step() {
    shell.time = shell.time + engine::kTickLength;
    for (auto& [node, heartbeat] : others) {
      heartbeat.settings = mesh.settings().since;
      mesh.on_heard(node);
      mesh.on_heartbeat(node, heartbeat);
    }
    mesh.refresh();
    mesh.beat();
    if (etcd_answers && shell.etcd.state() == Register::State::kMember) {
      keeper.on_etcd_answered();
    }
    keeper.poll();
    log.poll(0, 1);
    while (disk_works && !shell.disk_jobs.empty()) {
      std::exchange(shell.disk_jobs.front(), nullptr)();
      shell.disk_jobs.pop_front();
    }
    while (const auto message = mesh.transport().take_own_message()) {
      if (const auto* head = std::get_if<Head>(&*message)) {
        log.on_head(kSelf, *head);
      }
    }
  }

  void pass(Duration time) {
    for (const SteadyTime end = shell.time + time; shell.time < end;) {
      step();
    }
  }

  VoterShell shell;
  recording::MemoryFileSystem files;
  recording::Recording recording{files, "/data"};
  Mesh mesh{shell, kSelf, first_settings(), engine::kEngineVersion};
  Jobs jobs{shell, recording, [] {}};
  TickClock clock;
  CutLog log{mesh, jobs, clock};
  EpochKeeper keeper;
  std::map<NodeId, Heartbeat> others;  // Those that are not here are silent.
  bool disk_works = true;
  bool etcd_answers = true;
};

}  // namespace wam::cluster
