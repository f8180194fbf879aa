// Reads a CSV file row by row, as programs write it or as spreadsheets save it: commas, semicolons
// or tabs; decimal points or commas; a byte-order mark; any line ending; a title above the header;
// columns in any case and order; extra columns; empty rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

namespace wam {

// Every failure is an Error that names the file, the line and the cause. Memory does not grow with
// the file. Not thread-safe.
class CsvReader {
 public:
  using Names = std::initializer_list<std::string_view>;

  // Below, `column` is an index into `required` followed by `optional`. Names are in lower case.
  CsvReader(const std::filesystem::path& path, Names required, Names optional = {});

  // Moves to the next row that has any text. False at the end of the file.
  [[nodiscard]] bool next_row();

  [[nodiscard]] bool has(std::size_t column) const { return places_[column] < width_; }
  // Without surrounding blanks, and empty if the column is absent. Valid until next_row().
  [[nodiscard]] std::string_view text(std::size_t column) const {
    return places_[column] < fields_.size() ? fields_[places_[column]] : std::string_view{};
  }
  [[nodiscard]] std::int64_t integer(std::size_t column, std::int64_t least,
                                     std::int64_t most) const;
  // If both readings of 1,234 are in range, next_row() fails at the end of a file in which no other
  // number shows what the mark means.
  [[nodiscard]] double number(std::size_t column, double least, double most);
  // Between commas 1.234 is taken as programs write it, until this says that a person did.
  void doubt_points() { points_in_doubt_ = true; }

  // For a caller with a quicker way through the commonest rows: some of the text that follows, if
  // the file has commas, points and just the named columns in their order. It may end anywhere.
  [[nodiscard]] std::string_view plain_text() const {
    return {buffer_.data() + begin_, plain_ && decimal_mark_ != ',' ? end_ - begin_ : 0};
  }
  // Passes a row at its start, with its line ending. It has no fields, but fail() names its line.
  void pass_plain_row(std::size_t size, bool has_point) {
    begin_ += size;
    ++line_;
    decimal_mark_ = has_point ? '.' : decimal_mark_;
  }

  [[noreturn]] void fail(std::string_view cause) const;
  // Says: COLUMN "TEXT" `cause`.
  [[noreturn]] void fail(std::size_t column, std::string_view cause) const;

  [[nodiscard]] std::size_t line() const { return line_; }
  [[nodiscard]] std::uint64_t bytes_read() const { return consumed_ + begin_; }

 private:
  bool refill();
  bool next_line(std::string_view& line);
  void find_header(std::size_t required);
  std::size_t match_header(std::size_t required);
  void weigh_mark(std::size_t column, bool thousands_in_range);
  void split_plain(std::string_view line);
  void split_quoted(std::string_view line, bool may_continue);

  std::string path_;
  std::ifstream file_;
  std::vector<char> buffer_;
  std::size_t begin_ = 0;  // The unread part of buffer_.
  std::size_t end_ = 0;
  std::uint64_t consumed_ = 0;  // Bytes before buffer_.
  std::size_t line_ = 0;

  char line_end_ = '\n';
  char separator_ = ',';
  bool plain_ = false;
  char decimal_mark_ = 0;  // Set by the first number that has one.
  bool mark_is_sure_ = false;
  bool points_in_doubt_ = false;
  std::string doubt_;  // The failure, unless the mark becomes sure.

  std::vector<std::string> names_;
  std::vector<std::size_t> places_;  // For each name, its index among fields_.
  std::size_t width_ = 0;            // Of the header.
  std::vector<std::string_view> fields_;
  std::vector<std::string> unquoted_;  // What fields_ points to in a row with quotes.
};

// `text` as one field of a comma-separated row, in quotes if it needs them. What a spreadsheet
// would take for a formula gets an apostrophe in front.
[[nodiscard]] std::string csv_field(std::string_view text);

// The text that csv_field() was given, from a field as it was read.
[[nodiscard]] std::string_view without_formula_guard(std::string_view field);

}  // namespace wam
