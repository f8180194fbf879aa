#include "radio/reception_csv.h"

#include <fmt/compile.h>
#include <array>
#include <bit>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <limits>
#include <utility>

#include "geo/number_text.h"
#include "radio/frame_text.h"

namespace wam {
namespace {

enum Column : std::size_t { kStation, kArrival, kFrame, kSignal, kDelivered };

constexpr double kLargestSignalDb = 327;  // What signal_centi_dbfs can hold.

std::int16_t to_centi(double dbfs) {
  return static_cast<std::int16_t>(100 * dbfs + (dbfs < 0 ? -0.5 : 0.5));
}

std::uint64_t word_at(const char* text) {
  std::uint64_t word = 0;
  std::memcpy(&word, text, sizeof word);
  return word;
}

// Takes the fields of a row as programs write it. It checks no bounds, so it needs room to overrun.
class PlainRow {
 public:
  using TimeHead = ReceptionReader::TimeHead;

  static constexpr std::size_t kRoom = 112;

  explicit PlainRow(const char* text) : first_(text), next_(text) {}

  // False for anything unusual, right or wrong, which is left to the general reader.
  [[gnu::flatten]] bool parse(Reception& reception, TimeHead& arrival, TimeHead& delivered) {
    return station(reception.station) && time(reception.arrival.ns, arrival) && pass(',') &&
           frame(reception.frame) && signal(reception.signal_centi_dbfs) &&
           time(reception.delivered.ns, delivered) && (pass('\n') || (pass('\r') && pass('\n')));
  }

  [[nodiscard]] std::size_t size() const { return static_cast<std::size_t>(next_ - first_); }
  [[nodiscard]] bool has_point() const { return has_point_; }

 private:
  bool pass(char expected) {
    const bool found = *next_ == expected;
    next_ += found ? 1 : 0;
    return found;
  }

  // A field of up to seven characters, and its comma. Empty if it is longer.
  std::string_view short_field() {
    constexpr std::uint64_t kEachByte = 0x0101010101010101;
    const std::uint64_t word = word_at(next_) ^ ',' * kEachByte;
    const std::size_t size =
        std::countr_zero((word - kEachByte) & ~word & 0x80 * kEachByte) / 8 % 8;
    return {std::exchange(next_, next_ + size + 1), size};
  }

  bool station(StationId& id) {
    const std::string_view field = short_field();
    std::uint64_t faults = 0;
    id = field.empty() ? 0
                       : static_cast<StationId>(first_digits(field.data(), field.size(), faults));
    return faults == 0 && id != 0;
  }

  bool time(std::int64_t& ns, TimeHead& head) {
    constexpr std::int64_t kHeadUnit = 100'000'000;
    const char* const text = std::exchange(next_, next_ + kTimeDigits);
    std::uint64_t faults = 0;
    const auto tail = static_cast<std::int64_t>(first_digits(text + 11, 8, faults));
    if (((word_at(text) ^ head.text[0]) | (word_at(text + 3) ^ head.text[1])) != 0) {
      if (!parse_integer({text, kTimeDigits}, ns) || ns <= 0) {
        return false;
      }
      head = {{word_at(text), word_at(text + 3)}, ns - ns % kHeadUnit};
    }
    ns = head.ns + (head.ns < kLatestTimeNs ? tail : 0);
    return faults == 0 && ns < kLatestTimeNs;
  }

