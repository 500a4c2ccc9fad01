#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "block/aggregation/tile_ranks.h"
#include "block/codec/byte_stream.h"
#include "block/codec/column_codec.h"
#include "block/codec/destination_dictionary.h"
#include "common/result.h"
#include "matrix/layer.h"

// Converts a group of 1 to kMaxGroupSize consecutive links to and from columns. Every function may
// access kLinkPadding elements after `keys` or `counts`.
namespace trafmat {

inline constexpr std::size_t kMaxGroupSize = 4096;

using GroupColumn = ColumnArray<kMaxGroupSize>;

// TileRanks with their inverse, which only the encoder needs.
struct RankTable {
  explicit RankTable(const TileSet& tile_set)
      : tiles(tile_set),
        ranks(tiles.is_consecutive() ? std::vector<std::uint16_t>() : tiles.list_ranks()) {}

  TileRanks tiles;
  std::vector<std::uint16_t> ranks;  // By tile. Empty if the tiles are consecutive.
};

// Appends the group's header and keys. `previous_key` precedes keys[0], or is 0 in the first group.
// If `tiles` is set, it must have the tiles of all keys, and the group is ranked if that saves
// bytes: it then stores tile ranks instead of the low bits of destinations.
void encode_group_keys(std::span<const LinkKey> keys, LinkKey previous_key,
                       const DestinationDictionary& dictionary, const RankTable* tiles,
                       ByteWriter& writer);

// In a group's header, beside its size.
inline constexpr std::uint16_t kRankedGroupFlag = 0x8000;

// Reads what follows the header, fills `keys` and returns whether they are strictly increasing.
// `tiles` is set if the group is ranked.
Result<bool> decode_group_keys(ByteReader& reader, LinkKey previous_key,
                               std::span<const std::uint32_t> dictionary, const TileRanks* tiles,
                               std::span<LinkKey> keys);

// Returns whether each of `keys` is in a tile of `ranks`, which must be consecutive.
[[nodiscard]] bool are_keys_in_tiles(std::span<const LinkKey> keys, const TileRanks& ranks);

// Stores each count minus `min_count`.
void encode_group_counts(std::span<const std::uint32_t> counts, std::uint32_t min_count,
                         ByteWriter& writer);

// Fills `counts` with the stored values plus `min_count`, and returns their sum. If that is below
// 2^32, no count has overflowed.
Result<std::uint64_t> decode_group_counts(ByteReader& reader, std::uint32_t min_count,
                                          std::span<std::uint32_t> counts);

// The links of a group whose count is not 0.
class CountedLinks {
 public:
  explicit CountedLinks(LinkSpan links);

  [[nodiscard]] std::size_t count_links() const;
  // Copies them to the start of `output`.
  [[nodiscard]] LinkSpan copy_to(MutableLinkSpan output) const;

 private:
  LinkSpan links_;
  std::array<std::uint64_t, kMaxGroupSize / 64 + 1> bitmap_{};
};

}  // namespace trafmat
