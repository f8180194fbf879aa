#include "engine/mode_ac/initiation/discovery.h"

#include "engine/mode_ac/tracking/contest.h"

namespace wam::engine {

bool offer(const Detection& detection, Track& track, const Scene& scene) {
  Contest contest(detection, scene);
  contest.enter(track);
  const std::optional<Decision> decision = contest.decide();
  if (!decision || decision->sender.kind != Contender::Kind::kNewTrack || decision->repeated ||
      track.answers().match(decision->sent) != Answers::Match::kNone) {
    return false;
  }
  track.answers().add(decision->sent, decision->assignment.on_time);
  Assignment assignment = decision->assignment;
  // The pass that a track is made from is no evidence for it.
  if (scene.context.to_utc(detection.sent) - track.began() < kBeamPass) {
    assignment.gain = 0;
  }
  track.update(assignment, scene);
  return true;
}

}  // namespace wam::engine
