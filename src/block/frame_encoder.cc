#include "block/frame_encoder.h"

#include <utility>

#include "block/frame_tables.h"
#include "block/link_split.h"

namespace trafmat {
namespace {

// Backbone, churn and scan traffic all take 4 to 6 bytes per link.
constexpr std::size_t kEstimatedBytesPerLink = 5;

// Links that rarely repeat within a fragment are not expected in the next one.
constexpr std::size_t kMinPairedPacketsPerLink = 2;

SharedBytes concatenate_bytes(ByteSpan header, ByteSpan blocks) {
  ByteBuffer buffer(header.size() + blocks.size());
  std::ranges::copy(blocks, std::ranges::copy(header, buffer.data()).out);
  return std::move(buffer).share();
}

}  // namespace

void FrameEncoder::add_fragment(BlockFragment fragment) {
  link_count_ += fragment.links.entries.size;
  held_fragments_.push_back(std::move(fragment));
  is_split_ = encoding_.splitter != nullptr &&
              link_count_ * kEstimatedBytesPerLink >= encoding_.min_split_bytes;
  if (is_split_ || encoding_.splitter == nullptr) {
    encode_held_fragments();
  }
}

std::vector<SharedBytes> FrameEncoder::finish_frame(FrameView tables) && {
  encode_held_fragments();
  tables.is_split = is_split_;
  ByteWriter table_writer;
  encode_frame_tables(tables, table_writer);
  if (!is_split_) {
    return {concatenate_bytes(table_writer.get_bytes(), writers_.front().finish_blocks())};
  }
  std::vector<SharedBytes> tables_and_parts = {std::move(table_writer).take_bytes()};
  for (std::size_t part = 0; part < writers_.size(); ++part) {
    ByteWriter header_writer;
    encode_part_header(tables, encoding_.splitter->get_tiles(part), header_writer);
    tables_and_parts.push_back(
        concatenate_bytes(header_writer.get_bytes(), writers_[part].finish_blocks()));
  }
  return tables_and_parts;
}

void FrameEncoder::encode_held_fragments() {
  while (writers_.size() < (is_split_ ? encoding_.splitter->get_part_count() : 1)) {
    writers_.emplace_back(is_split_ ? BlockScope::kPart : BlockScope::kFrame);
  }
  for (BlockFragment& fragment : std::exchange(held_fragments_, {})) {
    const bool repeats_links =
        fragment.links.entries.size * kMinPairedPacketsPerLink <= fragment.valid.size();
    const BlockLayout layout = repeats_links ? encoding_.layout : BlockLayout::kSingleFragments;
    if (!is_split_) {
      writers_.front().add_fragment(std::move(fragment), layout);
      continue;
    }
    std::vector<BlockLinks> part_links = split_links(fragment.links, *encoding_.splitter);
    for (std::size_t part = 0; part < writers_.size(); ++part) {
      writers_[part].add_fragment({fragment.valid, std::move(part_links[part])}, layout);
    }
  }
}

}  // namespace trafmat
