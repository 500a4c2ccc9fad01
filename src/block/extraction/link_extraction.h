#pragma once

#include "anonymize/crypto_pan.h"
#include "block/aggregation/entry_buckets.h"
#include "block/extraction/block_links.h"

namespace trafmat {

// Anonymizes, sorts and sums `packets`. Crypto-PAn maps
// a prefix to a prefix, so each bucket is processed by itself. Addresses stay unchanged if
// `crypto_pan` is null.
[[nodiscard]] BlockLinks extract_links(CountedPackets packets, const CryptoPan* crypto_pan);

}  // namespace trafmat
