#include "collector/ledger/path_delay.h"

#include <algorithm>

namespace trafmat {

PathDelays get_path_delays(const LedgerEntry& entry, const StreamOrigin& origin,
                           CaptureTime max_delay) {
  if ((!entry.clock_offset && entry.observation_point.id == 0) ||
      std::ranges::count(entry.stream_ids, origin.stream_id) != 0) {
    return {};
  }
  const bool is_open = std::ranges::any_of(
      entry.stream_ids, [&](std::uint64_t id) { return origin.open_streams.contains(id); });
  // Another endpoint that follows a closed stream of its host is a restart.
  const bool has_other_point = entry.observation_point != origin.observation_point;
  const bool has_other_path =
      entry.observation_point.id != origin.observation_point.id || (has_other_point && is_open);
  return {.leading = has_other_path || (has_other_point && origin.is_recovered) ? max_delay : 0,
          .trailing = has_other_path ? max_delay : 0};
}

CaptureRange add_path_delay(const CaptureRange& range, const LedgerEntry& entry,
                            const StreamOrigin& origin) {
  const PathDelays delays = get_path_delays(entry, origin);
  return range.widen(delays.leading, delays.trailing);
}

CaptureRange get_datagram_period(const LedgerEntry& entry, const StreamOrigin& origin,
                                 const std::optional<ClockOffset>& offset) {
  if (entry.totals.exporter_ranges.ranges.empty()) {
    return {};
  }
  CaptureRange period = entry.get_period();
  period.extend_to(entry.convert_range(period, offset));
  const PathDelays delays = get_path_delays(entry, origin, kMaxDatagramDelay);
  const CaptureRange delayed = period.widen(delays.leading, delays.trailing);
  return delayed != period ? delayed : CaptureRange{};
}

}  // namespace trafmat
