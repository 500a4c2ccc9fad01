// Replaces the library functions through which threads block, or learn the time or a random number.
// On a thread without a Scheduler, each calls the library's own.

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdio>
#include <random>

#include "simulation/cluster/native_function.h"
#include "simulation/cluster/scheduler.h"

namespace {

using namespace std::chrono_literals;
using trafmat::Duration;
using trafmat::TimePoint;
using trafmat::simulation::Scheduler;

constexpr Duration kWallClockOffset = std::chrono::years(60);
constexpr Duration kMaxJobTime = 2ms;
constexpr Duration kMaxSyncTime = 10ms;

Duration to_duration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

TimePoint to_time_point(const timespec& time, bool is_wall_time) {
  return TimePoint(to_duration(time) - (is_wall_time ? kWallClockOffset : 0s));
}

std::map<pthread_t, Scheduler::Thread*>& get_native_threads() {
  static std::map<pthread_t, Scheduler::Thread*> threads;
  return threads;
}

int wait_for_condition(pthread_cond_t* condition, pthread_mutex_t* mutex, TimePoint deadline) {
  pthread_mutex_unlock(mutex);
  const bool was_signalled = Scheduler::find_current()->block_thread(condition, deadline);
  pthread_mutex_lock(mutex);
  return was_signalled ? 0 : ETIMEDOUT;
}

long run_futex_operation(std::uint32_t* word, int operation, std::uint32_t value,
                         const timespec* timeout) {
  Scheduler& scheduler = *Scheduler::find_current();
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE) {
    scheduler.wake_threads(word, value);
    return 0;
  }
  TRAFMAT_CHECK(command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET, "operation={}", operation);
  TimePoint deadline = TimePoint::max();
  if (timeout != nullptr) {
    deadline = command == FUTEX_WAIT
                   ? scheduler.get_time() + to_duration(*timeout)
                   : to_time_point(*timeout, (operation & FUTEX_CLOCK_REALTIME) != 0);
  }
  if (*word == value && !scheduler.block_thread(word, deadline)) {
    errno = ETIMEDOUT;
    return -1;
  }
  return 0;
}

// The process's real usage would change the sizes of status responses.
bool is_process_file(const char* path) {
  return Scheduler::find_current() != nullptr && std::string_view(path).starts_with("/proc/");
}

int open_idle_process_statistics() {
  const std::string text = fmt::format("1 (node) {}", fmt::join(std::array<int, 50>{}, " "));
  const int descriptor = memfd_create("stat", 0);
  TRAFMAT_CHECK(pwrite(descriptor, text.data(), text.size(), 0) == std::ssize(text));
  return descriptor;
}

int describe_disk(struct statvfs* space) {
  constexpr fsblkcnt_t kBlockCount = 1 << 28;
  *space = {.f_bsize = 4096,
            .f_frsize = 4096,
            .f_blocks = kBlockCount,
            .f_bfree = kBlockCount,
            .f_bavail = kBlockCount};
  return 0;
}

}  // namespace

#define CALL_NATIVE_UNLESS_SCHEDULED(name, ...)           \
  Scheduler* const scheduler = Scheduler::find_current(); \
  if (scheduler == nullptr) {                             \
    return TRAFMAT_NATIVE(name)(__VA_ARGS__);             \
  }

// The parameter names of the C library's declarations are reserved identifiers.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int clock_gettime(clockid_t clock, timespec* result) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(clock_gettime, clock, result)
  Duration time = scheduler->get_time().time_since_epoch();
  if (clock == CLOCK_THREAD_CPUTIME_ID) {
    // A worker reads this clock after each job, which is what makes jobs take time.
    time = Scheduler::get_thread().cpu_time +=
        scheduler->spend_cpu_time(kMaxJobTime, /*preempts_jobs=*/false);
  } else if (clock < 0) {
    time = {};  // Another thread's CPU time. A simulated job takes its time when it ends.
  } else if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    time += kWallClockOffset;
  }
  *result = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  return 0;
}

int nanosleep(const timespec* duration, timespec* remainder) {
  CALL_NATIVE_UNLESS_SCHEDULED(nanosleep, duration, remainder)
  scheduler->block_thread(scheduler, scheduler->get_time() + to_duration(*duration));
  return 0;
}

// Asio then passes its timeouts to epoll_wait.
int timerfd_create(int clock, int flags) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(timerfd_create, clock, flags)
  errno = ENOSYS;
  return -1;
}

int epoll_wait(int descriptor, epoll_event* events, int max_count, int timeout_ms) {
  CALL_NATIVE_UNLESS_SCHEDULED(epoll_wait, descriptor, events, max_count, timeout_ms)
  if (timeout_ms == 0) {
    scheduler->spend_cpu_time(20us, /*preempts_jobs=*/true);
  } else {
    scheduler->block_on_epoll(
        descriptor, timeout_ms < 0 ? TimePoint::max() : scheduler->get_time() + (timeout_ms * 1ms));
  }
  return TRAFMAT_NATIVE(epoll_wait)(descriptor, events, max_count, 0);
}

