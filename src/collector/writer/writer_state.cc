#include "collector/writer/writer_state.h"

namespace trafmat {

Task<Result<bool>> WriterState::wait_until(std::function<bool()> is_ready, TimePoint deadline) {
  while (true) {
    const std::uint64_t version = changed_.get_version();
    if (auto failure = access_fields([](const Fields& fields) { return fields.failure; })) {
      co_return std::move(*failure);
    }
    if (is_ready()) {
      co_return true;
    }
    if (!co_await changed_.wait_for_change(version, deadline)) {
      co_return false;
    }
  }
}

void WriterState::report_acknowledgement(FeedPosition end) {
  if (const std::lock_guard lock(callback_mutex_); !is_detached_ && config_.on_acknowledged) {
    config_.on_acknowledged(end.sequence, end.valid_offset);
  }
}

bool WriterState::record_retry(const Error& cause) {
  if (const std::lock_guard lock(callback_mutex_); !is_detached_ && config_.on_retry) {
    config_.on_retry(cause);
  }
  return access_fields([&](Fields& fields) {
    ++fields.retry_count;
    fields.retry_cause = cause;
    return !fields.failure && Clock::now() - fields.progress_time < config_.retry_timeout;
  });
}

void WriterState::record_failure(Error failure) {
  update_fields([&](Fields& fields) {
    if (!fields.failure) {
      fields.failure = std::move(failure);
    }
  });
}

void WriterState::detach_callbacks() {
  const std::lock_guard lock(callback_mutex_);
  is_detached_ = true;
}

}  // namespace trafmat
