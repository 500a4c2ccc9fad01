#include "query/select/disclosure_pacer.h"

#include <algorithm>

#include "query/query_wire.h"
#include "rpc/server.h"

namespace trafmat {

DisclosurePacer::DisclosurePacer(const Executor& executor, RpcServer& server) {
  server.register_handler(
      kWaitForDisclosureMethod, executor,
      [this](RpcRequest<wire::WaitForDisclosureRequest> request)
          -> Task<RpcResult<wire::WaitForDisclosureResponse>> {
        co_await wait_for_disclosure(Clock::now() +
                                     std::chrono::milliseconds(request.message.timeout_ms()));
        co_return wire::WaitForDisclosureResponse();
      });
}

std::shared_ptr<void> DisclosurePacer::track_evaluation() {
  ++period_->running_count;
  return {nullptr, [period = period_, start_time = Clock::now()](void*) {
            --period->running_count;
            period->retention_end =
                std::max(period->retention_end,
                         start_time + (kRetentionFactor * (Clock::now() - start_time)));
            period->changed.notify_all();
          }};
}

Task<> DisclosurePacer::wait_for_disclosure(TimePoint deadline) {
  const std::shared_ptr<Period> period = period_;
  while (period == period_) {
    const TimePoint end_time =
        period->running_count > 0 ? deadline : std::min(deadline, period->retention_end);
    if (Clock::now() < end_time) {
      co_await period->changed.wait_until(end_time);
    } else {
      period_ = std::make_shared<Period>();
      period->changed.notify_all();
    }
  }
}

}  // namespace trafmat
