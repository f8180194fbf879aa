#include "station/beast/decoder.h"

#include <gmock/gmock.h>
#include <filesystem>
#include <fstream>
#include <random>

#include "radio/lost_lock.h"
#include "station/beast/test_stream.h"

namespace wam::station::beast {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr WallTime kMidnight{20'800 * Duration{24h}.count()};
constexpr Frame kModeAc{2, {0x12, 0x34}};
constexpr Frame kShort{7, {0x5D}};
constexpr Frame kLong{14, {0x8D}};

Message at(std::uint64_t stamp, const Frame& frame = kShort) { return {false, stamp, 255, frame}; }
std::uint64_t gps(std::uint64_t seconds, std::uint64_t ns) { return seconds << 30 | ns; }

Message status(bool gps_time, bool true_utc) {
  Message message{.is_status = true, .frame = {14}};
  message.frame.bytes[0] = gps_time ? 0x10 : 0;
  message.frame.bytes[2] = true_utc ? 0x80 : 0;
  return message;
}

struct Receiving {
  explicit Receiving(const std::string& kind, Pace pace = Pace::kLive)
      : decoder(7, known_receivers().at(kind), pace) {
    if (kind == "radarcape") {
      read({status(true, true)});
    }
  }

  // Arrival times, from midnight, of messages read at `when`.
  std::vector<Duration> read(const std::vector<Message>& messages, Duration when = 0s) {
    receptions.clear();
    decoder.decode(encode(messages), SteadyTime{} + when, kMidnight + when, receptions);
    std::vector<Duration> arrivals;
    arrivals.reserve(receptions.size());
    for (const Reception& reception : receptions) {
      arrivals.emplace_back(reception.arrival.ns - kMidnight.ns);
    }
    return arrivals;
  }

