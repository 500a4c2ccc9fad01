#include "common/fair_semaphore.h"

#include <algorithm>
#include <list>
#include <map>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "common/future.h"
#include "common/usage_history.h"

namespace trafmat {

class FairSemaphore::State {
 public:
  struct Waiter {
    PrincipalId principal = kSharedPrincipal;
    std::uint64_t weight = 0;
    TimePoint request_time = Clock::now();
    Future<bool> wakeup;
    bool is_granted = false;
  };
  using WaiterIterator = std::list<Waiter>::iterator;

  State(std::string resource_name, std::uint64_t capacity)
      : resource_name_(std::move(resource_name)), capacity_(capacity) {}

  // Returns nullopt if `weight` was granted immediately.
  Result<std::optional<WaiterIterator>> request_weight(PrincipalId principal,
                                                       std::uint64_t weight) {
    const std::lock_guard lock(mutex_);
    if (can_grant(principal, weight, Clock::now())) {
      grant_weight(principal, weight);
      is_shedding_ &= !waiters_.empty();
      return std::nullopt;
    }
    const auto own_count =
        static_cast<std::size_t>(std::ranges::count(waiters_, principal, &Waiter::principal));
    if (waiters_.size() >= kMaxWaiterCount ||
        (own_count >= kMaxWaitersPerPrincipal && principal != kSharedPrincipal)) {
      return make_error(ErrorCode::kOverloaded,
                        "too many requests wait for {}: {} of this client, {} in total",
                        resource_name_, own_count, waiters_.size());
    }
    return waiters_.insert(waiters_.end(), {principal, weight});
  }

  [[nodiscard]] bool is_shedding() {
    const std::lock_guard lock(mutex_);
    return is_shedding_;
  }

  // Also refuses the waiters that have exceeded kSheddingTimeout.
  void start_shedding() {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_shedding_, true)) {
      return;
    }
    const TimePoint now = Clock::now();
    for (const Waiter& waiter : waiters_) {
      if (waiter.request_time + kSheddingTimeout <= now) {
        waiter.wakeup.set_value(true);
      }
    }
  }

  // Returns whether the waiter was granted its weight.
  bool remove_waiter(WaiterIterator waiter) {
    const std::lock_guard lock(mutex_);
    const bool is_granted = waiter->is_granted;
    if (const TimePoint now = Clock::now(); !is_granted) {
      history_.add_usage(waiter->principal, to_seconds(now - waiter->request_time), now);
    }
    (is_granted ? granted_waiters_ : waiters_).erase(waiter);
    return is_granted;
  }

  void change_weight(PrincipalId principal, std::uint64_t old_weight, std::uint64_t new_weight) {
    const std::lock_guard lock(mutex_);
    used_weight_ = used_weight_ - old_weight + new_weight;
    holdings_.at(principal).weight += new_weight - old_weight;
    if (new_weight < old_weight) {
      grant_waiters(Clock::now());
    }
  }

  void release_weight(PrincipalId principal, std::uint64_t weight, TimePoint request_time) {
    const std::lock_guard lock(mutex_);
    const TimePoint now = Clock::now();
    history_.add_usage(principal, to_seconds(now - request_time), now);
    weight_history_.add_usage(principal,
                              static_cast<double>(weight) * to_seconds(now - request_time), now);
    used_weight_ -= weight;
    --permit_count_;
    const auto entry = holdings_.find(principal);
    entry->second.weight -= weight;
    if (--entry->second.permit_count == 0) {
      holdings_.erase(entry);
    }
    grant_waiters(now);
  }

  [[nodiscard]] const std::string& get_resource_name() const { return resource_name_; }

  [[nodiscard]] std::size_t get_permit_count() {
    const std::lock_guard lock(mutex_);
    return permit_count_;
  }

  [[nodiscard]] std::size_t get_waiter_count() {
    const std::lock_guard lock(mutex_);
    return waiters_.size();
  }

 private:
  struct Holding {
    std::size_t permit_count = 0;
    std::uint64_t weight = 0;
  };

  // The remaining functions require mutex_.

  [[nodiscard]] bool holds_permit(PrincipalId principal) const {
    return principal != kSharedPrincipal && holdings_.contains(principal);
  }

  [[nodiscard]] bool can_grant(PrincipalId principal, std::uint64_t weight, TimePoint now) const {
    weight = std::min(weight, capacity_ / 4);
    // Each permit of the principal, and its history, counts only up to this weight, so that its
    // large requests do not block its small ones.
    const std::uint64_t max_counted_weight = 4 * weight;
    const auto recent_weight = static_cast<std::uint64_t>(
        2 * weight_history_.get_usage(principal, now) / UsageHistory::kDecaySeconds);
    std::uint64_t headroom = std::min({recent_weight, max_counted_weight, capacity_ / 2});
    if (holds_permit(principal)) {
      const Holding& holding = holdings_.at(principal);
      headroom =
          std::max(headroom, std::min(holding.weight, holding.permit_count * max_counted_weight) +
                                 (2 * weight));
    }
    return used_weight_ + (2 * weight) + headroom <= capacity_;
  }

  void grant_weight(PrincipalId principal, std::uint64_t weight) {
    used_weight_ += weight;
    ++permit_count_;
    Holding& holding = holdings_[principal];
    ++holding.permit_count;
    holding.weight += weight;
  }

  void grant_waiters(TimePoint now) {
    std::multimap<std::pair<bool, double>, WaiterIterator> candidates;
    for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
      if (const PrincipalId principal = waiter->principal;
          can_grant(principal, waiter->weight, now)) {
        // The present wait counts too. Otherwise a crowd whose first requests are still waiting
        // would go before every client that has ever been served.
        const double usage =
            history_.get_usage(principal, now) +
            (principal == kSharedPrincipal ? 0 : to_seconds(now - waiter->request_time));
        candidates.emplace(std::pair(holds_permit(principal), usage), waiter);
      }
    }
    for (const auto& [rank, waiter] : candidates) {
      if (can_grant(waiter->principal, waiter->weight, now)) {
        grant_weight(waiter->principal, waiter->weight);
        waiter->is_granted = true;
        waiter->wakeup.set_value(true);
        granted_waiters_.splice(granted_waiters_.end(), waiters_, waiter);
      }
    }
  }

  const std::string resource_name_;
  const std::uint64_t capacity_;
  std::mutex mutex_;
  std::uint64_t used_weight_ = 0;
  std::size_t permit_count_ = 0;
  std::unordered_map<PrincipalId, Holding> holdings_;  // Each has a permit.
  bool is_shedding_ = false;
  UsageHistory history_;         // In seconds.
  UsageHistory weight_history_;  // In weight times seconds, of granted requests.
  std::list<Waiter> waiters_;
  std::list<Waiter> granted_waiters_;  // Until they resume.
};

