// Multilateration target reports: ASTERIX category 20, edition 1.11.
#pragma once

#include <cstdint>

#include "feed/asterix/site.h"

namespace wam::feed::asterix {

using TrackNumber = std::uint16_t;

[[nodiscard]] Record target_report(const Site& site, const engine::Report& report,
                                   TrackNumber track, bool is_last);

// What no standard item can say, here and in CAT021. docs/asterix.md gives the layout.
void put_special_purpose(Record& record, std::size_t item, const engine::Report& report);

// Ends a track that has no further position.
[[nodiscard]] Record end_of_track(SourceId source, const engine::Target& target, TrackNumber track,
                                  Step time);

}  // namespace wam::feed::asterix
