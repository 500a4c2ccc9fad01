#include "common/worker_pool.h"

#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <list>
#include <mutex>
#include <thread>
#include <tuple>
#include <vector>

#include "common/fair_queue.h"
#include "common/future.h"

namespace trafmat {
namespace {

// Charged when a job starts, so that threads that become free together serve different classes.
constexpr Duration kMinJobCost = std::chrono::microseconds(50);
constexpr double kTypicalJobSeconds = 0.002;
// Queries get as much as seals. An overload thus delays the seals, which withholds the feeds'
// credit, instead of the answers about sealed windows. Rebuilds get a fifth of a pool that is
// saturated in every class, and a third beside only seals and queries.
constexpr std::array<double, kWorkClassCount> kWorkerClassWeights = {40, 20, 20, 20, 2};

bool is_background(Priority priority) { return priority == Priority::kBackgroundQuery; }

Duration get_thread_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// A mean of recent delays. It falls to zero without samples.
class DelayAverage {
 public:
  void add_sample(Duration delay, TimePoint now) {
    const double decay = get_decay(now);
    seconds_ = seconds_ * decay + to_seconds(delay);
    sample_count_ = sample_count_ * decay + 1;
    time_ = now;
  }

  [[nodiscard]] Duration get_mean(TimePoint now) const {
    const double decay = get_decay(now);
    return std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(seconds_ * decay / std::max(sample_count_ * decay, 1.0)));
  }

 private:
  [[nodiscard]] double get_decay(TimePoint now) const { return std::exp(-to_seconds(now - time_)); }

  double seconds_ = 0;
  double sample_count_ = 0;
  TimePoint time_;
};

// The recent load of a pool, in threads.
class RecentLoad {
 public:
  // `busy_count` threads have had a job since the previous call.
  void advance_time(std::ptrdiff_t busy_count, Duration elapsed) {
    const double decay = std::exp(-to_seconds(elapsed) / kAveragingSeconds);
    busy_count_ = (busy_count_ * decay) + (static_cast<double>(busy_count) * (1 - decay));
    running_count_ *= decay;
    waiting_count_ *= decay;
  }

  void add_job(Duration run_time, Duration cpu_time) {
    running_count_ += to_seconds(cpu_time) / kAveragingSeconds;
    waiting_count_ += to_seconds(std::max(run_time, cpu_time) - cpu_time) / kAveragingSeconds;
  }

  [[nodiscard]] bool lacks_processors() const {
    return waiting_count_ >= std::max(1.0, kMaxWaitRatio * running_count_);
  }

  [[nodiscard]] bool lacks_threads(std::size_t thread_count) const {
    return busy_count_ >= kMaxUtilization * static_cast<double>(thread_count);
  }

 private:
  static constexpr double kAveragingSeconds = 0.3;
  static constexpr double kMaxUtilization = 0.85;
  static constexpr double kMaxWaitRatio = 1.5;

  double busy_count_ = 0;
  double running_count_ = 0;
  double waiting_count_ = 0;  // For a processor, within a job.
};

// The jobs of one call.
struct JobGroup {
  JobGroup(Priority priority, std::size_t count, std::function<void(std::size_t)> body)
      : requested_priority(priority),
        function(std::move(body)),
        job_count(count),
        unfinished_count(count) {}

  // Reads the context again, because a more urgent waiter may have joined it.
  void update_attributes() {
    const WorkAttributes attributes = context ? context->get_attributes() : WorkAttributes();
    principal = attributes.principal;
    priority = inherit_priority(requested_priority, attributes);
  }

  const Priority requested_priority;
  const WorkContextPtr context = get_work_context();
  const std::function<void(std::size_t)> function;
  const std::size_t job_count;
  std::atomic<std::size_t> unfinished_count;
  std::optional<Future<bool>> completion;

