// The part of a tracker's step that begins new tracks.
#include <algorithm>

#include "engine/mode_ac/initiation/local_traffic.h"
#include "engine/mode_ac/tracking/tracker_step.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Twice the most aircraft ever tracked at once in the whole world.
constexpr std::size_t kMostTracks = 50'000;

}  // namespace

void ModeAcTracker::Step::initiate(std::span<const Plot* const> unassociated, WallTime from,
                                   WallTime to) {
  for (const auto& [target, reply] : to_follow_) {
    follow(*table_.find(target), reply);
  }
  std::vector<const Plot*> seeds;
  const std::size_t known = table_.tracks().size();
  for (const Plot* plot : unassociated) {
    if (is_of_new_track(*plot, known)) {
      continue;
    }
    const bool thick = pool_.clutter_at(group_of(*plot, context_)).worth_searching();
    if (!begin_from(*plot, thick, unassociated) && thick) {
      seeds.push_back(plot);
    }
  }
  Initiator::Outcome found = tracker_.initiator_.search(seeds, from, to, scene_);
  count_work(found.work, found.untried);
  for (auto& [track, places] : found.discoveries) {
    const auto taken = std::ranges::count_if(places, [&](auto at) { return pool_[at].claimed(); });
    if (3 * taken < std::ssize(places)) {
      std::ranges::for_each(places, [&](Pool::Place place) { pool_.claim(place); });
      add(std::move(track));
    }
  }
}

// A Mode S aircraft that garbling hides gets a track, which fills its empty slots.
void ModeAcTracker::Step::follow(const ModeSNeighbour& neighbour, const Assignment& reply) {
  bool followed = false;
  table_.tracks_near(ground_below(reply.detection->position),
                     [&](const Track& track, std::uint32_t /*row*/) {
                       followed |= track.correlation().mode_s == neighbour.target;
                     });
  if (!followed) {
    const WallTime sent = context_.to_utc(reply.detection->sent);
    Track track(neighbour, sent, traffic_at(reply.detection->position, sent, scene_).rates);
    update(track, reply);
    add(std::move(track));
  }
}

// The later plots of the pass that began a track.
bool ModeAcTracker::Step::is_of_new_track(const Plot& plot, std::size_t known) {
  bool near = false;
  table_.tracks_near(ground_below(plot.position()),
                     [&](const Track& /*track*/, std::uint32_t row) { near |= row >= known; });
  if (!near) {
    return false;
  }
  const Detection detection = detection_of(plot, pool_, scene_.sweeps, context_);
  const auto decision =
      detection.grouped >= kFewestArrivals ? Contest(detection, scene_).decide() : std::nullopt;
  if (decision && decision->sender.kind == Contender::Kind::kTrack && !decision->repeated) {
    table_.tracks()[decision->sender.row].answers().add(decision->sent);
    update(table_.tracks()[decision->sender.row], decision->assignment);
    assigned_[decision->sender.row];
  }
  return decision.has_value();
}

// Amid thick clutter a doubtful plot is only a seed, since such plots lie on every line.
bool ModeAcTracker::Step::begin_from(const Plot& plot, bool thick,
                                     std::span<const Plot* const> of_tick) {
  if (thick && !plot.firm()) {
    ++refusals_[Refusal::kUnconfirmed];
    return false;
  }
  if (!tracker_.unassociated_.add(plot)) {
    ++refusals_[Refusal::kOverflow];
    return false;
  }
  Run run = tracker_.unassociated_.find_run(of_tick);
  std::optional<Track> track = track_from(run, scene_);
  if (!track) {
    run = tracker_.unassociated_.find_long_run();
    track = track_from(run, scene_);
  }
  if (!track) {
    ++refusals_[Refusal::kUnconfirmed];
    return false;
  }
  add(std::move(*track));
  tracker_.unassociated_.remove(run);
  return true;
}

void ModeAcTracker::Step::add(Track track) {
  if (table_.tracks().size() >= kMostTracks) {
    ++refusals_[Refusal::kOverflow];
    return;
  }
  // Either of two merged aircraft may have answered alone before they had a track.
  tracker_.unassociated_.near(ground_below(track.motion().position()), [&](const Plot& plot) {
    if (level_distance_m2(track.motion().predict(plot.time).position, plot.position()) <
        maths::square(Aside::kMergingM)) {
      track.on_aside({plot.code, plot.hearings.size()}, context_.tick().time);
    } else {
      tell_lookalike(plot, track);
    }
  });
  // Those plots lack the ones that other tracks have taken in this pass.
  table_.tracks_near(
      ground_below(track.motion().position()), [&](const Track& other, std::uint32_t /*row*/) {
        if (std::chrono::abs(track.time() - other.time()) < kShortestCrossing &&
            other.correlation().lookalikes.may_be_confused() &&
            look_alike(track.codes(), other.codes())) {
          track.correlation().lookalikes.on_other_reply(other.time(), other.motion().position());
        }
      });
  track.set_id(next_id_++);
  assigned_[table_.add(std::move(track))];
}

}  // namespace wam::engine
