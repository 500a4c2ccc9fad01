#include "simulation/cluster/scheduler.h"

#include <linux/futex.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "simulation/cluster/native_function.h"

namespace trafmat::simulation {
namespace {

constexpr Duration kMinWakeDelay = 2us;
constexpr Duration kMaxWakeDelay = 200us;
constexpr Duration kMaxRareWakeDelay = 10ms;
constexpr double kRareWakeDelayProbability = 0.002;

Scheduler* scheduler = nullptr;
thread_local Scheduler::Thread* current_thread = nullptr;

// std::atomic::wait would call the replacement of syscall().
void call_futex(Scheduler::Thread& thread, int operation, std::uint32_t value) {
  TRAFMAT_NATIVE(syscall)(SYS_futex, &thread.may_run, operation, value, nullptr, nullptr, 0);
}

void wait_for_turn(Scheduler::Thread& thread) {
  while (thread.may_run.exchange(0) == 0) {
    call_futex(thread, FUTEX_WAIT_PRIVATE, 0);
  }
}

}  // namespace

Scheduler::Scheduler(std::uint64_t seed)
    : simulator_(seed, /*is_tracing=*/false), epoll_descriptor_(epoll_create1(0)) {}

Scheduler& Scheduler::create(std::uint64_t seed) {
  TRAFMAT_CHECK(scheduler == nullptr);
  scheduler = new Scheduler(seed);
  current_thread = &scheduler->threads_.emplace_back();
  current_thread->process = &scheduler->processes_.emplace_back(Process{.name = "test"});
  return *scheduler;
}

Scheduler* Scheduler::find_current() { return current_thread == nullptr ? nullptr : scheduler; }

Scheduler::Thread& Scheduler::get_thread() { return *current_thread; }

Process& Scheduler::start_process(std::string name, std::function<void()> main) {
  std::thread(std::move(main)).detach();
  return *(threads_.back().process = &processes_.emplace_back(Process{.name = std::move(name)}));
}

Scheduler::Thread& Scheduler::add_thread() {
  Thread& thread = threads_.emplace_back();
  thread.process = current_thread->process;
  enqueue_thread(thread, now_ + simulator_.draw_duration(kMaxWakeDelay));
  return thread;
}

void Scheduler::run_thread(Thread& thread, const std::function<void()>& body) {
  wait_for_turn(thread);
  current_thread = &thread;
  body();
  thread.has_exited = true;
  wake_threads(&thread.has_exited);
  run_next_thread();
}

void Scheduler::enqueue_thread(Thread& thread, TimePoint time) {
  queue_.erase(thread.queue_key);
  thread.queue_key = {time, ++enqueue_count_};
  queue_[thread.queue_key] = &thread;
}

bool Scheduler::block_thread(const void* key, TimePoint deadline) {
  Thread& thread = *current_thread;
  thread.wait_key = key;
  const auto waiter = waiters_.emplace(key, &thread);
  enqueue_thread(thread, std::max(deadline, now_ + kMinWakeDelay));
  run_next_thread();
  if (std::exchange(thread.wait_key, nullptr) == nullptr) {
    return true;
  }
  waiters_.erase(waiter);
  return false;
}

void Scheduler::wake_threads(const void* key, std::size_t max_count) {
  for (auto waiter = waiters_.lower_bound(key);
       max_count > 0 && waiter != waiters_.end() && waiter->first == key; --max_count) {
    Thread& thread = *waiter->second;
    waiter = waiters_.erase(waiter);
    thread.wait_key = nullptr;
    const Duration delay = simulator_.draw_duration(
        simulator_.draw_boolean(kRareWakeDelayProbability) ? kMaxRareWakeDelay : kMaxWakeDelay);
    enqueue_thread(thread, std::min(thread.queue_key.first,
                                    now_ + kMinWakeDelay + (delay * thread.process->delay_factor)));
  }
}

void Scheduler::block_on_epoll(int descriptor, TimePoint deadline) {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.ptr = current_thread}};
  TRAFMAT_CHECK(epoll_ctl(epoll_descriptor_, EPOLL_CTL_MOD, descriptor, &event) == 0 ||
                epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) == 0);
  block_thread(current_thread, deadline);
}

Duration Scheduler::spend_time(Duration max_duration) {
  const Duration duration =
      simulator_.draw_duration(max_duration) * current_thread->process->delay_factor;
  block_thread(this, now_ + duration);
  return duration;
}

Duration Scheduler::spend_cpu_time(Duration max_duration, bool preempts_jobs) {
  Process& process = *current_thread->process;
  if (!process.processor_share) {
    return spend_time(max_duration);
  }
  const Duration cpu_time = simulator_.draw_duration(max_duration);
  const auto run_time = std::chrono::duration_cast<Duration>(cpu_time / *process.processor_share);
  process.processor_free_time = std::max(process.processor_free_time, now_) + run_time;
  block_thread(this, preempts_jobs ? now_ + run_time : process.processor_free_time);
  return cpu_time;
}

Scheduler::Thread& Scheduler::take_next_thread() {
  std::array<epoll_event, 256> events;
  const int event_count =
      TRAFMAT_NATIVE(epoll_wait)(epoll_descriptor_, events.data(), events.size(), 0);
  for (int index = 0; index < event_count; ++index) {
    wake_threads(events[index].data.ptr);
  }
  while (true) {
    TRAFMAT_CHECK(!queue_.empty() && queue_.begin()->first.first != TimePoint::max(), "deadlock");
    Thread& thread = *queue_.extract(queue_.begin()).mapped();
    now_ = std::max(now_, thread.queue_key.first);
    if (thread.process->has_crashed) {
      continue;
    }
    if (thread.process->paused_until <= now_) {
      schedule_hash_ = (schedule_hash_ * 0x9E3779B97F4A7C15) + now_.time_since_epoch().count() +
                       thread.queue_key.second;
      return thread;
    }
    enqueue_thread(thread, thread.process->paused_until + simulator_.draw_duration(kMaxWakeDelay));
  }
}

void Scheduler::run_next_thread() {
  Thread& thread = *current_thread;
  Thread& next = take_next_thread();
  if (&next == &thread) {
    return;
  }
  const bool has_exited = thread.has_exited;
  if (has_exited) {
    current_thread = nullptr;
  }
  next.may_run = 1;
  call_futex(next, FUTEX_WAKE_PRIVATE, 1);
  if (!has_exited) {
    wait_for_turn(thread);
  }
}

}  // namespace trafmat::simulation
