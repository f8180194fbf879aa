#include "engine/tiles/mode_a_emergencies.h"

#include <algorithm>

namespace wam::engine {
namespace {

// A turn of an approach radar, in which a second transponder at its place would have shown.
constexpr Duration kAloneFor = 4s;
// Two whose replies merge answer alone only now and then.
constexpr Duration kWingmanLasts = 30s;
// Stands for any that is no emergency's, and not the one from Mode S.
constexpr Code kOtherSquawk = 0;
constexpr Code kEveryEmergency = 07500 | 07600 | 07700;

bool is_own_level(Code code, const Sighting& sighting) {
  const std::optional<std::int32_t> feet = gillham_altitude_ft(code);
  return feet && std::abs(*feet - sighting.pressure_alt_ft.value_or(*feet)) <= 2 * gillham::kStepFt;
}

// An overlapping reply only adds pulses. So a code with all those of an emergency from Mode S
// agrees with it, though it be another emergency's.
Code as_sent(Code code, const Sighting& sighting) {
  const Code own = sighting.squawk.value_or(0);
  return is_emergency(own) && holds(code, own) ? own : code;
}

// The run that `code` belongs to, if any.
std::optional<Code> news_in(Code code, const Sighting& sighting) {
  if (is_emergency(code)) {
    return code;
  }
  return sighting.squawk && code != sighting.squawk ? std::optional(kOtherSquawk) : std::nullopt;
}

}  // namespace

void put_on_address(const Sighting& sighting, Report& report) {
  if (report.squawk) {
    report.squawk = as_sent(*report.squawk, sighting);
  }
  if (report.squawk != sighting.squawk) {
    report.squawk_from_mode_a = is_emergency(report.squawk.value_or(0));
    if (!report.squawk_from_mode_a) {
      report.squawk.reset();
      report.squawk_stale = false;
    }
  }
}

void ModeAEmergencies::note_part(Code code, WallTime time, const Target& target) {
  std::vector<Run>& parts = parts_[target];
  if (const auto known = std::ranges::find(parts, code, &Run::code); known != parts.end()) {
    known->last = std::max(known->last, time);
  } else {
    parts.push_back({code, time, time});
  }
}

// A knob passes through codes and leaves them behind. It takes two transponders for one code to
// come between two replies with another.
bool ModeAEmergencies::is_a_sum(Code emergency, const Sighting& sighting) const {
  if (emergency == sighting.squawk) {
    return false;
  }
  const std::optional<Code>& own = sighting.squawk;
  // `other` is the sum, or what `part` lacks of it. With a known squawk, one of the two that add
  // up is that.
  const auto explains = [&](Code part, Code other) {
    const bool with_own = !own || part == *own ||
                          ((part | *own) == emergency && (other == *own || other == emergency));
    return !is_emergency(part) && part != other && (part | other) == emergency && with_own;
  };
  const std::vector<Run>& parts = parts_.at(sighting.target);
  return std::ranges::any_of(parts, [&](const Run& part) {
    return std::ranges::any_of(parts, [&](const Run& other) {
      return explains(part.code, other.code) && other.first < part.last && part.first < other.last;
    });
  });
}

std::optional<ModeAEmergency> ModeAEmergencies::on_plot(const Plot& plot,
                                                        const Sighting& sighting) {
  const bool is_asked = sighting.squawk && plot.time - sighting.squawk_time < kModeAEmergencyLasts;
  if (!is_asked && (plot.code == 0 || is_own_level(plot.code, sighting))) {
    return std::nullopt;
  }
  const Code code = as_sent(plot.code, sighting);
  if (!is_asked && holds(kEveryEmergency, code)) {
    note_part(code, plot.time, sighting.target);
  }
  const std::optional<Code> news = is_asked ? std::nullopt : news_in(code, sighting);
  const auto found = runs_.find(sighting.target);
  const auto former = found != runs_.end() ? std::optional(found->second.code) : std::nullopt;
  const bool was_emergency = is_emergency(former.value_or(0));
  if (!news) {
    runs_.erase(sighting.target);
  } else if (Run& run = runs_[sighting.target]; former != news) {
    run = {*news, plot.time, plot.time};
  } else if (run.last = std::max(run.last, plot.time); run.last - run.first >= kAloneFor) {
    if (was_emergency && is_a_sum(*news, sighting)) {
      return ModeAEmergency{sighting.target, run.last, std::nullopt, sighting.squawk, news};
    }
    return ModeAEmergency{sighting.target, run.last, was_emergency ? news : std::nullopt,
                          sighting.squawk};
  }
  if (!former || former == news || (was_emergency && is_emergency(code))) {
    return std::nullopt;
  }
  // An emergency code among others puts the squawk from Mode S in doubt, unless it is that squawk.
  const Code emergency = was_emergency ? *former : code;
  const bool is_doubted = !is_asked && is_emergency(emergency) && emergency != sighting.squawk;
  return ModeAEmergency{sighting.target, plot.time, std::nullopt,
                        is_doubted ? sighting.squawk : std::nullopt};
}

void ModeAEmergencies::sweep(WallTime now) {
  for (auto& [target, parts] : parts_) {
    std::erase_if(parts, [now](const Run& part) {
      return std::chrono::abs(now - part.last) > kWingmanLasts;
    });
  }
  std::erase_if(parts_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(runs_, [now](const auto& entry) {
    return std::chrono::abs(now - entry.second.last) > kModeAEmergencyLasts;
  });
}

}  // namespace wam::engine
