#include "base/serial.h"

#include <gtest/gtest.h>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "base/envelope.h"

namespace wam {
namespace {

enum class Colour : std::uint8_t { kRed, kGreen };

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Sample {
  std::optional<std::int32_t> level;
  std::string name;
  std::vector<std::uint64_t> counts;
  std::map<std::string, std::pair<double, Colour>> table;
  std::variant<Nothing, std::set<int>, std::deque<float>> choice;
  std::array<std::uint16_t, 2> pair{};
  std::chrono::nanoseconds wait{};

  bool operator==(const Sample&) const = default;
};

Sample sample() {
  return {-3,
          "abc",
          {1, 300},
          {{"k", {1.5, Colour::kGreen}}},
          std::set<int>{4, -4},
          {7, 65535},
          std::chrono::seconds(2)};
}

TEST(Serial, FollowsTheDocumentedRules) {
  EXPECT_EQ(serial::encode(std::uint32_t{300}), (Bytes{0xAC, 0x02}));
  EXPECT_EQ(serial::encode(std::int64_t{-2}), (Bytes{0x03}));
  EXPECT_EQ(serial::encode(std::uint8_t{200}), (Bytes{200}));
  EXPECT_EQ(serial::encode(std::string("hi")), (Bytes{2, 'h', 'i'}));
  EXPECT_EQ(serial::encode(std::optional<int>{1}), (Bytes{1, 2}));
  EXPECT_EQ(serial::encode(1.0F), (Bytes{0, 0, 0x80, 0x3F}));
}

TEST(Serial, DecodesWhatItEncoded) {
  EXPECT_EQ(serial::decode<Sample>(serial::encode(sample())), sample());
}

TEST(Serial, RefusesEveryTruncationAndTrailingBytes) {
  Bytes bytes = serial::encode(sample());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(serial::decode<Sample>(ByteView(bytes).first(size))) << size;
  }
  bytes.push_back(0);
  EXPECT_FALSE(serial::decode<Sample>(bytes));
}

TEST(Serial, RefusesACountOrNumberThatCannotFit) {
  EXPECT_FALSE(serial::decode<std::vector<double>>(serial::encode(std::uint64_t{1} << 40)));
  EXPECT_FALSE(serial::decode<std::uint16_t>(serial::encode(std::uint32_t{70000})));
}

TEST(Envelope, NoticesEveryFlippedBit) {
  constexpr Format kFormat{{'T', 'S', 'T'}, 1};
  const Bytes bytes = pack(kFormat, sample());
  EXPECT_EQ(unpack<Sample>(kFormat, bytes), sample());
  for (std::size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    Bytes damaged = bytes;
    damaged[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(unpack<Sample>(kFormat, damaged)) << bit;
  }
}

struct Before {
  int kept = 0;
};
struct Grown {
  int kept = 0;
  serial::Edition<2> edition_2;
  int added = 7;

  bool operator==(const Grown&) const = default;
};

TEST(Envelope, AnEarlierEditionLacksTheLaterFieldsAtAnyDepth) {
  constexpr Format kFormat{{'T', 'S', 'T'}, 2, Versions::kEditions};
  const std::vector<Grown> grown{{.kept = 1, .added = 2}, {.kept = 3, .added = 4}};
  const Bytes old = pack({kFormat.tag, 1}, std::vector<Before>{{1}, {3}});
  EXPECT_EQ(pack(kFormat.at(1), grown), old);
  EXPECT_EQ(unpack<std::vector<Grown>>(kFormat, old), (std::vector<Grown>{{1}, {3}}));
  EXPECT_EQ(unpack<std::vector<Grown>>(kFormat, pack(kFormat, grown)), grown);
}

TEST(Serial, AValueKeepsItsDigestWhenItsTypeGainsFields) {
  EXPECT_EQ(serial::lasting_digest(Grown{5}), digest(serial::encode(Before{5})));
  EXPECT_NE(serial::lasting_digest(Grown{.kept = 5, .added = 6}), serial::lasting_digest(Grown{5}));
}

TEST(Envelope, TellsAnotherVersionFromDamage) {
  const Bytes bytes = wrap({{'T', 'S', 'T'}, 2}, {});
  EXPECT_EQ(std::get<Unwrapping>(unwrap({{'T', 'S', 'T'}, 1}, bytes)), Unwrapping::kOtherVersion);
}

}  // namespace
}  // namespace wam
