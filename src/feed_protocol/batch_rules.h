#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "block/frame/frame.h"
#include "common/result.h"

namespace trafmat {

// Returns the header count of a .hdr batch of `byte_count` bytes, kTooLarge if that exceeds
// kMaxBatchHeaderCount, or kInvalidArgument if it is 0, fractional or overflows the sequence.
Result<std::size_t> check_batch_size(std::uint64_t first_sequence, std::size_t byte_count);

struct BatchComparison {
  std::size_t duplicate_count = 0;  // The leading batches that the log already holds.
  // kGap, kOverlap, kConflict or kExpired for the batch after those. If absent, that batch and its
  // successors continue the log.
  std::optional<Error> refusal;
};

// Compares the consecutive batches `submitted` with a log that ends at `sequence_end`. `logged`
// holds, in order, at least the log's batches that intersect them, except those that retention has
// deleted. Takes O(submitted.size() * log(logged.size())) time.
[[nodiscard]] BatchComparison compare_batches(std::span<const BatchEntry> submitted,
                                              std::span<const BatchEntry> logged,
                                              std::uint64_t sequence_end);

}  // namespace trafmat
