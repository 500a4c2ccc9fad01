#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <string>

#include "common/future.h"
#include "common/result.h"
#include "query/query_config.h"

namespace trafmat {

// Limits concurrent evaluations and shares them fairly: a free slot goes to the waiting analyst
// who has been charged the least cost, and one analyst never holds all of several slots. Use it
// from one executor.
class AdmissionQueue {
 public:
  explicit AdmissionQueue(AdmissionConfig config) : config_(config) {}

  // Waits for a slot, which the caller must release. Returns kOverloaded after queue_timeout or if
  // the queue is full. A full queue refuses the newest request of the analyst with the most.
  Task<Status> acquire_slot(std::string analyst, std::uint64_t cost);
  void release_slot(const std::string& analyst);

  // Triples the slots until `end_time`, for a period in which most evaluations only wait for data.
  // The limit per analyst stays.
  void add_slots_until(TimePoint end_time);

  [[nodiscard]] std::size_t get_running_count() const { return running_count_; }
  [[nodiscard]] std::size_t get_queued_count() const { return queued_count_; }

 private:
  struct Waiter {
    std::uint64_t cost = 0;
    Future<Status> outcome;
  };

  struct Account {
    std::uint64_t virtual_time = 0;  // virtual_time_ when it became active, plus its costs since.
    std::uint64_t arrival_number = 0;
    std::size_t running_count = 0;
    std::list<Waiter> waiters;
  };

  void grant_free_slots();
  [[nodiscard]] Account* find_next_account();
  void refuse_excess_waiter(Account& requester);
  void complete_waiter(Account& account, std::list<Waiter>::iterator waiter, Status outcome);
  void erase_idle_accounts();

  AdmissionConfig config_;
  TimePoint extra_slots_end_time_ = TimePoint::min();
  std::map<std::string, Account> accounts_;  // Of the analysts with running or queued requests.
  // Grows slightly more slowly than the cost granted per active analyst. So a new analyst is
  // served before one with a backlog, and a stream of new ones cannot starve that one.
  std::uint64_t virtual_time_ = 0;
  std::uint64_t arrival_count_ = 0;
  std::size_t running_count_ = 0;
  std::size_t queued_count_ = 0;
};

}  // namespace trafmat
