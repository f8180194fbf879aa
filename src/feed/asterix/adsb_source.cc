#include "feed/asterix/adsb_source.h"

#include <utility>

#include "feed/asterix/cat021.h"

namespace wam::feed::asterix {
namespace {

// Field reference numbers.
enum Item : std::size_t {
  kSource = 1,         // I023/010
  kType = 2,           // I023/000
  kService = 3,        // I023/015
  kTimeOfDay = 4,      // I023/070
  kGroundStation = 5,  // I023/100
  kConfiguration = 6,  // I023/101
  kServiceStatus = 8,  // I023/110
};

constexpr Step kRemembered = 10s / kStep;

}  // namespace

void AdsbSource::on_publication(const engine::Publication& publication) {
  const Step now = step_of(publication.tick.time);
  for (const engine::AdsbReport& report : publication.adsb) {
    Step& last = last_sent_[report.address];
    if (step_of(report.time) > last && area_.contains(position_of(report))) {
      last = step_of(report.time);
      reports_.add(adsb_report(id_, report, now));
    }
  }
  reports_.flush();
  shedding_ |= publication.tick.shedding >= engine::Shedding::kSurplus;
  if (publication.condition) {
    std::erase_if(last_sent_,
                  [now](const auto& sent) { return std::abs(now - sent.second) > kRemembered; });
    send_status(publication);
  }
}

// One with no condition stands for a cluster that cannot be reached. ADS-B needs little of the
// network, but its check needs all, so a cluster that is not fit only degrades it.
void AdsbSource::send_status(const engine::Publication& publication) {
  constexpr int kNoGo = 0x80;
  constexpr int kOverload = 0x40;
  constexpr int kTimeInvalid = 0x08;
  constexpr int kSpoofing = 0x04;
  constexpr int kMore = 0x01;
  constexpr int kEverySecond = 1 << 1;
  constexpr int kExtendedSquitter = 2;
  constexpr int kFailed = 1;
  constexpr int kDegraded = 3;
  constexpr int kNormal = 4;
  const auto& [condition, verdict] = std::tie(publication.condition, publication.verdict);
  const bool overloaded = std::exchange(shedding_, false);
  const bool is_blind =
      verdict && verdict->fitness == engine::Fitness::kUnfit && last_sent_.empty();
  const bool works = condition && !is_blind;
  const bool is_whole = !overloaded && (!verdict || verdict->fitness == engine::Fitness::kFit);
  const bool is_spoofed =
      verdict && std::ranges::any_of(verdict->interference, [](const auto& event) {
        return event.kind != engine::InterferenceKind::kJamming && !event.aircraft.empty();
      });
  const std::int64_t time = time_of_day(step_of(publication.tick.time));

  Record station;
  station.item(kSource).put(id_.sac).put(id_.sic).item(kType).put(1).item(kTimeOfDay).put(time, 3);
  station.item(kGroundStation)
      .put((works ? 0 : kNoGo) | (overloaded ? kOverload : 0) | (is_spoofed ? kSpoofing : 0) |
           (condition && condition->tied_to_utc ? 0 : kTimeInvalid) | kMore)
      .put(kEverySecond);
  statuses_.add(station);

  Record service;
  service.item(kSource).put(id_.sac).put(id_.sic).item(kType).put(2);
  service.item(kService).put(kExtendedSquitter).item(kTimeOfDay).put(time, 3);
  service.item(kConfiguration).put(0).put(kMore).put(kEverySecond);  // Sent as they are heard.
  const int working = is_whole ? kNormal : kDegraded;
  service.item(kServiceStatus).put((works ? working : kFailed) << 1);
  statuses_.add(service);
  statuses_.flush();
}

}  // namespace wam::feed::asterix
