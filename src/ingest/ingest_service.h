#pragma once

#include <functional>
#include <map>
#include <memory>

#include "anonymize/key.h"
#include "block/frame/frame_builder.h"
#include "common/service_context.h"
#include "control/cluster_view.h"
#include "feed_protocol/frame_appender.h"
#include "feed_protocol/methods.h"
#include "ingest/ingest_throttle.h"
#include "ingest/placement_channel.h"
#include "ingest/raw_batch_pipeline.h"
#include "storage/log/log_service.h"

namespace trafmat {

class FeedLeader;
class FeedState;
struct FrameRecord;

// Returns the earliest time that a frame of an added feed may have, or a retryable error until the
// addition has taken effect.
using FeedStartTimeSource = std::function<Task<Result<UnixMicros>>(FeedId feed)>;

// A node's entry point for packet headers. For the feeds that the node leads, it serves collector
// sessions, validates frames and appends each batch to the log exactly once. A feed's counts are
// in its log tail; see feed_checkpoint.h. Thread-safe.
class IngestService {
 public:
  // Registers the RPC handlers and a writer listener with `logs`; there is nothing to start.
  IngestService(ServiceContext& context, const AnonymizationKey& key, ClusterView& cluster,
                LogService& logs, IngestThrottle throttle, FeedStartTimeSource get_start_time);

  // Cheap enough to call for every HTTP connection.
  [[nodiscard]] std::unique_ptr<RawBatchPipeline> make_raw_pipeline();
  [[nodiscard]] MemoryBudget& get_memory_budget() const { return context_.memory; }

 private:
  Task<RpcResult<wire::FindFeedLeaderResponse>> find_leader(
      RpcRequest<wire::FindFeedLeaderRequest> request);
  Task<RpcResult<wire::OpenSessionResponse>> open_session(
      RpcRequest<wire::OpenSessionRequest> request);
  Task<RpcResult<wire::BatchDecision>> append_frame(RpcRequest<wire::AppendFrameRequest> request);
  Task<RpcResult<wire::BatchDecision>> check_batches(RpcRequest<wire::CheckBatchesRequest> request);

  // Calls `method` of the feed's leader once.
  template <typename Request, typename Response>
  Task<RpcResult<Response>> forward_request(RpcMethod<Request, Response> method,
                                            RpcRequest<Request> request);

  // Keeps the feed in leaders_ until the writer's epoch ends.
  Task<> lead_feed(std::shared_ptr<LogWriter> writer);
  Task<Result<FeedState>> recover_feed_state(const LogWriter& writer);
  // Checks that `caller` may write to `feed`, and waits briefly for a takeover in progress.
  Task<Result<std::shared_ptr<FeedLeader>>> acquire_leader(FeedId feed, const Caller& caller);
  // Does what a collector with the key would have done with the raw batches of `request`. This
  // node need not lead the feed.
  Task<RpcResult<wire::BatchDecision>> append_raw_frame(
      RpcRequest<wire::AppendFrameRequest> request);
  Task<RpcResult<wire::BatchDecision>> build_and_append_frame(
      FrameAppender& appender, RpcRequest<wire::AppendFrameRequest> request);
  [[nodiscard]] Result<FrameRecord> validate_record(const wire::AppendFrameRequest& request,
                                                    const SharedBytes& bytes) const;
  [[nodiscard]] Status check_key_fingerprint(KeyFingerprint fingerprint) const;

  ServiceContext& context_;
  AnonymizationKey key_;
  FrameBuilder builder_;
  ClusterView& cluster_;
  LogService& logs_;
  IngestThrottle throttle_;
  FeedStartTimeSource get_start_time_;
  PartLayoutCache layouts_{cluster_};
  prometheus::Counter& raw_frame_bytes_;

  Executor executor_;  // Confines the members below.
  std::map<FeedId, Result<std::shared_ptr<FeedLeader>>> leaders_;
  Notifier leaders_changed_;
  std::map<FeedId, FrameAppender> raw_appenders_;
  std::map<FeedId, std::size_t> pending_raw_bytes_;
};

}  // namespace trafmat
