#include "cluster/ingest/run_reader.h"

#include <bit>
#include <cstring>

#include "recording/sorted_layout.h"

namespace wam::cluster {
namespace {

using recording::sorted::low_bits;
using recording::sorted::Spelling;

constexpr std::uint64_t kGoOn = 0x8080808080808080;
constexpr std::size_t kLeastReceptionBytes = 6;

// The low seven bits of each byte, side by side.
std::uint64_t join_groups(std::uint64_t word) {
  word = (word & 0x007F007F007F007F) | (word & 0x7F007F007F007F00) >> 1;
  word = (word & 0x00003FFF00003FFF) | (word & 0x3FFF00003FFF0000) >> 2;
  return (word & 0x000000000FFFFFFF) | (word & 0x0FFFFFFF00000000) >> 4;
}

// For a number that usually takes nine or ten bytes, which the reader would take one by one.
std::uint64_t long_varint(serial::Reader& reader) {
  serial::Reader after = reader;
  std::uint64_t word = 0;
  after.raw(&word, sizeof word);
  const std::size_t left = after.left();
  const std::uint64_t high = after.varint();
  if ((word & kGoOn) != kGoOn || !after.ok() ||
      left - after.left() + sizeof word > serial::kLongestVarint) {
    return reader.varint();
  }
  reader = after;
  return join_groups(word) | high << 56;
}

std::int64_t from_zigzag(std::uint64_t zigzag) {
  return static_cast<std::int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1)));
}

// Most receptions have their three numbers within one word, and are then read without a branch on
// any length, which the processor could not predict. False if this one is another kind, or is last.
bool read_usual(serial::Reader& reader, UploadedReception& reception) {
  std::uint64_t word = 0;
  const ByteView ahead = serial::Reader(reader).view(sizeof word + sizeof(Spelling));
  if (ahead.empty()) {
    return false;
  }
  std::memcpy(&word, ahead.data(), sizeof word);
  const std::uint64_t first_ends = ~word & kGoOn;
  const std::uint64_t second_ends = first_ends & (first_ends - 1);
  const std::uint64_t third_ends = second_ends & (second_ends - 1);
  if (third_ends == 0) {
    return false;
  }
  const auto bytes_up_to = [](std::uint64_t ends) { return std::countr_zero(ends) / 8 + 1; };
  const int bytes = bytes_up_to(third_ends);
  const Spelling frame = Spelling::read(&ahead[bytes]);
  const std::uint64_t all = join_groups(word & (third_ends ^ (third_ends - 1)));
  const int second_at = 7 * bytes_up_to(first_ends);
  const int third_at = 7 * bytes_up_to(second_ends);
  if (frame.head == 0 || frame.is_from_beacon() || all >> third_at > 0xFFFF) {
    return false;
  }
  reception.arrival_step_ns = from_zigzag(all & low_bits(second_at));
  reception.delivered_step_ns = from_zigzag((all & low_bits(third_at)) >> second_at);
  reception.signal_centi_dbfs = static_cast<std::int16_t>(from_zigzag(all >> third_at));
  frame.copy_to(reception.frame);
  reader.view(bytes + 1 + ahead[bytes]);
  return true;
}

}  // namespace

[[gnu::flatten]] void read_run(serial::Reader& reader, UploadedRun& run) {
  serial::Reader bytes = reader;  // A copy can stay in registers.
  bytes.get(run.station);
  run.stream = long_varint(bytes);
  bytes.get(run.first_number);
  const std::uint64_t count = bytes.varint();
  if (count > bytes.left() / kLeastReceptionBytes) {
    bytes.fail();
  }
  run.receptions.resize(bytes.ok() ? count : 0);
  for (UploadedReception& reception : run.receptions) {
    if (!read_usual(bytes, reception)) [[unlikely]] {
      reception.arrival_step_ns = from_zigzag(long_varint(bytes));
      reception.delivered_step_ns = from_zigzag(long_varint(bytes));
      bytes.get(reception.signal_centi_dbfs);
      bytes.get(reception.frame);
    }
  }
  reader = bytes;
}

}  // namespace wam::cluster
