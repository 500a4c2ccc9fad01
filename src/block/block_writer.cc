#include "block/block_writer.h"

#include <algorithm>
#include <span>

#include "block/link_codec.h"
#include "block/slice_codec.h"
#include "matrix/layer_sum.h"

namespace trafmat {
namespace {

// A shared block costs each link up to two more bits, and its readers time. It saves about 24 bits
// for each common link, and is used if those are one in this many of the links of both parts.
constexpr std::size_t kMaxLinksPerCommonLink = 10;

// Links that rarely repeat within a part are not expected in the next one.
constexpr std::size_t kMinPacketsPerLink = 2;

// Returns the keys of all `parts`. Bit i of a link's count is set if part i has the link.
LayerPtr unite_keys(std::span<const BlockPart> parts) {
  std::vector<std::vector<std::uint32_t>> masks(parts.size());
  std::vector<LayerPtr> layers;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    masks[index].assign(kMaxGroupSize + kLinkPadding, 1 << index);
    const LinkSpan links = parts[index].links.get_links();
    std::vector<LayerChunk> chunks;
    for (std::size_t begin = 0; begin < links.size; begin += kMaxGroupSize) {
      chunks.push_back(
          {{links.keys + begin, masks[index].data(), std::min(kMaxGroupSize, links.size - begin)}});
    }
    layers.push_back(std::make_shared<Layer>(std::move(chunks)));
  }
  return sum_layers(layers);
}

// `runs` are the links of the only part, or the result of unite_keys.
void encode_block(std::span<const BlockPart> parts, std::span<const LinkSpan> runs,
                  ByteWriter& writer) {
  struct PartCursor {
    const std::uint32_t* counts;
    SliceCountCursor slices;
  };
  std::vector<PartCursor> cursors;
  for (const auto& [valid, links] : parts) {
    cursors.push_back(
        {links.counts.get(), {links.entries.slice_counts.get(), links.wide_slice_counts.data()}});
  }
  const auto encode_counts = [&](LinkSpan group, std::size_t index) {
    PartCursor& cursor = cursors[index];
    std::size_t link_count = group.size;
    if (parts.size() == 1) {
      encode_group_counts({cursor.counts, link_count}, writer);
    } else {
      link_count =
          encode_sparse_counts({group.counts, group.size}, 1 << index, cursor.counts, writer);
    }
    if (const std::size_t slice_count = get_slice_count(parts[index].valid); slice_count > 1) {
      encode_slice_section({cursor.counts, link_count}, slice_count, cursor.slices, writer);
    }
    cursor.counts += link_count;
  };
  writer.write_section([&] {
    writer.write_value<std::uint8_t>(parts.size());
    encode_link_stream(runs, writer, [&](LinkSpan group) {
      for (std::size_t index = 0; index < parts.size(); ++index) {
        writer.write_section([&] { encode_counts(group, index); });
      }
    });
    writer.write_padding();
  });
}

// Returns false, writing nothing, if the two `parts` have too few links in common.
bool try_encode_pair(std::span<const BlockPart> parts, ByteWriter& writer) {
  const auto [min_size, max_size] =
      std::minmax(parts[0].links.entries.size, parts[1].links.entries.size);
  const std::size_t min_common_count = (min_size + max_size) / kMaxLinksPerCommonLink + 1;
  if (min_size < min_common_count) {
    return false;
  }
  const LayerPtr keys = unite_keys(parts);
  if (min_size + max_size - keys->get_link_count() < min_common_count) {
    return false;
  }
  encode_block(parts, list_runs(*keys), writer);
  return true;
}

}  // namespace

void BlockWriter::add_part(BlockPart part) {
  if (layout_ == BlockLayout::kSingleParts ||
      part.links.entries.size * kMinPacketsPerLink > part.valid.size()) {
    encode_held_part();
    encode_block({&part, 1}, std::array{part.links.get_links()}, writer_);
    return;
  }
  parts_.push_back(std::move(part));
  if (parts_.size() < kMaxPartCount) {
    return;
  }
  if (try_encode_pair(parts_, writer_)) {
    parts_.clear();
  } else {
    encode_held_part();
  }
}

void BlockWriter::encode_held_part() {
  if (!parts_.empty()) {
    encode_block({parts_.data(), 1}, std::array{parts_.front().links.get_links()}, writer_);
    parts_.erase(parts_.begin());
  }
}

}  // namespace trafmat
