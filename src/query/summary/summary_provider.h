#pragma once

#include <span>
#include <utility>
#include <vector>

#include "common/single_flight.h"
#include "control/cluster_view.h"
#include "query/execute/evaluator.h"
#include "query/publish/publisher_log_reader.h"
#include "query/query_service.h"
#include "query/select/feed_availability.h"
#include "query/summary/cut_summary.h"
#include "query/summary/lru_cache.h"

namespace trafmat {

// Supplies the summaries of cuts. Each cut has one coordinator node, chosen by hash, that reads
// the stored summary or evaluates the cut once for all concurrent requests in the cluster. The
// coordinator and the requesting nodes cache the result. Use it from `executor`.
class SummaryProvider {
 public:
  SummaryProvider(ServiceContext& context, Executor executor, const QueryConfig& config,
                  ClusterView& cluster, LogService& logs, Evaluator& evaluator,
                  PublisherLogReader& publisher_log);

  // request.cut must be committed. The rankings may be longer than request.options.top_count.
  Task<Result<CutSummaryPtr>> get_summary(CutSummaryRequest request);

  [[nodiscard]] bool has_cached_summary(CutSummaryRequest request);

  // Caches the summaries that were stored between two frontiers, so that queries for them need no
  // other node. Does nothing after a long gap or in a cluster with relays.
  Task<> prefetch_stored_summaries(FrontierPtr previous, FrontierPtr current);

  // Fills every field but is_publisher.
  [[nodiscard]] QueryStatus get_status() const;

 private:
  using Key = std::pair<Cut, QueryOptions>;
  using Outcome = Future<Result<CutSummaryPtr>>;
  using PendingRequests = SingleFlight<Key, Result<CutSummaryPtr>>;

  [[nodiscard]] CutSummaryPtr find_cached_summary(Key key);
  void cache_summary(const Key& key, const CutSummaryPtr& summary);
  Task<Result<CutSummaryPtr>> cache_result(Key key, Task<Result<CutSummaryPtr>> task);
  Outcome share_request(PendingRequests& pending, const CutSummaryRequest& request,
                        Task<Result<CutSummaryPtr>> (SummaryProvider::*produce)(CutSummaryRequest));
  Task<Result<CutSummaryPtr>> ask_coordinator(CutSummaryRequest request);
  Task<Result<CutSummaryPtr>> call_coordinators(const CutSummaryRequest& request,
                                                std::vector<NodeId> coordinators);
  Task<Result<CutSummaryPtr>> send_request(const CutSummaryRequest& request, NodeId next_hop,
                                           NodeId coordinator);
  Task<Result<CutSummaryPtr>> relay_request(const CutSummaryRequest& request, NodeId coordinator);
  Task<Result<CutSummaryPtr>> coordinate_request(const CutSummaryRequest& request);
  Task<Result<CutSummaryPtr>> load_or_evaluate(CutSummaryRequest request);
  // Shares the metrics of packets with the other requests for the cut.
  Task<Result<CutSummaryPtr>> evaluate_by_bytes(CutSummaryRequest request);
  Task<Result<CutSummaryPtr>> admit_and_evaluate(CutSummaryRequest request);
  Task<Result<CutSummaryPtr>> evaluate_cut(Cut cut, QueryOptions options, Priority priority);
  [[nodiscard]] NodeId choose_coordinator(const CutSummaryRequest& request,
                                          std::span<const NodeId> excluded_nodes) const;

  Executor executor_;
  QueryConfig config_;
  EvaluationAdmission& admission_;
  ClusterView& cluster_;
  LogService& logs_;
  Evaluator& evaluator_;
  PublisherLogReader& publisher_log_;
  FeedAvailability availability_{cluster_};

  LruCache<Key, CutSummaryPtr> cache_;
  // Separate, so that two nodes that each take the other for the coordinator do not deadlock.
  PendingRequests forwarded_requests_;
  PendingRequests coordinated_requests_;

  prometheus::Counter& cache_hits_;
  prometheus::Counter& stored_hits_;
  prometheus::Counter& evaluations_;
  prometheus::Counter& evaluated_packets_;
};

}  // namespace trafmat
