#include "radio/reception_csv.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <random>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "radio/frame_text.h"

namespace wam {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::vector<Reception> read_all(const std::string& text) {
  ScratchFolder folder;
  ReceptionReader reader(folder.write("receptions.csv", text));
  std::vector<Reception> all;
  for (Reception reception; reader.next(reception);) {
    all.push_back(reception);
  }
  return all;
}

TEST(ReceptionCsv, ReadsBackWhatItWroteAcrossManyBuffers) {
  std::mt19937_64 random(1);
  const auto time = [&] { return static_cast<std::int64_t>(random() >> (2 + random() % 6)); };
  const std::array frames{"0017", "5D4CA1B2123456", "8D4840D6202CC371C32CE0576098"};
  std::vector<Reception> written;
  std::string text(kReceptionsHeader);
  for (StationId station = 1; station <= 20'000; ++station) {
    const auto signal = static_cast<std::int16_t>(static_cast<int>(random() % 6000) - 5000);
    written.push_back({{time()}, {time()}, station, signal, *parse_frame(frames[station % 3])});
    append_csv(written.back(), text);
  }
  EXPECT_EQ(read_all(text), written);
}

TEST(ReceptionCsv, ReadsAnotherOrderAndSeparator) {
  const auto all = read_all(
      "Frame;Station;Signal_dBFS;delivered_ns;arrival_ns\r\n\r\n"
      "7700;12;-0,456;1800000000000000002;1799999999999999999\r\n");
  ASSERT_EQ(all.size(), 1U);
  std::string row;
  append_csv(all[0], row);
  EXPECT_EQ(row, "12,1799999999999999999,7700,-0.46,1800000000000000002\n");
}

// What comes of `row` among sound rows, under `header`: its reception, or the complaint.
std::string outcome(const std::string& header, const std::string& row) {
  const std::string sound = "7,1800000000000000001,0017,-20.5,1800000000000000002\n";
  const std::string text = header + row + sound + sound + sound;
  std::string result;
  try {
    for (const Reception& reception : read_all(text)) {
      append_csv(reception, result);
    }
  } catch (const Error& error) {
    result = error.what();
    result = result.substr(result.find(".csv"));
  }
  return result;
}

TEST(ReceptionCsv, TheQuickWayAgreesWithTheGeneralOneOnDamagedRows) {
  const std::string plain(kReceptionsHeader);
  const std::string widened = plain.substr(0, plain.size() - 1) + ",\n";  // So never plain.
  const std::array<std::string, 4> rows{
      "9,1800000000000000001,0177,-23.4,1800000000000000002\n",
      "12,1800000000000000001,7700,-3,1800000000000000002\n",
      "1234567,1800000000000000001,5d4CA1B2123456,-23.455,1800000000000000002\r\n",
      "3,4600000000000000001,8D4840D6202CC371C32CE0576098,0.5,1800000000000000002\n"};
  for (const std::string& row : rows) {
    for (std::size_t place = 0; place < row.size() - 2; ++place) {
      for (const char sign : std::string_view("089aG-.: ")) {
        std::string damaged = row;
        damaged[place] = sign;
        ASSERT_EQ(outcome(plain, damaged), outcome(widened, damaged)) << damaged;
        ASSERT_EQ(outcome(plain, row + damaged), outcome(widened, row + damaged)) << damaged;
      }
    }
  }
}

TEST(ReceptionCsv, NamesTheLineAndCause) {
  for (const auto& [row, message] : std::vector<std::pair<std::string, std::string>>{
           {"1,5,17,-3,6", "receptions.csv:2: frame \"17\" is neither"},
           {"1,1.8E+18,0017,-3,6", ":2: arrival_ns \"1.8E+18\" was rounded by a spreadsheet"},
           {"1,18000000000:0000000,0017,-3,6", "is not a whole number"},
           {"1,8000000000000000000,0017,-3,6", "is not between 0 and"},
           {"1,5,0017,-3", ":2: delivered_ns is empty"},
       }) {
    const std::string text = std::string(kReceptionsHeader) + row;
    EXPECT_THAT([&] { read_all(text); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace wam
