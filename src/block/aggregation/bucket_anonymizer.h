#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/aggregation/duplicate_merger.h"
#include "block/aggregation/pseudonym_cache.h"
#include "block/codec/bucket_reader.h"

namespace trafmat {

// Returns the prefixes of `prefix_bits` bits, in the order of their pseudonyms if `crypto_pan` is
// set.
[[nodiscard]] std::vector<std::uint32_t> sort_prefixes(int prefix_bits,
                                                       const CryptoPan* crypto_pan);

// Reads buckets that are by source prefix. Crypto-PAn maps a prefix to a prefix, so they are read
// in the order of their pseudonyms. Addresses stay unchanged if `crypto_pan` is null. Must not
// outlive the buckets.
class BucketAnonymizer {
 public:
  BucketAnonymizer(const EntryBuckets& buckets, const CryptoPan* crypto_pan);

  [[nodiscard]] BucketReader& get_reader() { return reader_; }

  // As BucketReader::read_entries, and then adds most duplicates and anonymizes the keys.
  void read_distinct_entries(std::size_t entry_count, TableEntries& entries);

  // Overwrites up to kLinkPadding more keys.
  void anonymize_keys(std::span<LinkKey> keys);

 private:
  BucketReader reader_;
  DuplicateMerger merger_;
  std::optional<PseudonymCache> cache_;
};

}  // namespace trafmat
