// How a command reads a node's data folder. It says so in its handshake, and may then send requests
// without waiting. Each gets one reply, in order, cut into fragments so that the node can pace it.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/envelope.h"
#include "geo/time.h"
#include "recording/file_system.h"

namespace wam::cluster {

constexpr Format kHistoryRequestFormat{{'W', 'H', 'Q'}, 1};
constexpr Format kHistoryFragmentFormat{{'W', 'H', 'F'}, 1};

constexpr std::uint32_t kMostReadBytes = 8 << 20;  // In one reply.

// Paths are within the data folder.
struct ListFolder {
  std::string path;
};

struct ReadFile {
  // The reader's name for the file, under which the node keeps it open, even if it is deleted.
  std::uint64_t handle = 0;
  std::string path;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  // About so many more bytes, which save round trips. If a record begins at `offset` they are the
  // labels that follow, without their bodies.
  std::uint32_t ahead = 0;
  std::vector<std::uint64_t> closed;  // Handles that are no longer needed.
};

// A backup holds all up to this time.
struct NoteBackup {
  WallTime until;
};

using HistoryRequest = std::variant<ListFolder, ReadFile, NoteBackup>;

struct FilePiece {
  std::uint64_t offset = 0;
  Bytes bytes;
};

// NOLINTNEXTLINE(clang-analyzer-core.uninitialized.Assign): it cannot see what fills a future.
struct FileContents {
  bool exists = false;
  std::uint64_t size = 0;
  std::vector<FilePiece> pieces;  // Rising. The first starts with what was asked for.
};

struct Noted {};

struct HistoryFailure {
  std::string reason;
};

using HistoryReply =
    std::variant<std::vector<recording::FolderEntry>, FileContents, Noted, HistoryFailure>;

struct HistoryFragment {
  bool is_last = false;
  bool is_held_back = false;  // The cluster is overloaded.
  Bytes bytes;
};

}  // namespace wam::cluster
