#include "engine/mode_ac/grouping/scans.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <numeric>
#include <random>

#include "engine/mode_ac/grouping/lining_up.h"

namespace wam::engine {
namespace {

using List = std::vector<std::uint32_t>;

// The answers of every scan, for receptions at random.
std::vector<List> answers() {
  constexpr std::uint32_t kRows = 333;
  std::minstd_rand random(7);
  const auto along_m = [&] { return static_cast<float>(random() % 200'000); };
  Columns columns;
  columns.resize(kRows);
  WaitingColumns waiting;
  waiting.make_room(kRows);
  std::vector<PlaceRow> stations;
  stations.reserve(40);
  for (std::uint32_t station = 0; station < 40; ++station) {
    stations.push_back({along_m(), along_m(), along_m() / 100, station});
  }
  std::vector<SortKey> sort_keys(columns.at_ns.size());
  std::vector<Cell> cells(sort_keys.size());
  std::vector<std::int32_t> keys(sort_keys.size());
  std::vector<EarBlock> ears(kRows / EarBlock::kRows + 1);
  for (std::uint32_t row = 0, at_ns = 0; row < kRows; ++row) {
    at_ns += row % 9 == 0 ? 100 : random() % 50'000;
    const auto station = static_cast<std::uint16_t>(random() % stations.size());
    waiting.set(waiting.size++, {static_cast<std::uint32_t>(random() % 1000), station, row});
    sort_keys[row] = key_of(static_cast<Code>(row / 50), at_ns, row);
    cells[row] = cell_of({along_m(), along_m(), along_m() / 100});
    keys[row] = static_cast<std::int32_t>(random() % 1000 * kRows + row);
    Ears own;
    std::iota(own.begin(), own.end(), random() % 100);
    set_ears(ears, row, own);
  }
  fill(columns, {0, kRows}, sort_keys.data(), waiting.tag.data(), stations.data());

  std::vector<List> all;
  List found(cells.size());
  const auto note = [&](std::size_t count, std::uint32_t more = 0) {
    all.emplace_back(found.data(), found.data() + count).push_back(more);
  };
  List long_ones(cells.size());
  const Gaps gaps = list_gaps(sort_keys.data(), {0, kRows}, found.data(), long_ones.data());
  note(gaps.short_count);
  long_ones.resize(gaps.long_count);
  EXPECT_THAT(long_ones, testing::ElementsAre(50, 100, 150, 200, 250, 300));
  for (std::uint32_t row = 0; row < kRows; ++row) {
    const Stretch rest{row, std::min(row + 70, kRows)};
    Sending sending{columns.at_ns[row], {1e5, 1e5, 9000}, 1.0002F, 20'000};
    Scanned scanned = list_fitting(columns, rest, sending, found.data());
    note(scanned.found, scanned.end);
    const Turnout tally = tally_of(columns, rest, sending, 700'000);
    scanned = list_company(columns, {row / 2, rest.end}, row, 150'000, found.data());
    note(scanned.found, scanned.end);
    const std::span group = std::span(found).first(std::min(scanned.found, 7U));
    const std::span some_ears = std::span(ears).first(row / EarBlock::kRows);
    all.push_back({tally.exact, tally.fitting, tally.near, tally.scanned,
                   group.empty() ? 0 : count_close(columns, {0, kRows}, group, 300'000),
                   static_cast<std::uint32_t>(count_with_ears(columns, group, some_ears, 2))});
    scanned = next_at_an_ear(columns, rest, some_ears, found.data());
    note(scanned.found, scanned.end);
    note(list_near({cells.data(), row}, cells[row], found.data()));
    std::iota(found.begin(), found.end(), 0);
    note(keep_greatest({keys.data(), row}, 12, found.data()));
    std::vector<std::int32_t> ranks(keys.size());
    rank({keys.data(), row}, ranks.data());
    all.emplace_back(ranks.begin(), ranks.begin() + row);
    sending.tolerance_m = 1000;
    const std::uint32_t moved = take_fitting(columns, rest, sending);
    note(list_free(columns, rest, found.data()), moved);
  }
  WaitingColumns early;
  early.make_room(kRows);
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

// Row 1 starts 2 s before the oldest time, across a carry. Station 5 shares it, and 2 has none.
TEST(Scans, RowsCalibrateWhatTheyCoverAsTheClockDoes) {
  constexpr NetworkTime kOldest{(std::int64_t{400'000'000} << 32) + 5};
  constexpr StationTime kFirst{(std::int64_t{77} << 32) - 2'500'000'000};
  constexpr std::uint32_t kSpanNs = 1'000'000'000;
  std::vector<ClockRow> rows(4);
  rows[1] = {kFirst, kOldest - 2s, 4'000'000'000, -1e-4F, 1, 999, -300};
  std::vector<ModeAcReception> receptions;
  receptions.reserve(9000);
  for (int i = 0; i < 9000; ++i) {
    receptions.push_back({kFirst + i * 1ms - 1s + 77us, std::array<StationId, 4>{1, 1, 5, 2}[i % 4],
                          static_cast<std::int16_t>(500 - i % 1000 * 7),
                          static_cast<std::uint16_t>(i % (2 * kCodeCount))});
  }
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    WaitingColumns waiting;
    waiting.make_room(receptions.size());
    List others(waiting.at_ns.size());
    others.resize(calibrate_by_rows(receptions, rows, kOldest, kSpanNs, waiting, others.data()));
    ASSERT_EQ(waiting.size, 500);
    ASSERT_EQ(others.size(), 8500);
    for (std::uint32_t i = 0, row = 0; i < receptions.size(); ++i) {
      if (std::ranges::binary_search(others, i)) {
        continue;
      }
      const Duration since = receptions[i].arrival - kFirst;
      const NetworkTime time = kOldest - 2s + since - since / 10'000;
      const Waiting expected = Waiting::of(receptions[i], 999, receptions[i].arrival + 300ns, time);
      ASSERT_LE(std::chrono::abs(waiting[row].after(time)), 1ns);
      ASSERT_EQ(waiting[row].tag, expected.tag);
      ASSERT_EQ(waiting[row++].stamp, expected.stamp);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Scans, EarsAreFoundInEveryRow) {
  constexpr std::uint32_t kRows = 150;
  Columns columns;
  columns.resize(4);
  std::iota(columns.station.begin(), columns.station.end(), 40'000);
  const List group{0, 1, 2, 3};
  std::vector<EarBlock> ears(kRows / EarBlock::kRows + 1);
  List expected;
  List found(kRows + kWidestScan);
  for (std::uint32_t row = 0; row < kRows; ++row) {
    Ears own{40'000, row % 2 == 0 ? Ears::value_type{40'003} : Ears::value_type{7}, 8, 9};
    std::ranges::rotate(own, own.begin() + row % 3);
    set_ears(ears, row, own);
    expected.push_back(row);
    const Scanned scanned = next_at_an_ear(columns, {0, 4}, ears, found.data());
    ASSERT_EQ(List(found.begin(), found.begin() + scanned.found), expected);
    ASSERT_EQ(count_with_ears(columns, group, ears, 1), row + 1);
    ASSERT_EQ(count_with_ears(columns, group, ears, 2), row / 2 + 1);
  }
}

TEST(Scans, ANearCellIsFoundOnEverySideAndAcrossEveryBorder) {
  std::minstd_rand random(7);
  const auto within = [&](float metres) {
    return metres * (static_cast<float>(random() % 2001) / 1000 - 1);
  };
  std::vector<Cell> cells(2 + kWidestScan);
  List found(cells.size());
  for (int trial = 0; trial < 20'000; ++trial) {
    const float x_m = within(6.4e6);
    const float y_m = within(6.4e6);
    const float z_m = within(6.4e6);
    constexpr float kNearM = kNearCellM - 10;
    cells[0] = cell_of({x_m + within(kNearM), y_m + 3 * kNearM, z_m});
    cells[1] = cell_of({x_m + within(kNearM), y_m + within(kNearM), z_m + within(kNearM)});
    ASSERT_EQ(list_near({cells.data(), 2}, cell_of({x_m, y_m, z_m}), found.data()), 1U);
    ASSERT_EQ(found[0], 1U);
  }
}

}  // namespace
}  // namespace wam::engine
