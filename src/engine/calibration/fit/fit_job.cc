#include "engine/calibration/fit/fit_job.h"

#include <utility>

#include "base/serial.h"
#include "engine/calibration/fit/findings.h"

namespace wam::engine {

FitJob::FitJob(Digest name, WallTime due, std::shared_ptr<const Findings> last,
               std::shared_ptr<const Evidence> news)
    : name_(name), due_(due), last_(std::move(last)), news_(std::move(news)) {}

std::size_t FitJob::stations() const { return news_->stations.size(); }

std::shared_ptr<const Findings> FitJob::offer(std::shared_ptr<const Findings> result) {
  const std::lock_guard lock(mutex_);
  if (!result_) {
    result_ = std::move(result);
  }
  return result_;
}

std::shared_ptr<const Findings> FitJob::findings() {
  const std::shared_ptr<const Findings> known = offer(nullptr);
  return known ? known : offer(std::make_shared<const Findings>(fit_region(*last_, *news_)));
}

Bytes FitJob::save() { return serial::encode(*findings()); }

bool FitJob::load(ByteView saved) {
  std::optional<Findings> result = serial::decode<Findings>(saved);
  return result && offer(std::make_shared<const Findings>(*std::move(result)));
}

}  // namespace wam::engine
