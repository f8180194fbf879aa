// ADS-B target reports: ASTERIX category 21, edition 2.6.
#pragma once

#include "engine/report.h"
#include "feed/asterix/record.h"

namespace wam::feed::asterix {

[[nodiscard]] Record adsb_report(SourceId source, const engine::AdsbReport& report, Step sent);

}  // namespace wam::feed::asterix
