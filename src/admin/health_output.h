// A cluster's health for people and for programs. docs/status.md describes both.
#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <string>

#include "admin/health.h"

namespace wam::admin {

// The nodes alone are what counts while a cluster is set up or worked on without traffic.
enum class Scope : std::uint8_t { kService, kNodes };

[[nodiscard]] std::string health_text(const Health& health, Scope scope = Scope::kService);
[[nodiscard]] boost::json::object health_object(const Health& health);
[[nodiscard]] std::string health_json(const Health& health);  // One line.

// As 1.5 GB.
[[nodiscard]] std::string bytes_text(double bytes);

}  // namespace wam::admin
