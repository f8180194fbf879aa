#include <algorithm>
#include <cstring>
#include <functional>
#include <numeric>

#include "engine/prefetch.h"
#include "recording/block.h"
#include "recording/older/columns_decoder.h"
#include "recording/older/wide_block.h"
#include "recording/sorted_block.h"
#include "recording/wrapping.h"

namespace wam::recording {

using namespace sorted;
using engine::Batch;

namespace {

constexpr std::size_t kLeastBatchBytes = 6;  // Of its link, as a rule.
constexpr std::size_t kLeastRunBytes = 5;

// 57 bits or more, from this bit on.
std::uint64_t bits_at(const std::uint8_t* bytes, std::size_t bit) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes + bit / 8, sizeof word);
  return word >> bit % 8;
}

}  // namespace

std::optional<Bytes> part_of_block(ByteView block, const engine::LaneSet& lanes) {
  auto layout = Layout::split(block);
  if (!layout || !layout->is_of_this_engine()) {
    return std::nullopt;
  }
  layout->header.is_part = true;
  layout->sections[kBacklog] = {};
  for (std::size_t lane = 0; lane < engine::kLaneCount; ++lane) {
    if (!lanes[lane]) {
      layout->sections[kFirstLane + lane] = {};
    }
  }
  return layout->join();
}

BlockDealer::BlockDealer(Layout layout) : layout_(std::move(layout)) { sound_ = read_batches(); }

BlockDealer::BlockDealer(ByteView block) {
  auto layout = Layout::split(block);
  if (!layout || !layout->is_of_this_engine()) {
    const auto traffic = decode_traffic(block);
    if (!traffic) {
      return;
    }
    resorted_ = std::make_unique<const Bytes>(encode_traffic(*traffic));
    layout = Layout::split(*resorted_);
  }
  layout_ = std::move(layout).value();
  sound_ = read_batches();
}

[[gnu::flatten]] bool BlockDealer::read_batches() {
  serial::Reader links(layout_.links);
  serial::Reader times(layout_.times);
  batches_.reserve(links.left() / kLeastBatchBytes);
  runs_.reserve(times.left() / kLeastRunBytes);
  deliveries_.reserve(runs_.capacity());
  const int delivery_grain_bits = layout_.header.delivery_grain_bits();
  StationId station = 0;
  std::uint64_t stream = 0;
  std::int64_t arrival_ns = 0;
  std::int64_t delivered_ns = 0;
  for (std::uint32_t index = 0; links.left() > 0 && times.ok(); ++index) {
    const auto link = links.next<LinkStep>();
    station += static_cast<StationId>(link.station_step);
    stream ^= link.stream_xor;
    for (auto left = std::min<std::uint64_t>(times.varint(), times.left()); left > 0; --left) {
      arrival_ns = plus(arrival_ns, times.next<std::int64_t>() << kGrainBits);
      delivered_ns = plus(delivered_ns, times.next<std::int64_t>() << delivery_grain_bits);
      Run& run = runs_.emplace_back();
      run.arrival.ns = arrival_ns;
      run.station = station;
      run.batch = index;
      deliveries_.push_back({delivered_ns});
    }
    Batch& batch = batches_.emplace_back();
    batch.station = station;
    batch.stream = stream;
    batch.first_number = link.first_number;
    batch.count = static_cast<std::uint32_t>(link.count_and_backlog / 2);
    batch.backlog = link.count_and_backlog % 2 != 0;
    batch.last_arrival.ns = plus(arrival_ns, times.next<std::int64_t>());
    batch.last_delivered.ns = plus(delivered_ns, times.next<std::int64_t>());
  }
  return links.ok() && times.ok() && times.left() == 0;
}

struct BlockDealer::Record {
  std::size_t run = 0;
  std::size_t frame = 0;
  StationTime arrival;
  WallTime delivered;
  StationId station = 0;
  std::int16_t signal_centi_dbfs = 0;
};

