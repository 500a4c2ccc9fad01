#include "control/metadata/history_guard.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

Error make_divergence_error() {
  return {ErrorCode::kUnavailable, "etcd was restored or rebuilt after this node started"};
}

}  // namespace

bool HistoryGuard::Condition::matches_entries(const std::vector<EtcdEntry>& entries) const {
  const auto last_write = std::ranges::find(entries, kLastWriteKey, &EtcdEntry::key);
  return last_write != entries.end() && last_write->mod_revision >= revision &&
         std::ranges::count(entries, branch_key, &EtcdEntry::key) != 0;
}

EtcdHistory HistoryGuard::get_history() const {
  const std::lock_guard lock(mutex_);
  return history_;
}

Result<HistoryGuard::Condition> HistoryGuard::get_condition() const {
  const std::lock_guard lock(mutex_);
  if (has_diverged_) {
    return make_divergence_error();
  }
  return Condition{format_branch_key(history_.branches.back().id), history_.revision};
}

Status HistoryGuard::record_success(const std::vector<EtcdEntry>& entries) {
  is_etcd_empty_ = false;
  const std::lock_guard lock(mutex_);
  return update_history(history_, entries);
}

Status HistoryGuard::check_failure(const Condition& condition,
                                   const std::vector<EtcdEntry>& entries) {
  const auto last_write = std::ranges::find(entries, kLastWriteKey, &EtcdEntry::key);
  is_etcd_empty_ = last_write == entries.end();
  if (last_write == entries.end()) {
    callbacks_.on_empty();
    return Error{ErrorCode::kUnavailable, kEtcdDataLossProblem};
  }
  if (!condition.matches_entries(entries)) {
    return report_divergence();
  }
  return {};
}

Error HistoryGuard::report_divergence() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_diverged_, true)) {
    lock.unlock();
    callbacks_.on_diverged();
  }
  return make_divergence_error();
}

}  // namespace trafmat
