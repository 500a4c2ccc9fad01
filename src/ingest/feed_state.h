#pragma once

#include <cstdint>
#include <optional>

#include "block/frame/frame.h"
#include "block/frame/frame_builder.h"
#include "common/log_record.h"
#include "common/result.h"
#include "ingest/feed_ledger.h"
#include "protocol/ingest.pb.h"
#include "storage/log/log_types.h"

namespace trafmat {

struct ClockState {
  bool has_stepped_forward = false;  // Since the feed's last frame.
  bool has_agreement = true;         // Otherwise an earlier time may be that of one wrong clock.
};

enum class FrameAction : std::uint8_t {
  kAppend,
  kWaitForPredecessor,  // An earlier frame of its session has not arrived.
  kWaitForLedger,       // It needs a snapshot of the ledger, which is not loaded yet.
  kCompare,             // Not at the end of the log: compare_batches() decides.
  kRefuseInterleaved,   // Another writer's record follows the session's last frame.
};

// Returns the kGap for a collector whose acknowledged frames the log no longer has.
[[nodiscard]] Error make_shortened_log_error(std::uint64_t log_end, std::uint64_t expected_end);

// Returns kInvalidArgument if a list of stream ids exceeds kMaxStreamCount.
Status check_stream_counts(int open_count, int closed_count);

// The ordering and fencing rules of one feed during one epoch. It covers accepted records, whether
// or not they have committed. Performs no I/O. Not thread-safe.
class FeedState {
 public:
  // Continues from the tail that the leader of `epoch` took over at `takeover_time`.
  static Result<FeedState> recover(Epoch epoch, const LogTail& tail, UnixMicros takeover_time = 0);

  // Applies what an earlier leader stored after the last record. Call it directly after recover().
  void restore_session(const wire::StoredSession& stored);
  // Store the result only once the accepted records have committed. `clock_step` is how far the
  // wall clock has been set forward since the takeover.
  [[nodiscard]] wire::StoredSession make_stored_session(UnixMicros clock_step) const;

  // Applies the intents, closes and ledger updates of `request`. Idempotent. Beyond kMaxStreamCount
  // open streams, the oldest are dropped, so the next record states that many losses.
  void change_streams(const wire::OpenSessionRequest& request);
  // See OpenSessionRequest::abandoned_stream. A repeat of the last call has no effect.
  void abandon_stream(std::uint64_t stream);

  // Returns false if open_collector_session() would fence a session that opened after the
  // request's collector read the clock. That collector may have been killed since.
  [[nodiscard]] bool is_request_current(const wire::OpenSessionRequest& request) const;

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

  // Returns the record, without the payload, of a frame whose action is kAppend. Without `clock`,
  // the frame has the time of its record.
  [[nodiscard]] LogRecord make_record(const wire::AppendFrameRequest& request,
                                      const FrameView& frame, UnixMicros now,
                                      std::optional<ClockState> clock = std::nullopt) const;

  // Call once the log has accepted a record with the result of make_record().
  void accept_record(const LogRecord& record);

  [[nodiscard]] UnixMicros get_takeover_time() const { return takeover_time_; }
  [[nodiscard]] FeedPosition get_end() const { return end_; }
  [[nodiscard]] FeedLedger& get_ledger() { return ledger_; }
  [[nodiscard]] const wire::FeedCheckpoint& get_checkpoint() const { return checkpoint_; }

 private:
  FeedState() = default;

  void restore_streams(const wire::StoredSession& stored);
  void open_stream(std::uint64_t stream);

  Epoch epoch_ = 0;
  UnixMicros takeover_time_ = 0;
  FeedPosition end_;
  UnixMicros time_ = 0;
  wire::FeedCheckpoint checkpoint_;
  FeedLedger ledger_;
  // The last record's checkpoint until restore_session(), if its version is below 3.
  std::optional<wire::LegacyCheckpoint> legacy_checkpoint_;
};

}  // namespace trafmat
