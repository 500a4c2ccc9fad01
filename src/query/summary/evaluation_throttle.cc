#include "query/summary/evaluation_throttle.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>
#include <vector>

#include "common/future.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::AcquireEvaluationRequest, wire::EvaluationLease> kAcquireMethod{
    "query.acquire_evaluation"};
constexpr RpcMethod<wire::EvaluationLease, wire::ThrottleAcknowledgement> kReleaseMethod{
    "query.release_evaluation"};
constexpr RpcMethod<wire::LoopPressureReport, wire::ThrottleAcknowledgement> kReportMethod{
    "query.report_pressure"};

// At the highest weight, two shared and five other evaluations run at once.
constexpr std::uint64_t kSlotCount = 128;
constexpr Duration kWaitTimeout = std::chrono::seconds(2);
constexpr Duration kCallTimeout = 2 * kWaitTimeout;
// Neither a failed coordinator nor a costly evaluation blocks the others for longer.
constexpr Duration kLeaseLifetime = std::chrono::seconds(30);
constexpr Duration kSlowEvaluationTime = std::chrono::seconds(1);
constexpr std::size_t kMinReportCount = 3;
constexpr const char* kResourceName = "an evaluation slot, because the nodes lack processors";

// The publisher's node gets at most 200 reports per second.
Duration get_report_interval(const Placement& placement) {
  return std::max<Duration>(std::chrono::milliseconds(500),
                            std::chrono::milliseconds(5) * std::ssize(placement.nodes));
}

}  // namespace

EvaluationThrottle::EvaluationThrottle(ServiceContext& context, Executor executor,
                                       ClusterView& cluster, Duration max_worker_delay)
    : executor_(std::move(executor)),
      cluster_(cluster),
      weight_gauge_(context.metrics.get_gauge(
          "evaluation_throttle_weight", "The weight of this node's evaluations; 0 if unlimited.")),
      loop_delay_(context.metrics.get_latency_histogram("event_loop_delay_seconds",
                                                        "How late the timers of a loop were.")),
      refusal_counter_(context.metrics.get_counter("evaluation_throttle_refusals_total",
                                                   "Evaluations refused for lack of processors.")),
      shared_slots_(kResourceName, kSlotCount),
      analyst_slots_(kResourceName, kSlotCount) {
  RpcServer& server = cluster.get_rpc_server();
  server.register_handler(kAcquireMethod, executor_, [this](const auto& request) {
    return grant_lease(request.message.weight());
  });
  server.register_handler(kReleaseMethod, executor_,
                          [this](RpcRequest<wire::EvaluationLease> request)
                              -> Task<RpcResult<wire::ThrottleAcknowledgement>> {
                            leases_.erase(request.message.id());
                            co_return wire::ThrottleAcknowledgement();
                          });
  server.register_handler(kReportMethod, executor_,
                          [this](RpcRequest<wire::LoopPressureReport> request)
                              -> Task<RpcResult<wire::ThrottleAcknowledgement>> {
                            reports_[request.message.node()] = {Clock::now(),
                                                                request.message.weight()};
                            co_return wire::ThrottleAcknowledgement();
                          });
  spawn_task(executor_, measure_delays(context.workers, max_worker_delay));
}

Task<Result<EvaluationThrottle::Lease>> EvaluationThrottle::acquire_lease() {
  Lease lease;
  if (const auto weight = static_cast<std::uint32_t>(weight_gauge_.Value());
      weight > 0 ||
      (!start_times_.empty() && *start_times_.begin() < Clock::now() - kSlowEvaluationTime)) {
    TRAFMAT_CO_ASSIGN(lease, co_await request_lease(weight));
  }
  lease.start_time = *start_times_.insert(Clock::now());
  co_return lease;
}

