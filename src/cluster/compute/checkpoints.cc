#include "cluster/compute/checkpoints.h"

#include <fmt/core.h>
#include <algorithm>
#include <map>
#include <memory>

#include "cluster/ticks/tick_length.h"
#include "recording/layout.h"

namespace wam::cluster {
namespace {

using recording::kSaveEveryTicks;
static_assert(kSaveEveryTicks % kCheckpointTicks == 0);

constexpr Duration kCatchUpTakes = 2s;
constexpr TickNumber kTurns = 3;

}  // namespace

Checkpoints::Checkpoints(Mesh& mesh, Jobs& jobs, const Chain& chain, const ReportQueue& reports,
                         std::optional<recording::Checkpoint> from_disk,
                         std::size_t most_fetched_bytes)
    : mesh_(mesh),
      jobs_(jobs),
      chain_(chain),
      reports_(reports),
      alarm_(mesh, "checkpoints"),
      most_fetched_bytes_(most_fetched_bytes) {
  discard();
  if (!from_disk) {
    return;
  }
  stored_ = from_disk->tick.number;
  if (from_disk->engine_version != mesh_.mine().engine.version) {
    // This engine cannot load it, but it shows that no earlier cut is needed.
    news_ = {from_disk->tick.number, from_disk->cut, from_disk->settings.since.epoch,
             from_disk->engine_version};
  } else if (from_disk->lanes.size() == engine::kLaneCount &&
             from_disk->tiles.size() == engine::kTileCount) {
    saved_tick_ = from_disk->tick.number;
    hold(CheckpointParts::of(std::move(*from_disk)));
  }
}

void Checkpoints::discard() { hold_empty_state(0); }

void Checkpoints::hold_empty_state(TickNumber tick) {
  hold(CheckpointParts::of({.tick = {tick}, .engine_version = mesh_.mine().engine.version}));
  waiting_.clear();
  completed_.reset();
  stored_ = tick;
  saved_tick_ = 0;
}

void Checkpoints::hold(const CheckpointParts& checkpoint) {
  own_ = checkpoint;
  manifest_ = share(serial::encode(own_.manifest));
  news_ = {own_tick(), own_.cut, own_.epoch, own_.engine_version, digest(*manifest_)};
  mesh_.blobs().offer(news_.manifest, manifest_);
  for (std::size_t part = 0; part < own_.parts.size(); ++part) {
    if (own_.parts[part]) {
      mesh_.blobs().offer(own_.manifest[part], own_.parts[part]);
    }
  }
  states_.are_all_here = own_.is_whole();
  if (own_.is_whole()) {
    whole_ = own_;
  }
}

// What is running goes on. If reports cannot, it is as when the voters have restarted.
void Checkpoints::go_back_if_a_state_is_lost() {
  const auto lacks_one = [this](const Peer& peer) {
    return peer.responsive && peer.news.states.not_found == own_tick();
  };
  if (!states_.are_all_here && std::ranges::any_of(mesh_.peers(), lacks_one)) {
    mesh_.shell().log(
        Severity::kWarning,
        fmt::format("no node has all the states of tick {}; going back to those of tick {}",
                    own_tick(), whole_.tick.number));
    mesh_.count("checkpoints_withdrawn");
    hold(whole_);
  }
  if (states_.not_found != newest_known()) {
    states_.not_found = 0;
  }
}

void Checkpoints::review() {
  if (is_in_history(news_) == false) {
    mesh_.shell().log(Severity::kWarning, "this node's checkpoint is of another history");
    discard();
  }
  adopt_what_is_covered();
  go_back_if_a_state_is_lost();
  if (const TickNumber newest = newest_known(); std::exchange(last_known_, newest) != newest) {
    known_since_ = mesh_.now();
  }
}

// The one before the newest is needed by what has just begun from it, and if the only voters that
// have the newest are lost.
TickNumber Checkpoints::oldest_in_use() const {
  const TickNumber newest = newest_known();
  const bool is_established =
      newest == last_known_ && mesh_.now() - known_since_ > kCatchUpTakes &&
      std::ranges::none_of(mesh_.peers(), [&](const Peer& peer) {
        return peer.alive && peer.member.voter && peer.news.checkpoint.tick < newest;
      });
  return is_established ? newest : newest - std::min(newest, kCheckpointTicks);
}

std::optional<bool> Checkpoints::is_in_history(const CheckpointNews& news) const {
  return news.cut == 0 ? true : chain_.descends_from({news.epoch, news.tick}, news.cut);
}

bool Checkpoints::counts(const CheckpointNews& news) const {
  return news.tick <= chain_.top_position().tick && is_in_history(news) != false;
}

TickNumber Checkpoints::newest(bool of_this_engine) const {
  TickNumber newest = 0;
  std::size_t voters = 0;
  for (const Peer& peer : mesh_.peers()) {
    const CheckpointNews& news = peer.news.checkpoint;
    if (!peer.alive) {
      continue;
    }
    const bool fits = !of_this_engine || news.engine_version == mesh_.mine().engine.version;
    if (fits && news.tick > newest && counts(news)) {
      newest = news.tick;
    }
    // One whose cuts have not come yet may know of a newer checkpoint than any that counts.
    voters += peer.member.voter && news.tick <= chain_.top_position().tick ? 1 : 0;
  }
  return voters < mesh_.quorum() && last_known_ <= chain_.top_position().tick
             ? std::max(newest, last_known_)
             : newest;
}

TickNumber Checkpoints::newest_stored() const {
  TickNumber newest = 0;
  for (const Peer& peer : mesh_.peers()) {
    const Heartbeat& news = peer.news;
    if (peer.alive && counts(news.checkpoint)) {
      newest = std::max(newest, std::min(news.stored_checkpoint, news.checkpoint.tick));
    }
  }
  return newest;
}

// Otherwise the engine would start from tick 1, and ask for every cut of history.
bool Checkpoints::there_is_none() const {
  std::size_t voters = 0;
  for (const Peer& peer : mesh_.peers()) {
    const CheckpointNews& news = peer.news.checkpoint;
    if (peer.alive && news.tick > 0 && is_in_history(news) != false) {
      return false;
    }
    voters += peer.alive && peer.introduced && peer.member.voter ? 1 : 0;
  }
  return voters >= mesh_.quorum();
}

std::optional<Checkpoints::Source> Checkpoints::source_of_newest() const {
  const TickNumber newest = newest_known();
  if (newest == 0) {
    return there_is_none() ? std::optional(Source{own_tick(), digest(*manifest_), {mesh_.self()}})
                           : std::nullopt;
  }
  std::optional<Source> source;
  for (const Peer& peer : mesh_.peers()) {
    const CheckpointNews& news = peer.news.checkpoint;
    if (!peer.responsive || news.engine_version != mesh_.mine().engine.version ||
        news.tick != newest || is_in_history(news) != true) {
      continue;
    }
    if (!source || peer.id() == mesh_.self()) {
      source = {newest, news.manifest};
    }
    if (news.manifest == source->manifest) {
      source->holders.push_back(peer.id());
      source->is_whole &= peer.news.states.are_all_here;
    }
  }
  return source;
}

bool Checkpoints::begin_at(TickNumber first) {
  if (own_tick() >= first || (own_tick() + 1 == first && own_.cut == 0)) {
    return false;
  }
  hold_empty_state(first - 1);
  return true;
}

void Checkpoints::on_made(const CheckpointParts& checkpoint) {
  waiting_.resize(std::min<std::size_t>(waiting_.size(), 1));
  waiting_.push_back(checkpoint);
  adopt_what_is_covered();
  // The others keep their results for only a few checkpoints, so none could start from an older.
  if (waiting_.size() > 1 && checkpoint.tick.number > own_tick()) {
    hold(checkpoint);
  }
}

void Checkpoints::on_completed(CheckpointParts checkpoint) {
  completed_ = std::move(checkpoint);
  adopt_what_is_covered();
}

void Checkpoints::adopt_what_is_covered() {
  while (!waiting_.empty() && !reports_.waits_by(waiting_.front().tick.number)) {
    const CheckpointParts made = std::move(waiting_.front());
    waiting_.erase(waiting_.begin());
    const TickNumber tick = made.tick.number;
    if (tick > own_tick()) {
      hold(made);
    }
    if (tick > stored_) {
      stored_ = tick;
      if (made.is_whole() && is_due_to_be_saved(tick)) {
        save(made);
      }
    }
  }
  if (completed_ && completed_->tick.number <= stored_) {
    whole_ = *std::exchange(completed_, std::nullopt);
    if (whole_.tick.number >= own_tick()) {
      hold(whole_);
    }
    if (is_due_to_be_saved(whole_.tick.number)) {
      save(whole_);
    }
  }
}

bool Checkpoints::is_due_to_be_saved(TickNumber tick) const {
  return !saving_ && (saved_tick_ == 0 || last_turn_by(tick) > saved_tick_);
}

// The voters take turns, so that a cold start has half as much to compute again. But all save the
// first of each span, on which retention may come to rest. Where ticks are long, that would still
// be up to 32 s, so every checkpoint is somebody's.
bool Checkpoints::is_own_turn(TickNumber tick) const {
  const std::vector<NodeId> voters = mesh_.voters();
  const auto place = static_cast<TickNumber>(
      std::ranges::count_if(voters, [this](NodeId voter) { return voter < mesh_.self(); }));
  const TickNumber into_span = tick % recording::kSpanTicks;
  if (usual_tick_length(mesh_.settings().network) > engine::kTickLength) {
    return into_span < kCheckpointTicks || tick / kCheckpointTicks % kTurns == place % kTurns;
  }
  return tick % kSaveEveryTicks ==
         (into_span <= kSaveEveryTicks ? 0 : place * kCheckpointTicks % kSaveEveryTicks);
}

TickNumber Checkpoints::last_turn_by(TickNumber tick) const {
  while (tick > saved_tick_ && !is_own_turn(tick)) {
    tick -= std::min(tick, kCheckpointTicks);
  }
  return tick;
}

void Checkpoints::save(const CheckpointParts& checkpoint) {
  saving_ = true;
  // Packing it takes a core for a second, which must not be one that ticks wait for.
  jobs_.write(
      Queue::kUpkeep,
      [checkpoint](recording::Recording& recording) {
        recording.save_checkpoint(checkpoint.joined());
      },
      [this, tick = checkpoint.tick.number](const std::string& error) {
        saving_ = false;
        if (alarm_.note(error)) {
          saved_tick_ = tick;
        }
      });
}

bool Checkpoints::is_odd() const {
  const CheckpointNews& own = news_;
  std::map<Digest, int> others;
  for (const Peer& peer : mesh_.peers()) {
    const CheckpointNews& theirs = peer.news.checkpoint;
    if (peer.responsive && peer.member.voter && theirs.tick == own.tick && theirs.cut == own.cut &&
        theirs.engine_version == own.engine_version && theirs != own &&
        ++others[theirs.manifest] == 2) {
      return true;
    }
  }
  return false;
}

}  // namespace wam::cluster
