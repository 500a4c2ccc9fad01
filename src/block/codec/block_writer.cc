#include "block/codec/block_writer.h"

#include <algorithm>
#include <span>

#include "block/codec/link_codec.h"
#include "block/codec/slice_codec.h"
#include "matrix/layer_sum.h"

namespace trafmat {
namespace {

// A shared block costs each link up to two more bits, and its readers time. It saves about 24 bits
// for each common link, and is used if those are one in this many of the links of both fragments.
constexpr std::size_t kMaxLinksPerCommonLink = 10;

// Returns the keys of all `fragments`. Bit i of a link's count is set if fragment i has the link.
LayerPtr unite_keys(std::span<const BlockFragment> fragments) {
  std::vector<std::vector<std::uint32_t>> masks(fragments.size());
  std::vector<LayerPtr> layers;
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    masks[index].assign(kMaxGroupSize + kLinkPadding, 1 << index);
    const LinkSpan links = fragments[index].links.get_links();
    std::vector<LayerChunk> chunks;
    for (std::size_t begin = 0; begin < links.size; begin += kMaxGroupSize) {
      chunks.push_back(
          {{links.keys + begin, masks[index].data(), std::min(kMaxGroupSize, links.size - begin)}});
    }
    layers.push_back(std::make_shared<Layer>(std::move(chunks)));
  }
  return sum_layers(layers);
}

// `runs` are the links of the only fragment, or the result of unite_keys.
void encode_block(std::span<const BlockFragment> fragments, std::span<const LinkSpan> runs,
                  const std::optional<RankTable>& tiles, ByteWriter& writer) {
  struct FragmentCursor {
    const std::uint32_t* counts;
    SliceCountCursor slices;
  };
  std::vector<FragmentCursor> cursors;
  for (const auto& [valid, links] : fragments) {
    cursors.push_back(
        {links.counts.get(), {links.entries.slice_counts.get(), links.wide_slice_counts.data()}});
  }
  const auto encode_counts = [&](LinkSpan group, std::size_t index) {
    FragmentCursor& cursor = cursors[index];
    std::size_t link_count = group.size;
    if (fragments.size() == 1) {
      encode_group_counts({cursor.counts, link_count}, writer);
    } else {
      link_count =
          encode_sparse_counts({group.counts, group.size}, 1 << index, cursor.counts, writer);
    }
    if (const std::size_t slice_count = get_slice_count(fragments[index].valid); slice_count > 1) {
      encode_slice_section({cursor.counts, link_count}, slice_count, cursor.slices, writer);
    }
    cursor.counts += link_count;
  };
  writer.write_section([&] {
    const std::size_t offset = writer.get_bytes().size();
    std::size_t link_count = 0;
    writer.write_value<std::uint8_t>(fragments.size());
    encode_link_stream(runs, tiles ? &*tiles : nullptr, writer, [&](LinkSpan group) {
      link_count += group.size;
      for (std::size_t index = 0; index < fragments.size(); ++index) {
        writer.write_section([&] { encode_counts(group, index); });
      }
    });
    writer.write_padding();
    const BlockScope scope = tiles ? BlockScope::kPart : BlockScope::kFrame;
    while (writer.get_bytes().size() - offset < get_min_block_bytes(scope, link_count)) {
      writer.write_value<std::uint8_t>(0);
    }
  });
}

// Returns false, writing nothing, if the two `fragments` have too few links in common.
bool try_encode_pair(std::span<const BlockFragment> fragments,
                     const std::optional<RankTable>& tiles, ByteWriter& writer) {
  const auto [min_size, max_size] =
      std::minmax(fragments[0].links.entries.size, fragments[1].links.entries.size);
  const std::size_t min_common_count = (min_size + max_size) / kMaxLinksPerCommonLink + 1;
  if (min_size < min_common_count) {
    return false;
  }
  const LayerPtr keys = unite_keys(fragments);
  if (min_size + max_size - keys->get_link_count() < min_common_count) {
    return false;
  }
  encode_block(fragments, list_runs(*keys), tiles, writer);
  return true;
}

}  // namespace

void BlockWriter::add_fragment(BlockFragment fragment, BlockLayout layout) {
  if (layout == BlockLayout::kSingleFragments) {
    encode_held_fragment();
    encode_block({&fragment, 1}, std::array{fragment.links.get_links()}, tiles_, writer_);
    return;
  }
  fragments_.push_back(std::move(fragment));
  if (fragments_.size() < kMaxFragmentCount) {
    return;
  }
  if (try_encode_pair(fragments_, tiles_, writer_)) {
    fragments_.clear();
  } else {
    encode_held_fragment();
  }
}

ByteSpan BlockWriter::finish_blocks() {
  encode_held_fragment();
  return writer_.get_bytes();
}

void BlockWriter::encode_held_fragment() {
  if (!fragments_.empty()) {
    encode_block({fragments_.data(), 1}, std::array{fragments_.front().links.get_links()}, tiles_,
                 writer_);
    fragments_.erase(fragments_.begin());
  }
}

}  // namespace trafmat