template <class Start, class Take>
[[gnu::always_inline]] inline bool BlockDealer::each_record(ByteView section, Start start,
                                                            Take take) const {
  thread_local std::vector<Spelling> spare_frames;  // Kept for its memory.
  spare_frames.clear();
  const Header header = layout_.header;
  const auto opened = Section::open(section, header, spare_frames);
  if (!opened) {
    return false;
  }
  const std::span<const Spelling> frames = spare_frames;
  const std::span<const Run> runs = runs_;
  const std::span<const WallTime> deliveries = deliveries_;
  const SectionHead head = opened->head;
  const std::uint8_t* const records = opened->records.data();
  const std::size_t record_bits = head.record_bits(header);
  const std::size_t indices_at = kOffsetBits + header.signal_bits;
  const std::size_t delivery_at = record_bits - header.delivery_bits();
  const std::uint64_t signal_mask = low_bits(header.signal_bits);
  const std::uint64_t run_mask = low_bits(head.run_bits);
  const std::uint64_t frame_mask = low_bits(head.frame_bits());
  const bool is_one_word = delivery_at <= 57;
  const std::uint64_t later_mask = low_bits(header.delivery_bits());

  engine::prefetch(opened->records);
  start(frames, head.records);
  std::size_t run_index = 0;
  for (std::size_t bit = 0; bit < head.records * record_bits; bit += record_bits) {
    const std::uint64_t measured = bits_at(records, bit);
    const std::uint64_t indices =
        is_one_word ? measured >> indices_at : bits_at(records, bit + indices_at);
    run_index += indices & run_mask;
    const std::size_t frame_index = indices >> head.run_bits & frame_mask;
    if (run_index >= runs.size() || frame_index >= frames.size()) [[unlikely]] {
      return false;
    }
    const Run& run = runs[run_index];
    const auto offset = static_cast<std::int64_t>(measured & low_bits(kOffsetBits));
    const auto later = static_cast<std::int64_t>(bits_at(records, bit + delivery_at) & later_mask);
    take(Record{
        run_index,
        frame_index,
        {plus(run.arrival.ns, offset)},
        {plus(deliveries[run_index].ns, later)},
        run.station,
        static_cast<std::int16_t>(header.least_signal +
                                  (measured >> kOffsetBits & signal_mask) * header.signal_step)});
  }
  return true;
}

template <class Note>
[[gnu::flatten]] bool BlockDealer::read(ByteView section, std::vector<Reception>& receptions,
                                        Note note) const {
  const Spelling* frames = nullptr;
  return each_record(
      section, [&](std::span<const Spelling> all, std::size_t /*count*/) { frames = all.data(); },
      [&](const Record& record) {
        Reception& reception = receptions.emplace_back();
        reception.arrival = record.arrival;
        reception.delivered = record.delivered;
        reception.station = record.station;
        reception.signal_centi_dbfs = record.signal_centi_dbfs;
        frames[record.frame].copy_to(reception);
        note(record.run);
      });
}

bool BlockDealer::deal_common(engine::CommonInput& common) const {
  common.batches.insert(common.batches.end(), batches_.begin(), batches_.end());
  const std::span<Batch> counted = std::span(common.batches).last(batches_.size());
  for (Batch& batch : counted) {
    batch.count = 0;
  }
  bool of_backlog = false;
  const auto count = [&](std::size_t run) {
    Batch& batch = counted[runs_[run].batch];
    ++batch.count;
    of_backlog |= batch.backlog;
  };
  const bool sound = sound_ && read(layout_.sections[kCommon], common.receptions, count);
  const auto backlog = std::ranges::remove_if(counted, &Batch::backlog);
  common.batches.resize(common.batches.size() - backlog.size());
  return sound && !of_backlog;
}

// Each record is written to both lists, and stays in one. A branch would be mispredicted.
[[gnu::flatten]] bool BlockDealer::deal_lane(engine::LaneId lane, engine::LaneInput& input) const {
  struct Meaning {
    std::uint32_t number = 0;  // The pulses, or the place among the Mode S frames.
    std::uint8_t mode_ac = 0;  // 1 if it is.
    std::uint8_t mode_s = 0;
  };
  thread_local std::vector<Meaning> kept_meanings;
  thread_local std::vector<engine::ModeAcReception> mode_ac;
  thread_local std::vector<engine::ModeSInput::Copy> mode_s;
  const Meaning* meanings = nullptr;
  engine::ModeAcReception* next_ac = nullptr;
  engine::ModeSInput::Copy* next_s = nullptr;
  const auto start = [&](std::span<const Spelling> frames, std::size_t count) {
    kept_meanings.resize(std::max(kept_meanings.size(), frames.size()));
    mode_ac.resize(std::max(mode_ac.size(), count));
    mode_s.resize(mode_ac.size());
    meanings = kept_meanings.data();
    next_ac = mode_ac.data();
    next_s = mode_s.data();
    for (auto meaning = kept_meanings.begin(); const Spelling& spelling : frames) {
      Frame frame;
      spelling.copy_to(frame);
      if (spelling.is_from_beacon()) {
        *meaning++ = {};
      } else if (frame.is_mode_ac()) {
        *meaning++ = {engine::ModeAcReception::pulses_of(frame), 1, 0};
      } else {
        *meaning++ = {static_cast<std::uint32_t>(input.mode_s.frames.size()), 0, 1};
        spelling.copy_to(input.mode_s.frames.emplace_back());
      }
    }
  };
  const auto take = [&](const Record& record) {
    const Meaning meaning = meanings[record.frame];
    *next_ac = {record.arrival, record.station, record.signal_centi_dbfs,
                static_cast<std::uint16_t>(meaning.number)};
    *next_s = {record.arrival, record.station, meaning.number, record.signal_centi_dbfs};
    next_ac += meaning.mode_ac;
    next_s += meaning.mode_s;
  };
  if (!sound_ || !each_record(layout_.sections[kFirstLane + lane], start, take)) {
    return false;
  }
  input.mode_ac.insert(input.mode_ac.end(), mode_ac.data(), next_ac);
  input.mode_s.copies.insert(input.mode_s.copies.end(), mode_s.data(), next_s);
  return true;
}

