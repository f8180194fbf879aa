#include "world.h"

#include "net/members.h"
#include "process.h"
#include "recording/lineage.h"
#include "sky.h"

namespace wam::simulation {

recording::Member simulated_member(NodeId id, const std::string& zone) {
  const std::string name = fmt::format("n{}", id);
  return {.id = id, .name = name, .host = name, .port = net::kDefaultPort, .zone = zone};
}

World::World(std::uint64_t its_seed, int nodes, int idle_stations)
    : seed(its_seed), timeline(seed) {
  const bool three_zones = timeline.chance.percent(50);
  std::vector<recording::Member> members;
  for (NodeId id = 1; id <= static_cast<NodeId>(nodes); ++id) {
    members.push_back(simulated_member(id, fmt::format("z{}", three_zones ? id % 3 : id)));
  }
  first_settings = net::new_cluster(members);
  first_settings.cluster = timeline.chance.bits();
  first_settings.network = tiny_network();
  for (int idle = 0; idle < idle_stations; ++idle) {
    Station station = first_settings.network.stations.back();
    station.id = 1000 + idle;
    station.name = fmt::format("idle-{}", idle);
    station.position.lat_deg += 0.01;
    first_settings.network.stations.push_back(station);
  }
  if (nodes == 3 && timeline.chance.percent(10)) {
    first_settings.lane_copies = 3;
  }
  for (const recording::Member& member : first_settings.members) {
    add_machine(member.id, first_settings);
  }
}

Machine& World::add_machine(NodeId id, const recording::Settings& cluster_file) {
  Machine& machine = *(machines[id] = std::make_unique<Machine>(*this, id, cluster_file));
  timeline.after(timeline.chance.between(0ms, 300ms), [&machine] { machine.start(); });
  return machine;
}

Process* World::process(NodeId node) {
  const auto found = machines.find(node);
  return found != machines.end() ? found->second->process() : nullptr;
}

recording::Settings World::settings() {
  const recording::Settings* newest = &first_settings;
  for (const auto& [id, machine] : machines) {
    const Process* running = machine->process();
    if (running != nullptr && running->node().settings().since > newest->since &&
        !is_lost(running->node().settings())) {
      newest = &running->node().settings();
    }
  }
  return *newest;
}

bool World::is_lost(const recording::Settings& settings) const {
  return lost_branches.contains(recording::last_branch(settings));
}

std::vector<NodeId> World::machines_left() const {
  std::vector<NodeId> ids;
  for (const auto& [id, machine] : machines) {
    if (!machine->gone_for_good) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<NodeId> World::members() {
  std::vector<NodeId> ids;
  for (const recording::Member& member : settings().members) {
    ids.push_back(member.id);
  }
  return ids;
}

}  // namespace wam::simulation
