#include "engine/calibration/fit/fit_job.h"

#include <utility>

#include "base/envelope.h"
#include "engine/calibration/fit/findings.h"

namespace wam::engine {
namespace {

constexpr Format kSavedFormat{{'F', 'I', 'T'}, 1};

}  // namespace

FitOutcome::FitOutcome(Findings findings)
    : value_(std::make_shared<const Findings>(std::move(findings))) {}

SharedBytes FitOutcome::save() const {
  return saved_->get([&] {
    Bytes bytes = pack(kSavedFormat, *value_);
    bytes.shrink_to_fit();
    return share(std::move(bytes));
  });
}

std::optional<FitOutcome> FitOutcome::load(const SharedBytes& saved) {
  std::optional<Findings> findings = unpack<Findings>(kSavedFormat, *saved);
  if (!findings) {
    return std::nullopt;
  }
  FitOutcome loaded(*std::move(findings));
  loaded.saved_->get([&] { return saved; });
  return loaded;
}

FitJob::FitJob(Digest name, WallTime due, std::shared_ptr<const Findings> last,
               std::shared_ptr<const Evidence> news)
    : name_(name), due_(due), last_(std::move(last)), news_(std::move(news)) {}

std::size_t FitJob::stations() const { return news_->stations.size(); }

FitOutcome FitJob::findings() {
  return outcome_.get([&] { return FitOutcome(fit_region(*last_, *news_)); });
}

bool FitJob::load(const SharedBytes& saved) {
  const std::optional<FitOutcome> loaded = FitOutcome::load(saved);
  if (loaded) {
    outcome_.get([&] { return *loaded; });
  }
  return loaded.has_value();
}

}  // namespace wam::engine
