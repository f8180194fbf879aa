#include "recording/settings_log.h"

#include <fmt/core.h>
#include <algorithm>
#include <set>

#include "base/contains.h"
#include "base/serial.h"
#include "geo/durations.h"
#include "geo/network_review.h"
#include "recording/history/time_text.h"

namespace wam::recording {
namespace {

// The settings are in every checkpoint, so these bound what the log adds to each: under 300 kB.
constexpr std::size_t kMostLogBytes = 256 << 10;
constexpr std::size_t kMostPhrasesOfAChange = 100;
constexpr std::size_t kMostSupersededRows = 4096;

template <class Visit>
void each_table(Visit visit) {
  visit(&Network::stations);
  visit(&Network::beacons);
  visit(&Network::airports);
}

template <class Row>
Digest digest_of(const Row& row) {
  return digest(serial::encode(row));
}

std::set<Digest> rows_of(const Network& network) {
  std::set<Digest> rows;
  each_table([&](auto table) {
    for (const auto& row : network.*table) {
      rows.insert(digest_of(row));
    }
  });
  return rows;
}

std::string place_of(const Member& member) {
  return fmt::format("{} port {} in zone {}", member.host, member.port, member.zone);
}

void compare_members(const Settings& before, const Settings& after,
                     std::vector<std::string>& said) {
  for (const Member& member : after.members) {
    const Member* old = before.member(member.id);
    if (old == nullptr) {
      said.push_back(fmt::format("add node {} at {}", member.name, place_of(member)));
      continue;
    }
    if (place_of(*old) != place_of(member)) {
      said.push_back(fmt::format("move node {} to {}", member.name, place_of(member)));
    }
    if (old->leaving != member.leaving) {
      said.push_back(fmt::format("{} node {}", member.leaving ? "retire" : "keep", member.name));
    }
    if (old->voter != member.voter) {
      said.push_back(fmt::format(member.voter ? fmt::runtime("make node {} a voter")
                                              : fmt::runtime("take the vote from node {}"),
                                 member.name));
    }
  }
  for (const Member& old : before.members) {
    if (after.member(old.id) == nullptr) {
      said.push_back("remove node " + old.name);
    }
  }
}

}  // namespace

std::vector<std::string> differences(const Settings& before, const Settings& after) {
  std::vector<std::string> said;
  compare_members(before, after, said);
  if (before.lane_copies != after.lane_copies) {
    said.push_back(fmt::format("run {} copies of each lane", after.lane_copies));
  }
  const auto compare_retention = [&](const char* what, Duration Retention::*kept) {
    if (before.retention.*kept != after.retention.*kept) {
      said.push_back(fmt::format("keep {} for {} in place of {}", what,
                                 duration_text(after.retention.*kept),
                                 duration_text(before.retention.*kept)));
    }
    if (before.least_retention.*kept != after.least_retention.*kept) {
      said.push_back(fmt::format("make {} the least retention of {}",
                                 duration_text(after.least_retention.*kept), what));
    }
  };
  compare_retention("receptions", &Retention::receptions);
  compare_retention("reports", &Retention::reports);
  for (const RevokedHolder& holder : after.revoked_holders) {
    if (!contains(before.revoked_holders, holder)) {
      said.push_back(fmt::format("revoke {} {}", holder.role, holder.name));
    }
  }
  for (const std::string& serial : after.revoked) {
    if (!contains(before.revoked, serial)) {
      said.push_back("revoke certificate " + serial);
    }
  }
  if (before.network != after.network) {
    said.push_back(fmt::format("put revision {} of the network in force", after.network.revision));
    std::ranges::move(network_changes(before.network, after.network), std::back_inserter(said));
  }
  for (const Maintenance& work : after.maintenance) {
    if (!contains(before.maintenance, work)) {
      said.push_back(fmt::format("expect station {} back by {}: {}", work.station,
                                 time_text(work.until), work.reason));
    }
  }
  return said;
}

void log_change(const Settings& before, Settings& after, WallTime time, const std::string& author) {
  after.log = before.log;
  std::vector<std::string> said = differences(before, after);
  if (said.empty()) {
    return;
  }
  if (const std::size_t count = said.size(); count > kMostPhrasesOfAChange) {
    said.resize(kMostPhrasesOfAChange - 1);
    said.push_back(fmt::format("and {} more", count - said.size()));
  }
  std::vector<Change>& changes = after.log.changes;
  changes.push_back(
      {changes.empty() ? 1 : changes.back().number + 1, time, author, std::move(said)});
  while (serial::encode(changes).size() > kMostLogBytes) {
    changes.erase(changes.begin());
  }

  if (before.network != after.network) {
    std::vector<Digest>& superseded = after.log.superseded_rows;
    const std::set<Digest> present = rows_of(after.network);
    std::erase_if(superseded, [&](Digest row) { return present.contains(row); });
    std::ranges::set_difference(rows_of(before.network), present, std::back_inserter(superseded));
    superseded.erase(
        superseded.begin(),
        superseded.end() - std::min<std::ptrdiff_t>(std::ssize(superseded), kMostSupersededRows));
  }
}

std::vector<std::string> reversals(const Settings& settings, const Network& wanted) {
  const std::vector<Digest>& listed = settings.log.superseded_rows;
  const std::set<Digest> superseded(listed.begin(), listed.end());
  Network brought_back = wanted;
  each_table([&](auto table) {
    std::erase_if(brought_back.*table,
                  [&](const auto& row) { return !superseded.contains(digest_of(row)); });
  });
  std::vector<std::string> changes = network_changes(settings.network, brought_back);
  std::erase_if(changes, is_removal);
  // An outdated row may have been edited too, and then looks like a new edit.
  if (settings.network.revision > 1) {
    std::ranges::copy_if(network_changes(settings.network, wanted), std::back_inserter(changes),
                         [](const auto& it) { return !is_removal(it) && !is_addition(it); });
  }
  return changes;
}

}  // namespace wam::recording
