#include "query/jobs/range_jobs.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <set>

#include "control/metadata/cluster_record.h"
#include "layers/cascade/layer_key.h"
#include "matrix/address_totals.h"
#include "protocol/conversions.h"
#include "query/execute/cut_shards.h"
#include "query/jobs/job_layers.h"

namespace trafmat {
namespace {

constexpr int kMaxJobCount = 4;
// Backbone traffic takes about one byte per packet, so a shorter range fits in memory.
constexpr std::uint64_t kMemoryBytesPerPacket = 2;
// A node with 8 cores reads this many packets from the log within a request's deadline.
constexpr std::uint64_t kMaxDirectPacketsPerNode = std::uint64_t{1} << 32;
// The layers of a step take at most 1/16 of the budget, even if all links differ.
constexpr std::uint64_t kMemoryBytesPerStepPacket = 16 * kBytesPerLink;
// A job ends when every poll has failed on some node for this long.
constexpr Duration kFailureTimeout = std::chrono::seconds(60);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

// Sends the requests of one job to the nodes of its shards.
class LoadPoller {
 public:
  LoadPoller(ClusterView& cluster, JobLayerSource& layers, Cut cut, JobContext context)
      : cluster_(cluster), layers_(layers), cut_(std::move(cut)), context_(context) {
    assign_shards();
    const std::uint64_t step_packet_count = context.memory.get_cluster_limit_bytes() /
                                            kMemoryBytesPerStepPacket *
                                            shards_->get_plan().assignment.nodes.size();
    request_.set_job_id(job_id_);
    *request_.mutable_cut() = to_wire(cut_);
    request_.set_step_level(
        std::clamp(static_cast<int>(std::bit_width(step_packet_count)) - 1, kSplitLevel, 31));
  }
  LoadPoller(const LoadPoller&) = delete;
  LoadPoller& operator=(const LoadPoller&) = delete;
  ~LoadPoller() { layers_.pin_placement(job_id_, nullptr); }

  // Of the slowest node.
  [[nodiscard]] std::uint64_t get_loaded_packet_count() const {
    return request_.slowest_packet_count();
  }

  // Returns whether all nodes have loaded their tiles.
  Task<Result<bool>> poll_nodes() {
    // Any other change of the placement would only discard the nodes' sums.
    const PlacementPtr placement = cluster_.get_placement();
    if (!std::ranges::all_of(shards_->get_plan().assignment.nodes, [&](NodeId node) {
          return placement->is_node_up(node) && !failed_nodes_.contains(node);
        })) {
      assign_shards();
    }
    bool is_complete = true;
    std::uint64_t slowest_packet_count = UINT64_MAX;
    std::optional<Error> error;
    const auto responses = co_await call_nodes();
    for (std::size_t index = 0; index < responses.size(); ++index) {
      const RpcResult<wire::RangeLoadResponse>& response = responses[index];
      if (const NodeId node = shards_->get_plan().assignment.nodes[index];
          !response && has_failed(node)) {
        failed_nodes_.insert(node);
      }
      if (response) {
        is_complete &= response->message.is_complete();
        slowest_packet_count =
            std::min(slowest_packet_count, response->message.loaded_packet_count());
      } else if (!error || is_retryable(error->code)) {
        error = response.error();
      }
    }
    if (error) {
      co_return *error;
    }
    request_.set_slowest_packet_count(slowest_packet_count);
    co_return is_complete;
  }

  Task<> end_sessions() {
    request_.set_ends_job(true);
    co_await call_nodes();
  }

 private:
  bool has_failed(NodeId node) const {
    return cluster_.check_peer(node, PeerService::kShard) == PeerState::kFailed;
  }

  // Without etcd, the placement keeps the tiles of a failed node.
  PlacementPtr replace_failed_nodes(const Placement& placement) const {
    auto result = std::make_shared<Placement>(placement);
    const std::vector<NodeId> nodes(failed_nodes_.begin(), failed_nodes_.end());
    const auto get_state = [](NodeId) { return PeerState::kHealthy; };
    for (const NodeId node : nodes) {
      if (NodeInfo* info = result->find_node(node)) {
        info->is_up = false;
      }
      for (const auto& [substitute, tiles] :
           choose_substitutes(placement, placement.get_owned_tiles(node), nodes, get_state)) {
        for (std::size_t tile = 0; tile < kTileCount; ++tile) {
          result->tile_owners[tile] = tiles[tile] ? substitute : result->tile_owners[tile];
        }
      }
    }
    return result;
  }

  void assign_shards() {
    std::erase_if(failed_nodes_, [this](NodeId node) { return !has_failed(node); });
    layers_.pin_placement(job_id_, nullptr);
    const PlacementPtr previous = layers_.find_previous_owners(cut_);
    layers_.pin_placement(job_id_,
                          replace_failed_nodes(previous ? *previous : *cluster_.get_placement()));
    shards_.emplace(cluster_, layers_, cut_, context_);
  }

