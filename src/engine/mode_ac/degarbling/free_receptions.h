// The pool's unclaimed receptions over one span of time, packed for searching. A station's are
// copied when it is first asked for, and then serve every aircraft that is sought in that span.
#pragma once

#include <boost/container/vector.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/mode_ac/degarbling/cell_index.h"
#include "engine/mode_ac/degarbling/pool.h"

namespace wam::engine {

static_assert(Pool::kMostKept <= UINT16_MAX);

class FreeReceptions {
 public:
  // So many codes may be read past a station's last.
  static constexpr std::uint32_t kPadding = 8;

  // One station's part of the lists, by rising time. The latest possible time follows it.
  struct Ear {
    bool usable = false;
    StationIndex station = 0;
    IslandId island = 0;
    CellIndex::List list;

    [[nodiscard]] bool has_heard() const { return list.first < list.end; }
  };

  // Nothing may be added to `pool` or claimed while it lives.
  FreeReceptions(const Pool& pool, const Context& context)
      : pool_(pool), context_(context), slots_(context.sites().size()) {}

  // Begins anew unless the present span serves. Receptions within kBurstReach of the times in
  // `skipped`, which rise, are left out.
  void cover(NetworkTime from, NetworkTime to, std::span<const NetworkTime> skipped);

  [[nodiscard]] bool is_empty() const { return ears_.empty(); }
  [[nodiscard]] const Ear& ear(StationIndex station) {
    return slots_[station] != 0 ? ears_[slots_[station] - 1] : add(station);
  }

  [[nodiscard]] NetworkTime epoch() const { return from_; }
  // These last until the next call of cover() or ear().
  [[nodiscard]] const std::int32_t* times_ns() const { return times_ns_.data(); }  // From epoch().
  [[nodiscard]] const Code* codes() const { return codes_.data(); }
  [[nodiscard]] const std::uint16_t* rows() const { return rows_.data(); }  // In the pool.
  // The place of the first of a list that came at that time or later.
  [[nodiscard]] std::uint32_t first_from(const CellIndex::List& list, std::int32_t time_ns) const {
    return index_.first_from(times_ns(), list, time_ns);
  }

 private:
  const Ear& add(StationIndex station);

  const Pool& pool_;
  const Context& context_;
  NetworkTime from_;
  NetworkTime to_;
  std::span<const NetworkTime> skipped_;
  std::vector<std::uint16_t> slots_;  // By StationIndex: its place in `ears_`, counted from 1.
  std::vector<Ear> ears_;
  CellIndex index_;
  std::uint32_t used_ = 0;  // Of each of these.
  boost::container::vector<std::int32_t> times_ns_;
  boost::container::vector<Code> codes_;
  boost::container::vector<std::uint16_t> rows_;
};

}  // namespace wam::engine
