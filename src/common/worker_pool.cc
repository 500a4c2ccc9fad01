#include "common/worker_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <tuple>

#include "common/future.h"

namespace trafmat {

namespace {

constexpr std::size_t kQueryJobsPerTurn = 4;

bool is_background(Priority priority) { return priority == Priority::kBackgroundQuery; }

std::size_t get_queue_index(Priority priority) {
  return static_cast<std::size_t>(std::min(priority, Priority::kUrgentQuery));
}

void post_wakeups(sem_t& wakeups, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    sem_post(&wakeups);
  }
}

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

struct WorkerPool::JobGroup {
  JobGroup(Priority group_priority, std::size_t count, std::function<void(std::size_t)> body)
      : priority(group_priority),
        function(std::move(body)),
        job_count(count),
        unfinished_count(count) {}

  Priority priority;
  std::function<void(std::size_t)> function;
  std::size_t job_count;
  std::size_t next_index = 0;  // Guarded by mutex_.
  std::atomic<std::size_t> unfinished_count;
  std::optional<Future<bool>> completion;
};

WorkerPool::WorkerPool(std::size_t thread_count, const char* thread_name, int nice_increment)
    : max_background_count_(static_cast<std::ptrdiff_t>(thread_count + 1) / 2) {
  TRAFMAT_CHECK(thread_count > 0);
  sem_init(&wakeups_, 0, 0);
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, nice_increment] {
      std::ignore = nice(nice_increment);  // On Linux this affects only the calling thread.
      run_worker();
    });
    pthread_setname_np(threads_.back().native_handle(), thread_name);
  }
}

WorkerPool::~WorkerPool() {
  stop();
  sem_destroy(&wakeups_);
}

Duration WorkerPool::get_cpu_time(Priority priority) const {
  const std::lock_guard lock(mutex_);
  return cpu_times_[get_queue_index(priority)];
}

Duration WorkerPool::get_busy_time() {
  const std::lock_guard lock(mutex_);
  count_jobs(Priority::kIngest, 0);
  return busy_time_;
}

void WorkerPool::count_jobs(Priority priority, std::ptrdiff_t change) {
  const TimePoint now = Clock::now();
  const std::ptrdiff_t thread_count = std::ssize(threads_);
  const std::ptrdiff_t runnable_count =
      unfinished_foreground_count_ + std::min(unfinished_background_count_, max_background_count_);
  busy_time_ += (now - std::exchange(count_time_, now)) * std::min(runnable_count, thread_count) /
                thread_count;
  (is_background(priority) ? unfinished_background_count_ : unfinished_foreground_count_) += change;
}

void WorkerPool::post(Priority priority, std::function<void()> job) {
  enqueue_group(
      std::make_shared<JobGroup>(priority, 1, [body = std::move(job)](std::size_t) { body(); }));
}

Task<> WorkerPool::run_parallel(Priority priority, std::size_t count,
                                std::function<void(std::size_t)> function) {
  if (count == 0) {
    co_return;
  }
  const Future<bool> completion;
  auto group = std::make_shared<JobGroup>(priority, count, std::ref(function));
  group->completion = completion;
  enqueue_group(std::move(group));
  co_await completion.wait();
}

void WorkerPool::stop() {
  decltype(queues_) discarded;
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(stopped_, true)) {
      return;
    }
    discarded.swap(queues_);
  }
  post_wakeups(wakeups_, threads_.size());
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void WorkerPool::enqueue_group(std::shared_ptr<JobGroup> group) {
  std::size_t wake_count = 0;
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) {
      return;
    }
    wake_count = std::min(group->job_count, idle_count_);
    idle_count_ -= wake_count;
    count_jobs(group->priority, static_cast<std::ptrdiff_t>(group->job_count));
    queues_[get_queue_index(group->priority)].push_back(std::move(group));
  }
  post_wakeups(wakeups_, wake_count);
}

bool WorkerPool::can_start_job(const JobGroup& group) const {
  return !is_background(group.priority) || running_background_count_ < max_background_count_;
}

std::pair<std::shared_ptr<WorkerPool::JobGroup>, std::size_t> WorkerPool::take_job(
    GroupQueue& queue) {
  const bool is_turn = &queue != &queues_.back() || ++query_job_count_ % kQueryJobsPerTurn == 0;
  const auto get_rank = [&](const std::shared_ptr<JobGroup>& group) {
    const std::pair urgency(group->priority, group->job_count - group->next_index);
    return std::pair(!can_start_job(*group), is_turn ? std::nullopt : std::optional(urgency));
  };
  const auto chosen = std::ranges::min_element(queue, {}, get_rank);
  std::shared_ptr<JobGroup> group = std::move(*chosen);
  queue.erase(chosen);
  const std::size_t index = group->next_index++;
  if (group->next_index < group->job_count) {
    queue.push_back(group);
  }
  return {std::move(group), index};
}

void WorkerPool::run_worker() {
  Duration accounted_time{};
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    auto* queue = std::ranges::find_if(queues_, [this](const GroupQueue& groups) {
      return std::ranges::any_of(groups,
                                 [this](const auto& group) { return can_start_job(*group); });
    });
    if (queue == queues_.end()) {
      ++idle_count_;
      lock.unlock();
      while (sem_wait(&wakeups_) != 0) {  // Fails only if a signal interrupts it.
      }
      lock.lock();
      continue;
    }
    auto [group, index] = take_job(*queue);
    const Priority priority = group->priority;
    running_background_count_ += is_background(priority) ? 1 : 0;
    lock.unlock();
    group->function(index);
    if (--group->unfinished_count == 0 && group->completion) {
      group->completion->set_value(true);
    }
    group.reset();
    const Duration cpu_time = get_thread_cpu_time();
    lock.lock();
    running_background_count_ -= is_background(priority) ? 1 : 0;
    count_jobs(priority, -1);
    cpu_times_[queue - queues_.begin()] += cpu_time - std::exchange(accounted_time, cpu_time);
  }
}

}  // namespace trafmat
