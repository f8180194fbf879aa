#include "engine/mode_ac/grouping/source_table.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "engine/prefetch.h"
#include "engine/select.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Four times what the busiest lane holds for a continent with dense radio.
constexpr std::size_t kMostSources = 20'000;

// The processor fetches the rest of a list by itself.
template <class T>
void prefetch_start(const std::vector<T>& list, std::size_t count) {
  constexpr std::size_t kMostBytes = 1024;
  prefetch(std::span(list.data(), std::min(count, kMostBytes / sizeof(T))));
}

Cell cell_at(const Eigen::Vector3f& place_m) {
  return cell_of(place_m.x(), place_m.y(), place_m.z());
}

}  // namespace

bool SourceTable::follow(const Sites& sites) {
  if (revision_ == sites.network().revision && station_count_ == sites.size()) {
    return true;
  }
  *this = {};
  revision_ = sites.network().revision;
  station_count_ = sites.size();
  return false;
}

void SourceTable::index(Shelf& shelf, std::size_t row) const {
  const Source& source = shelf.sources[row];
  Key& key = row < shelf.keys.size() ? shelf.keys[row] : shelf.keys.emplace_back();
  key.fill(static_cast<std::uint16_t>(station_count_));
  std::ranges::copy(source.ears(), key.begin());
  shelf.cells.resize(shelf.keys.size() + kScanOverrun);
  shelf.cells[row] = cell_at(source.last_position_m());
}

void SourceTable::index_all(Shelf& shelf) const {
  shelf.keys.clear();
  for (std::size_t row = 0; row < shelf.sources.size(); ++row) {
    index(shelf, row);
  }
}

void SourceTable::open(Code code) {
  open_code_ = code;
  open_ = count_before(codes_, code, std::identity{});
}

std::size_t SourceTable::count() const {
  return has_open_shelf() ? shelves_[open_].sources.size() : 0;
}

std::span<Source* const> SourceTable::heard_by(const Burst& burst) {
  if (!has_open_shelf()) {
    return {};
  }
  std::vector<Source>& sources = shelves_[open_].sources;
  thread_local std::vector<Source*> room;
  room.resize(std::max(room.size(), sources.size()));
  Source** const chosen = room.data();
  std::size_t count = 0;
  const Key* key = shelves_[open_].keys.data();
  for (Source& source : sources) {
    std::size_t present = 0;
#pragma GCC unroll 8
    for (const StationIndex ear : *key++) {
      present += static_cast<std::size_t>(burst.last_at(ear) != Burst::kNowhere);
    }
    chosen[count] = &source;
    count += static_cast<std::size_t>(present >= Source::kFewestAgreeing);
  }
  for (const Source* source : std::span(chosen, count)) {
    prefetch_value(*source);
  }
  return {chosen, count};
}

Source* SourceTable::nearest(NetworkTime time, const Ecef& position, double height_sigma_m) {
  // No source flies further, or is further misplaced, while it lasts.
  constexpr float kFarM = 10'000;
  static_assert(kFarM < kNearCellM);

  if (!has_open_shelf()) {
    return nullptr;
  }
  Shelf& shelf = shelves_[open_];
  const Eigen::Vector3f rough = position.cast<float>();
  thread_local std::vector<std::uint32_t> room;
  room.resize(std::max(room.size(), shelf.cells.size()));
  const std::span rows(
      room.data(), list_near({shelf.cells.data(), shelf.keys.size()}, cell_at(rough), room.data()));
  for (const std::uint32_t row : rows) {
    prefetch_value(shelf.sources[row]);
  }
  Source* best = nullptr;
  double least = 1;
  for (const std::uint32_t row : rows) {
    Source& source = shelf.sources[row];
    const double apart = (source.position_at(time) - position).squaredNorm() /
                         maths::square(source.tolerance_m(time) + height_sigma_m);
    if (apart < least && (source.last_position_m() - rough).squaredNorm() < kFarM * kFarM) {
      least = apart;
      best = &source;
    }
  }
  return best;
}

void SourceTable::refresh(const Source& source) {
  index(shelves_[open_], static_cast<std::size_t>(&source - shelves_[open_].sources.data()));
}

Source* SourceTable::add() {
  if (source_count_ >= kMostSources) {
    return nullptr;
  }
  if (!has_open_shelf()) {
    const auto place = static_cast<std::ptrdiff_t>(open_);
    codes_.insert(codes_.begin() + place, open_code_);
    shelves_.emplace(shelves_.begin() + place);
  }
  ++source_count_;
  Source& source = shelves_[open_].sources.emplace_back();
  refresh(source);
  return &source;
}

void SourceTable::prefetch() const { engine::prefetch(std::span(codes_)); }

void SourceTable::prefetch_shelves(std::span<const Code> codes, const auto& each) const {
  constexpr std::size_t kFewSources = 3;

  boost::container::small_vector<const Shelf*, 64> wanted;
  for (const Code code : codes) {
    if (const std::size_t row = count_before(codes_, code, std::identity{});
        row < codes_.size() && codes_[row] == code) {
      prefetch_value(*wanted.emplace_back(&shelves_[row]));
    }
  }
  for (const Shelf* shelf : wanted) {
    each(*shelf);
    if (shelf->sources.size() <= kFewSources) {
      engine::prefetch(std::span(shelf->sources));
    }
  }
}

void SourceTable::prefetch_for_nearest(std::span<const Code> codes) const {
  prefetch_shelves(codes,
                   [](const Shelf& shelf) { prefetch_start(shelf.cells, shelf.keys.size()); });
}

void SourceTable::prefetch_for_bursts(std::span<const Code> codes) const {
  prefetch_shelves(codes,
                   [](const Shelf& shelf) { prefetch_start(shelf.keys, shelf.keys.size()); });
}

// An empty shelf stays, since a lane has only some forty codes.
void SourceTable::expire(NetworkTime now) {
  source_count_ = 0;
  for (Shelf& shelf : shelves_) {
    const auto is_old = [now](const Source& source) {
      return std::chrono::abs(now - source.time()) > Source::kLasts;
    };
    if (std::erase_if(shelf.sources, is_old) > 0) {
      index_all(shelf);
    }
    source_count_ += shelf.sources.size();
  }
}

void SourceTable::write(serial::Writer& writer) const {
  writer.put(std::tie(revision_, station_count_, codes_));
  for (const Shelf& shelf : shelves_) {
    writer.put(shelf.sources);
  }
}

void SourceTable::read(serial::Reader& reader) {
  *this = {};
  auto saved = std::tie(revision_, station_count_, codes_);
  reader.get(saved);
  if (std::ranges::adjacent_find(codes_, std::greater_equal{}) != codes_.end()) {
    reader.fail();
    return;
  }
  shelves_.resize(codes_.size());
  for (Shelf& shelf : shelves_) {
    reader.get(shelf.sources);
    index_all(shelf);
    source_count_ += shelf.sources.size();
    for (const Source& source : shelf.sources) {
      if (std::ranges::any_of(source.ears(),
                              [this](StationIndex ear) { return ear >= station_count_; })) {
        reader.fail();
      }
    }
  }
}

}  // namespace wam::engine
