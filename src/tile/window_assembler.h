#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "common/cut.h"

namespace trafmat {

// The frames of a range within one window of kSplitLevel: the input of one decoding job.
struct WindowPart {
  OffsetRange range;
  std::vector<SharedBytes> frames;
  std::size_t byte_count = 0;  // The frames' sizes, in proportion to their overlap with `range`.

  void add_frame(const SharedBytes& frame, OffsetRange frame_range) {
    frames.push_back(frame);
    byte_count += frame.size() * intersect_ranges(range, frame_range).size() / frame_range.size();
  }
};

// Groups consecutive frames into WindowParts. A part ends with its window, or after
// kMaxPartFrameCount frames, which bounds the memory of a feed with very small frames.
class WindowAssembler {
 public:
  static constexpr std::size_t kMaxPartFrameCount = 1024;

  explicit WindowAssembler(std::uint64_t valid_begin) : part_{{valid_begin, valid_begin}} {}

  // Adds the packets of `frame`, which holds `frame_range`, from get_valid_end() up to `valid_end`.
  // Returns the parts that are now complete. Aborts unless `frame_range` contains those packets.
  [[nodiscard]] std::vector<WindowPart> add_frame(const SharedBytes& frame, OffsetRange frame_range,
                                                  std::uint64_t valid_end);

  // Ends the current part, which may be empty.
  [[nodiscard]] WindowPart take_part();

  [[nodiscard]] std::uint64_t get_valid_end() const { return part_.range.end; }

 private:
  WindowPart part_;
};

}  // namespace trafmat
