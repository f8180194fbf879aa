// Writes a feed, live or replayed, in one of the output formats.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "feed/asterix/site.h"
#include "feed/consumer.h"

namespace wam::feed {

enum class OutputFormat : std::uint8_t { kJson, kCsv, kSbs, kGeoJson, kAsterix, kNone };

struct WriterOptions {
  OutputFormat format = OutputFormat::kJson;
  Area area;
  asterix::SourceId source;
  std::vector<asterix::Source> sources;          // If there are any, ASTERIX ignores the two above.
  std::function<WallTime()> clock;               // Only for a live feed: gives received_ns.
  bool is_joined = false;                        // Each report has an origin.
  std::optional<asterix::SourceId> adsb_source;  // None: no CAT021 or CAT023.
};

// `sink` is called at most once for each publication of a format of lines. Call finish() last.
[[nodiscard]] std::unique_ptr<Consumer> make_writer(const WriterOptions& options, Sink sink);

}  // namespace wam::feed
