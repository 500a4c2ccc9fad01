#pragma once

#include <functional>
#include <span>

#include "anonymize/crypto_pan.h"
#include "block/volume/volume_counter.h"

namespace trafmat {

// Calls `visit(entries)` for consecutive entries of the sum of the PartialSum elements of one
// fragment. Addresses stay unchanged if `crypto_pan` is null. Each link and service is anonymized
// and sorted once for all slices. Takes O(n log n) time, and 56 bytes per element of the largest
// bucket.
void visit_sorted_sums(const ChunkedBuckets& sums, const CryptoPan* crypto_pan,
                       const std::function<void(std::span<const VolumeEntry>)>& visit);

}  // namespace trafmat
