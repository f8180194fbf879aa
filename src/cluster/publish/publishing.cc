#include "cluster/publish/publishing.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

#include "base/error.h"
#include "cluster/ticks/upgrade.h"
#include "engine/publishing/publisher.h"
#include "engine/tiles/all_tiles.h"

namespace wam::cluster {
namespace {

constexpr Duration kOverdue = 30ms;
constexpr Duration kAskAgainAfter = 100ms;
constexpr TickNumber kTicksPerFetch = 80;
constexpr TickNumber kWindowTicks = 2 * kCheckpointTicks + kMostTicksAhead;

}  // namespace

struct Publishing::Stage {
  SharedCheckpoint start;  // Until the first step has loaded it.
  std::optional<engine::Publisher> publisher;
  engine::AllTiles tiles;

  bool load() {
    if (const SharedCheckpoint from = std::exchange(start, nullptr)) {
      publisher =
          from->lanes.empty() ? engine::Publisher() : engine::Publisher::load(from->publisher);
      for (std::size_t id = 0; id < from->tiles.size(); ++id) {
        tiles.tiles.at(id) = engine::Tile::load(*from->tiles[id]).value();
      }
    }
    return publisher.has_value();
  }
};

struct Publishing::Step {
  std::shared_ptr<Stage> stage;
  Basis basis;
  std::vector<LaneResult> results;
  SharedCut with_ledger;  // Set in the tick at which an upgrade switches to this engine.
  SharedPublished published;
  Bytes saved;
  std::vector<SharedBytes> saved_tiles;

  void run() {
    ensure(stage->load(), "a checkpoint of this engine version loads");
    if (with_ledger) {
      ensure(stage->publisher->take_over(*with_ledger->upgrade->ledger), "a ledger is readable");
    }
    std::vector<engine::LaneOutput> outputs(engine::kLaneCount);
    if (basis.publisher_skips) {
      stage->publisher->reset();
      stage->tiles = {};
    } else {
      for (const LaneResult& result : results) {
        serial::Reader reader(*result.output);
        reader.get(outputs[result.lane]);
        ensure(reader.ok(), "a lane's output decodes");
      }
    }
    auto publication = std::make_shared<engine::Publication>(stage->publisher->step(
        *basis.context, outputs, stage->tiles.step(*basis.context, outputs)));
    published = std::make_shared<Published>(Published{
        basis.context, std::move(publication), std::move(outputs), stage->publisher->refusals()});
    if (is_checkpoint_tick(basis.tick())) {
      saved = stage->publisher->save();
      for (const engine::Tile& tile : stage->tiles.tiles) {
        saved_tiles.push_back(share(tile.save()));
      }
    }
  }
};

Publishing::Publishing(Mesh& mesh, Jobs& jobs, Checkpoints& checkpoints, SharedCheckpoint start,
                       PublicationSink sink)
    : mesh_(mesh),
      jobs_(jobs),
      checkpoints_(checkpoints),
      sink_(std::move(sink)),
      stage_(std::make_shared<Stage>()),
      next_tick_(start->tick.number + 1),
      progressed_(mesh.now()),
      ask_at_(mesh.now()) {
  stage_->start = std::move(start);
}

bool Publishing::in_window(TickNumber tick) const {
  return tick + kTicksStillCompared >= next_tick_ && tick < next_tick_ + kWindowTicks;
}

void Publishing::on_basis(const Basis& basis) {
  if (basis.tick() >= next_tick_ && in_window(basis.tick())) {
    bases_.emplace(basis.tick(), basis);
  }
}

void Publishing::on_results(NodeId node, const LaneResults& results) {
  if (results.engine_version != mesh_.mine().engine.version || !in_window(results.tick)) {
    return;
  }
  const LaneSet disputed_before = ballots_.disputed();
  for (const Ballots::Dissent& dissent : ballots_.add(node, results, mesh_.now())) {
    mesh_.send(dissent.node, dissent.copy);
  }
  if (const LaneSet fresh = ballots_.disputed() & ~disputed_before; fresh.any()) {
    mesh_.count("lane_copies_disagreed", fresh.count());
    mesh_.shell().log(
        Severity::kError,
        fmt::format("copies of {} lanes disagree in tick {}; a third node will decide",
                    fresh.count(), results.tick));
  }
}

void Publishing::on_states(const LaneStates& states) {
  if (states.tick > checkpoints_.own_tick() && states.tick < next_tick_ + kWindowTicks) {
    if (const SharedCheckpoint checkpoint = builder_.add_states(states)) {
      checkpoints_.on_made(checkpoint);
    }
  }
}

std::vector<Ballots::Expected> Publishing::expected() const {
  std::vector<Ballots::Expected> copies;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    if (peer.responsive && mesh_.shares_engine(peer)) {
      copies.push_back({peer.id(), peer.news.engine.live});
    }
  }
  return copies;
}

