// receptions.csv: station,arrival_ns,frame,signal_dbfs,delivered_ns.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "geo/csv_reader.h"
#include "radio/reception.h"

namespace wam {

// Streams the rows in the order of the file. It does not check that they are sorted, or that their
// stations exist: a caller that cares calls fail(). Throws Error naming file, line and cause.
class ReceptionReader {
 public:
  // The first 11 digits of a time, which the next rows' mostly share.
  struct TimeHead {
    std::array<std::uint64_t, 2> text{};
    std::int64_t ns = kLatestTimeNs;
  };

  explicit ReceptionReader(const std::filesystem::path& path);

  // False at the end of the file. `from_beacon` comes out false.
  [[nodiscard]] bool next(Reception& reception);

  // Throws an Error about the row last read.
  [[noreturn]] void fail(std::string_view cause) const { rows_.fail(cause); }

  [[nodiscard]] std::uint64_t bytes_read() const { return rows_.bytes_read(); }

 private:
  CsvReader rows_;
  TimeHead arrival_;
  TimeHead delivered_;
};

constexpr std::string_view kReceptionsHeader =
    "station,arrival_ns,frame,signal_dbfs,delivered_ns\n";

// Appends one row and its newline. The signal has one decimal, or two where it needs them.
void append_csv(const Reception& reception, std::string& out);

}  // namespace wam
