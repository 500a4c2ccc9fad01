#include "query/execute/evaluator.h"

#include <algorithm>
#include <mutex>
#include <random>
#include <set>
#include <utility>

#include "common/single_flight.h"
#include "control/cluster_view.h"
#include "layers/layer_source.h"
#include "query/execute/call_group.h"
#include "query/execute/cut_shards.h"
#include "query/execute/local_shard_group.h"
#include "query/execute/remote_shard_group.h"
#include "query/execute/shard_server.h"
#include "query/execute/wire_format.h"
#include "query/volume/exchange_shard.h"
#include "query/volume/volume_evaluator.h"

namespace trafmat {
namespace {

class ClusterEvaluator final : public Evaluator {
 public:
  ClusterEvaluator(ServiceContext& context, EvaluatorConfig config, ClusterView& cluster,
                   LayerSource& layers)
      : context_(context),
        config_(config),
        cluster_(cluster),
        layers_(layers),
        shard_server_(context, config, cluster, layers),
        volume_server_(context, cluster, layers) {
    cluster.get_rpc_server().register_handler(
        kProbeEvaluationMethod, context.runtime.get_next_executor(), [this](const auto& request) {
          return handle_probe(request.message.coordinator(), request.message.evaluation_id());
        });
  }

  Task<Result<Summary>> evaluate(Cut cut, QueryOptions options, Priority priority) override {
    TRAFMAT_CO_TRY(validate_query_options(options));
    const TimePoint start_time = Clock::now();
    const JobContext job_context = make_job_context(priority);
    if (options.weight == Weight::kBytes) {
      co_return co_await VolumeEvaluator(cluster_, layers_, *this, cut, job_context)
          .summarize_bytes(options);
    }
    CutShards shards(cluster_, layers_, std::move(cut), job_context, config_);
    TRAFMAT_CO_ASSIGN(Evaluation evaluation,
                      co_await run_attempts(shards, options, {}, job_context));
    TRAFMAT_CO_TRY(shards.check_packet_count(evaluation.unfiltered_packet_count));
    latency_.Observe(to_seconds(Clock::now() - start_time));
    link_counter_.Increment(evaluation.summary.unique_links);
    full_exchange_counter_.Increment(evaluation.used_full_exchange ? 1 : 0);
    omitted_exchange_counter_.Increment(evaluation.round_count == 0 ? 1 : 0);
    co_return std::move(evaluation.summary);
  }

  Task<Result<Summary>> exchange_volume(Cut cut, QueryOptions options,
                                        std::vector<Dimension> dimensions,
                                        Priority priority) override {
    const JobContext job_context = make_job_context(priority);
    CutShards shards(cluster_, layers_, std::move(cut), job_context, config_);
    TRAFMAT_CO_ASSIGN(Evaluation evaluation,
                      co_await run_attempts(shards, options, std::move(dimensions), job_context));
    full_exchange_counter_.Increment();
    co_return std::move(evaluation.summary);
  }

 private:
  [[nodiscard]] JobContext make_job_context(Priority priority) const {
    return {context_.workers, context_.memory, priority, layers_.get_evaluation_spills()};
  }

  Task<Result<Evaluation>> run_attempts(CutShards& shards, const QueryOptions& options,
                                        std::vector<Dimension> dimensions, JobContext job_context) {
    const Cut& cut = shards.get_cut();
    Result<Evaluation> result = co_await shards.run_attempts([&](ShardAttempt& attempt) {
      return attempt.plan.assignment.nodes == std::vector{cluster_.get_node_id()}
                 ? evaluate_locally(cut, options, dimensions, job_context)
                 : evaluate_remotely(cut, options, dimensions, attempt, job_context);
    });
    retry_counter_.Increment(shards.get_retry_count());
    co_return result;
  }

