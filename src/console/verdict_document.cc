#include "console/verdict_document.h"

#include <algorithm>

#include "console/json_values.h"

namespace wam::console {

json::object verdict_document(const cluster::ServiceStatus& service) {
  json::array reasons;
  for (std::size_t i = 0; i < std::min(service.reasons.size(), service.verdict.reasons.size());
       ++i) {
    const engine::Verdict::Reason& reason = service.verdict.reasons[i];
    json::array areas;
    for (const engine::BlindArea& area : reason.areas) {
      areas.push_back(json::object{{"lat", area.lat_e6 / 1e6},
                                   {"lon", area.lon_e6 / 1e6},
                                   {"radius_km", area.radius_km},
                                   {"near_station", area.near}});
    }
    reasons.push_back(json::object{{"cause", name(reason.cause)},
                                   {"text", service.reasons[i]},
                                   {"since_ns", reason.since.ns},
                                   {"ids", json::value_from(reason.ids)},
                                   {"areas", std::move(areas)}});
  }
  return {{"fitness", name(service.verdict.fitness)},
          {"since_ns", service.verdict.since.ns},
          {"reasons", std::move(reasons)}};
}

}  // namespace wam::console
