#include "query/execute/deferral.h"

#include <atomic>

namespace trafmat {

bool Deferral::is_required(const MemoryBudget* memory) const {
  return condition_ && remaining_time_ > Duration::zero() &&
         (memory == nullptr || !memory->is_critical()) && condition_();
}

Task<> Deferral::wait_while_required(const MemoryBudget* memory) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  while (is_required(memory)) {
    is_waiting_ = true;
    const TimePoint start_time = Clock::now();
    co_await sleep_for(kPollInterval);
    remaining_time_ -= Clock::now() - start_time;
  }
  is_waiting_ = false;
}

Task<> Deferral::run_jobs(JobContext context, std::size_t job_count,
                          std::function<void(std::size_t)> run_job) {
  std::atomic<std::size_t> started_count = 0;
  const auto run_next_job = [&](std::size_t) {
    if (!is_required(&context.memory)) {
      run_job(started_count++);
    }
  };
  while (started_count < job_count) {
    co_await wait_while_required(&context.memory);
    co_await context.workers.run_parallel(context.priority, job_count - started_count,
                                          run_next_job);
  }
}

}  // namespace trafmat
