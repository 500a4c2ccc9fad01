#include "query/execute/shard_admission.h"

#include <pthread.h>

#include <algorithm>
#include <vector>

#include "common/cpu_time.h"
#include "common/tile_set.h"
#include "query/execute/cut_cost.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

// The time of one worker, at about 0.5 links per packet.
constexpr Duration kTimePerPacket = 5ns;
constexpr Duration kTimePerRange = 50us;
constexpr Duration kTimePerShard = 1ms;

constexpr Duration kSampleInterval = 100ms;
// A loop is saturated if its timer is this late while it runs for this share of the time. The loops
// of a virtual processor that stalls are late too, but fewer shards would not help them.
constexpr Duration kMaxLoopDelay = 20ms;
constexpr double kMinLoopUtilization = 0.4;

Duration estimate_cost(const ShardAdmission::Request& request, std::size_t worker_count) {
  const std::uint64_t packet_count =
      estimate_cost_packets(request.cut, request.options) / kTileCount * request.tile_count;
  const Duration worker_time =
      kTimePerShard + (std::ssize(request.cut) * kTimePerRange) +
      (static_cast<std::int64_t>(std::min(packet_count, std::uint64_t{1} << 48)) * kTimePerPacket);
  return std::min(worker_time / static_cast<std::int64_t>(worker_count), ShardQueue::kMaxCost);
}

bool is_awaited_by_all(const WorkAttributes& work) {
  return work.principal == kSharedPrincipal && work.priority != Priority::kBackgroundQuery;
}

}  // namespace

ShardAdmission::Permit::~Permit() {
  if (id_) {
    const std::lock_guard lock(admission_.mutex_);
    admission_.waiters_.erase(*id_);
    admission_.queue_.remove_shard(*id_, Clock::now());
    admission_.apply_decisions();
  }
}

void ShardAdmission::Permit::mark_layers_acquired() {
  if (id_) {
    const std::lock_guard lock(admission_.mutex_);
    admission_.queue_.mark_layers_acquired(*id_, Clock::now());
  }
}

ShardAdmission::ShardAdmission(ServiceContext& context, const Executor& executor)
    : workers_(context.workers),
      loop_delay_(context.metrics.get_latency_histogram("event_loop_delay_seconds",
                                                        "How late the timers of a loop were.")),
      waiting_gauge_(context.metrics.get_gauge("evaluation_waiting_shards",
                                               "Shards that wait for their turn.")),
      refusal_counter_(context.metrics.get_counter("evaluation_refused_shards_total",
                                                   "Shards refused for lack of processors.")) {
  std::vector<Executor> loops;
  for (const Executor& loop :
       {executor, context.runtime.get_query_executor(), context.runtime.get_tile_executor()}) {
    if (std::ranges::count(loops, loop) == 0) {
      spawn_task(loops.emplace_back(loop), monitor_loop());
    }
  }
}

Task<Result<std::unique_ptr<ShardAdmission::Permit>>> ShardAdmission::admit_shard(Request request) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  const auto is_newest_cut = [&] {
    return is_awaited_by_all(get_work_attributes()) && !is_open_cut(request.cut);
  };
  auto permit = std::make_unique<Permit>(*this);
  if (request.priority == Priority::kBackgroundQuery && !is_newest_cut()) {
    co_return permit;
  }
  const TimePoint now = Clock::now();
  // The limits keep a coordinator with a wrong clock from being always first or last.
  const Duration age =
      std::clamp<Duration>(std::chrono::microseconds(get_unix_micros() - request.start_time), -1s,
                           ShardQueue::kWaitTimeout);
  const ShardDemand demand{now - age, estimate_cost(request, workers_.get_thread_count()),
                           get_work_attributes().principal, is_newest_cut()};
  const Future<bool> may_start;
  {
    const std::lock_guard lock(mutex_);
    permit->id_ = queue_.add_shard(demand, now);
    waiters_.emplace(*permit->id_, may_start);
    apply_decisions();
  }
  while (!may_start.is_ready() || !may_start.get_value()) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    // The queries for a newest cut can join one analyst's evaluation of it.
    if (!demand.is_newest_cut && is_newest_cut()) {
      permit.reset();
      co_return co_await admit_shard(request);
    }
    if (may_start.is_ready() && !may_start.get_value()) {
      co_return make_error(
          ErrorCode::kOverloaded,
          "the evaluation got no turn within {:.1f} s, because the node lacks processors",
          to_seconds(Clock::now() - now));
    }
    co_await may_start.wait_unless_cancelled(Clock::now() + kSampleInterval);
  }
  co_return permit;
}

void ShardAdmission::apply_decisions() {
  if (queue_.get_waiting_count() > 0) {
    const TimePoint now = Clock::now();
    const ShardQueue::Decisions decisions =
        queue_.take_decisions(now < loop_saturation_end_ || workers_.is_saturated(), now);
    for (const ShardQueue::Id id : decisions.started) {
      waiters_.extract(id).mapped().set_value(true);
    }
    for (const ShardQueue::Id id : decisions.refused) {
      waiters_.extract(id).mapped().set_value(false);
      refusal_counter_.Increment();
    }
  }
  waiting_gauge_.Set(static_cast<double>(queue_.get_waiting_count()));
}

Task<> ShardAdmission::monitor_loop() {
  clockid_t cpu_clock{};
  pthread_getcpuclockid(pthread_self(), &cpu_clock);
  while (true) {
    const TimePoint start_time = Clock::now();
    const double start_cpu_seconds = read_cpu_seconds(cpu_clock);
    co_await sleep_for(kSampleInterval);
    const TimePoint now = Clock::now();
    const Duration delay = now - start_time - kSampleInterval;
    loop_delay_.Observe(to_seconds(delay));
    const double cpu_seconds = read_cpu_seconds(cpu_clock) - start_cpu_seconds;
    const std::lock_guard lock(mutex_);
    if (delay > kMaxLoopDelay && cpu_seconds > kMinLoopUtilization * to_seconds(now - start_time)) {
      loop_saturation_end_ = now + (3 * kSampleInterval) + delay;
    }
    apply_decisions();
  }
}

}  // namespace trafmat
