#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "ingest/feed_state.h"
#include "simulation/history.h"
#include "simulation/simulated_network.h"
#include "storage/log/leader/leader.h"

namespace trafmat::simulation {

struct BatchRequest {
  wire::AppendFrameRequest header;
  BatchEntry batch;
  OffsetRange valid;
};

struct BatchResponse {
  bool is_acknowledged = false;
  bool is_duplicate = false;
  std::optional<ErrorCode> refusal;  // From compare_batches().
  FeedPosition next_position;
};

struct SessionResponse {
  wire::CollectorSession session;
  FeedPosition next_position;
};

// Asks `leader` where the record with `sequence` is, and tries its copies in turn.
void read_record(const Leader& leader, LeaderEnvironment& environment, std::uint64_t sequence,
                 const Responder<LogRecord>& done);

// Connects FeedState and compare_batches() to a ready Leader in the order in which FeedLeader
// does. FeedLeader itself consists of coroutines that wait in real time.
class SimulatedIngest {
 public:
  SimulatedIngest(Leader& leader, LeaderEnvironment& environment, History& history);

  void open_session(const Responder<SessionResponse>& respond);
  void submit_batch(const BatchRequest& request, const Responder<BatchResponse>& respond);
  void handle_commit(const LogRecord& record);

 private:
  void append_frame(const BatchRequest& request, const FrameView& frame,
                    const Responder<BatchResponse>& respond);
  void compare_batch(const BatchEntry& batch, FeedPosition end,
                     const Responder<BatchResponse>& respond);
  // Runs `action` once all accepted records have committed.
  void wait_for_commit(std::function<void()> action);
  template <typename Response>
  void confirm_response(const Response& response, const Responder<Response>& respond);

  Leader& leader_;
  ScopedEnvironment environment_;
  History& history_;
  Epoch epoch_;
  FeedState state_;
  std::uint64_t commit_end_;
  std::deque<std::pair<std::uint64_t, std::function<void()>>> commit_waiters_;
  std::multimap<std::uint64_t, std::function<void()>> early_frames_;  // By first sequence number.
};

}  // namespace trafmat::simulation
