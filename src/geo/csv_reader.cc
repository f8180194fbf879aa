#include "geo/csv_reader.h"

#include <csv.h>
#include <fmt/format.h>
#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cerrno>
#include <cstring>
#include <limits>
#include <span>
#include <system_error>

#include "base/error.h"
#include "geo/number_text.h"

namespace wam {
namespace {

constexpr std::size_t kBufferBytes = 256 << 10;  // Also the longest row.
constexpr std::size_t kMostTitleLines = 50;
constexpr std::size_t kLongestQuotation = 60;
constexpr std::size_t kAbsent = std::numeric_limits<std::size_t>::max();

bool is_blank(char c) { return c == ' ' || c == '\t' || c == '\r'; }

inline std::string_view trimmed(std::string_view text) {
  while (!text.empty() && is_blank(text.front())) {
    text.remove_prefix(1);
  }
  while (!text.empty() && is_blank(text.back())) {
    text.remove_suffix(1);
  }
  return text;
}

bool has_text(std::string_view field) { return !field.empty(); }

inline std::string_view without_plus(std::string_view text) {
  return text.starts_with('+') && !text.starts_with("+-") ? text.substr(1) : text;
}

class LineParser {
 public:
  LineParser(char separator, unsigned char options) {
    csv_init(&parser_, CSV_REPALL_NL | options);
    csv_set_delim(&parser_, static_cast<unsigned char>(separator));
    csv_set_space_func(&parser_, [](unsigned char c) { return c == ' ' || c == '\r' ? 1 : 0; });
    csv_set_term_func(&parser_, [](unsigned char c) { return c == '\n' ? 1 : 0; });
  }
  ~LineParser() { csv_free(&parser_); }
  LineParser(const LineParser&) = delete;
  LineParser& operator=(const LineParser&) = delete;

  // False if the line is malformed.
  bool parse(std::string_view line, void (*on_field)(void*, std::size_t, void*),
             void (*on_row)(int, void*), void* to) {
    return csv_parse(&parser_, line.data(), line.size(), on_field, on_row, to) == line.size() &&
           csv_parse(&parser_, "\n", 1, on_field, on_row, to) == 1;
  }

