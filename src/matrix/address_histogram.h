#pragma once

#include <span>

#include "matrix/address_totals.h"
#include "matrix/candidate_table.h"

namespace trafmat {

// Adds each entry of `batch` to one of `counters`, which has a counter per slot of `candidates`
// and then a counter per bucket. An entry goes to its slot if the slot holds its hash, and to its
// bucket otherwise. The top bits of the hash select the bucket. The bucket count is a power of two,
// at least 2. Takes O(batch.size) time.
void add_to_histogram(const AddressBatch& batch, const CandidateTable& candidates,
                      std::span<PackedTotals> counters);

// Adds each of `counters` to the same element of `sums`, and zeroes it.
void move_counters(std::span<PackedTotals> counters, std::span<AddressTotals> sums);

// As move_counters(), for sums of differences that are within half of kMaxPackedTotals.
void move_signed_counters(std::span<PackedTotals> counters, std::span<AddressTotals> sums);

}  // namespace trafmat
