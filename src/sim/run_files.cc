#include "sim/run_files.h"

#include <fmt/compile.h>
#include <fmt/format.h>
#include <tbb/parallel_for.h>
#include <tbb/parallel_invoke.h>
#include <boost/json.hpp>
#include <cerrno>
#include <cstring>
#include <sstream>

#include "base/bytes.h"
#include "base/error.h"
#include "geo/network_csv.h"
#include "radio/reception_csv.h"

namespace wam::sim {
namespace {

namespace json = boost::json;

constexpr std::string_view kTruthHeader =
    "time_ns,aircraft,address,squawk,lat,lon,height_m,pressure_alt_ft,heard_by";
constexpr int kScenarioFileVersion = 1;

void write(std::ofstream& file, const std::filesystem::path& path, std::string_view text) {
  if (!file.write(text.data(), std::ssize(text)).flush()) {
    throw Error("{}: cannot write: {}", path.string(), std::strerror(errno));
  }
}

template <class Row, class Format>
void write_rows(std::ofstream& file, const std::filesystem::path& path,
                const std::vector<Row>& rows, Format format) {
  constexpr std::size_t kRowsPerTask = 2048;
  std::vector<std::string> parts((rows.size() + kRowsPerTask - 1) / kRowsPerTask);
  tbb::parallel_for(std::size_t{0}, parts.size(), [&](std::size_t part) {
    const std::size_t end = std::min(rows.size(), (part + 1) * kRowsPerTask);
    for (std::size_t i = part * kRowsPerTask; i < end; ++i) {
      format(rows[i], parts[part]);
    }
  });
  for (const std::string& part : parts) {
    write(file, path, part);
  }
}

// Several times faster than formatting a double.
template <std::int64_t kScale>
char* write_fixed(char* out, double value) {
  const std::int64_t scaled = std::llround(std::abs(value) * kScale);
  if (value < 0) {
    *out++ = '-';
  }
  char* point = fmt::format_to(out, FMT_COMPILE("{}"), scaled / kScale);
  out = fmt::format_to(point, FMT_COMPILE("{},"), kScale + scaled % kScale);
  *point = '.';
  return out;
}

// The columns that only some scenarios have.
void append_claims(const Reply& reply, std::string& text) {
  text += ',';
  text += reply.false_alt_ft ? std::to_string(*reply.false_alt_ft) : "";
  text += ',';
  text += reply.state.ident ? "I" : "";
  text += reply.state.on_ground ? "G" : "";
  text += reply.state.no_callsign ? "N" : "";
  text += text.ends_with(',') ? "-" : "";
}

void append_truth(const Reply& reply, WallTime start, std::string& text) {
  std::array<char, 160> row;
  char* out = fmt::format_to(row.data(), FMT_COMPILE("{},{},"), after(start, reply.sent_s).ns,
                             reply.aircraft);
  if (reply.address) {
    out = fmt::format_to(out, FMT_COMPILE("{:06X}"), *reply.address);
  }
  out = fmt::format_to(out, FMT_COMPILE(",{:04o},"), reply.squawk);
  out = write_fixed<10'000'000>(out, reply.place.geodetic.lat_deg);
  out = write_fixed<10'000'000>(out, reply.place.geodetic.lon_deg);
  out = write_fixed<100>(out, reply.place.geodetic.height_m);
  out = fmt::format_to(out, FMT_COMPILE("{},{}"), reply.pressure_alt_ft, reply.heard_by);
  text.append(row.data(), out);
}

json::object describe(const Geodetic& position) {
  return {{"lat", position.lat_deg}, {"lon", position.lon_deg}, {"height_m", position.height_m}};
}

json::object describe(const World& world, WallTime start, const Fault& fault) {
  json::object entry{{"kind", kFaultNames.at(static_cast<std::size_t>(fault.kind))},
                     {"size", fault.size}};
  const bool beacon = strikes_beacon(fault.kind);
  if (beacon) {
    entry["beacon"] = fmt::format("{:06X}", world.masts[fault.victim].address);
  } else {
    entry["station"] = world.sites[fault.victim].id;
  }
  if (is_episode(fault.kind)) {
    entry["start_ns"] = after(start, fault.start_s).ns;
    entry["end_ns"] = after(start, fault.end_s).ns;
  } else if (begins_mid_run(fault.kind)) {
    entry["start_ns"] = after(start, fault.start_s).ns;
  } else {
    const Place& place = beacon ? world.masts[fault.victim].place : world.sites[fault.victim].place;
    entry["true_position"] = describe(place.geodetic);
  }
  return entry;
}

json::object describe(const World& world, WallTime start) {
  json::object run{{"version", kScenarioFileVersion},
                   {"scenario", world.scenario.name},
                   {"seed", world.seed},
                   {"start_ns", start.ns}};
  json::array corridors;
  for (const Corridor& corridor : world.corridors) {
    corridors.push_back({{"entry", describe(world.map.place(corridor.entry, 0).geodetic)},
                         {"exit", describe(world.map.place(corridor.exit, 0).geodetic)},
                         {"half_width_m", corridor.half_width_m},
                         {"ceiling_m", corridor.ceiling_m}});
  }
  if (!corridors.empty()) {
    run["corridor"] = corridors.front();
  }
  if (corridors.size() > 1) {
    run["further_corridors"] = json::array(corridors.begin() + 1, corridors.end());
  }
  if (const Disc& area = world.interfered; area.radius_m > 0) {
    const Interference& attack = world.scenario.interference;
    json::array stations;
    for (const Site& site : world.sites) {
      if (area.holds(site.place.point)) {
        stations.emplace_back(site.id);
      }
    }
    run["interference"] = {{"centre", describe(world.map.place(area.centre, 0).geodetic)},
                           {"radius_m", area.radius_m},
                           {"stations", stations},
                           {"jam_from_ns", after(start, attack.jam_from_s).ns},
                           {"jam_until_ns", after(start, attack.jam_until_s).ns},
                           {"spoof_from_ns", after(start, attack.spoof_from_s).ns},
                           {"spoof_until_ns", after(start, attack.spoof_until_s).ns}};
  }
  json::array added;
  for (const Site& site : world.sites) {
    if (site.host) {
      added.push_back({{"station", site.id},
                       {site.on_hosts_mast ? "beside" : "near", world.sites[*site.host].id}});
    }
  }
  if (!added.empty()) {
    run["added_receivers"] = std::move(added);
  }
  json::array faults;
  for (const Fault& fault : world.faults) {
    if (fault.kind != FaultKind::kLinkStall && fault.kind != FaultKind::kBackhaulStall) {
      faults.push_back(describe(world, start, fault));
    }
  }
  run["faults"] = std::move(faults);
  return run;
}

std::string text_of(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path, std::ios::binary).rdbuf();
  return text.str();
}

// By this a later run knows that nobody has typed a survey over the network description.
constexpr std::string_view kSealKey = "network_digest";

std::string seal_of(const std::filesystem::path& folder) {
  Bytes all;
  for (const std::string_view name : kNetworkFiles) {
    std::ranges::copy(text_of(folder / name), std::back_inserter(all));
  }
  return fmt::format("{:016x}", digest(all));
}

}  // namespace

