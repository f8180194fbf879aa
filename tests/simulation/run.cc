#include "run.h"

#include <algorithm>

#include "audit.h"
#include "base/error.h"
#include "crowding.h"
#include "faults.h"
#include "peak_weight.h"
#include "process.h"

namespace wam::simulation {
namespace {

// A returning node must be a full copy within 10 s. Several faults in a row get three times that.
constexpr Duration kRecoveryLimit = 30s;

int draw_size(std::uint64_t seed) {
  const std::size_t percentile = Chance(~seed).below(100);
  if (percentile < 70) {
    return percentile < 5 ? 1 : 3;
  }
  if (percentile < 82) {
    return 4;
  }
  return percentile < 96 ? 5 : 12;
}

class Run {
 public:
  Run(const Plan& plan, Result& result)
      : plan_(plan),
        result_(result),
        world_(plan.seed, plan.nodes.value_or(draw_size(plan.seed)), plan.idle_stations) {
    world_.has_large_states = plan.large_states;
    result_.summary = fmt::format("{} nodes:", world_.machines.size());
    if (plan.faults.empty() && world_.machines.size() > 1) {
      draw_links();
    }
    if (plan.crowded) {
      crowd_the_tiles(world_);
    }
  }

  void play() {
    warm_up();
    world_.single_fault = plan_.faults.empty() ? chance().percent(30) : plan_.faults.size() == 1;
    for (int round = 0; round < plan_.rounds; ++round) {
      if (world_.single_fault) {
        strike_alone();
      } else {
        strike_many();
      }
      // Status has said that one more failure would be survived, and is taken at its word.
      world_.disk_lost = world_.bit_flipped;
    }
    const std::vector<NodeId> members = world_.members();
    for (const auto& [id, machine] : world_.machines) {
      machine->gone_for_good |= std::ranges::count(members, id) == 0;
      machine->kill();
    }
    audit_history(world_);
  }

  void finish() {
    result_.story = timeline().story();
    result_.simulated = timeline().now();
    result_.reports = world_.witness.reports();
  }

 private:
  Timeline& timeline() { return world_.timeline; }
  Chance& chance() { return world_.timeline.chance; }

  // Apart from the run's other draws, which stay those of a seed with short, wide links.
  void draw_links() {
    Chance own(~plan_.seed * 3);
    if (own.percent(15)) {
      std::ranges::generate(world_.wires.distances, [&] { return own.between(5ms, 30ms); });
      result_.summary += fmt::format(" ({} ms apart)", to_ms(round_trip()));
    }
    if (own.percent(15)) {
      const auto mbit = own.one_of<int>({100, 200, 1000});
      for (const auto& [id, machine] : world_.machines) {
        world_.wires.inlets[id] = {mbit * 1e6, weigh};
      }
      result_.summary += fmt::format(" ({} Mbit/s)", mbit);
    }
  }

  [[nodiscard]] Duration round_trip() const { return 2 * std::ranges::max(world_.wires.distances); }

  void warm_up() {
    timeline().run_for(chance().between(500ms, 1500ms));
    for (const auto& [id, machine] : world_.machines) {
      machine->old_copy = machine->disk.snapshot();
    }
  }

  [[nodiscard]] bool fits(const Fault& fault) const {
    return world_.machines.size() >= fault.least_nodes && !(fault.loses_a_disk && world_.disk_lost);
  }

  const Fault& draw_fault(std::size_t turn) {
    std::vector<const Fault*> fitting;
    for (const Fault& fault : catalogue()) {
      const bool wanted = plan_.faults.empty() ? world_.single_fault || !fault.only_alone
                                               : plan_.faults[turn] == fault.name;
      if (wanted && fits(fault)) {
        fitting.push_back(&fault);
      }
    }
    if (fitting.empty()) {
      throw Error("that fault needs more nodes, or would lose a second disk");
    }
    return *chance().one_of(fitting);
  }

  // Voters matter most, and etcd's leader above all.
  NodeId draw_victim(std::optional<NodeId> spared) {
    std::vector<NodeId> lots;
    for (const recording::Member& member : world_.settings().members) {
      const int weight = (member.voter ? 3 : 1) + (member.id == world_.etcd.leader() ? 2 : 0);
      if (member.id != spared && world_.machines.contains(member.id)) {
        lots.insert(lots.end(), weight, member.id);
      }
    }
    return lots.empty() ? *spared : chance().one_of(lots);
  }

  void strike(const Fault& fault) {
    const NodeId victim = draw_victim(std::nullopt);
    const NodeId other = draw_victim(victim);
    const Duration longest = chance().percent(4) ? 25s : 3s;
    const Duration length = chance().between(10ms, chance().percent(30) ? 400ms : longest);
    timeline().note("FAULT", fmt::format("{} on n{} (other: n{}) for {:.3f} s", fault.name, victim,
                                         other, to_seconds(length)));
    result_.summary += fmt::format(" {}", fault.name);
    world_.disk_lost |= fault.loses_a_disk;
    fault.strike({world_, outsiders_, *world_.machines.at(victim), *world_.machines.at(other),
                  length, all_mended_});
  }

  void wait_until_mended() {
    while (timeline().now() <= all_mended_) {
      timeline().run_for(all_mended_ - timeline().now() + 1ms);
    }
  }

