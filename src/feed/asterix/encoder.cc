#include "feed/asterix/encoder.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <limits>
#include <utility>

#include "base/error.h"

namespace wam::feed::asterix {
namespace {

// A track is kept this far outside its area, so that one along the border does not keep ending.
constexpr double kBorderKm = 2;
// No later report can be for a time before this, so the end of a track never hides one.
constexpr Step kOldestReport = 1500ms / kStep;
// The engine ends a track long before. This is for an end that was missed.
constexpr Step kAbandonedAfter = 5min / kStep;
constexpr Step kHandoverFor = 90s / kStep;  // The engine ends a track that has no report for 60 s.
constexpr Step kOverflowShownFor = 6s / kStep;  // Longer than the time between two reports.

// As the one source of a feed with no file of areas does.
bool renumbers_unasked(const Source& source) { return !source.first_track && !source.may_renumber; }

void require_fit(const Site& site, const Network& network) {
  const Source& source = site.source();
  if (site.has_too_many_stations()) {
    throw Error(
        "ASTERIX source {}/{} has over {} stations; make a file of smaller areas with "
        "`wam network areas`, and name it with --asterix-areas",
        source.id.sac, source.id.sic, kMostStations);
  }
  // A network of that size can be expected to have more tracks than one source has numbers.
  if (renumbers_unasked(source) && network.stations.size() > kMostStations) {
    throw Error(
        "in a network of over {} stations, two feeds could give one aircraft different numbers in "
        "ASTERIX source {}/{}; make a file for --asterix-areas with `wam network areas`",
        kMostStations, source.id.sac, source.id.sic);
  }
}

}  // namespace

Encoder::Encoder(const std::vector<Source>& sources, const Sink& sink, bool takes_over,
                 std::optional<AdsbSource> adsb)
    : reports_(20, sink), statuses_(19, sink), adsb_(std::move(adsb)) {
  if (takes_over) {
    handover_.emplace();
  }
  for (const Source& source : sources) {
    const bool is_last = std::ranges::none_of(sources, [&](const Source& other) {
      return other.area == source.area && other.first_track > source.first_track;
    });
    parts_.push_back({Site(source), is_last});
  }
}

void Encoder::on_welcome(const cluster::Welcome& welcome) {
  state_.members = welcome.members;
  for (Part& part : parts_) {
    part.site.describe(welcome.network);
    if (welcome.reference_point) {
      part.site.refer_to(*welcome.reference_point);
    }
    if (!welcomed_) {
      require_fit(part.site, welcome.network);
    }
  }
  welcomed_ = true;
}

void Encoder::on_publication(const engine::Publication& publication) {
  const Step now = step_of(publication.tick.time);
  // Tick time was set back. A track that ended while it was ahead would hide its aircraft.
  if (now < std::exchange(last_tick_, now)) {
    on_break();
  }
  for (Part& part : parts_) {
    for (const engine::Report& report : publication.reports) {
      send_report(part, report, now);
    }
    for (const engine::TrackEnd& ended : publication.ended) {
      send_end(part, ended, now);
    }
    if (publication.condition) {
      for (TrackTable::Track* track : part.tracks.silent_since(now - kAbandonedAfter)) {
        end_track(part, *track, now);
      }
    }
    reports_.flush();
  }
  note_handover(publication, now);
  shedding_ |= publication.tick.shedding >= engine::Shedding::kSurplus;
  if (publication.condition) {
    state_.publishing = true;
    state_.network = publication.condition;
    state_.verdict = publication.verdict;
    send_status(now);
  }
  if (adsb_) {
    adsb_->on_publication(publication);
  }
}

// No number rests, or this feed would number the next tracks unlike one that starts now.
void Encoder::on_break() {
  for (Part& part : parts_) {
    for (TrackTable::Track* track : part.tracks.silent_since(std::numeric_limits<Step>::max())) {
      end_track(part, *track, track->last);
    }
    part.tracks = {};
    reports_.flush();
  }
}

void Encoder::on_silence(WallTime now) {
  state_.publishing = false;
  state_.network.reset();
  send_status(step_of(now));
  if (adsb_) {
    adsb_->on_silence(now);
  }
}

void Encoder::send_report(Part& part, const engine::Report& report, Step now) {
  const Source& source = part.site.source();
  if (!source.carries(report.track)) {
    if (part.is_last && report.track > source.first_track &&
        source.area.contains(position_of(report))) {
      part.overflowed = now;
    }
    return;
  }
  const double outside_km = source.area.distance_km(position_of(report));
  TrackTable::Track* track = part.tracks.live(report.target);
  if (track != nullptr && track->engine_track != report.track) {
    end_track(part, *track, now);
    track = nullptr;
  }
  const bool may_be_open = track == nullptr && may_inherit(part, report.target, report.track);
  const bool goes_on = may_be_open && (part.inherited || outside_km <= kBorderKm);
  if (goes_on || (track == nullptr && outside_km == 0)) {
    track = part.tracks.start(report.target, report.track, now);
    if (track == nullptr) {
      part.overflowed = now;
    }
  }
  // This process will not carry it, and the one before may have. It was last sent some way back.
  if (may_be_open && !goes_on && outside_km <= 2 * kBorderKm) {
    end_inherited(part, report.target, report.track, now);
  }
  if (track == nullptr || step_of(report.time) <= track->last) {
    return;
  }
  track->last = step_of(report.time);
  if (renumbers_unasked(source) && track->number != report.track) {
    part.overflowed = now;
  }
  const bool has_left = outside_km > kBorderKm;
  reports_.add(target_report(part.site, report, track->number, has_left));
  if (has_left) {
    part.tracks.end(*track, now);
  }
}

void Encoder::send_end(Part& part, const engine::TrackEnd& ended, Step now) {
  if (TrackTable::Track* track = part.tracks.live(ended.target)) {
    if (track->engine_track == ended.track) {
      end_track(part, *track, now);
    }
  } else if (part.site.source().area == Area{} || may_inherit(part, ended.target, ended.track)) {
    end_inherited(part, ended.target, ended.track, now);
  }
}

void Encoder::note_handover(const engine::Publication& publication, Step now) {
  if (!handover_) {
    return;
  }
  for (const engine::Report& report : publication.reports) {
    handover_->seen.insert(report.target);
  }
  handover_->began = handover_->began.value_or(now);
  if (now - *handover_->began > kHandoverFor) {
    handover_.reset();
  }
}

// It is true only once for a track.
bool Encoder::may_inherit(Part& part, const engine::Target& target, std::uint32_t engine_track) {
  return handover_ && (part.inherited ? part.inherited->erase(engine_track) > 0
                                      : !handover_->seen.contains(target));
}

// A source with no area carries every track, whatever went before.
OpenTracks Encoder::open_tracks() {
  OpenTracks all;
  for (Part& part : parts_) {
    const Source& source = part.site.source();
    if (source.area == Area{} || (handover_ && !handover_->began && !part.inherited)) {
      continue;
    }
    std::vector<std::uint32_t>& open = all[{source.id.sac, source.id.sic}];
    if (handover_ && part.inherited) {
      open.assign(part.inherited->begin(), part.inherited->end());
    }
    for (const auto* track : part.tracks.silent_since(std::numeric_limits<Step>::max())) {
      open.push_back(track->engine_track);
    }
  }
  return all;
}

void Encoder::inherit(const OpenTracks& tracks) {
  for (Part& part : parts_) {
    const SourceId id = part.site.source().id;
    if (const auto found = tracks.find({id.sac, id.sic}); found != tracks.end()) {
      part.inherited.emplace(found->second.begin(), found->second.end());
    }
  }
}

// An end too many does no harm, as long as the number is certain.
void Encoder::end_inherited(Part& part, const engine::Target& target, std::uint32_t engine_track,
                            Step now) {
  if (engine_track / kTrackNumbers != part.site.source().first_track.value_or(0) / kTrackNumbers) {
    return;
  }
  if (TrackTable::Track* track = part.tracks.start(target, engine_track, now)) {
    end_track(part, *track, now);
  }
}

void Encoder::end_track(Part& part, TrackTable::Track& track, Step now) {
  track.last = std::max(track.last + 1, now - kOldestReport);
  reports_.add(end_of_track(part.site.source().id, track.target, track.number, track.last));
  part.tracks.end(track, now);
}

void Encoder::send_status(Step now) {
  for (const Part& part : parts_) {
    const bool overflowing = part.overflowed > now - kOverflowShownFor;
    if (overflowing) {
      spdlog::warn(
          "ASTERIX source {}/{} has run out of track numbers, so it leaves aircraft out or numbers "
          "them unlike other feeds; make more sources with `wam network areas --tracks`",
          part.site.source().id.sac, part.site.source().id.sic);
    }
    state_.overloaded = shedding_ || overflowing || part.site.has_too_many_stations();
    statuses_.add(system_status(part.site, state_, now));
    statuses_.flush();
  }
  shedding_ = false;
}

}  // namespace wam::feed::asterix