 private:
  csv_parser parser_{};
};

}  // namespace

CsvReader::CsvReader(const std::filesystem::path& path, Names required, Names optional)
    : path_(path.string()),
      file_(path, std::ios::binary),
      buffer_(kBufferBytes),
      names_(required.begin(), required.end()) {
  if (!file_) {
    throw Error("{}: cannot open: {}", path_, std::generic_category().message(errno));
  }
  names_.insert(names_.end(), optional.begin(), optional.end());
  refill();
  const std::string_view start(buffer_.data(), end_);
  if (start.find('\0') != std::string_view::npos) {
    throw Error("{}: is UTF-16 or not text at all; save it as \"CSV UTF-8\"", path_);
  }
  if (start.starts_with("\xEF\xBB\xBF")) {
    begin_ = 3;
  }
  const std::size_t first_end = start.find_first_of("\r\n");
  if (first_end != std::string_view::npos &&
      start.find_first_not_of('\r', first_end) != start.find('\n')) {
    line_end_ = '\r';
  }
  find_header(required.size());
}

bool CsvReader::refill() {
  std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  consumed_ += begin_;
  end_ -= begin_;
  begin_ = 0;
  if (end_ == buffer_.size()) {
    throw Error("{}:{}: the line is longer than {} bytes", path_, line_ + 1, kBufferBytes);
  }
  file_.read(buffer_.data() + end_, static_cast<std::streamsize>(buffer_.size() - end_));
  if (file_.bad()) {
    throw Error("{}: cannot read: {}", path_, std::generic_category().message(errno));
  }
  end_ += static_cast<std::size_t>(file_.gcount());
  return file_.gcount() > 0;
}

bool CsvReader::next_line(std::string_view& line) {
  const auto unread = [this] { return std::string_view(buffer_.data() + begin_, end_ - begin_); };
  std::size_t size = unread().find(line_end_);
  while (size == std::string_view::npos && refill()) {
    size = unread().find(line_end_);
  }
  if (begin_ == end_) {
    return false;
  }
  line = unread().substr(0, size);
  begin_ = std::min(end_, begin_ + line.size() + 1);
  ++line_;
  return true;
}

void CsvReader::find_header(std::size_t required) {
  std::size_t best_count = 0;
  std::string complaint = fmt::format("{}: no header row with the columns {}", path_,
                                      fmt::join(std::span(names_).first(required), ","));
  for (std::string_view line; line_ < kMostTitleLines && next_line(line);) {
    for (const char separator : {',', ';', '\t', '|'}) {
      separator_ = separator;
      split_quoted(line, false);
      const std::size_t count = match_header(required);
      if (count == required) {
        width_ = fields_.size();
        plain_ = separator == ',' && line_end_ == '\n' && width_ == names_.size() &&
                 std::ranges::is_sorted(places_);
        return;
      }
      if (count > best_count) {
        best_count = count;
        const auto missing = std::ranges::find(places_, kAbsent) - places_.begin();
        complaint = fmt::format("{}:{}: the header has no column \"{}\"", path_, line_,
                                names_[static_cast<std::size_t>(missing)]);
      }
    }
  }
  throw Error("{}", complaint);
}

std::size_t CsvReader::match_header(std::size_t required) {
  places_.assign(names_.size(), kAbsent);
  std::size_t count = 0;
  for (std::size_t place = 0; place < fields_.size(); ++place) {
    std::string field(fields_[place]);
    boost::trim_if(field, boost::is_any_of(" ?:\xC2\xA0"));  // The last two make a no-break space.
    std::ranges::replace(field, ' ', '_');
    const auto name = std::ranges::find_if(
        names_, [&](const std::string& wanted) { return boost::iequals(wanted, field); });
    if (name == names_.end()) {
      continue;
    }
    const auto column = static_cast<std::size_t>(name - names_.begin());
    if (places_[column] != kAbsent) {
      fail(fmt::format("the header has two columns \"{}\"", *name));
    }
    places_[column] = place;
    count += column < required ? 1 : 0;
  }
  return count;
}

bool CsvReader::next_row() {
  for (std::string_view line; next_line(line);) {
    if (line.find('"') == std::string_view::npos) {
      split_plain(line);
    } else {
      split_quoted(line, true);
    }
    if (fields_.size() > width_ &&
        std::ranges::any_of(std::span(fields_).subspan(width_), has_text)) {
      fail(fmt::format("{} fields where the header has {}; put quotes round a text with '{}' in it",
                       fields_.size(), width_, separator_));
    }
    if (std::ranges::any_of(fields_, has_text)) {
      return true;
    }
  }
  if (!mark_is_sure_ && !doubt_.empty()) {
    throw Error("{}", doubt_);
  }
  return false;
}

// libcsv copies each byte through a state machine, which only a row with quotes needs.
void CsvReader::split_plain(std::string_view line) {
  fields_.clear();
  for (std::size_t size = 0; size != std::string_view::npos; line.remove_prefix(size + 1)) {
    size = line.find(separator_);
    const std::string_view field = trimmed(line.substr(0, size));
    fields_.emplace_back(field.data(), field.size());
  }
}

void CsvReader::split_quoted(std::string_view line, bool may_continue) {
  struct Row {
    std::vector<std::string>& fields;
    bool ended = false;
  } row{unquoted_};
  const auto on_field = [](void* text, std::size_t size, void* to) {
    static_cast<Row*>(to)->fields.emplace_back(std::string_view(static_cast<char*>(text), size));
  };
  const auto on_row = [](int, void* to) { static_cast<Row*>(to)->ended = true; };

  // The second only judges. A field may take in further lines only if it is well formed, or a stray
  // quote would swallow rows.
  LineParser lenient(separator_, 0);
  LineParser strict(separator_, CSV_STRICT);
  unquoted_.clear();
  const std::size_t first_line = line_;
  for (std::size_t size = line.size();; size += line.size() + 1) {
    lenient.parse(line, on_field, on_row, &row);
    const bool well_formed = strict.parse(line, nullptr, nullptr, nullptr);
    if (!may_continue || (row.ended && (well_formed || line_ == first_line))) {
      break;
    }
    if (!well_formed) {
      throw Error(
          "{}:{}: a field starts with a quote and does not end with one; put the whole field in "
          "quotes, and double those inside it",
          path_, first_line);
    }
    if (size > kBufferBytes || !next_line(line)) {
      throw Error("{}:{}: a quote is opened and never closed", path_, first_line);
    }
  }
  fields_.clear();
  std::ranges::transform(unquoted_, std::back_inserter(fields_), trimmed);
}

std::int64_t CsvReader::integer(std::size_t column, std::int64_t least, std::int64_t most) const {
  const std::string_view field = without_plus(text(column));
  std::int64_t value = 0;
  // Data-frame libraries write whole numbers with ".0".
  if (!parse_integer(field.ends_with(".0") ? field.substr(0, field.size() - 2) : field, value))
      [[unlikely]] {
    fail(column, field.find("E+") == std::string_view::npos
                     ? "is not a whole number"
                     : "was rounded by a spreadsheet; format the column as text");
  }
  if (value < least || value > most) [[unlikely]] {
    fail(column, fmt::format("is not between {} and {}", least, most));
  }
  return value;
}

double CsvReader::number(std::size_t column, double least, double most) {
  const std::string_view field = without_plus(text(column));
  double value = 0;
  char mark = std::ranges::count(field, '.') > 0 ? '.' : '\0';
  if (!parse_short_decimal(field, value) && !parse_all(field, value)) [[unlikely]] {
    std::string pointed(field);
    std::ranges::replace(pointed, ',', '.');
    boost::replace_first(pointed, "\u2212", "-");  // The minus sign of some locales.
    if (!parse_all(pointed, value)) {
      fail(column, "is not a plain decimal number");
    }
    mark = field.find(',') != std::string_view::npos ? ',' : mark;
  }
  if (mark != 0 && mark != decimal_mark_) {
    if (decimal_mark_ != 0) {
      fail(column, fmt::format("has '{}' where earlier numbers have '{}'; use one decimal mark, "
                               "and no thousands separator",
                               mark, decimal_mark_));
    }
    decimal_mark_ = mark;
  }
  if (!(value >= least && value <= most)) {  // NOLINT(readability-simplify-boolean-expr): NaN.
    fail(column, fmt::format("is not between {} and {}", least, most));
  }
  if (mark != 0 && !mark_is_sure_) [[unlikely]] {
    weigh_mark(column, std::abs(value) >= 1 && value * 1000 >= least && value * 1000 <= most);
  }
  return value;
}

void CsvReader::weigh_mark(std::size_t column, bool thousands_in_range) {
  const std::string_view field = text(column);
  const std::size_t mark = field.find(decimal_mark_);
  mark_is_sure_ = !thousands_in_range || field.size() - mark != 4;
  const bool as_programs_write = separator_ == ',' && decimal_mark_ == '.' && !points_in_doubt_;
  if (!mark_is_sure_ && !as_programs_write && doubt_.empty()) {
    doubt_ = fmt::format("{}:{}: {} {:?} may have a thousands separator; write {}{} or {}0", path_,
                         line_, names_[column], field, field.substr(0, mark),
                         field.substr(mark + 1), field);
  }
}

void CsvReader::fail(std::string_view cause) const {
  throw Error("{}:{}: {}", path_, line_, cause);
}

void CsvReader::fail(std::size_t column, std::string_view cause) const {
  if (text(column).empty()) {
    fail(fmt::format("{} is empty", names_[column]));
  }
  fail(fmt::format("{} {:?} {}", names_[column], text(column).substr(0, kLongestQuotation), cause));
}

namespace {

// Apostrophes are passed over, so that a text which starts with the guard gets one too.
bool needs_formula_guard(std::string_view text) {
  const std::size_t first = text.find_first_not_of('\'');
  return first != std::string_view::npos && text.find_first_of("=+-@\t\r") == first;
}

}  // namespace

std::string_view without_formula_guard(std::string_view field) {
  return field.starts_with('\'') && needs_formula_guard(field) ? field.substr(1) : field;
}

std::string csv_field(std::string_view text) {
  std::string field = (needs_formula_guard(text) ? "'" : "") + std::string(text);
  if (field.find_first_of(",;\"\r\n") == std::string::npos) {
    return field;
  }
  std::string quoted(csv_write(nullptr, 0, field.data(), field.size()), '\0');
  csv_write(quoted.data(), quoted.size(), field.data(), field.size());
  return quoted;
}

}  // namespace wam
