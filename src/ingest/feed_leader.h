#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/future.h"
#include "common/memory_budget.h"
#include "common/metrics.h"
#include "common/notifier.h"
#include "control/cluster_view.h"
#include "feed_protocol/batch_rules.h"
#include "ingest/feed_state.h"
#include "ingest/ingest_throttle.h"
#include "ingest/legacy_input_reader.h"
#include "storage/log/log_service.h"

namespace trafmat {

// A validated frame, in the form that the log stores.
struct FrameRecord {
  FrameView frame;
  SharedBytes payload;           // The whole frame, or its manifest.
  std::uint64_t part_bytes = 0;  // Of the manifest's data parts.
};

// Drives a FeedState against the feed's log for one epoch. Confined to one executor. Arguments
// must outlive the returned tasks.
class FeedLeader {
 public:
  FeedLeader(FeedState state, std::shared_ptr<LogWriter> writer, LogService& logs,
             ClusterView& cluster, IngestThrottle throttle, MemoryBudget& memory, Metrics& metrics);

  [[nodiscard]] Epoch get_epoch() const { return writer_->get_epoch(); }

  // Fences the collectors that started earlier, and waits until their accepted frames commit.
  // Leaves cursor_key unset.
  Task<Result<wire::OpenSessionResponse>> open_session(const wire::OpenSessionRequest& request);

  // Completes when the decision is durable. Returns kNotFound if the feed is retired first.
  Task<Result<wire::BatchDecision>> append_frame(const wire::AppendFrameRequest& request,
                                                 const FrameRecord& record);

  // Decides on the consecutive, non-empty `batches` without appending any.
  Task<Result<wire::BatchDecision>> check_batches(std::span<const BatchEntry> batches);
  // As check_batches, but see AppendFrameRequest::append_id.
  Task<Result<wire::BatchDecision>> compare_frame(const FrameView& frame, std::uint64_t append_id);

  // Succeeds once every accepted frame has committed, unless a later epoch may have appended more.
  Task<Status> confirm_end();

  // Returns when the epoch ends, after failing the frames that wait for a predecessor.
  Task<> wait_for_loss();

  // Keeps the SessionStore current until the epoch ends.
  Task<> save_sessions();

  // Reads the input ledger from the log. Retries until it is loaded or lost, or the epoch ends.
  Task<> load_ledger();

 private:
  // Monotonic, and equal to the wall clock at the takeover.
  [[nodiscard]] UnixMicros get_clock_time() const;
  // Saves the session and the streams, then succeeds as confirm_end() does. It waits only briefly
  // for the write, because ingest continues without etcd.
  Task<Status> store_session();
  Result<wire::CollectorSession> select_session(const wire::OpenSessionRequest& request);
  // Returns the error for a request that state_ has refused with `refusal`.
  Task<Error> confirm_refusal(Error refusal);
  Status try_append_frame(const wire::AppendFrameRequest& request, const FrameRecord& record);
  Task<Result<wire::BatchDecision>> acknowledge_last_frame(const FrameRecord& record);
  // Waits until the records accepted so far have committed.
  Task<Status> wait_for_commit();
  // `end` must be committed.
  Task<Result<wire::BatchDecision>> confirm_decision(BatchComparison comparison, FeedPosition end);
  Task<Result<wire::BatchDecision>> refuse_interleaved_frame();
  Task<Result<std::vector<BatchEntry>>> read_batches(OffsetRange sequences);
  // Returns the committed record that has the header at sequence_end - 1.
  Task<Result<LogRecord>> read_record(std::uint64_t sequence_end);
  // Waits until the ledger is loaded, and legacy_reader_ has finished if the ledger needs it.
  Task<Status> prepare_ledger();
  Task<Status> read_legacy_inputs();
  void copy_ledger(wire::OpenSessionResponse& response);
  [[nodiscard]] bool needs_legacy_inputs();
  void update_ledger_reservation();

  FeedState state_;
  TimePoint takeover_time_ = Clock::now();
  std::optional<UnixMicros> clock_offset_;  // From the boot time, at this epoch's last frame.
  std::shared_ptr<LogWriter> writer_;
  LogService& logs_;
  ClusterView& cluster_;
  IngestThrottle throttle_;
  Future<Status> last_commit_;
  Notifier state_changed_;
  // Ready once the next write to the SessionStore was tried.
  Future<Status> next_save_;
  bool is_save_requested_ = false;
  Notifier save_requested_;
  MemoryBudget& memory_;
  MemoryReservation ledger_reservation_;
  std::optional<LegacyInputReader> legacy_reader_;  // A retried request continues its search.

  Metrics& metrics_;
  prometheus::Labels labels_;
  prometheus::Counter& header_counter_;
  prometheus::Counter& byte_counter_;
  prometheus::Counter& duplicate_counter_;
  prometheus::Counter& backpressure_counter_;
  prometheus::Histogram& commit_latency_;
};

}  // namespace trafmat
