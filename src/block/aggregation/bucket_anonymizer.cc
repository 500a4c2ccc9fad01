#include "block/aggregation/bucket_anonymizer.h"

#include <algorithm>

namespace trafmat {

std::vector<std::uint32_t> sort_prefixes(int prefix_bits, const CryptoPan* crypto_pan) {
  const int shift = 32 - prefix_bits;
  std::vector<std::uint32_t> addresses(std::size_t{1} << prefix_bits);
  for (std::size_t prefix = 0; prefix < addresses.size(); ++prefix) {
    addresses[prefix] = prefix << shift;
  }
  if (crypto_pan != nullptr && prefix_bits > 0) {
    crypto_pan->anonymize_addresses(addresses);
  }
  std::vector<std::uint32_t> prefixes(addresses.size());
  for (std::size_t prefix = 0; prefix < addresses.size(); ++prefix) {
    prefixes[std::uint64_t{addresses[prefix]} >> shift] = prefix;
  }
  return prefixes;
}

BucketAnonymizer::BucketAnonymizer(const EntryBuckets& buckets, const CryptoPan* crypto_pan)
    : reader_(buckets.list_chunks(sort_prefixes(buckets.get_index_bits(), crypto_pan))) {
  if (crypto_pan != nullptr) {
    cache_.emplace(*crypto_pan, buckets.count_entries());
  }
}

void BucketAnonymizer::read_distinct_entries(std::size_t entry_count, TableEntries& entries) {
  reader_.read_entries(entry_count, entries);
  merger_.merge_duplicates(entries);
  anonymize_keys({entries.keys.get(), entries.size});
}

// AES leaves the memory bus idle, so the next entries are prefetched between its steps.
void BucketAnonymizer::anonymize_keys(std::span<LinkKey> keys) {
  constexpr std::size_t kStepSize = PseudonymCache::kMaxLinkCount;
  for (std::size_t begin = 0; cache_ && begin < keys.size(); begin += kStepSize) {
    reader_.prefetch_chunks(2 * kStepSize / EntryBuckets::kChunkCapacity);
    cache_->anonymize_links(keys.subspan(begin, std::min(kStepSize, keys.size() - begin)));
  }
}

}  // namespace trafmat
