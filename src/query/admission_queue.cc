#include "query/admission_queue.h"

#include <algorithm>
#include <tuple>

namespace trafmat {

Task<Status> AdmissionQueue::acquire_slot(std::string analyst, std::uint64_t cost) {
  Account& account =
      accounts_.try_emplace(analyst, Account{virtual_time_, ++arrival_count_}).first->second;
  const auto waiter = account.waiters.insert(account.waiters.end(), {.cost = cost});
  const Future<Status> outcome = waiter->outcome;
  ++queued_count_;
  grant_free_slots();
  refuse_excess_waiter(account);

  co_await outcome.wait_for(config_.queue_timeout);
  if (!outcome.is_ready()) {
    complete_waiter(account, waiter,
                    make_error(ErrorCode::kOverloaded, "no evaluation slot became free in {} s",
                               to_seconds(config_.queue_timeout)));
    erase_idle_accounts();
  }
  co_return outcome.get_value();
}

void AdmissionQueue::release_slot(const std::string& analyst) {
  --accounts_.at(analyst).running_count;
  --running_count_;
  grant_free_slots();
  erase_idle_accounts();
}

void AdmissionQueue::add_slots_until(TimePoint end_time) {
  extra_slots_end_time_ = end_time;
  grant_free_slots();
}

void AdmissionQueue::grant_free_slots() {
  const std::size_t factor = Clock::now() < extra_slots_end_time_ ? 3 : 1;
  while (running_count_ < factor * config_.max_running_count) {
    Account* account = find_next_account();
    if (account == nullptr) {
      return;
    }
    const std::uint64_t cost = account->waiters.front().cost;
    virtual_time_ = std::max(virtual_time_ + cost / (accounts_.size() + 1), account->virtual_time);
    account->virtual_time += cost;
    ++account->running_count;
    ++running_count_;
    complete_waiter(*account, account->waiters.begin(), {});
  }
}

AdmissionQueue::Account* AdmissionQueue::find_next_account() {
  const std::size_t max_per_analyst = std::max<std::size_t>(config_.max_running_count - 1, 1);
  Account* next = nullptr;
  for (auto& [analyst, account] : accounts_) {
    if (!account.waiters.empty() && account.running_count < max_per_analyst &&
        (next == nullptr || std::tie(account.virtual_time, account.arrival_number) <
                                std::tie(next->virtual_time, next->arrival_number))) {
      next = &account;
    }
  }
  return next;
}

void AdmissionQueue::refuse_excess_waiter(Account& requester) {
  if (requester.waiters.size() <= config_.max_queued_per_analyst &&
      queued_count_ <= config_.max_queued_count) {
    return;
  }
  Account* longest = &requester;
  for (auto& [analyst, account] : accounts_) {
    if (account.waiters.size() > longest->waiters.size()) {
      longest = &account;
    }
  }
  complete_waiter(*longest, std::prev(longest->waiters.end()),
                  make_error(ErrorCode::kOverloaded,
                             "too many queued evaluations: {} of this analyst, {} in total",
                             longest->waiters.size() - 1, queued_count_ - 1));
  erase_idle_accounts();
}

void AdmissionQueue::complete_waiter(Account& account, std::list<Waiter>::iterator waiter,
                                     Status outcome) {
  waiter->outcome.set_value(std::move(outcome));
  account.waiters.erase(waiter);
  --queued_count_;
}

void AdmissionQueue::erase_idle_accounts() {
  std::erase_if(accounts_, [](const auto& entry) {
    return entry.second.running_count == 0 && entry.second.waiters.empty();
  });
}

}  // namespace trafmat
