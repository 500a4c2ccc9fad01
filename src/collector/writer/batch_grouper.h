#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "block/frame/frame_assembler.h"
#include "collector/writer/frame_sizer.h"
#include "collector/writer/group_queue.h"

namespace trafmat {

// Collects batches in groups, encodes each group for the queue, and enforces the buffer's limits.
// The tasks that it starts keep it alive. SessionWriter describes the public methods, which require
// the session.
class BatchGrouper : public std::enable_shared_from_this<BatchGrouper> {
 public:
  BatchGrouper(WriterResources resources, Executor executor, std::shared_ptr<WriterState> state,
               std::shared_ptr<GroupQueue> queue)
      : resources_(resources),
        executor_(std::move(executor)),
        state_(std::move(state)),
        config_(state_->get_config()),
        queue_(std::move(queue)) {}

  // `owner` is the raw batch, or null if that must be copied to be retained.
  Status try_submit_batch(const AnnotatedBatch& batch, const SharedBytes* owner);
  bool try_amend_frame(const AnnotatedBatch& batch);
  bool drop_batch(AnnotatedBatch batch);
  void submit_recovered_groups(std::vector<RecoveredGroup> groups);
  Task<Result<bool>> wait_for_capacity(std::uint64_t header_count, Duration stall_timeout);

  // Ignores the buffer's limits and a failure.
  void add_batch(const AnnotatedBatch& batch, const SharedBytes* owner, bool is_dropped = false);
  void close_open_group();

 private:
  // Consecutive batches that will commit together. Its positions are relative to the feed's end at
  // the start of the session.
  struct OpenGroup {
    [[nodiscard]] std::uint64_t get_header_count() const { return end.sequence - begin.sequence; }
    [[nodiscard]] std::uint64_t get_valid_count() const {
      return end.valid_offset - begin.valid_offset;
    }

    std::uint64_t key = 0;  // See QueuedGroups.
    FeedPosition begin;
    FeedPosition end;
    std::size_t batch_count = 0;
    std::size_t raw_byte_count = 0;             // Of the headers and their details.
    std::unique_ptr<FrameAssembler> assembler;  // Has the batches if the writer has the key.
    std::vector<SharedBytes> raw_batches;
    wire::FrameAnnotations annotations;  // Without the streams.
    BatchMetadata metadata;
    std::size_t ledger_byte_count = 0;  // Of `metadata`.
    bool has_dropped_batch = false;
  };

  [[nodiscard]] FeedPosition get_feed_position(FeedPosition relative_position) const;
  // Whether the open group has a batch, and `batch` may follow it. Requires mutex_.
  [[nodiscard]] bool can_extend_group(const AnnotatedBatch& batch) const;
  // Requires mutex_.
  void merge_metadata(const AnnotatedBatch& batch);
  // Returns the number of valid headers. Requires is_submitting_.
  std::uint64_t store_headers(const AnnotatedBatch& batch, const SharedBytes* owner);

  // A `header_count` of UINT64_MAX fits only into an empty buffer.
  [[nodiscard]] bool fits_beside(std::uint64_t header_count, std::uint64_t buffered_count,
                                 std::uint64_t buffered_bytes) const;
  [[nodiscard]] bool has_capacity(std::uint64_t header_count) const;
  // As has_capacity, but closes the open group if it alone leaves no room.
  bool check_capacity(std::uint64_t header_count);
  // Returns whether encoding or spooling will make room without an acknowledgement, and if so
  // closes the open group.
  bool try_free_memory(std::uint64_t header_count);

  // `valid_count` belongs to the newest batch. Requires mutex_.
  [[nodiscard]] bool is_open_group_full(std::uint64_t valid_count) const;
  // Whether the timer may close the group with `key`. Runs on executor_.
  [[nodiscard]] bool is_due(std::uint64_t key) const;
  Task<> close_group_after_delay(std::uint64_t key, Duration delay);
  // Does nothing if the non-empty group with `key` is already closed.
  void close_group(std::uint64_t key);
  // `spool_index` is the group's index within the spool's run.
  Task<> enqueue_group(OpenGroup group, std::uint64_t spool_index);

  WriterResources resources_;
  Executor executor_;
  std::shared_ptr<WriterState> state_;
  const FeedWriterConfig& config_;
  std::shared_ptr<GroupQueue> queue_;  // Confined to executor_.

  mutable std::mutex mutex_;  // Guards the remaining members.
  OpenGroup open_group_;
  FrameSizer sizer_{config_};
  std::uint64_t stream_group_count_ = 0;     // Of the closed groups.
  TimePoint open_time_;                      // When open_group_ got its first batch.
  TimePoint close_time_ = TimePoint::min();  // Of the previous group.
  bool is_submitting_ = false;  // The submitter is adding to open_group_ without the lock.
  bool is_close_requested_ = false;
};

}  // namespace trafmat
