// The sources of all of a lane's codes.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/mode_ac/grouping/source.h"
#include "radio/mode_ac.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class SourceTable {
 public:
  // Call in each tick before any use. Forgets all if the network description has been edited.
  void follow(const Sites& sites);

  // Valid until a source is added or dropped.
  [[nodiscard]] std::span<Source> of(Code code);

  // Those of `sources`, which of() gave, that may have three ears among `station_bits`. The rest
  // are not even fetched from memory. Valid until the next call on this thread.
  [[nodiscard]] std::span<Source* const> heard_by(std::span<Source> sources,
                                                  std::uint64_t station_bits) const;

  // Starts to fetch from memory what of() will need.
  void prefetch() const;

  // Call after changing the ears of one of the table's sources.
  void refresh(const Source& source) { ear_bits_[&source - sources_.data()] = source.ear_bits(); }

  // Null if the table is full.
  Source* add(Code code);

  void expire(NetworkTime now);

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  std::uint32_t revision_ = 0;
  std::uint64_t station_count_ = 0;
  // Side by side, by rising code.
  std::vector<Code> codes_;
  std::vector<std::uint64_t> ear_bits_;
  std::vector<Source> sources_;
};

}  // namespace wam::engine
