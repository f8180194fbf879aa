#include "engine/mode_ac/grouping/source_table.h"

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "engine/mode_ac/grouping/quads.h"
#include "engine/prefetch.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Four times what the busiest lane holds for a continent with dense radio.
constexpr std::size_t kMostSources = 20'000;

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
  if (row == shelf.places.size() * Places::kCount) {
    shelf.places.emplace_back().x_m.fill(kOutInSpaceM);
  }
  auto& [x_m, y_m, z_m] = shelf.places[row / Places::kCount];
  x_m[row % Places::kCount] = source.last_position_m().x();
  y_m[row % Places::kCount] = source.last_position_m().y();
  z_m[row % Places::kCount] = source.last_position_m().z();
}

void SourceTable::index_all(Shelf& shelf) const {
  shelf.keys.clear();
  shelf.places.clear();
  for (std::size_t row = 0; row < shelf.sources.size(); ++row) {
    index(shelf, row);
  }
}

void SourceTable::open(Code code) {
  open_code_ = code;
  open_ = static_cast<std::size_t>(std::ranges::lower_bound(codes_, code) - codes_.begin());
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

  if (!has_open_shelf()) {
    return nullptr;
  }
  const Eigen::Vector3f rough = position.cast<float>();
  Source* best = nullptr;
  double least = 1;
  std::size_t first_row = 0;
  for (const Places& some : shelves_[open_].places) {
    const auto are_near = [&](std::size_t i) {
      return squares_from(rough, &some.x_m[i], &some.y_m[i], &some.z_m[i]) < kFarM * kFarM;
    };
    const WholeQuad low = are_near(0);
    const WholeQuad high = are_near(kQuadWidth);
    for (std::uint32_t left = any(low | high) ? bits_of(low) | bits_of(high) << kQuadWidth : 0;
         left != 0; left &= left - 1) {
      Source& source = shelves_[open_].sources[first_row + std::countr_zero(left)];
      const double apart = (source.position_at(time) - position).squaredNorm() /
                           maths::square(source.tolerance_m(time) + height_sigma_m);
      if (apart < least) {
        least = apart;
        best = &source;
      }
    }
    first_row += Places::kCount;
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

void SourceTable::prefetch(std::span<const Code> codes) const {
  constexpr std::size_t kMostKeys = 128;  // The processor fetches the rest of a list by itself.
  constexpr std::size_t kMostPlaces = kMostKeys / Places::kCount;
  constexpr std::size_t kMostSources = 3;

  boost::container::small_vector<const Shelf*, 64> wanted;
  auto known = codes_.begin();
  for (const Code code : codes) {
    known = std::find_if(known, codes_.end(), [code](Code one) { return one >= code; });
    if (known != codes_.end() && *known == code) {
      prefetch_value(*wanted.emplace_back(&shelves_[known - codes_.begin()]));
    }
  }
  for (const Shelf* shelf : wanted) {
    engine::prefetch(std::span(shelf->keys).first(std::min(shelf->keys.size(), kMostKeys)));
    engine::prefetch(std::span(shelf->places).first(std::min(shelf->places.size(), kMostPlaces)));
    if (shelf->sources.size() <= kMostSources) {
      engine::prefetch(std::span(shelf->sources));
    }
  }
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
