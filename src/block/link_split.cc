#include "block/link_split.h"

#include "common/check.h"

namespace trafmat {

std::vector<BlockLinks> split_links(const BlockLinks& links, const TileSplitter& splitter) {
  const LinkSpan input = links.get_links();
  std::vector<std::size_t> sizes(splitter.get_part_count() + 1);
  for (std::size_t i = 0; i < input.size; ++i) {
    ++sizes[splitter.find_part(input.keys[i])];
  }
  TRAFMAT_CHECK(sizes.back() == 0, "link_count={} is in no part", sizes.back());
  std::vector<BlockLinks> parts(sizes.begin(), sizes.end() - 1);
  const SliceCounts* next_wide = links.wide_slice_counts.data();
  for (std::size_t i = 0; i < input.size; ++i) {
    BlockLinks& part = parts[splitter.find_part(input.keys[i])];
    const std::size_t index = part.entries.size++;
    part.entries.keys[index] = input.keys[i];
    part.entries.slice_counts[index] = links.entries.slice_counts[i];
    part.counts[index] = input.counts[i];
    if (input.counts[i] > kMaxPackedCount) [[unlikely]] {
      part.wide_slice_counts.push_back(*next_wide++);
    }
  }
  return parts;
}

}  // namespace trafmat
