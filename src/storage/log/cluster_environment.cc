#include "storage/log/cluster_environment.h"

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <utility>

#include "protocol/query.pb.h"
#include "storage/log/leader/leader_client.h"
#include "storage/log/metadata/metadata_store.h"
#include "storage/log/replica/probe_batcher.h"
#include "storage/log/replica/replica_service.h"
#include "storage/log/replica/transfer_memory.h"
#include "storage/log/task_callback.h"

namespace trafmat {
namespace {

// Unlike send_replica_request(), it sends nothing until it is awaited.
Task<Result<ReplicaResponse>> send_deferred_request(ClusterView& cluster, NodeId node,
                                                    ReplicaRequest request, Duration timeout) {
  co_return co_await send_replica_request(cluster, node, request, timeout);
}

Task<Result<std::uint64_t>> read_published_end(ClusterView& cluster, LogId log, Epoch epoch) {
  std::vector<wire::log::LeaderQuery> queries = {make_leader_query(kPublisherLog)};
  queries.front().set_tail_consistency(static_cast<std::uint32_t>(Consistency::kCommitted));
  TRAFMAT_CO_ASSIGN(const wire::log::LeaderAnswer answer,
                    (co_await query_leaders(cluster, std::move(queries))).at(0));
  if (wire::PublisherRecord record; record.ParseFromString(answer.tail().checkpoint())) {
    for (const wire::FeedFrontier& entry : record.frontier().feeds()) {
      if (entry.feed() == log && entry.watermark().epoch() == epoch) {
        co_return entry.watermark().sequence_end();
      }
    }
  }
  co_return std::uint64_t{0};
}

}  // namespace

ClusterEnvironment::ClusterEnvironment(Executor executor, ClusterView& cluster,
                                       const TransferMemory* transfer_memory)
    : executor_(std::move(executor)),
      cluster_(cluster),
      transfer_memory_(transfer_memory),
      probes_(std::make_shared<ProbeBatcher>(executor_, cluster)) {}

void ClusterEnvironment::schedule_callback(Duration delay, std::function<void()> callback) {
  const auto timer = std::make_shared<asio::steady_timer>(executor_, delay);
  timer->async_wait(
      [timer, callback = std::move(callback)](const boost::system::error_code&) { callback(); });
}

void ClusterEnvironment::call_replica(NodeId node, ReplicaRequest request, Duration timeout,
                                      ReplicaCallback done) {
  if (request.operation == ReplicaOperation::kProbe) {
    return probes_->send_probe(node, request, timeout, std::move(done));
  }
  if (request.operation == ReplicaOperation::kRead && transfer_memory_ != nullptr) {
    return spawn_with_callback(
        executor_,
        transfer_memory_->run_read(request,
                                   send_deferred_request(cluster_, node, request, timeout)),
        std::move(done));
  }
  spawn_with_callback(executor_, send_replica_request(cluster_, node, request, timeout),
                      std::move(done));
}

void ClusterEnvironment::load_head(LogId log, HeadCallback done) {
  spawn_with_callback(executor_, load_log_head(cluster_.get_etcd(), log), std::move(done));
}

void ClusterEnvironment::load_segments(LogId log, OffsetRange sequences, SegmentsCallback done) {
  spawn_with_callback(executor_, load_closed_segments(cluster_.get_etcd(), log, sequences),
                      std::move(done));
}

void ClusterEnvironment::update_metadata(MetadataUpdate update, UpdateCallback done) {
  spawn_with_callback(executor_, update_log_metadata(cluster_.get_etcd(), std::move(update)),
                      std::move(done));
}

void ClusterEnvironment::load_published_end(LogId log, Epoch epoch, EndCallback done) {
  spawn_with_callback(executor_, read_published_end(cluster_, log, epoch), std::move(done));
}

}  // namespace trafmat
