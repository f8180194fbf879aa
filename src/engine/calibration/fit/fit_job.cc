#include "engine/calibration/fit/fit_job.h"

#include <utility>

#include "base/envelope.h"
#include "engine/calibration/fit/findings.h"

namespace wam::engine {
namespace {

constexpr Format kSavedFormat{{'F', 'I', 'T'}, 1};

}  // namespace

SharedBytes FitOutcome::save() const {
  if (!saved) {
    Bytes bytes = pack(kSavedFormat, *value);
    bytes.shrink_to_fit();
    saved = share(std::move(bytes));
  }
  return saved;
}

std::optional<FitOutcome> FitOutcome::load(const SharedBytes& saved) {
  const auto loaded = unpack<decltype(value)>(kSavedFormat, *saved);
  return loaded ? std::optional(FitOutcome{*loaded, saved}) : std::nullopt;
}

FitJob::FitJob(Digest name, WallTime due, std::shared_ptr<const Findings> last,
               std::shared_ptr<const Evidence> news)
    : name_(name), due_(due), last_(std::move(last)), news_(std::move(news)) {}

std::size_t FitJob::stations() const { return news_->stations.size(); }

FitOutcome FitJob::offer(FitOutcome more) {
  const std::lock_guard lock(mutex_);
  if (!outcome_.value) {
    outcome_.value = std::move(more.value);
  }
  if (!outcome_.saved) {
    outcome_.saved = std::move(more.saved);
  }
  return outcome_;
}

FitOutcome FitJob::findings() {
  const FitOutcome known = offer({});
  return known.value ? known
                     : offer({std::make_shared<const Findings>(fit_region(*last_, *news_))});
}

SharedBytes FitJob::save() { return offer({.saved = findings().save()}).saved; }

bool FitJob::load(const SharedBytes& saved) {
  const std::optional<FitOutcome> loaded = FitOutcome::load(saved);
  return loaded && offer(*loaded).value;
}

}  // namespace wam::engine
