// A file or standard output, written without a buffer, so that a reader sees each write at once and
// a full disk is an error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "net/descriptor.h"

namespace wam::net {

class OutputFile {
 public:
  enum class Mode : bool { kReplace, kAppend };

  struct Status {
    bool is_regular = false;
    std::uint64_t inode = 0;
    std::uint64_t size = 0;
  };

  // "-" is standard output. All throw Error.
  explicit OutputFile(const std::filesystem::path& path, Mode mode = Mode::kReplace);
  void write(std::string_view bytes);
  void sync();
  void truncate(std::uint64_t size);
  [[nodiscard]] Status status() const;
  [[nodiscard]] bool is_at(const std::filesystem::path& path) const;
  // Until this is gone. False if it is a regular file that another has locked.
  [[nodiscard]] bool lock();

 private:
  void require(bool succeeded, std::string_view action) const;

  std::string name_;
  Descriptor descriptor_;
};

// Waits for as long as it takes. If false, errno says why.
[[nodiscard]] bool write_all(int descriptor, std::string_view bytes);

// Throws Error unless all that was ever printed to `stdout` has been written.
void flush_standard_output();

// Leaves an OutputFile of "-" as the only way to standard output.
void detach_standard_output();

}  // namespace wam::net
