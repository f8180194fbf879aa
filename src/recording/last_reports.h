// What is known of the end of an engine's feed beyond the stored reports, so that another engine
// can go on from it after a stop. It is a file of the data folder.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/envelope.h"
#include "engine/report.h"
#include "recording/settings.h"

namespace wam::recording {

constexpr const char* kLastReportsFile = "last-reports";
constexpr Format kLastReportsFormat{{'W', 'D', 'L'}, 6, Versions::kEditions};

struct LastReports {
  std::uint32_t engine_version = 0;
  // From a clean stop: this node has sent no later tick to any consumer.
  std::optional<engine::TickNumber> sent_through;
  // From `wam prepare-upgrade`: the ticks from the last stored one to the head. They are kept apart
  // because the head may never have been settled.
  std::vector<engine::Publication> computed;
  serial::Edition<3> edition_3;
  // From a clean stop: it has given these nodes no digest of a tick after `sent_through`.
  std::vector<NodeId> not_ahead;
};

}  // namespace wam::recording
