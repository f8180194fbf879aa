// Latitudes and longitudes in degrees, minutes and seconds, as surveyors and charts write them.
#pragma once

#include <optional>
#include <string_view>

namespace wam {

// Whether `text` has parts or a hemisphere, and so is not meant as a plain decimal number.
[[nodiscard]] bool is_angle_text(std::string_view text);

// Whether its first number has more digits than degrees do, as 00136.205 for 1°36.205'.
[[nodiscard]] bool has_run_on_degrees(std::string_view text);

// Takes 35°54'12.3"N, N35 54 12.3, 35:54:12.3, 35-54-12.3N, 35°54.205' and 355412.3N.
// `hemispheres` is "NS" or "EW". Empty if anything would need a guess.
[[nodiscard]] std::optional<double> parse_angle_deg(std::string_view text,
                                                    std::string_view hemispheres);

}  // namespace wam
