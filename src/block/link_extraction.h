#pragma once

#include <functional>

#include "anonymize/crypto_pan.h"
#include "block/block_links.h"
#include "block/entry_buckets.h"

namespace trafmat {

// Receives sorted entries, whose keys exceed those of earlier calls. It may overwrite them.
using EntryConsumer = std::function<void(TableEntries&)>;

// Anonymizes and sorts the entries of `buckets`, which are by source prefix, and adds most of their
// duplicates. Crypto-PAn maps a prefix to a prefix, so each bucket is processed by itself.
// Addresses stay unchanged if `crypto_pan` is null.
void stream_sorted_entries(const EntryBuckets& buckets, const CryptoPan* crypto_pan,
                           const EntryConsumer& consume);

// Returns the sums of the entries of stream_sorted_entries.
[[nodiscard]] BlockLinks extract_links(const EntryBuckets& buckets, const CryptoPan* crypto_pan);

}  // namespace trafmat
