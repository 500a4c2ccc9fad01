#include "query/summary/evaluation_throttle.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>
#include <vector>

#include "common/future.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::LoadReport, wire::EvaluationLease> kAcquireMethod{
    "query.acquire_evaluation"};
constexpr RpcMethod<wire::EvaluationLease, wire::ThrottleAcknowledgement> kReleaseMethod{
    "query.release_evaluation"};
constexpr RpcMethod<wire::LoadReport, wire::ThrottleAcknowledgement> kReportMethod{
    "query.report_pressure"};

// At the highest weight, two shared and five other evaluations run at once.
constexpr std::uint64_t kSlotCount = 128;
constexpr Duration kWaitTimeout = std::chrono::seconds(2);
constexpr Duration kCallTimeout = 2 * kWaitTimeout;
// Neither a failed coordinator nor a costly evaluation blocks the others for longer.
constexpr Duration kLeaseLifetime = std::chrono::seconds(30);
constexpr Duration kSlowEvaluationTime = std::chrono::seconds(1);
// A backlog consists of small evaluations of this age, of this many principals.
constexpr Duration kBacklogAge = std::chrono::milliseconds(400);
constexpr std::size_t kMinBacklogPrincipalCount = 3;
// One evaluation of this age that all analysts await is a backlog too.
constexpr Duration kSharedBacklogAge = std::chrono::seconds(2);
constexpr Duration kLateWorkerDelay = std::chrono::milliseconds(100);
constexpr std::size_t kMinReportCount = 3;
constexpr const char* kResourceName = "an evaluation slot, because the nodes lack processors";

// The publisher's node gets at most 200 reports per second.
Duration get_report_interval(const Placement& placement) {
  return std::max<Duration>(std::chrono::milliseconds(500),
                            std::chrono::milliseconds(5) * std::ssize(placement.nodes));
}

bool is_awaited_by_all(const WorkAttributes& work) {
  return work.principal == kSharedPrincipal && work.priority != Priority::kBackgroundQuery;
}

bool is_loaded(const wire::LoadReport& load) {
  return load.loop_weight() > 0 || load.backlog_weight() > 0 || load.has_late_workers();
}

// One slow node is no reason to limit the others.
std::uint32_t find_common_weight(std::vector<std::uint32_t> weights) {
  std::ranges::sort(weights, std::greater());
  return weights.size() < kMinReportCount ? 0 : weights[kMinReportCount - 1];
}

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
  server.register_handler(kAcquireMethod, executor_,
                          [this](const auto& request) { return grant_lease(request.message); });
  server.register_handler(kReleaseMethod, executor_,
                          [this](RpcRequest<wire::EvaluationLease> request)
                              -> Task<RpcResult<wire::ThrottleAcknowledgement>> {
                            leases_.erase(request.message.id());
                            co_return wire::ThrottleAcknowledgement();
                          });
  server.register_handler(kReportMethod, executor_,
                          [this](RpcRequest<wire::LoadReport> request)
                              -> Task<RpcResult<wire::ThrottleAcknowledgement>> {
                            reports_[request.message.node()] = {Clock::now(), request.message};
                            co_return wire::ThrottleAcknowledgement();
                          });
  load_.set_node(cluster.get_node_id());
  spawn_task(executor_, measure_load(context.workers));
}

Task<Result<EvaluationThrottle::Lease>> EvaluationThrottle::acquire_lease(bool is_small) {
  Lease lease;
  if (load_.loop_weight() > 0 || load_.backlog_weight() > 0 ||
      (!evaluations_.empty() &&
       evaluations_.begin()->start_time < Clock::now() - kSlowEvaluationTime)) {
    TRAFMAT_CO_ASSIGN(lease, co_await request_lease());
  }
  lease.evaluation = *evaluations_.insert(
      {Clock::now(), get_work_attributes().principal, is_small, get_work_context()});
  co_return lease;
}