  Task<Result<Evaluation>> evaluate_locally(const Cut& cut, const QueryOptions& options,
                                            const std::vector<Dimension>& dimensions,
                                            JobContext job_context) {
    TRAFMAT_CO_ASSIGN(const auto permit,
                      co_await shard_server_.get_admission().admit_shard(
                          {cut, options, kTileCount, job_context.priority, get_unix_micros()}));
    const std::shared_ptr<void> latency_tracking = track_seal_latency(layers_, cut, options);
    const std::size_t scan_bytes = estimate_scan_bytes(context_.memory, count_packets(cut));
    TRAFMAT_CO_ASSIGN(const MemoryReservation reservation,
                      co_await context_.memory.reserve(scan_bytes, kEvaluationMemoryTimeout));
    TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                      co_await layers_.acquire_layers(cut, get_all_tiles(), job_context.priority));
    permit->mark_layers_acquired();
    LocalShardGroup shards =
        dimensions.empty()
            ? LocalShardGroup(std::move(layers), options, job_context,
                              &shard_server_.get_scan_cache(), cut)
            : LocalShardGroup(std::make_unique<VolumeExchangeShard>(std::move(layers), options,
                                                                    dimensions, job_context),
                              options, job_context);
    co_return co_await evaluate_shards(shards, options, job_context);
  }

  Task<Result<Evaluation>> evaluate_remotely(const Cut& cut, const QueryOptions& options,
                                             const std::vector<Dimension>& dimensions,
                                             ShardAttempt& attempt, JobContext job_context) {
    const std::uint64_t evaluation_id = register_evaluation();
    RemoteShardGroup shards(cluster_, config_.hedging, {evaluation_id, cut, options, dimensions},
                            attempt, job_context);
    const WorkContextPtr context = WorkContext::create_shared(get_work_context());
    Result<Evaluation> result =
        co_await run_in_context(context, evaluate_shards(shards, options, job_context));
    if (!result) {
      context->cancel();
    }
    const std::lock_guard lock(mutex_);
    active_ids_.erase(evaluation_id);
    co_return result;
  }

  std::uint64_t register_evaluation() {
    const std::lock_guard lock(mutex_);
    active_ids_.insert(next_id_);
    return next_id_++;
  }

  Task<RpcResult<wire::EvaluationProbeResponse>> handle_probe(NodeId coordinator,
                                                              std::uint64_t evaluation_id) {
    wire::EvaluationProbeResponse response;
    if (coordinator != cluster_.get_node_id()) {
      TRAFMAT_CO_ASSIGN(
          const bool is_active,
          co_await forwarded_probes_.run_task(
              evaluation_id, probe_evaluation(cluster_, coordinator, coordinator, evaluation_id)));
      response.set_is_active(is_active);
      co_return response;
    }
    const std::lock_guard lock(mutex_);
    response.set_is_active(active_ids_.contains(evaluation_id));
    co_return response;
  }

  static std::uint64_t generate_first_id() {
    std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>()(device);
  }

  ServiceContext& context_;
  const EvaluatorConfig config_;
  ClusterView& cluster_;
  LayerSource& layers_;
  ShardServer shard_server_;
  VolumeServer volume_server_;
  SingleFlight<std::uint64_t, Result<bool>> forwarded_probes_;

  std::mutex mutex_;  // Guards the next two members.
  std::uint64_t next_id_ = generate_first_id();
  std::set<std::uint64_t> active_ids_;

  prometheus::Histogram& latency_ = context_.metrics.get_latency_histogram(
      "evaluation_seconds", "Duration of the successful evaluations that this node coordinated.");
  prometheus::Counter& link_counter_ = context_.metrics.get_counter(
      "evaluation_links_total", "Unique links in the evaluations that this node coordinated.");
  prometheus::Counter& full_exchange_counter_ = context_.metrics.get_counter(
      "evaluation_full_exchanges_total", "Evaluations that sent every address to reducers.");
  prometheus::Counter& omitted_exchange_counter_ =
      context_.metrics.get_counter("evaluation_omitted_exchanges_total",
                                   "Evaluations that the reports of the scans determined.");
  prometheus::Counter& retry_counter_ = context_.metrics.get_counter(
      "evaluation_retries_total", "Evaluations restarted after a failure or a timeout.");
};

}  // namespace

std::unique_ptr<Evaluator> make_evaluator(ServiceContext& context, EvaluatorConfig config,
                                          ClusterView& cluster, LayerSource& layers) {
  return std::make_unique<ClusterEvaluator>(context, config, cluster, layers);
}

}  // namespace trafmat
