#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "common/future.h"
#include "common/service_context.h"
#include "control/cluster_view.h"
#include "layers/layer_source.h"
#include "protocol/evaluate.pb.h"
#include "query/execute/evaluator.h"
#include "query/execute/job_context.h"
#include "query/execute/scan_cache.h"
#include "query/execute/shard_admission.h"

namespace trafmat {

// As LayerSource::track_evaluation, where `options` that ask for a full exchange are costly.
[[nodiscard]] std::shared_ptr<void> track_seal_latency(LayerSource& layers, const Cut& cut,
                                                       const QueryOptions& options);

// Serves this node's shard, relay and reducer roles in evaluations that any node coordinates.
//
// A session holds a shard from its scan until its last round has been fetched, or until its
// coordinator releases it or no longer confirms that the evaluation is active.
class ShardServer {
 public:
  ShardServer(ServiceContext& context, const EvaluatorConfig& config, ClusterView& cluster,
              LayerSource& layers);

  [[nodiscard]] ScanCache& get_scan_cache() { return scan_cache_; }
  [[nodiscard]] ShardAdmission& get_admission() { return admission_; }

 private:
  struct Round;
  struct Session;
  using SessionKey = std::pair<std::uint64_t, std::uint32_t>;  // The evaluation id and first tile.

  [[nodiscard]] JobContext make_job_context(std::uint32_t wire_priority) const;
  Task<RpcResult<wire::EvaluationScanResults>> handle_scan(wire::EvaluationScanRequest request,
                                                           Attachments encoded_layers);
  Task<RpcResult<wire::EvaluationFetchResponse>> handle_fetch(wire::EvaluationFetchRequest request);
  Task<RpcResult<wire::EvaluationReduceResponse>> handle_reduce(
      wire::EvaluationReduceRequest request);
  Task<RpcResult<wire::EvaluationProbeResponse>> handle_release(std::uint64_t evaluation_id);

  // Returns the round that `request` names. The first request of a round starts its collection.
  Result<std::shared_ptr<Round>> join_round(const wire::EvaluationFetchRequest& request);
  Task<> collect_round(std::shared_ptr<Session> session, std::shared_ptr<Round> round);
  // Waits until can_start_round() admits the session.
  Task<> wait_for_older_exchanges(const Session& session);
  // Sessions hold memory while they wait for other nodes. To prevent a deadlock, this node's oldest
  // session exceeds the budget after a short wait.
  Task<Result<MemoryReservation>> reserve_memory(const Session& session, std::size_t byte_count);
  Task<> monitor_coordinator(SessionKey key, NodeId parent, NodeId coordinator,
                             Future<bool> closure);
  void close_session(SessionKey key);

  ServiceContext& context_;
  const EvaluatorConfig config_;
  ClusterView& cluster_;
  LayerSource& layers_;
  Executor executor_;
  ScanCache scan_cache_;
  ShardAdmission admission_;
  std::map<SessionKey, std::shared_ptr<Session>> sessions_;
  prometheus::Gauge& session_gauge_;
};

}  // namespace trafmat