  // A promise that is made too early is only broken for a moment.
  void audit_at_next_tick() {
    const engine::TickNumber last = world_.witness.last_tick();
    for (int looks = 0; looks < 500 && world_.witness.last_tick() == last; ++looks) {
      timeline().run_for(100us);
    }
    audit_durability(world_);
  }

  // Of the feed, or of receptions on their way in.
  Duration take_longest_delay() {
    Duration longest = outsiders_.consumers.front().take_longest_silence();
    for (Agent& agent : outsiders_.agents) {
      longest = std::max(longest, agent.take_longest_wait());
    }
    return longest;
  }

  // When it was first seen.
  [[nodiscard]] Duration newest_tick_age() const {
    const auto& ticks = world_.witness.ticks();
    if (ticks.empty()) {
      return {};
    }
    const Witness::Sighting& newest = ticks.rbegin()->second;
    return Timeline::kStart + newest.at - newest.publication.tick.time;
  }

  // No single clock may move tick time. A tick can be seen late, and never early.
  void check_tick_time() const {
    if (const Duration age = newest_tick_age(); age < 0s || age > kLongestDelay) {
      throw Violation("the newest tick was {} ms old when it was first seen", to_ms(age));
    }
  }

  void strike_alone() {
    recover();
    recover();  // Of what was heard while the cluster was starting, which comes as backlog.
    timeline().run_for(500ms);
    take_longest_delay();
    const Fault& fault = draw_fault(0);
    strike(fault);
    timeline().run_for(chance().between(50ms, 1s));
    audit_at_next_tick();
    wait_until_mended();
    timeline().run_for(1s);
    recover();
    if (fault.reach == Reach::kOneMachine && world_.machines.size() > 1) {
      result_.longest_delay = take_longest_delay();
      check_tick_time();
    }
    // At 60 ms reports are up to 550 ms old without a fault, and this keeps them within 1.5 s.
    if (result_.longest_delay > kLongestDelay + 5 * round_trip()) {
      throw Violation("one fault held up reports for {} ms", to_ms(result_.longest_delay));
    }
  }

  void strike_many() {
    timeline().run_for(chance().between(0s, 2s));
    const auto mishap_percent = chance().one_of<double>({0, 0.5, 3});
    world_.etcd.mishap_percent += mishap_percent;
    const std::size_t count = plan_.faults.empty() ? 2 + chance().below(5) : plan_.faults.size();
    for (std::size_t turn = 0; turn < count; ++turn) {
      strike(draw_fault(turn));
      timeline().run_for(chance().between(0s, chance().percent(40) ? 300ms : 2s));
      if (chance().percent(30)) {
        audit_at_next_tick();
      }
    }
    wait_until_mended();
    world_.etcd.mishap_percent -= mishap_percent;
    recover();
  }

  // What is still wrong with a member, in words.
  std::optional<std::string> complaint_about(const recording::Member& member, bool alone) {
    const Process* process = world_.process(member.id);
    if (process == nullptr || member.leaving) {
      return process == nullptr ? "is not running" : "has not left";
    }
    const cluster::NodeStatus status = process->node().status();
    const bool all_live = std::ranges::all_of(
        status.members, [](const auto& other) { return other.state == cluster::NodeState::kLive; });
    if (status.serving && all_live && (alone || status.survives_one_failure)) {
      return std::nullopt;
    }
    return fmt::format("says serving={} all live={} survives={} at tick {}: {}; {}", status.serving,
                       all_live, status.survives_one_failure, status.settled.tick, status.weakness,
                       fmt::join(status.problems, " "));
  }

  std::optional<std::string> complaint(Duration since, std::uint64_t seq) {
    const recording::Settings settings = world_.settings();
    for (const recording::Member& member : settings.members) {
      if (const auto words = complaint_about(member, settings.members.size() == 1)) {
        return fmt::format("n{} {}", member.id, *words);
      }
    }
    for (Agent& agent : outsiders_.agents) {
      if (!agent.is_saved_through(since)) {
        return fmt::format("{} waits for acknowledgements", agent.client().name());
      }
    }
    for (Consumer& consumer : outsiders_.consumers) {
      if (consumer.next_seq() <= seq) {
        return fmt::format("{} has not had report {}, and tick time is {:+.1f} s off",
                           consumer.client().name(), seq, -to_seconds(newest_tick_age()));
      }
    }
    if (!std::ranges::all_of(outsiders_.operators, &Operator::is_done)) {
      return "the operator's change has not been made";
    }
    return std::nullopt;
  }

  void recover() {
    timeline().note("HEALED", "every fault is mended");
    const Duration since = timeline().now();
    const std::uint64_t seq = world_.witness.next_seq();
    if (!timeline().run_until([&] { return !complaint(since, seq); }, kRecoveryLimit)) {
      throw Violation("no recovery: {}", *complaint(since, seq));
    }
  }

  const Plan& plan_;
  Result& result_;
  World world_;
  Outsiders outsiders_{world_};
  Duration all_mended_{};
};

}  // namespace

Result run(const Plan& plan) {
  Result result;
  Run one(plan, result);
  try {
    one.play();
  } catch (const std::exception& failure) {
    result.failure = failure.what();
  }
  one.finish();
  return result;
}

}  // namespace wam::simulation
