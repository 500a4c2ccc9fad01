#pragma once

#include <cstddef>

#include "block/bucket_reader.h"
#include "block/link_extraction.h"
#include "matrix/tile_split.h"

namespace trafmat {

// As extract_links, with one result per part of a splitter. Each sorted run is divided among the
// parts while it is in the cache, so the undivided links are never written to memory.
class PartExtractor {
 public:
  // The tile sets of `splitter` must cover all tiles.
  PartExtractor(const EntryBuckets& buckets, const CryptoPan* crypto_pan,
                const TileSplitter& splitter);

  // Slightly more than the links of all parts.
  [[nodiscard]] std::size_t get_entry_count() const { return parts_.count_entries(); }

  // Call once per part.
  [[nodiscard]] BlockLinks extract_next_part();

 private:
  EntryBuckets parts_;
  BucketReader reader_;
  TableEntries step_;
  std::size_t next_part_ = 0;
};

}  // namespace trafmat
