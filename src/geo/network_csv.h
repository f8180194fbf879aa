// The network description as files: stations.csv, beacons.csv and airports.csv in one folder.
// docs/network.md gives the columns and the limits.
#pragma once

#include <array>
#include <cstddef>
#include <filesystem>
#include <string_view>

#include "geo/csv_reader.h"
#include "geo/network.h"

namespace wam {

constexpr std::array<std::string_view, 3> kNetworkFiles{"stations.csv", "beacons.csv",
                                                        "airports.csv"};

// Whether it has any of those files.
[[nodiscard]] bool holds_network(const std::filesystem::path& folder);

// Throws Error naming the file, the line and the cause. Stations and beacons come out sorted.
[[nodiscard]] Network read_network(const std::filesystem::path& folder);
[[nodiscard]] std::vector<Station> read_stations(const std::filesystem::path& file);

enum class EnabledColumn : bool { kWhereNeeded, kAlways };

// Loses nothing but the revision. Makes the folder if need be. Throws Error, as it does if the
// folder holds a description already.
void write_network(const std::filesystem::path& folder, const Network& network,
                   EnabledColumn column = EnabledColumn::kWhereNeeded);
// The same, for a description that is known to be ours to overwrite.
void replace_network(const std::filesystem::path& folder, const Network& network,
                     EnabledColumn column = EnabledColumn::kWhereNeeded);

// Six hex digits in the reader's present row.
[[nodiscard]] Address read_address(const CsvReader& row, std::size_t column);

}  // namespace wam
