#include "recording/block_sorter.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <optional>
#include <utility>

#include "base/error.h"
#include "engine/routing.h"
#include "recording/block.h"
#include "recording/wrapping.h"

namespace wam::recording {

using namespace sorted;
using engine::Batch;

namespace {

constexpr std::size_t kMostRecordBytes = 15;
constexpr std::size_t kMostHeadBytes = 11;
// Of where a section is being filled. The processor does not follow so many streams by itself.
constexpr std::size_t kEntriesAhead = 8;

template <class T>
void make_room(std::vector<T>& all, std::size_t size) {
  all.resize(std::max(all.size(), size));
}

// A time in the routing period with these low bits.
constexpr WallTime time_in(std::uint32_t period) {
  return {static_cast<std::int64_t>(std::uint64_t{period} << 32)};
}
static_assert(engine::routing_period({.delivered = time_in(1)}) == 1 &&
              engine::routing_period({.delivered = time_in(1) - 1ns}) == 0);

// It writes up to a word past its end.
class BitWriter {
 public:
  explicit BitWriter(std::uint8_t* to) : to_(to) {}

  void put(std::uint64_t value, int bits) {  // At most 56.
    pending_ |= value << used_;
    used_ += bits;
    std::memcpy(to_, &pending_, sizeof pending_);
    to_ += used_ / 8;
    pending_ >>= used_ & ~7U;
    used_ %= 8;
  }

  [[nodiscard]] std::uint8_t* end() const { return to_ + (used_ != 0 ? 1 : 0); }

