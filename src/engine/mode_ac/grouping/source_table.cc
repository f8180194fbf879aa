#include "engine/mode_ac/grouping/source_table.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "engine/prefetch.h"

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

SourceTable::Key SourceTable::key_of(const Source& source) const {
  Key key{};
  key.fill(static_cast<std::uint16_t>(station_count_));
  std::ranges::copy(source.ears(), key.begin());
  return key;
}

void SourceTable::open(Code code) {
  open_code_ = code;
  open_ = static_cast<std::size_t>(std::ranges::lower_bound(codes_, code) - codes_.begin());
}

std::size_t SourceTable::count() const {
  return has_open_shelf() ? shelves_[open_].sources.size() : 0;
}

template <class Value, class Test>
std::span<Source* const> SourceTable::choose(std::vector<Value> Shelf::*list, const Test& test) {
  if (!has_open_shelf()) {
    return {};
  }
  std::vector<Source>& sources = shelves_[open_].sources;
  thread_local std::vector<Source*> room;
  room.resize(std::max(room.size(), sources.size()));
  Source** const chosen = room.data();
  std::size_t count = 0;
  const Value* value = (shelves_[open_].*list).data();
  for (Source& source : sources) {
    chosen[count] = &source;
    count += static_cast<std::size_t>(test(*value++));
  }
  for (const Source* source : std::span(chosen, count)) {
    prefetch_value(*source);
  }
  return {chosen, count};
}

std::span<Source* const> SourceTable::heard_by(const Burst& burst) {
  return choose(&Shelf::keys, [&](const Key& key) {
    std::size_t present = 0;
#pragma GCC unroll 8
    for (const StationIndex ear : key) {
      present += static_cast<std::size_t>(burst.last_at(ear) != Burst::kNowhere);
    }
    return present >= Source::kFewestAgreeing;
  });
}

std::span<Source* const> SourceTable::near(const Ecef& position) {
  // No source flies further, or is further misplaced, while it lasts.
  constexpr float kFarM = 10'000;
  return choose(&Shelf::positions_m,
                [rough = position.cast<float>().eval()](const Eigen::Vector3f& last_m) {
                  return (last_m - rough).squaredNorm() < kFarM * kFarM;
                });
}

void SourceTable::refresh(const Source& source) {
  auto& [keys, positions_m, sources] = shelves_[open_];
  keys[&source - sources.data()] = key_of(source);
  positions_m[&source - sources.data()] = source.last_position_m();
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
  shelves_[open_].keys.push_back(key_of({}));
  shelves_[open_].positions_m.emplace_back(Eigen::Vector3f::Zero());
  return &shelves_[open_].sources.emplace_back();
}

void SourceTable::prefetch() const { engine::prefetch(std::span(codes_)); }

void SourceTable::prefetch(std::span<const Code> codes) const {
  constexpr std::size_t kMostKeys = 128;  // The processor fetches the rest of a list by itself.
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
    if (shelf->sources.size() <= kMostSources) {
      engine::prefetch(std::span(shelf->sources));
    }
  }
}

// An empty shelf stays, since a lane has only some forty codes.
void SourceTable::expire(NetworkTime now) {
  source_count_ = 0;
  for (auto& [keys, positions_m, sources] : shelves_) {
    std::size_t count = 0;
    for (std::size_t i = 0; i < sources.size(); ++i) {
      if (std::chrono::abs(now - sources[i].time()) <= Source::kLasts) {
        keys[count] = keys[i];
        positions_m[count] = positions_m[i];
        sources[count++] = sources[i];
      }
    }
    keys.resize(count);
    positions_m.resize(count);
    sources.resize(count);
    source_count_ += count;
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
  for (auto& [keys, positions_m, sources] : shelves_) {
    reader.get(sources);
    source_count_ += sources.size();
    for (const Source& source : sources) {
      keys.push_back(key_of(source));
      positions_m.push_back(source.last_position_m());
      if (std::ranges::any_of(source.ears(),
                              [this](StationIndex ear) { return ear >= station_count_; })) {
        reader.fail();
      }
    }
  }
}

}  // namespace wam::engine
