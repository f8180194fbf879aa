// A report as a row of CSV, or as a BaseStation (SBS) line. docs/consumers.md lists the fields.
#pragma once

#include <optional>
#include <string>

#include "engine/report.h"

namespace wam::feed {

// With its ending. Only a live feed has `received_ns`.
[[nodiscard]] std::string csv_header(bool live);

// Each appends a line and its ending. SBS gives the time of the tick if `received` is none.
void append_csv(const engine::Report& report, std::string& out, std::optional<WallTime> received);
void append_sbs(const engine::Report& report, std::string& out, std::optional<WallTime> received);

}  // namespace wam::feed
