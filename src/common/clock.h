#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace trafmat {

// Timeouts and intervals use the monotonic clock, which stops while the host is suspended.
using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using TimePoint = Clock::time_point;

// The time since the host's boot, including suspended time (CLOCK_BOOTTIME). Leases use it.
using BootTime = Duration;

[[nodiscard]] BootTime get_boot_time();

// Wall-clock time in microseconds since the Unix epoch.
using UnixMicros = std::int64_t;

[[nodiscard]] UnixMicros get_unix_micros();

// Returns RFC 3339 in UTC with six fractional digits.
[[nodiscard]] std::string format_time(UnixMicros time);

// Accepts RFC 3339, or a negative duration such as "-1h", which is relative to `now`.
Result<UnixMicros> parse_time(std::string_view text, UnixMicros now);

[[nodiscard]] inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace trafmat
