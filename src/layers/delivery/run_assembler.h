#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "common/cut.h"

namespace trafmat {

// Consecutive whole frames of a range within one window of kSplitLevel: the input of one decoding
// job.
struct FrameRun {
  OffsetRange range;
  std::vector<SharedBytes> frames;
  std::size_t byte_count = 0;  // The frames' sizes, in proportion to their overlap with `range`.

  void add_frame(const SharedBytes& frame, OffsetRange frame_range) {
    frames.push_back(frame);
    byte_count += frame.size() * intersect_ranges(range, frame_range).size() / frame_range.size();
  }
};

// Groups consecutive frames into FrameRuns. A run ends with its window, or after
// kMaxRunFrameCount frames, which bounds the memory of a feed with very small frames.
class RunAssembler {
 public:
  static constexpr std::size_t kMaxRunFrameCount = 1024;

  explicit RunAssembler(std::uint64_t valid_begin) : run_{{valid_begin, valid_begin}} {}

  // Adds the packets of `frame`, which holds `frame_range`, from get_valid_end() up to `valid_end`.
  // Returns the runs that are now complete. Aborts unless `frame_range` contains those packets.
  [[nodiscard]] std::vector<FrameRun> add_frame(const SharedBytes& frame, OffsetRange frame_range,
                                                std::uint64_t valid_end);

  // Continues at `valid_end`. Requires an empty run.
  void skip_to(std::uint64_t valid_end) { run_.range = {valid_end, valid_end}; }

  // Ends the current run, which may be empty.
  [[nodiscard]] FrameRun take_run();

  [[nodiscard]] bool has_frames() const { return !run_.frames.empty(); }
  [[nodiscard]] std::uint64_t get_valid_end() const { return run_.range.end; }

 private:
  FrameRun run_;
};

}  // namespace trafmat
