// Makes every numeric option read a number as the CSV files do. By itself CLI11 takes a leading
// zero for octal, nothing for zero, and "nan" for a number that passes every range.
#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string>

namespace wam::cli {

// Returns the complaint, as a CLI::Validator does.
inline std::string make_plain(std::string& number) {
  if (number.empty() || number.find_first_not_of("+-.0123456789eE") != std::string::npos) {
    return "'" + number + "' is not a decimal number";
  }
  const std::size_t first = std::min(number.find_first_not_of("+-"), number.size());
  while (first + 1 < number.size() && number[first] == '0' &&
         std::isdigit(number[first + 1]) != 0) {
    number.erase(first, 1);
  }
  return {};
}

inline void read_numbers_plainly(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string name = option->get_type_name();
    const std::string type = name.substr(0, name.find(':'));
    if (option->get_expected_min() > 0 && (type == "INT" || type == "UINT" || type == "FLOAT")) {
      option->transform(CLI::Validator(make_plain, ""));
    }
  }
  for (CLI::App* command : app.get_subcommands({})) {
    read_numbers_plainly(*command);
  }
}

}  // namespace wam::cli