void Publishing::poll(const CutLog& log) {
  const auto basis = bases_.find(next_tick_);
  if (busy_ || failed_ || basis == bases_.end()) {
    return;
  }
  const bool switches = basis->second.cut->switches_engine();
  const SharedCut with_ledger = switches ? find_ledger(log, next_tick_) : nullptr;
  if (switches && !with_ledger) {
    return;
  }
  Ballots::Count count = ballots_.count(next_tick_, expected(), mesh_.now());
  if (count.open.any()) {
    ask_again(count.open);
    return;
  }
  mesh_.count("results_taken", count.taken.size());
  mesh_.count("results_taken_alone", count.alone);
  busy_ = true;
  const auto step =
      std::make_shared<Step>(Step{stage_, basis->second, std::move(count.taken), with_ledger});
  jobs_.compute(
      weak_from_this(), [step] { step->run(); },
      [this, step](bool succeeded) {
        busy_ = false;
        failed_ = !succeeded;
        if (succeeded) {
          finish(*step);
        }
      });
}

void Publishing::hand_over(const CutLog& log) {
  const Chain::Link* next = next_tick_ <= log.settled() ? log.chain().at(next_tick_) : nullptr;
  if (next == nullptr || next->cut->is_computed_by(mesh_.mine().engine.version) ||
      !next->cut->switches_engine() || busy_ || failed_ || mesh_.now() < hand_over_at_) {
    return;
  }
  if (stage_->load()) {
    hand_over_at_ = mesh_.now() + kAskAgainAfter;
    mesh_.send(mesh_.voters(), Handover{next_tick_, stage_->publisher->ledger()});
  }
}

void Publishing::ask_again(const LaneSet& open) {
  ask_at_ = ask_at_.value_or(mesh_.now() + kOverdue);
  if (mesh_.now() < *ask_at_) {
    return;
  }
  ask_at_ = mesh_.now() + kAskAgainAfter;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    const LaneSet lanes = open & peer.news.engine.wanted;
    if (peer.responsive && mesh_.shares_engine(peer) && lanes.any()) {
      mesh_.send(peer.id(), FetchResults{next_tick_, next_tick_ + kTicksPerFetch, lanes});
    }
  }
}

void Publishing::finish(Step& step) {
  const Basis& basis = step.basis;
  bases_.erase(next_tick_++);
  ballots_.forget_before(next_tick_ - std::min(next_tick_, kTicksStillCompared));
  builder_.forget_before(next_tick_ - std::min(next_tick_, kCheckpointTicks));
  progressed_ = mesh_.now();
  ask_at_.reset();
  if (basis.cut->engine_version == mesh_.mine().engine.version) {
    sink_(step.published);
  }
  if (!is_checkpoint_tick(basis.tick())) {
    return;
  }
  recording::Checkpoint rest{.tick = basis.cut->tick,
                             .cut = basis.cut_hash,
                             .engine_version = mesh_.mine().engine.version,
                             .settings = *basis.settings,
                             .calibrator = *basis.calibrator,
                             .publisher = std::move(step.saved),
                             .tiles = std::move(step.saved_tiles)};
  if (const SharedCheckpoint checkpoint = builder_.add_rest(std::move(rest), step.results)) {
    checkpoints_.on_made(checkpoint);
  }
}

}  // namespace wam::cluster
