// Rows found by their `target`, in an order that depends only on the calls made.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/prefetch.h"
#include "engine/report.h"

namespace wam::engine {

// Adding or erasing a row may move the others.
template <class Row>
class TargetTable {
 public:
  [[nodiscard]] std::span<Row> rows() { return rows_; }
  [[nodiscard]] std::span<const Row> rows() const { return rows_; }

  [[nodiscard]] Row* find(const Target& target) {
    const auto place = places_.find(key_of(target));
    return place == places_.end() ? nullptr : &rows_[place->second];
  }

  [[nodiscard]] const Row* find(const Target& target) const {
    const auto place = places_.find(key_of(target));
    return place == places_.end() ? nullptr : &rows_[place->second];
  }

  // Starts to fetch the target's row from memory.
  void prefetch(const Target& target) const {
    if (const Row* row = find(target)) {
      prefetch_value(*row);
    }
  }

  Row& find_or_add(const Target& target) {
    const auto [place, added] = places_.try_emplace(key_of(target), rows_.size());
    if (added) {
      rows_.emplace_back().target = target;
    }
    return rows_[place->second];
  }

  // No row may have the target `to`.
  void rename(Target from, const Target& to) {
    if (const auto found = places_.find(key_of(from)); found != places_.end()) {
      const std::uint32_t place = found->second;
      places_.erase(found);
      places_[key_of(to)] = place;
      rows_[place].target = to;
    }
  }

  template <class Predicate>
  void erase_if(Predicate unwanted) {
    for (std::size_t i = rows_.size(); i-- > 0;) {
      if (unwanted(rows_[i])) {
        places_[key_of(rows_.back().target)] = static_cast<std::uint32_t>(i);
        places_.erase(key_of(rows_[i].target));
        std::swap(rows_[i], rows_.back());
        rows_.pop_back();
      }
    }
  }

  void write(serial::Writer& writer) const { writer.put(rows_); }

  void read(serial::Reader& reader) {
    reader.get(rows_);
    places_.clear();
    for (const Row& row : rows_) {
      if (!places_.try_emplace(key_of(row.target), places_.size()).second) {
        reader.fail();
      }
    }
  }

 private:
  static std::uint64_t key_of(const Target& target) {
    return std::uint64_t{target.id} << 16 | std::uint64_t{target.twin} << 8 |
           static_cast<std::uint64_t>(target.kind);
  }

  std::vector<Row> rows_;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> places_;
};

}  // namespace wam::engine
