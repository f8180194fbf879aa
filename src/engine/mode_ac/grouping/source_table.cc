#include "engine/mode_ac/grouping/source_table.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "engine/prefetch.h"
#include "engine/search.h"
#include "engine/select.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Four times what the busiest lane holds for a continent with dense radio.
constexpr std::size_t kMostSources = 20'000;

SourceTable::Row* room_for(std::size_t rows) {
  thread_local std::vector<SourceTable::Row> room;
  room.resize(std::max(room.size(), rows + kWidestScan));
  return room.data();
}

Cell cell_at(const Source& source) { return cell_of(source.position_at(source.time())); }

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

void SourceTable::Shelf::resize(std::size_t count) {
  sources.resize(count);
  ears.resize((count + EarBlock::kRows - 1) / EarBlock::kRows);
  cells.resize(count + kWidestScan);
}

std::size_t SourceTable::shelf_for(Code code) const {
  return count_before(codes_, code, std::identity{});
}

void SourceTable::open(Code code) {
  open_code_ = code;
  const std::size_t shelf = shelf_for(code);
  open_ = shelf < codes_.size() && codes_[shelf] == code ? &shelves_[shelf] : nullptr;
}

SourceTable::Seed SourceTable::next_seed(const Burst& burst, std::uint32_t first) const {
  if (count() == 0) {
    return {burst.run().end};
  }
  Row* const rows = room_for(count());
  const Scanned scanned =
      next_at_an_ear(burst.columns(), {first, burst.run().end}, open_->ears, rows);
  for (const Row row : std::span(rows, scanned.found)) {
    prefetch_line(&open_->sources[row]);
  }
  return {scanned.end, {rows, scanned.found}};
}

std::size_t SourceTable::count_heard(const Burst& burst, Places group, int fewest) const {
  if (count() == 0) {
    return 0;
  }
  return count_with_ears(burst.columns(), group.first(std::min(group.size(), kMostHearings)),
                         open_->ears, fewest);
}

std::optional<SourceTable::Row> SourceTable::nearest(NetworkTime time,
                                                     const Eigen::Vector3f& position,
                                                     double height_sigma_m) const {
  if (count() == 0) {
    return std::nullopt;
  }
  Row* const room = room_for(count());
  const std::span rows(room, list_near({open_->cells.data(), count()}, cell_of(position), room));
  for (const Row row : rows) {
    prefetch_line(&open_->sources[row]);
  }
  std::optional<Row> best;
  double least = 1;
  for (const Row row : rows) {
    const Source& source = open_->sources[row];
    const double apart = (source.position_at(time) - position).squaredNorm() /
                         maths::square(source.tolerance_m(time) + height_sigma_m);
    if (apart < least) {
      least = apart;
      best = row;
    }
  }
  return best;
}

std::optional<SourceTable::Row> SourceTable::add() {
  if (source_count_ >= kMostSources) {
    return std::nullopt;
  }
  if (open_ == nullptr) {
    const auto place = static_cast<std::ptrdiff_t>(shelf_for(open_code_));
    codes_.insert(codes_.begin() + place, open_code_);
    open_ = &*shelves_.emplace(shelves_.begin() + place);
  }
  ++source_count_;
  open_->resize(count() + 1);
  return count() - 1;
}

Source& SourceTable::update(Row row, NetworkTime time, const Fix& fix, const Group& group,
                            Air air) {
  Source& source = open_->sources[row];
  source.update(time, fix, air);
  open_->cells[row] = cell_at(source);
  Ears ears;
  std::ranges::transform(std::span(group.data(), ears.size()), ears.begin(), &Leftover::station);
  set_ears(open_->ears, row, ears);
  return source;
}

void SourceTable::prefetch() const { engine::prefetch(std::span(codes_)); }

void SourceTable::prefetch_for(const Ripe& ripe, std::span<const Run> runs) const {
  constexpr std::size_t kMostBlocks = 16;  // The processor fetches the rest of a list by itself.

  boost::container::small_vector<std::pair<const Shelf*, std::size_t>, 64> wanted;
  for (auto run = runs.begin(); run != runs.end();) {
    const Code code = ripe.code(run->first);
    std::size_t receptions = 0;
    for (; run != runs.end() && ripe.code(run->first) == code; ++run) {
      receptions += run->free;
    }
    if (const auto shelf = place_in(codes_, code)) {
      prefetch_value(*wanted.emplace_back(&shelves_[*shelf], receptions).first);
    }
  }
  for (const auto& [shelf, receptions] : wanted) {
    engine::prefetch(std::span(shelf->ears).first(std::min(shelf->ears.size(), kMostBlocks)));
    if (shelf->sources.size() <= receptions) {
      engine::prefetch(std::span(shelf->sources));
    }
  }
}

// An empty shelf stays, since a lane has only some forty codes.
void SourceTable::expire(NetworkTime now) {
  source_count_ = 0;
  for (Shelf& shelf : shelves_) {
    std::size_t count = shelf.sources.size();
    for (std::size_t row = count; row-- > 0;) {
      if (std::chrono::abs(now - shelf.sources[row].time()) > Source::kLasts) {
        --count;
        set_ears(shelf.ears, row, ears_of(shelf.ears, count));
        set_ears(shelf.ears, count, kNoEars);
        shelf.cells[row] = shelf.cells[count];
        shelf.sources[row] = shelf.sources[count];
      }
    }
    if (count < shelf.sources.size()) {
      shelf.resize(count);
    }
    source_count_ += count;
  }
}

void SourceTable::write(serial::Writer& writer) const {
  writer.put(std::tie(revision_, station_count_, codes_));
  for (const Shelf& shelf : shelves_) {
    writer.put(shelf.sources);
    for (std::size_t row = 0; row < shelf.sources.size(); ++row) {
      writer.raw(ears_of(shelf.ears, row).data(), sizeof(Ears));
    }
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
    shelf.resize(shelf.sources.size());
    for (std::size_t row = 0; row < shelf.sources.size(); ++row) {
      Ears ears{};
      reader.raw(ears.data(), sizeof ears);
      set_ears(shelf.ears, row, ears);
    }
    std::ranges::transform(shelf.sources, shelf.cells.begin(), cell_at);
    source_count_ += shelf.sources.size();
  }
}

}  // namespace wam::engine
