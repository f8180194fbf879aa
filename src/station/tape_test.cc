#include "station/tape.h"

#include <gtest/gtest.h>
#include <fstream>

#include "base/error.h"
#include "base/scratch_folder.h"

namespace wam::station {
namespace {

constexpr WallTime kStart{1'800'000'000'000'000'000};
constexpr std::int64_t kCount = 3000;

class ATape : public testing::Test {
 public:
  ATape() {
    std::int64_t written = 0;
    write_tape(file, [&](Reception& one) {
      one = nth(written / 2);
      one.station = written % 2 == 0 ? 7 : 9;
      return ++written <= 2 * kCount;
    });
  }

  static Reception nth(std::int64_t number, Duration shift = 0s) {
    Reception one{.station = 7};
    one.arrival.ns = 5'000'000 + number * 999'983 + std::max<std::int64_t>(shift.count(), 0);
    one.delivered = kStart + number / 3 * 3ms + shift;
    one.signal_centi_dbfs = static_cast<std::int16_t>(-number);
    one.frame.size = 2;
    one.frame.bytes[1] = static_cast<std::uint8_t>(number % 8);
    return one;
  }

  // Returns how many there are.
  static std::uint64_t expect_as_written(const std::vector<station::Run>& runs, Duration shift) {
    for (const station::Run& run : runs) {
      EXPECT_LE(run.receptions.size(), kLongestRun);
      auto number = static_cast<std::int64_t>(run.first_number);
      for (const Reception& one : receptions_of(run)) {
        EXPECT_EQ(one, nth(number++, shift));
      }
    }
    return receptions_in(runs);
  }

  ScratchFolder folder;
  std::filesystem::path file = folder.path() / kTapeFile;
};

TEST_F(ATape, GivesEachReceptionOnceWhenItIsDue) {
  const Tape tape(file);
  EXPECT_EQ(tape.stations(), (std::vector<StationId>{7, 9}));
  EXPECT_EQ(tape.first_delivered(), kStart);
  for (const Duration shift : {-1h, 1h}) {
    TapeHead head(tape, 7, shift);
    std::uint64_t taken = 0;
    for (const std::int64_t ms : {-1, 0, 2, 254, 255, 300, 1900, 2997, 9000}) {
      std::vector<station::Run> runs;
      head.take_until(kStart + shift + ms * 1ms, runs);
      EXPECT_TRUE(runs.empty() || runs.front().first_number == taken);
      taken += expect_as_written(runs, shift);
      EXPECT_EQ(taken, ms < 0 ? 0 : std::min(ms / 3 * 3 + 3, kCount)) << ms;
    }
  }
}

TEST_F(ATape, GivesAgainJustWhatWasPutBack) {
  const Tape tape(file);
  TapeHead head(tape, 7, 0s);
  std::vector<station::Run> runs;
  for (Duration time = 0s; time <= 3s; time += 100ms) {
    head.take_until(kStart + time, runs);
  }
  std::uint64_t put_back = 0;
  for (const std::size_t index : {30, 2, 3, 4, 5, 9}) {
    head.put_back(runs.at(index));
    put_back += runs[index].receptions.size();
  }
  std::vector<station::Run> again;
  while (head.take_again(again) > 0) {
  }
  EXPECT_EQ(expect_as_written(again, 0s), put_back);
  EXPECT_EQ(again.at(0).first_number, runs[2].first_number);
  EXPECT_EQ(again.at(0).stream, runs[2].stream);
}

TEST_F(ATape, ThatIsDamagedIsRefused) {
  std::fstream(file, std::ios::in | std::ios::out).seekp(100).put('\xFF').put('\xFF');
  EXPECT_THROW(static_cast<void>(Tape(file).reel(7, 0)), Error);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  EXPECT_THROW(Tape{file}, Error);
  EXPECT_THROW(Tape(folder.path() / "none"), Error);
}

}  // namespace
}  // namespace wam::station