  // Guarded by the pool's mutex.
  Priority priority = Priority::kQuery;
  PrincipalId principal = kSharedPrincipal;
  std::size_t next_index = 0;
  std::list<TimePoint>::iterator arrival;  // Until the first job starts.
};

struct Job {
  std::shared_ptr<JobGroup> group;
  std::size_t index = 0;
  Priority priority = Priority::kQuery;
  PrincipalId principal = kSharedPrincipal;
  TimePoint start_time;
  std::optional<Duration> queue_time;  // Only for the first job of a call.
};

// Wakes one worker. Not a condition variable: before glibc 2.41, signalling one can wait for a
// preempted worker.
class WakeupSemaphore {
 public:
  WakeupSemaphore() { sem_init(&semaphore_, 0, 0); }
  WakeupSemaphore(const WakeupSemaphore&) = delete;
  WakeupSemaphore& operator=(const WakeupSemaphore&) = delete;
  ~WakeupSemaphore() { sem_destroy(&semaphore_); }

  void post_wakeup() { sem_post(&semaphore_); }
  void wait_for_wakeup() {
    while (sem_wait(&semaphore_) != 0) {  // Fails only if a signal interrupts it.
    }
  }

 private:
  sem_t semaphore_{};
};

// The workers that one thread wakes at a time. Unused elements are null.
using ClaimedWorkers = std::array<WakeupSemaphore*, 2>;

void post_wakeups(const ClaimedWorkers& workers) {
  for (WakeupSemaphore* const worker : workers) {
    if (worker != nullptr) {
      worker->post_wakeup();
    }
  }
}

}  // namespace

class WorkerPool::State {
 public:
  State(std::size_t thread_count, const char* thread_name, int nice_increment)
      : wakeups_(thread_count),
        max_background_count_(static_cast<std::ptrdiff_t>(thread_count + 1) / 2) {
    TRAFMAT_CHECK(thread_count > 0);
    for (WakeupSemaphore& wakeup : wakeups_) {
      threads_.emplace_back([this, nice_increment, &wakeup] {
        std::ignore = nice(nice_increment);  // On Linux this affects only the calling thread.
        run_worker(wakeup);
      });
      pthread_setname_np(threads_.back().native_handle(), thread_name);
    }
  }

  ~State() { stop(); }

  [[nodiscard]] std::size_t get_thread_count() const { return threads_.size(); }

  [[nodiscard]] Duration get_cpu_time(Priority priority) {
    const std::lock_guard lock(mutex_);
    const std::size_t class_index = get_class_index(std::min(priority, Priority::kQuery));
    Duration cpu_time = statistics_[class_index].cpu_time;
    // Without its running jobs, a pool with a long one would seem to lack processors.
    for (const WorkerClock& worker : worker_clocks_) {
      if (worker.class_index == class_index) {
        cpu_time += std::max(get_thread_cpu_time(worker.clock), worker.accounted_time) -
                    worker.accounted_time;
      }
    }
    return cpu_time;
  }

  [[nodiscard]] Duration get_busy_time() {
    const std::lock_guard lock(mutex_);
    count_jobs(Priority::kIngest, 0, Clock::now());
    return busy_time_;
  }

  [[nodiscard]] Duration get_queueing_delay(Priority priority) {
    const std::lock_guard lock(mutex_);
    const TimePoint now = Clock::now();
    const ClassStatistics& statistics = get_statistics(priority);
    return std::max(statistics.delay.get_mean(now),
                    now - (statistics.arrivals.empty() ? now : statistics.arrivals.front()));
  }

  [[nodiscard]] bool is_saturated() {
    const std::lock_guard lock(mutex_);
    count_jobs(Priority::kIngest, 0, Clock::now());
    return load_.lacks_processors() || load_.lacks_threads(threads_.size());
  }

  void add_group(std::shared_ptr<JobGroup> group) {
    group->update_attributes();
    std::unique_lock lock(mutex_);
    if (stopped_) {
      return;
    }
    const TimePoint now = Clock::now();
    count_jobs(group->requested_priority, static_cast<std::ptrdiff_t>(group->job_count), now);
    queued_job_count_ += group->job_count;
    std::list<TimePoint>& arrivals = get_statistics(group->requested_priority).arrivals;
    group->arrival = arrivals.insert(arrivals.end(), now);
    enqueue_group(std::move(group));
    const ClaimedWorkers claimed = claim_idle_workers(1);
    lock.unlock();
    post_wakeups(claimed);
  }

