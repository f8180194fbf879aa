#include "engine/lane_input.h"

namespace wam::engine {

void LaneInput::append(std::span<const Reception> receptions) {
  for (const Reception& each : receptions) {
    if (each.from_beacon) {
      continue;
    }
    if (each.frame.is_mode_ac()) {
      mode_ac.push_back({each.arrival, each.station, each.signal_centi_dbfs,
                         ModeAcReception::pulses_of(each.frame)});
    } else {
      mode_s.copies.push_back({each.arrival, each.station,
                               static_cast<std::uint32_t>(mode_s.frames.size()),
                               each.signal_centi_dbfs});
      mode_s.frames.push_back(each.frame);
    }
  }
}

void LaneInput::clear() {
  mode_s.frames.clear();
  mode_s.copies.clear();
  mode_ac.clear();
}

}  // namespace wam::engine
