#include "collector/ledger/path_delay.h"

#include <algorithm>

namespace trafmat {
namespace {

// Returns `range` with `delay` on each side on which `origin` can have had another path.
CaptureRange add_delay(const CaptureRange& range, const LedgerEntry& entry,
                       const StreamOrigin& origin, CaptureTime delay) {
  if (!entry.clock_offset || std::ranges::count(entry.stream_ids, origin.stream_id) != 0) {
    return range;
  }
  const bool is_open = std::ranges::any_of(
      entry.stream_ids, [&](std::uint64_t id) { return origin.open_streams.contains(id); });
  // Another endpoint that follows a closed stream of its host is a restart.
  const bool has_other_point = entry.observation_point != origin.observation_point;
  const bool has_other_path =
      entry.observation_point.id != origin.observation_point.id || (has_other_point && is_open);
  const CaptureTime leading_delay =
      has_other_path || (has_other_point && origin.is_recovered) ? delay : 0;
  const CaptureTime trailing_delay = has_other_path ? delay : 0;
  return {range.begin - std::min(range.begin, leading_delay),
          range.end + std::min(UINT64_MAX - range.end, trailing_delay)};
}

}  // namespace

CaptureRange add_path_delay(const CaptureRange& range, const LedgerEntry& entry,
                            const StreamOrigin& origin) {
  return add_delay(range, entry, origin, kMaxPathDelay);
}

CaptureRange get_datagram_period(const LedgerEntry& entry, const StreamOrigin& origin,
                                 const std::optional<ClockOffset>& offset) {
  if (entry.totals.exporter_ranges.ranges.empty()) {
    return {};
  }
  CaptureRange period = entry.get_period();
  period.extend_to(entry.convert_range(period, offset));
  const CaptureRange delayed = add_delay(period, entry, origin, kMaxDatagramDelay);
  return delayed != period ? delayed : CaptureRange{};
}

}  // namespace trafmat
