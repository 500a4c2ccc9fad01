#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "ingest/feed_state.h"
#include "protocol/spool.pb.h"
#include "simulation/collector_checker.h"
#include "simulation/collector_simulation.h"

namespace trafmat::simulation {

struct SimulatedFrame {
  wire::GroupDescriptor descriptor;
  FrameContent content;
};

// FeedLeader on the real FeedState and FeedLedger. Each accepted record commits at once.
class SimulatedFeed {
 public:
  SimulatedFeed(Simulator& simulator, PacketChecker& checker, CollectorDefect defect);

  [[nodiscard]] bool is_available() const { return simulator_.get_time() >= outage_end_; }
  // A new leader then recovers the feed from its log and its stored session.
  void begin_outage(Duration duration);

  // These require is_available().
  Result<wire::OpenSessionResponse> open_session(const wire::OpenSessionRequest& request);
  Status append_frame(const wire::CollectorSession& session, const SimulatedFrame& frame);
  // Appends one invalid header without a session.
  void append_http_batch();

 private:
  Simulator& simulator_;
  PacketChecker& checker_;
  CollectorDefect defect_;
  Epoch epoch_ = 1;
  FeedState state_;
  std::map<std::uint64_t, LogRecord> records_;  // By sequence end.
  std::optional<wire::StoredSession> stored_session_;
  TimePoint outage_end_;
  LedgerUpdates late_updates_;  // Of CollectorDefect::kLateLedgerUpdates.
};

}  // namespace trafmat::simulation
