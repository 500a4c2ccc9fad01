#include "common/clock.h"

#include <absl/time/time.h>

#include <ctime>

#include "common/text.h"

namespace trafmat {

BootTime get_boot_time() {
  timespec time{};
  TRAFMAT_CHECK(clock_gettime(CLOCK_BOOTTIME, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

UnixMicros get_unix_micros() {
  return std::chrono::duration_cast<std::chrono::microseconds>(
             std::chrono::system_clock::now().time_since_epoch())
      .count();
}

std::string format_time(UnixMicros time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(time), absl::UTCTimeZone());
}

Result<UnixMicros> parse_time(std::string_view text, UnixMicros now) {
  if (text.starts_with('-')) {
    TRAFMAT_ASSIGN(const std::chrono::microseconds age, parse_duration("time", text.substr(1)));
    return now - age.count();
  }
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr) ||
      time == absl::InfiniteFuture() || time == absl::InfinitePast()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "time={} must be RFC 3339 (2027-01-08T12:00:00Z) or relative (-1h)", text);
  }
  return absl::ToUnixMicros(time);
}

}  // namespace trafmat
