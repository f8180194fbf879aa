// The names and formats in a data folder. docs/recording-format.md describes them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/envelope.h"
#include "engine/tick.h"
#include "recording/file_system.h"

namespace wam::recording {

using engine::TickNumber;

// History is filed, and deleted, in spans of about 102 s. Thirty days are 25,000 of them.
using Span = std::uint64_t;
constexpr TickNumber kSpanTicks = 4096;
constexpr Span span_of(TickNumber tick) { return tick / kSpanTicks; }
constexpr TickNumber first_tick_of(Span span) { return span * kSpanTicks; }
constexpr TickNumber last_tick_of(Span span) { return first_tick_of(span) + (kSpanTicks - 1); }
constexpr Span kLastSpan = span_of(~TickNumber{0});

constexpr const char* kIntakeFolder = "intake";
constexpr const char* kPacksFolder = "blocks";
constexpr const char* kCutsFolder = "cuts";
constexpr const char* kReportsFolder = "reports";
constexpr const char* kCheckpointsFolder = "checkpoints";
constexpr const char* kReplacedFolder = "replaced";
constexpr const char* kLineageFile = "lineage";
constexpr const char* kOriginFile = "origin";
constexpr const char* kSettingsFile = "settings";
constexpr const char* kPromiseFile = "promise";
constexpr const char* kFloorsFile = "floors";
constexpr const char* kAuditFile = "audit";
constexpr const char* kArchiveFile = "archive";
constexpr const char* kArchivedEarlierFile = "archived-earlier";
constexpr const char* kArchivedReportsFile = "archived-reports";
constexpr const char* kLockFile = "lock";

constexpr Format kIntakeFormat{{'W', 'D', 'I'}, 1};
constexpr Format kPackFormat{{'W', 'D', 'B'}, 2, Versions::kEditions};
constexpr Format kCutFormat{{'W', 'D', 'C'}, 6, Versions::kEditions};
constexpr Format kReportsFormat{{'W', 'D', 'R'}, 6, Versions::kEditions};
constexpr Format kCheckpointFormat{{'W', 'D', 'K'}, 4, Versions::kEditions};
constexpr Format kSettingsFormat{{'W', 'D', 'S'}, 5, Versions::kEditions};
constexpr Format kPromiseFormat{{'W', 'D', 'E'}, 1};
constexpr Format kFloorsFormat{{'W', 'D', 'F'}, 1};
constexpr Format kAuditFormat{{'W', 'D', 'M'}, 1};
constexpr Format kLineageFormat{{'W', 'D', 'G'}, 1};
constexpr Format kOriginFormat{{'W', 'D', 'O'}, 1};
constexpr Format kArchiveFormat{{'W', 'D', 'A'}, 1};
constexpr Format kArchivedEarlierFormat{{'W', 'D', 'Y'}, 1};
constexpr Format kArchivedReportsFormat{{'W', 'D', 'U'}, 1};

// Files in the five folders are named by three numbers: a tick, an epoch and a serial number.
// Where one has no meaning it is 0.
struct FileName {
  TickNumber tick = 0;
  std::uint32_t epoch = 0;
  std::uint64_t serial = 0;

  auto operator<=>(const FileName&) const = default;

  [[nodiscard]] std::string text() const;
  [[nodiscard]] static std::optional<FileName> parse(std::string_view text);
};

// Makes what is lacking of the folder, and locks it for writing. Throws Error if it is locked.
[[nodiscard]] std::unique_ptr<FileLock> claim_folder(FileSystem& files, const Path& folder);

}  // namespace wam::recording
