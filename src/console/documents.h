// What the page asks for, as JSON. web/types.d.ts describes each document. They are private to the
// page and change with it; kDocumentsVersion lets a page tell when a node's are not its own.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "console/past_views.h"
#include "console/picture.h"
#include "console/reel.h"

namespace wam::console {

constexpr int kDocumentsVersion = 7;

// One short row for each aircraft that is tracked or lost.
[[nodiscard]] boost::json::array plots_document(const AircraftTable& table, WallTime now);
[[nodiscard]] std::optional<boost::json::object> aircraft_document(const AircraftTable& table,
                                                                   std::string_view name);
// Aircraft whose name, callsign or squawk starts with `query`, or with none those worth a look.
[[nodiscard]] boost::json::object search_document(const AircraftTable& table,
                                                  std::string_view query);

// Revisions repeat if a cluster is made anew, and this does not.
[[nodiscard]] std::string key_of(const Network& network);
[[nodiscard]] boost::json::object network_document(const Network& network);
[[nodiscard]] boost::json::object health_document(const Picture& picture);
[[nodiscard]] boost::json::array history_document(const std::deque<StationSample>& history);

[[nodiscard]] boost::json::object cluster_document(const cluster::NodeStatus& status);
[[nodiscard]] boost::json::array events_document(const EventLog& log);
[[nodiscard]] boost::json::object other_centre_document(const OtherCentre& other);
[[nodiscard]] boost::json::object figures_document(Figures figures);

// As much of an overview as the recording has, and the rest from the view of that time, if any.
[[nodiscard]] boost::json::object recorded_overview(const RecordedMoment& moment,
                                                    const std::optional<PastView>& view);

}  // namespace wam::console
