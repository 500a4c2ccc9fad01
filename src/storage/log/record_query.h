#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "storage/log/metadata/metadata.h"

namespace trafmat {

using RecordQueryKey = SegmentReadRequest::Key;

// Selects the record that has the packet at `valid_offset`.
[[nodiscard]] inline SegmentReadRequest make_packet_query(std::uint64_t valid_offset) {
  return {.key = RecordQueryKey::kValidOffset, .range = {valid_offset, valid_offset + 1}};
}

// Returns the range of a RecordMetadata or SegmentExtent that query.range is compared with.
template <typename Ranges>
[[nodiscard]] OffsetRange select_range(const SegmentReadRequest& query, const Ranges& ranges) {
  return query.key == RecordQueryKey::kSequence ? ranges.sequences : ranges.valid;
}

// Appends to `matches`, until it has `limit` entries, the elements of the ordered `segments` that
// hold records selected by `query`. For kTime, the result is the last element of `matches`.
template <typename Segments>
void match_segments(const Segments& segments, const SegmentReadRequest& query, std::size_t limit,
                    std::vector<StoredSegment>& matches) {
  auto position =
      std::partition_point(segments.begin(), segments.end(), [&](const StoredSegment& segment) {
        return query.key == RecordQueryKey::kTime
                   ? segment.extent.first_time <= query.time
                   : select_range(query, segment.extent).end <= query.range.begin;
      });
  if (query.key == RecordQueryKey::kTime) {
    if (position != segments.begin()) {
      matches = {*--position};
    }
    return;
  }
  for (; position != segments.end() && matches.size() < limit; ++position) {
    const OffsetRange range = select_range(query, position->extent);
    if (range.begin >= query.range.end) {
      break;
    }
    if (!range.empty()) {
      matches.push_back(*position);
    }
  }
}

}  // namespace trafmat
