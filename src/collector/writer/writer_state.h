#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "anonymize/key.h"
#include "block/frame/frame_builder.h"
#include "collector/writer/feed_writer.h"
#include "common/notifier.h"
#include "common/service_context.h"

namespace trafmat {

// What the feed writers of one process share.
struct WriterResources {
  ServiceContext& context;
  WorkerPool& spool_thread;
  WorkerPool& lookup_thread;    // For the blocking lookups before a session.
  const FrameBuilder* builder;  // If null, the leader builds the frames.
  AnonymizationKey key;         // That of `builder`.
};

// What the submitting thread of a feed writer shares with its background tasks. Thread-safe.
class WriterState {
 public:
  struct Fields : FeedWriterStatus {
    std::uint64_t unencoded_bytes = 0;  // A part of buffered_bytes.
    // The part of buffered_header_count that is from files, and therefore never spooled.
    std::uint64_t file_header_count = 0;
    // Of the spool, until SessionWriter::submit_recovered_groups().
    std::uint64_t unclassified_header_count = 0;
    // Of the last acknowledgement, or of the first submission to an empty buffer.
    TimePoint progress_time = Clock::now();
  };

  explicit WriterState(FeedWriterConfig config) : config_(std::move(config)) {}

  // The callbacks are only for this class to call.
  [[nodiscard]] const FeedWriterConfig& get_config() const { return config_; }

  // Returns function(fields), which it calls under the lock.
  template <typename Function>
  auto access_fields(Function function) {
    const std::lock_guard lock(mutex_);
    return function(fields_);
  }

  // Calls function(fields) under the lock, then wakes wait_until().
  template <typename Function>
  void update_fields(Function function) {
    access_fields(std::move(function));
    changed_.notify_all();
  }

  // Waits until `is_ready`, which is tested after each update, returns true. Returns false at
  // `deadline`, or the permanent failure.
  Task<Result<bool>> wait_until(std::function<bool()> is_ready,
                                TimePoint deadline = TimePoint::max());

  // Wakes wait_until() after a change that is not in the fields.
  void notify_waiters() { changed_.notify_all(); }

  void report_acknowledgement(FeedPosition end);
  // Returns whether to retry.
  bool record_retry(const Error& cause);
  // The first failure is permanent.
  void record_failure(Error failure);
  // No callback runs after this returns.
  void detach_callbacks();

 private:
  const FeedWriterConfig config_;
  std::mutex callback_mutex_;  // Held during callbacks, and guards is_detached_.
  bool is_detached_ = false;
  std::mutex mutex_;
  Fields fields_;
  Notifier changed_;
};

}  // namespace trafmat