 private:
  std::uint8_t* to_;
  std::uint64_t pending_ = 0;
  unsigned used_ = 0;
};

}  // namespace

void BlockSorter::expect(std::size_t receptions, std::size_t deliveries, std::size_t pieces) {
  // A run takes about twice the bytes of an offset.
  header_.has_delivery_offsets = deliveries > pieces + receptions / 2;
}

void BlockSorter::begin(std::size_t least_frames) {
  receptions_ = 0;
  survey_ = {};
  pieces_.clear();
  runs_.clear();
  frames_.clear(least_frames);
}

void BlockSorter::make_room_for(std::size_t more) {
  if (receptions_ + more > entries_.size()) {
    ensure(receptions_ + more <= low_bits(kMostIndexBits), "a block's receptions can be numbered");
    entries_.resize(receptions_ + more);
  }
}

void BlockSorter::number_frames(std::span<Entry> piece) {
  for (const Entry& entry : piece) {
    frames_.expect_at(entry.frame);
  }
  for (const Unnumbered* one = unnumbered_.data(); Entry & entry : piece) {
    entry.frame = frames_.number_at(entry.frame, one->frame, one->kind);
    ++frames_.met()[entry.frame].tally;
    ++one;
  }
}

[[gnu::flatten]] void BlockSorter::put_batches(std::span<const Batch> batches,
                                               std::span<const PieceId> pieces,
                                               const engine::BeaconSieve* beacons) {
  links_.clear();
  times_.clear();
  Batch before;
  Run last;
  for (const Batch& batch : batches) {
    std::size_t own = 0;
    std::size_t count = 0;
    std::size_t runs = 0;
    for (; count < batch.count && own < pieces.size(); ++own) {
      count += pieces_[pieces[own]].count;
      runs += pieces_[pieces[own]].runs;
    }
    ensure(count == batch.count, "a batch counts its receptions");
    links_.put(LinkStep{static_cast<std::int32_t>(batch.station - before.station),
                        batch.stream ^ before.stream, batch.first_number,
                        2 * count + (batch.backlog ? 1 : 0)});
    before = batch;
    times_.varint(runs);
    const auto sample =
        beacons != nullptr ? beacons->sample(batch.station, count) : engine::Sample{};
    for (const PieceId id : pieces.first(own)) {
      if (beacons != nullptr && sample != beacons->sample() && !batch.backlog) {
        pieces_[id].quiet_bits = static_cast<std::uint8_t>(sample.bits);
        pieces_[id].has_all_mode_ac = sample.has_all_mode_ac;
      }
      for (const Run run : std::span(runs_).subspan(pieces_[id].first_run, pieces_[id].runs)) {
        times_.put(minus(run.arrival_ns, last.arrival_ns) >> kGrainBits);
        times_.put(minus(run.delivered_ns, last.delivered_ns) >> header_.delivery_grain_bits());
        last = run;
      }
    }
    times_.put(minus(batch.last_arrival.ns, last.arrival_ns));
    times_.put(minus(batch.last_delivered.ns, last.delivered_ns));
    pieces = pieces.subspan(own);
  }
  ensure(pieces.empty(), "every piece is in a batch");
}

void BlockSorter::place_frames(const engine::BeaconSieve* beacons) {
  section_entries_ = section_frames_ = {};
  Reception model;
  places_.clear();
  for (const FrameMemory::Met& met : frames_.met()) {
    Place& place = places_.emplace_back();
    met.frame.copy_to(model);
    model.delivered = time_in(static_cast<std::uint32_t>(met.kind >> 1));
    const engine::Route route = engine::route_of(model, beacons);
    place.from_beacon = !route.lane;
    if (const bool backlog = met.kind % 2 != 0; !backlog) {
      place.section = route.lane ? kFirstLane + *route.lane : kCommon;
      place.also_common = route.lane && route.common;
    }
    place.frame = section_frames_[place.section].count++;
    section_entries_[place.section].count += met.tally;
    if (place.also_common) {
      place.common_frame = section_frames_[kCommon].count++;
      section_entries_[kCommon].count += met.tally;
    }
  }
}

void BlockSorter::sample_quiet_pieces(const engine::BeaconSieve& beacons) {
  Reception model;
  for (const Piece& piece : pieces_) {
    const bool is_quiet = piece.quiet_bits <= beacons.sample().bits;
    for (const Entry& entry :
         std::span(entries_).subspan(piece.first, is_quiet ? piece.count : 0)) {
      Place& place = places_[entry.frame];
      const FrameMemory::Met& met = frames_.met()[entry.frame];
      met.frame.copy_to(model);
      model.delivered = time_in(static_cast<std::uint32_t>(met.kind >> 1));
      if (place.also_common || place.from_beacon ||
          !engine::route_of(model, beacons, {piece.quiet_bits, piece.has_all_mode_ac}).common) {
        continue;
      }
      if (!place.is_ever_quiet()) {
        place.common_frame = section_frames_[kCommon].count++;
      }
      if (piece.has_all_mode_ac && model.frame.is_mode_ac()) {
        place.is_quiet_mode_ac = true;
      } else {
        place.quiet_bits = std::max(place.quiet_bits, piece.quiet_bits);
      }
      ++section_entries_[kCommon].count;
    }
  }
}

void BlockSorter::sort_into_sections(std::span<const PieceId> pieces) {
  const auto lay_out = [](Extents& extents) {
    std::uint32_t end = 0;
    for (Extent& extent : extents) {
      extent.first = std::exchange(end, end + extent.count);
    }
    return end;
  };
  const std::size_t frames = lay_out(section_frames_);
  const std::size_t entries = lay_out(section_entries_);
  make_room(sorted_frames_, frames);
  make_room(sorted_entries_, entries + kEntriesAhead);
  make_room(sections_, kSectionCount * kMostHeadBytes + (frames + 1) * sizeof(Spelling) +
                           entries * kMostRecordBytes);

  for (auto met = frames_.met().begin(); const Place& place : places_) {
    Spelling frame = met++->frame;
    frame.head |= place.from_beacon ? Spelling::kFromBeacon : 0;
    sorted_frames_[section_frames_[place.section].first + place.frame] = frame;
    if (place.also_common || place.is_ever_quiet()) {
      sorted_frames_[section_frames_[kCommon].first + place.common_frame] = frame;
    }
  }
  std::array<Entry*, kSectionCount> next{};
  std::ranges::transform(section_entries_, next.begin(),
                         [this](Extent extent) { return sorted_entries_.data() + extent.first; });
  std::uint32_t runs_before = 0;
  for (const PieceId id : pieces) {
    const Piece piece = pieces_[id];
    for (const Entry entry : std::span(entries_).subspan(piece.first, piece.count)) {
      const Place& place = places_[entry.frame];
      engine::prefetch_line(next[place.section] + kEntriesAhead);
      *next[place.section]++ = {runs_before + entry.run, place.frame, entry.measured};
      if (place.is_also_common_in(piece)) {
        *next[kCommon]++ = {runs_before + entry.run, place.common_frame, entry.measured};
      }
    }
    runs_before += piece.runs;
  }
}

std::uint8_t* BlockSorter::write_section(std::size_t section, std::uint8_t* to) {
  const auto within = [section](const auto& all, const Extents& extents) {
    return std::span(all).subspan(extents[section].first, extents[section].count);
  };
  const auto entries = within(sorted_entries_, section_entries_);
  const auto frames = within(sorted_frames_, section_frames_);
  if (entries.empty()) {
    return to;
  }
  std::uint32_t run_steps = 0;
  std::uint32_t run = 0;
  for (const Entry& entry : entries) {
    run_steps |= entry.run - std::exchange(run, entry.run);
  }
  const SectionHead head{static_cast<std::uint32_t>(entries.size()),
                         static_cast<std::uint32_t>(frames.size()),
                         static_cast<std::uint8_t>(std::bit_width(run_steps))};
  head_.clear();
  head_.put(head);
  to = std::ranges::copy(head_.view(), to).out;
  for (const Spelling frame : frames) {
    to = frame.write(to);
  }

  const Header header = header_;
  const int index_bits = head.run_bits + head.frame_bits();
  BitWriter records(to);
  run = 0;
  for (const Entry entry : entries) {
    const auto fine =
        static_cast<std::uint16_t>((entry.measured >> kSignalAt) - header.least_signal);
    const std::uint64_t signal = header.signal_step == 1 ? fine : fine / kCoarseSignalStep;
    records.put((entry.measured & low_bits(kOffsetBits)) | signal << kOffsetBits,
                kOffsetBits + header.signal_bits);
    records.put(
        (entry.run - std::exchange(run, entry.run)) | std::uint64_t{entry.frame} << head.run_bits,
        index_bits);
    if (header.has_delivery_offsets) {
      records.put(entry.measured >> kOffsetBits & low_bits(kOffsetBits), kOffsetBits);
    }
  }
  return records.end();
}

Bytes BlockSorter::finish(std::span<const Batch> batches, std::span<const PieceId> pieces,
                          const Network* network) {
  ensure(pieces.size() == pieces_.size(), "every piece is named");
  const int step = survey_.has_fine_signal ? 1 : kCoarseSignalStep;
  const int signals = std::max(0, survey_.most_signal - survey_.least_signal) / step + 1;
  header_.least_signal = static_cast<std::int16_t>(survey_.least_signal);
  header_.signal_step = static_cast<std::uint8_t>(step);
  header_.signal_bits = static_cast<std::uint8_t>(bits_to_number(signals));
  const auto beacons =
      network != nullptr ? std::optional<engine::BeaconSieve>(*network) : std::nullopt;
  put_batches(batches, pieces, beacons ? &*beacons : nullptr);
  place_frames(beacons ? &*beacons : nullptr);
  if (beacons) {
    sample_quiet_pieces(*beacons);
  }
  sort_into_sections(pieces);

  Layout layout{header_, links_.view(), times_.view(), std::vector<ByteView>(kSectionCount)};
  std::uint8_t* start = sections_.data();
  for (std::size_t section = 0; section < kSectionCount; ++section) {
    std::uint8_t* const end = write_section(section, start);
    layout.sections[section] = {std::exchange(start, end), end};
  }
  expect(receptions_, survey_.deliveries, pieces_.size());
  begin();
  return layout.join();
}

Bytes BlockSorter::sort(const engine::Traffic& traffic, const Network* network) {
  const std::vector<Reception>& all = traffic.receptions;
  std::size_t deliveries = 0;
  for (std::size_t i = 1; i < all.size(); ++i) {
    deliveries += all[i].delivered != all[i - 1].delivered ? 1 : 0;
  }
  expect(all.size(), deliveries, traffic.batches.size());
  begin(all.size() / 4);
  make_room_for(all.size());
  std::vector<PieceId> pieces;
  auto reception = all.begin();
  for (const Batch& batch : traffic.batches) {
    ensure(batch.count <= all.end() - reception, "batches count only receptions that are there");
    const auto next = [&] {
      const Reception& one = *reception++;
      ensure(one.station == batch.station, "a reception's station is its batch's");
      return Heard{one.arrival, one.delivered, one.signal_centi_dbfs,
                   Spelling::of(one.frame, one.from_beacon)};
    };
    if (batch.count > 0) {
      pieces.push_back(add(batch.count, batch.backlog, next));
    }
  }
  ensure(reception == all.end(), "every reception is in a batch");
  return finish(traffic.batches, pieces, network);
}

Bytes encode_traffic(const engine::Traffic& traffic) {
  return BlockSorter().sort(traffic, nullptr);
}

}  // namespace wam::recording
