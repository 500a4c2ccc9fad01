#pragma once

#include <cstddef>

#include "anonymize/crypto_pan.h"
#include "block/codec/bucket_reader.h"
#include "matrix/tile_split.h"

namespace trafmat {

// As extract_links, with one result per part of a splitter. Entries are divided among the parts
// before they are sorted, which replaces as many levels of the sort as the part index has bits.
class PartExtractor {
 public:
  // The tile sets of `splitter` must cover all tiles.
  PartExtractor(EntryBuckets buckets, const CryptoPan* crypto_pan, const TileSplitter& splitter);

  // Slightly more than the links of all parts.
  [[nodiscard]] std::size_t get_entry_count() const { return entry_count_; }

  // Call once per part.
  [[nodiscard]] BlockLinks extract_next_part();

 private:
  int prefix_bits_;  // The entries of a part are ordered by a prefix of this length.
  EntryBuckets parts_;
  std::size_t entry_count_ = parts_.count_entries();
  BucketReader reader_;
  TableEntries entries_;
  TableEntries scratch_;
  TableEntries sorted_;
  std::size_t next_part_ = 0;
};

}  // namespace trafmat
