#include "common/worker_pool.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>

#include "common/future.h"

namespace trafmat {

namespace {

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

struct WorkerPool::JobGroup {
  JobGroup(std::size_t count, std::function<void(std::size_t)> body)
      : function(std::move(body)), job_count(count), unfinished_count(count) {}

  std::function<void(std::size_t)> function;
  std::size_t job_count;
  std::size_t next_index = 0;  // Guarded by mutex_.
  std::atomic<std::size_t> unfinished_count;
  std::optional<Future<bool>> completion;
};

WorkerPool::WorkerPool(std::size_t thread_count, const char* thread_name) {
  TRAFMAT_CHECK(thread_count > 0);
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { run_worker(); });
    pthread_setname_np(threads_.back().native_handle(), thread_name);
  }
}

WorkerPool::~WorkerPool() { stop(); }

Duration WorkerPool::get_cpu_time(Priority priority) const {
  const std::lock_guard lock(mutex_);
  return cpu_times_[static_cast<std::size_t>(priority)];
}

void WorkerPool::post(Priority priority, std::function<void()> job) {
  enqueue_group(priority,
                std::make_shared<JobGroup>(1, [body = std::move(job)](std::size_t) { body(); }));
}

Task<> WorkerPool::run_parallel(Priority priority, std::size_t count,
                                std::function<void(std::size_t)> function) {
  if (count == 0) {
    co_return;
  }
  const Future<bool> completion;
  auto group = std::make_shared<JobGroup>(count, std::ref(function));
  group->completion = completion;
  enqueue_group(priority, std::move(group));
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
  work_available_.notify_all();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void WorkerPool::enqueue_group(Priority priority, std::shared_ptr<JobGroup> group) {
  const std::size_t wake_count = std::min(group->job_count, threads_.size());
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) {
      return;
    }
    queues_[static_cast<std::size_t>(priority)].push_back(std::move(group));
  }
  for (std::size_t index = 0; index < wake_count; ++index) {
    work_available_.notify_one();
  }
}

void WorkerPool::run_worker() {
  Duration accounted_time{};
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    auto* queue = std::ranges::find_if(queues_, [](const auto& groups) { return !groups.empty(); });
    if (queue == queues_.end()) {
      work_available_.wait(lock);
      continue;
    }
    std::shared_ptr<JobGroup> group = std::move(queue->front());
    queue->pop_front();
    const std::size_t index = group->next_index++;
    if (group->next_index < group->job_count) {
      queue->push_back(group);
    }
    lock.unlock();
    group->function(index);
    if (--group->unfinished_count == 0 && group->completion) {
      group->completion->set_value(true);
    }
    group.reset();
    const Duration cpu_time = get_thread_cpu_time();
    lock.lock();
    cpu_times_[queue - queues_.begin()] += cpu_time - std::exchange(accounted_time, cpu_time);
  }
}

}  // namespace trafmat
