#include "feed_protocol/batch_rules.h"

#include <algorithm>

namespace trafmat {
namespace {

// `batch` begins before the end of the log.
Status check_duplicate(const BatchEntry& batch, std::span<const BatchEntry> logged) {
  const OffsetRange range = batch.sequences;
  const auto original = std::ranges::partition_point(
      logged, [&](const BatchEntry& entry) { return entry.sequences.end <= range.begin; });
  if (original == logged.end() || !original->sequences.contains(range.begin)) {
    return make_error(ErrorCode::kExpired,
                      "batch [{}, {}) begins below the retention floor and cannot be compared",
                      range.begin, range.end);
  }
  if (original->sequences != range) {
    return make_error(ErrorCode::kOverlap, "batch [{}, {}) overlaps committed batch [{}, {})",
                      range.begin, range.end, original->sequences.begin, original->sequences.end);
  }
  if (original->digest != batch.digest) {
    return make_error(ErrorCode::kConflict, "batch [{}, {}) is committed with other content",
                      range.begin, range.end);
  }
  return {};
}

}  // namespace

Result<std::size_t> check_batch_size(std::uint64_t first_sequence, std::size_t byte_count) {
  const std::size_t header_count = byte_count / sizeof(PacketHeader);
  if (header_count > kMaxBatchHeaderCount) {
    return make_error(ErrorCode::kTooLarge, "batch has {} headers; the limit is {}", header_count,
                      kMaxBatchHeaderCount);
  }
  if (byte_count == 0 || byte_count % sizeof(PacketHeader) != 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "batch size of {} bytes must be a positive multiple of the {}-byte record size", byte_count,
        sizeof(PacketHeader));
  }
  if (first_sequence > UINT64_MAX - header_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_sequence={} plus {} headers overflows 64 bits", first_sequence,
                      header_count);
  }
  return header_count;
}

BatchComparison compare_batches(std::span<const BatchEntry> submitted,
                                std::span<const BatchEntry> logged, std::uint64_t sequence_end) {
  BatchComparison comparison;
  for (const BatchEntry& batch : submitted) {
    if (batch.sequences.begin == sequence_end) {
      break;
    }
    if (batch.sequences.begin > sequence_end) {
      comparison.refusal = make_error(ErrorCode::kGap, "first_sequence={} exceeds next_sequence={}",
                                      batch.sequences.begin, sequence_end);
      break;
    }
    if (const Status status = check_duplicate(batch, logged); !status.ok()) {
      comparison.refusal = status.error();
      break;
    }
    ++comparison.duplicate_count;
  }
  return comparison;
}

}  // namespace trafmat
