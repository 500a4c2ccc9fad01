#include "block/frame/frame_encoder.h"

#include <utility>
#include <variant>

#include "block/extraction/link_extraction.h"
#include "block/extraction/packet_extraction.h"
#include "block/extraction/part_extraction.h"
#include "block/frame/frame_tables.h"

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
  entry_count_ += count_entries(fragment.packets);
  held_fragments_.push_back(std::move(fragment));
}

void FrameEncoder::encode_held_fragments() {
  if (is_split() || encoding_.splitter == nullptr) {
    write_held_fragments([](std::size_t) {});
  }
}

std::vector<SharedBytes> FrameEncoder::finish_frame(FrameView tables) && {
  tables.is_split = is_split();
  ByteWriter header;
  encode_frame_tables(tables, header);
  std::vector<SharedBytes> outputs;
  if (tables.is_split) {
    outputs.push_back(SharedBytes::copy_from(header.get_bytes()));
  }
  write_held_fragments([&](std::size_t index) {
    if (tables.is_split) {
      header = {};
      encode_part_header(tables, encoding_.splitter->get_tiles(index), header);
    }
    BlockWriter writer = std::move(writers_[index]);  // The next writer reuses its memory.
    outputs.push_back(concatenate_bytes(header.get_bytes(), writer.finish_blocks()));
  });
  return outputs;
}

bool FrameEncoder::is_split() const {
  return encoding_.splitter != nullptr && entry_count_ > 0 &&
         entry_count_ * kEstimatedBytesPerEntry >= encoding_.min_split_bytes;
}

void FrameEncoder::write_held_fragments(const std::function<void(std::size_t)>& finish_writer) {
  std::vector<CountedFragment> fragments = std::exchange(held_fragments_, {});
  while (writers_.size() < (is_split() ? encoding_.splitter->get_part_count() : 1)) {
    writers_.push_back(is_split() ? BlockWriter(encoding_.splitter->get_tiles(writers_.size()))
                                  : BlockWriter());
  }
  if (!is_split()) {
    for (auto& [valid, packets] : fragments) {
      BlockLinks links = extract_links(std::move(packets), &crypto_pan_);
      const BlockLayout layout = choose_layout(valid, links.entries.size);
      writers_.front().add_fragment({valid, std::move(links)}, layout);
    }
    finish_writer(0);
    return;
  }
  std::vector<std::variant<PartExtractor, PacketExtractor>> extractors;
  extractors.reserve(fragments.size());
  for (CountedFragment& fragment : fragments) {
    if (auto* const buckets = std::get_if<PacketBuckets>(&fragment.packets)) {
      extractors.emplace_back(
          PacketExtractor(std::move(*buckets), &crypto_pan_, encoding_.splitter));
    } else {
      extractors.emplace_back(PartExtractor(std::get<EntryBuckets>(std::move(fragment.packets)),
                                            &crypto_pan_, *encoding_.splitter));
    }
  }
  for (std::size_t part = 0; part < writers_.size(); ++part) {
    for (std::size_t index = 0; index < fragments.size(); ++index) {
      const OffsetRange valid = fragments[index].valid;
      const auto write_fragment = [&](auto& extractor) {
        writers_[part].add_fragment({valid, extractor.extract_next_part()},
                                    choose_layout(valid, extractor.get_entry_count()));
      };
      std::visit(write_fragment, extractors[index]);
    }
    finish_writer(part);
  }
}

BlockLayout FrameEncoder::choose_layout(OffsetRange fragment, std::size_t link_count) const {
  return link_count * kMinPairedPacketsPerLink <= fragment.size() ? encoding_.layout
                                                                  : BlockLayout::kSingleFragments;
}

}  // namespace trafmat
