#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "block/aggregation/link_table.h"
#include "block/frame/frame_builder.h"
#include "block/frame/frame_encoder.h"
#include "block/volume/volume_builder.h"
#include "common/clock.h"

namespace trafmat {

// Builds one frame batch by batch, so that each batch is read once, while it is in the cache. The
// remaining work can run on another thread. Must not outlive its builder. Not thread-safe.
class FrameAssembler {
 public:
  struct Options {
    std::size_t max_header_count = kMaxFrameHeaderCount;
    // If set, add_batch encodes each block before it starts the next, which takes less memory,
    // and finish_frame ignores its arguments.
    std::optional<FrameEncoding> eager_encoding;
  };

  // `position` is that of the first header.
  FrameAssembler(const FrameBuilder& builder, FeedPosition position, Options options);

  // Digests and counts `batch`, and retains at most 16 bytes per header, or 32 if only later
  // batches have `details`. Aborts if it violates a limit of FrameBuilder::build_frame.
  void add_batch(HeaderSpan batch, DetailSpan details = {});

  [[nodiscard]] FeedPosition get_end() const { return {frame_.sequences.end, frame_.valid.end}; }

  // Returns {tables, one part per tile set of `splitter`}, or the single unsplit frame; see
  // FrameEncoding. Requires at least one batch.
  [[nodiscard]] std::vector<SharedBytes> finish_frame(BlockLayout layout,
                                                      const TileSplitter* splitter,
                                                      std::size_t min_split_bytes) &&;

  // Returns the unsplit frame.
  [[nodiscard]] SharedBytes finish_frame(BlockLayout layout) && {
    return std::move(*this).finish_frame(layout, nullptr, 0).front();
  }

 private:
  void add_headers(HeaderSpan headers, DetailSpan details);
  void complete_fragment();
  void pass_counted_fragments();

  const FrameBuilder& builder_;
  Options options_;
  std::uint64_t fragment_begin_;
  FrameView frame_;  // The tables of the headers added so far.
  // Absent if the first batch has details. volume_ then counts all packets, and supplies the links.
  std::optional<LinkTable> table_;
  std::vector<CountedFragment> counted_fragments_;
  std::optional<FrameEncoder> encoder_;
  std::optional<VolumeBuilder> volume_;  // Once a batch has had details.
  TimePoint last_batch_time_;
};

}  // namespace trafmat
