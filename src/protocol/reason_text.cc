#include "protocol/reason_text.h"

#include <fmt/format.h>
#include <algorithm>

namespace wam::cluster {
namespace {

using engine::Cause;
using Reason = engine::Verdict::Reason;

// `one` follows the name of one node, and `several` those of several.
std::string of_nodes(const Reason& reason, const recording::Settings& settings,
                     std::string_view one, std::string_view several) {
  std::vector<std::string> names;
  for (const std::uint32_t id : reason.ids) {
    const recording::Member* member = settings.member(static_cast<recording::NodeId>(id));
    names.push_back(member != nullptr ? member->name : fmt::format("node {}", id));
  }
  return fmt::format("{} {}", fmt::join(names, ", "), names.size() == 1 ? one : several);
}

std::string near_text(const engine::BlindArea& area, const Network& network) {
  const auto station = std::ranges::find(network.stations, area.near, &Station::id);
  return fmt::format("near station {} {}", area.near,
                     station != network.stations.end() ? station->name : "");
}

std::string area_text(const engine::BlindArea& area, const Network& network) {
  return fmt::format("within {} km of {:.2f}, {:.2f} ({})", area.radius_km, area.lat_e6 * 1e-6,
                     area.lon_e6 * 1e-6, near_text(area, network));
}

std::string areas_text(const Reason& reason, const Network& network) {
  constexpr std::size_t kNamed = 3;
  std::vector<std::string> texts;
  for (const engine::BlindArea& area : reason.areas) {
    if (texts.size() == kNamed) {
      texts.emplace_back("and in smaller areas");
      break;
    }
    texts.push_back(area_text(area, network));
  }
  return fmt::format("aircraft may go unseen {}", fmt::join(texts, "; "));
}

std::string doubt_text(const Reason& reason, const std::string& sites) {
  if (reason.count == 0) {
    return fmt::format(
        "the survey does not fit {}; with so many misplaced, the whole picture may be shifted",
        sites);
  }
  return fmt::format(
      "{} of {} Mode S aircraft in view are withheld for doubt of {}; traffic that six stations "
      "hear "
      "there would settle it, and so would a corrected survey or another beacon",
      reason.count, reason.of, sites);
}

}  // namespace

std::string reason_text(const Reason& reason, const recording::Settings& settings) {
  const std::string share = fmt::format("{} of {}", reason.count, reason.of);
  switch (reason.cause) {
    case Cause::kNoReports:
      return "no reports are being published on time";
    case Cause::kNotSaving:
      return "too few nodes can save receptions, and what is not saved is not reported";
    case Cause::kNoStationYet:
      return "no station has been heard yet";
    case Cause::kMostlyBlind:
      return fmt::format("too few stations are usable for a position around {} stations", share);
    case Cause::kBlindArea:
      return areas_text(reason, settings.network);
    case Cause::kStationsLost:
      return share + " stations cannot be used";
    case Cause::kBeaconsLost:
      return share + " beacons are silent";
    case Cause::kAdsbDisagrees:
      return fmt::format(
          "{} reports with ADS-B disagree with it, so the survey is wrong or GNSS is being spoofed",
          share);
    case Cause::kNotTiedToUtc:
      return "report times are not tied to UTC";
    case Cause::kTickTimeWrong:
      return "tick time is over 1 s from the agents' clocks or, without agents, from the nodes', "
             "or nearly all links are that late";
    case Cause::kOverloaded:
      return "the cluster is overloaded, and uses only part of the fresh receptions";
    case Cause::kNodeDown:
      return of_nodes(reason, settings, "is down", "are down");
    case Cause::kNodeOutOfService:
      return of_nodes(reason, settings, "is out of service", "are out of service");
    case Cause::kNodeNotStoring:
      return of_nodes(reason, settings, "cannot save receptions", "cannot save receptions");
    case Cause::kDiskNearlyFull:
      return of_nodes(reason, settings, "has under an hour of disk", "have under an hour of disk");
    case Cause::kCertificateExpiring:
      return reason.ids.empty()
                 ? "the certificate of a station or feed has under a week left"
                 : of_nodes(reason, settings, "has a certificate with under a week left",
                            "have certificates with under a week left");
    case Cause::kPublishersDisagree:
      return of_nodes(reason, settings, "published other reports than the other publishers",
                      "published different reports");
    case Cause::kAircraftUnreported:
      return share + " aircraft in view go without reports";
    case Cause::kStationMisstamps:
      if (reason.ids.empty()) {
        return "most Mode A/C replies fit no place, as when stations stamp them early or late";
      }
      return fmt::format("Mode A/C replies are stamped early or late by station {}",
                         fmt::join(reason.ids, ", "));
    case Cause::kStationInDoubt:
      return doubt_text(reason, fmt::format("station {}", fmt::join(reason.ids, ", ")));
    case Cause::kBeaconInDoubt:
      return doubt_text(reason, fmt::format("beacon {:06X}", fmt::join(reason.ids, ", ")));
  }
  return "a reason that this program does not know";
}

std::string interference_text(const engine::Interference& event,
                              const recording::Settings& settings) {
  using enum engine::InterferenceKind;
  if (event.kind == kFalseTransmitter) {
    return fmt::format("a transmitter at {:.5f}, {:.5f} ({}) makes up {} aircraft",
                       event.area.lat_e6 * 1e-6, event.area.lon_e6 * 1e-6,
                       near_text(event.area, settings.network), event.aircraft.size());
  }
  std::vector<std::string> struck;
  if (!event.aircraft.empty()) {
    struck.push_back(fmt::format("{} aircraft", event.aircraft.size()));
  }
  if (!event.stations.empty()) {
    struck.push_back(fmt::format("{} stations", event.stations.size()));
  }
  return fmt::format("GNSS is {} {}, for {}", event.kind == kJamming ? "jammed" : "spoofed",
                     area_text(event.area, settings.network), fmt::join(struck, " and "));
}

ServiceStatus in_words(const engine::Verdict& verdict, const recording::Settings& settings,
                       WallTime now) {
  constexpr Duration kEvidenceLasts = 3s;  // A verdict may be 2 s old.
  ServiceStatus status{verdict};
  for (const engine::Verdict::Reason& reason : verdict.reasons) {
    status.reasons.push_back(reason_text(reason, settings));
  }
  for (const engine::Interference& event : verdict.interference) {
    const bool has_ended = now - event.seen > kEvidenceLasts;
    status.interference.push_back(
        has_ended ? fmt::format("the {} {} has shown no sign for {} s",
                                event.kind == engine::InterferenceKind::kFalseTransmitter
                                    ? "false transmitter"
                                    : name(event.kind),
                                area_text(event.area, settings.network), (now - event.seen) / 1s)
                  : interference_text(event, settings));
  }
  return status;
}

}  // namespace wam::cluster
