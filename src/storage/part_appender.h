#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/part_file.h"

namespace trafmat {

// Appends parts to a series of part files. The parts that arrive during one write, or shortly
// after its start, share the next write and its fdatasync. A file is created before it is needed
// and closed afterwards, so no part waits for either. Thread-safe.
class PartAppender {
 public:
  struct Write {
    PartInfo info;
    SharedBytes bytes;
    // Runs on any thread, and before is_appending_to() becomes false for the part's file.
    std::function<void(const Result<PartPosition>&)> callback;
  };

  // Draws the numbers of its files from `next_file`.
  PartAppender(SegmentStore& store, Executor executor, std::atomic<PartFileNumber>& next_file,
               std::uint64_t max_file_bytes, bool use_reserve)
      : store_(store),
        executor_(std::move(executor)),
        next_file_(next_file),
        max_file_bytes_(max_file_bytes),
        use_reserve_(use_reserve) {}

  void append_part(Write write);

  // Ends `file`, if it is the current one, as soon as no write is in progress.
  void finish_file(PartFileNumber file);
  [[nodiscard]] bool is_appending_to(PartFileNumber file) const;

 private:
  void schedule_write(std::unique_lock<std::mutex> lock);
  void start_write(std::unique_lock<std::mutex> lock);
  void finish_write(const Status& status);
  // These require mutex_.
  PartFileNumber create_file();
  void close_file();

  SegmentStore& store_;
  const Executor executor_;
  std::atomic<PartFileNumber>& next_file_;
  const std::uint64_t max_file_bytes_;
  const bool use_reserve_;

  mutable std::mutex mutex_;
  std::vector<Write> queued_;
  // While it is not empty, only the thread that completes it changes it, file_ and file_parts_.
  std::vector<Write> running_;
  std::optional<PartFileNumber> file_;
  std::optional<PartFileNumber> prepared_file_;
  std::vector<PartInfo> file_parts_;
  std::uint64_t file_bytes_ = 0;
  bool should_close_ = false;
  TimePoint next_write_time_;
};

}  // namespace trafmat
