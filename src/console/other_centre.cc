#include "console/other_centre.h"

#include <condition_variable>
#include <utility>

#include "net/centres.h"

namespace wam::console {
namespace {

// A fault here must not take the node with it.
std::optional<feed::CentreSample> look_at(const std::filesystem::path& cluster_file,
                                          const std::stop_token& stop) try {
  const std::filesystem::path bundle = cluster_file.parent_path() / "other-centre";
  if (!exists(bundle)) {
    return std::nullopt;
  }
  // With our own, so that a bundle for that is refused.
  const auto both = net::read_centres({cluster_file, bundle});
  return feed::sample_centre(both.back(), net::Role::kConsumer, true, stop);
} catch (const std::exception& failure) {
  return feed::CentreSample{.why_silent = failure.what()};
}

}  // namespace

OtherCentre judge_other_centre(const feed::CentreSample& own, const feed::CentreSample& other) {
  OtherCentre judged{.verdict = other.verdict(), .why_silent = other.why_silent};
  if (own.welcome && other.welcome) {
    judged.differences = feed::compare_centres(own, other, {"this centre", "the other"});
  }
  return judged;
}

OtherCentreWatch::OtherCentreWatch(const std::filesystem::path& cluster_file)
    : thread_([this, cluster_file](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          News news{look_at(cluster_file, stop)};
          std::unique_lock held(mutex_);
          news_ = std::move(news);
          std::condition_variable_any().wait_for(held, stop, kRest, [] { return false; });
        }
      }) {}

std::optional<OtherCentreWatch::News> OtherCentreWatch::take() {
  const std::scoped_lock held(mutex_);
  return std::exchange(news_, std::nullopt);
}

}  // namespace wam::console
