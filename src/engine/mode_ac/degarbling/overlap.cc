#include "engine/mode_ac/degarbling/overlap.h"

#include <Eigen/Geometry>
#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// A reply is two framing pulses with 13 places between them, all 1.45 us apart: C1 A1 C2 A2 C4 A4,
// a gap, and B1 D1 B2 D2 B4 D4 (ICAO Annex 10, volume IV).
constexpr std::array<Code, 13> kPulseAt{00010, 01000, 00020, 02000, 00040, 04000, 0,
                                        00100, 00001, 00200, 00002, 00400, 00004};
constexpr int kPlaces = kPulseAt.size();
// A reply's pulses in the order of time, one bit for each place from the first framing pulse on.
constexpr auto kTrainOfCode = [] {
  std::array<std::uint16_t, kCodeCount> trains{};
  for (std::size_t code = 0; code < kCodeCount; ++code) {
    trains[code] = 1 | 2 << kPlaces;
    for (int place = 0; place < kPlaces; ++place) {
      trains[code] |= (code & kPulseAt[place]) != 0 ? 2 << place : 0;
    }
  }
  return trains;
}();
// Of the places between the framing pulses.
constexpr auto kCodeOfTrain = [] {
  std::array<Code, 1 << kPlaces> codes{};
  for (unsigned train = 1; train < codes.size(); ++train) {
    codes[train] = codes[train & (train - 1)] | kPulseAt[std::countr_zero(train)];
  }
  return codes;
}();
// A pulse lasts 0.45 us. Replies that are nearer than that merge.
constexpr double kPulseM = 450 * kLightMetresPerNs;

// The radar may lie in any direction. These are the cosines of eight, evenly spread.
constexpr std::array kRadarCosines{-0.98, -0.83, -0.56, -0.2, 0.2, 0.56, 0.83, 0.98};

// At one station.
struct Delay {
  double farther_m = 0;  // The neighbour is than the sender.
  Code heard = 0;
};
using Delays = boost::container::static_vector<Delay, kMostHearings>;

// The pulses that `code` adds at every station, if it adds none that a station lacks.
std::optional<Code> added_by(Code code, const Delays& delays, double asked_later_m, Code read) {
  Code common = read;
  for (const auto& [delay_m, heard] : delays) {
    const Code stray = stray_pulses(
        code, static_cast<int>(std::floor((delay_m + asked_later_m) / kPulseSpacingM + 0.5)));
    if (!holds(heard, stray)) {
      return std::nullopt;
    }
    common &= stray;
  }
  return common;
}

void note_code(CodeReading& reading, Code code, Mode mode, const Delays& delays, double apart_m) {
  boost::container::static_vector<Code, kRadarCosines.size()> fitting;
  for (const double cosine : kRadarCosines) {
    if (const std::optional<Code> added = added_by(code, delays, cosine * apart_m, reading.code)) {
      fitting.push_back(*added);
    }
  }
  // Had the sender sent what was read, the neighbour kept silent or added nothing new.
  constexpr double kEach = kAnswerChance / kRadarCosines.size();
  const auto chance =
      static_cast<float>(kEach / (1 - kAnswerChance + kEach * static_cast<double>(fitting.size())));
  auto& overlaps = reading.overlaps;
  for (const Code pulses : fitting) {
    if (!overlaps.empty() && overlaps.back().pulses == pulses && overlaps.back().mode == mode) {
      overlaps.back().chance += chance;
    } else if (pulses != 0 && overlaps.size() < decltype(reading.overlaps)::static_capacity) {
      overlaps.push_back({pulses, mode, chance});
    }
  }
}

}  // namespace

Code stray_pulses(Code code, int places) {
  constexpr int kClear = kPlaces + 1;  // From so far apart, nothing is added.
  const std::uint64_t train = std::uint64_t{kTrainOfCode[code % kCodeCount]}
                              << (std::clamp(places, -kClear, kClear) + kClear);
  return kCodeOfTrain[(train >> (kClear + 1)) % kCodeOfTrain.size()];
}

void note_overlaps(CodeReading& reading, std::span<const Leftover> receptions, const Ecef& sender,
                   std::span<const Bystander> bystanders, const Sites& sites) {
  if (bystanders.empty()) {
    return;
  }
  Delays delays;
  boost::container::static_vector<double, kMostHearings> ranges_m;
  for (const Leftover& heard : receptions) {
    delays.push_back({0, heard.code});
    ranges_m.push_back((sender - sites[heard.station].position_ecef_m).norm());
  }
  const Eigen::Vector3d up = sender.normalized();
  for (const Bystander& other : bystanders) {
    for (std::size_t i = 0; i < receptions.size(); ++i) {
      delays[i].farther_m =
          (other.position - sites[receptions[i].station].position_ecef_m).norm() - ranges_m[i];
    }
    // A radar is near the horizon, so its pulse reaches a stack's levels almost together.
    const Eigen::Vector3d apart_m = other.position - sender;
    const double level_m = apart_m.cross(up).norm();
    if (other.squawk) {
      note_code(reading, *other.squawk, Mode::kA, delays, level_m);
    }
    if (other.altitude) {
      note_code(reading, *other.altitude, Mode::kC, delays, level_m);
    }
  }
}

// The reception of two trains on top of each other is timed by the first, so the blend seems to
// come from between them.
double blend_chance(const CodeReading& reading, const Ecef& sender,
                    std::span<const Bystander> bystanders) {
  double chance = 0;
  for (const auto& [position, squawk, altitude] : bystanders) {
    if ((position - sender).norm() < kPulseSpacingM) {
      chance += (squawk ? reading.overlap_chance(*squawk, Mode::kA) : 0) +
                (altitude ? reading.overlap_chance(*altitude, Mode::kC) : 0);
    }
  }
  return std::min(chance, 1.0);
}

double confusable_count(const Bystander& sender, std::span<const Bystander> bystanders) {
  double count = 0;
  for (const Bystander& other : bystanders) {
    if (other.squawk && other.squawk != sender.squawk) {
      count +=
          maths::exp(-(other.position - sender.position).squaredNorm() / maths::square(kPulseM));
    }
  }
  return count;
}

}  // namespace wam::engine
