#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "collector/input_collector.h"

namespace trafmat {

// Reports a collection's progress, retries and losses on standard error: in one refreshed line on
// a terminal, and as occasional lines otherwise.
class CollectProgress {
 public:
  // `followed_directory` is empty without --follow.
  explicit CollectProgress(std::string followed_directory);

  void report_status(const CollectionStatus& status);
  // Thread-safe and non-blocking: the next report_status() prints it.
  void report_retry(const Error& cause);
  // Each prints every kind of loss or problem: of one input, or of the writer.
  static void print_input_warnings(const InputReport& report);
  static void print_writer_warnings(const CollectionStatus& status);

  void clear_line() const;

 private:
  void print_retry_cause();

  std::string followed_directory_;
  const bool is_terminal_;

  std::mutex mutex_;  // Guards retry_message_.
  std::optional<std::string> retry_message_;

  bool is_start_reported_ = false;
  bool is_netflow_reported_ = false;
  TimePoint status_time_ = Clock::now();
  std::uint64_t acknowledged_count_ = 0;  // At status_time_.
  TimePoint next_retry_report_time_;
  TimePoint next_loss_report_time_;
  std::vector<std::string> reported_losses_;
};

}  // namespace trafmat
