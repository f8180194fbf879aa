// A unit's output of one tick is a row of sections, each encoded for one reader. So a node's share
// is cut out without decoding. A reader that has no section gets nothing from that unit.
#pragma once

#include "base/serial.h"
#include "cluster/compute/units.h"

namespace wam::cluster {

inline void put_section(serial::Writer& output, std::uint8_t reader, ByteView section) {
  output.put(reader);
  output.varint(section.size());
  output.raw(section);
}

// Calls `visit(reader, section)`.
template <class Visit>
void each_section(ByteView output, Visit visit) {
  for (serial::Reader rest(output); rest.left() > 0;) {
    const auto reader = rest.next<std::uint8_t>();
    const ByteView section = rest.view(rest.varint());
    if (rest.ok() && reader <= kPublisherReader) {
      visit(reader, section);
    }
  }
}

[[nodiscard]] inline Bytes sections_for(const Readers& readers, ByteView output) {
  serial::Writer kept;
  each_section(output, [&](std::uint8_t reader, ByteView section) {
    if (readers[reader]) {
      put_section(kept, reader, section);
    }
  });
  return kept.take();
}

}  // namespace wam::cluster
