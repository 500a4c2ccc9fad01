#include "rpc/transfer_timeout.h"

#include <boost/asio/steady_timer.hpp>

namespace trafmat {
namespace {

constexpr Duration kTransferTimeout = std::chrono::seconds(60);
// A transfer stalls if it moves fewer bytes in one interval.
constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr std::size_t kMinIntervalBytes = std::size_t{16} << 10;

}  // namespace

struct TransferTimeout::State {
  Stream& stream;
  const FairSemaphore& memory;
  Duration extension_per_byte;
  asio::steady_timer timer{stream.get_executor()};
  TimePoint deadline = Clock::now() + kTransferTimeout;
  Duration extension{};
  std::size_t interval_bytes = 0;
  std::function<bool()> has_other_waiters;

  [[nodiscard]] bool has_waiters() const {
    return memory.get_waiter_count() > 0 || (has_other_waiters && has_other_waiters());
  }
};

TransferTimeout::TransferTimeout(Stream& stream, const FairSemaphore& memory,
                                 Duration extension_per_byte)
    : state_(std::make_shared<State>(stream, memory, extension_per_byte)) {
  schedule_check(state_);
}

void TransferTimeout::set_waiter_check(std::function<bool()> has_waiters) {
  state_->has_other_waiters = std::move(has_waiters);
}

void TransferTimeout::record_progress(std::size_t byte_count) {
  state_->interval_bytes += byte_count;
  state_->extension += state_->extension_per_byte * static_cast<Duration::rep>(byte_count);
}

void TransferTimeout::schedule_check(const std::shared_ptr<State>& state) {
  state->timer.expires_after(kCheckInterval);
  state->timer.async_wait([weak_state = std::weak_ptr(state)](const auto& /*error*/) {
    const std::shared_ptr<State> live_state = weak_state.lock();
    if (!live_state) {
      return;
    }
    const bool is_stalled = std::exchange(live_state->interval_bytes, 0) < kMinIntervalBytes;
    const Duration overrun = Clock::now() - live_state->deadline;
    if (overrun >= live_state->extension ||
        ((is_stalled || overrun >= Duration{}) && live_state->has_waiters())) {
      live_state->stream.close();
    } else {
      schedule_check(live_state);
    }
  });
}

}  // namespace trafmat
