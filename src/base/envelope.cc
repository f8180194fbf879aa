#include "base/envelope.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"

namespace wam {

EnvelopeHeader read_envelope_header(ByteView bytes) {
  ensure(bytes.size() >= kEnvelopeHeaderSize, "an envelope's header is read whole");
  EnvelopeHeader header;
  std::uint32_t payload_size = 0;
  std::memcpy(header.format.tag.data(), bytes.data(), header.format.tag.size());
  header.format.version = bytes[3];
  std::memcpy(&payload_size, &bytes[4], sizeof payload_size);
  header.total_size = kEnvelopeOverhead + payload_size;
  return header;
}

Bytes wrap(Format format, ByteView payload) {
  serial::Writer writer(kEnvelopeOverhead + payload.size());
  writer.put(std::array<std::uint8_t, kEnvelopeHeaderSize>{});
  writer.raw(payload);
  return close_envelope(format, writer.take());
}

Bytes close_envelope(Format format, Bytes bytes) {
  const std::size_t covered = bytes.size();
  ensure(std::in_range<std::uint32_t>(covered - kEnvelopeHeaderSize), "a payload is under 4 GiB");
  const auto payload_size = static_cast<std::uint32_t>(covered - kEnvelopeHeaderSize);
  std::memcpy(bytes.data(), format.tag.data(), format.tag.size());
  bytes[3] = format.version;
  std::memcpy(&bytes[4], &payload_size, sizeof payload_size);
  const Digest checksum = digest(bytes);
  bytes.resize(covered + sizeof checksum);
  // Many are kept for seconds. To copy the largest would only raise the peak.
  constexpr std::size_t kLeastSlack = 2 << 10;
  constexpr std::size_t kMostCopied = 4 << 20;
  if (bytes.capacity() - covered > std::max(kLeastSlack, covered / 4) && covered < kMostCopied) {
    bytes.shrink_to_fit();
  }
  std::memcpy(&bytes[covered], &checksum, sizeof checksum);
  return bytes;
}

std::variant<ByteView, Unwrapping> unwrap(Format format, ByteView bytes) {
  if (bytes.size() < kEnvelopeOverhead) {
    return Unwrapping::kTruncated;
  }
  const EnvelopeHeader header = read_envelope_header(bytes);
  if (bytes.size() < header.total_size) {
    return Unwrapping::kTruncated;
  }
  const std::size_t covered = header.total_size - sizeof(Digest);
  Digest checksum = 0;
  std::memcpy(&checksum, &bytes[covered], sizeof checksum);
  if (checksum != digest(bytes.first(covered))) {
    return Unwrapping::kDamaged;
  }
  if (header.format.tag != format.tag) {
    return Unwrapping::kOtherFormat;
  }
  if (!format.reads(header.format.version)) {
    return Unwrapping::kOtherVersion;
  }
  return bytes.subspan(kEnvelopeHeaderSize, covered - kEnvelopeHeaderSize);
}

}  // namespace wam
