// The one encoding of values as bytes, for disk, wire and saved engine state. docs/encoding.md
// gives the rules. A struct is its fields in order, so changing a struct changes a format.
//
// A type is encoded by the first of these that it has:
//   void write(serial::Writer&) const, and void read(serial::Reader&)
//   template <class Self> static auto fields(Self& self) { return std::tie(self.a_, self.b_); }
//   being a number, enum, optional, variant, shared_ptr, tuple, array, bitset, fixed-size Eigen
//   matrix, ordered container or plain aggregate.
// An aggregate with an optional Eigen member needs fields(). Hash tables are left out on purpose,
// because their order is not reproducible.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstring>
#include <limits>
#include <memory>
#include <optional>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/edition.h"

namespace wam::serial {

static_assert(std::endian::native == std::endian::little, "fixed-width fields are copied as is");

constexpr std::size_t kLongestVarint = 10;

namespace detail {

template <class T, template <class...> class Template>
constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
concept Matrix = T::SizeAtCompileTime > 0;
template <class T>
concept TupleLike = requires { std::tuple_size<T>::value; };
template <class T>
concept Array = TupleLike<T> && requires(T array) { array.data(); };
template <class T>
concept Container = !requires { typename T::hasher; } && requires(T all) { all.clear(); };
template <class T>
concept ByteString = Container<T> && sizeof(typename T::value_type) == 1 &&
                     std::is_integral_v<typename T::value_type> && requires(T all) { all.data(); };
template <class T>
concept Bitset = requires(T bits) { bits.to_ullong(); };
template <class T>
concept FixedWidth = std::is_floating_point_v<T> || (std::is_integral_v<T> && sizeof(T) == 1);

// False at the first member that `edition` lacks.
template <class Member, class Visit>
bool visit_if_in(std::uint8_t edition, Member& member, Visit& visit) {
  if constexpr (requires { Member::kEdition; }) {
    return Member::kEdition <= edition;
  } else {
    visit(member);
    return true;
  }
}

// Calls `visit` on each member of a value whose encoding is just its members in order.
template <class T, class Visit>
void each_member(T& value, std::uint8_t edition, Visit visit) {
  using Plain = std::remove_const_t<T>;
  const auto visit_all = [&](auto&... members) {
    static_cast<void>((visit_if_in(edition, members, visit) && ...));
  };
  if constexpr (requires { Plain::fields(value); }) {
    std::apply(visit_all, Plain::fields(value));
  } else if constexpr (Matrix<Plain>) {
    std::for_each_n(value.data(), value.size(), visit);
  } else if constexpr (Array<Plain>) {
    std::for_each(value.begin(), value.end(), visit);
  } else if constexpr (TupleLike<Plain>) {
    std::apply(visit_all, value);
  } else if constexpr (!std::is_empty_v<Plain>) {
    std::apply(visit_all, boost::pfr::structure_tie(value));
  }
}

}  // namespace detail

class Writer {
 public:
  Writer() = default;
  explicit Writer(std::size_t expected_bytes, std::uint8_t edition = kNewestEdition)
      : edition_(edition) {
    bytes_.reserve(expected_bytes + 2 * kSpareBytes);
  }

  void raw(const void* data, std::size_t size) {
    std::copy_n(static_cast<const std::uint8_t*>(data), size, room_for(size));
    used_ += size;
  }

  void raw(ByteView bytes) { raw(bytes.data(), bytes.size()); }

  void varint(std::uint64_t value) {
    std::uint8_t* const first = room_for(kLongestVarint);
    std::size_t size = 0;
    for (; value >= 0x80; value >>= 7) {
      first[size++] = static_cast<std::uint8_t>(value | 0x80);
    }
    first[size] = static_cast<std::uint8_t>(value);
    used_ += size + 1;
  }

