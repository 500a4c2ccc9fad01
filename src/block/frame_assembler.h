#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "block/block_writer.h"
#include "block/byte_stream.h"
#include "block/frame_builder.h"
#include "block/link_table.h"
#include "common/clock.h"

namespace trafmat {

// Builds one frame batch by batch, so that each batch is read once, while it is in the cache. The
// remaining work can run on another thread. Must not outlive its builder. Not thread-safe.
class FrameAssembler {
 public:
  struct Options {
    std::size_t max_header_count = kMaxFrameHeaderCount;
    // If true, add_batch encodes each part of a block that it completes, which takes less memory.
    bool encodes_eagerly = false;
  };

  // `position` is that of the first header.
  FrameAssembler(const FrameBuilder& builder, FeedPosition position, Options options);

  // Digests and counts `batch`, and retains at most 16 bytes per header. Aborts if it violates a
  // limit of FrameBuilder::build_frame.
  void add_batch(HeaderSpan batch);

  [[nodiscard]] FeedPosition get_end() const { return {frame_.sequences.end, frame_.valid.end}; }

  // Requires at least one batch. `layout` applies to the parts that are not yet encoded.
  [[nodiscard]] SharedBytes finish_frame(BlockLayout layout) &&;

 private:
  struct CountedPart {
    OffsetRange valid;
    EntryBuckets entries;
  };

  void add_headers(HeaderSpan headers);
  void complete_part();
  void encode_counted_parts(BlockLayout layout);

  const FrameBuilder& builder_;
  Options options_;
  std::uint64_t part_begin_;
  FrameView frame_;  // The tables of the headers added so far.
  std::optional<LinkTable> table_;
  std::vector<CountedPart> counted_parts_;
  ByteWriter output_;
  TimePoint last_batch_time_;
};

}  // namespace trafmat
