#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "control/metadata/etcd_history.h"

namespace trafmat {

// The newest state of etcd that a process has seen. An EtcdClient with a guard makes each request
// conditional on that state. Thread-safe.
class HistoryGuard {
 public:
  // etcd must have `branch_key`, and kLastWriteKey with at least `revision`.
  struct Condition {
    std::string branch_key;
    EtcdRevision revision = 0;

    // `entries` are those of kLastWriteKey and `branch_key`.
    [[nodiscard]] bool matches_entries(const std::vector<EtcdEntry>& entries) const;
  };

  struct Callbacks {
    // etcd has no data. Requests succeed again if it regains them.
    std::function<void()> on_empty;
    // etcd has other or older data. Called once; every later request fails.
    std::function<void()> on_diverged;
  };

  HistoryGuard(EtcdHistory history, Callbacks callbacks)
      : history_(std::move(history)), callbacks_(std::move(callbacks)) {}

  [[nodiscard]] EtcdHistory get_history() const;

  // Whether the latest response came from an etcd without data.
  [[nodiscard]] bool is_etcd_empty() const { return is_etcd_empty_; }

  // Fails after a divergence.
  [[nodiscard]] Result<Condition> get_condition() const;

  // `entries` are those of kHistoryStatePrefix that changed after the condition's revision.
  Status record_success(const std::vector<EtcdEntry>& entries);

  // Fails if `condition` is the reason that a transaction failed. `entries` are those of
  // kLastWriteKey and condition.branch_key, from a response that cannot be stale unless they match.
  Status check_failure(const Condition& condition, const std::vector<EtcdEntry>& entries);

  Error report_divergence();

 private:
  mutable std::mutex mutex_;
  EtcdHistory history_;
  bool has_diverged_ = false;
  std::atomic<bool> is_etcd_empty_ = false;
  const Callbacks callbacks_;
};

}  // namespace trafmat
