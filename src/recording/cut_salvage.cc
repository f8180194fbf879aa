#include "recording/cut_salvage.h"

#include <optional>
#include <span>

namespace wam::recording {
namespace {

// Room for a cut with the settings of hundreds of stations. The search costs the square of this.
constexpr std::size_t kMostBytes = 64 << 10;

std::optional<Cut> cut_at_start(ByteView bytes) {
  const auto unwrapped = unwrap(kCutFormat, bytes);
  const auto* label = std::get_if<ByteView>(&unwrapped);
  // The label's first byte is the size of the body, which a cut lacks.
  return label != nullptr && !label->empty()
             ? serial::decode<Cut>(label->subspan(1), edition_in(kCutFormat, bytes))
             : std::nullopt;
}

std::optional<Cut> with_one_bit_flipped(std::span<std::uint8_t> bytes) {
  for (std::uint8_t& byte : bytes) {
    for (unsigned bit = 1; bit <= 0x80; bit <<= 1U) {
      byte ^= bit;
      if (auto cut = cut_at_start(bytes)) {
        return cut;
      }
      byte ^= bit;
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<Cut> salvage_cuts(const SpanFiles& files, Span span) {
  std::vector<Cut> cuts;
  for (const auto& [name, size] : files.in(span)) {
    const auto file = files.open(name);
    if (!file) {
      continue;
    }
    LabelReader labels(*file, files.path(name), kCutFormat, 0, size, files.on_read_error());
    for (std::uint64_t start = 0; start < size;) {
      const auto next = labels.next<Cut>();
      const std::uint64_t end = next ? next->body.offset + next->body.size : size;
      const auto read = [&] {
        return file->read(start, end - start <= kMostBytes ? end - start : 0);
      };
      Bytes bytes = try_read(files.on_read_error(), read).value_or(Bytes{});
      if (auto cut = cut_at_start(bytes) ? std::nullopt : with_one_bit_flipped(bytes)) {
        cuts.push_back(std::move(*cut));
      }
      start = end;
    }
  }
  return cuts;
}

}  // namespace wam::recording
