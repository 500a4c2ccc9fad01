#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <string>

#include "common/bytes.h"
#include "common/clock.h"
#include "common/result.h"

namespace trafmat {

// Writes to a file descriptor, with a progress bar if standard error is a terminal.
class ExportOutput {
 public:
  explicit ExportOutput(int descriptor);
  ExportOutput(const ExportOutput&) = delete;
  ExportOutput& operator=(const ExportOutput&) = delete;
  ~ExportOutput();

  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_; }
  void set_estimated_bytes(std::uint64_t byte_count) { estimated_bytes_ = byte_count; }

  Status write_bytes(ByteSpan bytes);

 private:
  void print_progress() const;

  int descriptor_;
  bool shows_progress_;
  std::uint64_t estimated_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
  TimePoint next_progress_time_;
};

using ExportWriter = std::function<Status(ExportOutput&)>;

// Calls `writer` for the file `path`, or for standard output if `path` is empty or "-". After a
// failure the output cannot be mistaken for complete: see docs/export.md. A file that is replaced
// keeps its permissions, as far as `max_mode` allows them.
Status write_export(const std::string& path, const ExportWriter& writer, mode_t max_mode = 0666);

}  // namespace trafmat
