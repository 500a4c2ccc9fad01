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
  asio::steady_timer timer{stream.get_executor()};
  TimePoint deadline = Clock::now() + kTransferTimeout;
  std::size_t interval_bytes = 0;
};

TransferTimeout::TransferTimeout(Stream& stream, const FairSemaphore& memory)
    : state_(std::make_shared<State>(stream, memory)) {
  schedule_check(state_);
}

void TransferTimeout::record_progress(std::size_t byte_count) {
  state_->interval_bytes += byte_count;
}

void TransferTimeout::schedule_check(const std::shared_ptr<State>& state) {
  state->timer.expires_after(kCheckInterval);
  state->timer.async_wait([weak_state = std::weak_ptr(state)](const auto& /*error*/) {
    const std::shared_ptr<State> live_state = weak_state.lock();
    if (!live_state) {
      return;
    }
    const bool is_stalled = std::exchange(live_state->interval_bytes, 0) < kMinIntervalBytes;
    if (Clock::now() >= live_state->deadline ||
        (is_stalled && live_state->memory.get_waiter_count() > 0)) {
      live_state->stream.close();
    } else {
      schedule_check(live_state);
    }
  });
}

}  // namespace trafmat
