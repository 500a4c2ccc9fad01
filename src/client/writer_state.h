#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "block/frame_builder.h"
#include "capture/sampling/sample_position.h"
#include "client/feed_writer.h"
#include "common/notifier.h"

namespace trafmat {

// What the submitting thread of a feed writer shares with its background tasks. Thread-safe.
class WriterState {
 public:
  struct Fields : FeedWriterStatus {
    // Of this writer's first header, after any recovered ones. Set when the session is open and no
    // run marker is deferred.
    std::optional<FeedPosition> origin;
    std::uint64_t unencoded_bytes = 0;  // A part of buffered_bytes.
    bool has_spool = false;
    bool is_input_ended = false;  // Set by flush().
    bool has_run_marker = false;  // Also while it is being created. See Spool::create_run_marker().
    bool retains_run_marker = false;
    bool is_copy_stopped = false;       // See OpenSessionRequest.
    std::uint64_t running_capture = 0;  // Without a spool, the frames carry it as the run marker.
    std::optional<std::uint64_t> input_capture;  // Of SessionWriter::set_input_capture().
    bool has_refused_batch = false;              // Whether one was submitted after `failure`.
    bool skips_spool_delay = false;
    // Of SessionWriter::set_unmeasured_samples(), until is_first_group_started.
    std::shared_ptr<const SamplePosition> unmeasured_samples;
    bool is_first_group_started = false;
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
