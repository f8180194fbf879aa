#include "explain/unsaved.h"

#include <algorithm>

namespace wam::explain {

using Numbers = boost::icl::interval<std::uint64_t>;

void Unsaved::note(const engine::Batch& batch) {
  if (batch.count == 0) {
    return;
  }
  Stream& stream = streams_[{batch.station, batch.stream}];
  const std::uint64_t last = batch.first_number + batch.count - 1;
  stream.saved.add(Numbers::closed(batch.first_number, last));
  if (batch.last_delivered < period_.from) {
    stream.last_before = std::max(stream.last_before.value_or(last), last);
  } else if (batch.last_delivered >= period_.to) {
    stream.first_after = std::min(stream.first_after.value_or(last), last);
  }
}

std::set<StationId> Unsaved::stations() const {
  std::set<StationId> stations;
  for (const auto& [name, stream] : streams_) {
    const std::uint64_t first = stream.last_before.value_or(boost::icl::first(stream.saved));
    const std::uint64_t last = stream.first_after.value_or(boost::icl::last(stream.saved));
    if (!boost::icl::contains(stream.saved, Numbers::closed(first, last))) {
      stations.insert(name.first);
    }
  }
  return stations;
}

}  // namespace wam::explain
