#include "collector/writer/frame_sizer.h"

#include <algorithm>
#include <bit>

#include "block/frame/frame.h"

namespace trafmat {
namespace {

// A frame of this level is one block of two windows, which has the fewest bytes per packet.
constexpr int kPairLevel = kBlockLevel + 1;
// Above kPairLevel, a frame has at most about this size, at which its bytes cost more than its
// messages, and the buffer holds at least kMinBufferedFrameCount frames.
constexpr double kMaxLargeFrameBytes = 6 << 20;
constexpr std::uint64_t kMinBufferedFrameCount = 6;

}  // namespace

FrameSizer::FrameSizer(const FeedWriterConfig& config)
    : frame_level_(config.frame_level),
      max_delay_(config.max_batch_delay),
      max_buffered_headers_(std::min(config.max_buffered_headers,
                                     config.max_buffered_bytes / sizeof(PacketHeader))) {}

void FrameSizer::open_frame(std::uint64_t valid_begin, TimePoint now) {
  const bool follows_pause = now - open_frame_.time > max_delay_ + max_delay_ / 2;
  const FrameStart start{valid_begin, now};
  rate_origin_ = follows_pause ? start : open_frame_;
  open_frame_ = start;
}

bool FrameSizer::ends_frame(OffsetRange batch, TimePoint now) const {
  // Of the highest boundary that the batch reaches.
  const int level = static_cast<int>(std::bit_width(batch.begin ^ batch.end)) - 1;
  if (level >= get_max_level()) {
    return true;
  }
  // A short frame is the rest of a window that the timer has divided.
  const Duration age = now - open_frame_.time;
  if (level < kBlockLevel || age < max_delay_ / 2) {
    return false;
  }
  const std::uint64_t remaining_count =
      round_up(batch.end + 1, get_window_size(level + 1)) - batch.end;
  return to_seconds(now - rate_origin_.time) * static_cast<double>(remaining_count) >
         to_seconds(max_delay_ - age) * static_cast<double>(batch.end - rate_origin_.valid_offset);
}

void FrameSizer::record_encoding(std::uint64_t header_count, std::uint64_t byte_count) {
  bytes_per_header_ = static_cast<double>(byte_count) / static_cast<double>(header_count);
}

int FrameSizer::get_max_level() const {
  const std::uint64_t header_count = get_window_size(frame_level_);
  const bool fits = header_count <= max_buffered_headers_ / kMinBufferedFrameCount &&
                    bytes_per_header_ * static_cast<double>(header_count) <= kMaxLargeFrameBytes;
  int level = fits ? frame_level_ : std::min(frame_level_, kPairLevel);
  while (level > kMinLevel && bytes_per_header_ * static_cast<double>(get_window_size(level)) >
                                  static_cast<double>(max_frame_bytes_)) {
    --level;
  }
  return level;
}

}  // namespace trafmat
