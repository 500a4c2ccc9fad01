#include "collector/ledger/ledger_entry.h"

#include <algorithm>
#include <bit>

#include "collector/ledger/key_kernels.h"

namespace trafmat {
namespace {

CaptureTime shift_time(CaptureTime time, __int128 shift) {
  return static_cast<CaptureTime>(std::clamp<__int128>(time + shift, 0, UINT64_MAX));
}

}  // namespace

bool covers_key(const InterfaceRanges& ranges, const RecordKey& key) {
  return std::ranges::any_of(ranges, [&](const auto& element) {
    return may_be_same_interface(element.first, key.interface) && element.second.contains(key.time);
  });
}

void KeyChain::add_keys(std::span<const RecordKey> keys) {
  while (!keys.empty()) {
    const std::uint64_t prefix_end = std::bit_ceil(record_count + 1);
    const std::size_t key_count = std::min<std::uint64_t>(keys.size(), prefix_end - record_count);
    digest += sum_key_hashes(keys.first(key_count), record_count);
    record_count += key_count;
    keys = keys.subspan(key_count);
    if (record_count == prefix_end) {
      prefix_digests.push_back(static_cast<std::uint32_t>(digest ^ (digest >> 32)));
    }
  }
}

RecordDigests RecordDigests::select_digests(std::span<const std::uint32_t> all_digests,
                                            std::uint64_t max_record_count) {
  RecordDigests selected{
      static_cast<std::uint32_t>(std::min<std::uint64_t>(all_digests.size(), max_record_count))};
  for (std::uint32_t count = selected.record_count; count != 0; count /= 2) {
    selected.digests.push_back(all_digests[count - 1]);
  }
  return selected;
}

bool RecordDigests::differs_from(std::span<const std::uint32_t> all_digests) const {
  std::uint32_t count = record_count;
  for (const std::uint32_t digest : digests) {
    if (count != 0 && count <= all_digests.size()) {
      return digest != all_digests[count - 1];
    }
    count /= 2;
  }
  return false;
}

bool LedgerEntry::has_same_clock(const std::optional<ClockOffset>& offset) const {
  return offset && clock_offset && offset->clock_id != 0 &&
         offset->clock_id == clock_offset->clock_id;
}

CaptureRange LedgerEntry::get_period() const {
  CaptureRange period;
  for (const auto& [interface, interface_ranges] : ranges) {
    for (const CaptureRange& range : interface_ranges.get_ranges()) {
      period.extend_to(range);
    }
  }
  return period;
}

CaptureRange LedgerEntry::convert_range(const CaptureRange& range,
                                        const std::optional<ClockOffset>& offset) const {
  if (!offset || !clock_offset || has_same_clock(offset)) {
    return range;
  }
  const __int128 shift = __int128{offset->microseconds} - clock_offset->microseconds;
  // Each offset is wrong by at most half of its round trip.
  const __int128 error =
      (__int128{offset->round_trip_microseconds} + clock_offset->round_trip_microseconds + 1) / 2;
  return {shift_time(range.begin, shift - error), shift_time(range.end, shift + error)};
}

bool LedgerEntry::has_receive_times() const {
  return clock_offset && !stream_ids.empty() &&
         (chain.prefix_digests.empty() || !totals.exporter_ranges.ranges.empty());
}

bool LedgerEntry::may_be_followed() const {
  return !files.empty() && !is_unfollowed_file && observation_point.id == 0 && !clock_offset &&
         legacy_cursor.empty();
}

bool LedgerEntry::contains_entry(const LedgerEntry& other) const {
  return std::ranges::count(contained_entries,
                            ContainedEntry{other.id, other.chain.record_count}) != 0;
}

}  // namespace trafmat
