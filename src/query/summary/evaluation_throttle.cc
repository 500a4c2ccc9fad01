#include "query/summary/evaluation_throttle.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace trafmat {
namespace {

constexpr RpcMethod<wire::AcquireEvaluationRequest, wire::EvaluationLease> kAcquireMethod{
    "query.acquire_evaluation"};
constexpr RpcMethod<wire::EvaluationLease, wire::ReleaseEvaluationResponse> kReleaseMethod{
    "query.release_evaluation"};

// At the highest weight, two shared and five other evaluations run at once.
constexpr std::uint64_t kSlotCount = 128;
constexpr Duration kWaitTimeout = std::chrono::seconds(2);
constexpr Duration kCallTimeout = 2 * kWaitTimeout;
// Neither a failed coordinator nor a costly evaluation blocks the others for longer.
constexpr Duration kLeaseLifetime = std::chrono::seconds(8);
constexpr const char* kResourceName = "an evaluation slot, because the nodes lack processors";

}  // namespace

EvaluationThrottle::EvaluationThrottle(ServiceContext& context, Executor executor,
                                       ClusterView& cluster)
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
                              -> Task<RpcResult<wire::ReleaseEvaluationResponse>> {
                            leases_.erase(request.message.id());
                            co_return wire::ReleaseEvaluationResponse();
                          });
  spawn_task(context.runtime.get_next_executor(), measure_delays());
}

Task<Result<EvaluationThrottle::Lease>> EvaluationThrottle::acquire_lease() {
  wire::AcquireEvaluationRequest request;
  request.set_weight(static_cast<std::uint32_t>(weight_gauge_.Value()));
  if (request.weight() == 0) {
    co_return Lease();
  }
  const NodeId node = cluster_.get_placement()->publisher;
  auto response = co_await cluster_.call(node, kAcquireMethod, request, {.timeout = kCallTimeout});
  if (!response) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    if (response.error().code != ErrorCode::kOverloaded) {
      co_return Lease();
    }
    refusal_counter_.Increment();
    co_return response.error();
  }
  co_return Lease{node, std::move(response->message)};
}

void EvaluationThrottle::release_lease(const Lease& lease) {
  if (lease.node != kNoNode) {
    const WorkScope scope(nullptr);
    std::ignore = cluster_.call(lease.node, kReleaseMethod, lease.message);
  }
}

Task<> EvaluationThrottle::measure_delays() {
  LoopPressure pressure;
  while (true) {
    const TimePoint due_time = Clock::now() + LoopPressure::kSampleInterval;
    co_await sleep_for(LoopPressure::kSampleInterval);
    const Duration delay = Clock::now() - due_time;
    loop_delay_.Observe(to_seconds(delay));
    pressure.record_delay(delay);
    weight_gauge_.Set(pressure.get_weight());
  }
}

Task<RpcResult<wire::EvaluationLease>> EvaluationThrottle::grant_lease(std::uint32_t weight) {
  FairSemaphore& slots =
      get_work_attributes().principal == kSharedPrincipal ? shared_slots_ : analyst_slots_;
  TRAFMAT_CO_ASSIGN(FairSemaphore::Permit permit,
                    co_await slots.acquire_permit(std::clamp(weight, 1U, LoopPressure::kMaxWeight),
                                                  kWaitTimeout));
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
