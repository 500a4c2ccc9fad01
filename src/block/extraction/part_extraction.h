#pragma once

#include <cstddef>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/aggregation/bucket_reader.h"
#include "matrix/tile_split.h"

namespace trafmat {

// Anonymizes, sorts and sums the packets of one block, with one result per part of a splitter.
// Entries are divided among the parts before they are sorted, which replaces as many levels of the
// sort as the part index has bits.
class PartExtractor {
 public:
  // `fragments` come from one LinkTable, and are not flat. The tile sets of `splitter` must cover
  // all tiles. Addresses stay unchanged if `crypto_pan` is null.
  PartExtractor(std::vector<CountedPackets> fragments, const CryptoPan* crypto_pan,
                const TileSplitter& splitter);

  // Call once per part. The result must not outlive this object.
  [[nodiscard]] BlockLinks extract_next_part();

 private:
  int prefix_bits_;  // The entries of a part are ordered by a prefix of this length.
  WideCountTable wide_counts_;
  EntryBuckets parts_;  // Their slice_counts are BlockCounts.
  BucketReader reader_;
  TableEntries entries_;
  TableEntries scratch_;
  std::size_t next_part_ = 0;
};

}  // namespace trafmat
