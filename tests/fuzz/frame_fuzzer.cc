#include "fuzz/frame_samples.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/layer_samples.h"

namespace trafmat {
namespace {

void test_range(const FrameView& frame, bool is_valid, OffsetRange range) {
  const Result<std::vector<LayerPtr>> layers = decode_frame(frame, range);
  // A leader commits every valid frame, so one that cannot be decoded would block its windows.
  TRAFMAT_CHECK(layers.ok() || !is_valid, "{}", layers.error().message);
  if (layers.ok()) {
    std::uint64_t packet_count = 0;
    for (const LayerPtr& layer : *layers) {
      check_layer(*layer);
      packet_count += layer->count_packets();
    }
    TRAFMAT_CHECK(packet_count == intersect_ranges(range, frame.valid).size());
  }
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  std::vector<std::string> frames;
  for (const std::vector<SharedBytes>& frame : make_sample_frames(nullptr)) {
    frames.emplace_back(as_string_view(frame.front().span()));
  }
  return frames;
}

void test_input(ByteSpan input) {
  const Result<FrameView> frame = FrameView::parse(input);
  if (!frame.ok()) {
    return;
  }
  const bool is_valid = validate_frame(*frame).ok();
  test_range(*frame, is_valid, frame->valid);
  for (const BlockView& block : frame->blocks) {
    test_range(*frame, is_valid, get_window_range(kMinLevel, block.valid.begin >> kMinLevel));
    test_range(*frame, is_valid,
               get_window_range(kMinLevel + 1, (block.valid.end - 1) >> (kMinLevel + 1)));
  }
}

}  // namespace trafmat
