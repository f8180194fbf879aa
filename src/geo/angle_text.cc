#include "geo/angle_text.h"

#include <GeographicLib/DMS.hpp>
#include <regex>
#include <string>

#include "geo/number_text.h"

namespace wam {
namespace {

// PDFs and word processors have dashes and spaces of their own.
std::string with_plain_signs(std::string_view text) {
  static const std::regex kDash("\u2010|\u2011|\u2012|\u2013|\u2014|\u2212");
  static const std::regex kSpace("\u00A0|\u2007|\u2009|\u200A|\u202F");
  return std::regex_replace(std::regex_replace(std::string(text), kDash, "-"), kSpace, " ");
}

// GeographicLib also adds and subtracts, and passes over some signs. So its result must be just the
// numbers that are written, as degrees, minutes and seconds, in the hemisphere that is named.
bool is_as_written(const std::string& parts, double degrees) {
  static const std::regex kNumber(R"(\d+(\.\d+)?)");
  double written = 0;
  double unit = 1;
  for (std::sregex_iterator each(parts.begin(), parts.end(), kNumber), end; each != end; ++each) {
    double number = 0;
    parse_all(each->str(), number);
    written += number * unit;
    unit /= 60;
  }
  if (parts.find_first_of("NEne") == std::string::npos &&
      (degrees < 0 || parts.find_first_of("SWsw") != std::string::npos)) {
    written = -written;
  }
  return std::abs(written - degrees) < 1e-10;
}

}  // namespace

bool is_angle_text(std::string_view text) {
  constexpr std::size_t kLongest = 40;
  static const std::regex kMark(R"(\d[ -]+\d|\d *(:|d|°|º|\xB0)|^[NSEW] *\d|\d *[NSEW] *$)",
                                std::regex::icase);
  return text.size() <= kLongest && std::regex_search(with_plain_signs(text), kMark);
}

bool has_run_on_degrees(std::string_view text) {
  constexpr std::string_view kDigits = "0123456789";
  const std::string_view number =
      text.substr(std::min(text.find_first_of("0123456789.,"), text.size()));
  return std::min(number.find_first_not_of(kDigits), number.size()) > 3;
}

std::optional<double> parse_angle_deg(std::string_view text, std::string_view hemispheres) {
  using GeographicLib::DMS;
  static const std::regex kRunOnLatitude(R"(^([NS]?\d\d)(\d\d)(\d\d)(?!\d))");
  static const std::regex kRunOnLongitude(R"(^([EW]?\d\d\d)(\d\d)(\d\d)(?!\d))");
  static const std::regex kBetweenParts(R"((\d)[ -]+(?=\d))");
  const bool is_latitude = hemispheres == "NS";
  std::string parts = std::regex_replace(with_plain_signs(text), kBetweenParts, "$1:");
  std::erase(parts, ' ');
  std::ranges::replace(parts, ',', '.');
  parts = std::regex_replace(parts, is_latitude ? kRunOnLatitude : kRunOnLongitude, "$1:$2:$3");
  try {
    DMS::flag kind = DMS::NONE;
    const double degrees = DMS::Decode(parts, kind);
    if (kind != (is_latitude ? DMS::LONGITUDE : DMS::LATITUDE) &&
        std::abs(degrees) <= (is_latitude ? 90 : 360) && !has_run_on_degrees(parts) &&
        is_as_written(parts, degrees)) {
      return degrees;
    }
    return std::nullopt;
  } catch (const GeographicLib::GeographicErr&) {
    return std::nullopt;
  }
}

}  // namespace wam
