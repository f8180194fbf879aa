#include "feed/centre_sample.h"

#include <fmt/format.h>
#include <algorithm>
#include <map>

#include "feed/merger.h"
#include "geo/geodesy.h"
#include "geo/network_review.h"
#include "net/tls_switchboard.h"

namespace wam::feed {
namespace {

using Picture = std::vector<engine::Publication>;

constexpr Duration kStep = 50ms;
// For a far centre, and one whose first nodes do not answer.
constexpr Duration kTimeToConnect = 3s;
constexpr std::size_t kMostChangesNamed = 5;
// The centres cut their ticks apart, so a few reports fall either side of the span's ends.
constexpr double kUsualShareApart = 0.1;
constexpr double kUsualCountApart = 8;
// Two reports that are each within 150 m cannot be further apart, but for the flight between them.
constexpr double kMostApartM = 300;
constexpr double kFastestMPerS = 350;
// The promise is for 95% of reports.
constexpr std::size_t kLeastAircraftApart = 3;

struct Recorder final : Consumer {
  void on_publication(const engine::Publication& publication) override {
    sample.ticks.push_back(publication);
  }
  void on_welcome(const cluster::Welcome& welcome) override { sample.welcome = welcome; }
  CentreSample sample;
};

std::vector<const engine::Report*> reports_within(const Picture& picture, WallTime from,
                                                  WallTime to) {
  std::vector<const engine::Report*> reports;
  for (const engine::Publication& publication : picture) {
    if (publication.tick.time >= from && publication.tick.time < to) {
      for (const engine::Report& report : publication.reports) {
        reports.push_back(&report);
      }
    }
  }
  return reports;
}

bool are_apart(const engine::Report& one, const engine::Report& other) {
  const auto place = [](const engine::Report& report) {
    return to_ecef({report.lat_e6 / 1e6, report.lon_e6 / 1e6, 0});
  };
  return (place(one) - place(other)).norm() >
         kMostApartM + kFastestMPerS * std::abs(to_seconds(one.time - other.time));
}

std::vector<std::string> compare_pictures(const Picture& first, const Picture& second,
                                          CentreNames names) {
  if (first.empty() || second.empty()) {
    return {};
  }
  const WallTime from = std::max(first.front().tick.time, second.front().tick.time);
  const WallTime to = std::min(first.back().tick.time, second.back().tick.time);
  if (to - from < 1s) {
    return {};
  }
  const auto ones = reports_within(first, from, to);
  const auto twos = reports_within(second, from, to);
  std::vector<std::string> found;
  const auto fewer = static_cast<double>(std::min(ones.size(), twos.size()));
  const auto more = static_cast<double>(std::max(ones.size(), twos.size()));
  if (more - fewer > kUsualShareApart * more + kUsualCountApart) {
    found.push_back(fmt::format("in {:.1f} s {} gave {} reports, and {} gave {}",
                                to_seconds(to - from), names[0], ones.size(), names[1],
                                twos.size()));
  }

  // Only an address that one aircraft sends names the same target at both.
  std::map<engine::Target, const engine::Report*> unmatched;
  for (const engine::Report* report : ones) {
    if (report->target.kind == engine::TargetKind::kModeS && !report->shared_address) {
      unmatched.emplace(report->target, report);
    }
  }
  std::size_t compared = 0;
  std::vector<std::uint32_t> apart;
  for (const engine::Report* report : twos) {
    if (const auto match = unmatched.extract(report->target); match && !report->shared_address) {
      ++compared;
      if (are_apart(*match.mapped(), *report)) {
        apart.push_back(report->target.id);
      }
    }
  }
  if (apart.size() >= kLeastAircraftApart) {
    found.push_back(fmt::format("{} of {} aircraft are over {} m apart, such as {:06X}",
                                apart.size(), compared, kMostApartM, apart.front()));
  }
  return found;
}

std::string release_of(const cluster::Welcome& welcome) {
  return welcome.release.empty() ? "0.4.0" : welcome.release;  // No earlier one would answer.
}

}  // namespace

std::optional<engine::Verdict> CentreSample::verdict() const {
  std::optional<engine::Verdict> latest;
  for (const engine::Publication& tick : ticks) {
    latest = tick.verdict ? tick.verdict : latest;
  }
  return latest;
}

CentreSample sample_centre(const net::ClusterFile& file, net::Role role, bool wants_ticks,
                           const std::stop_token& stop) {
  net::Loop loop;
  Recorder recorder;
  CentreSample& sample = recorder.sample;
  net::TlsSwitchboard switchboard(loop, file.credentials(role), {.revoked = file.settings.revoked});
  Merger merger(switchboard, {.members = file.settings.members, .waits = false}, recorder);
  switchboard.serve(merger);
  try {
    SteadyTime began = net::steady_now();
    const SteadyTime gives_up = began + kTimeToConnect;
    while (!stop.stop_requested() && (wants_ticks || !sample.welcome) && began < gives_up &&
           net::steady_now() - began < CentreSample::kLength) {
      loop.run_for(kStep);
      began = sample.ticks.empty() ? net::steady_now() : began;
    }
    sample.why_silent = sample.ticks.empty() ? merger.why_silent() : "";
  } catch (const BrokenFeed& broken) {
    return {.why_silent = broken.what()};
  }
  return std::move(sample);
}

std::vector<Difference> compare_centres(const CentreSample& first, const CentreSample& second,
                                        CentreNames names) {
  const auto [description, release, picture] = Difference::kKinds;
  std::vector<Difference> found;
  if (first.welcome && second.welcome) {
    auto changes = network_changes(second.welcome->network, first.welcome->network);
    if (const std::size_t count = changes.size(); count > kMostChangesNamed) {
      changes.resize(kMostChangesNamed);
      changes.push_back(fmt::format("and {} more", count - kMostChangesNamed));
    }
    if (!changes.empty()) {
      found.push_back({description, fmt::format("to match {}, {} would have to {}", names[0],
                                                names[1], fmt::join(changes, "; "))});
    }
    if (const auto &one = first.welcome->reference_point, &other = second.welcome->reference_point;
        one && other && one != other) {
      found.push_back(
          {description, fmt::format("ASTERIX's reference point is {},{} at {}, and {},{} at {}; "
                                    "rebuild one from the other's `wam network save`",
                                    one->lat_deg, one->lon_deg, names[0], other->lat_deg,
                                    other->lon_deg, names[1])});
    }
    if (first.welcome->release != second.welcome->release) {
      found.push_back(
          {release, fmt::format("{} runs {}, and {} runs {}", names[0], release_of(*first.welcome),
                                names[1], release_of(*second.welcome))});
    }
  }
  for (std::string& text : compare_pictures(first.ticks, second.ticks, names)) {
    found.push_back({picture, std::move(text)});
  }
  return found;
}

}  // namespace wam::feed