Task<Result<EvaluationThrottle::Lease>> EvaluationThrottle::request_lease() {
  const wire::LoadReport request = load_;
  const NodeId node = cluster_.get_placement()->publisher;
  const auto call = start_task(
      executor_, cluster_.call(node, kAcquireMethod, request, {.timeout = kCallTimeout}));
  // The queries for a cut join the publisher's evaluation of it.
  const auto has_gained_waiters = [was_awaited = is_awaited_by_all(get_work_attributes())] {
    return !was_awaited && is_awaited_by_all(get_work_attributes());
  };
  while (!co_await call.wait_for(LoopPressure::kSampleInterval) && !has_gained_waiters()) {
    // A failed publisher may be why the other evaluations are slow.
    if (request.loop_weight() == 0 &&
        cluster_.check_peer(node, PeerService::kCoordination) == PeerState::kFailed) {
      spawn_task(executor_, release_unused_lease(node, call));
      co_return Lease();
    }
  }
  if (!call.is_ready() || (!call.get_value() && has_gained_waiters())) {
    spawn_task(executor_, release_unused_lease(node, call));
    co_return co_await request_lease();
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
  evaluations_.erase(evaluations_.find(lease.evaluation));
  if (lease.message.id() != 0) {
    const WorkScope scope(nullptr);
    std::ignore = cluster_.call(lease.node, kReleaseMethod, lease.message);
  }
}

Task<> EvaluationThrottle::release_unused_lease(NodeId node,
                                                Future<RpcResult<wire::EvaluationLease>> call) {
  co_await call.wait_until(TimePoint::max());
  if (const auto& response = call.get_value(); response && response->message.id() != 0) {
    std::ignore = cluster_.call(node, kReleaseMethod, response->message);
  }
}

bool EvaluationThrottle::has_backlog() const {
  const TimePoint now = Clock::now();
  std::set<PrincipalId> principals;
  for (const Evaluation& evaluation : evaluations_) {
    if (evaluation.context && now >= evaluation.start_time + kSharedBacklogAge &&
        is_awaited_by_all(evaluation.context->get_attributes())) {
      return true;
    }
    if (evaluation.is_small && now >= evaluation.start_time + kBacklogAge) {
      principals.insert(evaluation.principal);
    }
  }
  return principals.size() >= kMinBacklogPrincipalCount;
}

Task<> EvaluationThrottle::measure_load(const WorkerPool& workers) {
  LoopPressure loop_pressure;
  LoopPressure backlog_pressure;
  Report last_report;
  while (true) {
    const TimePoint due_time = Clock::now() + LoopPressure::kSampleInterval;
    co_await sleep_for(LoopPressure::kSampleInterval);
    const Duration delay = Clock::now() - due_time;
    loop_delay_.Observe(to_seconds(delay));
    loop_pressure.record_delay(delay);
    backlog_pressure.record_sample(has_backlog());
    load_.set_loop_weight(loop_pressure.get_weight());
    load_.set_backlog_weight(backlog_pressure.get_weight());
    load_.set_has_late_workers(workers.get_queueing_delay(Priority::kQuery) > kLateWorkerDelay);
    weight_gauge_.Set(std::max(load_.loop_weight(), load_.backlog_weight()));
    const PlacementPtr placement = cluster_.get_placement();
    if ((is_loaded(load_) || is_loaded(last_report.load)) &&
        Clock::now() >= last_report.time + get_report_interval(*placement)) {
      last_report = {Clock::now(), load_};
      std::ignore = cluster_.call(placement->publisher, kReportMethod, load_);
    }
  }
}

std::uint32_t EvaluationThrottle::compute_weight(const wire::LoadReport& load) {
  // The reports of the busiest nodes are the latest to arrive.
  const TimePoint min_time = Clock::now() - (4 * get_report_interval(*cluster_.get_placement()));
  std::erase_if(reports_, [&](const auto& entry) {
    return !is_loaded(entry.second.load) || entry.second.time < min_time;
  });
  std::vector<std::uint32_t> loop_weights;
  std::vector<std::uint32_t> backlog_weights;
  // Evaluations queue on the slowest of their nodes, so the others' workers can be idle.
  bool has_late_workers = load.has_late_workers();
  for (const auto& [node, report] : reports_) {
    loop_weights.push_back(report.load.loop_weight());
    backlog_weights.push_back(report.load.backlog_weight());
    has_late_workers |= report.load.has_late_workers();
  }
  const std::uint32_t backlog_weight =
      std::max(load.backlog_weight(), find_common_weight(std::move(backlog_weights)));
  return std::min(
      std::max(
          {load.loop_weight(), find_common_weight(std::move(loop_weights)),
           has_late_workers && !is_awaited_by_all(get_work_attributes()) ? backlog_weight : 0}),
      LoopPressure::kMaxWeight);
}

Task<RpcResult<wire::EvaluationLease>> EvaluationThrottle::grant_lease(wire::LoadReport load) {
  const std::uint32_t weight = compute_weight(load);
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
