#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/aggregation/duplicate_merger.h"
#include "block/aggregation/entry_buckets.h"
#include "block/aggregation/pseudonym_cache.h"

namespace trafmat {

// Returns the prefixes of `prefix_bits` bits, in the order of their pseudonyms if `crypto_pan` is
// set.
[[nodiscard]] std::vector<std::uint32_t> sort_prefixes(int prefix_bits,
                                                       const CryptoPan* crypto_pan);

// Reads the buckets of a block's fragments together, in steps that fit the cache. Crypto-PAn maps a
// prefix to a prefix, so they are read in the order of their pseudonyms.
class BucketAnonymizer {
 public:
  // `fragments` must have the same number of buckets, and outlive this object. Addresses stay
  // unchanged if `crypto_pan` is null.
  BucketAnonymizer(std::span<const CountedPackets> fragments, const CryptoPan* crypto_pan,
                   WideCountTable& wide_counts);

  [[nodiscard]] bool has_more_steps() const { return step_end_ < chunks_.size(); }

  [[nodiscard]] bool is_at_bucket_end() const {
    return !has_more_steps() || origins_[step_end_].prefix != origins_[step_end_ - 1].prefix;
  }

  // Bounds the entries of the steps from one that ends with its bucket to the next.
  [[nodiscard]] std::size_t get_max_run_size() const;

  // Returns anonymized entries, in which most duplicates have been added. They are valid until the
  // next call.
  [[nodiscard]] TableEntries& read_step();

  // The chunks that the last step has read.
  [[nodiscard]] std::span<const ByteSpan> get_step_chunks() const {
    return std::span(chunks_).first(step_end_).subspan(step_begin_);
  }

 private:
  struct ChunkOrigin {
    std::uint32_t prefix;
    std::uint8_t fragment_index;
    bool has_sums;  // Otherwise it has PacketWord elements.
  };

  void list_chunks(std::span<const CountedPackets> fragments, const CryptoPan* crypto_pan);
  [[nodiscard]] bool is_step_complete(bool continues_bucket) const;
  void append_next_chunk();
  void prefetch_chunks(std::size_t chunk_count);

  WideCountTable& wide_counts_;
  int prefix_bits_;
  std::size_t max_bucket_size_ = 0;
  std::vector<ByteSpan> chunks_;      // In reading order.
  std::vector<ChunkOrigin> origins_;  // One per chunk.
  std::size_t step_begin_ = 0;        // These three index chunks_.
  std::size_t step_end_ = 0;
  std::size_t prefetch_end_ = 0;
  TableEntries step_{0};
  DuplicateMerger merger_{0};
  std::optional<PseudonymCache> cache_;
};

}  // namespace trafmat
