#pragma once

#include <cstdint>

#include "collector/writer/feed_writer.h"
#include "common/cut.h"
#include "common/packet_header.h"

namespace trafmat {

// Decides at which window boundary a feed's frames end. A frame costs a message, a disk write and
// several thread wakeups per part whatever its size, so it ends at the highest boundary that it is
// expected to reach within max_batch_delay (journal/frame-size.md). Performs no I/O. Not
// thread-safe.
class FrameSizer {
 public:
  explicit FrameSizer(const FeedWriterConfig& config);

  // Frames end at lower boundaries if they are expected to exceed `byte_count`.
  void set_max_frame_bytes(std::uint64_t byte_count) { max_frame_bytes_ = byte_count; }

  // Call it when a frame gets its first batch, which begins at `valid_begin`.
  void open_frame(std::uint64_t valid_begin, TimePoint now);

  // Whether the open frame ends with the batch that has the valid offsets `batch`.
  [[nodiscard]] bool ends_frame(OffsetRange batch, TimePoint now) const;

  void record_encoding(std::uint64_t header_count, std::uint64_t byte_count);

 private:
  struct FrameStart {
    std::uint64_t valid_offset = 0;
    TimePoint time;
  };

  [[nodiscard]] int get_max_level() const;

  const int frame_level_;
  const Duration max_delay_;
  const std::uint64_t max_buffered_headers_;
  std::uint64_t max_frame_bytes_ = UINT64_MAX;
  FrameStart open_frame_;
  // The start of the previous frame, unless a pause followed it. Batches arrive in bursts, so one
  // frame is too short to measure the rate.
  FrameStart rate_origin_;
  double bytes_per_header_ = sizeof(PacketHeader);  // Of the last encoded frame.
};

}  // namespace trafmat
