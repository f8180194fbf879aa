#include "geo/angle_text.h"

#include <GeographicLib/DMS.hpp>
#include <regex>
#include <string>

namespace wam {

bool is_angle_text(std::string_view text) {
  constexpr std::size_t kLongest = 40;
  static const std::regex kMark(R"(\d[ -]+\d|\d *(:|d|°|º|\xB0)|^[NSEW] *\d|\d *[NSEW]$)",
                                std::regex::icase);
  return text.size() <= kLongest && std::regex_search(text.begin(), text.end(), kMark);
}

std::optional<double> parse_angle_deg(std::string_view text, std::string_view hemispheres) {
  using GeographicLib::DMS;
  static const std::regex kRunOnLatitude(R"(^([NS]?\d\d)(\d\d)(\d\d)(?!\d))");
  static const std::regex kRunOnLongitude(R"(^([EW]?\d\d\d)(\d\d)(\d\d)(?!\d))");
  static const std::regex kBetweenParts(R"((\d)[ -]+(?=\d))");
  // GeographicLib would take these for a sum, or for a double negative.
  static const std::regex kOddSign(R"(.(\+|-|−)|^(-|−).*[NSEW])", std::regex::icase);
  const bool is_latitude = hemispheres == "NS";
  std::string parts = std::regex_replace(std::string(text), kBetweenParts, "$1:");
  std::erase(parts, ' ');
  std::ranges::replace(parts, ',', '.');
  parts = std::regex_replace(parts, is_latitude ? kRunOnLatitude : kRunOnLongitude, "$1:$2:$3");
  try {
    DMS::flag kind = DMS::NONE;
    const double degrees = DMS::Decode(parts, kind);
    if (kind != (is_latitude ? DMS::LONGITUDE : DMS::LATITUDE) &&
        std::abs(degrees) <= (is_latitude ? 90 : 360) && !std::regex_search(parts, kOddSign)) {
      return degrees;
    }
    return std::nullopt;
  } catch (const GeographicLib::GeographicErr&) {
    return std::nullopt;
  }
}

}  // namespace wam