FairSemaphore::Permit& FairSemaphore::Permit::operator=(Permit&& other) noexcept {
  const Permit previous(std::move(*this));
  state_ = std::move(other.state_);
  principal_ = other.principal_;
  weight_ = other.weight_;
  request_time_ = other.request_time_;
  return *this;
}

FairSemaphore::Permit::~Permit() {
  if (state_) {
    state_->release_weight(principal_, weight_, request_time_);
  }
}

void FairSemaphore::Permit::set_weight(std::uint64_t weight) {
  if (state_) {
    state_->change_weight(principal_, std::exchange(weight_, weight), weight);
  }
}

FairSemaphore::FairSemaphore(std::string resource_name, std::uint64_t capacity)
    : state_(std::make_shared<State>(std::move(resource_name), capacity)) {}

Task<Result<FairSemaphore::Permit>> FairSemaphore::acquire_permit(std::uint64_t weight,
                                                                  Duration timeout) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  Permit permit;
  permit.principal_ = get_work_attributes().principal;
  permit.weight_ = weight;
  permit.request_time_ = Clock::now();
  TRAFMAT_CO_ASSIGN(const auto waiter, state_->request_weight(permit.principal_, weight));
  if (waiter) {
    const Future<bool>& wakeup = (*waiter)->wakeup;
    const TimePoint start_time = permit.request_time_;
    if (!co_await wakeup.wait_unless_cancelled(start_time + std::min(timeout, kSheddingTimeout)) &&
        !state_->is_shedding()) {
      co_await wakeup.wait_unless_cancelled(start_time + timeout);
    }
    if (!state_->remove_waiter(*waiter)) {
      TRAFMAT_CO_TRY(check_not_cancelled());
      if (timeout > kSheddingTimeout) {
        state_->start_shedding();
      }
      co_return make_error(ErrorCode::kOverloaded, "the request waited {:.1f} s for {}",
                           to_seconds(Clock::now() - start_time), state_->get_resource_name());
    }
  }
  permit.state_ = state_;
  co_return permit;
}

std::size_t FairSemaphore::get_permit_count() const { return state_->get_permit_count(); }

std::size_t FairSemaphore::get_waiter_count() const { return state_->get_waiter_count(); }

}  // namespace trafmat
