#include "engine/mode_ac/tracking/corroboration.h"

#include <algorithm>

#include "engine/mode_ac/degarbling/search_gate.h"

namespace wam::engine {
namespace {

// Garbling only adds pulses. A part that may be the aircraft's altitude says nothing of its squawk.
bool may_be_garbled_from(Code whole, Code part) {
  return part != 0 && part != whole && holds(whole, part) && !gillham_altitude_ft(part);
}

}  // namespace

void Corroboration::note(const CodeReading& reading, WallTime time, bool stands_alone,
                         std::optional<Code> kept) {
  // Approach radars, the quickest, turn in 4 to 5 s. Two passes closer than this are of two radars.
  constexpr Duration kQuickestTurn = 3500ms;
  // Two aircraft whose replies merge answer alone only now and then.
  constexpr Duration kPartLasts = 15s;

  if (reading.intact == 0) {
    return;
  }
  auto* read = std::ranges::find(read_, reading.code, &Read::code);
  if (read == read_.end()) {
    read = std::ranges::min_element(
        read_, {}, [&](const Read& one) { return std::pair(one.code == kept, one.time); });
    *read = {reading.code, time};
  }
  const Duration gap = time - read->time;
  read->stood_alone = read->stood_alone || stands_alone;
  read->two_radars = read->two_radars || (gap > kBeamPass && gap < kQuickestTurn);
  read->time = time;
  for (Read& other : read_) {
    if (may_be_garbled_from(other.code, read->code)) {
      other.disputed = true;
      other.doubted_until = time + kPartLasts;
    }
    read->disputed = read->disputed || may_be_garbled_from(read->code, other.code);
  }
}

bool Corroboration::bears_out(Code code) const {
  const auto* const read = std::ranges::find(read_, code, &Read::code);
  return read != read_.end() && (read->time > read->doubted_until || is_emergency(code)) &&
         (read->stood_alone || (read->two_radars && !read->disputed));
}

}  // namespace wam::engine