bool BlockDealer::deal_lane(engine::LaneId lane, std::vector<Reception>& receptions) const {
  return sound_ &&
         read(layout_.sections[kFirstLane + lane], receptions, [](std::size_t /*run*/) {});
}

bool BlockDealer::deal(const engine::LaneSet& lanes, engine::TickInput& input) const {
  bool sound = deal_common(input.common);
  for (engine::LaneId lane = 0; lane < engine::kLaneCount; ++lane) {
    sound &= !lanes[lane] || deal_lane(lane, input.lanes[lane]);
  }
  return sound;
}

bool BlockDealer::has_backlog() const { return std::ranges::any_of(batches_, &Batch::backlog); }

std::size_t BlockDealer::receptions() const {
  return std::transform_reduce(batches_.begin(), batches_.end(), std::size_t{0}, std::plus{},
                               std::mem_fn(&Batch::count));
}

// A reception that is both in the common section and in a lane's has the same run and offset there.
std::optional<engine::Traffic> BlockDealer::unsort() const {
  std::vector<Reception> all;
  std::vector<std::uint32_t> runs;
  const std::size_t expected = std::min(receptions(), layout_.bytes() / 3) * 9 / 8;
  all.reserve(expected);
  runs.reserve(expected);
  std::vector<std::uint32_t> starts(runs_.size() + 2);
  const auto note = [&](std::size_t run) {
    runs.push_back(static_cast<std::uint32_t>(run));
    ++starts[run + 2];
  };
  const auto read_all = [&](ByteView section) { return read(section, all, note); };
  if (engine::CommonInput common; layout_.header.is_part || !deal_common(common) ||
                                  !std::ranges::all_of(layout_.sections, read_all)) {
    return std::nullopt;
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<std::uint64_t> by_run(all.size());  // The offset, and then the place in `all`.
  for (std::size_t place = 0; place < all.size(); ++place) {
    const std::int64_t offset = minus(all[place].arrival.ns, runs_[runs[place]].arrival.ns);
    by_run[starts[runs[place] + 1]++] = static_cast<std::uint64_t>(offset) << 32 | place;
  }

  engine::Traffic traffic{batches_};
  traffic.receptions.reserve(all.size());
  std::vector<std::uint32_t> counts(batches_.size());
  for (std::size_t run = 0; run < runs_.size(); ++run) {
    const auto own = std::span(by_run).subspan(starts[run], starts[run + 1] - starts[run]);
    std::ranges::sort(own);
    for (std::size_t i = 0; i < own.size(); ++i) {
      if (i == 0 || own[i] >> 32 != own[i - 1] >> 32) {
        traffic.receptions.push_back(all[own[i] & low_bits(32)]);
        ++counts[runs_[run].batch];
      }
    }
  }
  return std::ranges::equal(counts, batches_, {}, {}, &Batch::count)
             ? std::optional(std::move(traffic))
             : std::nullopt;
}

std::optional<engine::Traffic> decode_traffic(ByteView bytes) {
  if (auto layout = Layout::split(bytes)) {
    return BlockDealer(std::move(*layout)).unsort();
  }
  if (!bytes.empty() && bytes.front() == kWideBlockForm) {
    return decode_wide_block(bytes);
  }
  ColumnsDecoder decoder(bytes);
  return decoder.take(decoder.batches_left());
}

}  // namespace wam::recording
