#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "client/input_collector.h"

namespace trafmat {

// Reports a collection's progress, retries and losses on standard error: in one refreshed line on
// a terminal, and as occasional lines otherwise. Thread-safe.
class CollectProgress {
 public:
  CollectProgress();

  void report_status(const CollectionStatus& status);
  void report_retry(const Error& cause);
  // Prints each kind of loss or problem in `status`.
  static void print_warnings(const CollectionStatus& status);

  void clear_line() const;

 private:
  const bool is_terminal_;

  std::mutex mutex_;
  bool is_start_reported_ = false;
  TimePoint status_time_ = Clock::now();
  std::uint64_t acknowledged_count_ = 0;  // At status_time_.
  TimePoint next_retry_report_time_;
  TimePoint next_loss_report_time_;
  std::vector<std::string> reported_losses_;
};

}  // namespace trafmat