int pthread_create(pthread_t* native_thread, const pthread_attr_t* attributes, void* (*body)(void*),
                   void* argument) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(pthread_create, native_thread, attributes, body, argument)
  Scheduler::Thread& thread = scheduler->add_thread();
  const auto run_function = [](void* function) -> void* {
    const std::unique_ptr<std::function<void()>> owner(
        static_cast<std::function<void()>*>(function));
    (*owner)();
    return nullptr;
  };
  auto function = std::make_unique<std::function<void()>>(
      [=, &thread] { scheduler->run_thread(thread, [=] { body(argument); }); });
  const int result =
      TRAFMAT_NATIVE(pthread_create)(native_thread, attributes, run_function, function.release());
  TRAFMAT_CHECK(result == 0, "pthread_create returned {}", result);
  get_native_threads()[*native_thread] = &thread;
  return 0;
}

int pthread_join(pthread_t native_thread, void** result) {
  CALL_NATIVE_UNLESS_SCHEDULED(pthread_join, native_thread, result)
  const Scheduler::Thread& thread = *get_native_threads().at(native_thread);
  while (!thread.has_exited) {
    scheduler->block_thread(&thread.has_exited);
  }
  return TRAFMAT_NATIVE(pthread_join)(native_thread, result);
}

// A mutex is contended only while its holder is blocked, such as in a sync.
int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(pthread_mutex_lock, mutex)
  while (pthread_mutex_trylock(mutex) != 0) {
    scheduler->spend_time(1ms);
  }
  return 0;
}

int pthread_cond_wait(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  CALL_NATIVE_UNLESS_SCHEDULED(pthread_cond_wait, condition, mutex)
  return wait_for_condition(condition, mutex, TimePoint::max());
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  CALL_NATIVE_UNLESS_SCHEDULED(pthread_cond_clockwait, condition, mutex, clock, deadline)
  return wait_for_condition(condition, mutex, to_time_point(*deadline, clock == CLOCK_REALTIME));
}

int pthread_cond_signal(pthread_cond_t* condition) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(pthread_cond_signal, condition)
  scheduler->wake_threads(condition, 1);
  return 0;
}

int pthread_cond_broadcast(pthread_cond_t* condition) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(pthread_cond_broadcast, condition)
  scheduler->wake_threads(condition);
  return 0;
}

int sem_wait(sem_t* semaphore) {
  CALL_NATIVE_UNLESS_SCHEDULED(sem_wait, semaphore)
  while (sem_trywait(semaphore) != 0) {
    scheduler->block_thread(semaphore);
  }
  return 0;
}

int sem_post(sem_t* semaphore) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(sem_post, semaphore)
  scheduler->wake_threads(semaphore, 1);
  return TRAFMAT_NATIVE(sem_post)(semaphore);
}

// std::future and std::atomic::wait block through this.
long syscall(long number, ...) noexcept {
  std::array<long, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (long& argument : arguments) {
    argument = va_arg(list, long);
  }
  va_end(list);
  if (number == SYS_futex && Scheduler::find_current() != nullptr) {
    // NOLINTBEGIN(performance-no-int-to-ptr)
    return run_futex_operation(reinterpret_cast<std::uint32_t*>(arguments[0]),
                               static_cast<int>(arguments[1]), arguments[2],
                               reinterpret_cast<const timespec*>(arguments[3]));
    // NOLINTEND(performance-no-int-to-ptr)
  }
  return std::apply([&](auto... values) { return TRAFMAT_NATIVE(syscall)(number, values...); },
                    arguments);
}

int getentropy(void* buffer, std::size_t size) {
  CALL_NATIVE_UNLESS_SCHEDULED(getentropy, buffer, size)
  std::generate_n(static_cast<std::uint8_t*>(buffer), size,
                  [&] { return scheduler->get_simulator().draw_integer(0, UINT8_MAX); });
  return 0;
}

int open(const char* path, int flags, ...) {
  va_list list;
  va_start(list, flags);
  const mode_t mode = va_arg(list, mode_t);
  va_end(list);
  return is_process_file(path) ? open_idle_process_statistics()
                               : TRAFMAT_NATIVE(open)(path, flags, mode);
}

FILE* fopen64(const char* path, const char* mode) {
  return TRAFMAT_NATIVE(fopen64)(is_process_file(path) ? "/dev/null" : path, mode);
}

// A crash keeps the page cache, so a sync only takes time.
int fdatasync(int descriptor) {
  CALL_NATIVE_UNLESS_SCHEDULED(fdatasync, descriptor)
  scheduler->spend_time(kMaxSyncTime);
  return 0;
}

int fsync(int descriptor) {
  CALL_NATIVE_UNLESS_SCHEDULED(fsync, descriptor)
  return fdatasync(descriptor);
}

// The files of a crashed process stay open.
int flock(int descriptor, int operation) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(flock, descriptor, operation)
  return 0;
}

int statvfs(const char* path, struct statvfs* space) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(statvfs, path, space)
  return describe_disk(space);
}

int fstatvfs(int descriptor, struct statvfs* space) noexcept {
  CALL_NATIVE_UNLESS_SCHEDULED(fstatvfs, descriptor, space)
  return describe_disk(space);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

// libstdc++ would use the processor's generator.
std::random_device::result_type std::random_device::_M_getval() {
  result_type value = 0;
  TRAFMAT_CHECK(getentropy(&value, sizeof(value)) == 0);
  return value;
}
