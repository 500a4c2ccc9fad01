#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/aggregation/entry_buckets.h"
#include "block/extraction/block_links.h"
#include "matrix/tile_split.h"

namespace trafmat {

// As PartExtractor, for single packets. They stay single words until they are sorted, which halves
// the bytes that every stage moves.
class PacketExtractor {
 public:
  // The tile sets of `splitter` must cover all tiles. Addresses stay unchanged if `crypto_pan` is
  // null.
  PacketExtractor(PacketBuckets buckets, const CryptoPan* crypto_pan, const TileSplitter& splitter);

  // Call once per part. The result must not outlive this object.
  [[nodiscard]] BlockLinks extract_next_part();

 private:
  // A segment holds the packets of a part that have the same first kSegmentBits bits. Its words
  // omit those bits, so that they are at most kMaxSortedWord.
  static constexpr int kSegmentBits = PacketBuckets::kMinPrefixBits;
  static constexpr std::size_t kSegmentCount = std::size_t{1} << kSegmentBits;
  using SegmentEnds = std::array<std::uint32_t, kSegmentCount>;  // In words.

  void split_packets(PacketBuckets buckets, const CryptoPan* crypto_pan,
                     const TileSplitter& splitter);
  // Copies further chunks to words_ until it holds `word_count`.
  void read_words(std::size_t word_count);

  std::size_t packet_count_;
  int prefix_bits_;  // The packets of a part are ordered by a prefix of this length.
  std::vector<SegmentEnds> segment_ends_;  // By part.
  WideCountTable wide_counts_;
  ChunkedBuckets parts_;
  std::vector<ByteSpan> chunks_;  // Of all parts, in order.
  std::size_t next_chunk_ = 0;
  std::size_t next_part_ = 0;
  // Three arrays for the words of the largest segment.
  std::unique_ptr<std::uint64_t[]> storage_;
  std::uint64_t* words_ = nullptr;
  std::uint64_t* scratch_ = nullptr;
  std::uint64_t* sorted_ = nullptr;
  std::size_t word_count_ = 0;  // In words_.
};

}  // namespace trafmat
