#include "common/weighted_semaphore.h"

#include <mutex>
#include <optional>
#include <vector>

namespace trafmat {
namespace {

struct Waiter {
  std::uint64_t weight = 0;
  Priority requested_priority = Priority::kQuery;
  Future<bool> admission;
  // Guarded by the semaphore's mutex.
  Priority priority = Priority::kQuery;
  PrincipalId principal = kSharedPrincipal;
  bool is_queued = false;
};

using WaiterPtr = std::shared_ptr<Waiter>;

}  // namespace

struct WeightedSemaphore::State {
  explicit State(std::uint64_t max_weight)
      : capacity(max_weight), waiters(static_cast<double>(max_weight)) {}

  // These require `mutex`.
  [[nodiscard]] bool has_room(std::uint64_t weight) const {
    return running_weight == 0 || running_weight + weight <= capacity;
  }

  void add_running_weight(std::uint64_t weight, Priority priority, PrincipalId principal) {
    running_weight += weight;
    waiters.charge_cost(priority, principal, static_cast<double>(weight), Clock::now());
  }

  void enqueue_waiter(const WaiterPtr& waiter, const WorkAttributes& work) {
    waiter->priority = inherit_priority(waiter->requested_priority, work);
    waiter->principal = work.principal;
    waiter->is_queued = true;
    waiters.push_back(waiter->priority, waiter->principal, waiter);
    ++waiter_count;
  }

  void remove_waiter(const WaiterPtr& waiter) {
    waiters.remove_item(waiter->priority, waiter->principal,
                        [&](const WaiterPtr& other) { return other == waiter; });
    waiter->is_queued = false;
    --waiter_count;
  }

  // Releases `lock` before it wakes the admitted tasks.
  void admit_waiters(std::unique_lock<std::mutex> lock) {
    std::vector<WaiterPtr> admitted;
    while (const std::optional<WaiterPtr> next = waiters.pop_item(Clock::now())) {
      Waiter& waiter = **next;
      if (!has_room(waiter.weight)) {
        waiters.push_front(waiter.priority, waiter.principal, *next);
        break;
      }
      add_running_weight(waiter.weight, waiter.priority, waiter.principal);
      waiter.is_queued = false;
      --waiter_count;
      admitted.push_back(*next);
    }
    lock.unlock();
    for (const WaiterPtr& waiter : admitted) {
      waiter->admission.set_value(true);
    }
  }

  // Moves `waiter` to the lane of the current attributes of `context`. Takes `mutex`.
  void follow_context(const WaiterPtr& waiter, const WorkContext& context) {
    std::unique_lock lock(mutex);
    const WorkAttributes work = context.get_attributes();
    if (waiter->is_queued &&
        (waiter->principal != work.principal ||
         waiter->priority != inherit_priority(waiter->requested_priority, work))) {
      remove_waiter(waiter);
      enqueue_waiter(waiter, work);
      admit_waiters(std::move(lock));
    }
  }

  const std::uint64_t capacity;
  std::mutex mutex;
  std::uint64_t running_weight = 0;
  std::size_t waiter_count = 0;
  FairQueue<WaiterPtr> waiters;
};

WeightedSemaphore::WeightedSemaphore(std::uint64_t capacity)
    : state_(std::make_shared<State>(capacity)) {}

std::size_t WeightedSemaphore::get_waiter_count() const {
  const std::lock_guard lock(state_->mutex);
  return state_->waiter_count;
}

bool WeightedSemaphore::try_acquire_weight(std::uint64_t weight, Priority priority) {
  const WorkAttributes work = get_work_attributes();
  const std::lock_guard lock(state_->mutex);
  if (!state_->waiters.empty() || !state_->has_room(weight)) {
    return false;
  }
  state_->add_running_weight(weight, inherit_priority(priority, work), work.principal);
  return true;
}

Task<Status> WeightedSemaphore::acquire_weight(std::uint64_t weight, Priority priority,
                                               bool is_cancellable) {
  const auto waiter = std::make_shared<Waiter>(Waiter{weight, priority});
  WorkContext::Subscription subscription;
  if (const WorkContextPtr& context = get_work_context()) {
    // The context is alive whenever it calls its subscribers.
    subscription = context->subscribe([state = state_, waiter, source = context.get()] {
      state->follow_context(waiter, *source);
    });
  }
  {
    std::unique_lock lock(state_->mutex);
    state_->enqueue_waiter(waiter, get_work_attributes());
    state_->admit_waiters(std::move(lock));
  }
  if (!is_cancellable) {
    co_await waiter->admission.wait();
  } else if (!co_await waiter->admission.wait_unless_cancelled()) {
    std::unique_lock lock(state_->mutex);
    if (waiter->is_queued) {
      state_->remove_waiter(waiter);
      state_->admit_waiters(std::move(lock));
      co_return Error{ErrorCode::kTimeout, "the work was cancelled while it was queued"};
    }
  }
  co_return Status{};
}

void WeightedSemaphore::release_weight(std::uint64_t weight) {
  std::unique_lock lock(state_->mutex);
  state_->running_weight -= weight;
  state_->admit_waiters(std::move(lock));
}

}  // namespace trafmat
