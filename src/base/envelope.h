// The wrapping of every record on disk and every message on the wire: what it is, its version, its
// length and a checksum. docs/encoding.md gives the bytes.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>

#include "base/bytes.h"
#include "base/serial.h"

namespace wam {

enum class Versions : bool {
  kOnlyThis,  // No other version is read, and the value has all its fields.
  kEditions,  // A version is that edition of the value (edition.h), and earlier ones are read too.
};

struct Format {
  std::array<char, 3> tag{};
  std::uint8_t version = 0;
  Versions versions = Versions::kOnlyThis;

  bool operator==(const Format&) const = default;

  [[nodiscard]] constexpr bool reads(std::uint8_t written) const {
    return written == version ||
           (versions == Versions::kEditions && written >= 1 && written < version);
  }
  // The same format at a version that it reads.
  [[nodiscard]] constexpr Format at(std::uint8_t written) const { return {tag, written, versions}; }
  [[nodiscard]] constexpr std::uint8_t edition() const {
    return versions == Versions::kEditions ? version : serial::kNewestEdition;
  }
};

constexpr std::size_t kEnvelopeHeaderSize = 8;
constexpr std::size_t kEnvelopeOverhead = kEnvelopeHeaderSize + sizeof(Digest);

// What the first kEnvelopeHeaderSize bytes claim. Nothing has been checked yet.
struct EnvelopeHeader {
  Format format;
  std::size_t total_size = 0;
};
[[nodiscard]] EnvelopeHeader read_envelope_header(ByteView bytes);

[[nodiscard]] Bytes wrap(Format format, ByteView payload);

// Makes an envelope in place. `bytes` has room for the header, and then the payload.
[[nodiscard]] Bytes close_envelope(Format format, Bytes bytes);

enum class Unwrapping { kTruncated, kDamaged, kOtherFormat, kOtherVersion };

// The payload of the envelope at the start of `bytes`, as a view into them.
[[nodiscard]] std::variant<ByteView, Unwrapping> unwrap(Format format, ByteView bytes);

// The edition of the value in an envelope that unwrap() has accepted.
[[nodiscard]] inline std::uint8_t edition_in(Format format, ByteView bytes) {
  return format.at(read_envelope_header(bytes).format.version).edition();
}

template <class T>
[[nodiscard]] Bytes pack(Format format, const T& value) {
  serial::Writer writer(kEnvelopeOverhead, format.edition());
  writer.put(std::array<std::uint8_t, kEnvelopeHeaderSize>{});
  writer.put(value);
  return close_envelope(format, writer.take());
}

template <class T>
[[nodiscard]] std::optional<T> unpack(Format format, ByteView bytes) {
  const auto payload = unwrap(format, bytes);
  const auto* view = std::get_if<ByteView>(&payload);
  return view != nullptr ? serial::decode<T>(*view, edition_in(format, bytes)) : std::nullopt;
}

}  // namespace wam
