#include "block/frame_encoder.h"

#include <utility>

#include "block/frame_tables.h"
#include "block/part_extraction.h"

namespace trafmat {
namespace {

// An entry of layer 0 becomes about 2 bytes in backbone traffic, and 5 if no link repeats.
constexpr std::size_t kEstimatedBytesPerEntry = 3;

// Links that rarely repeat within a fragment are not expected in the next one.
constexpr std::size_t kMinPairedPacketsPerLink = 2;

SharedBytes concatenate_bytes(ByteSpan header, ByteSpan blocks) {
  ByteBuffer buffer(header.size() + blocks.size());
  std::ranges::copy(blocks, std::ranges::copy(header, buffer.data()).out);
  return std::move(buffer).share();
}

}  // namespace

void FrameEncoder::add_fragment(CountedFragment fragment) {
  entry_count_ += fragment.entries.count_entries();
  held_fragments_.push_back(std::move(fragment));
  is_split_ = encoding_.splitter != nullptr &&
              entry_count_ * kEstimatedBytesPerEntry >= encoding_.min_split_bytes;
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
  for (const auto& [valid, entries] : std::exchange(held_fragments_, {})) {
    if (is_split_) {
      PartExtractor extractor(entries, &crypto_pan_, *encoding_.splitter);
      const BlockLayout layout = choose_layout(valid, extractor.get_entry_count());
      for (BlockWriter& writer : writers_) {
        writer.add_fragment({valid, extractor.extract_next_part()}, layout);
      }
    } else {
      BlockLinks links = extract_links(entries, &crypto_pan_);
      const BlockLayout layout = choose_layout(valid, links.entries.size);
      writers_.front().add_fragment({valid, std::move(links)}, layout);
    }
  }
}

BlockLayout FrameEncoder::choose_layout(OffsetRange fragment, std::size_t link_count) const {
  return link_count * kMinPairedPacketsPerLink <= fragment.size() ? encoding_.layout
                                                                  : BlockLayout::kSingleFragments;
}

}  // namespace trafmat
