#include "storage/files/segment_index.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr std::uint64_t kIndexIntervalBytes = 32 << 10;

bool precedes_matches(const SegmentIndexEntry& entry, const SegmentReadRequest& request) {
  switch (request.key) {
    case SegmentReadRequest::Key::kSequence:
      return entry.sequence_begin <= request.range.begin;
    case SegmentReadRequest::Key::kValidOffset:
      return entry.valid_begin <= request.range.begin;
    case SegmentReadRequest::Key::kTime:
      return entry.time <= request.time && entry.sequence_begin < request.sequence_limit;
  }
  return false;
}

bool follows_matches(const SegmentIndexEntry& entry, const SegmentReadRequest& request) {
  switch (request.key) {
    case SegmentReadRequest::Key::kSequence:
      return entry.sequence_begin >= request.range.end;
    case SegmentReadRequest::Key::kValidOffset:
      return entry.valid_begin >= request.range.end;
    case SegmentReadRequest::Key::kTime:
      return false;
  }
  return false;
}

}  // namespace

void SegmentIndex::add_record(const RecordMetadata& metadata, std::uint64_t record_end,
                              bool follows_gap) {
  if (entries.empty()) {
    info.sequences.begin = metadata.sequences.begin;
    info.valid.begin = metadata.valid.begin;
    info.first_time = metadata.time;
  }
  if (entries.empty() || follows_gap ||
      records_end - entries.back().file_offset >= kIndexIntervalBytes) {
    entries.push_back({records_end, metadata.sequences.begin, metadata.valid.begin, metadata.time});
  }
  info.sequences.end = metadata.sequences.end;
  info.valid.end = metadata.valid.end;
  info.last_record = metadata;
  info.byte_count += record_end - records_end;
  info.part_bytes += metadata.part_bytes;
  records_end = record_end;
}

void SegmentIndex::release_entries() {
  entries.resize(std::min<std::size_t>(entries.size(), 1));
  entries.shrink_to_fit();
  is_released = true;
}

std::uint64_t SegmentIndex::estimate_record_bytes(const SegmentReadRequest& request) const {
  const bool is_by_sequence = request.key == SegmentReadRequest::Key::kSequence;
  const OffsetRange keys = is_by_sequence ? info.sequences : info.valid;
  if (!is_released || keys.empty() || request.key == SegmentReadRequest::Key::kTime) {
    return locate_records(request).file_range.size();
  }
  // A range includes the whole records at its ends.
  const std::uint64_t record_size =
      (is_by_sequence ? info.last_record.sequences : info.last_record.valid).size();
  const std::uint64_t key_count =
      std::min(intersect_ranges(keys, request.range).size() + record_size, keys.size());
  return static_cast<std::uint64_t>(__uint128_t{info.byte_count} * key_count / keys.size());
}

RecordLocation SegmentIndex::locate_records(const SegmentReadRequest& request) const {
  if (entries.empty()) {
    return {get_file_key(), {}, info.is_closed, records_end};
  }
  const auto next = std::partition_point(
      entries.begin() + 1, entries.end(),
      [&](const SegmentIndexEntry& entry) { return precedes_matches(entry, request); });
  const auto end = std::partition_point(next, entries.end(), [&](const SegmentIndexEntry& entry) {
    return !follows_matches(entry, request);
  });
  return {get_file_key(),
          {std::prev(next)->file_offset, end == entries.end() ? records_end : end->file_offset},
          info.is_closed,
          records_end};
}

bool is_continuation(const RecordMetadata& previous, const RecordMetadata& next) {
  return next.sequences.begin == previous.sequences.end && next.valid.begin == previous.valid.end &&
         next.time >= previous.time;
}

}  // namespace trafmat
