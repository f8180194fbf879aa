// Options that several of the operators' commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "geo/durations.h"

namespace wam::cli {

inline void add_cluster_option(CLI::App& command, std::string& path) {
  command.add_option("--cluster", path, "The cluster file")->required()->type_name("FILE");
}

inline void add_duration_option(CLI::App& command, const std::string& name,
                                std::optional<Duration>& value, const std::string& help) {
  const auto parse = [name, &value](const std::string& text) {
    value = parse_duration(text);
    if (!value) {
      throw CLI::ValidationError(name, std::string(kDurationRule));
    }
  };
  command.add_option_function<std::string>(name, parse, help)->type_name("DURATION");
}

}  // namespace wam::cli
