#include "witness.h"

namespace wam::simulation {

void Witness::acknowledged(const Reception& reception) {
  saved_.try_emplace(key_of(reception), timeline_.now());
}

void Witness::published(const std::string& by, const engine::Publication& publication) {
  const auto found = ticks_.find(publication.tick.number);
  if (found == ticks_.end()) {
    ticks_[publication.tick.number] = {publication, by, timeline_.now()};
    reports_ += publication.reports.size();
  } else if (may_differ_after_a_leap && found->second.publication.tick == publication.tick &&
             publication.first_seq > found->second.publication.first_seq + 1'000'000) {
    found->second = {publication, by, timeline_.now()};
  } else if (const Sighting& first = found->second; first.publication != publication) {
    throw Violation("tick {} differs in its {}: {} had it at {:.3f} s, and {} has another",
                    publication.tick.number,
                    first.publication.tick != publication.tick ? "time" : "reports", first.by,
                    to_seconds(first.at), by);
  }
}

engine::TickNumber Witness::last_tick() const {
  return ticks_.empty() ? 0 : ticks_.rbegin()->first;
}

std::uint64_t Witness::next_seq() const {
  if (ticks_.empty()) {
    return 1;
  }
  const engine::Publication& last = ticks_.rbegin()->second.publication;
  return last.first_seq + last.reports.size();
}

void FeedRules::check(const engine::Publication& publication) {
  const engine::Tick& tick = publication.tick;
  // Time rises, unless it was far ahead and is set back to after every report.
  const bool set_back =
      last_tick_ && last_tick_->time - tick.time > 1s && tick.time - last_published_ > 2s;
  if (last_tick_ &&
      (tick.number <= last_tick_->number || (tick.time <= last_tick_->time && !set_back))) {
    throw Violation("{}: tick {} does not come after tick {}", name_, tick.number,
                    last_tick_->number);
  }
  last_tick_ = tick;
  for (const engine::Report& report : publication.reports) {
    check(report);
  }
}

void FeedRules::check(const engine::Report& report) {
  if (next_seq_ && report.seq != *next_seq_) {
    throw Violation("{}: report {} came where {} was due", name_, report.seq, *next_seq_);
  }
  next_seq_ = report.seq + 1;
  last_published_ = report.published;
  if (std::exchange(last_times_[report.target], report.time) >= report.time) {
    throw Violation("{}: report {} is repeated or backdated", name_, report.seq);
  }
  if (report.stations.size() < 4 || report.calibration_age_ms >= 2000) {
    throw Violation("{}: report {} has {} stations and calibration {} ms old", name_, report.seq,
                    report.stations.size(), report.calibration_age_ms);
  }
}

}  // namespace wam::simulation
