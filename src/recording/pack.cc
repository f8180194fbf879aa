#include "recording/pack.h"

#include <algorithm>
#include <utility>

#include "recording/compression.h"
#include "recording/older/columns_decoder.h"

namespace wam::recording {

using namespace packed;
using namespace sorted;

namespace {

// No stream may grow to more than this many times its stored size.
constexpr std::size_t kMostExpansion = 256;
constexpr std::size_t kUsualFrames = kPackReceptions / 8;

struct BlockHead {
  Header header;
  std::uint32_t batches = 0;
  std::uint32_t times_size = 0;
  std::uint16_t sections = 0;
};

[[gnu::flatten]] std::optional<std::uint32_t> count_batches(ByteView links) {
  serial::Reader reader(links);
  std::uint32_t count = 0;
  for (; reader.left() > 0; ++count) {
    static_cast<void>(reader.next<LinkStep>());
  }
  return reader.ok() ? std::optional(count) : std::nullopt;
}

class StreamUnpacker final : public Unpacker {
 public:
  explicit StreamUnpacker(ByteView body) {
    serial::Reader reader(body);
    for (std::size_t stream = 0; stream < kStreamCount; ++stream) {
      const std::uint64_t size_and_flag = reader.varint();
      ByteView bytes = reader.view(size_and_flag / 2);
      if (size_and_flag % 2 != 0) {
        auto expanded = expand(bytes, kMostExpansion * bytes.size());
        sound_ &= expanded.has_value() && stream != kRecords;
        bytes = expanded_[stream] = std::move(expanded).value_or(Bytes{});
      }
      streams_.emplace_back(bytes);
    }
    sound_ &= reader.ok() && reader.left() == 0;
  }

  std::optional<Bytes> next() override {
    const auto block = streams_[kBlocks].next<BlockHead>();
    sound_ &= block.sections <= kMostSections && block.batches <= block.times_size;
    Layout layout{.header = block.header, .times = streams_[kTimes].view(block.times_size)};
    if (!is_sound()) {
      return std::nullopt;
    }
    links_.clear();
    link_memory_.unpack(streams_[kLinks], block.batches, links_);
    layout.links = links_.view();
    frames_.resize(std::max<std::size_t>(frames_.size(), block.sections));
    sections_.clear();
    ends_.clear();
    for (std::size_t section = 0; section < block.sections && sound_; ++section) {
      unpack_section(block.header, frames_[section]);
      ends_.push_back(sections_.view().size());
    }
    std::size_t start = 0;
    for (const std::size_t end : ends_) {
      layout.sections.push_back(sections_.view().first(end).subspan(std::exchange(start, end)));
    }
    return is_sound() ? std::optional(layout.join()) : std::nullopt;
  }

 private:
  [[nodiscard]] bool is_sound() const {
    return sound_ && std::ranges::all_of(streams_, &serial::Reader::ok);
  }

  void unpack_section(const Header& header, std::vector<Spelling>& known) {
    SectionHead head{streams_[kRecordCounts].next<std::uint32_t>()};
    if (head.records == 0) {
      return;
    }
    streams_[kFrameCounts].get(head.frames);
    streams_[kRunBits].get(head.run_bits);
    const ByteView records = streams_[kRecords].view(head.record_bytes(header));
    if (records.empty() || head.frames > head.records) {
      sound_ = false;
      return;
    }
    spelled_.resize(std::max(spelled_.size(), head.frames * sizeof(Spelling)));
    std::uint8_t* to = spelled_.data();
    serial::Reader repeats = streams_[kRepeats];
    for (std::uint32_t left = head.frames; left > 0; --left) {
      const std::uint64_t back = repeats.varint();
      if (back == 0) {
        known.push_back(next_frame());
      } else if (back > known.size()) [[unlikely]] {
        sound_ = false;
        return;
      }
      to = known[known.size() - std::max<std::uint64_t>(back, 1)].write(to);
    }
    streams_[kRepeats] = repeats;
    sections_.put(head);
    sections_.raw({spelled_.data(), to});
    sections_.raw(records);
  }

  Spelling next_frame() {
    serial::Reader& frames = streams_[kFrames];
    const ByteView ahead = serial::Reader(frames).view(sizeof(Spelling));
    const Spelling frame = ahead.empty() ? Spelling{} : Spelling::read(ahead.data());
    sound_ &= frame.head != 0;
    frames.view(frame.bytes());
    return frame;
  }

  bool sound_ = true;
  std::array<Bytes, kStreamCount> expanded_;
  std::vector<serial::Reader> streams_;
  LinkMemory link_memory_;
  std::vector<std::vector<Spelling>> frames_;  // Those spelled out so far, by section.
  // These are of one block, and kept only for their memory.
  serial::Writer links_;
  serial::Writer sections_;
  std::vector<std::size_t> ends_;
  Bytes spelled_;
};

// The body is each block's number of batches, and then the traffic of all, in columns.
class ColumnsUnpacker final : public Unpacker {
 public:
  explicit ColumnsUnpacker(ByteView body) {
    serial::Reader reader(body);
    reader.get(batch_counts_);
    const ByteView traffic = reader.view(reader.varint());
    decoder_.emplace(reader.left() == 0 ? traffic : ByteView{});
  }

  std::optional<Bytes> next() override {
    const auto traffic =
        taken_ < batch_counts_.size() ? decoder_->take(batch_counts_[taken_++]) : std::nullopt;
    return traffic ? std::optional(encode_traffic(*traffic)) : std::nullopt;
  }

