#include "block/codec/block_writer.h"

#include <span>

#include "block/codec/link_codec.h"
#include "block/codec/slice_codec.h"

namespace trafmat {
namespace {

// A shared block costs each link up to two more bits, and its readers time. It saves about 24 bits
// for each common link, and is used if those are more than one in this many of its links.
constexpr std::size_t kMaxLinksPerCommonLink = 9;

}  // namespace

void BlockWriter::add_links(OffsetRange valid, const BlockLinks& links) {
  if (get_fragment_count(valid) == 1 ||
      count_common_links(links) * kMaxLinksPerCommonLink > links.entries.size) {
    encode_block(valid, links);
    return;
  }
  for (std::size_t index = 0; index < kMaxFragmentCount; ++index) {
    encode_block(get_fragment_range(valid, index), select_fragment_links(links, index));
  }
}

void BlockWriter::encode_block(OffsetRange valid, const BlockLinks& links) {
  const KeySpan keys(links.entries.keys.get(), links.entries.size);
  const auto encode_counts = [&](std::size_t, OffsetRange group) {
    for (std::size_t index = 0; index < get_fragment_count(valid); ++index) {
      writer_.write_section([&] {
        encode_fragment_counts({&links.entries.slice_counts[group.begin], group.size()},
                               links.wide_counts, valid, index, writer_);
      });
    }
  };
  writer_.write_section([&] {
    const std::size_t offset = writer_.get_bytes().size();
    writer_.write_value<std::uint8_t>(get_fragment_count(valid));
    encode_link_stream({&keys, 1}, tiles_ ? &*tiles_ : nullptr, writer_, encode_counts);
    writer_.write_padding();
    const BlockScope scope = tiles_ ? BlockScope::kPart : BlockScope::kFrame;
    while (writer_.get_bytes().size() - offset < get_min_block_bytes(scope, keys.size())) {
      writer_.write_value<std::uint8_t>(0);
    }
  });
}

}  // namespace trafmat
