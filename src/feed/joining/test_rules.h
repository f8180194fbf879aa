// For tests: what a joined feed must do after any history of faults, judged against the truth.
#pragma once

#include <gmock/gmock.h>
#include <functional>

#include "feed/joining/test_centres.h"

namespace wam::feed::joining {

inline std::string text_of(const TestSky::Line& line) {
  return fmt::format("aircraft {} at {} ms, as {:X}-{} #{}", line.aircraft, to_ms(line.sent),
                     line.report.target.id, line.report.target.twin, line.report.track);
}

// The reports of `centre` that are due, in whose slot the feed showed nothing of the aircraft.
inline std::vector<std::string> unshown(const TestSky& sky, CentreIndex centre,
                                        const std::function<bool(const TestSky::Line&)>& is_due) {
  std::set<std::pair<std::size_t, Duration>> shown;
  for (const TestSky::Line& line : sky.lines) {
    shown.emplace(line.aircraft, line.sent);
  }
  std::vector<std::string> missing;
  for (const TestSky::Line& own : sky.published[centre]) {
    const double from_airport_m = 0.111 * std::hypot(own.report.lat_e6, own.report.lon_e6);
    const Duration slot = from_airport_m < 39'000 ? 1s : 5s;
    const auto next = shown.upper_bound({own.aircraft, own.sent - slot});
    if ((next == shown.end() || *next >= std::pair(own.aircraft, own.sent + slot)) &&
        own.sent < sky.now - 1s && is_due(own)) {
      missing.push_back(text_of(own));
    }
  }
  return missing;
}

inline std::vector<std::string> unshown(const TestSky& sky, CentreIndex centre, Duration from) {
  return unshown(sky, centre, [from](const TestSky::Line& own) { return own.sent > from; });
}

inline std::vector<std::string> lines_with(const TestSky& sky,
                                           const std::function<bool(const TestSky::Line&)>& fault) {
  std::vector<std::string> texts;
  for (const TestSky::Line& line : sky.lines) {
    if (fault(line)) {
      texts.push_back(text_of(line));
    }
  }
  return texts;
}

inline bool is_wrong(const TestSky::Line& line) { return line.off_m > 150; }
inline bool is_twin(const TestSky::Line& line) { return line.report.target.twin != 0; }

// Those with another name or number than the aircraft's last, unless it `may` have after that.
inline std::vector<std::string> renamed(
    const TestSky& sky,
    const std::function<bool(const TestSky::Line& last, const TestSky::Line&)>& may = {}) {
  std::map<std::size_t, const TestSky::Line*> lasts;
  return lines_with(sky, [&](const TestSky::Line& line) {
    const TestSky::Line* last = std::exchange(lasts[line.aircraft], &line);
    return last != nullptr &&
           (last->report.target != line.report.target || last->report.track != line.report.track) &&
           !(may && may(*last, line));
  });
}

inline std::vector<std::string> repeated_or_backdated(const TestSky& sky) {
  std::set<std::pair<std::size_t, Duration>> replies;
  std::map<engine::Target, WallTime> times;
  return lines_with(sky, [&](const TestSky::Line& line) {
    const bool is_new = replies.emplace(line.aircraft, line.sent).second;
    return std::exchange(times[line.report.target], line.report.time) >= line.report.time ||
           !is_new;
  });
}

inline std::vector<std::string> with_reused_numbers(const TestSky& sky) {
  std::map<std::uint32_t, const TestSky::Line*> lasts;
  return lines_with(sky, [&](const TestSky::Line& line) {
    const TestSky::Line* last = std::exchange(lasts[line.report.track], &line);
    return last != nullptr && last->report.target != line.report.target &&
           line.shown - last->shown < 59s;
  });
}

}  // namespace wam::feed::joining
