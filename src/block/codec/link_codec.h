#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "block/codec/byte_stream.h"
#include "block/codec/group_codec.h"
#include "common/cut.h"
#include "common/result.h"
#include "matrix/layer.h"

// A link stream is the structure that blocks and encoded layers share: a link count, a destination
// dictionary, and the sorted keys in groups of columns. The caller's counts follow each group.
namespace trafmat {

// Appends the keys of the concatenated `runs`, which must strictly increase. After each group,
// calls finish_group(run_index, indexes) with its indexes in its run. `tiles` is set only in a
// part.
void encode_link_stream(std::span<const KeySpan> runs, const RankTable* tiles, ByteWriter& writer,
                        const std::function<void(std::size_t, OffsetRange)>& finish_group);

// Decodes a link stream group by group, and checks that its keys strictly increase.
class LinkStreamDecoder {
 public:
  // Reads the link count and the dictionary. `tiles` is set only in a part, and must outlive the
  // result.
  static Result<LinkStreamDecoder> open(ByteReader& reader, const TileRanks* tiles = nullptr);

  [[nodiscard]] std::size_t get_link_count() const { return link_count_; }
  [[nodiscard]] bool has_more_groups() const { return decoded_link_count_ < link_count_; }

  // Returns the next group's link count, in [1, kMaxGroupSize].
  Result<std::size_t> read_group_size(ByteReader& reader);

  // Whether the encoding of that group implies that its links are in the part's tiles.
  [[nodiscard]] bool implies_tiles() const { return is_ranked_ && dictionary_.empty(); }

  // Decodes that group to `keys`, and overwrites up to kLinkPadding more.
  Status decode_keys(ByteReader& reader, std::span<LinkKey> keys);

 private:
  std::vector<std::uint32_t> dictionary_;
  const TileRanks* tiles_ = nullptr;
  bool is_ranked_ = false;  // The current group.
  std::size_t link_count_ = 0;
  std::size_t decoded_link_count_ = 0;
  LinkKey previous_key_ = 0;
};

}  // namespace trafmat
