#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "common/bytes.h"
#include "common/clock.h"
#include "common/file.h"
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

// A file, device or inherited descriptor that receives an export. Unless commit() succeeds, the
// destructor, SIGHUP, SIGINT and SIGTERM leave nothing that can be mistaken for a complete export:
// see docs/analysts/export.md. At most two may be open at a time, on the main thread.
class ExportDestination {
 public:
  ExportDestination() = default;
  ExportDestination(const ExportDestination&) = delete;
  ExportDestination& operator=(const ExportDestination&) = delete;
  ~ExportDestination();

  // An empty `path` or "-" is standard output. A file that is replaced keeps its permissions, as
  // far as `max_mode` allows them.
  Status open(const std::string& path, mode_t max_mode = 0666);

  // Whether both would write to or replace the same regular file.
  [[nodiscard]] bool shares_file_with(const ExportDestination& other) const;

  // Calls `writer`, and makes a file's new contents durable without replacing it.
  Status write(const ExportWriter& writer);

  Status commit();

 private:
  static void handle_signal(int signal_number);

  Status create_partial_file(mode_t max_mode);
  Status write_to_descriptor(int descriptor, const ExportWriter& writer);
  void discard_output();  // Async-signal-safe.

  std::filesystem::path path_;
  int inherited_descriptor_ = -1;
  FileDescriptor file_;
  std::string partial_path_;  // Unique, because another process may be writing to `path_` too.
  std::atomic<bool> has_partial_file_ = false;
  // Set while a failure must invalidate what was written directly, after `initial_size_` bytes.
  std::atomic<int> direct_descriptor_ = -1;
  off_t initial_size_ = 0;
};

// Opens, writes and commits an ExportDestination.
Status write_export(const std::string& path, const ExportWriter& writer, mode_t max_mode = 0666);

}  // namespace trafmat
