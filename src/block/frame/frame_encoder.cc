#include "block/frame/frame_encoder.h"

#include <utility>

#include "block/extraction/block_extractor.h"
#include "block/frame/frame_tables.h"

namespace trafmat {
namespace {

// An entry of layer 0 becomes about 2 bytes in backbone traffic, and 5 if no link repeats.
constexpr std::size_t kEstimatedBytesPerEntry = 3;

// A much smaller fragment cannot have enough links in common with its neighbour.
constexpr std::size_t kMaxPairedSizeRatio = 8;

// Links that rarely repeat within a fragment are not expected in the next one.
bool has_repeated_links(const CountedFragment& fragment) {
  constexpr double kMaxEntriesPerPacket = 0.6;
  return !fragment.packets.is_flat &&
         fragment.packets.count_entries() <= kMaxEntriesPerPacket * fragment.valid.size();
}

SharedBytes concatenate_bytes(ByteSpan header, ByteSpan blocks) {
  ByteBuffer buffer(header.size() + blocks.size());
  std::ranges::copy(blocks, std::ranges::copy(header, buffer.data()).out);
  return std::move(buffer).share();
}

}  // namespace

void FrameEncoder::add_fragment(CountedFragment fragment) {
  entry_count_ += fragment.packets.count_entries();
  held_fragments_.push_back(std::move(fragment));
}

void FrameEncoder::encode_held_fragments() {
  const bool awaits_pair = encoding_.layout == BlockLayout::kPairedFragments &&
                           held_fragments_.size() == 1 && has_repeated_links(held_fragments_[0]);
  if (is_split() ? !awaits_pair : encoding_.splitter == nullptr) {
    write_held_fragments([](std::size_t) {});
  }
}

const TileSplitter* FrameEncoder::choose_parts(std::size_t entry_count) {
  entry_count_ = entry_count;
  create_writers();
  return is_split() ? encoding_.splitter : nullptr;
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
    outputs.push_back(concatenate_bytes(header.get_bytes(), writer.get_blocks()));
  });
  return outputs;
}

bool FrameEncoder::is_split() const {
  return encoding_.splitter != nullptr && entry_count_ > 0 &&
         entry_count_ * kEstimatedBytesPerEntry >= encoding_.min_split_bytes;
}

void FrameEncoder::create_writers() {
  while (writers_.size() < (is_split() ? encoding_.splitter->get_part_count() : 1)) {
    writers_.push_back(is_split() ? BlockWriter(encoding_.splitter->get_tiles(writers_.size()))
                                  : BlockWriter());
  }
}

void FrameEncoder::write_held_fragments(const std::function<void(std::size_t)>& finish_writer) {
  std::vector<CountedFragment> fragments = std::exchange(held_fragments_, {});
  create_writers();
  std::vector<std::pair<OffsetRange, BlockExtractor>> blocks;
  for (auto fragment = fragments.begin(); fragment != fragments.end();) {
    const bool is_paired = fragment + 1 != fragments.end() && should_pair(fragment[0], fragment[1]);
    OffsetRange valid = fragment->valid;
    std::vector<CountedPackets> packets;
    for (const auto end = fragment + (is_paired ? 2 : 1); fragment != end; ++fragment) {
      valid.end = fragment->valid.end;
      packets.push_back(std::move(fragment->packets));
    }
    blocks.emplace_back(valid, BlockExtractor(std::move(packets), &crypto_pan_,
                                              is_split() ? encoding_.splitter : nullptr));
  }
  for (std::size_t part = 0; part < writers_.size(); ++part) {
    for (auto& [valid, extractor] : blocks) {
      writers_[part].add_links(valid, extractor.extract_next_part());
    }
    finish_writer(part);
  }
}

bool FrameEncoder::should_pair(const CountedFragment& first, const CountedFragment& second) const {
  const auto [min_size, max_size] = std::minmax({first.valid.size(), second.valid.size()});
  return encoding_.layout == BlockLayout::kPairedFragments &&
         min_size * kMaxPairedSizeRatio >= max_size && has_repeated_links(first) &&
         has_repeated_links(second);
}

}  // namespace trafmat
