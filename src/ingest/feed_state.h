#pragma once

#include <cstdint>
#include <vector>

#include "block/frame.h"
#include "block/frame_builder.h"
#include "common/log_record.h"
#include "common/result.h"
#include "log/log_types.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

enum class FrameAction : std::uint8_t {
  kAppend,
  kWaitForPredecessor,  // An earlier frame of its session has not arrived.
  kCompare,             // Not at the end of the log: compare_batches() decides.
  kRefuseInterleaved,   // Another writer's record follows the session's last frame.
};

// Returns the kGap for a collector whose acknowledged frames the log no longer has.
[[nodiscard]] Error make_shortened_log_error(std::uint64_t log_end, std::uint64_t expected_end);

[[nodiscard]] std::size_t sum_cursor_bytes(const wire::FeedCheckpoint& checkpoint);

// The ordering and fencing rules of one feed during one epoch. It covers accepted records, whether
// or not they have committed. Performs no I/O. Not thread-safe.
class FeedState {
 public:
  // A checkpoint lists at most this many inputs, and links to the record with the previous ones.
  static constexpr int kMaxCheckpointInputCount = 16;

  // Continues from the tail that the leader of `epoch` took over at `takeover_time`.
  static Result<FeedState> recover(Epoch epoch, const LogTail& tail, UnixMicros takeover_time = 0);

  // Applies what an earlier leader stored after the last record. Call it directly after recover().
  void restore_session(const wire::StoredSession& stored);
  // `clock_step` is how far the wall clock has been set forward since the takeover.
  [[nodiscard]] wire::StoredSession make_stored_session(UnixMicros clock_step) const;

  // Records that nothing of `running_capture` is missing.
  void end_capture(std::uint64_t running_capture);
  // Records that a collector of `capture` has stopped with all its frames acknowledged.
  void clear_running_capture(std::uint64_t capture);
  // Makes the next record of another input state a loss. Returns false, and changes nothing, if a
  // copy of `capture` has ended or is the last input. Idempotent.
  bool record_fenced_capture(std::uint64_t capture);
  // Returns 0 once a record has stated that loss or resumed the capture.
  [[nodiscard]] std::uint64_t get_unresolved_fenced_capture() const;
  // Returns the arguments of the last calls of end_capture(), also of earlier leaders.
  [[nodiscard]] const std::vector<std::uint64_t>& get_ended_captures() const {
    return ended_captures_;
  }

  // Returns a session that fences all earlier ones.
  [[nodiscard]] wire::CollectorSession open_session();

  // Returns the session of a collector, which is new unless it has the newest one. Returns kFenced
  // if the collector of the newest session started after `start`.
  Result<wire::CollectorSession> open_collector_session(std::uint64_t collector_id,
                                                        const wire::CollectorStart& start);

  // Returns kFenced if a newer session exists. A session that an earlier leader opened without a
  // record fences its predecessors from this call on.
  Status admit_session(const wire::CollectorSession& session);

  // Fails as admit_session() does, or with kGap if the log ends before request.committed_sequence.
  Result<FrameAction> classify_frame(const wire::AppendFrameRequest& request,
                                     const FrameView& frame);

  // Returns the metadata of a frame whose action is kAppend.
  [[nodiscard]] RecordMetadata make_metadata(const wire::AppendFrameRequest& request,
                                             const FrameView& frame, UnixMicros now) const;

  // Call once the log has accepted a record with the result of make_metadata().
  void accept_record(const RecordMetadata& metadata);

  [[nodiscard]] UnixMicros get_takeover_time() const { return takeover_time_; }
  [[nodiscard]] FeedPosition get_end() const { return end_; }
  [[nodiscard]] UnixMicros get_time() const { return time_; }  // Of the last record.
  [[nodiscard]] const wire::FeedCheckpoint& get_checkpoint() const { return checkpoint_; }

 private:
  FeedState() = default;

  Epoch epoch_ = 0;
  UnixMicros takeover_time_ = 0;
  FeedPosition end_;
  UnixMicros time_ = 0;
  wire::FeedCheckpoint checkpoint_;
  std::vector<std::uint64_t> ended_captures_;  // As in StoredSession.
  std::uint64_t fenced_capture_ = 0;           // Likewise.
};

}  // namespace trafmat
