#include "admin/two_centres.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <future>
#include <thread>

#include "base/error.h"
#include "feed/joining/arbiter.h"
#include "net/loop.h"

namespace wam::admin {
namespace {

// ADS-B takes up to 12 s to show that the whole picture has moved.
constexpr Duration kFitFor = 15s;
// Calibration has taken 45 s to name misplaced stations.
constexpr Duration kFitForAfterAMove = 75s;
constexpr double kHarmlessMoveM = 30;
constexpr Duration kFitWithin = 30s;
constexpr Duration kAskFor = 1500ms;

CentreState check_centre(const net::ClusterFile& file, Duration timeout, Scope scope) {
  // Both samples begin at once, so that they cover the same time.
  auto sample = std::async(std::launch::async, feed::sample_centre, file, net::Role::kOperator,
                           scope == Scope::kService, std::stop_token());
  CentreState centre{check_health(file, timeout), sample.get()};
  if (!centre.sample.welcome) {  // Otherwise that names its release, and its feed says how it is.
    require_same_release(file, centre.health, timeout);
  }
  return centre;
}

std::string headline(const TwoCentres& both, Scope scope) {
  const auto& [first, second] = both.centres;
  if (scope == Scope::kNodes) {
    return both.is_well(scope) ? "healthy: the nodes of both centres serve"
                               : "DEGRADED: a centre has a problem, or the two differ";
  }
  if (both.is_well(scope) && (first.health.is_new() || second.health.is_new())) {
    return "ready: both centres serve, and neither has heard a station";
  }
  if (!first.could_take_over() && !second.could_take_over()) {
    return "UNFIT: controllers can rely on neither centre";
  }
  if (!first.could_take_over() || !second.could_take_over()) {
    return fmt::format("DEGRADED: centre {} could not take over", first.could_take_over() ? 2 : 1);
  }
  if (both.is_well(scope)) {
    return "healthy: either centre could take over";
  }
  return fmt::format("ATTENTION: either centre could take over, but {}",
                     both.differences.empty() ? "not all is well" : "they differ");
}

std::string centre_text(const CentreState& centre, Scope scope) {
  if (const auto verdict = centre.sample.verdict(); verdict && !centre.health.cluster) {
    return fmt::format(
        "its feed says that it is {}, but no node gives its status\n"
        "  if it runs another release, ask it with the program of that release\n",
        name(verdict->fitness));
  }
  return health_text(centre.health, scope);
}

}  // namespace

// Nodes of another release answer no operator, but they do serve the feed.
bool CentreState::could_take_over() const {
  if (const auto verdict = sample.verdict(); verdict && !health.cluster) {
    return verdict->fitness != engine::Fitness::kUnfit;
  }
  return health.serving() && health.service.verdict.fitness != engine::Fitness::kUnfit;
}

bool TwoCentres::is_well(Scope scope) const {
  return differences.empty() &&
         (scope == Scope::kNodes || centres[0].health.is_new() == centres[1].health.is_new()) &&
         std::ranges::all_of(centres, [&](const CentreState& centre) {
           return scope == Scope::kNodes ? centre.health.nodes_healthy() : centre.health.healthy();
         });
}

std::vector<std::string> differences_between(const CentreState& first, const CentreState& second) {
  std::vector<std::string> found;
  for (const auto& [kind, text] :
       feed::compare_centres(first.sample, second.sample, {"centre 1", "centre 2"})) {
    found.push_back(fmt::format("{}: {}", kind, text));
  }
  return found;
}

TwoCentres check_centres(const std::vector<net::ClusterFile>& files, Duration timeout,
                         Scope scope) {
  std::array asked{std::async(std::launch::async, check_centre, files.at(0), timeout, scope),
                   std::async(std::launch::async, check_centre, files.at(1), timeout, scope)};
  TwoCentres both;
  auto& [first, second] = both.centres;
  std::size_t unasked = 0;
  for (std::size_t i = 0; i < asked.size(); ++i) {
    try {
      both.centres[i] = asked[i].get();
    } catch (const Error& error) {
      if (++unasked == asked.size()) {
        throw;
      }
      both.centres[i].health.problems = {error.what()};
    }
  }
  both.differences = differences_between(first, second);
  return both;
}

Duration trial_of_edit(const Network& before, const Network& after) {
  return feed::joining::stations_moved_by(kHarmlessMoveM, before, after).empty()
             ? kFitFor
             : kFitForAfterAMove;
}

void await_fit_first_centre(const std::vector<net::ClusterFile>& files, std::uint32_t revision,
                            Duration trial) {
  Health health = check_health(files.at(0), kAskFor);
  if (health.is_new() && check_health(files.at(1), kAskFor).is_new()) {
    return;
  }
  spdlog::info("waiting until centre 1 has been fit with it for {} s", trial / 1s);
  const SteadyTime began = net::steady_now();
  for (SteadyTime doubted = began; net::steady_now() - doubted < trial;) {
    std::this_thread::sleep_for(500ms);
    health = check_health(files[0], kAskFor);
    if (health.cluster && health.cluster->network_revision > revision) {
      throw Error("centre 1 has meanwhile been given revision {}",
                  health.cluster->network_revision);
    }
    if (!health.serving() || health.service.verdict.fitness != engine::Fitness::kFit) {
      doubted = net::steady_now();
      if (doubted - began > kFitWithin) {
        throw Error(
            "centre 1 is not fit with this description ({}); if the cause lies elsewhere, apply it "
            "to centre 2 alone",
            health.serving() ? fmt::format("{}", fmt::join(health.service.reasons, "; "))
                             : "it is not serving");
      }
    }
  }
}

std::string centres_text(const TwoCentres& both, Scope scope) {
  std::string text = headline(both, scope) + '\n';
  for (const std::string& difference : both.differences) {
    text += fmt::format("  difference in {}\n", difference);
  }
  for (int number = 1; const CentreState& centre : both.centres) {
    text += fmt::format("\ncentre {}: {}", number++, centre_text(centre, scope));
  }
  return text;
}

std::string centres_json(const TwoCentres& both) {
  boost::json::array centres;
  for (const CentreState& centre : both.centres) {
    boost::json::object object = health_object(centre.health);
    object["could_take_over"] = centre.could_take_over();
    centres.push_back(std::move(object));
  }
  return boost::json::serialize(
      boost::json::object{{"healthy", both.is_well(Scope::kService)},
                          {"nodes_healthy", both.is_well(Scope::kNodes)},
                          {"differences", boost::json::value_from(both.differences)},
                          {"centres", std::move(centres)}});
}

}  // namespace wam::admin
