#include "cluster/compute/checkpoints.h"

#include <algorithm>
#include <map>
#include <memory>

namespace wam::cluster {
namespace {

// Only a cold start needs one on disk, and can afford to compute 16 s again.
constexpr TickNumber kSaveEveryTicks = 4 * kCheckpointTicks;
constexpr Duration kFetchPatience = 1s;
// A copy this fresh is used even if a newer checkpoint has appeared, or a slow link would chase on.
constexpr Duration kCopyIsFresh = 1s;

Digest contents_of(const recording::Checkpoint& checkpoint) {
  std::vector<Digest> parts{checkpoint.cut, digest(checkpoint.calibrator),
                            digest(checkpoint.publisher)};
  for (const SharedBytes& lane : checkpoint.lanes) {
    parts.push_back(digest(*lane));
  }
  return digest(serial::encode(parts));
}

}  // namespace

Checkpoints::Checkpoints(Mesh& mesh, Jobs& jobs, std::optional<recording::Checkpoint> from_disk)
    : mesh_(mesh), jobs_(jobs), alarm_(mesh, "checkpoints") {
  discard();
  if (from_disk && from_disk->engine_version == mesh_.mine().engine.version) {
    saved_tick_ = from_disk->tick.number;
    hold(std::make_shared<const recording::Checkpoint>(std::move(*from_disk)));
  }
}

void Checkpoints::discard() {
  hold(std::make_shared<const recording::Checkpoint>());
  saved_tick_ = 0;
}

void Checkpoints::hold(const SharedCheckpoint& checkpoint) {
  own_ = checkpoint;
  leaving_.reset();
  mesh_.mine().engine.checkpoint = {own_->tick.number, contents_of(*own_)};
}

TickNumber Checkpoints::newest_known() const {
  TickNumber newest = 0;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    if (peer.alive && mesh_.shares_engine(peer)) {
      newest = std::max(newest, peer.news.engine.checkpoint.tick);
    }
  }
  return newest;
}

TickNumber Checkpoints::newest_of_any_engine() const {
  TickNumber newest = 0;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    newest = std::max(newest, peer.alive ? peer.news.engine.checkpoint.tick : 0);
  }
  return newest;
}

bool Checkpoints::begin_at(TickNumber first) {
  if (own_tick() >= first || (own_tick() + 1 == first && own_->lanes.empty())) {
    return false;
  }
  hold(std::make_shared<const recording::Checkpoint>(recording::Checkpoint{.tick = {first - 1}}));
  saved_tick_ = 0;
  return true;
}

SharedCheckpoint Checkpoints::acquire() {
  const SteadyTime now = mesh_.now();
  const TickNumber newest = newest_known();
  if (own_tick() >= newest || (copied_ && now - *copied_ < kCopyIsFresh)) {
    return own_;
  }
  std::vector<NodeId> holders;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    if (peer.responsive && mesh_.shares_engine(peer) &&
        peer.news.engine.checkpoint.tick == newest) {
      holders.push_back(peer.id());
    }
  }
  if (!holders.empty() && (!asked_ || now - *asked_ > kFetchPatience)) {
    asked_ = now;
    mesh_.send(holders[(mesh_.self() + turn_++) % holders.size()], FetchCheckpoint{});
  }
  return nullptr;
}

void Checkpoints::on_made(const SharedCheckpoint& checkpoint) {
  if (checkpoint->tick.number > own_tick()) {
    hold(checkpoint);
    if (saved_tick_ == 0 || own_tick() / kSaveEveryTicks > saved_tick_ / kSaveEveryTicks) {
      save();
    }
  }
}

void Checkpoints::on_fetch(NodeId asker) {
  if (own_->lanes.empty()) {
    return;
  }
  SharedBytes message = leaving_.lock();
  if (!message) {
    leaving_ = message = share(pack(kNodeFormat, NodeMessage(CheckpointCopy{own_})));
  }
  mesh_.shell().send_to_node(asker, Channel::kBulk, std::move(message));
}

void Checkpoints::on_copy(const CheckpointCopy& copy) {
  const recording::Checkpoint& checkpoint = *copy.checkpoint;
  asked_.reset();
  if (checkpoint.tick.number <= own_tick() || checkpoint.lanes.size() != engine::kLaneCount ||
      checkpoint.engine_version != mesh_.mine().engine.version) {
    return;
  }
  hold(copy.checkpoint);
  copied_ = mesh_.now();
  mesh_.adopt(checkpoint.settings);
  mesh_.count("checkpoints_fetched");
  save();  // The cuts on this disk may start here.
}

void Checkpoints::save() {
  if (std::exchange(saving_, true)) {
    return;
  }
  jobs_.write(
      Queue::kReports,
      [checkpoint = own_](recording::Recording& recording) {
        recording.save_checkpoint(*checkpoint);
      },
      [this, tick = own_tick()](const std::string& error) {
        saving_ = false;
        if (alarm_.note(error)) {
          saved_tick_ = tick;
        }
      });
}

bool Checkpoints::is_odd() const {
  const CheckpointNews& own = mesh_.mine().engine.checkpoint;
  std::map<Digest, int> others;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    const CheckpointNews& theirs = peer.news.engine.checkpoint;
    if (peer.responsive && peer.member.voter && mesh_.shares_engine(peer) &&
        theirs.tick == own.tick && theirs != own && ++others[theirs.contents] == 2) {
      return true;
    }
  }
  return false;
}

}  // namespace wam::cluster
