#include "recording/compression.h"

#include <zstd.h>
#include <memory>

#include "base/error.h"

namespace wam::recording {
namespace {

ZSTD_CCtx* context_for(Redundancy redundancy) {
  using Context = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;
  thread_local const Context context(ZSTD_createCCtx(), ZSTD_freeCCtx);  // Kept for its memory.
  ensure(context != nullptr, "there is memory to compress with");
  constexpr int kSmallestHashLog = 6;
  constexpr int kLongestMinMatch = 7;
  const bool seeks = redundancy == Redundancy::kRepeatedStretches;
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);
  // Levels below 1 do not code bytes by their frequency.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, seeks ? -1 : 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, seeks ? 0 : kSmallestHashLog);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, seeks ? 0 : kLongestMinMatch);
  return context.get();
}

}  // namespace

Bytes compress(ByteView bytes, Redundancy redundancy) {
  // Most of its pages are never touched.
  const std::size_t bound = ZSTD_compressBound(bytes.size());
  const auto room = std::make_unique_for_overwrite<std::uint8_t[]>(bound);  // NOLINT(*-c-arrays)
  const std::size_t size =
      ZSTD_compress2(context_for(redundancy), room.get(), bound, bytes.data(), bytes.size());
  ensure(ZSTD_isError(size) == 0, "compressing into a buffer of the stated bound succeeds");
  return {room.get(), room.get() + size};
}

void compress_onto(Bytes& output, std::span<const ByteView> pieces, Redundancy redundancy) {
  std::size_t size = 0;
  for (const ByteView piece : pieces) {
    size += piece.size();
  }
  ZSTD_CCtx* const context = context_for(redundancy);
  ZSTD_CCtx_setPledgedSrcSize(context, size);
  output.reserve(output.size() + ZSTD_compressBound(size));  // Touched only as it fills.
  Bytes room(ZSTD_CStreamOutSize());
  const auto go_on = [&](ZSTD_inBuffer& input, ZSTD_EndDirective directive) {
    ZSTD_outBuffer made{room.data(), room.size(), 0};
    const std::size_t unflushed = ZSTD_compressStream2(context, &made, &input, directive);
    ensure(ZSTD_isError(unflushed) == 0, "compressing as many bytes as were pledged succeeds");
    output.insert(output.end(), room.data(), room.data() + made.pos);
    return unflushed;
  };
  for (const ByteView piece : pieces) {
    for (ZSTD_inBuffer input{piece.data(), piece.size(), 0}; input.pos < input.size;) {
      go_on(input, ZSTD_e_continue);
    }
  }
  for (ZSTD_inBuffer nothing{}; go_on(nothing, ZSTD_e_end) > 0;) {
  }
}

std::optional<Bytes> expand(ByteView compressed, std::size_t max_size) {
  // The values for "unknown" and "malformed" are the largest two, so they fail this test too.
  const auto size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > max_size) {
    return std::nullopt;
  }
  Bytes bytes(size);
  if (ZSTD_decompress(bytes.data(), bytes.size(), compressed.data(), compressed.size()) != size) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace wam::recording
