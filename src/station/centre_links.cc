#include "station/centre_links.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.h"
#include "station/link.h"

namespace wam::station {
namespace {

class LinkRoute final : public Route {
 public:
  LinkRoute(net::Loop& loop, GatewayPlan plan, net::Credentials credentials, LinkOptions options,
            Outbox::OnSettled on_settled)
      : plan_(std::move(plan)),
        link_(loop, plan_, std::move(credentials), std::move(options), std::move(on_settled)) {}

  void send(std::vector<Run> runs) override { link_.send(std::move(runs)); }
  void send_backlog(std::vector<Run> runs) override { link_.send_backlog(std::move(runs)); }
  [[nodiscard]] Sender& sender() override { return link_.sender(); }

 private:
  GatewayPlan plan_;
  Link link_;
};

}  // namespace

CentreLinks::CentreLinks(net::Loop& loop, StationId station, Dispatcher& dispatcher,
                         SpoolWorker& spool)
    : loop_(loop), station_(station), dispatcher_(dispatcher), spool_(spool) {}

// Its keys count too, since a bundle that leads back from a restore has the same settings as the
// one from before, and must still end what the restored nodes revoked.
Digest CentreLinks::digest_of(const net::ClusterFile& file) const try {
  return digest(serial::encode(fmt::format("{} {}", serial::lasting_digest(file.settings),
                                           file.station_credentials(station_).holder().serial)));
} catch (const Error&) {
  return serial::lasting_digest(file.settings);
}

// Up to 0.5.0, a note named only the settings.
void CentreLinks::rename_old(CentreNote& note, const net::ClusterFile& file) const {
  if (note.cluster_file == serial::lasting_digest(file.settings)) {
    note.cluster_file = digest_of(file);
  }
}

CentreNote& CentreLinks::note_of(const net::ClusterFile& file) {
  const ClusterId id = file.settings.cluster;
  const Digest given = digest_of(file);
  if (const auto unnamed = notes_.find(0);
      unnamed != notes_.end() &&
      unnamed->second.cluster_file == serial::lasting_digest(file.settings)) {
    const CentreNote old = notes_.extract(unnamed).mapped();
    notes_.try_emplace(id, old);
  }
  CentreNote& note = notes_[id];
  note.centre = id;
  rename_old(note, file);
  if (std::exchange(note.cluster_file, given) != given) {
    note.nodes = nodes_in(file);
  }
  return note;
}

void CentreLinks::follow(const std::vector<net::ClusterFile>& files) {
  update_notes(files);
  connect(files);
  files_ = files;
}

void CentreLinks::connect(const std::vector<net::ClusterFile>& files) {
  std::vector<Centre> centres;
  std::map<ClusterId, Dispatcher::Connect> routes;
  for (const net::ClusterFile& file : files) {
    const auto known = std::ranges::find(centres_, file.settings.cluster, &Centre::id);
    Centre& centre = centres.emplace_back(
        Centre{.id = file.settings.cluster,
               .number = files.size() > 1 ? std::optional(centres.size() + 1) : std::nullopt,
               .bundle = known != centres_.end() ? known->bundle : ""});
    Dispatcher::Connect& route = routes[centre.id];
    try {
      const net::Credentials credentials = file.station_credentials(station_);
      const GatewayPlan plan(file.settings.members, stations_in(file.network_folder),
                             centre.number);
      const std::string bundle =
          fmt::format("{} {}", serial::lasting_digest(file.settings), credentials.holder().serial);
      if (std::exchange(centre.bundle, bundle) == bundle) {
        continue;
      }
      route = [this, &file, credentials, plan](Outbox::OnSettled on_settled) {
        CentreNote& note = note_of(file);
        const LinkOptions options{

            .station = station_,
            .nodes = note.nodes,
            .most_backlog = Route::kMostBacklog,
            .on_changed = [&note](const cluster::NodeList& nodes) { note.nodes = nodes; },
            .mark = note.mark};
        return std::make_unique<LinkRoute>(loop_, plan, credentials, options,
                                           std::move(on_settled));
      };
    } catch (const Error& error) {
      centre.trouble = error.what();
    }
  }
  if (std::ranges::none_of(centres, [](const Centre& centre) { return centre.trouble.empty(); })) {
    throw Error("{}", centres.front().trouble);
  }
  dispatcher_.set_centres(routes);
  centres_ = std::move(centres);
}

// True if an earlier agent's were found, and told of anything new.
bool CentreLinks::update_notes(const std::vector<net::ClusterFile>& files) {
  for (auto& [id, note] : notes_) {
    if (Route* route = dispatcher_.route(id)) {
      note.mark = route->sender().mark();
    }
  }
  bool has_news = false;
  for (CentreNote& found : spool_.take_found_notes()) {
    const auto file = std::ranges::find(
        files, found.centre, [](const net::ClusterFile& given) { return given.settings.cluster; });
    if (file != files.end()) {
      rename_old(found, *file);
    }
    CentreNote& ours = notes_.try_emplace(found.centre, found).first->second;
    const Digest given = file != files.end() ? digest_of(*file) : ours.cluster_file;
    Route* route = dispatcher_.route(found.centre);
    const auto centre = std::ranges::find(centres_, found.centre, &Centre::id);
    if (take_news(ours, found, given, route != nullptr && route->sender().is_connected()) &&
        centre != centres_.end()) {
      centre->bundle.clear();
      has_news = true;
    }
  }
  return has_news;
}

void CentreLinks::keep_notes() {
  if (update_notes(files_)) {
    try {
      connect(files_);  // A mark is shown only on a new connection.
    } catch (const Error& error) {
      spdlog::warn("cannot show the marks of history that were found late: {}", error.what());
    }
  }
  std::vector<CentreNote> notes;
  notes.reserve(notes_.size());
  for (const auto& [id, note] : notes_) {
    notes.push_back(note);
  }
  spool_.keep_notes(std::move(notes));
}

}  // namespace wam::station
