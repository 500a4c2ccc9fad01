#pragma once

#include <atomic>
#include <bitset>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/files/part_file.h"

namespace trafmat {

// Returns the size at which a new part file ends. A large store has larger files, because each file
// takes memory.
[[nodiscard]] std::uint64_t choose_part_file_bytes(const SegmentStore& store);

// Chooses the minimum time between two writes. A sync costs the same CPU and disk time whatever its
// size, so parts wait for those of other feeds, in proportion to the number of active feeds. See
// journal/disk-roofline.md. Performs no I/O. Not thread-safe.
class WritePacer {
 public:
  explicit WritePacer(Duration max_interval) : max_interval_(max_interval) {}

  // Requires feed < kMaxFeedCount.
  void record_part(FeedId feed, TimePoint now);
  [[nodiscard]] Duration get_interval() const;

 private:
  using FeedSet = std::bitset<kMaxFeedCount>;

  Duration max_interval_;
  FeedSet current_feeds_;  // Those with a part in the period that ends at period_end_.
  FeedSet previous_feeds_;
  TimePoint period_end_;
};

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
               bool use_reserve, Duration max_write_interval)
      : store_(store),
        executor_(std::move(executor)),
        next_file_(next_file),
        use_reserve_(use_reserve),
        pacer_(max_write_interval) {}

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
  const bool use_reserve_;

  mutable std::mutex mutex_;
  WritePacer pacer_;
  std::deque<Write> queued_;
  // While it is not empty, only the thread that completes it changes it, file_ and file_parts_.
  std::vector<Write> running_;
  std::optional<PartFileNumber> file_;
  std::optional<PartFileNumber> prepared_file_;
  std::vector<PartInfo> file_parts_;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t max_file_bytes_ = 0;  // Chosen whenever a file is created.
  bool should_close_ = false;
  TimePoint next_write_time_;
};

}  // namespace trafmat
