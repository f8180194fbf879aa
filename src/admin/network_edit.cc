#include "admin/network_edit.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>

#include "base/contains.h"
#include "base/error.h"
#include "base/serial.h"
#include "geo/network_csv.h"
#include "geo/network_review.h"
#include "net/files.h"
#include "recording/reference_point.h"
#include "recording/settings_log.h"
#include "recording/whole_file.h"

namespace wam::admin {
namespace {

constexpr const char* kRevisionFile = "revision.txt";
constexpr const char* kReferenceFile = "reference.csv";
constexpr const char* kMaintenanceFile = "maintenance";
constexpr Format kMaintenanceFormat{{'W', 'K', 'M'}, 1};

Digest digest_of(const Network& network) { return digest(serial::encode(network)); }

// A folder may be applied to two centres, each of which numbers its own revisions.
std::map<std::uint64_t, std::string> lines_by_cluster(const std::filesystem::path& folder) {
  std::map<std::uint64_t, std::string> lines;
  std::ifstream file(folder / kRevisionFile);
  for (std::string line; std::getline(file, line);) {
    std::uint32_t number = 0;
    if (std::uint64_t cluster = 0; std::istringstream(line) >> number >> std::hex >> cluster) {
      lines.emplace(cluster, line);
    }
  }
  return lines;
}

// A file saved with a filter on, or cut short, looks just like a wish to remove the rest.
void refuse_removals(const std::vector<std::string>& changes) {
  if (const auto count = std::ranges::count_if(changes, is_removal); count > 0) {
    throw Error(
        "this would {}, and make {} removals in all; add --remove if that is meant, or keep "
        "the row with \"no\" in a column \"enabled\"",
        *std::ranges::find_if(changes, is_removal), count);
  }
}

// A folder that does not know its revision may only add what is new.
void refuse_undoing(const recording::Settings& settings, const Network& wanted,
                    const std::optional<Revision>& edited_from) {
  constexpr const char* kRemedy =
      "`wam changes` lists the edits; make yours again in a copy from `wam network save`, or add "
      "--undo if this is meant";
  if (edited_from && edited_from->is_of_another_cluster) {
    throw Error(
        "this is an edit of revision {} of another cluster, whose description was not the one in "
        "force here; {}",
        edited_from->number, kRemedy);
  }
  if (edited_from && edited_from->number < settings.network.revision) {
    throw Error("this is an edit of revision {}, and revision {} is in force; {}",
                edited_from->number, settings.network.revision, kRemedy);
  }
  if (edited_from && edited_from->contents && !edited_from->is_of(settings.network)) {
    throw Error(
        "this is an edit of revision {} of a history that has been replaced, as by a restore; {}",
        edited_from->number, kRemedy);
  }
  if (const auto undone = recording::reversals(settings, wanted); !edited_from && !undone.empty()) {
    throw Error("this would {}, which may undo an edit that this folder has not seen; {}",
                undone.front(), kRemedy);
  }
}

void set_enabled(Network& network, StationId id, bool enabled) {
  const auto station = std::ranges::find(network.stations, id, &Station::id);
  if (station == network.stations.end()) {
    throw Error("the network description in force has no station {}", id);
  }
  network.revision += std::exchange(station->enabled, enabled) != enabled ? 1 : 0;
}

}  // namespace

bool Revision::is_of(const Network& network) const { return contents == digest_of(network); }

std::optional<Revision> revision_of(const std::filesystem::path& folder, std::uint64_t cluster) {
  const std::map<std::uint64_t, std::string> lines = lines_by_cluster(folder);
  if (!lines.contains(cluster)) {
    return std::nullopt;
  }
  std::istringstream line(lines.at(cluster));
  Revision revision;
  line >> revision.number >> std::hex >> cluster;
  Digest contents = 0;
  if (recording::Position at; line >> contents >> std::dec >> at.epoch >> at.tick) {
    revision.contents = contents;
    revision.in_force_at = at;
  }
  return revision;
}

std::optional<Revision> edited_from(const std::filesystem::path& folder,
                                    const recording::Settings& settings) {
  if (auto own = revision_of(folder, settings.cluster)) {
    return own;
  }
  std::optional<Revision> foreign;
  bool may_follow = false;
  Network in_force = settings.network;
  for (const auto& [cluster, line] : lines_by_cluster(folder)) {
    const Revision noted = revision_of(folder, cluster).value_or(Revision{});
    in_force.revision = noted.number;
    if (noted.contents == ~cluster) {
      may_follow |= noted.is_of(in_force);
    } else if (noted.is_of(in_force)) {
      return Revision{settings.network.revision};
    } else if (noted.contents && noted.contents != cluster) {
      foreign = {.number = noted.number, .is_of_another_cluster = true};
    }
  }
  return may_follow ? std::nullopt : foreign;
}

void note_revision(const std::filesystem::path& folder, const recording::Settings& settings) {
  std::string text =
      fmt::format("{} {:016x} {:016x} {} {}\n", settings.network.revision, settings.cluster,
                  digest_of(settings.network), settings.since.epoch, settings.since.tick);
  for (const auto& [cluster, line] : lines_by_cluster(folder)) {
    text += cluster != settings.cluster ? line + '\n' : "";
  }
  recording::replace_file(folder / kRevisionFile, text);
}

// Its line has the contents in place of a cluster, inverted if it is not known.
void note_ancestor(const std::filesystem::path& folder, const Network& network, bool is_known) {
  const Digest contents = digest_of(network);
  note_revision(folder, {.cluster = is_known ? contents : ~contents, .network = network});
}

void write_revision(const std::filesystem::path& folder, const recording::Settings& settings) {
  replace_network(folder, settings.network);
  write_reference_point(folder, settings);
  write_maintenance(folder, settings);
  net::sync_tree(folder);
  note_revision(folder, settings);
}

void write_reference_point(const std::filesystem::path& folder,
                           const recording::Settings& settings) {
  if (const std::optional<Geodetic> point = recording::reference_point(settings)) {
    recording::replace_file(folder / kReferenceFile,
                            fmt::format("lat,lon\n{},{}\n", point->lat_deg, point->lon_deg));
  }
}

void write_maintenance(const std::filesystem::path& folder, const recording::Settings& settings) {
  recording::replace_file(recording::real_file_system(), folder / kMaintenanceFile,
                          kMaintenanceFormat, serial::encode(settings.maintenance));
}

std::optional<std::vector<recording::Maintenance>> maintenance_in(
    const std::filesystem::path& folder) {
  // A user's folder may hold anything else of that name.
  if (!std::filesystem::is_regular_file(folder / kMaintenanceFile)) {
    return std::nullopt;
  }
  return recording::read_value<std::vector<recording::Maintenance>>(
      recording::real_file_system(), folder / kMaintenanceFile, kMaintenanceFormat);
}

void read_revision(const std::filesystem::path& folder, recording::Settings& settings) {
  settings.network = read_network(folder);
  settings.maintenance = maintenance_in(folder).value_or(settings.maintenance);
  end_maintenance_of_enabled(settings);
  if (const auto revision = revision_of(folder, settings.cluster)) {
    settings.network.revision = revision->number;
  }
  if (std::filesystem::exists(folder / kReferenceFile)) {
    CsvReader row(folder / kReferenceFile, {"lat", "lon"});
    if (!row.next_row()) {
      row.fail("has no reference point");
    }
    settings.reference_point = Geodetic{row.number(0, -90, 90), row.number(1, -180, 180)};
    if (row.next_row()) {
      row.fail("is a second reference point");
    }
  }
}

void edit_network(recording::Settings& settings, Network wanted,
                  const std::optional<Revision>& edited_from, Consent consent) {
  const std::vector<std::string> changes = network_changes(settings.network, wanted);
  if (changes.empty()) {
    return;
  }
  if (!consent.undo) {
    refuse_undoing(settings, wanted, edited_from);
  }
  if (!consent.remove) {
    refuse_removals(changes);
  }
  wanted.revision = settings.network.revision + 1;
  settings.reference_point = recording::reference_point(settings);
  settings.network = std::move(wanted);
  end_maintenance_of_enabled(settings);
}

void disable_station(recording::Settings& settings, const recording::Maintenance& work) {
  set_enabled(settings.network, work.station, false);
  if (!contains(settings.maintenance, work)) {
    std::erase_if(settings.maintenance,
                  [&](const auto& old) { return old.station == work.station; });
    settings.maintenance.push_back(work);
  }
}

void enable_station(recording::Settings& settings, StationId station) {
  set_enabled(settings.network, station, true);
  end_maintenance_of_enabled(settings);
}

void end_maintenance_of_enabled(recording::Settings& settings) {
  std::erase_if(settings.maintenance, [&](const recording::Maintenance& work) {
    const auto station = std::ranges::find(settings.network.stations, work.station, &Station::id);
    return station == settings.network.stations.end() || station->enabled;
  });
}

}  // namespace wam::admin
