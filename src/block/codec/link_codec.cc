#include "block/codec/link_codec.h"

#include <algorithm>

#include "block/codec/destination_dictionary.h"
#include "block/codec/group_codec.h"

namespace trafmat {
namespace {

// Decoded groups of this size fill the chunks of a LayerBuilder.
constexpr std::size_t kEncodedGroupSize =
    LayerBuilder::kChunkCapacity /
    (round_up(LayerBuilder::kChunkCapacity, kMaxGroupSize) / kMaxGroupSize);

// Enough for uniformly random links, so that the buffer rarely grows.
constexpr std::size_t kReservedBytesPerLink = 8;

}  // namespace

void encode_link_stream(std::span<const KeySpan> runs, const RankTable* tiles, ByteWriter& writer,
                        const std::function<void(std::size_t, OffsetRange)>& finish_group) {
  std::vector<KeySpan> groups;
  std::vector<std::size_t> run_indexes;
  std::size_t link_count = 0;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const KeySpan run = runs[index];
    for (std::size_t offset = 0; offset < run.size(); offset += kEncodedGroupSize) {
      groups.push_back(run.subspan(offset, std::min(kEncodedGroupSize, run.size() - offset)));
      run_indexes.push_back(index);
    }
    link_count += run.size();
  }

  const DestinationDictionary dictionary(groups, link_count);
  writer.reserve_bytes(kReservedBytesPerLink * link_count);
  writer.write_value<std::uint32_t>(link_count);
  writer.write_value<std::uint16_t>(dictionary.get_destinations().size());
  for (const std::uint32_t destination : dictionary.get_destinations()) {
    writer.write_value(destination);
  }

  LinkKey previous_key = 0;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const KeySpan group = groups[index];
    encode_group_keys(group, previous_key, dictionary, tiles, writer);
    const std::size_t offset = group.data() - runs[run_indexes[index]].data();
    finish_group(run_indexes[index], {offset, offset + group.size()});
    previous_key = group.back();
  }
}

Result<LinkStreamDecoder> LinkStreamDecoder::open(ByteReader& reader, const TileRanks* tiles) {
  LinkStreamDecoder decoder;
  decoder.tiles_ = tiles;
  TRAFMAT_ASSIGN(decoder.link_count_, reader.read_value<std::uint32_t>());
  TRAFMAT_ASSIGN(const std::size_t dictionary_size, reader.read_value<std::uint16_t>());
  TRAFMAT_ASSIGN(const ByteSpan bytes, reader.read_bytes(dictionary_size * sizeof(std::uint32_t)));
  decoder.dictionary_.resize(dictionary_size);
  std::ranges::copy(bytes, reinterpret_cast<std::uint8_t*>(decoder.dictionary_.data()));
  return decoder;
}

Result<std::size_t> LinkStreamDecoder::read_group_size(ByteReader& reader) {
  TRAFMAT_ASSIGN(const std::size_t header, reader.read_value<std::uint16_t>());
  is_ranked_ = tiles_ != nullptr && (header & kRankedGroupFlag) != 0;
  const std::size_t group_size = header - (is_ranked_ ? kRankedGroupFlag : 0);
  const std::size_t max_size = std::min(kMaxGroupSize, link_count_ - decoded_link_count_);
  if (group_size == 0 || group_size > max_size) {
    return make_error(ErrorCode::kInvalidArgument, "group_size={} must be in [1, {}]", group_size,
                      max_size);
  }
  return group_size;
}

Status LinkStreamDecoder::decode_keys(ByteReader& reader, std::span<LinkKey> keys) {
  TRAFMAT_ASSIGN(const bool is_increasing, decode_group_keys(reader, previous_key_, dictionary_,
                                                             is_ranked_ ? tiles_ : nullptr, keys));
  if (!is_increasing || (decoded_link_count_ > 0 && keys.front() <= previous_key_)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the group at link_index={} is not strictly increasing", decoded_link_count_);
  }
  previous_key_ = keys.back();
  decoded_link_count_ += keys.size();
  return {};
}

}  // namespace trafmat