  bool frame(Frame& frame) {
    const std::uint64_t code = word_at(next_) ^ word_at("0000,   ");
    if ((code & 0xFF'F8F8F8F8) == 0) {
      const std::uint64_t pairs = code << 4 | code >> 8;
      frame = {2, {static_cast<std::uint8_t>(pairs), static_cast<std::uint8_t>(pairs >> 16)}};
      next_ += 5;
      return true;
    }
    // The other lengths come in no order, so they are told apart without a branch.
    const auto not_code = static_cast<std::size_t>(next_[4] != ',');
    const std::size_t size = 4 + not_code * (10 + 14 * static_cast<std::size_t>(next_[14] != ','));
    return parse_padded_frame(std::exchange(next_, next_ + size), size, frame) && pass(',');
  }

  bool signal(std::int16_t& centi_dbfs) {
    const std::uint64_t usual = word_at(next_) ^ word_at("-00.0,  ");
    if (((usual | (usual + 0x06'00'06'06'00)) & 0xFF'F0'FF'F0'F0'FF) == 0) {
      const auto digit = [=](int place) { return static_cast<int>(usual >> 8 * place & 0xF); };
      centi_dbfs = static_cast<std::int16_t>(-1000 * digit(1) - 100 * digit(2) - 10 * digit(4));
      has_point_ = true;
      next_ += 6;
      return true;
    }
    const std::string_view field = short_field();
    double dbfs = 0;
    if (!parse_short_decimal(field, dbfs) || std::abs(dbfs) > kLargestSignalDb) {
      return false;
    }
    has_point_ = std::ranges::count(field, '.') > 0;
    centi_dbfs = to_centi(dbfs);
    return true;
  }

  const char* first_;
  const char* next_;
  bool has_point_ = false;
};

using FourDigits = std::array<char, 4>;
constexpr auto kFourDigits = [] {
  std::array<FourDigits, 10'000> all{};
  for (std::size_t value = 0; value < all.size(); ++value) {
    const auto digit = [=](std::size_t unit) { return static_cast<char>('0' + value / unit % 10); };
    all[value] = {digit(1000), digit(100), digit(10), digit(1)};
  }
  return all;
}();

// Half of a row is times, which have 19 digits as a rule.
char* write_time(std::int64_t ns, char* out) {
  if (ns < 1'000'000'000'000'000'000) {
    return fmt::format_to(out, FMT_COMPILE("{}"), ns);
  }
  auto rest = static_cast<std::uint64_t>(ns);
#pragma GCC unroll 4
  for (std::size_t end = kTimeDigits; end > 3; end -= 4, rest /= 10'000) {
    std::memcpy(out + end - 4, kFourDigits[rest % 10'000].data(), 4);
  }
  std::memcpy(out, &kFourDigits[rest][1], 3);
  return out + kTimeDigits;
}

}  // namespace

ReceptionReader::ReceptionReader(const std::filesystem::path& path)
    : rows_(path, {"station", "arrival_ns", "frame", "signal_dbfs", "delivered_ns"}) {}

bool ReceptionReader::next(Reception& reception) {
  reception.from_beacon = false;
  if (const std::string_view text = rows_.plain_text(); text.size() >= PlainRow::kRoom) {
    if (PlainRow row(text.data()); row.parse(reception, arrival_, delivered_)) {
      rows_.pass_plain_row(row.size(), row.has_point());
      return true;
    }
  }
  if (!rows_.next_row()) {
    return false;
  }
  reception.station =
      static_cast<StationId>(rows_.integer(kStation, 1, std::numeric_limits<StationId>::max()));
  reception.arrival.ns = rows_.integer(kArrival, 0, kLatestTimeNs - 1);
  reception.delivered.ns = rows_.integer(kDelivered, 0, kLatestTimeNs - 1);
  reception.signal_centi_dbfs =
      to_centi(rows_.number(kSignal, -kLargestSignalDb, kLargestSignalDb));

  const std::optional<Frame> frame = parse_frame(rows_.text(kFrame));
  if (!frame) {
    rows_.fail(kFrame, "is neither 14 or 28 hex digits nor 4 octal digits");
  }
  reception.frame = *frame;
  return true;
}

void append_csv(const Reception& reception, std::string& out) {
  std::array<char, 96> row;  // The longest has 91.
  char* end = fmt::format_to(row.data(), FMT_COMPILE("{},"), reception.station);
  end = write_time(reception.arrival.ns, end);
  *end++ = ',';
  end = write_frame(reception.frame, end);
  *end++ = ',';
  if (reception.signal_centi_dbfs < 0) {
    *end++ = '-';
  }
  const int signal = std::abs(reception.signal_centi_dbfs);
  end = fmt::format_to(end, FMT_COMPILE("{}.{}"), signal / 100, signal / 10 % 10);
  if (signal % 10 != 0) {
    *end++ = static_cast<char>('0' + signal % 10);
  }
  *end++ = ',';
  end = write_time(reception.delivered.ns, end);
  *end++ = '\n';
  out.append(row.data(), static_cast<std::size_t>(end - row.data()));
}

}  // namespace wam