  Task<std::vector<RpcResult<wire::RangeLoadResponse>>> call_nodes() {
    const ShardPlan& plan = shards_->get_plan();
    std::vector<Task<RpcResult<wire::RangeLoadResponse>>> calls;
    for (std::size_t index = 0; index < plan.assignment.nodes.size(); ++index) {
      const NodeId node = plan.assignment.nodes[index];
      request_.set_tiles(encode_tile_set(plan.assignment.tiles[index]));
      calls.push_back(cluster_.call(node, kLoadRangeMethod, request_,
                                    {.relay = shards_->choose_next_hop(plan, node)}));
    }
    return gather_results(std::move(calls));
  }

  ClusterView& cluster_;
  JobLayerSource& layers_;
  const Cut cut_;
  const JobContext context_;
  const JobId job_id_ = get_work_attributes().principal;
  std::optional<CutShards> shards_;
  std::set<NodeId> failed_nodes_;
  wire::RangeLoadRequest request_;
};

std::uint64_t count_nodes(const ClusterView& cluster) {
  return std::max<std::size_t>(cluster.get_placement()->nodes.size(), 1);
}

}  // namespace

RangeJobs::RangeJobs(ServiceContext& context, ClusterView& cluster, JobLayerSource& layers,
                     CutCheck check_cut)
    : context_(context),
      cluster_(cluster),
      layers_(layers),
      check_cut_(std::move(check_cut)),
      running_jobs_(context.metrics.get_gauge("range_jobs",
                                              "Long time ranges that this node coordinates.")) {}

bool RangeJobs::needs_job(const ResolvedCut& cut) const {
  const std::uint64_t max_packets_per_node = std::min(
      context_.memory.get_cluster_limit_bytes() / kMemoryBytesPerPacket, kMaxDirectPacketsPerNode);
  return cut.time_range &&
         count_packets(cut.get_cut()) > count_nodes(cluster_) * max_packets_per_node;
}

Task<Result<RangeJobs::Job>> RangeJobs::start_job(const ResolvedCut& cut, JobProgressPtr progress) {
  const std::uint64_t packet_count = count_packets(cut.get_cut());
  if (packet_count / count_nodes(cluster_) > kMaxPackedTotals.packets) {
    co_return make_error(ErrorCode::kTooLarge,
                         "the time range has {} valid packets, but the limit is {} per node; "
                         "select a shorter range or fewer feeds",
                         packet_count, kMaxPackedTotals.packets);
  }
  const auto release_slot = [job_count = job_count_](const JobSlot* released) {
    delete released;
    --*job_count;
  };
  std::shared_ptr<JobSlot> slot(new JobSlot{context_.memory}, release_slot);
  if (++*job_count_ > kMaxJobCount) {
    co_return make_error(ErrorCode::kOverloaded,
                         "this node already runs, or holds the results of, {} long time ranges",
                         kMaxJobCount);
  }
  running_jobs_.Increment();
  Job job{.context = WorkContext::create({.principal = generate_random_id()})};
  if (const WorkContextPtr& caller = get_work_context()) {
    const auto follow_caller = [weak_caller = std::weak_ptr(caller), context = job.context] {
      if (const WorkContextPtr current = weak_caller.lock(); !current || current->is_cancelled()) {
        context->cancel();
      }
    };
    caller->merge_attributes({.principal = caller->get_attributes().principal});
    job.caller_subscription = caller->subscribe(follow_caller);
    follow_caller();
  }
  progress = progress ? progress : std::make_shared<JobProgress>();
  progress->slot = std::move(slot);
  progress->packet_count = packet_count;
  progress->is_job.set_value(true);
  spawn_task(bind_work_context(co_await asio::this_coro::executor, job.context),
             coordinate_job(job, cut.get_cut(), progress));
  const bool is_loaded = co_await job.loaded.wait();
  if (const Status status = is_loaded ? co_await check_cut_(cut) : job.failure.get_value();
      !status) {
    job.context->cancel();
    co_return status.error();
  }
  co_return job;
}

Task<> RangeJobs::coordinate_job(Job job, Cut cut, JobProgressPtr progress) {
  const std::uint64_t end_packet_count = count_packets(cut) - count_step_packets(cut);
  LoadPoller poller(cluster_, layers_, std::move(cut),
                    {context_.workers, context_.memory, Priority::kBackgroundQuery});
  Status status;
  // The polls continue during the evaluation. They keep the sessions, and replace failed nodes.
  for (TimePoint success_time = Clock::now(); status; status = check_not_cancelled()) {
    const Result<bool> is_complete = co_await poller.poll_nodes();
    if (!is_complete && (!is_retryable(is_complete.error().code) ||
                         Clock::now() - success_time >= kFailureTimeout)) {
      status = is_complete.error();
      break;
    }
    progress->loaded_packet_count = end_packet_count + poller.get_loaded_packet_count();
    success_time = is_complete ? Clock::now() : success_time;
    if (is_complete && *is_complete) {
      job.loaded.set_value(true);
    }
    if (!is_complete || *is_complete) {
      co_await job.failure.wait_unless_cancelled(Clock::now() +
                                                 (is_complete ? kLoadPollInterval : kRetryDelay));
    }
  }
  job.failure.set_value(status.error());
  job.context->cancel();
  job.loaded.set_value(false);
  progress.reset();
  running_jobs_.Decrement();
  co_await run_in_context(nullptr, poller.end_sessions());
}

}  // namespace trafmat