  template <class T>
  void put(const T& value) {
    if constexpr (requires { value.write(*this); }) {
      value.write(*this);
    } else if constexpr (std::is_arithmetic_v<T>) {
      put_number(value);
    } else if constexpr (std::is_enum_v<T>) {
      put(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (detail::kIs<T, std::chrono::duration>) {
      put(value.count());
    } else if constexpr (detail::kIs<T, std::shared_ptr>) {
      put(*value);
    } else if constexpr (detail::kIs<T, std::optional>) {
      put(value.has_value());
      if (value) {
        put(*value);
      }
    } else if constexpr (detail::kIs<T, std::variant>) {
      varint(value.index());
      std::visit([this](const auto& held) { this->put(held); }, value);
    } else if constexpr (detail::Bitset<T>) {
      for (std::size_t bit = 0; bit < value.size(); bit += 64) {
        varint(((value >> bit) & T{~0ULL}).to_ullong());
      }
    } else if constexpr (detail::ByteString<T>) {
      varint(value.size());
      raw(value.data(), value.size());
    } else if constexpr (detail::Container<T>) {
      varint(value.size());
      for (const auto& element : value) {
        put(element);
      }
    } else {
      detail::each_member(value, edition_, [this](const auto& member) { this->put(member); });
    }
  }

  [[nodiscard]] ByteView view() const { return {bytes_.data(), used_}; }  // Until the next write.
  void clear() { used_ = 0; }                                             // Keeps the memory.

  [[nodiscard]] Bytes take() {
    bytes_.resize(std::exchange(used_, 0));
    return std::move(bytes_);
  }

 private:
  static constexpr std::size_t kSpareBytes = 112;  // Most values then find their room ready.

  std::uint8_t* room_for(std::size_t size) {
    if (bytes_.size() - used_ < size) [[unlikely]] {
      grow(bytes_, used_ + size + kSpareBytes);
    }
    return bytes_.data() + used_;
  }
  [[gnu::noinline]] static void grow(Bytes& bytes, std::size_t size) { bytes.resize(size); }

  template <class T>
  void put_number(T value) {
    if constexpr (detail::FixedWidth<T>) {
      raw(&value, sizeof value);
    } else if constexpr (std::is_signed_v<T>) {
      const auto wide = static_cast<std::int64_t>(value);
      varint((static_cast<std::uint64_t>(wide) << 1) ^ static_cast<std::uint64_t>(wide >> 63));
    } else {
      varint(value);
    }
  }

  Bytes bytes_;
  std::size_t used_ = 0;
  std::uint8_t edition_ = kNewestEdition;
};

// Safe on any bytes. After the first fault it reads zeros and ok() is false. It never makes more
// elements than there are bytes left. An enum may come out with a value that has no name.
class Reader {
 public:
  explicit Reader(ByteView bytes, std::uint8_t edition = kNewestEdition)
      : rest_(bytes), edition_(edition) {}

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] std::size_t left() const { return rest_.size(); }

  void fail() {
    ok_ = false;
    rest_ = {};
  }

  // The next `size` bytes, or nothing if there are fewer.
  ByteView view(std::size_t size) {
    if (size > rest_.size()) {
      fail();
      return {};
    }
    const ByteView taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }

  void raw(void* data, std::size_t size) {
    if (const ByteView taken = view(size); !taken.empty()) {
      std::memcpy(data, taken.data(), size);
    }
  }

  std::uint64_t varint() {
    std::uint64_t word = 0;
    if (rest_.size() < sizeof word) [[unlikely]] {
      return varint_by_bytes();
    }
    std::memcpy(&word, rest_.data(), sizeof word);
    const std::uint64_t last_bytes = ~word & 0x8080808080808080;
    if (last_bytes == 0) {
      return varint_by_bytes();
    }
    // Without a branch on the length, which the processor could not predict.
    rest_ = rest_.subspan(static_cast<std::size_t>(std::countr_zero(last_bytes)) / 8 + 1);
    word &= last_bytes ^ (last_bytes - 1);
    word = (word & 0x007F007F007F007F) | (word & 0x7F007F007F007F00) >> 1;
    word = (word & 0x00003FFF00003FFF) | (word & 0x3FFF00003FFF0000) >> 2;
    return (word & 0x000000000FFFFFFF) | (word & 0x0FFFFFFF00000000) >> 4;
  }

  template <class T>
  [[nodiscard]] T next() {
    T value{};
    get(value);
    return value;
  }

  template <class T>
  void get(T& value) {
    if constexpr (requires { value.read(*this); }) {
      value.read(*this);
    } else if constexpr (std::is_arithmetic_v<T>) {
      get_number(value);
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(next<std::underlying_type_t<T>>());
    } else if constexpr (detail::kIs<T, std::chrono::duration>) {
      value = T{next<typename T::rep>()};
    } else if constexpr (detail::kIs<T, std::shared_ptr>) {
      using Held = std::remove_const_t<typename T::element_type>;
      value = std::make_shared<Held>(next<Held>());
    } else if constexpr (detail::kIs<T, std::optional>) {
      value = next<bool>() ? T{next<typename T::value_type>()} : T{};
    } else if constexpr (detail::kIs<T, std::variant>) {
      get_alternative(value, varint());
    } else if constexpr (detail::Bitset<T>) {
      value.reset();
      for (std::size_t bit = 0; bit < value.size(); bit += 64) {
        value |= T{varint()} << bit;
      }
    } else if constexpr (detail::ByteString<T>) {
      const ByteView taken = view(varint());
      value.assign(taken.begin(), taken.end());
    } else if constexpr (detail::Container<T>) {
      get_elements(value);
    } else {
      detail::each_member(value, edition_, [this](auto& member) { this->get(member); });
    }
  }

 private:
  [[gnu::noinline]] std::uint64_t varint_by_bytes() {
    std::uint64_t value = 0;
    for (std::size_t i = 0; i < kLongestVarint && i < rest_.size(); ++i) {
      value |= static_cast<std::uint64_t>(rest_[i] & 0x7F) << (7 * i);
      if (rest_[i] < 0x80) {
        rest_ = rest_.subspan(i + 1);
        return value;
      }
    }
    fail();
    return 0;
  }

  template <class T>
  void get_number(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = next<std::uint8_t>() != 0;
    } else if constexpr (detail::FixedWidth<T>) {
      raw(&value, sizeof value);
    } else if constexpr (std::is_signed_v<T>) {
      const std::uint64_t zigzag = varint();
      narrow(static_cast<std::int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1))), value);
    } else {
      narrow(varint(), value);
    }
  }

  template <class Wide, class T>
  void narrow(Wide wide, T& value) {
    value = static_cast<T>(wide);
    if (!std::in_range<T>(wide)) {
      fail();
    }
  }

  template <class T, std::size_t kIndex = 0>
  void get_alternative(T& value, std::uint64_t index) {
    if constexpr (kIndex == std::variant_size_v<T>) {
      fail();
    } else if (index == kIndex) {
      get(value.template emplace<kIndex>());
    } else {
      get_alternative<T, kIndex + 1>(value, index);
    }
  }

  template <class T>
  void get_elements(T& all) {
    all.clear();
    const std::uint64_t count = varint();
    if (count > left() || count > all.max_size()) {
      fail();
    } else if constexpr (detail::kIs<T, std::vector>) {
      constexpr std::size_t kMostBytesOnTrust = 64 << 10;  // The count may be false.
      all.reserve(std::min<std::size_t>(count, kMostBytesOnTrust / sizeof(typename T::value_type)));
    }
    for (std::uint64_t i = 0; i < count && ok_; ++i) {
      if constexpr (requires { typename T::mapped_type; }) {
        get(all[next<typename T::key_type>()]);
      } else if constexpr (requires { typename T::key_type; }) {
        all.insert(next<typename T::key_type>());
      } else {
        get(all.emplace_back());
      }
    }
  }

  ByteView rest_;
  std::uint8_t edition_;
  bool ok_ = true;
};

template <class T>
[[nodiscard]] Bytes encode(const T& value, std::uint8_t edition = kNewestEdition) {
  Writer writer(0, edition);
  writer.put(value);
  return writer.take();
}

// Empty unless `bytes` are exactly one T.
template <class T>
[[nodiscard]] std::optional<T> decode(ByteView bytes, std::uint8_t edition = kNewestEdition) {
  Reader reader(bytes, edition);
  std::optional<T> value(std::in_place);
  reader.get(*value);
  if (!reader.ok() || reader.left() != 0) {
    value.reset();
  }
  return value;
}

// The digest of `value` in the oldest edition that loses nothing of it. So a value keeps its digest
// when its type gains fields.
template <class T>
[[nodiscard]] Digest lasting_digest(const T& value) {
  for (std::uint8_t edition = 1; edition < kNewestEdition; ++edition) {
    if (const Bytes bytes = encode(value, edition); decode<T>(bytes, edition) == value) {
      return digest(bytes);
    }
  }
  return digest(encode(value));
}

}  // namespace wam::serial
