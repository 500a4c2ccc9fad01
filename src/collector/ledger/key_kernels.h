#pragma once

#include <cstdint>
#include <span>

#include "collector/ledger/capture_ranges.h"
#include "collector/ledger/record_key.h"

// Vectorized passes over keys. Each takes O(keys.size()) time, and gives one result on all targets.
namespace trafmat {

struct KeyBounds {
  CaptureRange times;
  bool has_one_interface = true;
};

[[nodiscard]] KeyBounds compute_key_bounds(std::span<const RecordKey> keys);

// Returns the sum of an NH hash (RFC 4418) of each key's time and hash, whose salts are a function
// of the key's offset. Different sequences have equal sums with a probability of about 2^-32.
// Ledgers store the results, so the function must never change.
[[nodiscard]] std::uint64_t sum_key_hashes(std::span<const RecordKey> keys,
                                           std::uint64_t first_offset);

}  // namespace trafmat