  Decoder decoder;
  std::vector<Reception> receptions;
};

TEST(BeastDecoder, MovesEachKindsStampToTheStartOfTheReply) {
  const auto three = [](std::uint64_t stamp) {
    return std::vector{at(stamp, kShort), at(stamp, kLong), at(stamp, kModeAc)};
  };
  EXPECT_THAT(Receiving("beast").read(three(99)), ElementsAre(-64us, -64us, -20'300ns));
  EXPECT_THAT(Receiving("dump1090-mutability").read(three(99)), ElementsAre(0s, 0s, 0s));
  EXPECT_THAT(Receiving("radarcape").read(three(gps(1, 0))),
              ElementsAre(1s - 64us, 1s - 120us, 1s - 20'300ns));
}

TEST(BeastDecoder, ACounterRunsOnThroughItsWrapAndIgnoresTheWallClock) {
  constexpr std::uint64_t kLast = (std::uint64_t{1} << 48) - 1;
  Receiving receiver("dump1090-mutability");
  EXPECT_THAT(receiver.read({at(kLast - 2), at(kLast - 1), at(3), at(1)}),
              ElementsAre(0ns, 83ns, 500ns, 333ns));
  EXPECT_THAT(receiver.read({at(3600 * 12'000'000ULL - 3)}, 1h + 1s), ElementsAre(1h));
}

TEST(BeastDecoder, AStrayStampIsDroppedAndARestartIsFollowed) {
  Receiving receiver("dump1090-mutability");
  constexpr std::uint64_t kStart = 0x123456789ABC;
  EXPECT_THAT(receiver.read({at(kStart), at(0x777777777777), at(kStart + 12)}),
              ElementsAre(0s, 1us));
  EXPECT_THAT(receiver.read({at(100), at(112), at(124)}, 5s), ElementsAre(5s - 1us, 5s, 5s + 1us));
  EXPECT_EQ(receiver.decoder.counters().bad_stamps, 1U);
}

TEST(BeastDecoder, AStreamThatStallsKeepsItsScaleWhetherOrNotAllThatWasHeldBackComes) {
  for (const bool is_gps : {true, false}) {
    const auto heard = [&](std::uint64_t second) {
      return at(is_gps ? gps(second, 0) : (5000 + second) * 12'000'000);
    };
    for (const std::uint64_t stall_s : {125, 3600}) {
      Receiving receiver(is_gps ? "radarcape" : "beast");
      const Duration first = receiver.read({heard(1)}, 1s).at(0);
      const std::chrono::seconds stall(stall_s);
      EXPECT_THAT(receiver.read({heard(2), heard(3), heard(stall_s + 1)}, 1s + stall),
                  ElementsAre(first + 1s, first + 2s, first + stall));
      EXPECT_THAT(receiver.read({heard(stall_s + 2)}, 2s + stall), ElementsAre(first + stall + 1s));
      // It has caught up, so there is no room for another leap.
      EXPECT_THAT(receiver.read({heard(2 * stall_s + 3)}, 3s + stall), IsEmpty());
    }
  }
}

// As a compressed capture is.
TEST(BeastDecoder, RandomBytesGiveNoReception) {
  std::mt19937 random(1);
  Bytes noise(10'000'000);
  std::ranges::generate(noise, [&] { return static_cast<std::uint8_t>(random()); });
  for (const char* kind : {"beast", "radarcape"}) {
    for (const Pace pace : {Pace::kLive, Pace::kRecorded}) {
      Receiving receiver(kind, pace);
      receiver.decoder.decode(noise, {}, kMidnight, receiver.receptions);
      receiver.decoder.finish(kMidnight, receiver.receptions);
      EXPECT_EQ(receiver.receptions.size(), 0U) << kind;
      EXPECT_TRUE(receiver.decoder.counters().has_garbage_over(2, {}));
    }
  }
}

TEST(BeastDecoder, ACopyInTextModeShowsAsDamageAndOneThatStartsWithinAMessageDoesNot) {
  std::vector<Message> messages(1000);
  for (std::uint64_t stamp = 0; Message & message : messages) {
    message = at(stamp += 9973, kLong);
    message.frame.bytes[5] = stamp % 20 == 0 ? '\n' : 0;
  }
  for (const bool text_mode : {false, true}) {
    Bytes copy;
    for (const std::uint8_t byte : encode(messages)) {
      copy.insert(copy.end(), text_mode && byte == '\n' ? 1 : 0, '\r');
      copy.push_back(byte);
    }
    Receiving receiver("beast", Pace::kRecorded);
    receiver.decoder.decode(ByteView(copy).subspan(3), {}, kMidnight, receiver.receptions);
    EXPECT_EQ(receiver.decoder.counters().shows_damage(), text_mode);
  }
}

TEST(BeastDecoder, FramesBesideGarbageAreKeptIfTheirStampsAreInLine) {
  Receiving receiver("beast", Pace::kRecorded);
  for (const std::uint64_t stamp : {0x777777777777ULL, 12ULL, 24ULL, 36ULL, 48ULL}) {
    receiver.decoder.decode(Bytes{'\n'}, {}, kMidnight, receiver.receptions);
    receiver.decoder.decode(encode({at(stamp)}), {}, kMidnight, receiver.receptions);
  }
  ASSERT_EQ(receiver.receptions.size(), 4U);
  EXPECT_EQ(receiver.receptions[3].arrival - receiver.receptions[0].arrival, 3us);
}

TEST(BeastDecoder, UntimedFramesLeaveTheClockAloneWhateverMarksThem) {
  constexpr std::uint64_t kStart = 0x123456789ABC;
  for (const std::uint64_t mark : {0xFFFFFFFFFFFFULL, 0xFF004D4C4160ULL, 0x800000000000ULL, 1ULL}) {
    Receiving receiver("dump1090-mutability");
    EXPECT_THAT(receiver.read({at(kStart)}), ElementsAre(0s));
    EXPECT_THAT(receiver.read({at(mark), at(mark), at(mark), at(kStart + 12)}, 40ms),
                ElementsAre(1us));
  }
}

TEST(BeastDecoder, StampsThatComeBackAreOnTheirOldScale) {
  constexpr std::uint64_t kStart = 0x123456789ABC;
  Receiving receiver("dump1090-mutability");
  receiver.read({at(kStart)});
  receiver.read({at(100), at(112)}, 40ms);
  EXPECT_THAT(receiver.read({at(kStart + 12), at(kStart + 24)}, 80ms), ElementsAre(1us, 2us));
}

TEST(BeastDecoder, ARecordingKeepsEveryFrameAndItsTimeThroughPauses) {
  const std::vector<Duration> times{0s, 17min, 17min + 1s, 1h, 14h, 14h + 1s, 15h};
  for (const bool is_gps : {true, false}) {
    for (const Frame& frame : {kShort, kModeAc}) {
      Receiving receiver(is_gps ? "radarcape" : "beast", Pace::kRecorded);
      std::vector<Message> messages;
      for (const Duration time : times) {
        const auto second = static_cast<std::uint64_t>(time / 1s) + 40'000;
        messages.push_back(at(is_gps ? gps(second % 86'400, 0) : second * 12'000'000, frame));
      }
      receiver.read(messages);
      receiver.decoder.finish(kMidnight, receiver.receptions);
      ASSERT_EQ(receiver.receptions.size(), times.size());
      for (std::size_t i = 0; i < times.size(); ++i) {
        EXPECT_EQ(receiver.receptions[i].arrival - receiver.receptions[0].arrival, times[i]);
      }
    }
  }
}

TEST(BeastDecoder, AStrayStampInARecordingIsNoPause) {
  EXPECT_THAT(Receiving("radarcape", Pace::kRecorded)
                  .read({at(gps(1, 64'000)), at(gps(9000, 0)), at(gps(2, 64'000)), at(gps(9000, 0)),
                         at(gps(600, 64'000)), at(gps(601, 64'000))}),
              ElementsAre(1s, 2s, 600s, 601s));
}

TEST(BeastDecoder, StaleModeAcRepliesAreNotARestart) {
  Receiving receiver("dump1090-mutability");
  constexpr std::uint64_t kStart = 0x123456789ABC;
  constexpr std::uint64_t kStale = kStart - 300 * 12'000'000ULL;
  EXPECT_THAT(receiver.read({at(kStart)}), ElementsAre(0s));
  EXPECT_THAT(receiver.read({at(kStale, kModeAc), at(kStale + 12, kModeAc), at(kStart + 12)}, 40ms),
              ElementsAre(1us));
}

TEST(BeastDecoder, GpsTimeRunsOnThroughMidnightWhicheverSideTheWallClockIs) {
  for (const Duration wall : {-3s, 3s}) {
    EXPECT_THAT(
        Receiving("radarcape").read({at(gps(86'399, 999'064'000)), at(gps(0, 64'001))}, wall),
        ElementsAre(-1ms, 1ns));
  }
  EXPECT_THAT(Receiving("radarcape").read({at(gps(90'000, 0)), at(gps(1, 1'000'000'000))}),
              IsEmpty());
}

TEST(BeastDecoder, NoWallClockIsSoWrongThatAFrameIsDropped) {
  for (const char* kind : {"radarcape", "beast"}) {
    for (const std::int64_t wall_ns : {std::int64_t{0}, 60'000'000'000, kLatestTimeNs + 1}) {
      Receiving receiver(kind);
      receiver.decoder.decode(encode({at(gps(54'000, 0)), at(gps(54'000, 12))}), {}, {wall_ns},
                              receiver.receptions);
      ASSERT_EQ(receiver.receptions.size(), 2U) << kind << wall_ns;
      EXPECT_LT(receiver.receptions[0].delivered.ns, kLatestTimeNs);
    }
  }
}

TEST(BeastDecoder, GpsTimeTakesTheRightDayOnceTheWallClockIsSet) {
  for (const WallTime wrong : {WallTime{60'000'000'000}, kMidnight - 72h, kMidnight + 48h}) {
    Receiving receiver("radarcape");
    receiver.decoder.decode(encode({at(gps(54'000, 0))}), SteadyTime{} + 15h, wrong,
                            receiver.receptions);
    receiver.read({at(gps(54'001, 64'000))}, 15h + 1s);
    EXPECT_THAT(receiver.read({at(gps(54'002, 64'000))}, 15h + 2s), ElementsAre(15h + 2s));
  }
}

TEST(BeastDecoder, ARadarcapesStatusSaysWhatItsStampsMean) {
  Receiving receiver("radarcape");
  EXPECT_THAT(receiver.read({status(true, false), at(gps(2, 64'000))}), ElementsAre(1s));
  EXPECT_THAT(receiver.read({status(true, true), at(gps(2, 64'000))}), ElementsAre(2s));
  EXPECT_THAT(receiver.read({status(false, true), at(50, kLong), at(62, kLong)}),
              ElementsAre(-64us, -63us));
}

TEST(BeastDecoder, ARadarcapesFirstFramesWaitForItsStatus) {
  Receiving receiver("radarcape");
  receiver.decoder = Decoder(7, known_receivers().at("radarcape"));
  EXPECT_THAT(receiver.read({at(gps(2, 64'000))}), IsEmpty());
  EXPECT_THAT(receiver.read({status(true, false)}, 900ms), ElementsAre(1s));
}

TEST(BeastDecoder, TheyAreReadAgainIfTheStampsWereACounters) {
  Receiving receiver("radarcape");
  receiver.decoder = Decoder(7, known_receivers().at("radarcape"));
  EXPECT_THAT(receiver.read({at(gps(900, 0)), status(false, true), at(gps(900, 12))}),
              ElementsAre(-64us, -63us));
}

TEST(BeastDecoder, TheyDoNotWaitLongWhereNoStatusComes) {
  Receiving receiver("radarcape");
  receiver.decoder = Decoder(7, known_receivers().at("radarcape"));
  EXPECT_THAT(receiver.read({at(gps(2, 64'000))}), IsEmpty());
  EXPECT_THAT(receiver.read({}, 1500ms), ElementsAre(2s));
  EXPECT_THAT(receiver.read({at(gps(4, 64'000))}, 2s), ElementsAre(4s));
}

TEST(BeastDecoder, ARadarcapesLostLockIsPassedOnOnceForEachStatus) {
  Receiving receiver("radarcape");
  const auto notes_after = [&](std::uint8_t gps_status) {
    Message message = status(true, true);
    message.frame.bytes[2] = gps_status;
    receiver.read({message, at(gps(2, 64'000)), at(gps(2, 99'000))});
    return std::ranges::count(receiver.receptions, kLostLock, &Reception::frame);
  };
  EXPECT_EQ(notes_after(0x80), 0);
  EXPECT_EQ(notes_after(0x9F), 0);
  EXPECT_EQ(notes_after(0x89), 1);
  EXPECT_EQ(notes_after(0x80), 1);
  EXPECT_EQ(notes_after(0x9F), 0);
  EXPECT_EQ(receiver.decoder.counters().bad_stamps, 0U);
}

TEST(BeastDecoder, ARadarcapeMayLackItsLockFromTheStart) {
  for (const auto& [bits, notes] :
       {std::pair{0xA0, 1}, {0xC0, 1}, {0xB7, 1}, {0xFF, 0}, {0x80, 0}}) {
    Receiving receiver("radarcape");
    Message message = status(true, true);
    message.frame.bytes[2] = static_cast<std::uint8_t>(bits);
    receiver.read({message, at(gps(2, 64'000))});
    EXPECT_EQ(std::ranges::count(receiver.receptions, kLostLock, &Reception::frame), notes) << bits;
  }
}

TEST(BeastDecoder, DropsKeepAlivesAndResultsOfMultilateration) {
  Receiving receiver("readsb");
  EXPECT_THAT(receiver.read({{}, at(0), at(0xFF004D4C4154, kLong), at(0xFF004D4C4154 + 10)}),
              IsEmpty());
  EXPECT_EQ(receiver.decoder.counters().synthetic, 3U);
}

TEST(BeastDecoder, SignalIsInDecibelsBelowFullScale) {
  Receiving receiver("beast");
  receiver.read({{false, 1, 255, kModeAc}, {false, 2, 26, kModeAc}, {false, 3, 0, kModeAc}});
  EXPECT_EQ(receiver.receptions[0].signal_centi_dbfs, 0);
  EXPECT_EQ(receiver.receptions[1].signal_centi_dbfs, -1980);
  EXPECT_EQ(receiver.receptions[2].signal_centi_dbfs, -5420);
}

// Counts of Mode A/C, short and long frames.
std::map<int, int> counts_in(const std::filesystem::path& capture) {
  std::ifstream file(capture, std::ios::binary);
  const Bytes bytes(std::istreambuf_iterator<char>(file), {});
  Receiving receiver("beast");
  receiver.decoder.decode(bytes, {}, kMidnight, receiver.receptions);
  EXPECT_EQ(receiver.decoder.counters().garbage_bytes, 0U);
  std::map<int, int> counts;
  for (const Reception& reception : receiver.receptions) {
    ++counts[reception.frame.size];
  }
  return counts;
}

TEST(BeastDecoder, RealCapturesGiveTheirStatedCounts) {
  const std::filesystem::path folder = WAM_SOURCE_DIR "/../shared/data/beast";
  if (!exists(folder)) {
    GTEST_SKIP() << "the real captures are not here";
  }
  using Counts = std::map<int, int>;
  EXPECT_EQ(counts_in(folder / "ulss7.beast"), (Counts{{2, 5026}, {7, 4942}, {14, 3986}}));
  EXPECT_EQ(counts_in(folder / "sample_dump1090.beast"), (Counts{{7, 185}, {14, 54}}));
}

}  // namespace
}  // namespace wam::station::beast