  void stop() {
    decltype(queue_) discarded(kTypicalJobSeconds);
    {
      const std::lock_guard lock(mutex_);
      if (std::exchange(stopped_, true)) {
        return;
      }
      std::swap(discarded, queue_);
    }
    std::ranges::for_each(wakeups_, &WakeupSemaphore::post_wakeup);
    for (std::thread& thread : threads_) {
      thread.join();
    }
  }

 private:
  struct ClassStatistics {
    Duration cpu_time{};
    DelayAverage delay;
    std::list<TimePoint> arrivals;  // Of the calls that have not started.
  };

  struct WorkerClock {
    clockid_t clock{};
    Duration accounted_time{};
    std::optional<std::size_t> class_index;  // Of the running job. All reads count as queries.
  };

  void run_worker(WakeupSemaphore& wakeup) {
    std::unique_lock lock(mutex_);
    WorkerClock& worker = worker_clocks_.emplace_back();
    pthread_getcpuclockid(pthread_self(), &worker.clock);
    while (!stopped_) {
      std::optional<Job> job = take_job();
      if (!job) {
        idle_workers_.push_back(&wakeup);
        lock.unlock();
        wakeup.wait_for_wakeup();
        lock.lock();
        --waking_count_;
        continue;
      }
      worker.class_index = get_class_index(std::min(job->priority, Priority::kQuery));
      const ClaimedWorkers claimed = claim_idle_workers(2);
      lock.unlock();
      post_wakeups(claimed);
      const Priority requested_priority = job->group->requested_priority;
      run_job(std::move(job->group), job->index);
      const Duration cpu_time = get_thread_cpu_time();
      lock.lock();
      worker.class_index.reset();
      finish_job(*job, requested_priority,
                 cpu_time - std::exchange(worker.accounted_time, cpu_time));
    }
  }

  static void run_job(std::shared_ptr<JobGroup> group, std::size_t index) {
    const WorkScope scope(group->context);
    group->function(index);
    if (--group->unfinished_count == 0 && group->completion) {
      group->completion->set_value(true);
    }
    group.reset();
  }

  // The remaining functions require mutex_.

  ClassStatistics& get_statistics(Priority priority) {
    return statistics_[get_class_index(priority)];
  }

  void enqueue_group(std::shared_ptr<JobGroup> group) {
    const Priority priority = group->priority;
    const PrincipalId principal = group->principal;
    if (priority == Priority::kUrgentQuery && group->next_index == 0) {
      queue_.push_front(priority, principal, std::move(group));
    } else {
      queue_.push_back(priority, principal, std::move(group));
    }
  }

  // Background jobs occupy at most half of the threads, so that a burst of them leaves processors
  // for messages and for jobs that arrive meanwhile. With more threads than processors, nothing
  // queues here and the kernel would give each of those threads a full share, so they get one.
  [[nodiscard]] Priority get_lowest_runnable_priority() const {
    const bool is_contended = load_.lacks_processors() && unfinished_foreground_count_ > 0;
    return running_background_count_ < (is_contended ? 1 : max_background_count_)
               ? Priority::kBackgroundQuery
               : Priority::kQuery;
  }

  // Returns the workers to wake. Each thread that starts a job wakes further ones only if jobs are
  // still waiting then, so short jobs share a thread and long ones soon get all of them.
  ClaimedWorkers claim_idle_workers(std::size_t max_count) {
    const std::size_t count =
        queue_.has_item(get_lowest_runnable_priority())
            ? std::min({max_count, idle_workers_.size(),
                        queued_job_count_ - std::min(waking_count_, queued_job_count_)})
            : 0;
    ClaimedWorkers claimed{};
    for (std::size_t index = 0; index < count; ++index) {
      claimed[index] = idle_workers_.back();
      idle_workers_.pop_back();
    }
    waking_count_ += count;
    return claimed;
  }

