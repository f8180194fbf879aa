#include "feed/report_parser.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "feed/report_json.h"
#include "feed/test_reports.h"

namespace wam::feed {
namespace {

std::string line_of(const engine::Report& report) {
  std::string line;
  append_json(report, line);
  return line;
}

TEST(ReportParser, GivesAReportThatPrintsAsTheSameLine) {
  engine::Report flagged = test_report();
  flagged.target.twin = 1;
  flagged.ident = flagged.on_ground = flagged.alert = flagged.shared_address = true;
  flagged.squawk = 01200;
  flagged.emergency = engine::Emergency::kMinimumFuel;
  flagged.address_type = engine::AddressType::kNonIcao;
  flagged.adsb = engine::AdsbVerdict::kFalse;
  flagged.adsb_distance_dm = 12'345;
  flagged.registers = {engine::Register{{0x30, 0xC2, 0x00, 0x76, 0xAF, 0x37, 0xBC}, 1},
                       engine::Register{{0x95, 0x80, 0x00, 0x30, 0xA8, 0x00, 0x00}, 2},
                       engine::Register{{0xF9, 0x36, 0x3D, 0x3B, 0xBF, 0x9C, 0xE9}, 30},
                       engine::Register{{0x90, 0x1A, 0x2F, 0x2B, 0x3F, 0xB0, 0x00}, 49}};
  const engine::Report bare{.target = {engine::TargetKind::kModeAc, 0x1000001}};
  for (engine::Report report : {test_report(), flagged, bare}) {
    for (std::uint32_t cm = 0; cm < 3000; cm += 7) {
      report.accuracy = {cm, cm / 2, 179, cm};
      const engine::Report parsed = parse_report(line_of(report));
      ASSERT_EQ(line_of(parsed), line_of(report));
      ASSERT_NEAR(parsed.accuracy.major_cm, cm, 3);
      report.accuracy = parsed.accuracy;
      ASSERT_EQ(parsed, report);
    }
  }
}

TEST(ReportParser, RefusesWhatIsNoReport) {
  for (const char* line : {"", "[]", R"({"seq":1})", R"({"seq":"one"})"}) {
    EXPECT_THROW(static_cast<void>(parse_report(line)), Error) << line;
  }
}

}  // namespace
}  // namespace wam::feed