bool holds_others_files(const std::filesystem::path& folder) {
  if (!holds_network(folder) && !exists(folder / "receptions.csv") &&
      !exists(folder / "truth.csv")) {
    return false;
  }
  json::error_code unused;
  const json::value run = json::parse(text_of(folder / "scenario.json"), unused);
  const json::value* seal = run.is_object() ? run.get_object().if_contains(kSealKey) : nullptr;
  return seal == nullptr || *seal != json::string(seal_of(folder));
}

RunFiles::RunFiles(const std::filesystem::path& folder, const World& world, WallTime start,
                   Contents contents)
    : folder_(folder),
      start_(start),
      claims_(world.scenario.eventful()),
      stations_(world.scenario.list_stations != 0) {
  replace_network(folder, world.network());
  json::object run = describe(world, start);
  run[kSealKey] = seal_of(folder);
  std::ofstream scenario(folder / "scenario.json");
  write(scenario, folder / "scenario.json", json::serialize(run) + '\n');
  truth_.open(folder / "truth.csv");
  write(truth_, folder / "truth.csv",
        fmt::format("{}{}{}\n", kTruthHeader, claims_ ? ",false_alt_ft,state" : "",
                    stations_ ? ",stations" : ""));
  if (contents == Contents::kEverything) {
    receptions_.open(folder / "receptions.csv");
    write(receptions_, folder / "receptions.csv", kReceptionsHeader);
  }
}

void RunFiles::append(const Slice& slice) {
  tbb::parallel_invoke(
      [&] {
        write_rows(truth_, folder_ / "truth.csv", slice.replies,
                   [&](const Reply& reply, std::string& text) {
                     append_truth(reply, start_, text);
                     if (claims_) {
                       append_claims(reply, text);
                     }
                     if (stations_) {
                       fmt::format_to(std::back_inserter(text), ",{}",
                                      fmt::join(reply.stations, " "));
                     }
                     text += '\n';
                   });
      },
      [&] {
        if (receptions_.is_open()) {
          write_rows(receptions_, folder_ / "receptions.csv", slice.receptions, append_csv);
        }
      });
}

}  // namespace wam::sim
