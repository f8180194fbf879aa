// The options that choose the format and area of reports, for every command that prints them.
#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

#include "base/error.h"
#include "feed/writer.h"

namespace wam::cli {

// `source` must outlive `command`, as must `options` below.
inline void add_source_options(CLI::App& command, feed::asterix::SourceId& source) {
  command.add_option("--sac", source.sac, "ASTERIX system area code (default 0)")
      ->check(CLI::Range(0, 255));
  command.add_option("--sic", source.sic, "ASTERIX system identification code (default 1)")
      ->check(CLI::Range(0, 255));
}

inline void add_writer_options(CLI::App& command, feed::WriterOptions& options) {
  using enum feed::OutputFormat;
  static const std::map<std::string, feed::OutputFormat> kFormats{
      {"json", kJson},       {"csv", kCsv},         {"sbs", kSbs},
      {"geojson", kGeoJson}, {"asterix", kAsterix}, {"none", kNone}};
  command
      .add_option_function<std::string>(
          "--format", [&options](const std::string& name) { options.format = kFormats.at(name); },
          "What to write on standard output (default json)")
      ->check(CLI::IsMember(kFormats));
  CLI::Option* area =
      command
          .add_option_function<std::string>(
              "--area",
              [&options](const std::string& text) { options.area = feed::parse_area(text); },
              "Only reports inside these bounds, in degrees")
          ->type_name("SOUTH,WEST,NORTH,EAST");
  add_source_options(command, options.source);
  command
      .add_option_function<std::string>(
          "--asterix-areas",
          [&options](const std::string& file) {
            options.sources = feed::asterix::read_sources(file);
          },
          "Split ASTERIX into the areas of this file (see `wam network areas`)")
      ->type_name("FILE")
      ->excludes(area)
      ->excludes("--sac")
      ->excludes("--sic");
  // CLI11 takes options in the order in which they were added, so the other sources are known.
  const auto name_adsb_source = [&options](const std::vector<int>& codes) {
    const feed::asterix::SourceId id{static_cast<std::uint8_t>(codes.at(0)),
                                     static_cast<std::uint8_t>(codes.at(1))};
    if (options.sources.empty()
            ? id == options.source
            : std::ranges::count(options.sources, id, &feed::asterix::Source::id) > 0) {
      throw Error("--adsb-source {}/{} is taken by CAT020; a tracker tells its sensors apart by it",
                  id.sac, id.sic);
    }
    options.adsb_source = id;
  };
  command
      .add_option_function<std::vector<int>>(
          "--adsb-source", name_adsb_source,
          "Add ADS-B to ASTERIX, as CAT021 and CAT023 of this source")
      ->delimiter('/')
      ->expected(2)
      ->allow_extra_args(false)
      ->check(CLI::Range(0, 255))
      ->option_text("SAC/SIC");
}

}  // namespace wam::cli
