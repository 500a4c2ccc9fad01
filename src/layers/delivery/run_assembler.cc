#include "layers/delivery/run_assembler.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "layers/tile_config.h"

namespace trafmat {

std::vector<FrameRun> RunAssembler::add_frame(const SharedBytes& frame, OffsetRange frame_range,
                                              std::uint64_t valid_end) {
  TRAFMAT_CHECK(frame_range.contains(OffsetRange{get_valid_end(), valid_end}),
                "frame [{}, {}) does not continue valid_offset={}", frame_range.begin,
                frame_range.end, get_valid_end());
  std::vector<FrameRun> runs;
  while (get_valid_end() < valid_end) {
    const OffsetRange window = get_window_range(kSplitLevel, get_valid_end() >> kSplitLevel);
    const std::uint64_t end = std::min(valid_end, window.end);
    run_.range.end = end;
    run_.add_frame(frame, frame_range);
    if (end == window.end || run_.frames.size() == kMaxRunFrameCount) {
      runs.push_back(take_run());
    }
  }
  return runs;
}

FrameRun RunAssembler::take_run() {
  return std::exchange(run_, {{get_valid_end(), get_valid_end()}});
}

}  // namespace trafmat
