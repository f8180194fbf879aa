#include "feed/writer.h"

#include <utility>

#include "feed/asterix/encoder.h"
#include "feed/geojson.h"
#include "feed/report_json.h"
#include "feed/report_text.h"

namespace wam::feed {
namespace {

using AppendLine = void (*)(const engine::Report&, std::string&, std::optional<WallTime>,
                            const Origin*);

class Lines final : public Consumer {
 public:
  Lines(AppendLine append, const WriterOptions& options, Sink sink)
      : append_(append), area_(options.area), clock_(options.clock), sink_(std::move(sink)) {}

  void on_origins(const Origins& origins) override { origins_ = &origins; }

  void on_publication(const engine::Publication& publication) override {
    const auto received = clock_ ? std::optional(clock_()) : std::nullopt;
    lines_.clear();
    for (const engine::Report& report : publication.reports) {
      if (area_.contains(position_of(report))) {
        append_(report, lines_, received,
                origins_ != nullptr ? &origins_->at(report.seq) : nullptr);
      }
    }
    if (!lines_.empty()) {
      sink_(lines_);
    }
  }

 private:
  AppendLine append_;
  Area area_;
  std::function<WallTime()> clock_;
  Sink sink_;
  const Origins* origins_ = nullptr;
  std::string lines_;
};

class Nothing final : public Consumer {
  void on_publication(const engine::Publication& /*publication*/) override {}
};

}  // namespace

std::unique_ptr<Consumer> make_writer(const WriterOptions& options, Sink sink) {
  switch (options.format) {
    case OutputFormat::kJson:
      return std::make_unique<Lines>(append_json, options, std::move(sink));
    case OutputFormat::kCsv:
      sink(csv_header(options.clock != nullptr, options.is_joined));
      return std::make_unique<Lines>(append_csv, options, std::move(sink));
    case OutputFormat::kSbs:
      return std::make_unique<Lines>(append_sbs, options, std::move(sink));
    case OutputFormat::kGeoJson:
      return std::make_unique<GeoJsonTracks>(options.area, std::move(sink));
    case OutputFormat::kAsterix:
      return std::make_unique<asterix::Encoder>(
          options.sources.empty() ? std::vector{asterix::Source{options.source, options.area}}
                                  : options.sources,
          sink, options.clock != nullptr,
          options.adsb_source
              ? std::optional(asterix::AdsbSource(*options.adsb_source, options.area, sink))
              : std::nullopt);
    case OutputFormat::kNone:
      break;
  }
  return std::make_unique<Nothing>();
}

}  // namespace wam::feed