 private:
  std::vector<std::uint32_t> batch_counts_;
  std::optional<ColumnsDecoder> decoder_;
  std::size_t taken_ = 0;
};

}  // namespace

LinkMemory::Expected& LinkMemory::expected_of(StationId station, std::uint64_t stream_before) {
  return stations_.try_emplace(station, Expected{stream_before, 0}).first->second;
}

[[gnu::flatten]] void LinkMemory::pack(ByteView links, serial::Writer& out) {
  serial::Reader reader(links);
  StationId station = 0;
  std::uint64_t stream = 0;
  while (reader.left() > 0) {
    const auto link = reader.next<LinkStep>();
    station += static_cast<StationId>(link.station_step);
    Expected& expected = expected_of(station, stream);
    stream ^= link.stream_xor;
    out.put(LinkStep{link.station_step, stream ^ expected.stream,
                     link.first_number ^ expected.number, link.count_and_backlog});
    expected = {stream, link.first_number + link.count_and_backlog / 2};
  }
}

[[gnu::flatten]] void LinkMemory::unpack(serial::Reader& in, std::size_t batches,
                                         serial::Writer& links) {
  StationId station = 0;
  std::uint64_t stream = 0;
  for (; batches > 0; --batches) {
    auto link = in.next<LinkStep>();
    station += static_cast<StationId>(link.station_step);
    Expected& expected = expected_of(station, stream);
    link.stream_xor ^= expected.stream ^ stream;
    link.first_number ^= expected.number;
    stream ^= link.stream_xor;
    links.put(link);
    expected = {stream, link.first_number + link.count_and_backlog / 2};
  }
}

void PackWriter::clear() {
  ids_.clear();
  receptions_ = 0;
  std::ranges::for_each(streams_, &serial::Writer::clear);
  links_.clear();
  frames_.clear(kUsualFrames);
  spelled_out_.clear();
}

bool PackWriter::add(BlockId id, ByteView block) {
  if (const auto layout = Layout::split(block)) {
    return add(id, *layout);
  }
  const auto traffic = decode_traffic(block);
  return traffic && add(id, Layout::split(encode_traffic(*traffic)).value());
}

bool PackWriter::add(BlockId id, const Layout& layout) {
  const auto batches = count_batches(layout.links);
  if (layout.header.is_part || !batches || *batches > layout.times.size()) {
    return false;
  }
  sections_.clear();
  block_frames_.clear();
  for (const ByteView bytes : layout.sections) {
    const auto section = Section::open(bytes, layout.header, block_frames_);
    if (!section) {
      return false;
    }
    sections_.push_back(*section);
  }

  ids_.push_back(id);
  streams_[kBlocks].put(BlockHead{layout.header, *batches,
                                  static_cast<std::uint32_t>(layout.times.size()),
                                  static_cast<std::uint16_t>(sections_.size())});
  links_.pack(layout.links, streams_[kLinks]);
  streams_[kTimes].raw(layout.times);
  spelled_out_.resize(std::max(spelled_out_.size(), sections_.size()));
  for (const auto& [head, records] : sections_) {
    streams_[kRecordCounts].put(head.records);
    if (head.records > 0) {
      streams_[kFrameCounts].put(head.frames);
      streams_[kRunBits].put(head.run_bits);
      streams_[kRecords].raw(records);
      receptions_ += head.records;
    }
  }
  put_frames();
  return true;
}

[[gnu::flatten]] void PackWriter::put_frames() {
  spelled_.resize(std::max(spelled_.size(), block_frames_.size() * sizeof(Spelling)));
  std::uint8_t* to = spelled_.data();
  slots_.clear();
  for (std::uint32_t section = 0; section < sections_.size(); ++section) {
    for (std::uint32_t left = sections_[section].head.frames; left > 0; --left) {
      slots_.push_back(frames_.slot_of(block_frames_[slots_.size()], section));
    }
  }
  for (const std::uint32_t slot : slots_) {
    frames_.expect_at(slot);
  }
  auto frame = block_frames_.begin();
  auto slot = slots_.begin();
  for (std::uint32_t section = 0; section < sections_.size(); ++section) {
    std::uint32_t& known = spelled_out_[section];
    for (const auto end = frame + sections_[section].head.frames; frame != end; ++frame) {
      const std::size_t next = frames_.met().size();
      const std::uint32_t number = frames_.number_at(*slot++, *frame, section);
      FrameMemory::Met& met = frames_.met()[number];
      streams_[kRepeats].varint(number == next ? 0 : known - met.tally);
      if (number == next) {
        met.tally = known++;
        to = frame->write(to);
      }
    }
  }
  streams_[kFrames].raw({spelled_.data(), to});
}

ByteView PackWriter::finish() {
  streams_[kFrames].put(std::array<std::uint8_t, kPadding>{});
  body_.clear();
  for (std::size_t stream = 0; stream < kStreamCount; ++stream) {
    const ByteView plain = streams_[stream].view();
    const Bytes small = stream != kRecords ? compress(plain, Redundancy::kCommonBytes) : Bytes{};
    const bool pays = small.size() < plain.size() && plain.size() <= kMostExpansion * small.size();
    const ByteView stored = pays ? ByteView(small) : plain;
    body_.varint(stored.size() * 2 + (pays ? 1 : 0));
    body_.raw(stored);
  }
  return body_.view();
}

std::unique_ptr<Unpacker> unpacker_for(ByteView body, std::uint8_t edition) {
  if (edition == 1) {
    return std::make_unique<ColumnsUnpacker>(body);
  }
  return std::make_unique<StreamUnpacker>(body);
}

}  // namespace wam::recording
