#include "console/picture.h"

#include <utility>

namespace wam::console {
namespace {

using Bounds = prometheus::Histogram::BucketBoundaries;

constexpr Duration kStuckAfter = 5s;
constexpr Duration kOtherCentreLasts = 10s;  // Longer than a sample and a rest.
constexpr std::size_t kTicksCompared = 2 * feed::CentreSample::kLength / engine::kTickLength;
constexpr std::size_t kSamplesKept = 10min / Picture::kBetweenSamples;

}  // namespace

Counts& Counts::operator+=(const Counts& more) {
  made += more.made;
  for (const auto& [reason, count] : more.missed) {
    missed[reason] += count;
  }
  for (const auto& [refusal, count] : more.refusals) {
    refusals[refusal] += count;
  }
  return *this;
}

// The promises, 1.5 s and 150 m, are among the bounds.
Picture::Picture()
    : ages_s_(Bounds{0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1, 1.25, 1.5, 3}),
      adsb_distances_m_(Bounds{5, 10, 20, 30, 50, 75, 100, 150, 250, 500, 1000}) {}

void Picture::on_status(cluster::NodeStatus status, SteadyTime now) {
  status_ = std::move(status);
  status_at_ = now;
  event_log_.on_status(status_);
}

const cluster::MemberStatus* Picture::own_status() const {
  for (const cluster::MemberStatus& entry : status_.members) {
    if (entry.member.id == status_.self) {
      return &entry;
    }
  }
  return nullptr;
}

bool Picture::alive(SteadyTime now) const {
  return !status_.members.empty() && status_age(now) < kStuckAfter;
}

bool Picture::ready(SteadyTime now) const {
  const cluster::MemberStatus* own = own_status();
  return alive(now) && status_.serving && own != nullptr && own->state == cluster::NodeState::kLive;
}

void Picture::on_published(const cluster::Published& published, Moment moment) {
  const engine::Publication& publication = *published.publication;
  if (context_ && publication.tick.time < context_->tick().time) {  // Tick time was set back.
    context_.reset();
    aircraft_ = {};
    histories_.clear();
    last_ticks_.clear();
    seen_ = {};
    sampled_ = {};
  }
  if (!context_ || publication.tick.number != context_->tick().number + 1) {
    aircraft_.resume_at(publication.tick.time);
    // Every aircraft is reported within 5 s, so a shorter gap hides none for good.
    if (!context_ || publication.tick.time - context_->tick().time > 5s) {
      watching_since_ = publication.tick.time;
    }
    last_ticks_.clear();
  } else {
    seen_ = std::min(seen_ + (publication.tick.time - context_->tick().time),
                     AircraftTable::kEmergencyRemembered);
  }
  last_ticks_.push_back(published.publication);
  if (last_ticks_.size() > kTicksCompared) {
    last_ticks_.pop_front();
  }
  if (const Network& network = published.context->network();
      !neighbourhoods_ || neighbourhoods_->revision() != network.revision) {
    neighbourhoods_.emplace(network);
  }
  context_ = published.context;
  published_at_ = moment.steady;
  for (const engine::LaneOutput& lane : published.lanes) {
    add_refusals(lane.refusals);
    for (const engine::Withheld& withheld : lane.mode_s.withheld) {
      if (aircraft_.on_withheld(withheld)) {
        ++this_second_.counts.missed[withheld.reason];
      }
    }
  }
  add_refusals(published.refusals);
  for (const engine::Report& report : publication.reports) {
    add_report(report, moment.wall);
  }
  for (const engine::TrackEnd& end : publication.ended) {
    aircraft_.on_ended(end.target);
  }
  if (publication.condition) {
    end_second(publication.verdict.value_or(engine::Verdict{}));
  }
}

void Picture::add_report(const engine::Report& report, WallTime now) {
  aircraft_.on_report(report);
  ++this_second_.counts.made;
  const double age_s = to_seconds(now - report.time);
  ages_s_.Observe(age_s);
  this_second_.ages_ms.push_back(static_cast<float>(age_s * 1e3));
  if (report.adsb == engine::AdsbVerdict::kSound && report.adsb_distance_dm) {
    const double distance_m = *report.adsb_distance_dm * 0.1;
    adsb_distances_m_.Observe(distance_m);
    this_second_.adsb_distances_m.push_back(static_cast<float>(distance_m));
  }
}

void Picture::add_refusals(const engine::RefusalCounts& refusals) {
  for (const auto& [refusal, count] : refusals) {
    this_second_.counts.refusals[refusal] += count;
  }
}

void Picture::end_second(const engine::Verdict& verdict) {
  const WallTime now = context_->tick().time;
  for (const Reason reason : aircraft_.sweep(now, context_->sites(), verdict)) {
    ++this_second_.counts.missed[reason];
  }
  totals_ += this_second_.counts;
  seconds_.push_back(std::exchange(this_second_, {}));
  if (seconds_.size() > kRecentSeconds) {
    seconds_.pop_front();
  }
  if (now - sampled_ >= kBetweenSamples - engine::kTickLength) {
    sampled_ = now;
    sample_stations();
  }
}

void Picture::on_other_centre(const std::optional<feed::CentreSample>& sample, SteadyTime now) {
  other_centre_.reset();
  other_centre_at_ = now;
  if (!sample) {
    return;
  }
  feed::CentreSample own;
  if (fresh(now)) {
    own.welcome = {.network = context_->network(), .release = cluster::this_release()};
    for (const auto& tick : last_ticks_) {
      own.ticks.push_back(*tick);
    }
  }
  other_centre_ = judge_other_centre(own, *sample);
}

std::optional<OtherCentre> Picture::other_centre(SteadyTime now) const {
  if (other_centre_ && now - other_centre_at_ > kOtherCentreLasts) {
    return OtherCentre{.why_silent = "this node has not been able to ask"};
  }
  return other_centre_;
}

void Picture::sample_stations() {
  const Duration utc_less_network{context_->to_utc(NetworkTime{}).ns};
  for (const engine::StationHealth& station : context_->health().stations) {
    const auto offset = station.clock_offset
                            ? std::optional(*station.clock_offset + utc_less_network)
                            : std::nullopt;
    std::deque<StationSample>& history = histories_[station.id];
    // What is no longer measured leaves a gap, and is not drawn on as a flat line.
    StationSample& sample = history.emplace_back(
        StationSample{.time = sampled_, .calibration_age = station.calibration_age});
    if (station.verdict != engine::StationVerdict::kSilent) {
      sample.link_delay = station.link_delay;
    }
    if (station.usable) {
      sample.clock_offset = offset;
      sample.drift_ns_per_s = static_cast<float>(station.drift_ns_per_s);
      sample.residual_ns = station.residual_ns;
    }
    if (history.size() > kSamplesKept) {
      history.pop_front();
    }
  }
  std::erase_if(histories_, [&](const auto& entry) { return entry.second.back().time < sampled_; });
}

Duration Picture::memory() const {
  return context_ ? std::min(context_->tick().time - watching_since_, AircraftTable::kRemembered)
                  : 0s;
}

std::vector<std::uint32_t> Picture::harm() const {
  return neighbourhoods_ ? neighbourhoods_->harm(context_->health().stations)
                         : std::vector<std::uint32_t>{};
}

const std::deque<StationSample>& Picture::history_of(StationId station) const {
  static const std::deque<StationSample> none;
  const auto found = histories_.find(station);
  return found == histories_.end() ? none : found->second;
}

Figures Picture::recent() const {
  const auto append = [](std::vector<float>& to, const std::vector<float>& more) {
    to.insert(to.end(), more.begin(), more.end());
  };
  Figures sum;
  for (const Figures& second : seconds_) {
    sum.counts += second.counts;
    append(sum.ages_ms, second.ages_ms);
    append(sum.adsb_distances_m, second.adsb_distances_m);
  }
  return sum;
}

}  // namespace wam::console
