#include "rpc/wire_format.h"

#include <algorithm>

namespace trafmat {

WireWork encode_work(const WorkAttributes& work) {
  WireWork wire{
      .principal = work.principal, .priority = work.priority, .is_cancelled = work.is_cancelled};
  if (work.deadline != TimePoint::max()) {
    wire.timeout_ms = static_cast<std::uint32_t>(std::clamp<std::int64_t>(
        (work.deadline - Clock::now()) / std::chrono::milliseconds(1), 0, kNoTimeout));
  }
  return wire;
}

WorkAttributes decode_work(const WireWork& wire) {
  return {.priority = std::min(wire.priority, Priority::kBackgroundQuery),
          .principal = wire.principal,
          .deadline = wire.timeout_ms == kNoTimeout
                          ? TimePoint::max()
                          : Clock::now() + std::chrono::milliseconds(wire.timeout_ms),
          .is_cancelled = wire.is_cancelled != 0};
}

}  // namespace trafmat
