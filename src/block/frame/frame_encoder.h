#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "block/aggregation/entry_buckets.h"
#include "block/codec/block_writer.h"
#include "block/frame/frame.h"
#include "matrix/tile_split.h"

namespace trafmat {

enum class BlockLayout : std::uint8_t {
  kSingleFragments,
  // Two fragments share a block, and so their keys, if they have enough links in common. That
  // stores 10% fewer bytes of backbone traffic, and anonymizes and sorts those links once, but
  // doubles the time to decode a fragment (journal/block-format.md).
  kPairedFragments,
};

struct FrameEncoding {
  BlockLayout layout = BlockLayout::kSingleFragments;
  // Null for an unsplit frame. Its tile sets must be non-empty and partition all tiles.
  const TileSplitter* splitter = nullptr;
  // A frame that would have fewer bytes, as estimated within a factor of about 2, is not split.
  std::size_t min_split_bytes = 0;
};

// The output of a LinkTable for one fragment.
struct CountedFragment {
  OffsetRange valid;
  CountedPackets packets;
};

// Anonymizes and encodes the consecutive fragments of one frame. Not thread-safe.
class FrameEncoder {
 public:
  FrameEncoder(const CryptoPan& crypto_pan, FrameEncoding encoding)
      : crypto_pan_(crypto_pan), encoding_(encoding) {}

  // Holds `fragment`. Encoding all fragments of a part together keeps its bytes in the cache.
  void add_fragment(CountedFragment fragment);

  // Encodes the held fragments, to free their memory, unless the frame may or may not be split, or
  // is split and the only one may form a pair with the next.
  void encode_held_fragments();

  // These two replace add_fragment() for links that are already sorted. `entry_count` is as for
  // CountedPackets, and of the whole frame. Returns the splitter of the parts, or null for one
  // part.
  [[nodiscard]] const TileSplitter* choose_parts(std::size_t entry_count);
  void add_links(std::size_t part, OffsetRange fragment, const BlockLinks& links) {
    writers_[part].add_links(fragment, links);
  }

  // Returns the unsplit frame, or its tables followed by one part per tile set. The fragments must
  // cover tables.valid.
  [[nodiscard]] std::vector<SharedBytes> finish_frame(FrameView tables) &&;

 private:
  [[nodiscard]] bool is_split() const;
  void create_writers();
  // Calls finish_writer(index) after each writer has received its share.
  void write_held_fragments(const std::function<void(std::size_t)>& finish_writer);
  [[nodiscard]] bool should_pair(const CountedFragment& first, const CountedFragment& second) const;

  const CryptoPan& crypto_pan_;
  FrameEncoding encoding_;
  std::vector<CountedFragment> held_fragments_;
  std::size_t entry_count_ = 0;
  std::vector<BlockWriter> writers_;  // One per part, or one for the unsplit frame.
};

}  // namespace trafmat
