#include "console/site.h"

#include <charconv>
#include <filesystem>

#include "console/assets.h"
#include "console/documents.h"
#include "console/json_values.h"
#include "console/metrics.h"

namespace wam::console {
namespace {

// However many consoles are open, the overview is written no more often than this.
constexpr Duration kOverviewLasts = 400ms;

std::string_view content_type_of(std::string_view path) {
  static const std::map<std::filesystem::path, std::string_view> types{
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css"},
      {".js", "text/javascript"},
      {".json", "application/json"},
      {".svg", "image/svg+xml"}};
  return types.at(std::filesystem::path(path).extension());
}

Response json_response(SharedText text) { return {200, "application/json", std::move(text)}; }

Response json_response(const json::value& document) {
  return json_response(share_text(json::serialize(document)));
}

Response not_found() { return text_response(404, "There is no such thing here."); }

std::optional<WallTime> time_of(std::string_view text) {
  std::int64_t ms = 0;
  if (std::from_chars(text.begin(), text.end(), ms).ptr != text.end()) {
    return std::nullopt;
  }
  return WallTime{} + 1ms * std::clamp<std::int64_t>(ms, 0, epoch_ms({kLatestTimeNs}));
}

// What comes before the first slash, and after it.
std::pair<std::string_view, std::string_view> split(std::string_view path) {
  const std::size_t slash = path.find('/');
  return {path.substr(0, slash), slash == std::string_view::npos ? "" : path.substr(slash + 1)};
}

Response about_aircraft(const AircraftTable& table, std::string_view kind, std::string_view key) {
  if (kind == "search") {
    return json_response(search_document(table, key));
  }
  const auto aircraft = kind == "aircraft" ? aircraft_document(table, key) : std::nullopt;
  return aircraft ? json_response(*aircraft) : not_found();
}

}  // namespace

Site::Site(const Picture& picture, Access access, std::filesystem::path data)
    : picture_(picture), access_(std::move(access)), playback_(std::move(data)) {
  for (const Asset& asset : built_in_assets()) {
    files_[asset.path] = {200, content_type_of(asset.path),
                          share_text(std::string(asset.contents))};
  }
  files_["/"] = files_.at("/index.html");
}

std::vector<std::string> Site::consoles() const {
  std::vector<std::string> origins;
  for (const cluster::MemberStatus& node : picture_.status().members) {
    if (auto origin = access_.origin_of(node.member)) {
      origins.push_back(std::move(*origin));
    }
  }
  return origins;
}

Response Site::answer(const Request& request, SteadyTime now) {
  if (!access_.accepts_host(request.host)) {
    return text_response(421, "Without TLS and a login, ask for localhost or 127.0.0.1.");
  }
  Response response = route(request, now);
  add_browser_rules(request, consoles(), response);
  return response;
}

// The page's files are open to all, since the page asks for the login itself: a browser would not
// take one that it had asked for to another node.
Response Site::route(const Request& request, SteadyTime now) {
  if (request.method == "OPTIONS") {
    return text_response(200, "");
  }
  if (request.method != "GET" && request.method != "HEAD") {
    Response refusal = text_response(405, "The console is read-only.");
    refusal.headers.emplace_back("Allow", "GET, HEAD, OPTIONS");
    return refusal;
  }
  if (const auto file = files_.find(request.path); file != files_.end()) {
    return file->second;
  }
  if (request.path == "/health") {
    return picture_.alive(now) ? text_response(200, "alive") : text_response(503, "stuck");
  }
  if (request.path == "/ready") {
    return picture_.ready(now) ? text_response(200, "ready") : text_response(503, "not ready");
  }
  if (auto refusal = access_.refusal_of(request, now)) {
    return std::move(*refusal);
  }
  if (request.path == "/metrics") {
    return {200, "text/plain; version=0.0.4; charset=utf-8",
            share_text(metrics_text(picture_, now))};
  }
  constexpr std::string_view kApi = "/api/";
  return request.path.starts_with(kApi) ? document(request.path.substr(kApi.size()), now)
                                        : not_found();
}

Response Site::document(std::string_view path, SteadyTime now) {
  if (path == "overview") {
    if (!overview_ || now - overview_made_ >= kOverviewLasts) {
      json::object overview = overview_without_aircraft(now);
      if (const engine::Context* context = picture_.context()) {
        overview["picture"].as_object()["plots"] =
            plots_document(picture_.aircraft(), context->tick().time);
      }
      overview_ = share_text(json::serialize(overview));
      overview_made_ = now;
    }
    return json_response(overview_);
  }
  const auto [kind, key] = split(path);
  if (kind == "recorded") {
    return recorded(key);
  }
  if (picture_.context() == nullptr) {
    return text_response(503, "This node has not published anything.");
  }
  if (path == "network") {
    return json_response(network_document(picture_.context()->network()));
  }
  return kind == path ? not_found() : detail(kind, key);
}

Response Site::detail(std::string_view kind, std::string_view key) {
  if (kind == "search" || kind == "aircraft") {
    return about_aircraft(picture_.aircraft(), kind, key);
  }
  std::uint32_t number = 0;
  if (std::from_chars(key.begin(), key.end(), number).ptr != key.end()) {
    return not_found();
  }
  if (kind == "history") {
    return json_response(history_document(picture_.history_of(number)));
  }
  if (kind == "coverage" && CoverageLayers::offers(number)) {
    const SharedText layer = coverage_.at(number, *picture_.context());
    return layer ? json_response(layer) : text_response(202, "Ask again in a moment.");
  }
  return not_found();
}

Response Site::recorded(std::string_view path) {
  const auto [ms, rest] = split(path);
  const auto [kind, key] = split(rest);
  const std::optional<WallTime> time = time_of(ms);
  if (!time) {
    return not_found();
  }
  std::optional<RecordedMoment> moment = playback_.at(*time, picture_.status().tick_time);
  if (!moment) {
    return text_response(202, "Ask again in a moment.");
  }
  if (kind == "network") {
    return json_response(network_document(moment->network()));
  }
  std::optional<PastView> view = past_.at(*time);
  if (view && (!moment->settings || view->revision != moment->settings->network.revision)) {
    view.reset();
  }
  if (view && view->unreported) {
    moment->aircraft.learn(*view->unreported, view->time);
  }
  return kind == "overview" ? json_response(recorded_overview(*moment, view))
                            : about_aircraft(moment->aircraft, kind, key);
}

void Site::remember(SteadyTime now) {
  playback_.tidy(picture_.status().tick_time);
  if (picture_.fresh(now) && past_.is_due(picture_.context()->tick().time)) {
    PastView view{picture_.context()->tick().time, picture_.context()->network().revision,
                  json::serialize(overview_without_aircraft(now))};
    if (picture_.memory() >= AircraftTable::kHeardWithin) {
      view.unreported = picture_.aircraft().unreported();
    }
    past_.add(view);
  }
}

json::object Site::overview_without_aircraft(SteadyTime now) const {
  const cluster::MemberStatus* own = picture_.own_status();
  json::object document{{"version", kDocumentsVersion},
                        {"node", own != nullptr ? own->member.name : ""},
                        {"consoles", json::value_from(consoles())},
                        {"cluster", cluster_document(picture_.status())},
                        {"status_age_ms", to_ms(picture_.status_age(now))},
                        {"picture", nullptr}};
  document["cluster"].as_object()["events"] = events_document(picture_.event_log());
  if (const auto other = picture_.other_centre(now)) {
    document["cluster"].as_object()["other_centre"] = other_centre_document(*other);
  }
  if (const engine::Context* context = picture_.context()) {
    json::object& picture = document["picture"].emplace_object();
    picture["time_ms"] = epoch_ms(context->tick().time);
    picture["age_ms"] = to_ms(picture_.age(now));
    picture["figures"] = figures_document(picture_.recent());
    picture["health"] = health_document(picture_);
    picture["memory_ms"] = to_ms(picture_.memory());
    picture["seen_ms"] = to_ms(picture_.seen());
    picture["coverage_key"] = CoverageLayers::key_of(*context);
  }
  return document;
}

}  // namespace wam::console
