#include "engine/calibration/fit/fit_job.h"

#include <utility>

#include "engine/calibration/fit/findings.h"

namespace wam::engine {
namespace {

SharedBytes saved_form(const FitOutcome& outcome) {
  if (!outcome.saved) {
    Bytes bytes = serial::encode(*outcome.value);
    bytes.shrink_to_fit();
    outcome.saved = share(std::move(bytes));
  }
  return outcome.saved;
}

}  // namespace

void FitOutcome::write(serial::Writer& writer) const { writer.raw(*saved_form(*this)); }

void FitOutcome::read(serial::Reader& reader) { *this = {reader.next<decltype(value)>()}; }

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

SharedBytes FitJob::save() { return offer({.saved = saved_form(findings())}).saved; }

bool FitJob::load(const SharedBytes& saved) {
  const std::optional<FitOutcome> loaded = serial::decode<FitOutcome>(*saved);
  return loaded && offer({loaded->value, saved}).value;
}

}  // namespace wam::engine
