#include "engine/mode_ac/grouping/scans.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <numeric>
#include <random>

namespace wam::engine {
namespace {

using List = std::vector<std::uint32_t>;

// The answers of every scan, for receptions at random.
std::vector<List> answers() {
  constexpr std::uint32_t kRows = 333;
  std::minstd_rand random(7);
  const auto along_m = [&] { return static_cast<float>(random() % 200'000); };
  Columns columns;
  columns.make_room(kRows);
  WaitingColumns waiting;
  waiting.make_room(kRows);
  std::vector<Cell> cells(kRows + kScanOverrun);
  std::vector<std::int32_t> keys(cells.size());
  for (std::uint32_t row = 0, at_ns = -3'000'000; row < kRows; ++row, at_ns += random() % 50'000) {
    columns.set(row, at_ns, {along_m(), along_m(), along_m() / 100});
    waiting.set(waiting.size++, {static_cast<std::uint32_t>(random() % 1000),
                                 static_cast<std::uint32_t>(random()), row});
    cells[row] = cell_of(columns.x_m[row], columns.y_m[row], columns.z_m[row]);
    keys[row] = static_cast<std::int32_t>(random() % 1000 * kRows + row);
  }
  columns.close(kRows);

  std::vector<List> all;
  List found(cells.size());
  const auto note = [&](std::size_t count, std::uint32_t more = 0) {
    all.emplace_back(found.data(), found.data() + count).push_back(more);
  };
  for (std::uint32_t row = 0; row < kRows; ++row) {
    Scanned scanned = list_fitting(
        columns, row, {columns.at_ns[row], 1e5, 1e5, 9000, 1.0002F, 20'000}, found.data());
    note(scanned.found, scanned.end);
    scanned = list_company(columns, row / 2, row, found.data());
    note(scanned.found, scanned.end);
    const Opening opening = next_opening(columns, row, std::min(row + 21, kRows), 14);
    all.push_back({opening.seed, static_cast<std::uint32_t>(opening.others),
                   static_cast<std::uint32_t>(opening.others >> 32)});
    note(list_near({cells.data(), row}, cells[row], found.data()));
    std::iota(found.begin(), found.end(), 0);
    note(keep_greatest({keys.data(), row}, 12, found.data()));
  }
  WaitingColumns early;
  early.make_room(kRows);
  std::vector<SortKey> sort_keys(early.at_ns.size());
  take_earliest(waiting, {100, 400, 800}, early, sort_keys.data());
  for (const WaitingColumns* each : {&waiting, &early}) {
    all.emplace_back(each->stamp.data(), each->stamp.data() + each->size);
  }
  for (const SortKey key : std::span(sort_keys).first(early.size)) {
    all.push_back({static_cast<std::uint32_t>(key >> 32), static_cast<std::uint32_t>(key)});
  }
  return all;
}

TEST(Scans, AnswerAlikeWithEveryKindOfRegister) {
  const std::vector<List> widest = answers();
  EXPECT_GT(std::ranges::count_if(widest, [](const List& one) { return one.size() > 4; }), 700);
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(answers(), widest) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Scans, ANearCellIsFoundOnEverySideAndAcrossEveryBorder) {
  std::minstd_rand random(7);
  const auto within = [&](float metres) {
    return metres * (static_cast<float>(random() % 2001) / 1000 - 1);
  };
  std::vector<Cell> cells(2 + kScanOverrun);
  List found(cells.size());
  for (int trial = 0; trial < 20'000; ++trial) {
    const float x_m = within(6.4e6);
    const float y_m = within(6.4e6);
    const float z_m = within(6.4e6);
    constexpr float kNearM = kNearCellM - 10;
    cells[0] = cell_of(x_m + within(kNearM), y_m + 3 * kNearM, z_m);
    cells[1] = cell_of(x_m + within(kNearM), y_m + within(kNearM), z_m + within(kNearM));
    ASSERT_EQ(list_near({cells.data(), 2}, cell_of(x_m, y_m, z_m), found.data()), 1U);
    ASSERT_EQ(found[0], 1U);
  }
}

}  // namespace
}  // namespace wam::engine
