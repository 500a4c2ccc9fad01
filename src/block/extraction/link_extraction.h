#pragma once

#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/aggregation/entry_buckets.h"
#include "block/extraction/block_links.h"

namespace trafmat {

// As PartExtractor, for a single part, whose entries are sorted as they leave their buckets.
class LinkExtractor {
 public:
  LinkExtractor(const std::vector<CountedPackets>& fragments, const CryptoPan* crypto_pan);

  // Call once. The result must not outlive this object.
  [[nodiscard]] BlockLinks extract_next_part() { return {std::move(links_), wide_counts_}; }

 private:
  WideCountTable wide_counts_;
  TableEntries links_;
};

}  // namespace trafmat
