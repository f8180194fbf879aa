// Answers each HTTP request from the picture. It reads no clock. Not thread-safe.
#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <string>
#include <vector>

#include "console/access.h"
#include "console/coverage_layers.h"
#include "console/http.h"
#include "console/past_views.h"
#include "console/picture.h"
#include "console/playback.h"

namespace wam::console {

class Site {
 public:
  // `picture` must outlive this.
  Site(const Picture& picture, Access access, std::filesystem::path data = {});

  [[nodiscard]] Response answer(const Request& request, SteadyTime now);
  // Call it several times a second, for the view of the past.
  void remember(SteadyTime now);

 private:
  [[nodiscard]] std::vector<std::string> consoles() const;
  [[nodiscard]] Response route(const Request& request, SteadyTime now);
  [[nodiscard]] Response document(std::string_view path, SteadyTime now);
  [[nodiscard]] Response detail(std::string_view kind, std::string_view key);
  [[nodiscard]] Response recorded(std::string_view path);
  [[nodiscard]] boost::json::object overview_without_aircraft(SteadyTime now) const;

  const Picture& picture_;
  Access access_;
  std::map<std::string_view, Response> files_;
  CoverageLayers coverage_;
  PastViews past_;
  Playback playback_;
  SharedText overview_;
  SteadyTime overview_made_;
};

}  // namespace wam::console
