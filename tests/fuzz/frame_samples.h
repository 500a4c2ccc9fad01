#pragma once

#include <algorithm>
#include <vector>

#include "block/frame/frame_assembler.h"
#include "fuzz/layer_samples.h"

namespace trafmat {

// Returns small results of FrameAssembler::finish_frame with one slice, two slices and two
// fragments.
inline std::vector<std::vector<SharedBytes>> make_sample_frames(const TileSplitter* splitter) {
  const FrameBuilder builder({});
  std::vector<std::vector<SharedBytes>> frames;
  for (const std::size_t header_count : {1, 20, 600}) {
    std::vector<PacketHeader> headers = make_sample_headers(header_count);
    // Only fragments in which links repeat are paired.
    std::fill_n(headers.begin(), header_count * 2 / 3, headers.back());
    for (const int level : {10, kMinLevel, kBlockLevel}) {
      const std::uint64_t offset = get_window_size(level) - header_count;
      FrameAssembler assembler(builder, {offset + 5, offset}, {});
      assembler.add_batch(headers);
      assembler.add_batch(headers, make_sample_details(header_count == 20 ? header_count : 0));
      frames.push_back(
          std::move(assembler).finish_frame(BlockLayout::kPairedFragments, splitter, 0));
    }
  }
  return frames;
}

}  // namespace trafmat