Task<Result<EvaluationThrottle::Lease>> EvaluationThrottle::request_lease(std::uint32_t weight) {
  wire::AcquireEvaluationRequest request;
  request.set_weight(weight);
  const NodeId node = cluster_.get_placement()->publisher;
  const auto call = start_task(
      executor_, cluster_.call(node, kAcquireMethod, request, {.timeout = kCallTimeout}));
  while (!co_await call.wait_for(LoopPressure::kSampleInterval)) {
    // A failed publisher may be why the other evaluations are slow.
    if (weight == 0 &&
        cluster_.check_peer(node, PeerService::kCoordination) == PeerState::kFailed) {
      co_return Lease();
    }
  }
  const RpcResult<wire::EvaluationLease>& response = call.get_value();
  if (!response) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    if (response.error().code != ErrorCode::kOverloaded) {
      co_return Lease();
    }
    refusal_counter_.Increment();
    co_return response.error();
  }
  co_return Lease{.node = node, .message = response->message};
}

void EvaluationThrottle::release_lease(const Lease& lease) {
  start_times_.erase(start_times_.find(lease.start_time));
  if (lease.message.id() != 0) {
    const WorkScope scope(nullptr);
    std::ignore = cluster_.call(lease.node, kReleaseMethod, lease.message);
  }
}

Task<> EvaluationThrottle::measure_delays(const WorkerPool& workers, Duration max_worker_delay) {
  LoopPressure pressure;
  Report last_report;
  while (true) {
    const TimePoint due_time = Clock::now() + LoopPressure::kSampleInterval;
    co_await sleep_for(LoopPressure::kSampleInterval);
    const Duration delay = Clock::now() - due_time;
    loop_delay_.Observe(to_seconds(delay));
    const bool are_workers_late = max_worker_delay > Duration::zero() &&
                                  workers.get_queueing_delay(Priority::kQuery) > max_worker_delay;
    pressure.record_delay(are_workers_late ? Duration::max() : delay);
    weight_gauge_.Set(pressure.get_weight());
    const PlacementPtr placement = cluster_.get_placement();
    if ((pressure.get_weight() > 0 || last_report.weight > 0) &&
        Clock::now() >= last_report.time + get_report_interval(*placement)) {
      last_report = {Clock::now(), pressure.get_weight()};
      wire::LoopPressureReport report;
      report.set_node(cluster_.get_node_id());
      report.set_weight(last_report.weight);
      std::ignore = cluster_.call(placement->publisher, kReportMethod, report);
    }
  }
}

std::uint32_t EvaluationThrottle::get_reported_weight() {
  // The reports of the busiest nodes are the latest to arrive.
  const TimePoint min_time = Clock::now() - (4 * get_report_interval(*cluster_.get_placement()));
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.second.weight == 0 || entry.second.time < min_time;
  });
  std::vector<std::uint32_t> weights(kMinReportCount);
  for (const auto& [node, report] : reports_) {
    weights.push_back(report.weight);
  }
  std::ranges::sort(weights, std::greater());
  return weights[kMinReportCount - 1];
}

Task<RpcResult<wire::EvaluationLease>> EvaluationThrottle::grant_lease(std::uint32_t weight) {
  weight = std::min(std::max(weight, get_reported_weight()), LoopPressure::kMaxWeight);
  if (weight == 0) {
    co_return wire::EvaluationLease();
  }
  FairSemaphore& slots =
      get_work_attributes().principal == kSharedPrincipal ? shared_slots_ : analyst_slots_;
  TRAFMAT_CO_ASSIGN(FairSemaphore::Permit permit,
                    co_await slots.acquire_permit(weight, kWaitTimeout));
  wire::EvaluationLease lease;
  lease.set_id(next_lease_id_++);
  leases_.emplace(lease.id(), std::move(permit));
  spawn_task(executor_, expire_lease(lease.id()));
  co_return lease;
}

Task<> EvaluationThrottle::expire_lease(std::uint64_t id) {
  co_await sleep_for(kLeaseLifetime);
  leases_.erase(id);
}

}  // namespace trafmat