  // The calls of a principal take turns.
  std::optional<Job> take_job() {
    const TimePoint now = Clock::now();
    const std::optional<std::shared_ptr<JobGroup>> next =
        queue_.pop_item(now, get_lowest_runnable_priority());
    if (!next) {
      return std::nullopt;
    }
    --queued_job_count_;
    JobGroup& group = **next;
    Job job{*next, group.next_index++, group.priority, group.principal, now};
    if (job.index == 0) {
      job.queue_time = now - *group.arrival;
      get_statistics(group.requested_priority).arrivals.erase(group.arrival);
    }
    if (group.next_index < group.job_count) {
      group.update_attributes();
      enqueue_group(*next);
    }
    queue_.charge_cost(job.priority, job.principal, to_seconds(kMinJobCost), now);
    running_background_count_ += is_background(job.priority) ? 1 : 0;
    return job;
  }

  void finish_job(const Job& job, Priority requested_priority, Duration cpu_time) {
    const TimePoint now = Clock::now();
    const Duration run_time = now - job.start_time;
    running_background_count_ -= is_background(job.priority) ? 1 : 0;
    count_jobs(requested_priority, -1, now);
    load_.add_job(run_time, cpu_time);
    queue_.charge_cost(job.priority, job.principal,
                       to_seconds(std::max(run_time, kMinJobCost) - kMinJobCost), now);
    get_statistics(std::min(job.priority, Priority::kQuery)).cpu_time += cpu_time;
    if (job.queue_time) {
      get_statistics(requested_priority)
          .delay.add_sample(*job.queue_time + std::max(run_time, cpu_time) - cpu_time, now);
    }
  }

  // Advances busy_time_, then adds `change` to the unfinished jobs of `priority`.
  void count_jobs(Priority priority, std::ptrdiff_t change, TimePoint now) {
    const std::ptrdiff_t thread_count = std::ssize(threads_);
    const std::ptrdiff_t busy_count =
        std::min(unfinished_foreground_count_ +
                     std::min(unfinished_background_count_, max_background_count_),
                 thread_count);
    const Duration elapsed = now - std::exchange(count_time_, now);
    busy_time_ += elapsed * busy_count / thread_count;
    load_.advance_time(busy_count, elapsed);
    (is_background(priority) ? unfinished_background_count_ : unfinished_foreground_count_) +=
        change;
  }

  std::mutex mutex_;
  std::vector<WakeupSemaphore> wakeups_;  // One per thread.
  std::list<WorkerClock> worker_clocks_;
  // Workers whose wakeup has not been posted. The last one is woken first, because its stack and
  // buffers are the most likely to be cached (journal/wakeups.md).
  std::vector<WakeupSemaphore*> idle_workers_;
  std::size_t waking_count_ = 0;  // Workers whose wakeup has been posted.
  std::size_t queued_job_count_ = 0;
  FairQueue<std::shared_ptr<JobGroup>> queue_{kTypicalJobSeconds, kWorkerClassWeights};
  std::array<ClassStatistics, kWorkClassCount> statistics_;
  std::ptrdiff_t unfinished_foreground_count_ = 0;
  std::ptrdiff_t unfinished_background_count_ = 0;
  std::ptrdiff_t running_background_count_ = 0;
  const std::ptrdiff_t max_background_count_;
  Duration busy_time_{};  // Up to count_time_.
  RecentLoad load_;       // Likewise.
  TimePoint count_time_;
  bool stopped_ = false;
  std::vector<std::thread> threads_;
};

WorkerPool::WorkerPool(std::size_t thread_count, const char* thread_name, int nice_increment)
    : state_(std::make_unique<State>(thread_count, thread_name, nice_increment)) {}

WorkerPool::~WorkerPool() { state_->stop(); }

std::size_t WorkerPool::get_thread_count() const { return state_->get_thread_count(); }

Duration WorkerPool::get_cpu_time(Priority priority) const {
  return state_->get_cpu_time(priority);
}

Duration WorkerPool::get_busy_time() { return state_->get_busy_time(); }

Duration WorkerPool::get_queueing_delay(Priority priority) const {
  return state_->get_queueing_delay(priority);
}

bool WorkerPool::is_saturated() const { return state_->is_saturated(); }

void WorkerPool::post(Priority priority, std::function<void()> job) {
  state_->add_group(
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
  state_->add_group(std::move(group));
  co_await completion.wait();
}

void WorkerPool::stop() { state_->stop(); }

}  // namespace trafmat
